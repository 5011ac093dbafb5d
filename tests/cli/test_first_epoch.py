"""The first epoch has the first search, and with whitening a round without a step."""

import pytest
from support.commands import QUICK_OPTIONS, run_json_command

import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader

pytestmark = pytest.mark.processes

SLOW_POLICY = """
import time
from orbital_rebalancer.planning.demand import Demand

def compute_demand(context):
    if context.time_s == 0:
        time.sleep(0.5)
    return Demand.from_targets(context.held_counts, context.held_counts)
"""
SEEDED_WHITENING_BUG = """
from orbital_rebalancer.training import server_step

server_step._needs_conditioning = lambda layout, recipe, state: (
    not server_step.get_scalar(state, "round_count")
)
"""


WHITENING_OPTIONS = [
    *QUICK_OPTIONS,
    *(f"--set=training.{key}" for key in ("algorithm=fedavgm", "update_bits=64", "whitening=true")),
    *("--policy=none", "--set=ground.uplink_rate_bps=1e9", "--set=planner.pilot=false"),
]


def run_first_round(directory, options, exit_status):
    run_json_command("run", *options, "--output=whole", cwd=directory)
    horizon_s = orbital.open_run(directory / "whole").rounds["mission_time_s"][0] + 0.01
    options = [*options, f"--set=training.horizon_s={horizon_s}", "--check", "--output=run"]
    return run_json_command("run", *options, cwd=directory, exit_status=exit_status)


def test_check_accepts_a_run_that_ends_after_its_whitening_round(tmp_path):
    summary = run_first_round(tmp_path, WHITENING_OPTIONS, exit_status=3)
    assert (summary["round_count"], summary["verdict"]) == (1, "passed")


def test_check_rejects_the_whitening_of_a_pretrained_model(tmp_path):
    run_json_command("run", *WHITENING_OPTIONS, "--output", tmp_path / "first")
    (tmp_path / "seeded.py").write_text(SLOW_POLICY + SEEDED_WHITENING_BUG)
    options = [*WHITENING_OPTIONS, "--policy=seeded:compute_demand"]
    options += ["--set=training.initial_model=first/model.safetensors"]
    options += ["--set=training.target_accuracy=0.6"]
    assert run_first_round(tmp_path, options, exit_status=1)["round_count"] == 1
    violations = orbital.check(tmp_path / "run").violations
    assert [item["code"] for item in violations] == ["wrong-server-step"]


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_measured_search_is_charged(tmp_path, aggregator):
    (tmp_path / "slow.py").write_text(SLOW_POLICY)
    options = ["--set=planner.planning_s=measured", f"--set=training.aggregator={aggregator}"]
    options += ["--policy=slow:compute_demand", "--output=run", "--check"]
    run_json_command("run", *QUICK_OPTIONS, *options, cwd=tmp_path)
    epoch = next(LogReader(RunDirectory(tmp_path / "run")).read_epochs())
    schedule = epoch.plans[0].schedule
    assert min(schedule.hops["start_s"], default=schedule.deadline_s) >= 0.5
