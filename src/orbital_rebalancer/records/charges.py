"""What the Charge entries of a log add up to."""

from collections.abc import Iterable

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.facts import Charge


def list_charged_loads(records: Iterable[object]) -> RecordArray:
    """Return the LOAD rows of the last Charge of each key among records, which are in log order."""
    loads = {record.key: record.loads for record in records if isinstance(record, Charge)}
    return np.array([load for rows in loads.values() for load in rows], LOAD)
