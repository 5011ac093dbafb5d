"""SegmentCheck on the events of a real store."""

import pytest
from support.damaged_stores import RECORD_BYTE_COUNT, RECORDS, reject_segment_appends

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.tiles.segments import SegmentCheck
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.tile_store import TileStore


@pytest.fixture
def findings():
    return Findings()


@pytest.fixture
def open_store(findings, tmp_path):
    check = SegmentCheck(0, RECORD_BYTE_COUNT, findings)

    def open_checked_store(name):
        disk = DirectoryDisk(tmp_path / name)
        store = TileStore(disk, 0, RECORD_BYTE_COUNT, lambda event: check.apply_event(event, 3))
        store.recover([], must_verify=True)
        return store

    return open_checked_store


def store_tile(store):
    assert store.stage_tiles(3, 6, RECORDS[6:7])
    store.sync_tiles()
    assert store.held == [(6, 7)]
    return store


def test_aborted_segment_that_reuses_a_lost_number_is_no_violation(
    open_store, findings, monkeypatch
):
    store_tile(open_store("lost"))
    store = open_store("replacement")
    reject_segment_appends(store.disk, monkeypatch)
    assert not store.stage_tiles(3, 6, RECORDS[6:7])
    assert findings.build_result(0).violations == []


def test_abort_of_a_synced_segment_is_a_violation(open_store, findings):
    store_tile(open_store("disk"))._abort_segment(3000)
    assert [item.code for item in findings.build_result(0).violations] == [
        "removed-unreleased-tile"
    ]
