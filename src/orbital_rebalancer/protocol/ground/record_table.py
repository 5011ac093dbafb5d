"""The records of the ground's tiles, by id."""

from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.base.spill import Block, SpillBuffer
from orbital_rebalancer.records.tiles import list_id_runs, verify_records

MAX_GROUND_MEMORY_BYTES = 2**25
"""The records beyond these are in a temporary file."""
_MAX_READ_BYTES = 2**24


class RecordTable:
    """A copy that is independent of tensors/, so that it can replace a lost file."""

    def __init__(self, record_byte_count: int, spill_directory: Path | None) -> None:
        self._record_byte_count = record_byte_count
        self._buffer = SpillBuffer(spill_directory, MAX_GROUND_MEMORY_BYTES)
        self._blocks: list[Block] = []
        self._runs = np.array([[-1], [0], [0], [0]])
        """Columns of (first id, stop id, block, first row), after a sentinel.

        Both ids ascend, so the last run that starts at or before a tile has it, if any does.
        """
        self._new_runs: list[tuple[int, int, int, int]] = []

    def add_records(self, tile_ids: IntArray, records: ByteArray) -> None:
        """records must be verified, so that a repeated tile equals its earlier copy."""
        if not len(tile_ids):
            return
        row = 0
        for first, stop in list_id_runs(tile_ids):
            self._new_runs.append((first, stop, len(self._blocks), row))
            row += stop - first
        self._blocks.append(self._buffer.add_block(records.reshape(-1).data))

    def _merge_runs(self) -> None:
        runs, self._new_runs = np.hstack((self._runs, np.array(self._new_runs).T)), []
        order = runs[0].argsort(kind="stable")
        is_extension = np.diff(np.maximum.accumulate(runs[1, order]), prepend=-1) > 0
        self._runs = runs.take(order[is_extension], axis=1)

    def read_records(self, tile_ids: IntArray) -> ByteArray:
        """Raise OSError if the temporary file is damaged, and KeyError for an absent tile."""
        if self._new_runs:
            self._merge_runs()
        size, row = self._record_byte_count, 0
        records = np.empty((len(tile_ids), size), np.uint8)
        for tile_id, stop_id in list_id_runs(tile_ids):
            while tile_id < stop_id:
                index = int(self._runs[0].searchsorted(tile_id, "right")) - 1
                first, stop, block, first_row = self._runs[:, index].tolist()
                if tile_id >= stop:
                    raise KeyError(f"the ground has no record of tile {tile_id}")
                count = min(stop_id - tile_id, stop - tile_id, max(_MAX_READ_BYTES // size, 1))
                offset = (first_row + tile_id - first) * size
                data = self._blocks[block].read_range(offset, count * size)
                records[row : row + count] = np.frombuffer(data, np.uint8).reshape(count, size)
                tile_id, row = tile_id + count, row + count
        if self._buffer.spilled_byte_count and not verify_records(records, tile_ids).all():
            raise self._buffer.build_damage_error()
        return records
