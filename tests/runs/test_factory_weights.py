import numpy as np
import pytest
from cli_runner import QUICK_OPTIONS, run_command

pytest.importorskip("torch")

USER_CODE = """
import numpy as np, torch
from torch import nn

def build_model(class_count, band_count):
    weight, offset = (torch.tensor(np.load(f"{name}.npy")) for name in ("weight", "offset"))
    backbone = nn.Conv2d(band_count, 4, 1).requires_grad_(False)
    backbone.weight.copy_(weight)
    backbone.register_buffer("offset", offset)
    return nn.Sequential(backbone, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(4, class_count))
"""


def test_resume_refuses_other_weights_from_the_factory(tmp_path):
    (tmp_path / "user_model.py").write_text(USER_CODE)
    tensors = {"weight": np.ones((4, 3, 1, 1), np.float32), "offset": np.ones(1, np.float32)}
    for name, tensor in tensors.items():
        np.save(tmp_path / name, tensor)
    settings = ["training.model=user_model:build_model", "planner.pilot=false"]
    settings += ["training.target_accuracy=0.99", "training.horizon_s=10"]
    options = [part for setting in settings for part in ("--set", setting)]
    run_command("run", "--output", "run", *QUICK_OPTIONS, *options, exit_status=3, cwd=tmp_path)
    resume = ("resume", "run", "--set", "training.horizon_s=15")
    for name, tensor in tensors.items():
        np.save(tmp_path / name, 2 * tensor)
        process = run_command(*resume, exit_status=2, cwd=tmp_path)
        assert "(training.model) loads have changed" in " ".join(process.stderr.split())
        np.save(tmp_path / name, tensor)
    run_command(*resume, exit_status=3, cwd=tmp_path)


def test_resume_accepts_the_rounding_errors_of_another_processor(tmp_path):
    (tmp_path / "user_model.py").write_text(USER_CODE)
    weight = np.random.default_rng(0).random((4, 3, 1, 1), np.float32)
    np.save(tmp_path / "weight", weight)
    np.save(tmp_path / "offset", np.ones(1, np.float32))
    settings = ["training.model=user_model:build_model", "planner.pilot=false"]
    settings += ["training.target_accuracy=0.99", "training.horizon_s=1"]
    options = [f"--set={setting}" for setting in settings]
    run_command("run", "--output", "run", *QUICK_OPTIONS, *options, exit_status=3, cwd=tmp_path)
    np.save(tmp_path / "weight", np.nextafter(weight, np.float32(1)))
    run_command("resume", "run", "--set=training.horizon_s=2", exit_status=3, cwd=tmp_path)
