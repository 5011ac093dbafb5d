"""The scheduled faults from attempt to attempt: which are armed, have fired and are over.

FaultGate stops a node's effects at a fault's time. Its process is killed or stopped, and its disk
damaged, at the next boundary between attempts, when all its earlier effects are complete.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple

import msgspec

from orbital_rebalancer.execution.bursts import SatelliteOutages
from orbital_rebalancer.protocol.effects import FaultTimeline
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.scenario.faults import (
    DAMAGING_FAULT_KINDS,
    DISK_FAULT_KINDS,
    OLD_COPY_FAULT_KINDS,
    PROCESS_FAULT_KINDS,
    RATE_FAULT_KINDS,
    Fault,
)

ROUNDING_TOLERANCE_S = 1e-6
"""A commit's time is a sum of durations, so it can precede a charged fault's end_s by this much."""
MAX_MERGED_FAULT_COUNT = 32
"""The future rows that FaultTimeline.merges covers."""
_DISABLING_KINDS = {*PROCESS_FAULT_KINDS, *DISK_FAULT_KINDS}


class Boundary(NamedTuple):
    """What a host does before an attempt, in the order of the fields."""

    begun: list[FaultInjected]
    """The faults whose time this attempt is the first to reach."""
    snapshots: list[tuple[str, int]]
    """(fault id, satellite) of each directory to copy."""
    fired: list[tuple[str, Fault, int]]
    """(fault id, fault, satellite) of each kill and each damaged disk."""
    dead: set[int]
    paused: set[int]
    all_down: set[int]
    """The dead and the paused nodes of all hosts."""
    armed: list[Fault]
    """For the FaultGate of every node."""
    leader_fault: Fault | None
    outage_s: float
    """The coordinator outage of the epoch so far."""
    unused_snapshots: Sequence[tuple[str, int]] = ()
    """The snapshots for a role's fault that has fired. Those that it restored no longer exist."""


class FaultCheckpoint(msgspec.Struct, frozen=True):
    """What a restarted host needs to continue a FaultSchedule."""

    start_s: float = math.inf
    """The last boundary. The faults before it have fired."""
    random_faults: dict[str, Fault] = {}
    """Those that had not ended when the last epoch started."""
    dead: frozenset[int] = frozenset()
    """The satellites that had no process after the last boundary."""
    applied: frozenset[tuple[str, int]] = frozenset()
    """(fault id, satellite) of what was applied at an end of the job, ahead of its boundary."""


def _get_activation_s(fault: Fault) -> float:
    has_snapshot = fault.kind in OLD_COPY_FAULT_KINDS and not fault.roles
    return fault.time_s - (fault.duration_s if has_snapshot else 0.0)


def _is_ground_outage(fault: Fault) -> bool:
    return fault.includes_coordinator and fault.kind in PROCESS_FAULT_KINDS


def _stops_only_satellites(fault: Fault, satellite_count: int) -> bool:
    has_other_target = fault.includes_coordinator or fault.roles
    has_station = max(fault.targets, default=0) >= satellite_count
    return fault.kind in ("crash", "pause") and not (has_other_target or has_station)


def _has_ended(fault: Fault, time_s: float) -> bool:
    return fault.time_s <= time_s and fault.end_s <= time_s + ROUNDING_TOLERANCE_S


def _build_event(key: str, fault: Fault) -> FaultInjected:
    targets = (fault.targets, fault.includes_coordinator)
    return FaultInjected(key, fault.kind, *targets, fault.time_s, fault.duration_s, fault.factor)


class FaultSchedule:
    """Pure bookkeeping for the host that runs satellites."""

    def __init__(
        self,
        faults: Sequence[Fault],
        satellites: range,
        checkpoint: FaultCheckpoint | None = None,
        horizon_s: float = math.inf,
        outages: SatelliteOutages | None = None,
    ) -> None:
        self._outages, self._outages_begun_s = outages, -1.0
        self.checkpoint = checkpoint or FaultCheckpoint()
        self._epoch, self._epoch_start_s = 0, 0.0
        self._has_begun = False
        self._rows, self._satellites, self._horizon_s = faults, satellites, horizon_s
        self._future_indices = sorted(
            (
                index
                for index, fault in enumerate(faults)
                if (fault.targets or fault.includes_coordinator) and fault.kind != "bit_flip"
            ),
            key=lambda index: (_get_activation_s(faults[index]), index),
        )[::-1]
        self._snapshot_times_s = {
            index: fault.time_s - fault.duration_s
            for index, fault in enumerate(faults)
            if fault.roles and fault.kind in OLD_COPY_FAULT_KINDS
        }
        """By row, when to copy every directory, since any satellite may have the role at time_s."""
        self._snapshot_rows = {f"role-{index}": index for index in self._snapshot_times_s}
        self._active: dict[str, Fault] = {}
        self._known_ids: set[str] = set()
        self._begun_ids: set[str] = set()
        self._fired_ids: set[str] = set()
        self._leader_fault_ids: set[str] = set()
        self._outages_s: dict[int, dict[str, float]] = defaultdict(dict)
        """By epoch and fault id, the duration_s that the epoch is charged."""

    def begin_attempt(
        self,
        epoch: int,
        start_s: float,
        deadline_s: float,
        random_faults: dict[str, Fault],
        is_led_by_ground: bool = True,
        charged_until_s: float = -1.0,
    ) -> Boundary:
        """Advance to the attempt of epoch that spans start_s to deadline_s.

        Unless is_led_by_ground, the coordinator's process is the time service, and is spared.
        The log accounts for the outages that end by charged_until_s, whatever this host saw.
        """
        reached_s = start_s
        if not is_led_by_ground and start_s == deadline_s < self.checkpoint.start_s < math.inf:
            reached_s = deadline_s = self.checkpoint.start_s  # a new time service lags behind
        plan_fault_ids, previous_s = set(random_faults), self.checkpoint.start_s
        random_faults = self.checkpoint.random_faults | random_faults
        new = {key: fault for key, fault in random_faults.items() if key not in self._known_ids}
        indices = self._future_indices
        while indices and _get_activation_s(fault := self._rows[indices[-1]]) <= deadline_s:
            index = indices.pop()
            if not fault.roles or self._is_between_plans(index, random_faults, reached_s):
                new[f"row-{index}"] = fault
        self._known_ids.update(new)
        # TrueRates applies these. They are only recorded.
        rate_faults = [item for item in new.items() if item[1].kind in RATE_FAULT_KINDS]
        new = {key: fault for key, fault in new.items() if fault.kind not in RATE_FAULT_KINDS}
        if not self._has_begun:
            self._has_begun = True
            self._skip_earlier_faults(new, reached_s)
        if epoch not in (0, self._epoch):  # a new time service starts with epoch 0
            self._epoch, self._epoch_start_s = epoch, start_s
        self.checkpoint = FaultCheckpoint(
            reached_s,
            {
                key: fault
                for key, fault in random_faults.items()
                if fault.end_s >= self._epoch_start_s
                or (is_led_by_ground and not _has_ended(fault, charged_until_s))
            },
            applied=self.checkpoint.applied,
        )
        snapshots = self._pop_role_snapshots(reached_s, deadline_s) + [
            (key, satellite)
            for key, fault in new.items()
            if fault.kind in OLD_COPY_FAULT_KINDS and key not in self._fired_ids
            for satellite in self._list_local_targets(fault)
        ]
        self._active |= new
        self._leader_fault_ids.update(
            key
            for key, fault in self._active.items()
            if _has_ended(fault, charged_until_s) and key not in plan_fault_ids
        )
        due = sorted(
            (fault.time_s, key) for key, fault in self._active.items() if fault.time_s <= deadline_s
        )
        begun = [_build_event(*item) for item in rate_faults]
        boundary = Boundary(begun, snapshots, [], set(), set(), set(), [], None, 0.0)
        unfired_ids = self._snapshot_rows.keys() - self._fired_ids
        for _, key in due:
            self._advance_fault(key, start_s, boundary)
        # A leader that gets its answer late executes an earlier attempt, which may end later.
        boundary.armed.extend(
            msgspec.structs.replace(fault, includes_coordinator=False)
            for key, fault in self._active.items()
            if fault.time_s > deadline_s and fault.kind in PROCESS_FAULT_KINDS
            if key in self._begun_ids and fault.targets
        )
        self._advance_outages(previous_s, reached_s, deadline_s, boundary)
        self.checkpoint = msgspec.structs.replace(self.checkpoint, dead=frozenset(boundary.dead))
        if not is_led_by_ground:
            self._arm_ground_outages([key for _, key in due], start_s, boundary)
        leader_fault = None
        if is_led_by_ground and (pending := [key for _, key in due if self._is_leader_fault(key)]):
            self._charge_outages(epoch, charged_until_s, deadline_s, boundary)
            self._leader_fault_ids.add(pending[0])
            leader_fault = self._active[pending[0]]
            boundary.armed.append(msgspec.structs.replace(leader_fault, targets=()))
        self._active = {  # a new time service may go back to the start of the epoch
            key: fault
            for key, fault in self._active.items()
            if key not in self._fired_ids
            or fault.end_s > self._epoch_start_s
            or self._is_leader_fault(key)
        }
        applied = self.checkpoint.applied
        return boundary._replace(
            snapshots=[snapshot for snapshot in snapshots if snapshot not in applied],
            fired=[item for item in boundary.fired if (item[0], item[2]) not in applied],
            paused=boundary.paused - boundary.dead,
            leader_fault=leader_fault,
            outage_s=sum(self._outages_s.get(epoch, {}).values(), 0.0),
            unused_snapshots=[
                snapshot
                for key in sorted(unfired_ids & self._fired_ids)
                for snapshot in self._list_role_snapshots(self._snapshot_rows[key])
            ],
        )

    def _advance_outages(
        self, previous_s: float, start_s: float, deadline_s: float, boundary: Boundary
    ) -> None:
        """Outages follow from the times of the boundaries alone, so none is kept.

        They stay armed up to the latest deadline: a deposed leader's plan may still be running.
        """
        if self._outages is None:
            return
        begun_s = self._outages_begun_s
        self._outages_begun_s = end_s = max(begun_s, deadline_s)
        for key, fault in self._outages.iterate_faults(min(begun_s, previous_s, start_s), end_s):
            if fault.time_s > begun_s:
                boundary.begun.append(_build_event(key, fault))
            satellites = self._list_local_targets(fault)
            if previous_s <= fault.time_s < start_s:
                boundary.fired.extend((key, fault, satellite) for satellite in satellites)
            if start_s < fault.end_s:
                boundary.armed.append(fault)
            if fault.time_s < start_s < fault.end_s:
                boundary.dead.update(satellites)
                boundary.all_down.update(fault.targets)

    def _is_between_plans(self, index: int, plan_faults: dict[str, Fault], start_s: float) -> bool:
        """Whether no plan contains the time_s of a row with roles. False once it has ended."""
        fault = self._rows[index]
        if resolved := plan_faults.get(f"role-{index}"):
            return resolved.time_s > fault.time_s
        return fault.end_s >= start_s

    def _list_role_snapshots(self, index: int) -> list[tuple[str, int]]:
        snapshots = [(f"role-{index}", satellite) for satellite in self._satellites]
        named_satellites = self._list_local_targets(self._rows[index])
        return snapshots + [(f"row-{index}", satellite) for satellite in named_satellites]

    def _pop_role_snapshots(self, start_s: float, deadline_s: float) -> list[tuple[str, int]]:
        snapshots = []
        for index, time_s in list(self._snapshot_times_s.items()):
            if time_s <= deadline_s:
                del self._snapshot_times_s[index]
                if self._rows[index].time_s >= start_s:  # otherwise this host has restarted
                    snapshots += self._list_role_snapshots(index)
        return snapshots

    def build_timeline(self, satellite_count: int) -> FaultTimeline:
        """Describe the faults of all hosts' satellites at the last boundary."""
        boundary_s, recoveries_s = self.checkpoint.start_s, dict[int, float]()
        times_s = list(self._snapshot_times_s.values())
        """The boundaries that cannot be merged."""
        starts: list[tuple[float, float, tuple[int, ...]]] = []
        """The others, each with its fault's end and targets."""
        ground_recovery_s, stations_s = 0.0, dict[int, float]()
        faults = list(self._active.values())
        for count, index in enumerate(reversed(self._future_indices)):
            row = self._rows[index]
            if count == MAX_MERGED_FAULT_COUNT or not _stops_only_satellites(row, satellite_count):
                times_s.append(_get_activation_s(row))
                break
            faults.append(row)
        if self._outages is not None and boundary_s < math.inf:
            faults += (fault for _, fault in self._outages.iterate_faults(boundary_s, boundary_s))
            times_s.append(self._outages.find_next_start_s(boundary_s))
        for fault in faults:
            firing_s = math.nextafter(fault.time_s, math.inf)
            end_s = max(fault.end_s, firing_s)
            times_s.append(end_s)
            if _stops_only_satellites(fault, satellite_count):
                starts += ((time_s, end_s, fault.targets) for time_s in (fault.time_s, firing_s))
            else:
                times_s += fault.time_s, firing_s
            if fault.time_s <= boundary_s and fault.kind in _DISABLING_KINDS:
                for target in fault.targets:
                    ends_s = recoveries_s if target < satellite_count else stations_s
                    ends_s[target] = max(end_s, ends_s.get(target, 0.0))
                if _is_ground_outage(fault):
                    ground_recovery_s = max(ground_recovery_s, end_s)
        required_s = min((time_s for time_s in times_s if time_s > boundary_s), default=math.inf)
        starts = sorted(start for start in starts if boundary_s < start[0] < required_s)
        next_fault_s, *later_times_s = *(start[0] for start in starts), required_s
        merges, min_end_s = [], math.inf
        for (_, end_s, targets), later_s in zip(starts, later_times_s, strict=True):
            if later_s >= (min_end_s := min(min_end_s, end_s)):
                break  # The time service must see each outage, since it polls at its end.
            merges.append((targets, later_s))
        recoveries = recoveries_s, ground_recovery_s, stations_s
        stops = self._map_stops(boundary_s, required_s)
        return FaultTimeline(boundary_s, next_fault_s, *recoveries, merges, *stops)

    def _map_stops(
        self, start_s: float, end_s: float
    ) -> tuple[dict[float, tuple[int, ...]], tuple[float, ...]]:
        """Return FaultTimeline.stops and ground_stops_s for the times after start_s up to end_s."""
        rows = map(self._rows.__getitem__, reversed(self._future_indices))
        faults = [
            *self._active.values(),
            *takewhile(lambda row: _get_activation_s(row) <= end_s, rows),
        ]
        if self._outages is not None and end_s < math.inf:
            faults += (fault for _, fault in self._outages.iterate_faults(end_s, end_s))
        stops, ground_stops_s = defaultdict[float, set[int]](set), set()
        for fault in faults:
            if start_s < fault.time_s <= end_s and fault.kind in _DISABLING_KINDS:
                stops[fault.time_s].update(fault.targets)
                if _is_ground_outage(fault):
                    ground_stops_s.add(fault.time_s)
        return {key: tuple(nodes) for key, nodes in stops.items()}, tuple(ground_stops_s)

    def _skip_earlier_faults(self, faults: dict[str, Fault], start_s: float) -> None:
        """A restarted host does not repeat faults, but keeps their targets down."""
        fired_until_s = min(start_s, self.checkpoint.start_s)
        self._fired_ids = {key for key, fault in faults.items() if fault.time_s < fired_until_s}

    def _list_local_targets(self, fault: Fault) -> list[int]:
        return [target for target in fault.targets if target in self._satellites]

    def _begin_fault(self, key: str, fault: Fault, boundary: Boundary) -> None:
        if key not in self._begun_ids and (fault.targets or fault.includes_coordinator):
            self._begun_ids.add(key)
            boundary.begun.append(_build_event(key, fault))

    def _advance_fault(self, key: str, start_s: float, boundary: Boundary) -> None:
        fault = self._active[key]
        satellites = self._list_local_targets(fault)
        self._begin_fault(key, fault, boundary)
        if fault.time_s < start_s and key not in self._fired_ids:
            self._fired_ids.add(key)
            if fault.kind == "crash" or fault.kind in DAMAGING_FAULT_KINDS:
                boundary.fired.extend((key, fault, satellite) for satellite in satellites)
        if key in self._fired_ids and fault.end_s <= start_s:
            return
        if fault.kind not in PROCESS_FAULT_KINDS:
            boundary.armed.append(fault)
            return
        boundary.armed.append(msgspec.structs.replace(fault, includes_coordinator=False))
        if key in self._fired_ids:
            (boundary.paused if fault.kind == "pause" else boundary.dead).update(satellites)
            boundary.all_down.update(fault.targets)

    def _arm_ground_outages(self, keys: list[str], start_s: float, boundary: Boundary) -> None:
        for key in keys:
            fault = self._active[key]
            if _is_ground_outage(fault):
                if fault.end_s <= start_s:
                    self._leader_fault_ids.add(key)
                else:
                    boundary.armed.append(msgspec.structs.replace(fault, targets=()))

    def _is_leader_fault(self, key: str) -> bool:
        """Whether the fault has yet to stop a leader."""
        return key not in self._leader_fault_ids and _is_ground_outage(self._active[key])

    def _charge_outages(
        self, epoch: int, charged_until_s: float, deadline_s: float, boundary: Boundary
    ) -> None:
        """Charge epoch the outages up to deadline_s, and those that begin during their delay.

        The latter find the coordinator down, so they stop no further leader.
        """
        faults = self._active | {f"row-{row}": self._rows[row] for row in self._future_indices}
        outages_s, recovery_s = self._outages_s[epoch], deadline_s
        keys = faults.keys() - self._leader_fault_ids - outages_s.keys()
        outages = [(faults[key].time_s, key) for key in keys if _is_ground_outage(faults[key])]
        for time_s, key in sorted(outages):
            if time_s > recovery_s:
                break
            outages_s[key] = faults[key].duration_s
            if time_s < charged_until_s:  # only the rest delays the ground
                outages_s[key] = max(faults[key].end_s - charged_until_s, 0.0)
            recovery_s += outages_s[key]
            if time_s > deadline_s:
                self._leader_fault_ids.add(key)
            if time_s <= self._horizon_s:  # the job may end before another boundary
                self._begin_fault(key, faults[key], boundary)
