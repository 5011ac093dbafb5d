"""Link-free trials on a job's own data and model, and their accuracy curves."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.prediction.placements import raise_to_floor
from orbital_rebalancer.prediction.progress import STREAK_LENGTH
from orbital_rebalancer.records.recipe import Recipe, Stage
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.models.stages import adapt_recipe, get_stage_layout, list_stages
from orbital_rebalancer.training.sampler import compute_expected_samples
from orbital_rebalancer.training.stage_release import StageProgress
from orbital_rebalancer.training.trainer import Trainer, compute_balanced_accuracy
from orbital_rebalancer.training.trial import Trial, TrialRound

CURVE_EXPONENT = 0.6
"""A curve that ends below the target is extrapolated as limit - scale * round ** -exponent."""


class TrialSpec(NamedTuple):
    """floor_count is applied to held_counts before the first round."""

    recipe: Recipe
    held_counts: IntArray
    sample_total: int
    floor_count: int
    max_round_count: int
    seed: int
    length_ratio: float = 1.0
    """The trial goes on to this multiple of its rounds to the target."""


class TrialResult(NamedTuple):
    spec: TrialSpec
    accuracies: list[float]
    round_count: int | None
    """None if the trial ended before the target."""
    release_rounds: Mapping[Stage, int] = {}


class StagedTrial:
    """A trial whose kernels grow by the rule of a run, if rounds take only their arithmetic."""

    def __init__(
        self,
        scenario: Scenario,
        dataset: Dataset,
        pool: ByteArray,
        trainer: Trainer,
        call_timeout_s: float = 0.0,
    ) -> None:
        self._trial = Trial(scenario, dataset, pool, trainer, call_timeout_s)
        self._layout, self._target_accuracy = (
            trainer.model.layout,
            scenario.training.target_accuracy,
        )
        first_stage, *self._later_stages = list_stages(scenario, self._layout)
        self._progress = StageProgress(first_stage)
        self.release_rounds: dict[Stage, int] = {}
        """The last round of each stage that has ended."""

    @property
    def round_count(self) -> int:
        return self._trial.round_count

    def run_round(
        self, recipe: Recipe, held_counts: IntArray, totals: IntArray | int
    ) -> TrialRound:
        """Like Trial.run_round, in the present stage."""
        stage = self._progress.stage
        result = self._trial.run_round(adapt_recipe(recipe, stage), held_counts, totals)
        if self._later_stages:
            flops, next_flops = (
                get_stage_layout(self._layout, item).sample_flops
                for item in (stage, self._later_stages[0])
            )
            class_counts = np.rint(compute_expected_samples(held_counts, totals, "quota").sum(0))
            numbers = range(self.round_count, self.round_count + 1)
            self._progress = self._progress.add_rounds(class_counts, numbers, next_flops / flops)
        return result

    def record_accuracy(self, accuracy: float) -> None:
        """Add the accuracy of the last round, and start the next stage if that is due."""
        self._progress = self._progress.add_accuracy(accuracy, self.round_count)
        if self._progress.is_exhausted(self._target_accuracy):
            self.release_rounds[self._progress.stage] = self.round_count
            self._progress = self._progress.start_stage(self._later_stages.pop(0))


def select_satellites(label_counts: IntArray, max_count: int) -> IntArray:
    """Keep evenly spaced non-empty satellites, plus the largest holder of each class they lack."""
    indices = np.flatnonzero(label_counts.any(axis=1))
    indices = indices[np.linspace(0, len(indices) - 1, min(max_count, len(indices))).astype(int)]
    is_lost = label_counts.any(axis=0) & ~label_counts[indices].any(axis=0)
    return label_counts.take(np.union1d(indices, label_counts.argmax(axis=0)[is_lost]), axis=0)


def run_trial(
    scenario: Scenario,
    dataset: Dataset,
    pool: ByteArray,
    trainer: Trainer,
    spec: TrialSpec,
    call_timeout_s: float = 0.0,
) -> TrialResult:
    """Train until the scenario's targets are met, or for spec.max_round_count rounds."""
    training = scenario.training
    trial = StagedTrial(replace(scenario, seed=spec.seed), dataset, pool, trainer, call_timeout_s)
    held_counts = raise_to_floor(spec.held_counts, spec.floor_count)
    just_below_target = math.nextafter(training.target_accuracy, 0)
    accuracies, round_count = list[float](), None
    while len(accuracies) < min(
        spec.max_round_count, spec.length_ratio * (round_count or math.inf)
    ):
        recalls = trial.run_round(spec.recipe, held_counts, spec.sample_total).recalls
        trial.record_accuracy(accuracy := compute_balanced_accuracy(recalls))
        has_recall = recalls.min() >= (training.target_class_recall or 0)
        accuracies.append(min(accuracy, 1.0 if has_recall else just_below_target))
        round_count = count_rounds_to_target(accuracies, training.target_accuracy)
    return TrialResult(spec, accuracies, round_count, trial.release_rounds)


def count_rounds_to_target(accuracies: Sequence[float], target_accuracy: float) -> int | None:
    """Return the round that completes the first streak at target_accuracy, or None."""
    streak = 0
    for round_count, accuracy in enumerate(accuracies, start=1):
        streak = streak + 1 if accuracy >= target_accuracy else 0
        if streak == STREAK_LENGTH:
            return round_count
    return None


def extrapolate_curve(accuracies: Sequence[float], target_accuracy: float) -> tuple[float, float]:
    """Return the accuracy that the curve approaches, and its rounds to the target or infinity."""
    first = len(accuracies) // 3
    if len(accuracies) - first < 3:
        return 1.0, math.inf
    positions = np.arange(first + 1, len(accuracies) + 1) ** -CURVE_EXPONENT
    slope, limit = np.polyfit(positions, accuracies[first:], 1).tolist()
    if slope >= 0 or limit <= target_accuracy:
        return max(limit, *accuracies), math.inf
    round_count = (-slope / (limit - target_accuracy)) ** (1 / CURVE_EXPONENT)
    return limit, max(round_count, len(accuracies)) + STREAK_LENGTH - 1
