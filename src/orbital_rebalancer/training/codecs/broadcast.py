"""What the ground sends for a round, and its bytes.

A broadcast is self-contained: a satellite that missed earlier versions needs nothing else.
"""

import struct
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.training.codecs.model_codec import MatrixFactors, ModelCodec
from orbital_rebalancer.training.codecs.update_codec import UpdateGrid
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.model import Tensors

HASH_BYTES = 8
SCALAR_COUNT = 4


class Broadcast(NamedTuple):
    source_hash: int
    """XXH3 of the server's exact parameters, which identifies them at any bit width."""
    rate_factor: float
    """The factor on Recipe.learning_rate."""
    needs_moments: bool
    """Whether the server still collects the moments of training.whitening."""
    class_counts: IntArray
    """The round's planned samples of each class."""
    grid: UpdateGrid
    parameters: Float32Array
    server_vectors: Tensors

    @property
    def class_mix(self) -> Float32Array:
        counts = self.class_counts.tolist()
        total = max(sum(counts), 1)
        return np.array([count / total for count in counts], np.float32)


def read_class_counts(payload: ByteArray, class_count: int) -> list[int]:
    """Return Broadcast.class_counts without decoding the rest of payload."""
    offset = HASH_BYTES + 4 * SCALAR_COUNT
    return list(map(int, struct.unpack_from(f"<{class_count}f", payload.data, offset)))


class BroadcastCodec:
    """source_hash, a header of float32 values, and then each flat vector."""

    def __init__(
        self,
        model_codec: ModelCodec,
        layout: ParameterLayout,
        range_count: int,
        vector_names: tuple[str, ...],
        omits_model: bool = False,
    ) -> None:
        """With omits_model no vector is encoded, and each decodes to zeros."""
        self.model_codec = model_codec
        self._size, self._class_count = layout.size, layout.class_count
        self._vector_names = vector_names
        self._header_bytes = HASH_BYTES + 4 * (SCALAR_COUNT + layout.class_count + range_count)
        self.vector_count = 0 if omits_model else 1 + len(vector_names)
        self.byte_count = self._header_bytes + self.vector_count * self.model_codec.byte_count

    def encode(self, broadcast: Broadcast, factors: MatrixFactors) -> ByteArray:
        scalars = [
            broadcast.rate_factor,
            broadcast.grid.weight_unit,
            broadcast.grid.seed,
            broadcast.needs_moments,
        ]
        header = np.concatenate(
            [scalars, broadcast.class_counts, broadcast.grid.ranges], dtype=np.float32
        )
        vectors = [broadcast.server_vectors[name] for name in self._vector_names]
        vectors = [broadcast.parameters, *vectors][: self.vector_count]
        parts = [self.model_codec.encode(vector, factors) for vector in vectors]
        source_hash = np.array([broadcast.source_hash], "<u8")
        return np.concatenate([source_hash.view(np.uint8), header.view(np.uint8), *parts])

    def decode(self, payload: ByteArray) -> Broadcast:
        if len(payload) != self.byte_count:
            raise ValueError(f"expected a broadcast of {self.byte_count} bytes, got {len(payload)}")
        header = payload[HASH_BYTES : self._header_bytes].view(np.float32)
        vectors = [np.zeros(self._size, np.float32) for _ in range(1 + len(self._vector_names))]
        part_bytes = self.model_codec.byte_count
        for index, start in enumerate(range(self._header_bytes, self.byte_count, part_bytes)):
            self.model_codec.decode(payload[start : start + part_bytes], vectors[index])
        rate_factor, weight_unit, seed, needs_moments = header[:SCALAR_COUNT].tolist()
        return Broadcast(
            int.from_bytes(payload[:HASH_BYTES].data, "little"),
            rate_factor,
            bool(needs_moments),
            np.array(read_class_counts(payload, self._class_count), np.int64),
            UpdateGrid(weight_unit, header[SCALAR_COUNT + self._class_count :], int(seed)),
            vectors[0],
            dict(zip(self._vector_names, vectors[1:], strict=True)),
        )
