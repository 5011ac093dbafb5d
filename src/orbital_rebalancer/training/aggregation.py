"""Fixed-point updates, their linear checksum, and the server optimizer.

Integer sums are exact, so the aggregate does not depend on the shape of the aggregation forest or
on arrival order. The checksum is linear: that of a sum is the sum of the checksums modulo 2^64.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.base.errors import DivergenceError as DivergenceError
from orbital_rebalancer.records.tiles import compute_splitmix64

FIXED_POINT_SCALE = 2**24
MAX_ABSOLUTE_DELTA = 2**10
MAX_WEIGHT_SUM = 2**29 - 1
"""With these bounds no sum of updates overflows: 2^24 * 2^10 * (2^29 - 1) < 2^63."""


def encode_update(delta: Float32Array, weight: int) -> IntArray:
    """Return rint(delta * 2^24) * weight. weight is the number of samples behind delta."""
    magnitude = float(np.abs(delta).max())
    if not magnitude <= MAX_ABSOLUTE_DELTA:  # also true for NaN
        raise DivergenceError(
            f"local training diverged: a parameter changed by {magnitude}, and the limit is "
            f"{MAX_ABSOLUTE_DELTA}; lower training.learning_rate or training.gradient_clip"
        )
    scaled = delta * np.float32(FIXED_POINT_SCALE)  # exact, since the scale is a power of two
    update: IntArray = np.rint(scaled, out=scaled).astype(np.int64)
    update *= weight
    return update


def compute_update_checksum(update: IntArray) -> int:
    """Return sum(update[i] * key[i]) mod 2^64, with key[i] = splitmix64(i) | 1."""
    return int(np.dot(update.view(np.uint64), get_checksum_keys(len(update))))


@cache
def get_checksum_keys(parameter_count: int) -> NDArray[np.uint64]:
    """Return splitmix64(i) | 1: the first output of SplitMix64 with seed i, made odd.

    An odd key is invertible modulo 2^64, so any change to a single element changes the checksum.
    """
    keys: NDArray[np.uint64] = compute_splitmix64(np.arange(parameter_count, dtype=np.uint64))
    keys |= np.uint64(1)
    keys.setflags(write=False)
    return keys


def apply_update(
    parameters: Float32Array,
    momentum: Float32Array,
    update_sum: IntArray,
    weight_sum: int,
    server_momentum: float,
) -> tuple[Float32Array, Float32Array]:
    """Return the next parameters and momentum. The arguments are not modified."""
    if not 0 < weight_sum <= MAX_WEIGHT_SUM:
        raise ValueError(f"weight_sum must be between 1 and {MAX_WEIGHT_SUM}, got {weight_sum}")
    mean_delta = (update_sum / float(FIXED_POINT_SCALE * int(weight_sum))).astype(np.float32)
    next_momentum = np.float32(server_momentum) * momentum + mean_delta
    return parameters + next_momentum, next_momentum
