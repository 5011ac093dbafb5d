"""Array type aliases."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

BoolArray: TypeAlias = NDArray[np.bool_]
ByteArray: TypeAlias = NDArray[np.uint8]
IntArray: TypeAlias = NDArray[np.int64]
FloatArray: TypeAlias = NDArray[np.float64]
Float32Array: TypeAlias = NDArray[np.float32]
RecordArray: TypeAlias = NDArray[Any]
"""A one-dimensional structured array."""

Ranges: TypeAlias = list[tuple[int, int]]
"""Half-open tile id ranges."""
