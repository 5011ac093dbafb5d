"""A launcher's view of the faults: which are armed, which have fired and which are over."""

from collections.abc import Iterable

from orbital_rebalancer.runtime.fault_gate import LINK_FAULT_KINDS, PROCESS_FAULT_KINDS
from orbital_rebalancer.scenario.faults import Fault


def get_end_s(fault: Fault) -> float:
    """Return the time after which the next epoch boundary ends fault."""
    return fault.time_s + (0.0 if fault.kind == "stale_disk" else fault.duration_s)


class FaultSchedule:
    """Pure bookkeeping. The launcher acts on what it returns."""

    def __init__(self, faults: Iterable[Fault], satellites: range) -> None:
        self._satellites = satellites
        self.faults: dict[str, Fault] = {}
        """Those that are not over."""
        self._known_ids: set[str] = set()
        self._announced_ids: set[str] = set()
        self._snapshot_ids: set[str] = set()
        self._unfired: dict[str, set[int]] = {}
        self._leader_faults: dict[str, Fault] = {}
        self._outages_s: dict[int, float] = {}
        self._is_started = False
        self.add_faults({f"row-{index}": fault for index, fault in enumerate(faults)})

    def add_faults(self, faults: dict[str, Fault]) -> None:
        """Add the faults whose id is new."""
        for key in faults.keys() - self._known_ids:
            fault = self.faults[key] = faults[key]
            self._known_ids.add(key)
            if fault.kind in PROCESS_FAULT_KINDS:
                self._unfired[key] = set(self._list_local_targets(fault))
                if fault.includes_coordinator:
                    self._leader_faults[key] = fault

    def _list_local_targets(self, fault: Fault) -> list[int]:
        return [target for target in fault.targets if target in self._satellites]

    def mark_fired(self, key: str, satellite: int) -> bool:
        """Note that a satellite has reached a fault, and return whether that is new."""
        is_new = satellite in self._unfired.get(key, ())
        if is_new:
            self._unfired[key].remove(satellite)
        return is_new

    def pop_overdue(self, start_s: float) -> list[tuple[str, Fault, int]]:
        """Return (id, fault, satellite) of faults before start_s that no execution has reached.

        After a restart of the launcher, earlier faults are not repeated; those that have not
        ended still keep their targets down.
        """
        overdue = []
        for key, fault in sorted(self.faults.items(), key=lambda item: (item[1].time_s, item[0])):
            if fault.time_s < start_s:
                satellites = sorted(self._unfired.pop(key, ()))
                if self._is_started:
                    overdue += [(key, fault, satellite) for satellite in satellites]
                else:
                    self._leader_faults.pop(key, None)
        self._is_started = True
        return overdue

    def pop_begun(self, deadline_s: float) -> dict[str, Fault]:
        """Return each fault once, in the attempt that contains its time."""
        begun = {
            key: fault
            for key, fault in self.faults.items()
            if fault.time_s <= deadline_s and key not in self._announced_ids
        }
        self._announced_ids.update(begun)
        return begun

    def pop_snapshots(self, deadline_s: float) -> list[tuple[str, int]]:
        """Return (id, satellite) of the copies that stale_disk faults need from this boundary."""
        due = {
            key: fault
            for key, fault in self.faults.items()
            if fault.kind == "stale_disk"
            and fault.time_s - fault.duration_s <= deadline_s
            and key not in self._snapshot_ids
        }
        self._snapshot_ids.update(due)
        return [(key, target) for key in due for target in self._list_local_targets(due[key])]

    def remove_ended(self, start_s: float) -> None:
        """Forget the faults that end at the boundary start_s."""
        self.faults = {
            key: fault
            for key, fault in self.faults.items()
            if fault.time_s >= start_s or get_end_s(fault) > start_s
        }

    def find_faulted_satellites(self, is_paused: bool) -> set[int]:
        """Return the satellites that a fault keeps paused, or else dead."""
        return {
            satellite
            for key, fault in self.faults.items()
            if fault.kind in PROCESS_FAULT_KINDS and (fault.kind == "pause") == is_paused
            for satellite in self._list_local_targets(fault)
            if satellite not in self._unfired.get(key, ())
        }

    def find_armed(self, deadline_s: float) -> dict[str, Fault]:
        """Return what satellites must watch for until deadline_s."""
        armed = {}
        for key, fault in self.faults.items():
            if fault.time_s > deadline_s:
                continue
            if fault.kind in (*LINK_FAULT_KINDS, "full_disk"):
                armed[key] = fault
            elif self._unfired.get(key):
                targets = tuple(sorted(self._unfired[key]))
                armed[key] = Fault(fault.time_s, fault.kind, targets, False, fault.duration_s)
        return armed

    def pop_leader_fault(self, epoch: int, deadline_s: float) -> tuple[Fault | None, float]:
        """Return the next fault for the leader, and the outage to charge to epoch."""
        due = [(item.time_s, key) for key, item in self._leader_faults.items()]
        fault = self._leader_faults.pop(min(due)[1]) if due and min(due)[0] <= deadline_s else None
        if fault is not None:
            self._outages_s[epoch] = (
                self._outages_s.get(epoch, 0.0) + get_end_s(fault) - fault.time_s
            )
        return fault, self._outages_s.get(epoch, 0.0)
