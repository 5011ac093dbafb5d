import numpy as np
import pytest
import safetensors.numpy
from PIL import Image
from support.local_sgd import run_local_sgd

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.models import export
from orbital_rebalancer.training.trainer import build_trainer

SPEC = TileSpec(("red", "blue"), 8, 3, (100.0, 100.0, 100.0), (60.0, 60.0, 60.0))
COLORS = np.array([[200, 50, 50], [50, 50, 200]], np.uint8)
TILES, LABELS = np.tile(COLORS, (200, 64)), np.tile([0, 1], 200)


def train_model(path, model):
    trainer = build_trainer(load_scenario(None, {"training.model": model}), SPEC)
    parameters = trainer.initialize(0)
    parameters += run_local_sgd(trainer, parameters, TILES, LABELS, np.random.default_rng(0))
    export.save_model(path, trainer.export_tensors(parameters), model, SPEC)
    return trainer, parameters


@pytest.fixture
def model_path(tmp_path):
    train_model(tmp_path / "model.safetensors", "patch_cnn")
    return tmp_path / "model.safetensors"


@pytest.mark.parametrize("model", ["patch_cnn", "mlp"])
def test_a_loaded_model_has_the_same_logits(tmp_path, model):
    trainer, parameters = train_model(tmp_path / "model.safetensors", model)
    loaded, spec = export.load_model(tmp_path / "model.safetensors")
    assert spec == SPEC
    assert np.array_equal(loaded.compute_logits(TILES), trainer.predict_logits(parameters, TILES))


def test_predict_images_classifies_nested_images_of_any_size(tmp_path, model_path):
    (tmp_path / "nested").mkdir()
    Image.new("RGB", (64, 40), (50, 50, 200)).save(tmp_path / "a.png")
    Image.new("RGB", (9, 9), (200, 50, 50)).save(tmp_path / "nested" / "b.jpg")
    predictions = export.predict_images(model_path, tmp_path)
    assert [prediction[:2] for prediction in predictions] == [
        (str(tmp_path / "a.png"), "blue"),
        (str(tmp_path / "nested" / "b.jpg"), "red"),
    ]
    assert all(0.9 < prediction.probability <= 1 for prediction in predictions)


def test_predict_images_names_an_empty_directory_and_a_corrupt_image(tmp_path, model_path):
    with pytest.raises(InputError, match="has no image file"):
        export.predict_images(model_path, tmp_path)
    (tmp_path / "corrupt.png").write_bytes(b"not an image")
    with pytest.raises(InputError, match=r"corrupt\.png"):
        export.predict_images(model_path, tmp_path)


@pytest.mark.parametrize(
    "transform",
    [
        lambda content: content[:-1],
        lambda content: b"",
        lambda content: safetensors.numpy.save({"weight": np.zeros(1)}),
        lambda content: content.replace(b'version\\":1', b'version\\":2'),
        lambda content: content.replace(b"block.bias", b"other.bias"),
    ],
    ids=["truncated", "empty", "no metadata", "newer version", "other tensors"],
)
def test_an_invalid_model_file_is_named(model_path, transform):
    model_path.write_bytes(transform(model_path.read_bytes()))
    with pytest.raises(InputError, match=r"model\.safetensors"):
        export.load_model(model_path)


def test_the_import_path_in_a_file_is_not_imported(tmp_path, monkeypatch):
    (tmp_path / "stored_factory.py").write_text("raise SystemExit('imported')")
    monkeypatch.syspath_prepend(tmp_path)
    export.save_model(tmp_path / "model.safetensors", {}, "stored_factory:build", SPEC)
    with pytest.raises(InputError, match=r"stored_factory:build.*--factory"):
        export.load_model(tmp_path / "model.safetensors")
