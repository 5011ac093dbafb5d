"""A leader in orbit whose own links have become slow transfers its leadership."""

import pytest
from support.launchers import read_epochs

import orbital_rebalancer

pytestmark = pytest.mark.processes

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


def test_leader_behind_slow_links_is_replaced(tmp_path):
    (path := tmp_path / "faults.csv").write_text(
        "time_s,kind,target,duration_s,factor\n0,slow_link,sat0,9999,0.02"
    )
    scenario = orbital_rebalancer.load_scenario(None, SETTINGS | {"faults.schedule": str(path)})
    summary = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process").summary
    schedules = [epoch.plans[0].schedule for epoch in read_epochs(tmp_path / "run")]
    first, *_, last = (schedule for schedule in schedules if schedule.recipe)
    assert summary["reached_target"]
    assert first.leader == 0
    assert last.leader not in (0, None)
