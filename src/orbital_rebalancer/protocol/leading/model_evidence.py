"""What the server's step and the model's codecs record for the checker."""

import math

import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.records.history import ModelEncoded
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.components import decode_sent_weights
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.stages import convert_state, get_stage_layout
from orbital_rebalancer.training.server_state import ServerState


def describe_encoding(
    layout: ParameterLayout,
    data: ByteArray,
    bits: float,
    source_hash: int,
    exact: Float32Array,
    decoded: Float32Array,
) -> ModelEncoded:
    """Compare the exact parameters with those that a receiver decodes from data."""
    parts = layout.trainable + layout.buffers
    element_count = max(sum(math.prod(part.shape) for part in parts), 1)

    def measure_vector(vector: Float32Array) -> tuple[float, float]:
        if element_count < layout.size:
            vector = np.concatenate([part.read(vector).ravel("K") for part in parts])
        square_sum = np.einsum("i,i", vector, vector, dtype=np.float64)
        values = [max(vector.max(), -vector.min()), math.sqrt(square_sum / element_count)]
        maximum, rms = np.nan_to_num(values, nan=np.finfo(np.float64).max).tolist()
        return maximum, rms

    return ModelEncoded(
        xxh3_64_intdigest(data.data),
        len(data),
        bits,
        source_hash,
        xxh3_64_intdigest(decoded.data),
        layout.is_pretrained,
        element_count,
        *measure_vector(exact),
        *measure_vector(decoded - exact),
        sum(segment.size for segment in layout.loaded_segments),
    )


def describe_broadcast(
    layout: ParameterLayout, state: ServerState, recipe: Recipe, broadcast: ByteArray
) -> ModelEncoded:
    """Decode broadcast as a trainer does, and compare it with the start point of state."""
    state = convert_state(layout, state, recipe.stage)
    received = decode_sent_weights(layout, recipe, broadcast)
    layout, exact = get_stage_layout(layout, recipe.stage), state["parameters"]
    if (last_step := state.get(f"{recipe.algorithm}/last_step")) is not None:
        exact = exact + recipe.lookahead * last_step
    return describe_encoding(
        layout, broadcast, recipe.broadcast_bits, received.source_hash, exact, received.parameters
    )
