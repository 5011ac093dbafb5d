"""Identifies the tensors that a factory loads or computes, apart from their rounding errors.

A computed tensor, such as a table of sines, has other last bits on another processor.
"""

import math
from typing import Any, TypeAlias

import numpy as np

Signature: TypeAlias = tuple[float, ...]
WeightSignatures: TypeAlias = dict[str, Signature]
"""By the tensor's name."""

PROJECTION_COUNT = 2
TOLERANCE = 1e-4
"""The relative change of a tensor from which it counts as another."""
SUM_RESOLUTION = 1e-3


def compute_signature(name: str, array: np.typing.NDArray[Any]) -> Signature:
    """Return the logarithm of the norm, and random projections of the direction."""
    values = np.array(array.real + array.imag if array.dtype.kind == "c" else array, np.float64)
    values = np.arcsinh(np.nan_to_num(values.ravel(), nan=1))  # bounds the infinities of a mask
    norm = max(float(np.linalg.norm(values)), math.ulp(0))
    rng = np.random.default_rng(list(name.encode()))
    projections = (values @ rng.uniform(-2, 2, len(values)) for _ in range(PROJECTION_COUNT))
    return math.log(norm), *(float(projection) / norm for projection in projections)


def find_changed_tensor(stored: WeightSignatures, current: WeightSignatures) -> str | None:
    """Return the name of a tensor that was added, removed or changed."""
    for name in sorted(stored | current):
        is_shared = name in stored and name in current
        if not is_shared or math.dist(stored[name], current[name]) > TOLERANCE:
            return name
    return None


def summarize_signatures(signatures: WeightSignatures) -> str:
    """Return the rounded sum, for the job id. Hosts can compare that only for equality."""
    return str(
        [round(sum(terms) / SUM_RESOLUTION) for terms in zip(*signatures.values(), strict=True)]
    )
