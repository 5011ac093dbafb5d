"""The operations that the real model executes in a round."""

import msgspec

CODEC_FLOPS = 8
"""Operations to round and pack one value, or to unpack and scale it."""


class TrainerWork(msgspec.Struct, frozen=True, kw_only=True):
    """One satellite's operations. Each pair is per sample, and per round."""

    pass_flops: float
    """Of one sample of plain SGD."""
    tile_flops: tuple[float, float]
    """The further operations on tiles. They grow with the pixels, as pass_flops does."""
    parameter_flops: tuple[float, float]
    """The algorithm's operations that grow with the parameters, as the server's step does."""
    decoded_value_count: int
    """The rounded values of the broadcast."""
