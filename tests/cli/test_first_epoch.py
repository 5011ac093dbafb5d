"""The first epoch has the first search, and with whitening a round without a step."""

import pytest
from cli_runner import QUICK_OPTIONS, run_json_command

import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.log_reader import LogReader

SLOW_POLICY = """
import time
from orbital_rebalancer.planning.demand import Demand

def compute_demand(context):
    if context.time_s == 0:
        time.sleep(0.5)
    return Demand.from_targets(context.held_counts, context.held_counts)
"""


def test_check_accepts_a_run_that_ends_after_its_whitening_round(tmp_path):
    keys = ["algorithm=fedavgm", "update_bits=64", "whitening=true"]
    options = [*QUICK_OPTIONS, "--policy=none", *(f"--set=training.{key}" for key in keys)]
    options += ["--set=ground.uplink_rate_bps=1e9", "--set=planner.pilot=false"]
    run_json_command("run", *options, "--output", tmp_path / "whole")
    horizon_s = orbital.open_run(tmp_path / "whole").rounds["mission_time_s"][0] + 0.01
    options += [f"--set=training.horizon_s={horizon_s}", "--check"]
    summary = run_json_command("run", *options, "--output", tmp_path / "run", exit_status=3)
    assert (summary["round_count"], summary["verdict"]) == (1, "passed")


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_measured_search_is_charged(tmp_path, aggregator):
    (tmp_path / "slow.py").write_text(SLOW_POLICY)
    options = ["--set=planner.planning_s=measured", f"--set=training.aggregator={aggregator}"]
    options += ["--policy=slow:compute_demand", "--output=run", "--check"]
    run_json_command("run", *QUICK_OPTIONS, *options, cwd=tmp_path)
    epoch = next(LogReader(RunDirectory(tmp_path / "run")).read_epochs())
    schedule = epoch.plans[0].schedule
    assert min(schedule.hops["start_s"], default=schedule.deadline_s) >= 0.5
