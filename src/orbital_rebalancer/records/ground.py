"""The ground as an owner of tiles. Its index among the owners is satellite_count.

A transfer to any station ends at the ground. The ground needs no report: its receipt covers what
has arrived by the epoch's deadline, and Commit.ground_files names the stored tiles.
"""

from collections.abc import Callable

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, ByteArray, IntArray, Ranges
from orbital_rebalancer.records.tensor_files import encode_tensors, is_intact

GROUND_NAME = "ground"
"""The ground's key in a summary's missing_tile_counts."""
TILE_IDS_NAME, RECORDS_NAME = "tile_ids", "records"
"""The tensors of a file of tiles: ascending ids, and the record (records/tiles.py) of each."""


class GroundRound(msgspec.Struct, frozen=True):
    """The ground trains from start_s to end_s, on tiles that it owned before the epoch."""

    start_s: float
    end_s: float
    sample_counts: IntArray
    """Per class."""


class GroundFiles(msgspec.Struct, frozen=True):
    """Tensor files that are durable before their commit."""

    tiles: str
    """Exactly the tiles that the commit hands off to the ground, or empty. It is never deleted."""
    buffer: str
    """What open transfers have delivered, and the client state. It replaces the previous one."""


def describe_lost_file(name: str) -> str:
    """Return the cause of the ground's UnscheduledFault for the tensor file name."""
    return f"it lost tensors/{name}"


def rebuild_tile_file(
    name: str, ranges: Ranges, read_records: Callable[[int, int], ByteArray]
) -> bytes | None:
    """Return the content of the file name, or None if read_records(first, stop) has other tiles."""
    tile_ids = np.concatenate([np.arange(*bounds, dtype=np.int64) for bounds in ranges])
    records = np.concatenate([read_records(*bounds) for bounds in ranges])
    data = encode_tensors({TILE_IDS_NAME: tile_ids, RECORDS_NAME: records})
    return data if is_intact(name, data) else None


def select_reported(reported: BoolArray, nodes: IntArray) -> BoolArray:
    """Return reported[nodes], and True for the ground."""
    return np.asarray(np.append(reported, True)[np.minimum(nodes, len(reported))])
