"""A run keeps its decision while it follows the roll-out, and corrects it otherwise."""

from itertools import groupby

import numpy as np
import pytest
from msgspec.structs import replace
from support.launchers import read_epochs
from support.scheduling_worlds import (
    build_planner,
    build_table_world,
    build_walker_case,
    connect_pairs,
)
from support.search_cases import AUTO

import orbital_rebalancer
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner_state import decode_state

SHAMPOO = AUTO | {"training.algorithm": "shampoo", "ground.round_overhead_s": 5}
SETTINGS = {
    "data.tiles_per_satellite": 200,
    "ground.uplink_rate_bps": 1e8,
    "ground.round_overhead_s": 0.01,
    "planner.pilot": False,
    "planner.policy": "none",
    "training.aggregator": "auto",
    "training.flops": 1e10,
    "training.horizon_s": 3000,
    "training.max_samples_per_round": 32,
    "training.target_accuracy": 0.7,
    "training.tiles_per_s": 5,
}


def run_job(case, is_round_lost=lambda snapshot: False, max_epoch_count=150):
    """Return the snapshots until the predicted target. A lost round commits nothing."""
    planner = build_planner(*case)
    snapshots = [planner.build_initial_snapshot()]
    while planner.restore_state(last := snapshots[-1]).progress.progress < 1:
        assert len(snapshots) < max_epoch_count
        snapshot = advance_snapshot(last, planner.schedule_epoch(last), planner.world)
        round_count = last.round_count if is_round_lost(last) else snapshot.round_count
        snapshots.append(replace(snapshot, round_count=round_count))
    return snapshots


def list_search_times(snapshots):
    return sorted({decode_state(snapshot).decision.search_s for snapshot in snapshots[1:]})


def test_job_that_keeps_its_pace_searches_once():
    assert list_search_times(run_job(build_walker_case(SHAMPOO))) == [0]


def test_foreseen_wait_for_a_class_prompts_no_search():
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(0, 1)], 300)
    case = build_table_world(2, contacts, SHAMPOO | {"training.tiles_per_s": 20})
    snapshots = run_job((*case, np.repeat(5000 * np.eye(2, dtype=int), 5, 1)), max_epoch_count=600)
    assert snapshots[-1].time_s > 300
    assert not [time_s for time_s in list_search_times(snapshots) if 0 < time_s < 300]


def test_leader_whose_rounds_fail_transfers_leadership_to_another_satellite():
    case = build_walker_case(SHAMPOO | {"training.aggregator": "orbit"})
    first = run_job(case)[1].leader
    snapshots = run_job(case, lambda snapshot: snapshot.leader == first)
    assert snapshots[-1].leader not in (first, None)


def test_lease_ends_if_the_rounds_of_every_leader_in_orbit_fail():
    snapshots = run_job(
        build_walker_case(SHAMPOO), lambda snapshot: snapshot.leader is not None, 400
    )
    assert snapshots[1].leader is not None
    assert snapshots[-1].leader is None


def test_ground_grants_a_lease_if_its_own_rounds_fail():
    overrides = {"ground.round_overhead_s": 0.5, "training.flops": 1e10}
    case = build_walker_case(SHAMPOO | overrides)
    snapshots = run_job(case, lambda snapshot: snapshot.leader is None, 400)
    assert snapshots[1].leader is None
    assert snapshots[-1].leader is not None


@pytest.mark.processes
def test_ground_that_falls_behind_its_forecast_grants_one_lease(tmp_path):
    """The pace rule in a real job, which is told of no fault."""
    rows = [f"0,slow_link,gs{index},9999,0.01" for index in range(8)]
    (path := tmp_path / "faults.csv").write_text(
        "\n".join(["time_s,kind,target,duration_s,factor", *rows])
    )
    scenario = orbital_rebalancer.load_scenario(None, SETTINGS | {"faults.schedule": str(path)})
    summary = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process").summary
    assert summary["reached_target"]
    assert check_run(tmp_path / "run").verdict == "passed"
    schedules = (epoch.plans[0].schedule for epoch in read_epochs(tmp_path / "run"))
    is_in_orbit = [schedule.leader is not None for schedule in schedules if schedule.recipe]
    assert [key for key, _ in groupby(is_in_orbit)] == [False, True]
