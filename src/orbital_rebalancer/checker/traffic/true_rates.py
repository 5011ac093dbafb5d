"""The true rates of links and processors and the true incomes, from the recorded faults."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.summary.fault_counts import list_fault_entries
from orbital_rebalancer.records.facts import ScheduledFault
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.scenario.faults import RATE_FAULT_KINDS

_Fault = FaultInjected | ScheduledFault


def compute_factors(faults: Iterable[_Fault], times_s: FloatArray) -> FloatArray:
    """Return the product of the factors of the faults that last at each of times_s.

    A recorded factor above 1 counts as 1, since no fault raises a rate.
    """
    factors = np.ones(len(times_s))
    for fault in faults:
        is_during = (fault.time_s <= times_s) & (times_s < fault.time_s + fault.duration_s)
        factors[is_during] *= min(fault.factor, 1.0)
    return factors


def list_bounds_s(faults: Iterable[_Fault]) -> list[float]:
    return [fault.time_s + offset_s for fault in faults for offset_s in (0, fault.duration_s)]


def integrate_factors(faults: list[_Fault], starts_s: FloatArray, ends_s: FloatArray) -> FloatArray:
    """Return the integral of compute_factors over each interval."""
    times_s = np.unique(np.clip(list_bounds_s(faults), starts_s.min(), ends_s.max()))
    lost_s = np.append(0, (np.diff(times_s) * (1 - compute_factors(faults, times_s[:-1]))).cumsum())
    before_s, until_s = (np.interp(bounds_s, times_s, lost_s) for bounds_s in (starts_s, ends_s))
    return np.asarray(ends_s - starts_s - (until_s - before_s))


class RecordedRates:
    """A fault counts if the log or any host has recorded it."""

    def __init__(self, log: LogReplay, history: History) -> None:
        self._satellite_count = log.satellite_count
        faults: list[_Fault] = [*history.list_events(FaultInjected)]
        faults += (fault for entry in list_fault_entries(log) for fault in entry.scheduled)
        self._faults: dict[str, dict[int, list[_Fault]]] = {
            kind: defaultdict(list) for kind in RATE_FAULT_KINDS
        }
        """By kind and satellite. A fault of a station alone is listed for every satellite."""
        for fault in {item.fault_id: item for item in faults}.values():
            if fault.kind in RATE_FAULT_KINDS:
                satellites = [node for node in fault.targets if node < log.satellite_count]
                for satellite in satellites or range(log.satellite_count):
                    self._faults[fault.kind][satellite].append(fault)

    def list_faults(self, kind: str, first: int, second: int) -> list[_Fault]:
        """Return the faults of the link between two nodes, or of a satellite that is both."""

        def is_applied(fault: _Fault) -> bool:
            end_count = sum(
                node in fault.targets
                or (node >= self._satellite_count and fault.includes_coordinator)
                for node in (first, second)
            )
            return end_count >= min(len(fault.targets) + fault.includes_coordinator, 2)

        by_satellite = self._faults[kind]
        faults = (fault for node in (first, second) for fault in by_satellite.get(node, ()))
        return list(filter(is_applied, {fault.fault_id: fault for fault in faults}.values()))

    def compute_nominal_durations(
        self,
        kind: str,
        firsts: IntArray,
        seconds: IntArray,
        starts_s: FloatArray,
        ends_s: FloatArray,
    ) -> FloatArray:
        """Return the time that a rate without faults needs for what each interval allows."""
        durations_s: FloatArray = ends_s - starts_s
        targets = list(self._faults[kind])
        rows = np.flatnonzero(np.isin(firsts, targets) | np.isin(seconds, targets))
        keys = firsts[rows].astype(np.int64) << 32 | seconds[rows]
        order = keys.argsort()
        for group in np.split(rows[order], np.flatnonzero(np.diff(keys[order])) + 1):
            if len(group) and (
                faults := self.list_faults(kind, int(firsts[group[0]]), int(seconds[group[0]]))
            ):
                durations_s[group] = integrate_factors(faults, starts_s[group], ends_s[group])
        return durations_s
