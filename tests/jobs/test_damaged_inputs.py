"""Inputs that a disk damages after a start has verified them enter no tile, accuracy or hash."""

import dataclasses
import os

import numpy as np
import pytest

from orbital_rebalancer.base.errors import ResourceError
from orbital_rebalancer.datasets import large_arrays
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.regions import cluster_images
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.snapshot import encoding
from orbital_rebalancer.jobs.snapshot.code_server import get_input_path, serve_stored_code
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.jobs.snapshot_writer import draft_snapshot
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.loader import load_scenario

SETTINGS = {"data.tile_size": 8, "data.tiles_per_satellite": 20, "planner.pilot": False}


@pytest.fixture
def inputs(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / "cache"))
    return load_inputs(load_scenario(None, SETTINGS))


@pytest.fixture(params=["cache", "inputs"])
def dataset(request, inputs, tmp_path):
    """A first start maps the cache, and a later one the stored inputs."""
    if request.param == "cache":
        return inputs.dataset
    draft = draft_snapshot(inputs, tmp_path)
    draft.write_snapshot(RunDirectory(tmp_path))
    return encoding.map_dataset(FileStore(tmp_path / "inputs"), draft.manifest.file_names)


def damage_files(root, array):
    """Invert one bit of the middle row of array in each file that has it."""
    content = array.tobytes()
    for path in filter(os.path.isfile, root.rglob("*")):
        if (offset := path.read_bytes().find(content)) >= 0:
            path.chmod(0o600)
            with path.open("r+b") as file:
                file.seek(offset + (middle := len(array) // 2 * array[0].nbytes))
                file.write(bytes([content[middle] ^ 1]))


@pytest.mark.parametrize("has_manifest", [False, True])
def test_no_tile_is_rendered_from_a_damaged_image(inputs, dataset, tmp_path, has_manifest):
    counts = np.full((1, dataset.spec.class_count), 4000)
    if has_manifest:
        tile_images = np.arange(counts.sum()) % len(dataset.training_images)
        dataset = dataclasses.replace(dataset, tile_images=tile_images)
    archive = TileArchive(dataset, counts, inputs.scenario, inputs.world)
    expected = archive.render_records(0, 4000)
    damage_files(tmp_path, dataset.training_images)
    assert np.array_equal(archive.render_records(0, 100), expected[:100])
    with pytest.raises(ResourceError, match=f"{tmp_path}.* was damaged"):
        archive.render_records(0, int(counts.sum()))
    with pytest.raises(ResourceError, match="was damaged"):
        archive.build_digest_function(10**9)(np.arange(counts.sum()))


def test_no_accuracy_is_computed_on_damaged_tiles(inputs, dataset, tmp_path):
    trainer, validation = inputs.trainer, dataset.validation
    parameters = trainer.initialize(0)
    damage_files(tmp_path, validation.tiles)
    with pytest.raises(ResourceError, match="was damaged"):
        trainer.evaluate(parameters, validation.tiles, validation.labels)
    trainer.predict_in_workers(parameters, dataset.test.tiles)
    damage_files(tmp_path, dataset.test.tiles)
    with pytest.raises(ResourceError, match="was damaged"):
        trainer.predict_in_workers(parameters, dataset.test.tiles)


def test_labels_do_not_follow_their_file(dataset, tmp_path):
    expected = dataset.validation.labels.copy()
    damage_files(tmp_path, expected)
    assert np.array_equal(dataset.validation.labels, expected)


@pytest.mark.parametrize("has_draft", [False, True])
def test_a_damaged_cache_is_not_stored_as_an_input(inputs, tmp_path, has_draft):
    draft = draft_snapshot(inputs, tmp_path) if has_draft else None
    damage_files(tmp_path, inputs.dataset.training_images)
    with pytest.raises(ResourceError, match="was damaged"):
        (draft or draft_snapshot(inputs, tmp_path)).write_snapshot(RunDirectory(tmp_path))


def test_reordered_images_that_exceed_the_memory_are_verified(inputs, monkeypatch):
    monkeypatch.setattr(large_arrays, "fits_in_memory", lambda byte_count: False)
    dataset = cluster_images(inputs.dataset, 2)
    dataset.verify_pixels()
    dataset.training_images.base[0] ^= 1  # The file has no name.
    with pytest.raises(ResourceError, match="temporary file"):
        dataset.verify_pixels()


@pytest.mark.parametrize("read_file", [lambda path: path.read_bytes(), np.loadtxt, get_input_path])
def test_a_damaged_copy_of_a_listed_file_is_not_read(tmp_path, read_file):
    (path := tmp_path / "rates.txt").write_text("0.125")
    scenario = load_scenario(None, SETTINGS | {"input_files": [str(path)]})
    directory = RunDirectory(tmp_path / "run")
    draft = draft_snapshot(load_inputs(scenario), directory.root)
    draft.write_snapshot(directory)
    with serve_stored_code(draft.manifest.code, FileStore(directory.inputs)):
        read_file(path)
        damage_files(directory.inputs, np.frombuffer(b"0.125", np.uint8))
        with pytest.raises(ResourceError, match=r"rates\.txt, is missing or damaged"):
            read_file(path)
