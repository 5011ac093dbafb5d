"""When the ground trains, on how many samples, and how (journal/ground-training.md)."""

import math
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.defaults import get_effective_target
from orbital_rebalancer.records.ground import GroundRound
from orbital_rebalancer.records.recipe import EXACT_BITS, Recipe, Stage
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import load_algorithm
from orbital_rebalancer.training.augmentation import GROUND_JITTER_SCALE
from orbital_rebalancer.training.convergence import TARGET_STREAK
from orbital_rebalancer.training.cost import compute_ground_cost
from orbital_rebalancer.training.deep_recipes import is_deep
from orbital_rebalancer.training.models.stages import adapt_recipe, list_stages
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.reuse import MAX_REPLAY_DRAW_COUNT
from orbital_rebalancer.training.sampler import compute_sample_counts
from orbital_rebalancer.training.stage_release import CRITICAL_SAMPLE_COUNT, StageProgress

MAX_DRAW_COUNT, REFERENCE_TILE_COUNT = 600, 1000
"""The ground waits once it has drawn each tile this often, and less often if it has more tiles."""
FIXED_DURATION_DRAW_COUNT = 1000
"""Replaces MAX_DRAW_COUNT if the best version is kept, so that overfitting costs no accuracy."""
MIN_CLASS_TILE_COUNT = 20
"""The first round waits for this many tiles a class, on average, unless fewer can arrive."""
MIN_SAMPLE_COUNT, IDLE_SAMPLE_COUNT = 100, 1000
"""Of a round: the fewest if arithmetic limits the job, and the number if the downlinks do."""
MIN_ROUND_SHARE = 0.01
"""A round has at least this share of all earlier samples, which bounds the number of rounds."""
MAX_IDLE_SHARE = 0.05
"""Without further tiles, a round follows the last one after this share of the mission time."""
REUSE_SETTINGS: dict[str, Any] = {"replay_share": 0.0}
SHAMPOO_REUSE_SETTINGS = {"weight_decay": 0.12, "rate_decay": 0.04}
"""Both apply once the tiles are reused, unless the scenario has a key for them."""
SAMPLE_STREAM = 0x6D
"""Separates the random stream of the sample counts from the seed's other uses."""


def count_balanced_tiles(tile_counts: IntArray) -> float:
    """Return the size of a balanced sample that is worth as much as tile_counts[C]."""
    # The accuracy follows the scarce classes, and the harmonic mean does too.
    return len(tile_counts) / float(np.mean(1 / (tile_counts + 1)))


class TrainingProgress(msgspec.Struct):
    """Of the rounds that were planned so far."""

    stage: StageProgress
    sample_count: int = 0
    accuracy_count: int = 0
    """Accuracies recorded in stage."""
    end_s: float = 0.0
    """The deadline of the last round."""
    is_budget_spent: bool | msgspec.UnsetType = msgspec.UNSET
    """Set if training.energy_budget_wh has refused a plan before the first round."""


class RoundScheduler:
    """Uses the algorithms, stages and augmentation of a job in orbit, without its quantization."""

    def __init__(self, scenario: Scenario, profile: JobProfile) -> None:
        self._scenario, self._training, layout = scenario, scenario.training, profile.layout
        training, self._imaging = self._training, profile.imaging
        if training.update_bits == "auto":
            training = replace(training, update_bits=EXACT_BITS)
        recipes = list_recipes(replace(scenario, training=training), layout, is_led_from_orbit=True)
        recipe = recipes[0]
        settings = REUSE_SETTINGS | {"shifts": recipe.augments}
        is_declared = "color_jitter" in load_algorithm(recipe.algorithm).defaults
        if profile.tolerates_color_jitter and not is_declared:
            settings["color_jitter"] = GROUND_JITTER_SCALE
        if recipe.algorithm == "shampoo" and not is_deep(layout):
            settings |= SHAMPOO_REUSE_SETTINGS
        self._reuse_settings = {
            name: value for name, value in settings.items() if getattr(training, name, None) is None
        }
        self._stages = list_stages(scenario, layout)
        self.recipes = {stage: adapt_recipe(recipe, stage) for stage in self._stages}
        self._costs = {
            stage: compute_ground_cost(recipe, layout, scenario)
            for stage, recipe in self.recipes.items()
        }

    def get_final_recipe(self) -> Recipe:
        return self.recipes[self._stages[-1]]

    def start_progress(self) -> TrainingProgress:
        return TrainingProgress(StageProgress(self._stages[0]))

    def update_stage(self, snapshot: PlannerInput, progress: TrainingProgress) -> None:
        """Record the new accuracies of snapshot, and release the stage if that is due."""
        stage = progress.stage
        for index in range(progress.accuracy_count, len(snapshot.accuracies)):
            stage = stage.add_accuracy(snapshot.accuracies[index], index + 1)
        target = get_effective_target(self._training)
        if self._training.has_fixed_duration:
            target = stage.expect_accuracy(self._training.horizon_s / max(snapshot.time_s, 1e-9))
        if stage.stage is not self._stages[-1] and stage.is_exhausted(target):
            stage = stage.start_stage(self._get_next_stage(stage.stage))
        progress.stage, progress.accuracy_count = stage, len(snapshot.accuracies)

    def _get_next_stage(self, stage: Stage) -> Stage:
        return self._stages[min(self._stages.index(stage) + 1, len(self._stages) - 1)]

    def _count_paced_samples(self, tile_counts: IntArray) -> float:
        """Return the samples after which the ground waits for more than tile_counts[C]."""
        is_fixed, count = self._training.has_fixed_duration, count_balanced_tiles(tile_counts)
        draw_count = FIXED_DURATION_DRAW_COUNT if is_fixed else MAX_DRAW_COUNT
        return draw_count * min(count, math.sqrt(REFERENCE_TILE_COUNT * count))

    def find_idle_end(self, progress: TrainingProgress) -> float:
        """Return when a round is due even without further tiles."""
        if not progress.sample_count:
            return MAX_IDLE_SHARE * self._training.horizon_s
        return (1 + MAX_IDLE_SHARE) * progress.end_s

    def _count_future_captures(self, snapshot: PlannerInput) -> int:
        """Return the images of the imaging plan that no commit has reported yet."""
        if self._imaging is None or snapshot.captures is None:
            return 0
        return int((self._imaging.counts[-1] - snapshot.captures.stop_numbers).clip(0).sum())

    def is_round_due(self, snapshot: PlannerInput, progress: TrainingProgress) -> bool:
        if (counts := snapshot.ground_counts) is None:
            return False
        total_counts = counts + snapshot.held_counts.sum(0)
        future_count = self._count_future_captures(snapshot)
        is_complete = not (snapshot.held_counts.any() or future_count)
        if is_complete and not self._training.has_fixed_duration:
            return True
        if snapshot.time_s >= self.find_idle_end(progress):
            return True
        if not progress.sample_count:
            min_count = MIN_CLASS_TILE_COUNT * len(counts)
            min_count = min(min_count, self.choose_sample_count(snapshot, progress))
            min_count = min(min_count, (total_counts.sum() + future_count) // 2)
            is_final = progress.is_budget_spent and not len(snapshot.open_transfers.hops)
            return bool(counts.sum() >= min_count or is_final)
        recent_accuracy = max(snapshot.accuracies[1 - TARGET_STREAK :], default=0.0)
        return bool(
            progress.sample_count < self._count_paced_samples(counts[total_counts > 0])
            or recent_accuracy >= self._training.planned_accuracy
        )

    def count_useful_tiles(self, progress: TrainingProgress, duration_s: float) -> int:
        """Return the samples that the ground can have drawn after duration_s more seconds."""
        return progress.sample_count + int(duration_s / self._costs[self._stages[-1]].sample_s)

    def schedule_round(
        self, snapshot: PlannerInput, progress: TrainingProgress
    ) -> tuple[GroundRound, Recipe, float]:
        """Record the round that starts at snapshot. Return it, its recipe and its deadline."""
        counts, stage, training = snapshot.ground_counts, progress.stage.stage, self._training
        assert counts is not None
        recipe, cost = self.recipes[stage], self._costs[stage]
        rng = np.random.default_rng([self._scenario.seed, SAMPLE_STREAM, snapshot.epoch])
        sampler = "uniform" if training.sampler == "uniform" else "quota"
        total = self.choose_sample_count(snapshot, progress)
        sample_counts: IntArray = compute_sample_counts(counts[None], total, sampler, rng)[0]
        if progress.sample_count > MAX_REPLAY_DRAW_COUNT * counts.sum():  # as in adapt_to_reuse
            recipe = replace(recipe, **self._reuse_settings)
        total = int(sample_counts.sum())
        end_s = snapshot.time_s + cost.compute_training_time(total)
        progress.sample_count, progress.end_s = progress.sample_count + total, end_s + cost.commit_s
        # A stage saves time only as far as the next one could not keep pace with the downlinks.
        stage_s, next_stage_s = (
            max(self._costs[key].sample_s * self._count_paced_samples(counts), snapshot.time_s)
            for key in (stage, self._get_next_stage(stage))
        )
        time_ratio = next_stage_s / stage_s
        numbers = range(snapshot.round_count + 1, snapshot.round_count + 2)
        progress.stage = progress.stage.add_rounds(sample_counts, numbers, time_ratio)
        return GroundRound(snapshot.time_s, end_s, sample_counts), recipe, progress.end_s

    def choose_sample_count(self, snapshot: PlannerInput, progress: TrainingProgress) -> int:
        """Return the size of the next round, given enough tiles."""
        training = self._training
        if training.samples_per_round != "auto":
            return training.samples_per_round
        cost, total = self._costs[progress.stage.stage], IDLE_SAMPLE_COUNT
        assert snapshot.ground_counts is not None
        if cost.sample_s * self._count_paced_samples(snapshot.ground_counts) > snapshot.time_s:
            # Rounds of n samples take (overhead + n) * (1 + CRITICAL_SAMPLE_COUNT / n) in all.
            overhead_count = (cost.fixed_s + cost.commit_s) / cost.sample_s
            total = max(round(math.sqrt(overhead_count * CRITICAL_SAMPLE_COUNT)), MIN_SAMPLE_COUNT)
        total = max(total, int(MIN_ROUND_SHARE * progress.sample_count))
        return min(total, training.max_samples_per_round)
