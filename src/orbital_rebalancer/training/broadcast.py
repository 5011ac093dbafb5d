"""What the ground sends for a round, and its bytes.

A broadcast is self-contained: a satellite that missed earlier versions needs nothing else.
"""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.training.model import Tensors
from orbital_rebalancer.training.model_codec import MatrixFactors, ModelCodec


class Broadcast(NamedTuple):
    rate_factor: float
    """The factor on Recipe.learning_rate."""
    max_sample_count: int
    class_mix: Float32Array
    """Each class's share of the round's planned samples."""
    ranges: Float32Array
    """The shared scales of the UpdateCodec."""
    parameters: Float32Array
    server_vectors: Tensors


class BroadcastCodec:
    """A header of float32 values, and then each flat vector."""

    def __init__(
        self,
        model_codec: ModelCodec,
        class_count: int,
        range_count: int,
        vector_names: tuple[str, ...],
    ) -> None:
        self.model_codec = model_codec
        self._class_count, self._vector_names = class_count, vector_names
        self._header_bytes = 4 * (2 + class_count + range_count)
        self.byte_count = self._header_bytes + (1 + len(vector_names)) * self.model_codec.byte_count

    def encode(self, broadcast: Broadcast, factors: MatrixFactors) -> ByteArray:
        scalars = [broadcast.rate_factor, broadcast.max_sample_count]
        header = np.concatenate([scalars, broadcast.class_mix, broadcast.ranges], dtype=np.float32)
        vectors = [broadcast.server_vectors[name] for name in self._vector_names]
        parts = [
            self.model_codec.encode(vector, factors) for vector in [broadcast.parameters, *vectors]
        ]
        return np.concatenate([header.view(np.uint8), *parts])

    def decode(self, payload: ByteArray) -> Broadcast:
        if len(payload) != self.byte_count:
            raise ValueError(f"expected a broadcast of {self.byte_count} bytes, got {len(payload)}")
        header = payload[: self._header_bytes].view(np.float32)
        parts = payload[self._header_bytes :].reshape(-1, self.model_codec.byte_count)
        parameters, *vectors = map(self.model_codec.decode, parts)
        return Broadcast(
            float(header[0]),
            int(header[1]),
            header[2 : 2 + self._class_count],
            header[2 + self._class_count :],
            parameters,
            dict(zip(self._vector_names, vectors, strict=True)),
        )
