"""A grid's result depends on the files that a factory reads with safetensors."""

import numpy as np
import pytest
import safetensors.numpy

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes

SCENARIO = """
constellation = { planes = 3, satellites_per_plane = 3, altitude_km = 8000 }
links.max_range_km = 26000
data = { tiles_per_satellite = 100, tile_size = 4 }
planner.pilot = false
[training]
aggregator = "ground"
algorithm = "fedavgm"
model = "backbone_factory:build_model"
samples_per_round = 32
tiles_per_s = 4
horizon_s = 40
"""
FACTORY = """
from pathlib import Path

import safetensors.torch
import torch

def build_model(*arguments, **options):
    layer = torch.nn.Linear(48, 8)
    layer.load_state_dict(safetensors.torch.load_file(Path(__file__).with_name("a.safetensors")))
    return torch.nn.Sequential(torch.nn.Flatten(), layer, torch.nn.Linear(8, 10))
"""


def test_grid_repeats_a_run_after_its_backbone_has_changed(tmp_path):
    def run_grid(seed):
        weight = np.random.default_rng(seed).normal(0, 0.1, (8, 48)).astype(np.float32)
        tensors = {"weight": weight, "bias": np.zeros(8, np.float32)}
        safetensors.numpy.save_file(tensors, tmp_path / "a.safetensors")
        output = tmp_path / "grid"
        orbital.compare(tmp_path / "scenario.toml", policies=["none"], seeds=[0], output=output)
        return (output / "results.csv").read_text()

    (tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "backbone_factory.py").write_text(FACTORY)
    assert run_grid(0) == run_grid(0) != run_grid(1)
