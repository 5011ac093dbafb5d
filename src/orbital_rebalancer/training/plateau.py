"""Detects that training can no longer reach its target (journal/stopping-rule.md)."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.training.convergence import (
    MIN_PLATEAU_ROUND_COUNT,
    find_windows,
    is_stationary,
    is_still_fitting,
)

MIN_PLATEAU_VERSION_COUNT = 20
"""The fewest that give every block of is_stationary a value."""
PLATEAU_TEST_GROWTH = 1.1
"""The plateau test is repeated whenever the round count has grown by this factor."""
MAX_UNAVAILABLE_SHARE = 0.2
"""Rounds say nothing of a plateau if more of a class is lost, silent or out of reach."""
MAX_OUTAGE_ROUND_COUNT = 10
MAX_SKIPPED_RATIO = 0.25
"""Such rounds are skipped. A longer outage, or a higher ratio to the rest, restarts the window."""
MAX_RECENT_SHARE = 0.05
"""The data is still changing if the second half of the rounds moved or reached a larger share."""
REACH_TIMEOUT_S = 86_400.0
"""One rotation of the Earth. After it, unreached satellites do not defer the plateau test."""
NEAR_TARGET_MARGIN = 0.01
NEAR_TARGET_ROUND_COUNT = 2000
"""A plateau within NEAR_TARGET_MARGIN may meet the target by its noise, so it runs this long."""


class VersionResult(NamedTuple):
    accuracy: float
    min_recall: float
    """A constant if the job has no target for it."""
    margin: float
    """By how much the version exceeds both targets."""
    loss: float
    moved_tile_count: int
    """Since the job began."""
    time_s: float


class Plateau(NamedTuple):
    accuracy: float
    round_count: int


class PlateauDetector:
    """Tests the rounds since the last long lack of data. A version may span many rounds."""

    def __init__(self, satellite_count: int, class_count: int) -> None:
        self._was_eligible: BoolArray = np.zeros(satellite_count, bool)
        self._reached_share = 0.0
        """Of the class with the least: the share on satellites that were eligible or standbys."""
        self._round_count, self._next_test_count = 0, MIN_PLATEAU_ROUND_COUNT
        self._last_sampled_rounds = np.zeros(class_count, np.int64)
        self._versions: list[VersionResult] = []
        self._reached_shares: list[float] = []
        self._version_rounds: list[int] = []
        self._outage_round_count = self._skipped_round_count = 0

    def add_round(
        self, counts: IntArray, silent: BoolArray, eligible: BoolArray, sample_counts: IntArray
    ) -> None:
        """counts[2, N, C] are the held and the missing tiles after the round."""
        owned_counts = counts.sum(axis=(0, 1))
        self._was_eligible |= eligible
        unreached_counts = counts[:, ~self._was_eligible].sum(axis=(0, 1))
        self._reached_share = 1 - float((unreached_counts / np.maximum(owned_counts, 1)).max())
        if (counts[0][~silent].sum(axis=0) < (1 - MAX_UNAVAILABLE_SHARE) * owned_counts).any():
            self._skip_round()
            return
        self._outage_round_count = 0
        self._round_count += 1
        is_served = sample_counts.any(axis=0) | (unreached_counts == owned_counts)
        self._last_sampled_rounds[is_served] = self._round_count

    def add_version(self, version: VersionResult) -> Plateau | None:
        """Add the version that follows the rounds added so far."""
        if not self._round_count or self._outage_round_count:
            return None
        self._versions.append(version)
        self._reached_shares.append(self._reached_share)
        self._version_rounds.append(self._round_count)
        if (
            self._round_count < self._next_test_count
            or len(self._versions) < MIN_PLATEAU_VERSION_COUNT
        ):
            return None
        self._next_test_count = round(PLATEAU_TEST_GROWTH * self._round_count)
        return self._find_plateau() if self._is_data_settled() else None

    def _skip_round(self) -> None:
        self._outage_round_count += 1
        self._skipped_round_count += bool(self._round_count)
        if (
            self._outage_round_count > MAX_OUTAGE_ROUND_COUNT
            or self._skipped_round_count > MAX_SKIPPED_RATIO * self._round_count
        ):
            self._clear_window()

    def _clear_window(self) -> None:
        self._skipped_round_count = 0
        self._round_count, self._next_test_count = 0, MIN_PLATEAU_ROUND_COUNT
        self._last_sampled_rounds.fill(0)
        self._versions, self._reached_shares, self._version_rounds = [], [], []

    def _find_middle_index(self) -> int:
        """Return the index of the first version in the second half of the rounds."""
        return int(find_windows(len(self._versions), self._version_rounds)[1].start)

    def _is_data_settled(self) -> bool:
        """Whether the second half of the window had all the data that the job can expect."""
        index = self._find_middle_index()
        middle, last = self._versions[index], self._versions[-1]
        has_reach_grown = self._reached_shares[index] < (1 - MAX_RECENT_SHARE) * self._reached_share
        is_reached = self._reached_share >= 1 - MAX_UNAVAILABLE_SHARE
        return bool(
            (is_reached or last.time_s >= REACH_TIMEOUT_S)
            and not has_reach_grown
            and middle.moved_tile_count >= (1 - MAX_RECENT_SHARE) * last.moved_tile_count
            and self._last_sampled_rounds.min() > self._round_count // 2
        )

    def _find_plateau(self) -> Plateau | None:
        accuracies, min_recalls, margins, losses, *_ = zip(*self._versions, strict=True)
        rounds, index = self._version_rounds, self._find_middle_index()
        is_near_target = max(margins[index:]) > -NEAR_TARGET_MARGIN
        if (
            (is_near_target and self._round_count < NEAR_TARGET_ROUND_COUNT)
            or not is_stationary(accuracies, MIN_PLATEAU_VERSION_COUNT, rounds)
            or not is_stationary(min_recalls, MIN_PLATEAU_VERSION_COUNT, rounds)
            or is_still_fitting(losses, rounds)
        ):
            return None
        return Plateau(float(np.mean(accuracies[index:])), self._round_count // 2)
