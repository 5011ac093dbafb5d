"""Readers that open a file of input_files in native code get its stored copy."""

import shutil

import numpy as np
import pytest
from safetensors.numpy import save_file
from support.commands import run_json_command
from support.table_jobs import RING_JOB, write_scenario

pytestmark = pytest.mark.processes

MAPPING_MODEL = """
import torch

class Classifier(torch.nn.Linear):
    def __init__(self, class_count, band_count):
        super().__init__(band_count * 16, class_count)
        self.logit_scale = float(torch.load({path!r}, mmap=True))

    def forward(self, images):
        return self.logit_scale * super().forward(images.flatten(1))

def build_model(class_count, band_count):
    return Classifier(class_count, band_count)
"""
READING_ALGORITHM = """
import os
from safetensors import safe_open
from orbital_rebalancer import Algorithm, ServerOptimizer
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd

class ScaledStep(ServerOptimizer):
    def compute_step(self, task):
        if task.step_count == 5 and os.path.exists({path!r} + ".new"):
            os.replace({path!r} + ".new", {path!r})  # The user edits the file during the job.
        with safe_open(filename={path!r}, framework="np") as file:
            return file.get_tensor("scale") * task.change

algorithm = Algorithm(LocalSgd, ScaledStep, dict(learning_rate=0.02))
"""


def run_project(directory, name, settings):
    path = write_scenario(directory, RING_JOB | settings)
    return run_json_command("run", path, "--engine=in-process", "--output", directory / name)


def test_deleted_checkpoint_is_mapped_from_its_stored_copy(tmp_path):
    torch = pytest.importorskip("torch")
    torch.save(torch.tensor(3.0), path := tmp_path / "scale.pt")
    (tmp_path / "entry.py").write_text(MAPPING_MODEL.format(path=str(path)))
    settings = {"input_files": [path.name], "training.model": "entry:build_model"}
    run_project(tmp_path, "first", settings)
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    extension = "--set=training.horizon_s=60"
    expected = run_json_command("resume", tmp_path / "first", extension)
    path.unlink()
    actual = run_json_command("resume", tmp_path / "second", extension)
    assert actual["model_sha256"] == expected["model_sha256"]


def test_edit_during_a_run_does_not_reach_a_reader_that_was_imported_by_name(tmp_path):
    save_file({"scale": np.float32([1])}, path := tmp_path / "scale.safetensors")
    (tmp_path / "entry.py").write_text(READING_ALGORITHM.format(path=str(path)))
    settings = {"input_files": [path.name], "training.algorithm": "entry:algorithm"}
    settings["training.horizon_s"] = 60
    expected = run_project(tmp_path, "unchanged", settings)
    save_file({"scale": np.float32([0.1])}, f"{path}.new")
    actual = run_project(tmp_path, "edited", settings)
    assert not list(tmp_path.glob("*.new"))
    assert actual["model_sha256"] == expected["model_sha256"]


def test_object_that_poses_as_a_module_does_not_stop_a_run(tmp_path):
    """A cffi library in sys.modules claims the class of a module, but has no __dict__."""
    save_file({"scale": np.float32([1])}, path := tmp_path / "scale.safetensors")
    library = "import sys, types\n"
    library += "members = dict(__slots__=(), __class__=types.ModuleType)\n"
    library += "sys.modules['library'] = type('Library', (), members)()\n"
    (tmp_path / "entry.py").write_text(library + READING_ALGORITHM.format(path=str(path)))
    settings = {"input_files": [path.name], "training.algorithm": "entry:algorithm"}
    assert run_project(tmp_path, "run", settings)["round_count"] > 0
