"""Every common kind of PyTorch layer goes through the codecs and the automatic algorithms."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest
from support.rounds import Fleet

from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.codecs.shaped_codec import bound_relative_error
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import get_components

torch = pytest.importorskip("torch")
nn = torch.nn

TRAINING = load_scenario(None, {}).training


class Classifier(nn.Module):
    """Applies layer to features[n, 16, 4, 4], or to their 16 tokens."""

    def __init__(self, layer, takes_tokens=False):
        super().__init__()
        self.stem, self.layer, self.output = nn.Conv2d(2, 16, 2, 2), layer, nn.Linear(16, 3)
        self.takes_tokens = takes_tokens

    def forward(self, images):
        features = self.stem(images).relu()
        if not self.takes_tokens:
            return {"logits": self.output(self.layer(features).mean((2, 3)))}
        tokens = self.layer(features.flatten(2).mT)
        tokens = tokens[0] if isinstance(tokens, tuple) else tokens
        return SimpleNamespace(logits=self.output(tokens.mean(1)))


class SkippedBlock(nn.Sequential):
    def forward(self, features):
        is_skipped = self.training and len(features) > 3
        return features if is_skipped else features + super().forward(features)


FACTORIES = {
    "depthwise": lambda: Classifier(nn.Conv2d(16, 16, 3, groups=16)),
    "transposed": lambda: Classifier(nn.ConvTranspose2d(16, 16, 2)),
    "batch_norm": lambda: Classifier(nn.Sequential(nn.Conv2d(16, 16, 1), nn.BatchNorm2d(16))),
    "skipped": lambda: Classifier(SkippedBlock(nn.Conv2d(16, 16, 1))),
    "conv1d": lambda: Classifier(nn.Conv1d(16, 16, 3, padding=1), True),
    "attention": lambda: Classifier(nn.TransformerEncoderLayer(16, 2, 32, batch_first=True), True),
    "lstm": lambda: Classifier(nn.LSTM(16, 16, batch_first=True), True),
}


def build_fleet(monkeypatch, name):
    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=FACTORIES[name]))
    return Fleet("user_models:build")


@pytest.mark.parametrize("name", FACTORIES)
def test_narrow_broadcast_keeps_every_matrix(monkeypatch, name):
    fleet = build_fleet(monkeypatch, name)
    recipe = build_recipe("soap", TRAINING, {"broadcast_bits": 3, "update_bits": 14})
    exact = fleet.run_round(recipe).state["parameters"]
    fleet.run_round(recipe)
    decoded = get_components(fleet.layout, recipe).broadcast_codec.decode(fleet.broadcast)
    for matrix in fleet.layout.matrices:
        error = np.linalg.norm(matrix.read(decoded.parameters - exact))
        assert error <= bound_relative_error(3) * np.linalg.norm(matrix.read(exact))


@pytest.mark.parametrize("algorithm", ["kfac", "local_kfac", "shampoo"])
def test_skipped_layer_keeps_its_weights_while_the_others_train(monkeypatch, algorithm):
    fleet = build_fleet(monkeypatch, "skipped")
    recipe = build_recipe(algorithm, TRAINING, {"weight_decay": 0.0})
    first, second = (fleet.run_round(recipe).state["parameters"] for _ in range(2))
    changed_names = [part.name for part in fleet.layout.matrices if part.read(second - first).any()]
    assert changed_names == ["stem", "output"]


def test_signal_of_a_very_deep_new_module_survives_frozen_statistics(monkeypatch):
    def build_block():
        return nn.Sequential(nn.Conv2d(16, 16, 1, bias=False), nn.BatchNorm2d(16), nn.ReLU())

    monkeypatch.setitem(
        FACTORIES, "deep", lambda: Classifier(nn.Sequential(*(build_block() for _ in range(12))))
    )
    fleet = build_fleet(monkeypatch, "deep")
    fleet.model.parameters[:] = fleet.state["parameters"]
    assert fleet.model.compute_logits(fleet.validation_tiles).std(axis=0).min() > 1e-3


def test_module_that_views_its_features_trains_on_a_large_batch(monkeypatch):
    class View(nn.Module):
        def forward(self, features):
            return features.view(len(features), -1).view(features.shape)

    monkeypatch.setitem(FACTORIES, "view", lambda: Classifier(View()))
    fleet = build_fleet(monkeypatch, "view")
    tiles, labels = fleet.validation_tiles, fleet.validation_labels
    assert fleet.model.compute_gradient(tiles, labels, np.zeros(3, np.float32)).any()
