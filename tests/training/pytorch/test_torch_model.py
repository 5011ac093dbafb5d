import copy
import itertools
import os
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from support.local_sgd import run_local_sgd
from support.paths import REPOSITORY_ROOT, TESTS_DIRECTORY

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.models.export import load_model, save_model
from orbital_rebalancer.training.trainer import build_trainer

torch = pytest.importorskip("torch")
nn = torch.nn

EXAMPLES = REPOSITORY_ROOT / "examples"
SPEC = TileSpec(("a", "b", "c"), 8, 2, (90.0, 120.0), (40.0, 60.0))
TILES = np.random.default_rng(0).integers(0, 256, (32, SPEC.pixel_byte_count), np.uint8)
LABELS = np.arange(32) % 3


@pytest.fixture
def make_trainer(monkeypatch):
    def make_trainer(factory, **settings):
        monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=factory))
        overrides = {f"training.{key}": value for key, value in settings.items()}
        scenario = load_scenario(None, overrides | {"training.model": "user_models:build"})
        return build_trainer(scenario, SPEC)

    return make_trainer


def build_module(*layers):
    return nn.Sequential(nn.Conv2d(2, 4, 3), *layers, nn.Flatten(), nn.LazyLinear(3))


class RandomProjection(nn.Module):
    """Has a constant random buffer, and frozen, tied and unused parameters."""

    def __init__(self, class_count, band_count, tile_size):
        super().__init__()
        self.register_buffer("projection", torch.randn(band_count * tile_size**2, 5) / 10)
        self.frozen = nn.Linear(5, 5).requires_grad_(False)
        self.first = self.second = nn.Linear(5, 5)
        self.unused = nn.Linear(1, 1)
        self.output = nn.Linear(5, class_count)

    def forward(self, images):
        values = self.frozen(images.flatten(1) @ self.projection)
        return self.output(self.second(self.first(values).tanh()))


class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, values):
        return self.function(values)


def test_train_matches_a_plain_pytorch_loop(make_trainer):
    trainer = make_trainer(RandomProjection)
    parameters = trainer.initialize(1)
    module = RandomProjection(3, 2, 8)
    tensors = trainer.export_tensors(parameters)
    module.load_state_dict({name: torch.tensor(value) for name, value in tensors.items()})
    images = (SPEC.to_images(TILES) - np.array(SPEC.pixel_mean)) / SPEC.pixel_scale
    images = torch.tensor(images).permute(0, 3, 1, 2).float()
    for batch in np.random.default_rng(0).permutation(32).reshape(2, 16):
        module.zero_grad()
        nn.functional.cross_entropy(module(images[batch]), torch.tensor(LABELS[batch])).backward()
        nn.utils.clip_grad_norm_(module.parameters(), 2)
        for parameter in module.parameters():
            if parameter.grad is not None:
                parameter.data -= 0.25 * parameter.grad

    delta = run_local_sgd(
        trainer,
        parameters,
        TILES,
        LABELS,
        np.random.default_rng(0),
        batch_size=16,
        logit_adjustment=0,
    )
    assert np.abs(delta).max() > 0.01
    for name, actual in trainer.export_tensors(parameters + delta).items():
        np.testing.assert_allclose(actual, module.state_dict()[name], atol=1e-6)


def test_dropout_follows_the_seed_and_is_off_in_evaluation(make_trainer):
    def train_one_tile(seed):
        torch.seed()
        trainer = make_trainer(lambda: build_module(nn.Dropout(0.5)), logit_adjustment=False)
        parameters = trainer.initialize(0)
        delta = run_local_sgd(
            trainer, parameters, TILES[:1], LABELS[:1], np.random.default_rng(seed)
        )
        logits = trainer.predict_logits(parameters, TILES[[0, 0]])
        np.testing.assert_allclose(logits[0], logits[1], atol=1e-6)
        return delta.tobytes()

    assert train_one_tile(1) == train_one_tile(1) != train_one_tile(2)


def test_initial_parameters_follow_the_seed(make_trainer):
    trainer = make_trainer(build_module)
    first, second, third = (trainer.initialize(seed).tobytes() for seed in (1, 1, 2))
    assert first == second != third


def test_an_exported_module_loads_with_its_buffers(make_trainer, tmp_path):
    trainer = make_trainer(RandomProjection)
    parameters = trainer.initialize(7)
    path = tmp_path / "model.safetensors"
    save_model(path, trainer.export_tensors(parameters), "user_models:build", SPEC)
    model, _ = load_model(path, "user_models:build")
    assert np.array_equal(model.compute_logits(TILES), trainer.predict_logits(parameters, TILES))


COUNTER = itertools.count()
SHARED_MODULE = nn.Sequential(nn.Flatten(), nn.Linear(128, 3))


class CallCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.tensor(0))

    def forward(self, values):
        self.count += self.training
        return values


class EvaluationTuple(nn.Module):
    def forward(self, logits):
        return logits if self.training else (logits, logits.softmax(1))


def build_unseeded_module():
    module = copy.deepcopy(SHARED_MODULE)
    module.register_buffer("offset", torch.tensor(next(COUNTER)))
    return module


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (lambda: build_module(nn.BatchNorm2d(4, track_running_stats=False)), "other tiles"),
        (lambda: build_module(Function(lambda values: values - values.mean(0))), "other tiles"),
        (lambda: build_module(CallCounter()), r"'count' of layer '1' \(CallCounter\) is modified"),
        (lambda: nn.Sequential(build_module(), EvaluationTuple()), "evaluation mode.*tuple"),
        (lambda: build_module().double(), r"layer '0' \(Conv2d\) is torch.float64"),
        (lambda: build_module(Function(lambda values: values * next(COUNTER))), "different logits"),
        (lambda: build_module(Function(lambda values: values / 0)), "non-finite"),
        (build_unseeded_module, "'offset' of layer '<root>'.* differs between two calls"),
        (lambda: SHARED_MODULE, "a new module on every call"),
        (lambda: copy.deepcopy(SHARED_MODULE).requires_grad_(False), "no trainable parameter"),
        (lambda: nn.Sequential(nn.Flatten(), nn.Linear(128, 10)), r"\(3, 10\).*shape \(3, 3\)"),
        (lambda: nn.Sequential(build_module(), Function(torch.squeeze)), r"shape \(1, 3\)"),
        (lambda: nn.Conv2d(3, 3, 1), r"shape \(n, 2, 8, 8\) raised RuntimeError"),
        (lambda: None, "returned NoneType"),
        (lambda width: None, "'width'.*only class_count, band_count, tile_size"),
    ],
)
def test_an_unsupported_module_is_refused_with_the_cause(make_trainer, factory, message):
    with pytest.raises(InputError, match=f"training.model = 'user_models:build': .*{message}"):
        make_trainer(factory)


def test_the_documented_factory_trains(make_trainer):
    page = (EXAMPLES.parent / "docs" / "guides" / "your-model.md").read_text()
    namespace = {}
    exec(page.split("<<'END'\n")[1].split("\nEND\n")[0], namespace)
    trainer = make_trainer(namespace["build_model"])
    assert run_local_sgd(
        trainer, trainer.initialize(0), TILES, LABELS, np.random.default_rng(0)
    ).any()


def test_a_missing_pytorch_installation_is_explained(make_trainer, monkeypatch):
    monkeypatch.setitem(sys.modules, "torch", None)
    with pytest.raises(InputError, match="needs PyTorch"):
        make_trainer(build_module)


FORK_SCRIPT = """
import multiprocessing, sys
import numpy as np, torch
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.trainer import build_trainer
from support.local_sgd import run_local_sgd

torch.set_num_threads(4)
torch.ones(1_000_000).exp()  # starts the OpenMP threads, as earlier notebook cells would
spec = TileSpec(("a", "b"), 16, 3, (90.0,) * 3, (40.0,) * 3)
trainer = build_trainer(load_scenario(sys.argv[1]), spec)
parameters = trainer.initialize(0)
tiles = np.random.default_rng(0).integers(0, 256, (70, 768), np.uint8)

def train_model():
    return run_local_sgd(trainer, parameters, tiles, np.arange(70) % 2, np.random.default_rng(0))

with multiprocessing.get_context("fork").Pool(1) as pool:
    assert np.array_equal(pool.apply_async(train_model).get(timeout=120), train_model())
"""


@pytest.mark.processes
def test_the_example_trains_identically_in_a_forked_child():
    subprocess.run(
        [sys.executable, "-c", FORK_SCRIPT, EXAMPLES / "custom_model.toml"],
        check=True,
        cwd=TESTS_DIRECTORY,
        env=os.environ | {"PYTHONDONTWRITEBYTECODE": "1"},
    )
