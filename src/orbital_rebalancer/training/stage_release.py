"""Decides from the measured accuracies when a job leaves its stage (journal/growing-kernels.md).

A stage's accuracy rises ever more slowly with the log of its training. The stage is released once
that slope is too small for the remaining distance to the target. The more time the stage saves, the
longer it is kept.
"""

import math

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.records.recipe import Recipe, Stage
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS
from orbital_rebalancer.training.convergence import TARGET_STREAK
from orbital_rebalancer.training.schedule import compute_round_weight

CRITICAL_SAMPLE_COUNT = ALGORITHMS["shampoo"].defaults["critical_sample_count"]
MIN_TRAINING = 12.0
MIN_TRAINING_RATIO = 0.5
"""A stage is judged after that much training, and this ratio to the training before it."""
RECENCY_POWER = 3
"""The weight of the versions up to any time is this power of the stage's training until then."""
PRIOR_SLOPE_RATIO, PRIOR_VARIANCE = 0.25, 0.05
"""If the versions are few and close together, the slope is about that ratio to the error rate."""
MAX_LOG_DISTANCE = 1.7
"""A stage that takes no time is kept if its tangent reaches the target within this log ratio."""
MAX_LOOKAHEAD = 1.0
"""With a fixed duration, a stage is judged by this log ratio of further time at most."""
MAX_TIME_RATIO = 0.9
"""A stage that needs this share of the next one's time is released at once."""
MAX_CROP_TRAINING = {Stage.SMALL_CROP: 12.0, Stage.LARGE_CROP: 24.0}
FULL_CROP_SAVING = 0.17
"""A crop ends after that much of the job's training, or sooner if it saves less than this."""

_WEIGHT_RECIPE = Recipe(critical_sample_count=CRITICAL_SAMPLE_COUNT)


class StageProgress(msgspec.Struct, frozen=True, array_like=True):
    """A stage and its measurements. Training is counted in rounds without gradient noise."""

    stage: Stage = Stage.WHOLE
    start_training: float = 0.0
    training: float = 0.0
    round_count: int = 0
    evaluated_training: float = 0.0
    evaluated_round_count: int = 0
    """All of these count from the job's start."""
    version_count: int = 0
    means: tuple[float, ...] = (0.0, 0.0, 0.0, 0.0)
    """Of u, the accuracy a, u * u and u * a over the stage's versions, for u = log(training)."""
    time_s: float = 0.0
    next_time_s: float = 0.0
    """The duration of the stage's rounds, and that of equal training in the next stage."""

    def add_rounds(
        self, class_counts: IntArray, round_numbers: range, time_ratio: float, time_s: float = 1.0
    ) -> "StageProgress":
        """Add the job's rounds of these numbers, each with class_counts[C] samples in time_s.

        time_ratio is the time that the next stage needs for as much training, over time_s.
        """
        count, weight = len(round_numbers), compute_round_weight(_WEIGHT_RECIPE, class_counts)
        return replace(
            self,
            training=self.training + count * weight,
            round_count=round_numbers[-1],
            time_s=self.time_s + count * time_s,
            next_time_s=self.next_time_s + count * time_s * time_ratio,
        )

    def discount_last_round(self, loss_share: float) -> "StageProgress":
        """Remove the training of the last round's lost samples, or at a loss_share of 1 the round.

        Its weight is taken to be the mean of the rounds that no accuracy has covered yet.
        """
        if not (loss_share and (pending_count := self.round_count - self.evaluated_round_count)):
            return self
        weight = min((self.training - self.evaluated_training) / pending_count, 1.0)
        if loss_share >= 1:
            return replace(self, training=self.training - weight, round_count=self.round_count - 1)
        kept_weight = weight * (1 - loss_share) / (1 - weight * loss_share)
        return replace(self, training=self.training - weight + kept_weight)

    @property
    def is_judged(self) -> bool:
        """Whether the stage has trained for long enough that its accuracies can release it."""
        min_training = max(MIN_TRAINING, MIN_TRAINING_RATIO * self.start_training)
        return self.evaluated_training - self.start_training >= min_training

    def add_accuracy(self, accuracy: float, round_count: int) -> "StageProgress":
        """Add the version after the job's round_count-th round, unless it precedes the stage."""
        if not self.evaluated_round_count < round_count <= self.round_count:
            return self
        pending_count = self.round_count - self.evaluated_round_count
        share = (round_count - self.evaluated_round_count) / pending_count
        training = self.evaluated_training + share * (self.training - self.evaluated_training)
        earlier = (self.evaluated_training - self.start_training) / (training - self.start_training)
        decay, u = earlier**RECENCY_POWER, math.log(training)
        pairs = zip(self.means, (u, accuracy, u * u, u * accuracy), strict=True)
        return replace(
            self,
            evaluated_training=training,
            evaluated_round_count=round_count,
            version_count=self.version_count + 1,
            means=tuple(value + decay * (mean - value) for mean, value in pairs),
        )

    def compute_log_distance(self, target_accuracy: float) -> float:
        """Return the log ratio of training at which the recent tangent reaches the target."""
        u, accuracy, square, product = self.means
        prior_variance = PRIOR_VARIANCE / self.version_count
        prior = prior_variance * PRIOR_SLOPE_RATIO * (1 - accuracy)
        slope = (product - u * accuracy + prior) / (square - u * u + prior_variance)
        return (target_accuracy - accuracy) / slope if slope > 0 else math.inf

    def expect_accuracy(self, time_ratio: float) -> float:
        """Return the target of a job that has none, and may last time_ratio times as long.

        It is the accuracy after a usual gain. A stage that falls behind that gain is released,
        unless too little time remains for the next one to catch up.
        """
        log_ratio = min(math.log(max(time_ratio, 1.0)), MAX_LOOKAHEAD)
        return 1 - (1 - self.means[1]) * math.exp(-PRIOR_SLOPE_RATIO * log_ratio)

    def is_exhausted(self, target_accuracy: float, ignores_accuracy: bool = False) -> bool:
        """Return whether the next stage should reach target_accuracy sooner."""
        if self.stage is Stage.HEAD:
            return self.round_count > 0
        if self.stage is Stage.WHOLE or not self.next_time_s:
            return False
        if (saving := 1 - self.time_s / self.next_time_s / MAX_TIME_RATIO) <= 0:
            return True
        if max_training := MAX_CROP_TRAINING.get(self.stage):
            return self.training >= max_training * min(saving / FULL_CROP_SAVING, 1)
        if ignores_accuracy or not self.is_judged:
            return False
        distance = self.compute_log_distance(target_accuracy)
        # A job that goes on above its target accuracy is waiting for target_class_recall.
        is_waiting = distance < 0 and self.version_count > 2 * TARGET_STREAK
        return is_waiting or distance > MAX_LOG_DISTANCE * saving

    def start_stage(self, stage: Stage) -> "StageProgress":
        """Return the progress with which stage begins after the rounds so far."""
        training, count = self.training, self.round_count
        return StageProgress(stage, training, training, count, training, count)
