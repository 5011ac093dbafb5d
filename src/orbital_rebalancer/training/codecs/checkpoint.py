"""The published model as a leading satellite sends it to the ground."""

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.records.recipe import FLOAT_BITS, Stage
from orbital_rebalancer.training.codecs.model_codec import GridCodec
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.stages import get_stage_layout, list_possible_stages

CHECKPOINT_BITS = 8
"""The narrowest width that costs no accuracy (journal/broadcast-quantization.md)."""
CHECKPOINT_SIZE_RATIO = CHECKPOINT_BITS / FLOAT_BITS


def encode_checkpoint(layout: ParameterLayout, parameters: Float32Array, bits: int) -> ByteArray:
    """Round the weights to bits (2 to 16, or 32 for float32). Frozen weights are left out."""
    return GridCodec(layout, bits).encode(parameters, {})


def find_checkpoint_stage(layout: ParameterLayout, byte_count: int, bits: int) -> Stage:
    """Return the stage of a checkpoint of layout. Stages of equal size have equal layouts."""
    for stage in dict.fromkeys(stage.uncropped for stage in list_possible_stages(layout)[::-1]):
        if GridCodec(get_stage_layout(layout, stage), bits).byte_count == byte_count:
            return stage
    raise ValueError(f"no stage of the model has a checkpoint of {byte_count} bytes")


def decode_checkpoint(
    layout: ParameterLayout, data: ByteArray, bits: int, initial_parameters: Float32Array
) -> Float32Array:
    """Return the flat vector, with the frozen weights of initial_parameters."""
    codec, parameters = GridCodec(layout, bits), initial_parameters.copy()
    if len(data) != codec.byte_count:
        raise ValueError(f"expected a checkpoint of {codec.byte_count} bytes, got {len(data)}")
    codec.decode(data, parameters)
    return parameters
