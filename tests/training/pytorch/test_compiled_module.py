"""A factory that returns torch.compile(module)."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.models.catalog import build_model

torch = pytest.importorskip("torch")

SPEC = TileSpec(("a", "b", "c"), 8, 2, (90.0, 120.0), (40.0, 60.0))
TILES = np.random.default_rng(0).integers(0, 256, (8, SPEC.pixel_byte_count), np.uint8)


def build_module():
    return torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(SPEC.pixel_byte_count, 3))


@pytest.mark.parametrize("is_full_graph", [False, True])
def test_compiled_module_trains_without_the_compiler(monkeypatch, is_full_graph):
    """The compiler's threads would not survive a fork, and its code would skip the observer."""
    graphs = []

    def compile_graph(graph, _):
        graphs.append(graph)
        return graph

    def compute_gradient(factory):
        monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=factory))
        model, observations = build_model("user_models:build", SPEC, len(TILES)), []
        model.start_training(np.random.default_rng(0))
        gradient = model.compute_gradient(
            TILES,
            np.arange(8) % 3,
            np.zeros(3),
            observe=lambda *values: observations.append(values),
        )
        return gradient.tolist(), len(observations)

    expected = compute_gradient(build_module)
    assert expected[1] > 0
    with torch.compiler.set_stance("default"):
        options = {"backend": compile_graph, "fullgraph": is_full_graph}
        assert compute_gradient(lambda: torch.compile(build_module(), **options)) == expected
    assert graphs == []
