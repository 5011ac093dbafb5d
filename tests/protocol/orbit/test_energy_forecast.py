"""The forecast's energy against the debits of the protocol."""

import pytest
from orbit_support import build_mesh_job, write_contacts
from protocol.orbit.test_failed_leaders import run_planned_job

from orbital_rebalancer.planning.forecast import forecast_run
from orbital_rebalancer.records.history import Debited, LoadDebited


def test_forecast_includes_the_checkpoints_of_a_slow_downlink(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat0,0,9000,2e6"])
    settings |= {"training.tiles_per_s": 4, "energy.compute_w": 2}
    job = build_mesh_job(tmp_path, **settings)
    forecast, cluster = forecast_run(job.planner), run_planned_job(job)
    events = [event for event in cluster.events if isinstance(event, Debited | LoadDebited)]
    loads = [load for event in events for load in event.loads]
    debited_wh = sum((end_s - start_s) * power_w for start_s, end_s, power_w in loads) / 3600
    assert forecast.energy_wh == pytest.approx(debited_wh, rel=0.25)
