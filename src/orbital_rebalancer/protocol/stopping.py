"""When a job stops training, and when it finishes."""

from collections.abc import Callable

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.records.log import Commit, FinishStatus, Plan
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.convergence import (
    MIN_PLATEAU_ROUND_COUNT,
    TARGET_STREAK,
    find_target_round,
    is_stationary,
    is_still_fitting,
)

Stop = tuple[FinishStatus, str]
"""The status and reason of a Finish entry."""

PLATEAU_TEST_GROWTH = 1.1
"""The plateau test is repeated whenever the round count has grown by this factor."""
MAX_UNAVAILABLE_SHARE = 0.2
"""A round in which more of a class is lost or on silent satellites says nothing of a plateau."""
MAX_RECENT_MOVE_SHARE = 0.05
"""Redistribution is under way if the second half of the rounds moved more of the moved tiles."""
NEAR_TARGET_MARGIN = 0.01
NEAR_TARGET_ROUND_COUNT = 2000
"""A plateau within NEAR_TARGET_MARGIN may meet the target by its noise, so it runs this long."""
CHANCE_ACCURACY_FACTOR = 1.5


class StoppingRule:
    """Follows the commits. Only the timeout of the restoration depends on the wall clock."""

    def __init__(self, scenario: Scenario, committed: CommittedState) -> None:
        self._scenario, self._settings, self._committed = scenario, scenario.training, committed
        self.target_epoch: int | None = None
        """The epoch that reached the target within the horizon. Later ones only restore tiles."""
        self._has_failures = bool(scenario.faults.schedule or scenario.faults.random_per_epoch)
        self._unreported: BoolArray = np.zeros_like(committed.silent)
        self._polling_end_s = 0.0
        self._restoration_start_clock_s: float | None = None
        self._moved_tile_counts: list[int] = []
        self._losses: list[float] = []
        """Both per round since the last one that lacked part of the data."""
        self._next_test_count = MIN_PLATEAU_ROUND_COUNT
        self._plateau: Stop | None = None

    @property
    def is_restoring(self) -> bool:
        return self.target_epoch is not None

    def add_commit(self, plan: Plan, commit: Commit, committed: CommittedState) -> None:
        """committed is the state after commit, which ends the epoch of plan."""
        self._committed, self._plateau = committed, None
        self._has_failures |= bool(commit.silent.any() or len(commit.lost))
        self._unreported &= ~commit.reported
        if commit.model is None or self.is_restoring:
            return
        margins = self._list_margins(TARGET_STREAK)
        if not find_target_round(margin >= 0 for margin in margins):
            self._add_round(plan, commit.model.loss or 0.0)
        elif committed.time_s <= self._settings.horizon_s:
            self.target_epoch = commit.epoch
            if self._has_failures:
                self.poll_satellites()

    def poll_satellites(self) -> None:
        """Await a report from every satellite, since any may have lost tiles after its last."""
        self._unreported = np.ones_like(self._unreported)
        self._polling_end_s = self._committed.time_s + self._settings.max_contact_wait_s

    def find_stop(self, read_clock_s: Callable[[], float]) -> Stop | None:
        """Return why no epoch follows the last commit, or None if one does."""
        committed = self._committed
        if self.is_restoring:
            if self._restoration_start_clock_s is None:
                self._restoration_start_clock_s = read_clock_s()
            timeout_s = self._scenario.cluster.restoration_timeout_s
            is_polling = self._unreported.any() and committed.time_s < self._polling_end_s
            if not (is_polling or self._count_missing_tiles()):
                return "reached", "target reached"
            if read_clock_s() - self._restoration_start_clock_s >= timeout_s:
                return self.build_stop("reached", f"cluster.restoration_timeout_s = {timeout_s:g}")
        if committed.time_s >= self._settings.horizon_s:
            return self._build_horizon_stop()
        return self._plateau

    def find_deadline_stop(self, deadline_s: float) -> Stop | None:
        """Return the stop that replaces an epoch whose deadline_s is after the horizon."""
        return self._build_horizon_stop() if deadline_s > self._settings.horizon_s else None

    def build_stop(self, status: FinishStatus, reason: str) -> Stop:
        """Return status and reason. After the target, reason only ends the restoration."""
        if not self.is_restoring:
            return status, reason
        if missing_count := self._count_missing_tiles():
            return (
                "reached",
                f"target reached, but {missing_count} tiles are not restored: {reason}",
            )
        return "reached", "target reached"

    def _count_missing_tiles(self) -> int:
        return int(self._committed.ownership.counts[1].sum())

    def _build_horizon_stop(self) -> Stop:
        committed, reason = self._committed, f"training.horizon_s = {self._settings.horizon_s:g}"
        if not self.is_restoring:
            reason = (
                f"target not reached within {reason}: {np.count_nonzero(committed.silent)} "
                f"silent satellites, {self._count_missing_tiles()} missing tiles"
            )
        return self.build_stop("horizon", reason)

    def _list_margins(self, round_count: int) -> list[float]:
        """Return by how much each of the last round_count versions exceeds both targets."""
        committed, settings = self._committed, self._settings
        return [
            min(accuracy - settings.target_accuracy, recall - (settings.target_class_recall or 0))
            for accuracy, recall in zip(
                committed.accuracies[-round_count:],
                committed.min_recalls[-round_count:],
                strict=True,
            )
        ]

    def _add_round(self, plan: Plan, loss: float) -> None:
        committed = self._committed
        owned_counts = committed.ownership.counts.sum(axis=(0, 1))
        available_counts = committed.ownership.counts[0][~committed.silent].sum(axis=0)
        available_counts *= plan.schedule.sample_counts.any(axis=0)
        if (available_counts < (1 - MAX_UNAVAILABLE_SHARE) * owned_counts).any():
            self._moved_tile_counts, self._losses = [], []
            self._next_test_count = MIN_PLATEAU_ROUND_COUNT
            return
        self._moved_tile_counts.append(committed.moved_tile_count)
        self._losses.append(loss)
        if self._settings.stop_on_plateau and len(self._moved_tile_counts) == self._next_test_count:
            self._plateau = self._find_plateau(self._next_test_count)
            self._next_test_count = round(PLATEAU_TEST_GROWTH * self._next_test_count)

    def _find_plateau(self, round_count: int) -> Stop | None:
        committed, half_count = self._committed, round_count // 2
        recent_move_count = committed.moved_tile_count - self._moved_tile_counts[half_count]
        is_near_target = max(self._list_margins(half_count)) > -NEAR_TARGET_MARGIN
        accuracy = float(np.mean(committed.accuracies[-half_count:]))
        series = [committed.accuracies]
        if self._settings.target_class_recall:
            series.append(committed.min_recalls)
        if (
            recent_move_count > MAX_RECENT_MOVE_SHARE * committed.moved_tile_count
            or (is_near_target and round_count < NEAR_TARGET_ROUND_COUNT)
            or is_still_fitting(self._losses)
            or not all(is_stationary(values[-round_count:]) for values in series)
        ):
            return None
        evidence = f"the validation accuracy has stayed at {accuracy:.3f} for {half_count} rounds"
        if accuracy * committed.ownership.counts.shape[2] < CHANCE_ACCURACY_FACTOR:
            return "diverged", f"training has diverged or does not learn: {evidence}"
        return "plateau", f"training has plateaued below the target: {evidence}"
