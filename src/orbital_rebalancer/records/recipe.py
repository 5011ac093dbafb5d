"""Everything that decides one round's arithmetic."""

from enum import IntEnum

import msgspec

FLOAT_BITS = 32
"""As broadcast_bits: the model is sent as float32, without rounding."""
EXACT_BITS = 64
"""As update_bits: fixed point with 24 fractional bits, wide enough for any sum."""


class Stage(IntEnum):
    """Which model a round trains. training/models/stages.py defines the smaller ones."""

    WHOLE = 0
    TIED = 1  # a kernel is the binomial filter times a matrix over the channels
    DERIVATIVES = 2  # a kernel above 2 x 2 also has that filter's two derivatives
    SMALL_CROP = 3  # TIED, on a random crop of each sample
    LARGE_CROP = 4
    HEAD = 5  # the classifier alone, which is solved from a preinstalled model's features
    TIED_UPDATE = 6  # a kernel is the preinstalled one, plus the binomial filter times a matrix

    @property
    def needs_initial_weights(self) -> bool:
        """Whether the stage's vector only describes a change of the preinstalled weights."""
        return self in (Stage.HEAD, Stage.TIED_UPDATE)

    @property
    def side_share(self) -> float:
        """The share of a tile's side that a sample has, before it is rounded up."""
        return _SIDE_SHARES.get(self, 1.0)

    @property
    def uncropped(self) -> "Stage":
        """The stage with the same parameters and whole tiles."""
        return Stage.TIED if self in _SIDE_SHARES else self


_SIDE_SHARES = {Stage.SMALL_CROP: 0.5, Stage.LARGE_CROP: 0.75}


class Recipe(
    msgspec.Struct,
    frozen=True,
    kw_only=True,
    omit_defaults=True,
    forbid_unknown_fields=True,
    cache_hash=True,
):
    """The defaults are FedAvgM without quantization. Stored recipes omit them: never change one.

    An algorithm ignores the fields that it has no use for.
    """

    algorithm: str = "fedavgm"
    stage: Stage = Stage.WHOLE
    batch_size: int = 32
    broadcast_bits: float = FLOAT_BITS
    omits_frozen: bool = False
    """Whether the broadcast leaves out the frozen weights, which every trainer already holds."""
    omits_model: bool = False
    """Whether it has no weights at all, because the round starts from the preinstalled ones."""
    update_bits: int = EXACT_BITS
    range_headroom: float = 2.0
    """A tensor's range over the largest magnitude of any satellite in the round before."""
    sketches_factors: bool = False
    """Whether the excess of a Kronecker factor is sketched. If not, the factor is scaled down."""
    has_exact_overflow: bool = False
    """Whether the sketch of a small statistic, unless a factor, has a bucket for each element."""
    scales_statistics: bool = False
    """Whether the statistics, unless factors, are quantized by a StatisticCodec."""
    has_recovery: bool = False
    """Whether the server recovers from divergence. If not, divergence is an error."""
    has_tally: bool = False
    """Whether an update's exact part ends with a training.tally.Tally."""

    augments: bool = False
    """Whether every sample is flipped and rotated at random."""
    shifts: bool = False
    """Whether every sample is also shifted at random, by at most one pixel along each axis."""
    color_jitter: float = 0.0
    """The standard deviation of a random change of each sample's brightness, as a share of it."""
    replay_share: float = 0.0
    """Share of a satellite's samples that repeat a tile on which the model had a high error."""
    whitening_power: float = 0.0
    """The first layer's inputs are whitened with their second moments to this negative power."""
    initial_scale: float = 0.0
    """If not 0, the first round bounds a new model's weights by this share of He's scale."""

    learning_rate: float = 0.25
    final_rate_ratio: float = 1.0
    """Within a round, the local rate falls linearly to this share of learning_rate."""
    gradient_clip: float = 2.0
    local_momentum: float = 0.0
    proximal_weight: float = 0.0
    logit_adjustment: float = 1.0
    """Weight of the log of the satellite's sampled class mix, which is added to the logits."""
    max_class_weight: float = 0.0
    """Bound on the loss weights that balance the round's classes. 0 turns them off."""
    freezes_statistics: bool = False
    """Whether BatchNorm trains with its running statistics, and leaves them unchanged."""

    server_learning_rate: float = 1.0
    server_momentum: float = 0.7
    second_moment_decay: float = 0.0
    weight_decay: float = 0.0
    critical_sample_count: float = 0.0
    """A round of n samples counts as n / (n + this) of a round, and takes a shorter step."""
    rate_decay: float = 0.0
    """After t rounds, the step size is divided by (1 + rate_decay * t) ** rate_decay_power."""
    rate_decay_power: float = 1.0
    warmup_rounds: int = 0
    lookahead: float = 0.0
    """Satellites start from the server's parameters plus this share of its last step."""
    average_decay: float = 0.0
    """The published model is a moving average of the server's parameters, with this decay."""
    average_ramp: float = 9.0
    """The decay of step t is at most (t - 1) / (t + average_ramp)."""

    first_layer_ratio: float = 1.0
    last_layer_ratio: float = 1.0
    vector_ratio: float = 1.0
    """Step size of the parameters outside matrices, relative to that of the matrices."""
    max_factor_size: int = 1024
    """The largest side of a preconditioner."""
    statistics_share: float = 0.25
    """Share of the samples that also yield Kronecker factors."""
    refresh_samples: int = 256
    """Samples between two inversions of a satellite's own factors."""
    refresh_rounds: int = 1
    """Rounds between two eigendecompositions of the server's own large factors."""
    input_power: float = 0.5
    output_power: float = 0.5
    input_damping: float = 0.001
    output_damping: float = 0.1
    orthogonalizes: bool = False
    """Whether kfac's server orthogonalizes each gradient instead of applying the output factor."""
    pooled_weight: float = 2.0
    """Weight of each tile's mean input in the input factor of a convolution."""
    max_relative_step: float = 0.5
    """Bound on the norm of a matrix's step over the norm of the matrix."""
    max_loss_decrease: float = 0.28
    """Soft bound on the share of the loss that a step would remove if the loss were linear."""
    scales_outputs: bool = False
    """Whether an output with smaller weights than the others of its matrix takes shorter steps."""
