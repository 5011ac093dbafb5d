"""Opens tile stores, runs epochs on them and cuts their power."""

import numpy as np

from orbital_rebalancer.base.ranges import subtract_ranges
from orbital_rebalancer.records.store import Account, get_segment_name
from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums
from orbital_rebalancer.storage.tile_store import TileStore

RECORD_BYTE_COUNT = 24
RECORDS = np.random.default_rng(0).integers(256, size=(60, RECORD_BYTE_COUNT), dtype=np.uint8)
get_stored_checksums(RECORDS)[:] = compute_checksums(RECORDS, np.arange(len(RECORDS)))
INITIAL_RANGES = [(0, 10)]
INITIAL_FILES = {get_segment_name(0): RECORDS[:10].tobytes()}


def open_store(disk, must_verify=True):
    store = TileStore(disk, 0, RECORD_BYTE_COUNT, lambda event: None)
    store.recover(INITIAL_RANGES, must_verify)
    return store


def store_tiles(store, epoch, *ranges):
    for first, stop in ranges:
        store.stage_tiles(epoch, first, RECORDS[first:stop])
    store.sync_tiles()


def assert_readable(store):
    for first, stop in store.held:
        assert np.array_equal(store.read_tiles([(first, stop)]), RECORDS[first:stop])


def run_epochs(store, confirmed):
    """Keep in confirmed the tiles and the account that must survive at each moment."""
    for epoch, (owned, incoming) in enumerate(
        [
            ([(0, 10)], [(20, 25), (40, 45), (25, 30)]),
            ([(5, 10), (20, 30)], [(50, 55)]),
            ([(20, 22), (50, 55)], [(0, 8), (40, 42)]),  # tiles that come back
            ([(0, 8), (40, 42)], []),
        ],
        start=1,
    ):
        if store.save_account(Account(1, epoch, b"", 0.0, 0.0, {})):
            confirmed["epoch"] = epoch
        confirmed["held"] = subtract_ranges(owned, subtract_ranges(owned, store.held))
        store.reconcile_ownership(owned, epoch - 1)
        store_tiles(store, epoch, *incoming)
        confirmed["held"] = store.held


def assert_survives_power_loss(disk, confirmed):
    disk.lose_power()
    store = open_store(disk)
    assert subtract_ranges(confirmed["held"], store.held) == []
    assert (store.account.epoch if store.account else 0) >= confirmed["epoch"]
    assert_readable(store)
