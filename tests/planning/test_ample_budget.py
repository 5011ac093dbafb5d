"""An energy budget far above a job's need changes none of its plans."""

from itertools import count

import numpy as np
import pytest
from support.fedbuff_jobs import BUDGETED_MOVES
from support.orbit_jobs import list_records, wrap_function
from support.table_jobs import run_scenario

from orbital_rebalancer.planning.fedbuff.planner import FedBuffPlanner
from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.fedbuff_simulator import COMMON_OVERRIDES
from orbital_rebalancer.simulation.jobs import build_custom_job

BUDGET_RATIO = 100
SEED_COUNT = 8


def generate_settings(seed):
    """Even seeds have a target, and odd ones a fixed duration."""
    rng = np.random.default_rng(seed)
    choices = {
        "constellation.satellites_per_plane": [2, 3],
        "data.skew": ["dirichlet", "shards"],
        "data.tile_bytes": [1e4, 2e6],
        "planner.policy": ["none", "full", "planned"],
        "training.aggregator": ["ground", "orbit", "auto"],
        "training.algorithm": ["auto", "fedavg", "fedavgm"],
        "training.min_participation": ["auto", "auto", 0.5],
        "training.samples_per_round": ["auto", "auto", 32],
        "training.tiles_per_s": [4, 16],
        "training.horizon_s": [60, 120],
    }
    settings = {key: values[rng.integers(len(values))] for key, values in choices.items()}
    settings |= {"seed": seed, "planner.pilot": False, "training.target_accuracy": 0.6}
    return settings | ({"training.objective": "accuracy"} if seed % 2 else {})


def run_job(settings):
    """Return the schedules and the spent energy. The accuracy rises with each version."""
    job, versions = build_custom_job(settings), count()
    cluster = InProcessCluster(
        job,
        read_clock_s=lambda: 0.0,
        evaluate=lambda _: np.full(job.dataset.spec.class_count, 1 - 6 / (next(versions) + 7)),
    )
    while cluster.run_step():
        pass
    schedules = [plan.schedule for plan in list_records(cluster, Plan)]
    assert cluster.leader.committed.round_count
    return schedules, cluster.leader.committed.spent_wh


def describe_work(schedule):
    transfers = schedule.transfers[["source", "target", "class_index", "tile_count"]]
    return schedule.leader, schedule.recipe, schedule.sample_counts.tolist(), transfers.tolist()


@pytest.mark.simulated
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_a_budget_of_100_times_the_need_gives_the_same_plans_as_none(seed):
    settings = generate_settings(seed)
    expected, need_wh = run_job(settings)
    actual, spent_wh = run_job(settings | {"training.energy_budget_wh": BUDGET_RATIO * need_wh})
    assert list(map(describe_work, actual)) == list(map(describe_work, expected))
    # The messages of a lease state the budget, which adds a few bytes to them.
    assert spent_wh == pytest.approx(need_wh, rel=1e-6)
    deadlines_s = [schedule.deadline_s for schedule in expected]
    assert [schedule.deadline_s for schedule in actual] == pytest.approx(deadlines_s, abs=1e-3)


@pytest.mark.simulated
def test_fedbuff_shrinks_a_move_and_trains_until_its_horizon():
    settings = COMMON_OVERRIDES | {"training.objective": "accuracy", "training.horizon_s": 300}
    settings |= {"data.skew": "shards", "data.tile_bytes": 5e8}
    _, training_wh = run_job(settings | {"planner.policy": "none"})
    settings |= {"planner.policy": "full"}
    expected, need_wh = run_job(settings)
    for ratio in (BUDGET_RATIO, 1.1):
        ample, _ = run_job(settings | {"training.energy_budget_wh": ratio * need_wh})
        assert list(map(describe_work, ample)) == list(map(describe_work, expected))
    budget_wh = 1.5 * training_wh
    assert need_wh > budget_wh
    limited, _ = run_job(settings | {"training.energy_budget_wh": budget_wh})
    assert any(len(schedule.transfers) for schedule in limited)
    assert limited[-1].deadline_s > 0.9 * settings["training.horizon_s"]


@pytest.mark.processes
def test_fedbuff_with_a_target_keeps_energy_for_its_training(tmp_path):
    """The moves alone would take 7.9 Wh."""
    summary = run_scenario(tmp_path, BUDGETED_MOVES | {"training.energy_budget_wh": 8}).summary
    assert summary["reached_target"]
    assert summary["moved_tile_count"] > 0


@pytest.mark.processes
def test_fedbuff_with_a_target_makes_all_moves_within_half_of_its_budget(tmp_path):
    expected = run_scenario(tmp_path / "without", BUDGETED_MOVES).summary
    assert expected["reached_target"]
    budget = {"training.energy_budget_wh": 1.5 * expected["energy_wh"]}
    summary = run_scenario(tmp_path / "with", BUDGETED_MOVES | budget).summary
    for key in "moved_tile_count", "mission_time_s", "energy_wh", "test_accuracy":
        assert summary[key] == expected[key]


def test_fedbuff_forecasts_no_further_than_its_budget_lasts(monkeypatch):
    settings = COMMON_OVERRIDES | {"training.objective": "accuracy", "planner.policy": "full"}
    settings |= {"data.skew": "shards", "data.tile_bytes": 5e8, "training.energy_budget_wh": 5}
    job, spent_wh = build_custom_job(settings), []

    @wrap_function(monkeypatch, FedBuffPlanner, "schedule_epoch")
    def schedule_epoch(original, planner, snapshot):
        spent_wh.append(snapshot.spent_wh)
        assert snapshot.spent_wh <= 5
        return original(planner, snapshot)

    job.planner.schedule_epoch(build_initial_snapshot(job.world, job.planner.initial_counts))
    assert len(spent_wh) > 1


@pytest.mark.simulated
def test_fedbuff_goes_on_although_a_slow_training_exceeds_the_budget(tmp_path):
    (path := tmp_path / "overrides.csv").write_text("satellite,tiles_per_s\nsat3,0.02\n")
    settings = COMMON_OVERRIDES | {"constellation.overrides": str(path), "training.horizon_s": 100}
    settings |= {"training.objective": "accuracy", "training.energy_budget_wh": 5}
    schedules, spent_wh = run_job(settings)
    assert schedules[-1].deadline_s > 90 and spent_wh <= 5


@pytest.mark.simulated
def test_fedbuff_keeps_energy_to_return_the_updates_of_shortened_trainings():
    settings = COMMON_OVERRIDES | {"training.objective": "accuracy", "training.horizon_s": 2000}
    settings |= {"ground.rate_bps": 1e8, "training.samples_per_round": 40}
    settings |= {"ground.uplink_rate_bps": 1e9}
    schedules, _ = run_job(settings | {"training.batch_size": 1, "training.energy_budget_wh": 0.8})
    assert sum(len(item.exchange.list_completed_updates()) for item in schedules) >= 3
