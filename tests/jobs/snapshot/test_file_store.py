"""The files of a snapshot are verified, and large shared ones are links into the cache."""

import errno
import os
from pathlib import Path

import pytest

from orbital_rebalancer.jobs.snapshot.store import MIN_CACHED_BYTES, FileStore, hash_content

CONTENT = bytes(range(256)) * (MIN_CACHED_BYTES // 256)


@pytest.fixture
def stores(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / "cache"))
    return [FileStore(tmp_path / name / "inputs") for name in ("first", "second")]


def test_runs_share_one_copy_of_a_large_file(stores):
    first, second = (store.get_path(store.add_bytes(CONTENT, is_shared=True)) for store in stores)
    assert first.samefile(second)
    assert stores[1].map_file(second.name) == CONTENT


def test_large_file_is_copied_if_it_cannot_be_linked(stores, monkeypatch):
    def fail_link(*paths):
        raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))

    monkeypatch.setattr(Path, "hardlink_to", fail_link)
    path = stores[0].get_path(stores[0].add_bytes(CONTENT, is_shared=True))
    assert (path.read_bytes(), path.stat().st_nlink) == (CONTENT, 1)


def test_damaged_copy_in_the_cache_is_not_linked(stores):
    path = stores[0].get_path(name := stores[0].add_bytes(CONTENT, is_shared=True))
    path.chmod(0o644)
    path.write_bytes(CONTENT[::-1])
    assert not stores[0].is_intact(name)
    for store in reversed(stores):
        assert store.add_bytes(CONTENT, is_shared=True) == name
        assert store.get_path(name).read_bytes() == CONTENT


def test_file_that_has_changed_since_it_was_hashed_is_not_stored(stores, tmp_path):
    (path := tmp_path / "weights").write_bytes(b"first")
    name = hash_content(path)
    path.write_bytes(b"second")
    assert not stores[0].add_file(path, name)
    assert not any(stores[0].directory.iterdir())
