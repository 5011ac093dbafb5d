"""The forecast's energy against the debits of the protocol."""

from dataclasses import replace

import pytest
from support.orbit_jobs import build_mesh_job, write_contacts
from support.orbit_scripts import run_planned_job, write_rows

from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.scheduling import standbys
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.simulation.jobs import build_planner

pytestmark = pytest.mark.simulated


def sum_debits_wh(cluster):
    events = [event for event in cluster.events if isinstance(event, Debited | LoadDebited)]
    loads = [load for event in events for load in event.loads]
    return sum((end_s - start_s) * power_w for start_s, end_s, power_w in loads) / 3600


def build_slow_uplink_job(directory, is_pretrained, uplink_bps):
    rows = [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)]
    rows += [f"gs0,sat0,0,9000,{uplink_bps},1e9"]
    path = directory / "slow_uplink.csv"
    path.write_text("\n".join(["source,target,start_s,end_s,rate_bps,reverse_rate_bps", *rows]))
    job = build_mesh_job(directory, **{"constellation.contacts": str(path), "energy.compute_w": 2})
    job.trainer.model.layout = replace(job.trainer.model.layout, is_pretrained=is_pretrained)
    planner = build_planner(job.scenario, job.world, job.dataset, job.initial_counts, job.trainer)
    return replace(job, planner=planner)


def test_forecast_includes_the_checkpoints_of_a_slow_downlink(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat0,0,9000,2e6"])
    settings |= {"training.tiles_per_s": 4, "energy.compute_w": 2}
    job = build_mesh_job(tmp_path, **settings)
    forecast, debited_wh = forecast_run(job.planner), sum_debits_wh(run_planned_job(job))
    assert forecast.energy_wh == pytest.approx(debited_wh, rel=0.25)


@pytest.mark.parametrize(
    ("is_pretrained", "uplink_bps"), [(True, 2e6), (False, 4e3)], ids=["weights", "renewals"]
)
def test_forecast_includes_the_uplinks_of_a_lease(tmp_path, is_pretrained, uplink_bps):
    job = build_slow_uplink_job(tmp_path, is_pretrained, uplink_bps)
    debited_wh = sum_debits_wh(run_planned_job(job))
    assert forecast_run(job.planner).energy_wh == pytest.approx(debited_wh, rel=0.25)


def test_forecast_prices_each_renewal_on_the_uplink_of_its_time(tmp_path):
    rows = [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)]
    rows += ["gs0,sat0,0,20,3e3,1e9", "gs1,sat0,20,9000,1e9,1e9"]
    settings = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    settings |= {"energy.compute_w": 2, "training.model_bytes": 1e6}
    job = build_mesh_job(tmp_path, **settings)
    debited_wh = sum_debits_wh(run_planned_job(job))
    assert forecast_run(job.planner).energy_wh == pytest.approx(debited_wh, rel=0.25)


FIRST_PASS_ROW = "gs0,sat0,0,10,1e9,1e9"
GROUND_ROWS = {
    "queued_renewals": [FIRST_PASS_ROW, "gs1,sat0,300,330,1e3,1e9", "gs0,sat0,330,9000,1e9,1e9"],
    "uplink_only": [FIRST_PASS_ROW, "gs1,sat0,10,300,2e3,0", "gs0,sat0,300,9000,1e9,1e9"],
    "pass_after_horizon": [FIRST_PASS_ROW, "gs1,sat0,1000,9000,1e3,1e9"],
    "slow_pass_after_gap": [FIRST_PASS_ROW, "gs1,sat0,200,9000,2e3,1e9"],
    "short_passes": [f"gs0,sat0,{start_s},{start_s + 12},4e3,1e9" for start_s in range(0, 900, 25)],
}


@pytest.mark.parametrize("case_name", GROUND_ROWS)
def test_forecast_matches_the_debits_across_contact_gaps(tmp_path, case_name):
    rows = [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)] + GROUND_ROWS[case_name]
    settings = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    settings |= {"energy.compute_w": 1, "training.model_bytes": 1e6, "training.horizon_s": 400}
    job = build_mesh_job(tmp_path, **settings)
    debited_wh = sum_debits_wh(run_planned_job(job))
    assert forecast_run(job.planner).energy_wh == pytest.approx(debited_wh, rel=0.25)


def test_forecast_includes_the_sums_and_steps_of_the_standbys(tmp_path, monkeypatch):
    def choose_standbys(world, snapshot, deadline_s, can_afford):
        return tuple(satellite for satellite in range(4) if satellite != snapshot.leader)[:2]

    monkeypatch.setattr(standbys, "choose_standbys", choose_standbys)
    settings = {"training.flops": 5e7, "training.horizon_s": 400, "planner.policy": "none"}
    job = build_mesh_job(tmp_path, **settings)
    debited_wh = sum_debits_wh(run_planned_job(job))
    assert forecast_run(job.planner).energy_wh == pytest.approx(debited_wh, rel=0.1)
