"""A summary divides the energy of transfers and surplus epochs at the mission time."""

import csv
import json
from itertools import combinations

import pytest
from support.commands import run_json_command
from support.launchers import SCENARIO, build_options
from support.table_jobs import RING_JOB, run_scenario

import orbital_rebalancer as orbital
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.fault_history import read_loads

pytestmark = pytest.mark.processes

TRANSFER_SCENARIO = """
constellation.contacts = "contacts.csv"
data = {tiles_per_satellite = 120, tile_size = 8, skew = "shards", tile_bytes = 27e6}
planner = {policy = "full", pilot = false}
[training]
aggregator = "ground"
model = "mlp"
model_bytes = 1e6
samples_per_round = 32
tiles_per_s = 5
flops = 1e12
horizon_s = 20000
target_accuracy = 0.3
"""


@pytest.fixture(scope="module")
def run_path(tmp_path_factory):
    """Six satellites with slow links leave ground reach at 22 s, with tiles to move."""
    directory = tmp_path_factory.mktemp("prepaid")
    rows = ["source,target,start_s,end_s,rate_bps", "gs0,sat0,0,50000,1e9"]
    rows += "gs1,sat6,0,22,2e9", "gs1,sat6,3000,50000,2e9"
    for group, rate_bps in (range(6), 2e9), (range(6, 12), 2e7):
        rows += (f"sat{a},sat{b},0,50000,{rate_bps}" for a, b in combinations(group, 2))
    (directory / "contacts.csv").write_text("\n".join(rows))
    (directory / "scenario.toml").write_text(TRANSFER_SCENARIO)
    run_json_command("run", directory / "scenario.toml", "--check", "--output", directory / "run")
    return directory / "run"


def test_energy_and_margin_omit_hops_after_the_target(run_path):
    summary = json.loads((run_path / "summary.json").read_text())
    loads, time_s = read_loads(RunDirectory(run_path), Debited), summary["mission_time_s"]
    total_wh = loads["power_w"] @ (loads["end_s"] - loads["start_s"]) / 3600
    durations_s = (loads["end_s"].clip(max=time_s) - loads["start_s"]).clip(min=0)
    expected_wh = loads["power_w"] @ durations_s / 3600
    assert expected_wh < 0.9 * total_wh
    assert summary["energy_wh"] == pytest.approx(expected_wh)
    assert summary["energy_after_target_wh"] == pytest.approx(total_wh - expected_wh)
    assert summary["move_energy_wh"] == pytest.approx(summary["transfer_energy_wh"])
    assert 0 < summary["transfer_energy_wh"] < expected_wh
    assert summary["min_reserve_margin_wh"] > summary["logged_reserve_margin_wh"] + 1
    *_, last_row = csv.DictReader((run_path / "rounds.csv").read_text().splitlines())
    assert float(last_row["energy_wh"]) == pytest.approx(expected_wh, rel=1e-4)


@pytest.mark.parametrize("key", ["energy_wh", "min_reserve_margin_wh"])
def test_check_refuses_a_value_that_includes_later_hops(run_path, key):
    text = (path := run_path / "summary.json").read_text()
    summary = json.loads(text)
    values = {
        "energy_wh": summary["energy_wh"] + summary["energy_after_target_wh"],
        "min_reserve_margin_wh": summary["logged_reserve_margin_wh"],
    }
    try:
        path.write_text(json.dumps(summary | {key: values[key], "format_version": 3}))
        assert orbital.check(run_path).verdict == "violated"
    finally:
        path.write_text(text)


def test_reason_of_an_idle_run_names_no_leading_satellite(run_path, tmp_path):
    contacts = (run_path.parent / "contacts.csv").read_text()
    contacts = contacts.replace("gs0,sat0,0,50000", "gs0,sat0,0,22")
    (tmp_path / "contacts.csv").write_text(contacts)
    (tmp_path / "scenario.toml").write_text(TRANSFER_SCENARIO)
    overrides = "training.horizon_s=2000", "training.target_accuracy=0.99"
    scenario = orbital.load_scenario(tmp_path / "scenario.toml", overrides)
    reason = orbital.run(scenario, output=tmp_path / "run").summary["reason"]
    assert "no satellite could exchange the model with the ground" in reason


def test_energy_has_only_the_parts_of_debits_before_the_target(tmp_path):
    """A summary divides the energy of a surplus epoch at the mission time."""
    settings = {"training.aggregator": "orbit", "training.target_accuracy": 0.2}
    options = *build_options(settings | {"planner.policy": "full"}), "--check"
    summary = run_json_command("run", SCENARIO, *options, "--output", tmp_path / "run")
    loads = read_loads(RunDirectory(tmp_path / "run"), Debited, LoadDebited)
    energies_wh = loads["power_w"] * (loads["end_s"] - loads["start_s"]) / 3600
    durations_s = (loads["end_s"].clip(max=summary["mission_time_s"]) - loads["start_s"]).clip(0)
    earlier_wh, total_wh = loads["power_w"] @ durations_s / 3600, energies_wh.sum()
    assert total_wh - earlier_wh > 0.01 * total_wh
    assert energies_wh[loads["start_s"] < summary["mission_time_s"]].sum() > 1.001 * earlier_wh
    assert summary["energy_wh"] == pytest.approx(earlier_wh)
    assert summary["energy_after_target_wh"] == pytest.approx(total_wh - earlier_wh)
    assert summary["verdict"] == "passed"


def test_surplus_rounds_without_planned_energy_count_in_the_summary(tmp_path):
    """The leader trains alone, so only its commits charge anything: the loopback hops."""
    (tmp_path / "scenario.toml").write_text(
        "constellation = {planes = 1, satellites_per_plane = 4, altitude_km = 2000, phasing = 0}\n"
        "links.terminal_count = 0\n"
        "energy.compute_w = 0\n"
        "data = {tiles_per_satellite = 300, skew = 'iid'}\n"
        "training = {target_accuracy = 0.4, aggregator = 'orbit'}\n"
        "planner.pilot = false\n"
    )
    summary = run_json_command("run", "scenario.toml", "--output=run", "--check", cwd=tmp_path)
    assert summary["surplus_round_count"] > 0
    assert summary["verdict"] == "passed"


def test_energy_of_fedbuff_omits_the_training_after_the_target(tmp_path):
    (tmp_path / "overrides.csv").write_text("satellite,tiles_per_s\nsat1,0.1\n")
    settings = RING_JOB | {
        "constellation.overrides": "overrides.csv",
        "training.algorithm": "fedbuff",
        "training.aggregator": "ground",
        "training.same_pass_return": True,
        "training.target_accuracy": 0.3,
    }
    result = run_scenario(tmp_path, settings)
    loads, summary = read_loads(RunDirectory(result.directory), Debited), result.summary
    total_wh = loads["power_w"] @ (loads["end_s"] - loads["start_s"]) / 3600
    durations_s = (loads["end_s"].clip(max=summary["mission_time_s"]) - loads["start_s"]).clip(0)
    expected_wh = loads["power_w"] @ durations_s / 3600
    assert expected_wh < 0.5 * total_wh
    assert summary["energy_wh"] == pytest.approx(expected_wh)
    assert summary["round_energy_wh"] == pytest.approx(expected_wh)
    assert summary["energy_after_target_wh"] == pytest.approx(total_wh - expected_wh)
    assert orbital.check(result).verdict == "passed"
    (result.directory / "summary.json").write_text(json.dumps(summary | {"energy_wh": total_wh}))
    assert orbital.check(result.directory).verdict == "violated"
