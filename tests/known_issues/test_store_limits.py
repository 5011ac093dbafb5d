"""Open limit of the recovery of a store."""

from known_issues.support import guard_setup, mark_known_issue
from storage.test_damaged_store import (
    OWNED,
    begin_epoch,
    disk,  # noqa: F401
    find_received_segment,
    open_store,
    receive_tiles,
    reject_segment_appends,
)

from orbital_rebalancer.base.ranges import count_tiles
from orbital_rebalancer.records.store import JOURNAL_NAME


@mark_known_issue("a segment with a corrupt record cannot be indexed in place")
def test_corrupt_record_costs_one_tile_on_a_full_disk(disk, tmp_path, monkeypatch):  # noqa: F811
    with guard_setup():
        receive_tiles(disk)
        data = (path := find_received_segment(tmp_path)).read_bytes()
        path.write_bytes(bytes([data[0] ^ 1]) + data[1:])
        (tmp_path / JOURNAL_NAME).unlink()
        reject_segment_appends(disk, monkeypatch)
        begin_epoch(store := open_store(disk), 3)
    assert count_tiles(store.held) == count_tiles(OWNED) - 1
