"""A warm start holds out the images that its initial model held out."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest
from PIL import Image
from safetensors.numpy import load_file, save_file

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.splits import IMAGE_ID_SEED, hash_images
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.models.export import encode_model, read_metadata

SETTINGS = {"training.model": "mlp", "training.target_accuracy": 0.1, "planner.pilot": False}
LOADING_FACTORY_SOURCE = """
from torch import nn

def build_model():
    return nn.Sequential(nn.Flatten(), nn.Linear(192, 10))

def load_model():
    nn.init.constant_((module := build_model())[1].weight, 0.01)
    return module
"""


@pytest.fixture
def load_test_inputs(tmp_path):
    images = np.random.default_rng(0).integers(0, 256, (60, 20, 20, 3), np.uint8)
    np.savez(tmp_path / "images.npz", images=images, labels=np.arange(60) % 2)
    overrides = {"data.source": tmp_path / "images.npz", "data.skew": "iid"}
    overrides |= {"planner.pilot": False, "training.horizon_s": 600}
    return lambda others: load_inputs(load_scenario(None, overrides | others))


def export_model(inputs, path, has_splits=True):
    path.write_bytes(
        Job.export_model(inputs, inputs.trainer.initialize(0), None if has_splits else "")
    )
    return path


@pytest.mark.parametrize("split_by_tile", [False, True])
@pytest.mark.parametrize("tiles", [{"data.tile_size": 8}, {"data.bands": [2, 0]}])
def test_warm_start_keeps_the_split(load_test_inputs, tmp_path, tiles, split_by_tile):
    first = load_test_inputs(tiles | {"data.split_by_tile": split_by_tile})
    path = export_model(first, tmp_path / "model.safetensors")
    assert (b"has_default_split" in path.read_bytes()) != split_by_tile  # 0.3.0 has no such key.
    second = load_test_inputs(tiles | {"training.initial_model": path})
    assert np.array_equal(second.dataset.test.tiles, first.dataset.test.tiles)
    assert second.scenario.data.split_by_tile == split_by_tile
    assert any("uses that split" in notice for notice in second.notices) == split_by_tile


def test_default_tiles_have_one_split(load_test_inputs, tmp_path):
    path = export_model(load_test_inputs({}), tmp_path / "model.safetensors")
    assert not read_metadata(path).has_default_split
    for tiles in ({}, {"data.bands": [2, 1, 0]}):
        inputs = load_test_inputs(tiles | {"training.initial_model": path})
        assert not inputs.scenario.data.split_by_tile
        assert not any("split_by_tile" in notice for notice in inputs.notices)


def write_source(path, seed, image_count):
    images = np.random.default_rng(seed).integers(0, 256, (image_count, 20, 20, 3), np.uint8)
    np.savez(path, images=images, labels=np.arange(image_count) % 2)
    return {"data.source": path}


@pytest.mark.parametrize(
    ("settings", "advice"),
    [
        ({"data.split_seed": 1}, "data.split_seed = 1"),
        ({"data.split_seed": 1, "data.tile_size": 8}, "data.split_seed = 1"),
        ({"data.bands": [2, 1, 0], "data.split_by_tile": True}, r"data.bands = \[2, 1, 0\]"),
        ({"data.tile_size": 8, "data.split_by_tile": True}, "true, data.tile_size = 8"),
    ],
)
def test_warm_start_with_another_split_is_refused(load_test_inputs, tmp_path, settings, advice):
    path = export_model(load_test_inputs(settings), tmp_path / "model.safetensors")
    with pytest.raises(InputError, match=f"holds out.*{advice}"):
        load_test_inputs({"training.initial_model": path})
    load_test_inputs(settings | {"training.initial_model": path, "seed": 5})


def test_synthetic_source_with_another_split_is_refused(load_test_inputs, tmp_path):
    source = {"data.source": "synthetic"}
    path = export_model(load_test_inputs(source), tmp_path / "model.safetensors")
    with pytest.raises(InputError, match=r"of 256 sampled.*data\.split_seed = 0"):
        load_test_inputs(source | {"training.initial_model": path, "data.split_seed": 1})


def test_training_images_are_recognized_in_an_extended_source(load_test_inputs, tmp_path):
    path = export_model(load_test_inputs({"data.split_seed": 1}), tmp_path / "model.safetensors")
    source = write_source(tmp_path / "extended.npz", 0, 70)
    with pytest.raises(InputError, match="holds out"):
        load_test_inputs(source | {"training.initial_model": path})


def test_warm_start_on_another_source_inherits_the_split_record(load_test_inputs, tmp_path):
    path = export_model(load_test_inputs({"data.split_seed": 1}), tmp_path / "first.safetensors")
    source = write_source(tmp_path / "other.npz", 1, 60)
    second = load_test_inputs(source | {"training.initial_model": path})
    path = export_model(second, tmp_path / "second.safetensors")
    with pytest.raises(InputError, match=r"data\.split_seed = 1"):
        load_test_inputs({"training.initial_model": path})


@pytest.mark.parametrize(
    ("first", "second"),
    [({}, {"data.split_seed": 1}), ({"data.tile_size": 8, "data.split_by_tile": True}, {})],
)
def test_split_of_a_file_without_records_is_inferred(load_test_inputs, tmp_path, first, second):
    path = export_model(load_test_inputs(first), tmp_path / "model.safetensors", has_splits=False)
    overrides = second | {"training.initial_model": path}
    with pytest.raises(InputError, match=r"holds out.*data\.split_seed = 0"):
        load_test_inputs(overrides)
    with select_readers(3):  # A stored run resumes.
        load_test_inputs(overrides)
    load_test_inputs(overrides | write_source(tmp_path / "other.npz", 1, 60))
    load_test_inputs(first | {"training.initial_model": path})


def test_split_of_other_tiles_has_a_notice(load_test_inputs, tmp_path):
    settings = {"data.bands": [2, 1, 0], "data.split_by_tile": True, "data.split_seed": 1000}
    first = load_test_inputs(settings)
    path = export_model(first, tmp_path / "model.safetensors", has_splits=False)
    notices = load_test_inputs({"training.initial_model": path}).notices
    assert any("inflates the accuracies" in notice for notice in notices)


def get_training_images(inputs):
    return {image.tobytes() for image in inputs.dataset.training_images}


@pytest.mark.parametrize(
    "tiles", [{}, {"data.tile_size": 8}, {"data.tile_size": 8, "data.split_by_tile": True}]
)
def test_warm_starts_on_a_growing_source_hold_out_no_training_image(
    load_test_inputs, tmp_path, tiles
):
    trained, initial, moved_count = set(), {}, 0
    for index, image_count in enumerate((12, 60, 1000, 1100, 2000, 1500)):
        settings = tiles | write_source(tmp_path / f"{index}.npz", 0, image_count)
        cold, warm = load_test_inputs(settings), load_test_inputs(settings | initial)
        trained_images = get_training_images(warm)
        moved = trained_images - get_training_images(cold)
        assert get_training_images(cold) <= trained_images
        assert not trained & set(np.frombuffer(warm.dataset.held_out_ids, "<u8"))
        assert bool(moved) == any("are not held out" in notice for notice in warm.notices)
        assert len(trained_images) < 0.85 * image_count
        moved_count += len(moved)
        with np.load(settings["data.source"]) as arrays:
            image_ids = np.array(hash_images(arrays["images"], IMAGE_ID_SEED), "<u8")
        training_ids = np.setdiff1d(image_ids, np.frombuffer(warm.dataset.held_out_ids, "<u8"))
        assert len(training_ids) == len(trained_images)
        trained |= set(training_ids)
        initial = {"training.initial_model": export_model(warm, tmp_path / f"{index}.safetensors")}
        assert load_test_inputs(settings | initial).dataset.fingerprint == warm.dataset.fingerprint
    assert moved_count


def test_warm_start_keeps_the_split_of_another_source(load_test_inputs, tmp_path):
    path = export_model(load_test_inputs({}), tmp_path / "model.safetensors")
    source = write_source(tmp_path / "other.npz", 1, 600)
    warm = load_test_inputs(source | {"training.initial_model": path})
    assert warm.dataset.fingerprint == load_test_inputs(source).dataset.fingerprint


def test_source_of_only_training_images_is_refused(load_test_inputs, tmp_path):
    path = export_model(first := load_test_inputs({}), tmp_path / "model.safetensors")
    source = tmp_path / "training.npz"
    np.savez(source, images=first.dataset.training_images, labels=first.dataset.training_labels)
    with pytest.raises(InputError, match="images of class '0'"):
        load_test_inputs({"data.source": source, "training.initial_model": path})


@pytest.mark.parametrize("tiles", [{}, {"data.tile_size": 8, "data.split_by_tile": True}])
def test_small_split_seed_of_a_file_without_records_is_found(load_test_inputs, tmp_path, tiles):
    settings = tiles | {"data.split_seed": 42}
    path = export_model(load_test_inputs(settings), tmp_path / "m.safetensors", has_splits=False)
    with pytest.raises(InputError, match=r"holds out.*data\.split_seed = 42"):
        load_test_inputs({"training.initial_model": path})
    with select_readers(7):
        load_test_inputs({"training.initial_model": path})
    load_test_inputs(settings | {"training.initial_model": path})


def test_file_without_ranges_is_refused_on_a_grown_source(load_test_inputs, tmp_path):
    first = load_test_inputs(source := write_source(tmp_path / "first.npz", 0, 4000))
    [record], path = first.dataset.split_records, tmp_path / "model.safetensors"
    records = ({"settings": record.settings, "training_ids": record.training_ids},)
    tensors = first.trainer.export_tensors(first.trainer.initialize(0))
    path.write_bytes(encode_model(tensors, "patch_cnn", first.dataset.spec, False, records))
    initial, grown = {"training.initial_model": path}, write_source(tmp_path / "grown.npz", 0, 4050)
    with pytest.raises(InputError, match="records no boundaries"):
        load_test_inputs(grown | initial)
    with select_readers(7):
        load_test_inputs(grown | initial)
    load_test_inputs(write_source(tmp_path / "other.npz", 1, 60) | initial)
    path = export_model(load_test_inputs(source | initial), tmp_path / "upgraded.safetensors")
    load_test_inputs(grown | {"training.initial_model": path})


def test_split_of_a_file_that_a_factory_loads_is_checked(load_test_inputs, tmp_path, monkeypatch):
    nn, path = pytest.importorskip("torch").nn, tmp_path / "model.safetensors"
    from safetensors.torch import load_file

    def build_model():
        module = nn.Sequential(nn.Flatten(), nn.Linear(768, 2))
        if path.exists():
            module.load_state_dict(load_file(path))
        return module

    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=build_model))
    settings = {"training.model": "user_models:build", "data.split_seed": 1}
    export_model(load_test_inputs(settings), path)
    assert load_test_inputs(settings).trainer.model.layout.is_pretrained
    settings["data.split_seed"] = 0
    with pytest.raises(InputError, match=r"training\.model loads.*data\.split_seed = 1"):
        load_test_inputs(settings).trainer.initialize(0)
    with select_readers(7):
        load_test_inputs(settings).trainer.initialize(0)


FACTORY_SOURCE = """
from pathlib import Path
import safetensors.numpy, safetensors.torch, torch
from safetensors import safe_open

PATH = Path(__file__).with_name("model.safetensors")

def load_tensors():
    if not PATH.exists():
        return {{}}
    with safe_open(filename=PATH, framework="numpy") as file:
        return {expression}

IMPORTED_TENSORS = load_tensors() if {loads_on_import} else None

def build_model():
    module = torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(768, 2))
    if tensors := IMPORTED_TENSORS or load_tensors():
        module.load_state_dict({{name: torch.as_tensor(tensors[name]) for name in tensors}})
    return module
"""


@pytest.mark.parametrize(
    ("expression", "loads_on_import", "is_refused"),
    [
        ("safetensors.numpy.load_file(PATH)", False, True),
        ("safetensors.numpy.load(PATH.read_bytes())", False, True),
        ("safetensors.torch.load(PATH.read_bytes())", False, True),
        ("{name: file.get_tensor(name) for name in file.keys()}", False, True),
        ("{name: file.get_slice(name)[:] for name in file.keys()}", False, True),
        ("safetensors.torch.load_file(PATH)", True, True),
        ("file.metadata() and {}", False, False),
    ],
)
def test_split_is_checked_for_every_safetensors_reader(
    load_test_inputs, tmp_path, monkeypatch, expression, loads_on_import, is_refused
):
    source = FACTORY_SOURCE.format(expression=expression, loads_on_import=loads_on_import)
    (tmp_path / f"{tmp_path.name}.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    settings = {"training.model": f"{tmp_path.name}:build_model", "data.split_seed": 1}
    export_model(load_test_inputs(settings), tmp_path / "model.safetensors")
    del sys.modules[tmp_path.name]
    assert load_test_inputs(settings).trainer.model.layout.is_pretrained == is_refused
    inputs = load_test_inputs(settings | {"data.split_seed": 0})
    if is_refused:
        with pytest.raises(InputError, match=r"training\.model loads.*data\.split_seed = 1"):
            inputs.trainer.initialize(0)
    else:
        assert not inputs.trainer.model.layout.is_pretrained


@pytest.mark.processes
def test_summary_marks_every_run_that_descends_from_unknown_weights(tmp_path):
    def run_from(name, initial_model=None):
        settings = SETTINGS | ({"training.initial_model": initial_model} if initial_model else {})
        result = orbital.run(orbital.load_scenario(None, settings), output=tmp_path / name)
        return result.summary["has_unknown_initial_split"], result.directory / "model.safetensors"

    is_unknown, known_path = run_from("new")
    assert is_unknown is False
    assert run_from("known", known_path)[0] is False
    save_file(load_file(known_path), foreign_path := tmp_path / "foreign.safetensors")
    is_unknown, derived_path = run_from("foreign", foreign_path)
    assert is_unknown is True
    assert run_from("derived", derived_path)[0] is True


@pytest.mark.parametrize(("name", "expected"), [("build_model", False), ("load_model", True)])
def test_weights_that_a_factory_sets_have_an_unknown_split(tmp_path, monkeypatch, name, expected):
    pytest.importorskip("torch")
    (tmp_path / "unknown_split_factories.py").write_text(LOADING_FACTORY_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    settings = {"training.model": f"unknown_split_factories:{name}", "data.tile_size": 8}
    inputs = load_inputs(orbital.load_scenario(None, SETTINGS | settings))
    assert inputs.tables.has_unknown_split is expected


@pytest.mark.parametrize(
    ("has_rgb_first", "first_bands", "second_bands"),
    [(False, [1], [1]), (True, [1], [1]), (False, [0, 1, 2], None), (True, None, [0, 1, 2])],
)
def test_grayscale_training_images_are_recognized_with_and_without_an_rgb_image(
    tmp_path, has_rgb_first, first_bands, second_bands
):
    rng, path = np.random.default_rng(0), tmp_path / "model.safetensors"
    images = [rng.integers(0, 256, (32, 32), np.uint8) for _ in range(100)]
    images.append(rng.integers(0, 256, (32, 32, 3), np.uint8))

    def load_source(name, has_rgb, bands, settings):
        for index, pixels in enumerate(images[: 100 + has_rgb]):
            (directory := tmp_path / name / "AB"[index % 2]).mkdir(parents=True, exist_ok=True)
            Image.fromarray(pixels).save(directory / f"{index}.png")
        settings |= {"data.source": tmp_path / name, "data.skew": "iid"}
        return load_inputs(load_scenario(None, settings | ({"data.bands": bands} if bands else {})))

    first = load_source("first", has_rgb_first, first_bands, {})
    path.write_bytes(Job.export_model(first, first.trainer.initialize(0)))
    settings = {"training.initial_model": path, "data.split_seed": 1}
    with pytest.raises(InputError, match="was trained on images that this run holds out"):
        load_source("second", not has_rgb_first, second_bands, settings)


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("mode", ["L", "RGBA"])
def test_training_images_are_recognized_with_another_band_count(tmp_path, mode, is_reversed):
    """Grayscale images are saved as RGB. Images with a fourth band gain one without it."""
    pixels = np.random.default_rng(0).integers(0, 256, (101, 32, 32, 4), np.uint8)
    images = [Image.fromarray(item).convert(mode) for item in pixels]
    first_rgb_index = 0 if mode == "L" else 100
    changed = images[:first_rgb_index] + [item.convert("RGB") for item in images[first_rgb_index:]]
    sources, path = [images[:100], changed][:: -1 if is_reversed else 1], tmp_path / "model"

    def load_source(source_index, settings):
        for index, image in enumerate(sources[source_index]):
            (directory := tmp_path / f"{source_index}/{index % 2}").mkdir(
                parents=True, exist_ok=True
            )
            image.save(directory / f"{index}.png")
        settings |= {"data.source": tmp_path / str(source_index), "data.skew": "iid"}
        return load_inputs(load_scenario(None, settings | {"data.bands": [0]}))

    first = load_source(0, {})
    path.write_bytes(Job.export_model(first, first.trainer.initialize(0)))
    with pytest.raises(InputError, match="was trained on images that this run holds out"):
        load_source(1, {"training.initial_model": path})
