"""A run keeps the weights that its factory has loaded or drawn."""

import numpy as np
import pytest
from support.commands import QUICK_OPTIONS, run_command
from support.user_projects import extend_copy, extend_run

pytestmark = pytest.mark.processes

pytest.importorskip("torch")

USER_CODE = """
import os, numpy as np, torch
from torch import nn

def load_tensor(name):
    return torch.tensor(np.load(f"{os.path.dirname(__file__)}/{name}.npy"))

def build_model(class_count, band_count):
    backbone = nn.Conv2d(band_count, 4, 1).requires_grad_(False)
    backbone.weight.copy_(load_tensor("weight"))
    backbone.register_buffer("offset", load_tensor("offset"))
    backbone.gain = load_tensor("gain")
    backbone.register_forward_hook(lambda layer, _, output: layer.gain * output + layer.offset)
    return nn.Sequential(backbone, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(4, class_count))
"""


def start_run(directory, *options):
    """Return the paths of the factory's files."""
    (directory / "user_model.py").write_text(USER_CODE)
    shapes = {"weight": (4, 3, 1, 1), "offset": (4, 1, 1), "gain": (4, 1, 1)}
    for name, shape in shapes.items():
        np.save(directory / name, np.random.default_rng(0).random(shape, np.float32))
    settings = ["training.model=user_model:build_model", "planner.pilot=false"]
    settings += ["training.target_accuracy=0.99", "training.horizon_s=4"]
    options += tuple(f"--set={setting}" for setting in settings)
    run_command("run", "--output", "run", *QUICK_OPTIONS, *options, exit_status=3, cwd=directory)
    return [directory / f"{name}.npy" for name in shapes]


def test_resume_replaces_other_weights_from_the_factory(tmp_path):
    paths = start_run(tmp_path)
    expected = extend_copy(tmp_path / "run", 12)
    for path in paths:
        np.save(path, -2 * np.load(path))
    assert extend_run(tmp_path / "run", 12)[0] == expected


def test_factory_loads_its_declared_files_after_their_deletion(tmp_path):
    paths = start_run(tmp_path, '--set=input_files=["weight.npy", "offset.npy", "gain.npy"]')
    expected = extend_copy(tmp_path / "run", 12)
    for path in paths:
        path.unlink()
    outcome, stderr = extend_run(tmp_path / "run", 12)
    assert outcome == expected
    assert all(f"{path} (input_files) is missing" in stderr for path in paths)
