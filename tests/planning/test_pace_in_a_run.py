"""The pace rule in a real job, which is told of no fault."""

from itertools import groupby

from cluster_support import read_epochs

import orbital_rebalancer
from orbital_rebalancer.checker.check import check_run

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


def test_ground_that_falls_behind_its_forecast_grants_one_lease(tmp_path):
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
