"""Discards the battery gauges that a restored backup has rolled back (P4).

After a lease, a plan's level is only an estimate, so it cannot correct such a gauge.
"""

import math
from collections.abc import Iterable, Iterator

from orbital_rebalancer.checker.run_files import list_history_files
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import list_debiting_satellites, read_debits
from orbital_rebalancer.runtime.gauge_file import StoredGauge, read_stored_gauges, write_gauges
from orbital_rebalancer.runtime.history_writer import get_start_id

_Debit = tuple[int, str | tuple[int, int], float]
"""The satellite and key, as in Debits, and a mission time that its gauge has reached."""


def _list_reported_debits(payloads: Iterable[bytes], satellites: list[int]) -> Iterator[_Debit]:
    """Yield the debit of each plan of a leader in orbit that one of satellites has reported on."""
    times_s = {}
    for record in map(decode_log_record, payloads):
        if isinstance(record, Plan) and record.attempt == 0:
            schedule = record.schedule  # The previous plan's debit reaches start_s itself.
            times_s[record.epoch] = math.nextafter(schedule.start_s, schedule.deadline_s)
        elif isinstance(record, Commit) and record.leader is not None:
            for satellite in filter(record.reported.__getitem__, satellites):
                yield satellite, (record.epoch, 0), times_s[record.epoch]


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
    directory: RunDirectory,
    host_index: int,
    payloads: Iterable[bytes],
    replicated_debits: Iterable[LoadDebited],
) -> None:
    """Delete each gauge that precedes a debit of its satellite.

    Its satellite then assumes that it has no spare energy, as on a replaced host.
    """
    slots = read_stored_gauges(directory.root)
    gauges = {satellite: slot.gauge for satellite, slot in slots.items()}
    debits = [*_list_reported_debits(payloads, list(gauges))]
    debits += ((event.satellite, event.key, event.loads[-1][1]) for event in replicated_debits)
    later_keys = {
        (satellite, key)
        for satellite, key, time_s in debits
        if satellite in gauges and gauges[satellite].time_s < time_s
    }
    recorded = read_debits(directory, Debited, LoadDebited) if later_keys else {}
    # A gauge can include a LoadDebited that ends after it, or another fork's plan of that epoch.
    included_keys = {
        (satellite, key)
        for satellite, key in later_keys & recorded.keys()
        if isinstance(key, str)
        or min(recorded[satellite, key], default=(0.0,))[0] < gauges[satellite].time_s
    }
    stale = {satellite for satellite, _ in later_keys - included_keys}
    if stale := stale | _find_overwritten_satellites(directory, host_index, slots):
        write_gauges(directory.root, {key: slots[key] for key in slots.keys() - stale})
