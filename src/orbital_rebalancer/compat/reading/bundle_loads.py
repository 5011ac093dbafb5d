"""The loads of bundles and standbys, which formats up to 7 recorded outside the log."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import chain

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.compat.reading.history_formats import read_history_format
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.facts import Charge, ChargedLoad
from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.records.log import decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import list_history_files, read_replicated_debits
from orbital_rebalancer.runtime.faults.history_scanner import find_events

FIRST_CHARGE_FORMAT_VERSION = 8
OLDER_CHARGE_KEY = "before format 8"


def list_older_loads(directory: RunDirectory) -> list[ChargedLoad]:
    """A load that was recorded again counts once, and a repeated action twice."""
    recorded = (
        find_events(path, [LoadDebited])[0]
        for path in list_history_files(directory)
        if read_history_format(path) < FIRST_CHARGE_FORMAT_VERSION
    )
    loads: dict[tuple[int, str], Counter[tuple[float, float, float]]] = defaultdict(Counter)
    for event in chain(*recorded, read_replicated_debits(directory)):
        loads[event.satellite, event.key] |= Counter(event.loads)
    return [(key[0], *load) for key, counts in loads.items() for load in counts.elements()]


def read_recorded_bundle_loads(directory: RunDirectory) -> RecordArray:
    """Return list_older_loads as LOAD rows."""
    return np.array(list_older_loads(directory), LOAD)


def build_older_charge(loads: list[ChargedLoad], payloads: Iterable[bytes]) -> Charge | None:
    """Return the entry that makes the log with payloads charge loads, or None if it does already.

    Each host knows other loads. All use one key, so the entry repeats those of its predecessor.
    """
    logged = Counter[ChargedLoad]()
    for record in map(decode_log_record, payloads if loads else ()):
        if isinstance(record, Charge) and record.key == OLDER_CHARGE_KEY:
            logged = Counter(record.loads)
    if (merged := logged | Counter(loads)) == logged:
        return None
    return Charge(key=OLDER_CHARGE_KEY, time_s=0.0, loads=tuple(sorted(merged.elements())))
