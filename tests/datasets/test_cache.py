"""The cache stays within its limit, and neither eviction nor a kill reaches a run's files."""

import os
import shutil
import signal

import pytest
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes import parallel
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.datasets import cache
from orbital_rebalancer.jobs.snapshot.store import MIN_CACHED_BYTES, FileStore

CONTENTS = [bytes([index]) * MIN_CACHED_BYTES for index in range(4)]
KEYS = [xxh3_128_hexdigest(f"input {xxh3_128_hexdigest(data)}".encode()) for data in CONTENTS]


@pytest.fixture(autouse=True)
def use_three_cores(cache_directory, monkeypatch):
    monkeypatch.setattr(parallel, "get_core_count", lambda: 3)


def store_content(directory, index):
    return directory / FileStore(directory).add_bytes(CONTENTS[index], is_shared=True)


def test_concurrent_runs_share_one_file(tmp_path):
    paths = map_in_workers(lambda name: store_content(tmp_path / name, 1), "abc", 3)
    assert len({path.stat().st_ino for path in paths}) == 1


def test_damage_that_keeps_the_size_and_time_does_not_reach_later_runs(tmp_path):
    path = store_content(tmp_path / "first", 1)
    stat = path.stat()
    path.chmod(0o644)
    path.write_bytes(CONTENTS[1][:-1] + b"\0")
    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
    assert store_content(tmp_path / "second", 1).read_bytes() == CONTENTS[1]


def test_concurrent_eviction_does_not_disturb_runs(tmp_path, monkeypatch):
    monkeypatch.setenv(cache.LIMIT_VARIABLE, "0")
    paths = map_in_workers(lambda i: store_content(tmp_path / str(i), i % 4), range(24), 3)
    assert [path.read_bytes() for path in paths] == CONTENTS * 6


@pytest.mark.parametrize("sync_count", [1, 2])
def test_a_killed_run_leaves_a_usable_cache(tmp_path, cache_directory, sync_count):
    def store_until_killed(index):
        signals = iter([0] * (sync_count - 1) + [signal.SIGKILL])
        os.fsync = lambda descriptor: os.kill(os.getpid(), next(signals))
        if index == 1:
            store_content(tmp_path / "killed", 1)

    with pytest.raises(RuntimeError, match="code -9"):
        map_in_workers(store_until_killed, [0, 1], 2)
    assert store_content(tmp_path / "run", 1).read_bytes() == CONTENTS[1]
    assert not list(cache_directory.rglob("*.tmp"))


def test_eviction_removes_the_least_recently_used_unlocked_entry(
    tmp_path, cache_directory, monkeypatch
):
    monkeypatch.setenv(cache.LIMIT_VARIABLE, str(2.5 * MIN_CACHED_BYTES / 1e9))

    def list_cached_indices():
        return [index for index in range(4) if (cache_directory / "entries" / KEYS[index]).exists()]

    paths = []
    for run, index in enumerate((0, 1, 0, 2)):
        paths.append(store_content(tmp_path / str(run), index))
        os.utime(cache_directory / "entries" / KEYS[index], (run + 1, run + 1))
    assert list_cached_indices() == [0, 2]
    assert paths[1].read_bytes() == CONTENTS[1]
    with cache.lock_entry(KEYS[0]) as entry:
        os.utime(entry, (0, 0))
        store_content(tmp_path / "last", 3)
    assert list_cached_indices() == [0, 3]


def test_too_little_disk_is_refused_without_a_useless_eviction(tmp_path, monkeypatch):
    path = store_content(tmp_path / "run", 0)
    usage = shutil.disk_usage(tmp_path)._replace(free=cache.FREE_SPACE_MARGIN_BYTES + 1000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    with pytest.raises(InputError, match="too little disk"), cache.lock_entry(KEYS[1]) as entry:
        cache.reserve_space(entry, MIN_CACHED_BYTES)
    assert path.stat().st_nlink == 2
