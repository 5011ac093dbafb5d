"""Restorations beside the rounds use only the budget that the training does not need."""

import pytest
from support.orbit_jobs import build_cluster, build_fault, build_mesh_job, get_violation_codes

pytestmark = pytest.mark.simulated

SETTINGS = {
    "planner.policy": "none",
    "training.aggregator": "ground",
    "training.target_accuracy": 0.3,
    "training.horizon_s": 8000,
    "training.model_bytes": 1e6,
    "energy.compute_w": 0.1,
    "data.tile_bytes": 2e8,
}
EPOCH_COUNT = 20


def run_epochs(directory, settings):
    """Return the committed state after EPOCH_COUNT epochs, or after an earlier end."""
    job = build_mesh_job(directory, **SETTINGS | settings)
    cluster = build_cluster(job, [build_fault("wipe_disk", (2,), 1, 1)], job.planner)
    while cluster.run_step() and cluster.leader.committed.epoch < EPOCH_COUNT:
        pass
    assert get_violation_codes(cluster) == set()
    return cluster.leader.committed


def test_restoration_does_not_end_a_job_whose_budget_covers_the_training(tmp_path):
    reference = run_epochs(tmp_path, {"ground.archive": False})
    budget_wh = 3 * reference.spent_wh
    assert run_epochs(tmp_path, {}).spent_wh > budget_wh
    committed = run_epochs(tmp_path, {"training.energy_budget_wh": budget_wh})
    assert committed.round_count == reference.round_count


def test_ample_budget_restores_all_tiles(tmp_path):
    committed = run_epochs(tmp_path, {"training.energy_budget_wh": 1e4})
    assert not committed.ownership.is_missing.any()
