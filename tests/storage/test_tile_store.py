import contextlib
import errno
import shutil
from itertools import count
from random import Random
from unittest import mock

import pytest
from support.tile_stores import (
    INITIAL_FILES,
    INITIAL_RANGES,
    RECORD_BYTE_COUNT,
    RECORDS,
    assert_readable,
    assert_survives_power_loss,
    open_store,
    run_epochs,
    store_tiles,
)

from orbital_rebalancer.records.store import JOURNAL_NAME, Account, get_segment_name
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.nodes import SimulatedCrashError
from orbital_rebalancer.storage.disk import DirectoryDisk


@pytest.fixture
def disk(tmp_path):
    for name, data in INITIAL_FILES.items():
        (tmp_path / name).write_bytes(data)
    with contextlib.closing(DirectoryDisk(tmp_path)) as disk:
        yield disk


@pytest.mark.parametrize("seed", range(12))
def test_power_loss_at_each_operation_keeps_confirmed_state(seed):
    for crash_index in count():
        remaining = count(crash_index, -1)

        def crash_when_due(remaining=remaining):
            if next(remaining) == 0:
                raise SimulatedCrashError

        disk = MemoryDisk(Random(f"{seed}-{crash_index}"), crash_when_due)
        disk.replace_files(INITIAL_FILES)
        confirmed = {"epoch": 0, "held": INITIAL_RANGES}
        try:
            run_epochs(open_store(disk), confirmed)
            break
        except SimulatedCrashError:
            assert_survives_power_loss(disk, confirmed)
    assert crash_index > 30
    assert confirmed == {"epoch": 4, "held": [(0, 8), (40, 42)]}


@pytest.mark.parametrize("kind", ["short_write", "sync_error"])
@pytest.mark.parametrize("seed", range(4))
def test_error_at_each_operation_keeps_confirmed_state(kind, seed):
    for error_index in count():
        remaining = count(error_index, -1)

        def draw_fault(drawn_kind, remaining=remaining):
            return drawn_kind == kind and next(remaining) == 0

        disk = MemoryDisk(Random(f"{seed}-{error_index}"), draw_fault=draw_fault)
        disk.replace_files(INITIAL_FILES)
        confirmed = {"epoch": 0}
        run_epochs(open_store(disk), confirmed)
        if next(remaining) >= 0:
            break
        assert_survives_power_loss(disk, confirmed)
    assert error_index > 10


def test_staged_tiles_are_not_held_and_are_collected_after_the_commit_of_their_epoch(disk):
    store = open_store(disk)
    assert store.stage_tiles(1, 20, RECORDS[20:30])
    restarted = open_store(disk)
    assert store.held == restarted.held == INITIAL_RANGES
    restarted.reconcile_ownership([(0, 10), (20, 30)], 0)
    assert restarted.held == INITIAL_RANGES
    restarted.reconcile_ownership(INITIAL_RANGES, 1)
    assert restarted.held == INITIAL_RANGES
    assert disk.list_files() == list(INITIAL_FILES)


def test_repeated_chunks_are_stored_once(disk):
    store = open_store(disk)
    store_tiles(store, 1, (20, 25), (20, 25), (22, 28))
    store_tiles(store, 1, (20, 30))
    assert store.held == open_store(disk).held == [(0, 10), (20, 30)]
    segments = [disk.read_file(name) for name in disk.list_files() if name != JOURNAL_NAME]
    assert sum(map(len, segments)) == 20 * RECORD_BYTE_COUNT
    assert_readable(store)


def test_corrupt_misnumbered_and_misshapen_chunks_are_refused(disk):
    store, corrupt = open_store(disk), RECORDS[20:25].copy()
    corrupt[3, 0] ^= 1
    for records in (corrupt, RECORDS[21:26], RECORDS[20:25, :16]):
        assert not store.stage_tiles(1, 20, records)
    store.sync_tiles()
    assert store.held == INITIAL_RANGES


def test_copy_is_deleted_only_after_the_commit_of_its_epoch(disk):
    store = open_store(disk)
    store_tiles(store, 2, (20, 30))
    store.reconcile_ownership([(0, 5)], 1)
    assert store.held == [(0, 5), (20, 30)]
    store.reconcile_ownership([(0, 5)], 2)
    assert store.held == open_store(disk).held == [(0, 5)]
    assert sorted(disk.list_files()) == [JOURNAL_NAME, *INITIAL_FILES]


@pytest.mark.parametrize("must_verify", [False, True])
def test_only_corrupt_and_truncated_tiles_are_set_aside(disk, tmp_path, must_verify):
    damaged = RECORDS[:10].copy()
    damaged[4, 2] ^= 0x80
    (tmp_path / get_segment_name(0)).write_bytes(damaged.tobytes()[:-1])
    store = open_store(disk, must_verify)
    if not must_verify:
        assert store.read_tiles(INITIAL_RANGES) is None
    assert store.held == [(0, 4), (5, 9)]
    store_tiles(store, 1, (0, 10))
    assert open_store(disk).held == INITIAL_RANGES


def test_full_disk_refuses_writes_and_still_reads(disk):
    store, account = open_store(disk), Account(1, 1, b"", 0.0, 0.0, {})
    assert store.stage_tiles(1, 20, RECORDS[20:25])
    disk.is_full = True
    assert not store.stage_tiles(1, 25, RECORDS[25:30])
    assert not store.save_account(account)
    assert_readable(store)
    disk.is_full = False
    store.sync_tiles()
    assert store.held == INITIAL_RANGES
    assert store.save_account(account)
    assert open_store(disk).account == account


def empty_directory(directory, old_copy):
    for path in directory.iterdir():
        path.unlink()


def remove_directory(directory, old_copy):
    shutil.rmtree(directory)


def rename_old_copy(directory, old_copy):
    directory.rename(old_copy.with_name("moved"))
    old_copy.rename(directory)


def overwrite_with_old_copy(directory, old_copy):
    shutil.copytree(old_copy, directory, dirs_exist_ok=True)


@pytest.mark.parametrize("is_staging", [False, True])
@pytest.mark.parametrize(
    "replace_files", [empty_directory, remove_directory, rename_old_copy, overwrite_with_old_copy]
)
def test_open_store_confirms_only_what_a_restart_finds(
    disk, tmp_path, tmp_path_factory, replace_files, is_staging
):
    store, old_copy = open_store(disk), tmp_path_factory.mktemp("copies") / "old"
    assert store.save_account(Account(1, 1, b"", 0.0, 0.0, {}))
    shutil.copytree(tmp_path, old_copy)
    store_tiles(store, 1, (20, 30))
    if is_staging:
        assert store.stage_tiles(2, 40, RECORDS[40:45])
    replace_files(tmp_path, old_copy)
    has_segment = replace_files is overwrite_with_old_copy
    if is_staging:
        store.sync_tiles()
        assert ((20, 30) in store.held) == has_segment
    assert store.save_account(account := Account(1, 2, b"", 0.0, 0.0, {}))
    store_tiles(store, 2, (50, 55))
    assert ((20, 30) in store.held) == has_segment
    assert (50, 55) in store.held
    restarted = open_store(disk)
    assert (restarted.held, restarted.account) == (store.held, account)


def invert_byte(path, position):
    with path.open("r+b") as file:
        value = file.read()[position]
        file.seek(position)
        file.write(bytes([value ^ 0xFF]))


@pytest.mark.parametrize("is_scrubbed", [False, True])
def test_damaged_frame_loses_only_its_segment_and_nothing_after_a_scrub(
    disk, tmp_path, is_scrubbed
):
    store = open_store(disk)
    store_tiles(store, 1, (20, 25))
    invert_byte(tmp_path / JOURNAL_NAME, 12)
    store_tiles(store, 2, (30, 35))
    store.reconcile_ownership([(2, 10), (22, 25), (30, 35)], 2)
    if is_scrubbed:
        assert store.save_account(Account(1, 3, b"", 0.0, 0.0, {}))
    store = open_store(disk)
    assert store.held == [(2, 10), *[(22, 25)] * is_scrubbed, (30, 35)]
    assert_readable(store)


def test_arriving_tile_replaces_a_corrupt_copy(disk, tmp_path):
    store = open_store(disk)
    invert_byte(tmp_path / get_segment_name(0), 0)
    store_tiles(store, 1, (0, 2))
    assert open_store(disk).held == INITIAL_RANGES


def test_transient_read_error_deletes_no_tile(disk):
    errors, read_into = [OSError(errno.EIO, "transient")], disk.read_into

    def fail_once(*arguments):
        if errors:
            raise errors.pop()
        return read_into(*arguments)

    with mock.patch.object(disk, "read_into", fail_once):
        assert open_store(disk).held == INITIAL_RANGES
    with (
        mock.patch.object(disk, "read_into", side_effect=OSError(errno.EMFILE, "descriptors")),
        pytest.raises(OSError, match="descriptors"),
    ):
        open_store(disk)
    assert open_store(disk).held == INITIAL_RANGES


@pytest.mark.parametrize("seed", range(10))
def test_power_loss_does_not_undo_a_release(seed):
    """The tiles of a removed segment would be taken for damaged, and the others reported again."""
    disk = MemoryDisk(Random(seed))
    disk.replace_files(INITIAL_FILES)
    store = open_store(disk)
    store_tiles(store, 1, (20, 25))
    store.reconcile_ownership([(0, 5)], 1)
    disk.lose_power()
    assert open_store(disk, must_verify=False).held == [(0, 5)]
