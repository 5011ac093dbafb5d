"""Discards the battery gauges that a host's restored backup has rolled back (P4).

After a lease, a plan's level is only an estimate, so it cannot correct such a gauge.
"""

from collections.abc import Iterable, Iterator

from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import read_debits
from orbital_rebalancer.runtime.gauge_file import initialize_gauges, read_gauges

_Debit = tuple[int, str | tuple[int, int], float]
"""The satellite and key, as in Debits, and a mission time that its gauge has reached."""


def _list_reported_debits(payloads: Iterable[bytes], satellites: list[int]) -> Iterator[_Debit]:
    """Yield the debit of each plan of a leader in orbit that one of satellites has reported on."""
    starts_s = {}
    for record in map(decode_log_record, payloads):
        if isinstance(record, Plan) and record.attempt == 0:
            starts_s[record.epoch] = record.schedule.start_s
        elif isinstance(record, Commit) and record.leader is not None:
            for satellite in filter(record.reported.__getitem__, satellites):
                yield satellite, (record.epoch, 0), starts_s[record.epoch]


def discard_stale_gauges(
    directory: RunDirectory,
    satellites: range,
    payloads: Iterable[bytes],
    replicated_debits: Iterable[LoadDebited],
) -> None:
    """Delete each gauge that precedes a debit of its satellite.

    Its satellite then assumes that it has no spare energy, as on a replaced host.
    """
    gauges = read_gauges(directory.root, satellites.stop)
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
        or min(recorded[satellite, key], default=(0.0,))[0] <= gauges[satellite].time_s
    }
    if keys := later_keys - included_keys:
        for satellite, _ in keys:
            gauges.pop(satellite, None)
        initialize_gauges(directory.root, gauges)
