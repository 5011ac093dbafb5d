import os
import signal
import threading

import numpy as np
import psutil
import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes import parallel
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets import archive as archive_module
from orbital_rebalancer.datasets import cache, provisioning
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.provisioning import provision_segments
from orbital_rebalancer.records.references import compute_digests
from orbital_rebalancer.records.tiles import compute_splitmix64, verify_records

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


def compute_reference(tile_id, record):
    """The formula of records/references.py, in Python's integers."""
    pixels = record[:-8].tolist()
    digest = sum(value * (compute_splitmix64(index) | 1) for index, value in enumerate(pixels))
    check = (tile_id + 1 + digest * 0x85EBCA6B) * 0x9E3779B1
    return digest % 2**32 + (check % 2**32 << 32)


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


def test_a_tile_does_not_depend_on_the_tiles_that_are_rendered_with_it(build_archive):
    archive = build_archive(plane_images=True)
    records = archive.render_records(0, COUNTS.sum())
    assert verify_records(records, np.arange(len(records))).all()
    for count in (1, 8, 9):
        for tile_ids in np.random.default_rng(count).integers(len(records), size=(30, count)):
            assert np.array_equal(archive.render_tiles(tile_ids), records[tile_ids])


@pytest.mark.parametrize(
    ("tiles_per_worker", "products_per_byte"), [(1, 0), (10**9, 10**9)], ids=["rendered", "table"]
)
def test_segments_hold_the_documented_references(
    build_archive, tmp_path, monkeypatch, tiles_per_worker, products_per_byte
):
    monkeypatch.setattr(provisioning, "_TILES_PER_WORKER", tiles_per_worker)
    monkeypatch.setattr(archive_module, "_PRODUCTS_PER_RENDERED_BYTE", products_per_byte)
    monkeypatch.setattr(archive_module, "_CHUNK_BYTES", 776 * 33)
    monkeypatch.setattr(archive_module, "_BLOCK_LENGTH", 16)
    monkeypatch.setattr(archive_module, "_MAX_EXACT_TERM_COUNT", 500)
    archive = build_archive(COUNTS // 5 + (COUNTS == 1))
    counts, thread_count = archive.label_counts, threading.active_count()
    sums = provision(archive, tmp_path / "run")
    assert threading.active_count() == thread_count
    records = archive.render_records(0, counts.sum())
    references = np.array([compute_reference(*item) for item in enumerate(records)], "<u8")
    labels, owners = np.divmod(np.arange(counts.size).repeat(counts.T.ravel()), 20)
    for satellite in range(20):
        path = tmp_path / f"run/{satellite}/tiles"
        assert path.read_bytes() == references[owners == satellite].tobytes()
        assert path.stat().st_mode & 0o222 == 0
    assert sums == [int(references[labels == label].sum()) for label in range(3)]


def test_the_table_of_digests_is_exact_for_large_white_images():
    images = np.full((2, 40_000), 255, np.uint8)
    table = archive_module._tabulate_digests(images, [(1, np.arange(39_992))])
    assert table[:, 0].tolist() == compute_digests(images[:, 8:]).tolist()


def test_only_the_requested_satellites_are_written(build_archive, tmp_path, cache_directory):
    provision(build_archive(), tmp_path / "run", [7, 3])
    assert {path.name for path in (tmp_path / "run").iterdir()} == {"3", "7"}
    assert not list(cache_directory.rglob("*tiles"))


def test_segments_and_their_names_are_synced(build_archive, tmp_path, monkeypatch):
    archive = build_archive()
    inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    provision(archive, tmp_path / "run", [2])
    paths = [tmp_path / name for name in ("run/2/tiles", "run/2", "run", "")]
    assert set(inodes) == {path.stat().st_ino for path in paths}


def test_an_unusable_cache_directory_is_bad_input(build_archive, tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv(cache.DIRECTORY_VARIABLE, str(tmp_path / "file"))
    with pytest.raises(InputError, match=cache.DIRECTORY_VARIABLE):
        build_archive()


def test_workers_keep_order_and_propagate_errors(monkeypatch):
    monkeypatch.setattr(parallel, "get_core_count", lambda: 3)
    children = psutil.Process().children()
    assert map_in_workers(lambda value: -value, range(10), 8) == [-value for value in range(10)]
    with pytest.raises(ZeroDivisionError):
        map_in_workers(lambda value: 1 / value if value == 0 else signal.pause(), range(3), 3)
    assert set(psutil.Process().children()) <= set(children)


def test_images_with_an_orientation_are_only_cropped(
    build_archive, build_scenario, image_directory
):
    origins = index_transforms(load_dataset(build_scenario(source=image_directory)))
    archive = build_archive(has_orientation=True)
    transforms = {origins[row[:-8].tobytes()][1] for row in archive.render_records(0, 1000)}
    assert transforms == set(range(0, 200, 8))
