"""The safetensors files that log entries refer to.

A file is named VERSION-KIND-SHA256.safetensors, after its model version and its content.
"""

import hashlib
import re
from typing import Any, Literal, TypeAlias, get_args

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from orbital_rebalancer.records.updates import PackedUpdate, WeightedSum

NamedTensors: TypeAlias = dict[str, NDArray[Any]]

FileKind: TypeAlias = Literal["model", "state", "update", "report", "tiles", "buffer"]
FILE_NAME_PATTERN = re.compile(
    rf"(\d+)-({'|'.join(get_args(FileKind))})-([0-9a-f]{{64}})\.safetensors"
)
FROZEN_RANGES_NAME = "frozen_ranges"
"""In an update's file, for the checker: each frozen range's offset and size. Since format 4."""


class TensorFiles(msgspec.Struct, frozen=True, omit_defaults=True):
    """The file names of one model version."""

    model: str = ""
    """The exported model. It is never deleted."""
    state: str = ""
    """The server's state. Those of the two newest versions are kept."""
    update: str = ""
    """The sum of the updates that produced the version. That of the newest version is kept."""
    inline_state: NamedTensors | None = None
    inline_update: NamedTensors | None = None
    """An entry of format version 1 has no files, and holds their tensors itself."""


def build_file_name(version: int, kind: FileKind, data: bytes) -> str:
    """A report is a checkpoint that awaits its evaluation. Its version is the next one.

    So is that of the ground's tiles and buffer (records/ground.py).
    """
    return f"{version:05d}-{kind}-{hashlib.sha256(data).hexdigest()}.safetensors"


def is_intact(name: str, data: bytes) -> bool:
    """Whether data has the hash in name."""
    return name.endswith(f"-{hashlib.sha256(data).hexdigest()}.safetensors")


def list_retained_files(versions: list[TensorFiles]) -> list[str]:
    """Return the files that must exist once versions are committed, newest first."""
    names = [files.update for files in versions[-1:]] + [files.state for files in versions[:-3:-1]]
    return [name for name in names + [files.model for files in reversed(versions)] if name]


def encode_tensors(tensors: NamedTensors) -> bytes:
    """Equal tensors give equal bytes."""
    contiguous = {name: np.ascontiguousarray(tensor) for name, tensor in tensors.items()}
    return safetensors.numpy.save(contiguous)


def decode_tensors(data: bytes) -> NamedTensors:
    return safetensors.numpy.load(data)


def convert_update_to_tensors(update: PackedUpdate) -> NamedTensors:
    header = np.array([update.term_count, update.value_count, update.value_bits], np.int64)
    tensors: NamedTensors = {"header": header, "exact": update.exact, "packed": update.packed}
    if isinstance(update, WeightedSum):
        tensors["weights"] = update.weights
        for index, term in enumerate(map(convert_update_to_tensors, update.terms)):
            tensors |= {f"{index}/{name}": tensor for name, tensor in term.items()}
    return tensors


def convert_tensors_to_update(tensors: NamedTensors, prefix: str = "") -> PackedUpdate:
    header, exact, packed = (tensors[prefix + name] for name in ("header", "exact", "packed"))
    term_count, value_count, value_bits = header.tolist()
    fields = term_count, exact, value_count, value_bits, packed
    if (weights := tensors.get(f"{prefix}weights")) is None:
        return PackedUpdate(*fields)
    terms = (convert_tensors_to_update(tensors, f"{index}/") for index in range(len(weights)))
    return WeightedSum(*fields, tuple(terms), weights)
