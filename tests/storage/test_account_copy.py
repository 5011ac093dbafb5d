"""An account that the journal has not synced survives a power loss in the gauge."""

from random import Random

import numpy as np
import pytest

from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.satellite.admission import admit_loads
from orbital_rebalancer.records.arrays import SUNLIGHT
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.store import JOURNAL_NAME, Account
from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.storage.journal import MAX_ACCOUNT_COPY_BYTES
from orbital_rebalancer.storage.tile_store import TileStore


def build_account(epoch, **fields):
    debits = {bytes(8): (60.0, Admission.ALL)}
    return Account(1, epoch, bytes(8), 10.0 * epoch, 59.0, debits, lease=1, **fields)


def start_store(disk, account_copy=None):
    store = TileStore(disk, 0, 16, lambda event: None)
    store.recover([], must_verify=True)
    store.restore_account(account_copy)
    store.max_account_copy_bytes = MAX_ACCOUNT_COPY_BYTES
    return store


def save_accounts(store, epochs):
    """Return how many of them were synced."""
    sync_count = 0
    for epoch in epochs:
        assert store.save_account(build_account(epoch))
        sync_count += store.account_copy is None
    return sync_count


@pytest.mark.parametrize("seed", range(20))
def test_last_account_survives_power_losses(seed):
    rng, epoch, lost_count = Random(seed), 0, 0
    store = start_store(disk := MemoryDisk(rng))
    for _ in range(20):
        save_accounts(store, range(epoch + 1, (epoch := epoch + rng.randint(1, 9)) + 1))
        copy = store.account_copy
        disk.lose_power()
        lost_count += start_store(disk).account != build_account(epoch)
        assert start_store(disk, copy).account == build_account(epoch)
        disk.lose_power()  # The restart has synced it, so it outlives its copy.
        store = start_store(disk)
        assert store.account == build_account(epoch)
    assert lost_count


def test_journal_is_synced_only_for_scrubs_and_large_accounts():
    store = start_store(disk := MemoryDisk(Random(0)))
    assert save_accounts(store, range(200)) < 15
    account = build_account(200, pins={200: [(2 * first, 2 * first + 1) for first in range(99)]})
    assert store.save_account(account)
    assert store.account_copy is None
    assert disk.get_synced_bytes(JOURNAL_NAME) == disk.read_file(JOURNAL_NAME)


def test_copy_replaces_no_newer_account_and_fills_no_replaced_journal():
    store = start_store(disk := MemoryDisk(Random(0)))
    save_accounts(store, range(2))
    old_files = disk.copy_files()
    save_accounts(store, range(2, 30))
    assert (copy := store.account_copy) is not None
    save_accounts(store, [30])
    assert start_store(disk, copy).account.epoch == 30
    disk.replace_files(old_files)
    assert start_store(disk, copy).account.epoch == 1
    disk.replace_files({})
    assert start_store(disk, copy).account is None


def test_release_is_synced_at_once_instead_of_with_the_next_account():
    store = start_store(disk := MemoryDisk(Random(0)))
    records = np.zeros((1, 16), np.uint8)
    get_stored_checksums(records)[:] = compute_checksums(records, np.array([0]))
    assert store.stage_tiles(1, 0, records)
    store.sync_tiles()
    save_accounts(store, range(2, 32))  # No scrub is due afterwards.
    store.reconcile_ownership([], 31)
    assert disk.get_synced_bytes(JOURNAL_NAME) == disk.read_file(JOURNAL_NAME)
    assert [save_accounts(store, [epoch]) for epoch in (32, 33)] == [0, 0]


@pytest.mark.parametrize("seed", range(5))
def test_hop_debits_survive_power_losses_without_syncs_of_the_journal(seed):
    """A relay repeats its last hop after each power loss, and must not pay for it again."""
    values = {"battery_wh": 100, "reserve_wh": 10, "initial_wh": 100, "period_s": 5000}
    names = "sunlit_income_w", "eclipse_income_w", "idle_w", "compute_w", "transmit_w", "receive_w"
    columns = {name: np.array([values.get(name, 30)], float) for name in (*values, *names)}
    energy = EnergyModel(**columns, sunlight=np.array([(0, 0, 5000)], SUNLIGHT), end_s=5000.0)
    rng, account, copy_count, hop_count = Random(seed), build_account(1), 0, 100
    store = start_store(disk := MemoryDisk(rng))
    for index in range(hop_count):
        time_s = 11 + index + rng.random()
        hop = f"receive 599-{1000 * index}-{index}.0 at {time_s}", [(time_s - 0.1, time_s, 30.0)]
        account = admit_loads(energy, account, *hop, time_s)
        assert store.save_account(account)
        copy_count += (copy := store.account_copy) is not None
        if rng.random() < 0.1:
            disk.lose_power()
            store = start_store(disk, copy)
            assert store.account == account
            assert admit_loads(energy, store.account, *hop, time_s) == account
    assert copy_count > 0.7 * hop_count
    assert len(account.load_starts_s) == 2
