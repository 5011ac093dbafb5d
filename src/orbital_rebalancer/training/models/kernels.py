"""In-place array operations of the built-in models.

Each form is the one that NumPy runs in its SIMD loops. journal/sgd-step.md has the measurements.
"""

import math
from functools import cache

import numpy as np
from threadpoolctl import threadpool_info

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.base.scratch import CACHE_LINE_BYTES, Scratch

BROADCAST_LENGTH = 8192
"""NumPy's buffer size. It copies a shorter broadcast operand, and a scalar may get no SIMD loop."""


@cache
def has_small_matrix_kernel() -> bool:
    """Return whether BLAS is OpenBLAS on AVX-512, which does not pack small operands."""
    architectures = {library.get("architecture") for library in threadpool_info()}
    return not architectures.isdisjoint({"SkylakeX", "Cooperlake", "SapphireRapids"})


def allocate_aligned(*shape: int) -> Float32Array:
    """Return zeros that start on a cache line, so that no result depends on the allocator."""
    byte_count = math.prod(shape) * 4
    memory = np.zeros(byte_count + CACHE_LINE_BYTES, np.uint8)
    offset = -memory.ctypes.data % CACHE_LINE_BYTES
    return memory[offset : offset + byte_count].view(np.float32).reshape(shape)


def multiply_matrices(left: Float32Array, right: Float32Array, out: Float32Array) -> None:
    """numpy.matmul, which has only a scalar loop for an outer product."""
    (np.multiply if left.shape[-1] == 1 else np.matmul)(left, right, out=out)


class Bias:
    """Adds a vector to every row of a fixed buffer, through one long row of copies of it."""

    def __init__(self, values: Float32Array, scratch: Scratch) -> None:
        row_count, width = math.prod(values.shape[:-1]), values.shape[-1]
        self._copies = scratch.allocate(math.gcd(row_count, BROADCAST_LENGTH // width), width)
        self._groups = values.reshape(-1, *self._copies.shape)

    def add_vector(self, bias: Float32Array) -> None:
        self._copies[:] = bias
        self._groups += self._copies


class Relu:
    """ReLU on a fixed buffer.

    It works on the floats' bits as int32, which have the floats' sign. The mask of the backward
    pass is then the integer sign, with no boolean array to cast.
    """

    def __init__(self, values: Float32Array) -> None:
        self._bits = values.view(np.int32)
        self._rows = self._bits.reshape(-1, math.gcd(values.size, BROADCAST_LENGTH))
        self._zeros = allocate_aligned(self._rows.shape[1]).view(np.int32)

    def run_forward(self) -> None:
        """Set the buffer's negative values to zero."""
        np.maximum(self._rows, self._zeros, out=self._rows)

    def run_backward(self, output_gradients: Float32Array) -> None:
        """Replace the buffer with output_gradients where it is positive, and zero elsewhere."""
        np.sign(self._bits, out=self._bits)
        np.multiply(self._bits, output_gradients.view(np.int32), out=self._bits)
