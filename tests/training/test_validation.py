import os
import signal
import sys
from types import SimpleNamespace

import numpy as np
import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.trainer import build_trainer
from orbital_rebalancer.training.validation import validate_training

torch = pytest.importorskip("torch")
nn = torch.nn
pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")

SPEC = TileSpec(("a", "b", "c"), 4, 1, (90.0,), (40.0,))
TILES = np.random.default_rng(0).integers(0, 256, (30, 16), np.uint8)


class Baseline(nn.Module):
    def __init__(self):
        super().__init__()
        self.hidden, self.output = nn.Linear(16, 8), nn.Linear(8, 3)

    def forward(self, images):
        return self.output(self.transform(self.hidden(images.flatten(1)).relu()))

    def transform(self, features):
        return features


class MixedPrecision(Baseline):
    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.rand(1, dtype=torch.bfloat16))

    def forward(self, images):
        with torch.autocast("cpu", dtype=torch.bfloat16):
            return super().forward(images) * self.scale


class ExtraState(Baseline):
    def get_extra_state(self):
        return {"revision": 2}

    def set_extra_state(self, state):
        assert state == {"revision": 2}


class OverwrittenActivation(Baseline):
    def transform(self, features):
        return features.mul_(2)


class SparseBuffer(Baseline):
    def state_dict(self):
        return super().state_dict() | {"mask": torch.eye(2).to_sparse()}


class IgnoredState(Baseline):
    def load_state_dict(self, state):
        pass


class FatalBackward(Baseline):
    def transform(self, features):
        if features.requires_grad:
            features.register_hook(lambda _: os.kill(os.getpid(), signal.SIGKILL))
        return features


def validate_factory(monkeypatch, factory):
    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=factory))
    scenario = load_scenario(None, {"training.model": "user_models:build"})
    trainer = build_trainer(scenario, SPEC)
    validate_training(scenario, trainer, SPEC, TILES, np.arange(30) % 3)
    return trainer


@pytest.mark.parametrize("factory", [Baseline, MixedPrecision, ExtraState])
def test_a_sound_module_passes_without_training_in_this_process(monkeypatch, factory):
    assert validate_factory(monkeypatch, factory).model.loss == 0


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (OverwrittenActivation, "a trial round .* modified by an inplace operation"),
        (SparseBuffer, "a trial export raised TypeError"),
        (IgnoredState, "does not reproduce the model's logits"),
        (FatalBackward, "exited with code -9"),
    ],
)
def test_a_module_that_would_fail_later_is_refused(monkeypatch, factory, message):
    with pytest.raises(InputError, match=f"training.model = 'user_models:build': .*{message}"):
        validate_factory(monkeypatch, factory)


def test_no_forked_process_calls_a_factory_that_loads_weights(monkeypatch):
    state, parent_pid = Baseline().state_dict(), os.getpid()

    def load_weights():
        assert os.getpid() == parent_pid
        module = Baseline()
        module.load_state_dict(state)
        return module

    trainer = validate_factory(monkeypatch, load_weights)
    assert np.array_equal(call_in_worker(lambda: trainer.initialize(1)), trainer.initialize(0))
