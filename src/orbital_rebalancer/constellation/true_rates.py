"""The factors by which the true rates and incomes fall short of those that the planner knows.

They follow from the rows of faults.schedule alone, so they need no state at a boundary. Only the
harness reads them. A node learns a factor by measuring what it has already done.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator

from orbital_rebalancer.scenario.faults import RATE_FAULT_KINDS, Fault


class FactorProfile:
    """A step function of mission time. The factors of overlapping faults multiply."""

    def __init__(self, faults: Iterable[Fault]) -> None:
        faults = list(faults)
        bounds_s = {time_s for fault in faults for time_s in (fault.time_s, fault.end_s)}
        self._times_s = [-math.inf, *sorted(bounds_s), math.inf]
        self._factors = [1.0] * (len(self._times_s) - 1)
        """From each of _times_s to the next."""
        for fault in faults:
            for index in range(self._find_step(fault.time_s), self._find_step(fault.end_s)):
                self._factors[index] *= fault.factor

    def _find_step(self, time_s: float) -> int:
        return bisect_right(self._times_s, time_s) - 1

    def get_factor(self, time_s: float) -> float:
        return self._factors[self._find_step(time_s)]

    def iterate_steps(self, start_s: float, end_s: float) -> Iterator[tuple[float, float, float]]:
        """Yield (start_s, end_s, factor) rows that cover the interval."""
        index = self._find_step(start_s)
        while start_s < end_s:
            stop_s = min(self._times_s[index + 1], end_s)
            yield start_s, stop_s, self._factors[index]
            start_s, index = stop_s, index + 1

    def compute_mean(self, start_s: float, end_s: float) -> float:
        """Return the mean factor of the interval, or for an empty one the factor at start_s."""
        steps = list(self.iterate_steps(start_s, end_s))
        if len(steps) <= 1:
            return self.get_factor(start_s)
        return sum((stop_s - first_s) * factor for first_s, stop_s, factor in steps) / (
            end_s - start_s
        )

    def find_end_s(self, start_s: float, nominal_s: float) -> float:
        """Return when work that starts at start_s ends, if it takes nominal_s at a factor of 1."""
        for first_s, stop_s, factor in self.iterate_steps(start_s, math.inf):
            if factor and nominal_s <= (stop_s - first_s) * factor:
                break
            nominal_s -= (stop_s - first_s) * factor
        return first_s + nominal_s / factor


class TrueRates:
    """Each method returns None if no fault ever changes that rate."""

    def __init__(self, faults: Iterable[Fault], satellite_count: int) -> None:
        self._satellite_count = satellite_count
        self._faults: dict[tuple[str, int], list[Fault]] = defaultdict(list)
        """By kind and target. -1 stands for every station."""
        for fault in faults:
            if fault.kind in RATE_FAULT_KINDS:
                for node in (*fault.targets, *[-1] * fault.includes_coordinator):
                    self._faults[fault.kind, node].append(fault)
        self._profiles: dict[tuple[str, int, int], FactorProfile | None] = {}

    def get_processor(self, satellite: int) -> FactorProfile | None:
        return self._get_profile("slow_processor", satellite, satellite)

    def get_income(self, satellite: int) -> FactorProfile | None:
        return self._get_profile("low_income", satellite, satellite)

    def get_link(self, source: int, target: int) -> FactorProfile | None:
        """Both directions have the same factors."""
        return self._get_profile("slow_link", min(source, target), max(source, target))

    def _get_profile(self, kind: str, low: int, high: int) -> FactorProfile | None:
        if not self._faults:
            return None
        if (key := (kind, low, high)) not in self._profiles:
            lows, highs = self._list_faults(kind, low), self._list_faults(kind, high)
            faults = [
                fault
                for identity, fault in (lows | highs).items()
                if (identity in lows and identity in highs)
                or len(fault.targets) + fault.includes_coordinator == 1
            ]
            self._profiles[key] = FactorProfile(faults) if faults else None
        return self._profiles[key]

    def _list_faults(self, kind: str, node: int) -> dict[int, Fault]:
        """Return the faults that name node, by identity, since equal rows each apply."""
        keys = [node, -1] if node >= self._satellite_count else [node]
        return {id(fault): fault for key in keys for fault in self._faults.get((kind, key), ())}
