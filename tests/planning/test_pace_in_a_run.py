"""The pace rule in a real job, which is told of no fault."""

import msgspec
from cluster_support import read_epochs

import orbital_rebalancer
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.planning.planner_state import PlannerState

SETTINGS = {
    "data.tiles_per_satellite": 200,
    "planner.pilot": False,
    "planner.policy": "none",
    "training.aggregator": "orbit",
    "training.horizon_s": 1500,
    "training.max_samples_per_round": 32,
    "training.target_accuracy": 0.7,
    "training.tiles_per_s": 5,
}


def test_leader_behind_slow_links_is_replaced_and_the_job_reaches_its_target(tmp_path):
    (path := tmp_path / "faults.csv").write_text(
        "time_s,kind,target,duration_s,factor\n0,slow_link,sat0,9999,0.02"
    )
    scenario = orbital_rebalancer.load_scenario(None, SETTINGS | {"faults.schedule": str(path)})
    summary = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process").summary
    assert (summary["reached_target"], summary["term_count"]) == (True, 1)
    assert check_run(tmp_path / "run").verdict == "passed"
    schedules = [epoch.plans[0].schedule for epoch in read_epochs(tmp_path / "run")]
    first, *_, last = (schedule for schedule in schedules if schedule.recipe)
    assert first.leader == 0
    assert last.leader not in (0, None)
    # Only a review of the pace excludes a leader.
    decision = msgspec.msgpack.decode(last.planner_state, type=PlannerState).decision
    assert decision.path_rules.excluded == (0,)
