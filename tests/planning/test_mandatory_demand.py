"""A mandatory demand is served whatever its gains, and even if training could use all energy."""

import numpy as np
import pytest
from support.scheduling_worlds import build_table_world, connect_pairs, run_epochs

from orbital_rebalancer.planning.demand import Demand

CONTACTS = connect_pairs([(0, 1), (0, 2), (1, 2)])
LOW_ENERGY = {
    "data.tile_bytes": 2.7e7,
    "training.tiles_per_s": 5,
    "training.model_bytes": 1e6,
    "training.target_accuracy": 0.7,
    "energy.initial_wh": 48.3,
    "energy.idle_w": 0,
    "energy.compute_w": 100,
    "energy.allowance_wh_per_orbit": 20,
}
LABEL_COUNTS = np.array([[505, 495], [495, 505]])


def request_with_negative_gains(context):
    held_counts = context.held_counts[..., None]
    return Demand(
        request_counts=(500 - held_counts).clip(0),
        request_gains_s=-1.0 - held_counts,
        offer_counts=(held_counts - 500).clip(0),
        offer_losses_s=np.zeros(held_counts.shape),
        is_mandatory=True,
    )


def compute_final_counts(settings):
    _, snapshots = run_epochs(*build_table_world(2, CONTACTS, settings), LABEL_COUNTS, 20)
    assert snapshots[-1].round_count > 0
    return snapshots[-1].held_counts.tolist()


@pytest.mark.parametrize("policy", ["full", "floor:500", "table"])
def test_a_fixed_policy_moves_tiles_although_energy_limits_the_training(policy, tmp_path):
    path = tmp_path / "moves.csv"
    path.write_text("source,target,class,tile_count\nsat0,sat1,class0,5\nsat1,sat0,class1,5\n")
    settings = {"planner.policy": f"table:{path}" if policy == "table" else policy}
    assert compute_final_counts(LOW_ENERGY | settings) == [[500, 500]] * 2


@pytest.mark.parametrize("policy", ["full", "table"])
def test_a_fixed_policy_moves_tiles_although_the_training_needs_the_whole_budget(policy, tmp_path):
    path = tmp_path / "moves.csv"
    path.write_text("source,target,class,tile_count\nsat0,sat1,class0,5\nsat1,sat0,class1,5\n")
    settings = {
        "planner.policy": f"table:{path}" if policy == "table" else policy,
        "data.tile_bytes": 1e5,
        "training.tiles_per_s": 50,
        "training.model_bytes": 1e6,
        "training.objective": "accuracy",
        "training.horizon_s": 5000,
        "training.samples_per_round": 32,
        "training.energy_budget_wh": 2,
    }
    assert compute_final_counts(settings) == [[500, 500]] * 2


def test_negative_gains_only_rank_the_requests():
    settings = {"planner.policy": f"{__name__}:request_with_negative_gains"}
    assert compute_final_counts(settings) == [[500, 500]] * 2
