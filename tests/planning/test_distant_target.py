"""The rounds of a job whose target is far out of reach."""

import numpy as np
import pytest
from support.table_jobs import run_scenario

pytestmark = pytest.mark.processes

MODEL = """
from torch import nn

def build_model(class_count):
    return nn.Sequential(
        nn.Conv2d(3, 8, 1), nn.ReLU(), nn.Conv2d(8, 16, 3, 2, 1), nn.ReLU(),
        nn.Conv2d(16, 32, 3, 2, 1), nn.ReLU(),
        nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(32, class_count),
    )
"""


def write_stripes(path):
    """Write 400 images for each of four directions in each of two colors."""
    rng, (rows, columns), images = np.random.default_rng(0), np.mgrid[:20, :20], []
    for label in (labels := np.arange(8).repeat(400)):
        angle = np.pi / 4 * (label % 4) + rng.normal(0, 0.1)
        phases = rng.uniform(0.7, 1.1) * (columns * np.cos(angle) + rows * np.sin(angle))
        stripes = 12 * np.sin(phases + rng.uniform(0, 6.3))[..., None]
        color = np.array([120 + 16 * (label // 4), 128, 128]) + rng.normal(0, 5, 3)
        images.append(color + stripes + rng.normal(0, 25, (20, 20, 3)))
    np.savez(path, images=np.clip(images, 0, 255).astype(np.uint8), labels=labels)


def test_distant_target_does_not_lower_the_accuracy_at_the_horizon(tmp_path):
    """With a target of 0.7, the same job reaches that after 481 s and 223 rounds."""
    pytest.importorskip("torch")
    write_stripes(tmp_path / "stripes.npz")
    (tmp_path / "stripe_model.py").write_text(MODEL)
    settings = {
        "constellation.planes": 2,
        "constellation.satellites_per_plane": 4,
        "constellation.altitude_km": 8000,
        "links.max_range_km": 30_000,
        "data.source": "stripes.npz",
        "data.has_orientation": True,
        "data.tiles_per_satellite": 1000,
        "data.skew": "iid",
        "training.model": "stripe_model:build_model",
        "training.aggregator": "ground",
        "training.tiles_per_s": 1,
        "training.target_accuracy": 0.95,
        "training.horizon_s": 600,
        "planner.pilot": False,
        "planner.policy": "none",
    }
    assert run_scenario(tmp_path, settings).summary["validation_accuracy"] > 0.5
