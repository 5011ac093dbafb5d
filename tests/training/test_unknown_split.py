"""A summary tells whether the initial weights may have seen the held-out images."""

import pytest
from safetensors.numpy import load_file, save_file

import orbital_rebalancer as orbital
from orbital_rebalancer.runs.inputs import load_inputs

SETTINGS = {"training.model": "mlp", "training.target_accuracy": 0.1, "planner.pilot": False}
FACTORY_SOURCE = """
from torch import nn

def build_model():
    return nn.Sequential(nn.Flatten(), nn.Linear(192, 10))

def load_model():
    nn.init.constant_((module := build_model())[1].weight, 0.01)
    return module
"""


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
    (tmp_path / "unknown_split_factories.py").write_text(FACTORY_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    settings = {"training.model": f"unknown_split_factories:{name}", "data.tile_size": 8}
    inputs = load_inputs(orbital.load_scenario(None, SETTINGS | settings))
    assert inputs.tables.has_unknown_split is expected
