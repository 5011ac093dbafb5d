"""Decides which of a node's effects the scheduled faults prevent.

The decision depends on an effect's mission time alone, never on the order of execution.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.constellation.true_rates import TrueRates
from orbital_rebalancer.execution.bursts import BitFlips, LinkBursts
from orbital_rebalancer.protocol.effects import Effect, Send, StageTiles
from orbital_rebalancer.records.arrays import CONTACT, LOOPBACK_CONTACT
from orbital_rebalancer.scenario.faults import PROCESS_FAULT_KINDS, Fault

TIME_TOLERANCE_S = 1e-7


def get_effect_time_s(effect: Effect) -> float:
    """Return the mission time at which effect completes, or -inf if it has none."""
    return getattr(effect.message if isinstance(effect, Send) else effect, "time_s", -math.inf)


class TrueWorld(NamedTuple):
    """The faults that follow from the job alone, and so need not be armed."""

    bursts: LinkBursts | None
    flips: BitFlips
    rates: TrueRates
    read_contact: Callable[[int], bytes]
    """Returns the CONTACT row with an index."""


class FaultGate:
    """The faults of one attempt, for satellite or, if that is None, for the leader."""

    def __init__(
        self,
        faults: Iterable[Fault],
        satellite: int | None,
        satellite_count: int,
        world: TrueWorld | None = None,
    ) -> None:
        self._satellite, self._satellite_count, self._world = satellite, satellite_count, world
        self._has_flip = False
        self._stream_cuts_s: dict[tuple[int, int, int], float] = {}
        """By source, target and hop kind, the first message of a stream that was lost."""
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
            elif fault.kind == "bit_flip" and is_own:
                self._has_flip = True

    @property
    def has_process_fault(self) -> bool:
        """Whether the node stops during the attempt."""
        return self._stop_s < math.inf

    def admit_effect(self, effect: Effect) -> bool:
        """Whether effect completes before the node stops, its link is cut or its disk is full."""
        time_s = get_effect_time_s(effect)
        if isinstance(effect, Send) and self._is_send_cut(effect, time_s):
            return False
        # A failed append would also discard the chunks that happen to have arrived before it.
        if isinstance(effect, StageTiles) and self.is_disk_full(effect):
            return False
        return time_s < self._stop_s

    def _is_send_cut(self, send: Send, time_s: float) -> bool:
        """A stream ends with a burst or a late message, since its receiver then times out."""
        source, target = send.message.source, send.target
        if self._stream_cuts_s.get(stream := (source, target, send.kind), math.inf) <= time_s:
            return True
        if self._is_late(send, time_s) or self._has_burst(source, target, send.start_s, time_s):
            self._stream_cuts_s[stream] = time_s
            return True
        return self._has_link_fault(source, target, time_s)

    def _is_late(self, send: Send, end_s: float) -> bool:
        """Whether the link's true rate is too low for send to end by end_s."""
        world = self._world
        if world is None or not (factors := world.rates.get_link(send.message.source, send.target)):
            return False
        if send.contact == LOOPBACK_CONTACT or factors.compute_mean(send.start_s, end_s) == 1:
            return False
        row = np.frombuffer(world.read_contact(send.contact), CONTACT)
        nominal_s = send.bits / float(row["rate_bps"][0]) - TIME_TOLERANCE_S
        return nominal_s > factors.compute_mean(send.start_s, end_s) * (end_s - send.start_s)

    def _has_burst(self, source: int, target: int, start_s: float, end_s: float) -> bool:
        bursts = self._world.bursts if self._world else None
        return bursts is not None and bursts.is_link_down(
            source, target, min(start_s, end_s), end_s
        )

    def draw_flip(self, epoch: int) -> int | None:
        """Return the seed of the bit that is inverted in the satellite's update, if any."""
        if self._world is None or self._satellite is None:
            return None
        return self._world.flips.draw_flip(self._satellite, epoch, self._has_flip)

    def measure_link(self, source: int, target: int, time_s: float) -> float:
        """Return an open contact's true rate over its planned one. Without a carrier, that is 0."""
        if not self.has_carrier(source, target, time_s):
            return 0.0
        factors = self._world.rates.get_link(source, target) if self._world else None
        return factors.get_factor(time_s) if factors else 1.0

    def measure_processor(self, satellite: int, time_s: float) -> float:
        """Return its true speed over the planned one."""
        factors = self._world.rates.get_processor(satellite) if self._world else None
        return factors.get_factor(time_s) if factors else 1.0

    def is_disk_full(self, effect: Effect) -> bool:
        """Whether a full_disk fault has begun when effect completes."""
        return self._full_from_s <= get_effect_time_s(effect)

    def is_parcel_blocked(self, source: int, target: int, start_s: float, time_s: float) -> bool:
        """For the coordinator's gate. Under a lease, its own fault is an outage of all stations."""
        is_ground_out = max(source, target) >= self._satellite_count and self._stop_s <= time_s
        return is_ground_out or self.is_link_cut(source, target, time_s, start_s)

    def is_link_cut(
        self, source: int, target: int, time_s: float, start_s: float = math.inf
    ) -> bool:
        """Whether the link between two nodes is down at time_s, or has been since start_s."""
        has_burst = self._has_burst(source, target, start_s, time_s)
        return has_burst or self._has_link_fault(source, target, time_s)

    def find_link_cut_s(self, source: int, target: int, start_s: float, end_s: float) -> float:
        """Return when the link loses its carrier by a fault of its own, if by end_s, or else inf.

        A burst or a rate of 0 counts only if it lasts beyond start_s.
        """
        times_s = [self._find_link_fault_s(source, target)]
        if (world := self._world) and world.bursts:
            times_s.append(world.bursts.find_burst_s(source, target, start_s, end_s))
        if world and (factors := world.rates.get_link(source, target)):
            times_s += (step[0] for step in factors.iterate_steps(start_s, end_s) if not step[2])
        return min(times_s) if min(times_s) <= end_s else math.inf

    def has_carrier(self, source: int, target: int, time_s: float) -> bool:
        """Whether an open contact between two nodes works at time_s: its link, and both ends."""
        return not self.is_link_cut(source, target, time_s) and not any(
            fault.time_s <= time_s and (source in fault.targets or target in fault.targets)
            for fault in self._process_faults
        )

    def _find_link_fault_s(self, source: int, target: int) -> float:
        """Return the start of the first partition or link_drop that cuts the link, or inf."""
        for fault, nodes in reversed(self._link_faults):
            end_count = sum(
                node in nodes or (fault.includes_coordinator and node >= self._satellite_count)
                for node in (source, target)
            )
            if end_count == (1 if fault.kind == "partition" else 2):
                return fault.time_s
        return math.inf

    def _has_link_fault(self, source: int, target: int, time_s: float) -> bool:
        stop_s = self._station_stops_s.get(max(source, target), math.inf)
        return min(stop_s, self._find_link_fault_s(source, target)) <= time_s
