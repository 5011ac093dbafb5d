import errno
import os
import shutil
import signal
import threading

import numpy as np
import psutil
import pytest

from orbital_rebalancer.base import parallel
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets import archive as archive_module
from orbital_rebalancer.datasets import cache, provisioning
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.provisioning import TileArchive, provision_segments
from orbital_rebalancer.records.tiles import get_stored_checksums, verify_records

COUNTS = np.array([[0, 0, 0], [0, 1, 0]] + [[50, 0, 70], [30, 90, 0]] * 9)


@pytest.fixture
def build_archive(build_scenario, image_directory, cache_directory, monkeypatch):
    monkeypatch.setattr(parallel, "get_core_count", lambda: 3)

    def build_test_archive(counts=COUNTS, **keys):
        scenario = build_scenario(source=image_directory, **keys)
        return TileArchive(load_dataset(scenario), counts, scenario, build_world(scenario))

    return build_test_archive


def provision(archive, directory, satellites=range(20)):
    paths = [directory / str(satellite) / "tiles" for satellite in satellites]
    return provision_segments(archive, satellites, paths)


def assert_segments_intact(archive, directory, satellites=range(20)):
    for satellite in satellites:
        expected = b"".join(chunk.tobytes() for chunk in archive.render_segment(satellite))
        assert (directory / str(satellite) / "tiles").read_bytes() == expected


def index_transforms(dataset):
    """Map the pixels of every possible tile to its (image, transform) indices."""
    origins = {}
    for transform, (row, column, flip, turns) in enumerate(np.ndindex(5, 5, 2, 4)):
        crops = dataset.training_images[:, row : row + 16, column : column + 16]
        crops = np.rot90(crops[:, :, ::-1] if flip else crops, turns, axes=(1, 2))
        for image, tile in enumerate(dataset.spec.from_images(crops)):
            origins[tile.tobytes()] = (image, transform)
    return origins


def test_tiles_are_transforms_of_training_images_of_their_class(
    build_archive, build_scenario, image_directory
):
    dataset = load_dataset(build_scenario(source=image_directory))
    origins = index_transforms(dataset)
    archive = build_archive(np.full((20, 3), 100))
    records = archive.render_records(0, 6000)
    images, transforms = np.array([origins[row[:-8].tobytes()] for row in records]).T
    assert np.array_equal(dataset.training_labels[images], np.arange(3).repeat(2000))
    assert len(set(transforms)) == 200
    assert len(set(images[500:700])) == 14
    assert np.array_equal(archive.render_records(2345, 2400), records[2345:2400])
    assert archive.render_records(5, 5).shape == (0, 776)
    with pytest.raises(ValueError, match="outside"):
        archive.render_records(5999, 6001)

    records = build_archive(np.full((20, 3), 100), plane_images=True).render_records(0, 6000)
    images = np.array([origins[row[:-8].tobytes()][0] for row in records]).reshape(3, 4, 500)
    assert sum(len(np.unique(images[:, plane])) for plane in range(4)) == len(np.unique(images))
    assert len(np.unique(images)) == 42


def test_plane_images_need_an_image_for_each_plane(build_archive, image_directory):
    for index in range(16):
        (image_directory / f"B/{index}.png").unlink()
    with pytest.raises(InputError, match="'B' has 2 training images for 4 orbital planes"):
        build_archive(plane_images=True)


@pytest.mark.parametrize("bytes_per_worker", [1, 10**9])
def test_segments_hold_the_documented_ids(build_archive, tmp_path, monkeypatch, bytes_per_worker):
    monkeypatch.setattr(provisioning, "_BYTES_PER_WORKER", bytes_per_worker)
    monkeypatch.setattr(archive_module, "_CHUNK_BYTES", 776 * 33)
    archive = build_archive()
    thread_count = threading.active_count()
    result = provision(archive, tmp_path / "run")
    assert threading.active_count() == thread_count
    records = archive.render_records(0, COUNTS.sum())
    labels, owners = np.divmod(np.arange(COUNTS.size).repeat(COUNTS.T.ravel()), 20)
    assert verify_records(records, np.arange(len(records))).all()
    for satellite in range(20):
        path = tmp_path / f"run/{satellite}/tiles"
        assert path.read_bytes() == records[owners == satellite].tobytes()
        assert (path.stat().st_nlink, path.stat().st_mode & 0o222) == (2, 0)
    expected = np.zeros(COUNTS.shape, np.uint64)
    np.add.at(expected, (owners, labels), get_stored_checksums(records))
    assert np.array_equal(result.checksum_sums, expected)
    cached = provision(archive, tmp_path / "other")
    assert (result.was_cached, cached.was_cached) == (False, True)
    assert np.array_equal(cached.checksum_sums, expected)


def test_every_input_is_part_of_the_cache_key(build_archive):
    variants = [{}, {"seed": 1}, {"split_seed": 1}, {"plane_images": True}, {"counts": COUNTS + 1}]
    assert len({build_archive(**keys).fingerprint for keys in variants}) == len(variants)


def test_only_the_requested_satellites_are_written(build_archive, tmp_path, cache_directory):
    archive = build_archive()
    provision(archive, tmp_path / "run", [7, 3])
    assert len(list(cache_directory.rglob("*.tiles"))) == 2
    assert provision(archive, tmp_path / "run", [3]).was_cached
    assert not provision(archive, tmp_path / "run", [3, 4]).was_cached
    assert_segments_intact(archive, tmp_path / "run", [3, 4, 7])


def test_a_write_through_a_link_does_not_reach_later_runs(build_archive, tmp_path):
    archive = build_archive()
    provision(archive, tmp_path / "first")
    path = tmp_path / "first/2/tiles"
    path.chmod(0o644)
    path.write_bytes(bytes(path.stat().st_size))
    provision(archive, tmp_path / "second")
    assert_segments_intact(archive, tmp_path / "second")


def test_damage_that_keeps_the_size_and_time_does_not_reach_later_runs(build_archive, tmp_path):
    archive = build_archive()
    provision(archive, tmp_path / "first")
    path = tmp_path / "first/2/tiles"
    stat, content = path.stat(), bytearray(path.read_bytes())
    content[-1000] ^= 1
    path.chmod(0o644)
    path.write_bytes(content)
    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
    assert not provision(archive, tmp_path / "second").was_cached
    assert_segments_intact(archive, tmp_path / "second")
    assert provision(archive, tmp_path / "third").was_cached


def test_segments_are_synced_before_the_manifest(build_archive, tmp_path, monkeypatch):
    archive = build_archive()
    inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    provision(archive, tmp_path / "run", [2])
    entry = tmp_path / "cache/entries" / archive.fingerprint
    assert inodes[:3] == [
        p.stat().st_ino for p in (entry / "2.tiles", entry, entry / "manifest.json")
    ]
    assert set(inodes[3:]) == {(tmp_path / name).stat().st_ino for name in ("", "run", "run/2")}


def test_concurrent_runs_render_once(build_archive, tmp_path):
    archive = build_archive()
    results = map_in_workers(lambda name: provision(archive, tmp_path / name), "abc", 3)
    assert sorted(result.was_cached for result in results) == [False, True, True]
    for name in "abc":
        assert_segments_intact(archive, tmp_path / name)


def test_concurrent_eviction_does_not_disturb_runs(build_archive, tmp_path, monkeypatch):
    monkeypatch.setenv(cache.LIMIT_VARIABLE, "0")
    archives = [build_archive(seed=seed) for seed in range(4)]
    map_in_workers(lambda i: provision(archives[i % 4], tmp_path / str(i), [2, 3]), range(24), 3)
    for index in range(24):
        assert_segments_intact(archives[index % 4], tmp_path / str(index), [2, 3])


@pytest.mark.parametrize("sync_count", range(1, 6))
def test_a_killed_run_leaves_a_usable_cache(build_archive, tmp_path, cache_directory, sync_count):
    archive = build_archive()

    def provision_until_killed(index):
        signals = iter([0] * (sync_count - 1) + [signal.SIGKILL])
        os.fsync = lambda descriptor: os.kill(os.getpid(), next(signals))
        if index == 1:
            provision(archive, tmp_path / "killed", [2, 3])

    with pytest.raises(RuntimeError, match="code -9"):
        map_in_workers(provision_until_killed, [0, 1], 2)
    provision(archive, tmp_path / "run")
    assert_segments_intact(archive, tmp_path / "run")
    assert not list(cache_directory.rglob("*.tmp"))


def test_eviction_removes_the_least_recently_used_unlocked_entry(
    build_archive, tmp_path, cache_directory, monkeypatch
):
    archives = [build_archive(seed=seed) for seed in range(4)]
    monkeypatch.setenv(cache.LIMIT_VARIABLE, str(2.5 * COUNTS.sum() * 776 / 1e9))

    def list_cached_seeds():
        names = {path.name for path in (cache_directory / "entries").iterdir()}
        return [seed for seed in range(4) if archives[seed].fingerprint in names]

    for seed in (0, 1, 0, 2):
        provision(archives[seed], tmp_path / str(seed))
    assert list_cached_seeds() == [0, 2]
    assert_segments_intact(archives[1], tmp_path / "1")
    with cache.lock_entry(archives[0].fingerprint) as entry:
        os.utime(entry, (0, 0))
        provision(archives[3], tmp_path / "3")
    assert list_cached_seeds() == [0, 3]


def test_too_little_disk_is_refused_before_writing(
    build_archive, tmp_path, cache_directory, monkeypatch
):
    archive = build_archive()
    usage = shutil.disk_usage(tmp_path)._replace(free=cache.FREE_SPACE_MARGIN_BYTES + 1000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    with pytest.raises(InputError, match="too little disk space"):
        provision(archive, tmp_path / "run")
    assert not list(cache_directory.rglob("*.tiles"))
    assert list(cache_directory.rglob("dataset.msgpack"))


def test_an_unusable_cache_directory_is_bad_input(build_archive, tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv(cache.DIRECTORY_VARIABLE, str(tmp_path / "file"))
    with pytest.raises(InputError, match=cache.DIRECTORY_VARIABLE):
        build_archive()


def test_segments_are_copied_across_file_systems(build_archive, tmp_path, monkeypatch):
    def fail_link(source, destination):
        raise OSError(errno.EXDEV, "Invalid cross-device link")

    archive = build_archive()
    monkeypatch.setattr(os, "link", fail_link)
    provision(archive, tmp_path / "run")
    assert_segments_intact(archive, tmp_path / "run")


def test_workers_keep_order_and_propagate_errors(monkeypatch):
    monkeypatch.setattr(parallel, "get_core_count", lambda: 3)
    children = psutil.Process().children()
    assert map_in_workers(lambda value: -value, range(10), 8) == [-value for value in range(10)]
    with pytest.raises(ZeroDivisionError):
        map_in_workers(lambda value: 1 / value if value == 0 else signal.pause(), range(3), 3)
    assert psutil.Process().children() == children


def test_images_with_an_orientation_are_only_cropped(
    build_archive, build_scenario, image_directory
):
    origins = index_transforms(load_dataset(build_scenario(source=image_directory)))
    archive = build_archive(has_orientation=True)
    transforms = {origins[row[:-8].tobytes()][1] for row in archive.render_records(0, 1000)}
    assert transforms == set(range(0, 200, 8))
    assert archive.fingerprint != build_archive().fingerprint
