"""Decides which of a node's effects the scheduled faults prevent.

The decision depends on an effect's mission time alone, never on the order of execution.
"""

import math
from collections.abc import Iterable

from orbital_rebalancer.protocol.effects import Effect, Send, StageTiles
from orbital_rebalancer.scenario.faults import PROCESS_FAULT_KINDS, Fault


def _get_time_s(effect: Effect) -> float:
    """Return the mission time at which effect completes, or -inf if it has none."""
    return getattr(effect.message if isinstance(effect, Send) else effect, "time_s", -math.inf)


class FaultGate:
    """The faults of one attempt, for satellite or, if that is None, for the leader."""

    def __init__(
        self, faults: Iterable[Fault], satellite: int | None, satellite_count: int
    ) -> None:
        self._satellite_count = satellite_count
        self._stop_s = self._full_from_s = math.inf
        self._link_faults: list[tuple[Fault, frozenset[int]]] = []
        self._station_stops_s: dict[int, float] = {}
        self._faults = sorted(faults, key=lambda fault: -fault.time_s)
        for fault in self._faults:
            is_own = fault.includes_coordinator if satellite is None else satellite in fault.targets
            if fault.kind in PROCESS_FAULT_KINDS:
                stations = (node for node in fault.targets if node >= satellite_count)
                self._station_stops_s |= dict.fromkeys(stations, fault.time_s)
                self._stop_s = fault.time_s if is_own else self._stop_s
            elif fault.kind in ("partition", "link_drop"):
                self._link_faults.append((fault, frozenset(fault.targets)))
            elif fault.kind == "full_disk" and is_own:
                self._full_from_s = fault.time_s

    @property
    def has_process_fault(self) -> bool:
        """Whether the node stops during the attempt."""
        return self._stop_s < math.inf

    def admit_effect(self, effect: Effect) -> bool:
        """Whether effect completes before the node stops, its link is cut or its disk is full."""
        time_s = _get_time_s(effect)
        if isinstance(effect, Send) and self.is_link_cut(
            effect.message.source, effect.target, time_s
        ):
            return False
        # A failed append would also discard the chunks that happen to have arrived before it.
        if isinstance(effect, StageTiles) and self.is_disk_full(effect):
            return False
        return time_s < self._stop_s

    def is_disk_full(self, effect: Effect) -> bool:
        """Whether a full_disk fault has begun when effect completes."""
        return self._full_from_s <= _get_time_s(effect)

    def is_parcel_blocked(self, source: int, target: int, time_s: float) -> bool:
        """For the coordinator's gate. Under a lease, its own fault is an outage of all stations."""
        is_ground_out = max(source, target) >= self._satellite_count and self._stop_s <= time_s
        return is_ground_out or self.is_link_cut(source, target, time_s)

    def is_link_cut(self, source: int, target: int, time_s: float) -> bool:
        """Whether the link between the nodes source and target is down at time_s."""
        for fault, nodes in self._link_faults:
            end_count = sum(
                node in nodes or (fault.includes_coordinator and node >= self._satellite_count)
                for node in (source, target)
            )
            if fault.time_s <= time_s and end_count == (1 if fault.kind == "partition" else 2):
                return True
        return self._station_stops_s.get(max(source, target), math.inf) <= time_s
