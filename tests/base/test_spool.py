import tempfile

import numpy as np
import psutil
import pytest

from orbital_rebalancer.base import spool
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.spool import ALL_KEYS, Spool, SpooledTable

ROW = np.dtype([("index", "q"), ("key", "q")])


@pytest.fixture(autouse=True)
def force_spooling(monkeypatch):
    monkeypatch.setattr(spool, "MEMORY_BYTES", 0)


def test_rows_of_a_key_keep_their_order_across_chunks(monkeypatch):
    monkeypatch.setattr(spool, "CHUNK_BYTES", 2000)
    rows, table = np.zeros(5000, ROW), SpooledTable(Spool(), ROW)
    rows["index"], rows["key"] = range(len(rows)), np.random.default_rng(0).integers(-3, 20, 5000)
    for part in np.array_split(rows, 70):
        table.append_rows(part, part["key"])
    table.flush_rows()
    for key in range(-4, 21):
        assert table.select_key(key).tolist() == rows[rows["key"] == key].tolist()
    assert sorted(table.select_rows(ALL_KEYS).tolist()) == rows.tolist()
    assert table.count_rows(10).tolist() == np.bincount(rows["key"].clip(0, 9)).tolist()


def test_resident_memory_does_not_follow_the_table(monkeypatch):
    monkeypatch.setattr(spool, "CHUNK_BYTES", 2**20)
    table, process = SpooledTable(Spool(), ROW), psutil.Process()
    initial_bytes = process.memory_info().rss
    for key in range(96):
        table.append_rows(np.ones(2**16, ROW), np.full(2**16, key))
    assert sum(int(table.select_key(key)["key"].sum()) for key in range(96)) == 96 * 2**16
    assert process.memory_info().rss - initial_bytes < 32 * 2**20


def test_unwritable_temporary_directory_is_named(monkeypatch, tmp_path):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
    with pytest.raises(InputError, match=r"absent.*Set TMPDIR"):
        Spool().store_array(np.zeros(1000))
