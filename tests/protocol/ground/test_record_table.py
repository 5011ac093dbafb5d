"""The ground finds each record that it has added, in memory and in its temporary file."""

import os

import numpy as np
import pytest

from orbital_rebalancer.protocol.ground import record_table
from orbital_rebalancer.protocol.ground.record_table import RecordTable
from orbital_rebalancer.records.tiles import write_checksum

RECORDS = np.random.default_rng(0).integers(256, size=(400, 32), dtype=np.uint8)
for index, record in enumerate(RECORDS):
    write_checksum(record, index)


@pytest.fixture
def table(tmp_path, monkeypatch):
    monkeypatch.setattr(record_table, "MAX_GROUND_MEMORY_BYTES", 1000)
    return RecordTable(RECORDS.shape[1], tmp_path)


def test_overlapping_additions_are_found(table):
    rng, added_ids = np.random.default_rng(1), np.zeros(0, np.int64)
    for first in rng.integers(370, size=40):
        tile_ids = first + np.flatnonzero(rng.random(30) < 0.8)
        table.add_records(tile_ids, RECORDS[tile_ids])
        added_ids = np.union1d(added_ids, tile_ids)
        for order in added_ids, rng.permutation(added_ids):
            assert np.array_equal(table.read_records(order), RECORDS[order])
    for tile_id in np.setdiff1d(np.arange(len(RECORDS)), added_ids):
        with pytest.raises(KeyError):
            table.read_records(np.array([tile_id]))


def test_damaged_record_is_not_returned(table):
    table.add_records(np.arange(len(RECORDS)), RECORDS)
    os.pwrite(table._buffer._file.fileno(), bytes(8), 7 * RECORDS.shape[1])
    with pytest.raises(OSError, match="is damaged"):
        table.read_records(np.array([7]))
