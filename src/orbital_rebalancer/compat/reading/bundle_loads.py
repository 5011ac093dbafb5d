"""The loads of bundles and standbys, which formats up to 7 recorded outside the log."""

from collections import Counter, defaultdict
from itertools import chain

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.checker.replicated_debits import read_replicated_debits
from orbital_rebalancer.checker.run_files import list_history_files
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.history_scanner import find_events


def read_recorded_bundle_loads(directory: RunDirectory) -> RecordArray:
    """Return LOAD rows. A load that was recorded again counts once, and a repeated action twice."""
    recorded = (find_events(path, [LoadDebited])[0] for path in list_history_files(directory))
    loads: dict[tuple[int, str], Counter[tuple[float, float, float]]] = defaultdict(Counter)
    for event in chain(*recorded, read_replicated_debits(directory)):
        loads[event.satellite, event.key] |= Counter(event.loads)
    rows = ((key[0], *load) for key, counts in loads.items() for load in counts.elements())
    return np.fromiter(rows, LOAD)
