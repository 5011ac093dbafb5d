"""Decides which of a node's effects the scheduled faults prevent.

The decision depends on an effect's mission time alone, never on the order of execution.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable

from orbital_rebalancer.execution.bursts import LinkBursts
from orbital_rebalancer.protocol.effects import Effect, Send, StageTiles
from orbital_rebalancer.scenario.faults import PROCESS_FAULT_KINDS, Fault


def _get_time_s(effect: Effect) -> float:
    """Return the mission time at which effect completes, or -inf if it has none."""
    return getattr(effect.message if isinstance(effect, Send) else effect, "time_s", -math.inf)


class FaultGate:
    """The faults of one attempt, for satellite or, if that is None, for the leader."""

    def __init__(
        self,
        faults: Iterable[Fault],
        satellite: int | None,
        satellite_count: int,
        bursts: LinkBursts | None = None,
    ) -> None:
        self._satellite_count, self._bursts = satellite_count, bursts
        self._stream_cuts_s: dict[tuple[int, int, int], float] = {}
        """By source, target and hop kind, the first message that a burst has interrupted."""
        self._stop_s = self._full_from_s = math.inf
        self._link_faults: list[tuple[Fault, frozenset[int]]] = []
        self._process_faults: list[Fault] = []
        self._station_stops_s: dict[int, float] = {}
        for fault in sorted(faults, key=lambda fault: -fault.time_s):
            is_own = fault.includes_coordinator if satellite is None else satellite in fault.targets
            if fault.kind in PROCESS_FAULT_KINDS:
                self._process_faults.append(fault)
                stations = fault.targets[bisect_left(fault.targets, satellite_count) :]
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
        if isinstance(effect, Send) and self._is_send_cut(effect, time_s):
            return False
        # A failed append would also discard the chunks that happen to have arrived before it.
        if isinstance(effect, StageTiles) and self.is_disk_full(effect):
            return False
        return time_s < self._stop_s

    def _is_send_cut(self, send: Send, time_s: float) -> bool:
        """A stream does not continue after a burst, since its receiver has timed out."""
        source, target = send.message.source, send.target
        if self._bursts is not None:
            stream = source, target, send.kind
            if self._stream_cuts_s.get(stream, math.inf) <= time_s:
                return True
            if self._bursts.is_link_down(source, target, min(send.start_s, time_s), time_s):
                self._stream_cuts_s[stream] = time_s
                return True
        return self._has_link_fault(source, target, time_s)

    def is_disk_full(self, effect: Effect) -> bool:
        """Whether a full_disk fault has begun when effect completes."""
        return self._full_from_s <= _get_time_s(effect)

    def is_parcel_blocked(self, source: int, target: int, start_s: float, time_s: float) -> bool:
        """For the coordinator's gate. Under a lease, its own fault is an outage of all stations."""
        is_ground_out = max(source, target) >= self._satellite_count and self._stop_s <= time_s
        return is_ground_out or self.is_link_cut(source, target, time_s, start_s)

    def is_link_cut(
        self, source: int, target: int, time_s: float, start_s: float = math.inf
    ) -> bool:
        """Whether the link between two nodes is down at time_s, or has been since start_s."""
        interval_s = min(start_s, time_s), time_s
        if self._bursts is not None and self._bursts.is_link_down(source, target, *interval_s):
            return True
        return self._has_link_fault(source, target, time_s)

    def has_carrier(self, source: int, target: int, time_s: float) -> bool:
        """Whether an open contact between two nodes works at time_s: its link, and both ends."""
        return not self.is_link_cut(source, target, time_s) and not any(
            fault.time_s <= time_s and (source in fault.targets or target in fault.targets)
            for fault in self._process_faults
        )

    def _has_link_fault(self, source: int, target: int, time_s: float) -> bool:
        for fault, nodes in self._link_faults:
            end_count = sum(
                node in nodes or (fault.includes_coordinator and node >= self._satellite_count)
                for node in (source, target)
            )
            if fault.time_s <= time_s and end_count == (1 if fault.kind == "partition" else 2):
                return True
        return self._station_stops_s.get(max(source, target), math.inf) <= time_s
