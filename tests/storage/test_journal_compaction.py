from itertools import count
from random import Random

import pytest
from support.tile_stores import (
    INITIAL_FILES,
    INITIAL_RANGES,
    RECORD_BYTE_COUNT,
    assert_survives_power_loss,
    open_store,
    run_epochs,
    store_tiles,
)

from orbital_rebalancer.checker.tiles.stores import MemoryFiles, StoreFormat, verify_store
from orbital_rebalancer.records.history import Recovered
from orbital_rebalancer.records.store import JOURNAL_NAME, Account
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.nodes import SimulatedCrashError
from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.storage import tile_store
from orbital_rebalancer.storage.tile_store import COMPACTION_EPOCH_COUNT, TileStore


def build_disk(*arguments, **options):
    disk = MemoryDisk(*arguments, **options)
    disk.replace_files(INITIAL_FILES)
    return disk


def save_accounts(store, epochs):
    for epoch in epochs:
        assert store.save_account(Account(1, epoch, b"", float(epoch), 1.0, {}))


def read_recovery(disk):
    events = []
    TileStore(disk, 0, RECORD_BYTE_COUNT, events.append, True).recover(INITIAL_RANGES, True)
    return next(event for event in events if isinstance(event, Recovered))


def test_size_is_bounded_while_the_byte_count_grows():
    store, recoveries = open_store(disk := build_disk(Random(0))), []
    store_tiles(store, 1, (20, 30))
    for first in range(1, 5 * COMPACTION_EPOCH_COUNT, 100):
        save_accounts(store, range(first, first + 100))
        assert disk.get_size(JOURNAL_NAME) < 110 * COMPACTION_EPOCH_COUNT
        recoveries.append(read_recovery(disk))
        assert (recoveries[-1].ranges, recoveries[-1].has_bad_tiles) == ([(0, 10), (20, 30)], False)
    byte_counts = [event.journal_byte_count for event in recoveries]
    assert byte_counts == sorted(set(byte_counts))
    files = MemoryFiles(disk.copy_files())
    _, evidence = verify_store(files, INITIAL_RANGES, [0, 60], StoreFormat(RECORD_BYTE_COUNT), None)
    assert evidence.journal_byte_count == byte_counts[-1] > 4 * disk.get_size(JOURNAL_NAME)


def test_unsynced_account_after_a_compaction_is_restored_from_its_copy():
    store = open_store(disk := build_disk(Random(0)))
    store.max_account_copy_bytes = 400
    save_accounts(store, range(1, COMPACTION_EPOCH_COUNT + 1))
    synced_files = disk.copy_files()
    save_accounts(store, [COMPACTION_EPOCH_COUNT + 1])
    disk.replace_files(synced_files)
    (restarted := open_store(disk)).restore_account(store.account_copy)
    assert restarted.account.epoch == COMPACTION_EPOCH_COUNT + 1


@pytest.mark.parametrize("kind", ["crash", "short_write", "sync_error"])
@pytest.mark.parametrize("seed", range(3))
def test_fault_at_each_operation_keeps_confirmed_state(monkeypatch, kind, seed):
    monkeypatch.setattr(tile_store, "COMPACTION_EPOCH_COUNT", 1)
    for fault_index in count():
        remaining = count(fault_index, -1)

        def draw_fault(drawn_kind, remaining=remaining):
            return drawn_kind == kind and next(remaining) == 0

        def crash_when_due(draw_fault=draw_fault):
            if draw_fault("crash"):
                raise SimulatedCrashError

        disk = build_disk(Random(f"{seed}-{fault_index}"), crash_when_due, draw_fault)
        confirmed = {"epoch": 0, "held": INITIAL_RANGES} if kind == "crash" else {"epoch": 0}
        try:
            run_epochs(open_store(disk), confirmed)
        except SimulatedCrashError:
            pass
        else:
            if next(remaining) >= 0:
                break
        assert_survives_power_loss(disk, confirmed)
    assert b"compacted" in disk.read_file(JOURNAL_NAME)


@pytest.mark.simulated
@pytest.mark.parametrize("seed", [1, 2, 6_000_001, 6_000_002])
def test_simulator_seed_passes_with_frequent_compactions(monkeypatch, seed):
    monkeypatch.setattr(tile_store, "COMPACTION_EPOCH_COUNT", 2)
    assert run_seed(seed).failures == []
