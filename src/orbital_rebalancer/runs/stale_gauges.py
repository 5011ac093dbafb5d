"""Discards the battery gauges that a restored backup has rolled back (P4).

After a lease, a plan's level is only an estimate, so it cannot correct such a gauge.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.records.chain import ChainEntry
from orbital_rebalancer.records.facts import Charge
from orbital_rebalancer.records.history import Debited
from orbital_rebalancer.records.log import Commit, Genesis, Plan, decode_log_record
from orbital_rebalancer.records.log_fold import LogFold
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import list_history_files
from orbital_rebalancer.results.fault_history import list_debiting_satellites, read_debits
from orbital_rebalancer.runtime.files.gauge_file import (
    StoredGauge,
    read_stored_gauges,
    write_gauges,
)
from orbital_rebalancer.runtime.files.history_writer import get_start_id


class DebitBounds(LogFold):
    """Upper bounds of the times of _LoggedDebits. They spare most starts the replay for those."""

    def __init__(self) -> None:
        self._times_s, self._latest_s = np.empty(0), 0.0
        self._start_s = 0.0
        self._charges: dict[str, Charge] = {}
        """By key, those at _latest_s, which do not count yet."""

    def add_entry(self, entry: ChainEntry, payload: bytes) -> None:
        if isinstance(record := entry.record, Genesis):
            self._times_s = np.zeros(len(record.levels_wh))
        elif isinstance(record, Plan) and record.attempt == 0:
            self._start_s = max(self._start_s, math.nextafter(record.schedule.start_s, math.inf))
            self._latest_s = max(self._latest_s, record.schedule.start_s)
        elif isinstance(record, Commit) and record.leader is not None:
            np.maximum(self._times_s, self._start_s * record.reported, out=self._times_s)
        elif isinstance(record, Charge):
            self._charges[record.key], self._latest_s = record, max(self._latest_s, record.time_s)
        for key in [key for key, item in self._charges.items() if item.time_s < self._latest_s]:
            charge = self._charges.pop(key)
            for satellite, time_s in charge.map_debit_times_s().items():
                self._times_s[satellite] = max(self._times_s[satellite], time_s)

    def may_have_stale_gauge(self, directory: RunDirectory) -> bool:
        slots = read_stored_gauges(directory.root) if len(self._times_s) else {}
        return any(slot.gauge.time_s < self._times_s[key] for key, slot in slots.items())


class _LoggedDebits(NamedTuple):
    """Both have mission times that the gauge of a satellite must have reached."""

    plan_times_s: dict[tuple[int, tuple[int, int]], float]
    """By satellite and (epoch, attempt), for each plan of a leader in orbit that it reported on."""
    charge_times_s: dict[int, float]
    """By satellite, for its last hop of a parcel or step of a standby."""


def _replay_debits(payloads: Iterable[bytes], gauges_s: dict[int, float]) -> _LoggedDebits:
    """plan_times_s has only the plans after gauges_s, the times of the satellites' gauges."""
    debits, times_s, charges, latest_s = _LoggedDebits({}, {}), {}, {}, 0.0
    for record in map(decode_log_record, payloads):
        if isinstance(record, Plan) and record.attempt == 0:
            schedule = record.schedule  # The previous plan's debit reaches start_s itself.
            times_s[record.epoch] = math.nextafter(schedule.start_s, schedule.deadline_s)
            latest_s = max(latest_s, schedule.start_s)
        elif isinstance(record, Commit) and record.leader is not None:
            for satellite in filter(record.reported.__getitem__, gauges_s):
                if gauges_s[satellite] < times_s[record.epoch]:
                    debits.plan_times_s[satellite, (record.epoch, 0)] = times_s[record.epoch]
        elif isinstance(record, Charge):
            charges[record.key], latest_s = record, max(latest_s, record.time_s)
    # A Charge precedes its debits, so the job may have stopped between the last ones and theirs.
    for charge in sorted(charges.values(), key=lambda charge: charge.time_s):
        if charge.time_s < latest_s:
            debits.charge_times_s.update(charge.map_debit_times_s())
    return debits


def _find_overwritten_satellites(
    directory: RunDirectory, host_index: int, slots: dict[int, StoredGauge]
) -> set[int]:
    """Return the satellites that recorded a debit in a later start than the one of their gauge."""
    start_ids = {satellite: slot.start_id for satellite, slot in slots.items() if slot.start_id}
    oldest_id = min(start_ids.values(), default=math.inf)
    return {
        satellite
        for path, index in list_history_files(directory).items()
        if index == host_index and get_start_id(path) > oldest_id
        for satellite in list_debiting_satellites(directory, path.name)
        if get_start_id(path) > start_ids.get(satellite, math.inf)
    }


def discard_stale_gauges(
    directory: RunDirectory, host_index: int, payloads: Iterable[bytes]
) -> None:
    """Delete each gauge that precedes a debit of its satellite.

    Its satellite then assumes that it has no spare energy, as on a replaced host.
    """
    slots = read_stored_gauges(directory.root)
    times_s = {satellite: slot.gauge.time_s for satellite, slot in slots.items()}
    later_keys, charge_times_s = _replay_debits(payloads, times_s)
    recorded = read_debits(directory, Debited) if later_keys else {}
    stale = {
        satellite
        for satellite, key in later_keys  # A gauge can include another fork's plan of that epoch.
        if (satellite, key) not in recorded
        or min(recorded[satellite, key], default=(0.0,))[0] >= times_s[satellite]
    }
    stale |= {key for key, time_s in times_s.items() if time_s < charge_times_s.get(key, 0.0)}
    if stale := stale | _find_overwritten_satellites(directory, host_index, slots):
        write_gauges(directory.root, {key: slots[key] for key in slots.keys() - stale})
