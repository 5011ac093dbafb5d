"""Measures how far a job falls behind its schedules and its forecast."""

import math
from typing import Self

import msgspec
from msgspec.structs import replace


class Pace(msgspec.Struct, frozen=True, omit_defaults=True):
    """The delays that no roll-out has foreseen. Pairs are indexed by Action.is_in_orbit."""

    round_bounds_s: tuple[float, float] | None = None
    """The start and the deadline of a round that is planned, until its epoch has ended."""
    lost_s: float = 0.0
    """Since the last search: the time of rounds that failed, and the time after deadlines."""
    observed_s: tuple[float, float] = 0.0, 0.0
    delays_s: tuple[float, float] = 0.0, 0.0
    """Up to the last search: for how long each aggregator has led, and the unforeseen part."""

    def expect_round(self, start_s: float, deadline_s: float) -> Self:
        return replace(self, round_bounds_s=(start_s, deadline_s))

    def record_commit(self, time_s: float, has_round: bool) -> Self:
        """Return the pace after an epoch that has ended at time_s, with or without its round."""
        if self.round_bounds_s is None:
            return self
        lost_s = max(time_s - self.round_bounds_s[has_round], 0.0)
        return replace(self, round_bounds_s=None, lost_s=self.lost_s + lost_s)

    def record_interval(self, is_in_orbit: bool, duration_s: float, late_s: float) -> Self:
        """Close the interval since the last search, which has ended late_s behind its forecast."""
        observed_s, delays_s = [*self.observed_s], [*self.delays_s]
        observed_s[is_in_orbit] += duration_s
        delays_s[is_in_orbit] += min(max(late_s, self.lost_s), duration_s)
        return replace(
            self,
            lost_s=0.0,
            observed_s=(observed_s[0], observed_s[1]),
            delays_s=(delays_s[0], delays_s[1]),
        )

    def blame_leader(self, leader_count: int) -> Self:
        """Return the pace after leader_count leaders are replaced. Each is a less likely cause."""
        blamed_s = self.delays_s[True] / leader_count
        observed_s, delays_s = (
            (ground_s, orbit_s - blamed_s) for ground_s, orbit_s in (self.observed_s, self.delays_s)
        )
        return replace(self, observed_s=observed_s, delays_s=delays_s)

    def predict_delay(self, is_in_orbit: bool, remaining_s: float) -> float:
        """Return what the measured pace adds to remaining_s.

        A stall may end at any time, so it is assumed to cost no more than it has so far.
        """
        if not (delay_s := self.delays_s[is_in_orbit]):
            return 0.0
        useful_s = self.observed_s[is_in_orbit] - delay_s
        return min(delay_s * (remaining_s / useful_s if useful_s > 0 else math.inf), delay_s)
