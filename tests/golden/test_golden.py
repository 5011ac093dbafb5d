"""Pins the schedules and models of small jobs.

After a deliberate change: UPDATE_GOLDEN=1 pytest tests/golden
"""

import json
import os
import zlib
from pathlib import Path

import numpy as np
import pytest

from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated

EPOCH_COUNT = 4
MODEL_TOLERANCE = 0.02
"""Relative to the norm of the change of the parameters. BLAS kernels round differently."""

AUTOMATIC_ROUNDS = {"training.samples_per_round": "auto", "training.max_samples_per_round": 128}
LOW_ENERGY = {
    "energy.initial_wh": 48.15,
    "energy.allowance_wh_per_orbit": 190,
    "energy.eclipse_factor": 0.5,
}
JOBS = {
    "none": {"planner.policy": "none", "training.model": "patch_cnn", "data.tile_size": 8},
    "full": {"planner.policy": "full", "constellation.satellites_per_plane": 3},
    "planned": {"planner.policy": "planned", "training.target_accuracy": 0.8} | AUTOMATIC_ROUNDS,
    "low_energy": {"planner.policy": "floor:10"} | LOW_ENERGY | AUTOMATIC_ROUNDS,
}
JOBS["low_energy_moves"] = JOBS["low_energy"] | {"energy.allowance_wh_per_orbit": 300}
"""Its income pays for only a part of the move in each epoch. That of low_energy pays for none."""


def hash_integers(values):
    return zlib.crc32(json.dumps(values.tolist()).encode())


def summarize_epochs(overrides):
    """Run a job with a constant accuracy, so that no schedule depends on float32 rounding."""
    job = build_custom_job(overrides)
    recalls = np.full(job.initial_counts.shape[1], 0.5)
    cluster = InProcessCluster(job, evaluate=lambda parameters: recalls)
    initial_parameters = job.trainer.initialize(job.scenario.seed)
    directions = np.cos(np.outer([1, 2, 3, 4], np.arange(len(initial_parameters)) ** 2))
    for epoch in range(1, EPOCH_COUNT + 1):
        cluster.run_until_epoch(epoch)
        *_, plan, commit = cluster.read_records()
        assert (type(plan), type(commit), commit.epoch) == (Plan, Commit, epoch)
        hops, change = (
            plan.schedule.hops,
            cluster.leader.server.state["parameters"] - initial_parameters,
        )
        yield {
            "schedule": {
                "time_s": commit.time_s,
                "energy_wh": commit.energy_wh,
                "hop_count": len(hops),
                "link_bits": float(hops["bits"].sum()),
                "sample_count": int(plan.schedule.sample_counts.sum()),
                "moved_tile_count": int(plan.schedule.transfers["tile_count"].sum()),
                "links_hash": hash_integers(hops[["kind", "source", "target"]]),
                "handoffs_hash": hash_integers(commit.handoffs),
            },
            "model": [float(np.linalg.norm(change)), *(directions @ change).tolist()],
        }
    assert not cluster.check_history().violations


@pytest.mark.parametrize("name", JOBS)
def test_schedules_and_models_are_unchanged(name):
    path, epochs = Path(__file__).with_name(f"{name}.jsonl"), list(summarize_epochs(JOBS[name]))
    if os.environ.get("UPDATE_GOLDEN"):
        path.write_text("".join(json.dumps(epoch) + "\n" for epoch in epochs))
        pytest.skip(f"rewrote {path.name}")
    assert epochs[-1]["model"][0] > 0
    for actual, line in zip(epochs, path.read_text().splitlines(), strict=True):
        expected = json.loads(line)
        assert actual["schedule"] == pytest.approx(expected["schedule"], rel=1e-10)
        tolerance = MODEL_TOLERANCE * expected["model"][0]
        assert actual["model"] == pytest.approx(expected["model"], abs=tolerance)
