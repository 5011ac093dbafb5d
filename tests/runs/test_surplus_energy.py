"""A summary divides the energy of a surplus epoch at the mission time."""

import pytest
from cli_runner import run_json_command
from cluster_support import SCENARIO, build_options

from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import read_loads


def test_energy_has_only_the_debits_that_start_before_the_target(tmp_path):
    settings = {"training.aggregator": "orbit", "training.target_accuracy": 0.2}
    options = *build_options(settings | {"planner.policy": "full"}), "--check"
    summary = run_json_command("run", SCENARIO, *options, "--output", tmp_path / "run")
    loads = read_loads(RunDirectory(tmp_path / "run"), Debited, LoadDebited)
    energies_wh = loads["power_w"] * (loads["end_s"] - loads["start_s"]) / 3600
    is_before = loads["start_s"] < summary["mission_time_s"]
    assert energies_wh[~is_before].sum() > 0.01 * energies_wh.sum()
    assert summary["energy_wh"] == pytest.approx(energies_wh[is_before].sum())
    assert summary["energy_after_target_wh"] == pytest.approx(energies_wh[~is_before].sum())
    assert summary["verdict"] == "passed"
