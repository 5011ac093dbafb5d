"""A job ends or reaches its target, even if one renewal costs much of the energy budget."""

from itertools import combinations

import pytest
from support.orbit_jobs import build_mesh_job, list_records, run_job
from support.orbit_scripts import run_planned_job, write_rows

import orbital_rebalancer as orbital
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

ROUND_WH = 0.062
SLOW_UPLINK_ROWS = ["gs0,sat0,0,50000,3e3,1e9,0"]
SCENARIO = """
constellation.contacts = "contacts.csv"
data = { tiles_per_satellite = 300, tile_size = 8, skew = "iid" }
energy.compute_w = 5
planner = { policy = "none", pilot = false }
training.aggregator = "orbit"
training.model = "mlp"
training.model_bytes = 1e6
training.tiles_per_s = 5
training.samples_per_round = 64
training.horizon_s = 1500
"""


def run_scenario(directory, station_rows, fault_row, budget_wh, target_accuracy):
    """Run four connected satellites as processes, and return the summary."""
    rows = ["source,target,start_s,end_s,rate_bps,reverse_rate_bps,light_s"]
    rows += [f"sat{a},sat{b},0,50000,2e9,2e9,0" for a, b in combinations(range(4), 2)]
    (directory / "contacts.csv").write_text("\n".join(rows + station_rows))
    text = f"{SCENARIO}training.energy_budget_wh = {budget_wh}\n"
    text += f"training.target_accuracy = {target_accuracy}\n"
    if fault_row:
        (directory / "faults.csv").write_text(f"time_s,kind,target,duration_s\n{fault_row}\n")
        text += 'faults.schedule = "faults.csv"\n'
    (directory / "scenario.toml").write_text(text)
    scenario = orbital.load_scenario(directory / "scenario.toml")
    return orbital.run(scenario, output=directory / "run").summary


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("uplink_bps", "budget_wh"),
    [(1e6, 1), (1e4, 1), (3e3, 1), pytest.param(3e3, 0.22, id="no_renewal_after_grant")],
)
def test_job_that_exhausts_its_budget_ends_before_the_horizon(tmp_path, uplink_bps, budget_wh):
    rows = [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)]
    rows += [f"gs0,sat0,0,9000,{uplink_bps},1e9"]
    settings = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    settings |= {"training.energy_budget_wh": budget_wh, "training.horizon_s": 600}
    cluster = run_planned_job(build_mesh_job(tmp_path, **settings, **{"energy.compute_w": 5}))
    finish = list_records(cluster, Finish)[-1]
    assert finish.status == "infeasible"
    assert "training.energy_budget_wh" in finish.reason
    assert cluster.leader.committed.spent_wh > 0.98 * budget_wh - ROUND_WH
    assert sum_debited_wh(cluster.events) <= budget_wh


@pytest.mark.processes
def test_unaffordable_probe_does_not_revoke_the_lease(tmp_path):
    fault_row = "92,link_drop,gs0;sat0,9"
    summary = run_scenario(
        tmp_path, SLOW_UPLINK_ROWS, fault_row, budget_wh=1.2, target_accuracy=0.33
    )
    assert summary["reached_target"]


@pytest.mark.processes
@pytest.mark.parametrize(
    "station_rows",
    [
        pytest.param(["gs0,sat0,0,130,1e6,1e9,0", "gs1,sat0,130,50000,2e3,1e9,0"], id="slower"),
        pytest.param(["gs0,sat0,0,30,1e6,1e9,0", "sat0,gs1,30,50000,1e9,0,0"], id="ended"),
    ],
)
def test_leader_spends_the_budget_after_the_uplink_slows_or_ends(tmp_path, station_rows):
    summary = run_scenario(tmp_path, station_rows, None, budget_wh=1, target_accuracy=0.9)
    assert summary["outcome"] == "infeasible"
    assert "training.energy_budget_wh" in summary["reason"]
    assert 0.85 < summary["energy_wh"] <= 1


@pytest.mark.simulated
def test_leader_spends_the_budget_without_any_renewal(tmp_path):
    rows = [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)]
    rows += ["gs0,sat0,0,20,1e9,0", "sat0,gs0,25,9000,1e9,0"]
    settings = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    settings |= {"training.energy_budget_wh": 1, "training.horizon_s": 600}
    cluster = run_job(build_mesh_job(tmp_path, **settings, **{"energy.compute_w": 5}))
    assert list_records(cluster, Finish)[-1].status == "infeasible"
    assert 0.85 < sum_debited_wh(cluster.events) <= 1


@pytest.mark.processes
def test_costly_renewals_and_a_link_drop_leave_the_energy_for_the_target(tmp_path):
    fault_row = "70,link_drop,gs0;sat0,9"
    summary = run_scenario(tmp_path, SLOW_UPLINK_ROWS, fault_row, budget_wh=1, target_accuracy=0.4)
    assert summary["reached_target"]
    assert summary["energy_wh"] + summary["energy_after_target_wh"] <= 1


@pytest.mark.processes
def test_lost_leader_without_energy_for_a_probe_ends_the_job(tmp_path):
    rows = [f"gs0,sat{index},0,50000,1e3,1e9,0" for index in (0, 1)]
    fault_row = "85,crash,leader,9000"
    summary = run_scenario(tmp_path, rows, fault_row, budget_wh=1, target_accuracy=0.9)
    assert summary["outcome"] == "infeasible"
    assert "training.energy_budget_wh = 1 is exhausted" in summary["reason"]


@pytest.mark.processes
def test_probe_waits_for_the_end_of_a_brief_slow_uplink(tmp_path):
    passes = "gs0,sat{},0,15,1e6", "gs1,sat{},15,60,300", "gs0,sat{},100,50000,1e6"
    rows = [f"{row.format(index)},1e9,0" for row in passes for index in range(4)]
    fault_row = "40,wipe_disk,leader,1"
    summary = run_scenario(tmp_path, rows, fault_row, budget_wh=1, target_accuracy=0.4)
    assert summary["reached_target"]
