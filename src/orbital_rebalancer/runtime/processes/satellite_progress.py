"""Decides when a satellite's earlier failures no longer count as consecutive."""

from collections.abc import Iterator
from contextlib import contextmanager

from orbital_rebalancer.runtime.processes.activity import SharedCounters

MIN_PLAN_COUNT = 2
"""A leader completes its own part of one plan before each step, even if every step fails."""
MIN_PLAN_COUNT_AFTER_FAILED_TRAINING = 5
"""A satellite whose training always fails still answers the probes in between."""


class SatelliteProgress:
    """One process makes progress by training, or by completing several plans without training."""

    def __init__(self, counters: SharedCounters, satellite: int) -> None:
        self._counters, self._satellite, self._plan_count = counters, satellite, 0

    @contextmanager
    def track_training(self) -> Iterator[None]:
        self._counters.has_unfinished_training[self._satellite] = True
        yield
        self._reset_failures()

    def add_completed_plan(self) -> None:
        self._plan_count += 1
        has_failed = self._counters.has_unfinished_training[self._satellite]
        min_count = MIN_PLAN_COUNT_AFTER_FAILED_TRAINING if has_failed else MIN_PLAN_COUNT
        if self._plan_count >= min_count:
            self._reset_failures()

    def _reset_failures(self) -> None:
        self._counters.failures[self._satellite] = 0
        self._counters.has_unfinished_training[self._satellite] = False
