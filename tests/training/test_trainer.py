"""The NumPy models and local SGD, against PyTorch's convolutions, autograd and optimizer."""

import numpy as np
import pytest
from support.local_sgd import run_local_sgd

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.models import patch_cnn
from orbital_rebalancer.training.trainer import build_trainer


@pytest.fixture(params=[("patch_cnn", False), ("patch_cnn", True), ("mlp", False)], ids=str)
def model(request, monkeypatch):
    """The model's name, with or without the split into small matrix products."""
    name, is_split = request.param
    monkeypatch.setattr(patch_cnn, "has_small_matrix_kernel", lambda: is_split)
    return name


def make_spec(tile_size=16, band_count=3, class_count=10):
    means = tuple(np.linspace(88, 140, band_count).tolist())
    scales = tuple(np.linspace(40, 70, band_count).tolist())
    return TileSpec(tuple(map(str, range(class_count))), tile_size, band_count, means, scales)


def make_trainer(spec, **settings):
    overrides = {f"training.{key}": value for key, value in settings.items()}
    return build_trainer(load_scenario(None, overrides), spec)


def draw_samples(spec, count, seed=0):
    """Return a strided view of records, and sorted labels in which the last class is absent."""
    rng = np.random.default_rng(seed)
    records = rng.integers(0, 256, (count, spec.record_byte_count), np.uint8)
    labels = np.sort(rng.integers(0, spec.class_count - 1, count))
    return records[:, : spec.pixel_byte_count], labels


def draw_parameters(trainer):
    """Return initial parameters with non-zero biases."""
    noise = np.random.default_rng(1).normal(0, 0.02, trainer.parameter_count)
    return trainer.initialize(0) + noise.astype(np.float32)


def compute_reference_logits(torch, tensors, spec, tiles):
    functional = torch.nn.functional
    if "input.weight" in tensors:
        pixels = (
            tiles.reshape(len(tiles), -1, spec.band_count) - np.array(spec.pixel_mean)
        ) / spec.pixel_scale
        values = torch.tensor(pixels).flatten(1)
        values = functional.linear(values, tensors["input.weight"], tensors["input.bias"]).relu()
    else:
        images = (spec.to_images(tiles) - np.array(spec.pixel_mean)) / spec.pixel_scale
        values = torch.tensor(images).permute(0, 3, 1, 2)
        for name in ("patch", "block"):
            kernel = tensors[f"{name}.weight"].unflatten(1, (2, 2, -1)).permute(0, 3, 1, 2)
            values = functional.conv2d(values, kernel, tensors[f"{name}.bias"], stride=2).relu()
        values = values.mean((2, 3))
    values = functional.linear(values, tensors["hidden.weight"], tensors["hidden.bias"]).relu()
    return functional.linear(values, tensors["output.weight"], tensors["output.bias"])


@pytest.mark.parametrize(
    ("spec", "sample_count", "batch_size", "gradient_clip", "logit_adjustment"),
    [
        pytest.param(make_spec(), 32, 32, 1e9, False, id="one unclipped gradient"),
        pytest.param(make_spec(), 69, 32, 2.0, True, id="last partial batch"),
        pytest.param(make_spec(), 1, 32, 2.0, False, id="one sample"),
        pytest.param(make_spec(), 150, 75, 0.1, True, id="batch above the capacity"),
        pytest.param(make_spec(4, 1, 2), 7, 1, 2.0, False, id="smallest shapes"),
        pytest.param(make_spec(12, 13, 37), 20, 7, 2.0, True, id="odd shapes"),
        pytest.param(make_spec(96, 2, 3), 4, 3, 2.0, True, id="large tiles"),
    ],
)
def test_train_matches_pytorch(
    model, spec, sample_count, batch_size, gradient_clip, logit_adjustment
):
    torch = pytest.importorskip("torch")
    torch.set_num_threads(1)
    trainer = make_trainer(
        spec,
        model=model,
        batch_size=batch_size,
        learning_rate=0.1,
        gradient_clip=gradient_clip,
        logit_adjustment=logit_adjustment,
    )
    tiles, labels = draw_samples(spec, sample_count)
    parameters = draw_parameters(trainer)
    initial = trainer.export_tensors(parameters)
    tensors = {
        name: torch.tensor(value, dtype=torch.float64, requires_grad=True)
        for name, value in initial.items()
    }
    np.testing.assert_allclose(
        trainer.predict_logits(parameters, tiles),
        compute_reference_logits(torch, tensors, spec, tiles).detach(),
        atol=1e-4,
    )

    class_mix = np.bincount(labels, minlength=spec.class_count) / sample_count
    offsets = torch.tensor(np.log(class_mix + 1e-4) * logit_adjustment)
    order = np.random.default_rng(5).permutation(sample_count)
    for batch in np.split(order, range(batch_size, sample_count, batch_size)):
        logits = compute_reference_logits(torch, tensors, spec, tiles[batch]) + offsets
        torch.nn.functional.cross_entropy(logits, torch.tensor(labels[batch])).backward()
        torch.nn.utils.clip_grad_norm_(tensors.values(), gradient_clip)
        for tensor in tensors.values():
            tensor.data -= 0.1 * len(batch) / min(batch_size, sample_count) * tensor.grad
            tensor.grad = None

    delta = run_local_sgd(
        trainer,
        parameters,
        tiles,
        labels,
        np.random.default_rng(5),
        batch_size=batch_size,
        learning_rate=0.1,
        gradient_clip=gradient_clip,
        logit_adjustment=float(logit_adjustment),
    )
    for name, actual in trainer.export_tensors(delta).items():
        expected = tensors[name].detach().numpy() - initial[name]
        assert np.linalg.norm(actual - expected) < 1e-3 * np.linalg.norm(expected), name


def test_patch_cnn_has_the_documented_size_and_he_initialization():
    trainer = make_trainer(make_spec())
    tensors = trainer.export_tensors(trainer.initialize(3))
    assert trainer.parameter_count == 13_482
    assert tensors["block.weight"].std() == pytest.approx(np.sqrt(2 / 128), rel=0.05)
    assert not tensors["block.bias"].any()
    assert np.array_equal(trainer.initialize(3), trainer.initialize(3))
    assert not np.array_equal(trainer.initialize(3), trainer.initialize(4))


def test_train_is_independent_of_alignment_and_earlier_calls(model):
    spec = make_spec()
    tiles, labels = draw_samples(spec, 70)
    trainer = make_trainer(spec, model=model)
    parameters = draw_parameters(trainer)
    expected = run_local_sgd(trainer, parameters, tiles, labels, np.random.default_rng(0))
    for offset in range(1, 5):
        trainer = make_trainer(spec, model=model)
        with pytest.raises(DivergenceError):
            run_local_sgd(
                trainer, parameters * np.nan, *draw_samples(spec, 40, 1), np.random.default_rng(1)
            )
        shifted_parameters = np.frombuffer(bytes(offset) + parameters.tobytes(), "f4", -1, offset)
        shifted_tiles = np.frombuffer(bytes(offset) + tiles.tobytes(), "u1", -1, offset)
        actual = run_local_sgd(
            trainer,
            shifted_parameters,
            shifted_tiles.reshape(tiles.shape),
            labels,
            np.random.default_rng(0),
        )
        assert actual.tobytes() == expected.tobytes()


def test_evaluate_returns_the_recall_of_each_class():
    spec = make_spec(class_count=3)
    trainer = make_trainer(spec)
    parameters = np.zeros(trainer.parameter_count, np.float32)
    parameters[-2] = 1  # the output bias of class 1
    tiles, labels = draw_samples(spec, 45)
    assert trainer.evaluate(parameters, tiles, labels).tolist() == [0, 1, 0]
