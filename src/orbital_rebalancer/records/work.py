"""The operations that the real model executes in a round."""

import msgspec

CODEC_FLOPS = 8
"""Operations to round and pack one value, or to unpack and scale it."""
MIN_AREA_RATIO = 0.5
"""A crop's share of a sample's operations is at least this ratio to its share of the area."""


class Kernel(msgspec.Struct, frozen=True, array_like=True):
    """A square convolution that a stage may replace by fixed filters and a matrix."""

    size: int
    input_count: int
    output_count: int
    """Both count channels."""
    padded_shape: tuple[int, int]
    """Rows and columns of one tile's input, with the padding."""
    position_count: int
    """Of one tile's output."""


class HeadShape(msgspec.Struct, frozen=True, array_like=True):
    """A linear classifier with a bias, which Stage.HEAD solves."""

    feature_count: int
    class_count: int
    forward_flops: float
    """Of one sample's forward pass through the whole model."""


class ModelShape(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What the operations and sizes of a stage follow from."""

    sample_flops: float
    """Of one sample of plain SGD on the whole model."""
    crop_flops: float
    """The same on the round's crop, to which the kernels' shapes refer too."""
    trained_count: int
    """The elements of the whole model's flat vector that are not frozen."""
    kernels: tuple[Kernel, ...]
    head: HeadShape | None = None


class TrainerWork(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One satellite's operations. Each pair is per sample, and per round."""

    pass_flops: float
    """Of one sample of plain SGD, in the round's stage."""
    tile_flops: tuple[float, float]
    """The further operations on tiles. They grow with the pixels, as pass_flops does."""
    parameter_flops: tuple[float, float]
    """The algorithm's operations that grow with the parameters, as the server's step does."""
    decoded_value_count: int
    """The rounded values of the broadcast."""
    whole_model: ModelShape | None = None
    """Set if the round trains a smaller stage of it."""
    first_tile_flops: tuple[tuple[int, float], ...] = ()
    """The parts of tile_flops[1] that work on a round's first tiles: (tile count, flops per tile).

    A round with fewer samples is not charged for the absent tiles. Empty before format version 9.
    """

    @property
    def whole_pass_flops(self) -> float:
        """The operations that take 1 / training.tiles_per_s."""
        return self.whole_model.sample_flops if self.whole_model else self.pass_flops
