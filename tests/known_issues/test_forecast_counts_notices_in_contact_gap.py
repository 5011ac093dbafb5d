"""Open bug: the energy forecast counts notices while the leader has no downlink."""

import pytest
from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_mesh_job
from protocol.orbit.test_energy_forecast import sum_debits_wh
from protocol.orbit.test_failed_leaders import run_planned_job, write_rows

from orbital_rebalancer.planning.forecast import forecast_run


@mark_known_issue("each heartbeat interval of a gap is priced as a notice on the next pass")
def test_forecast_counts_no_notices_during_a_contact_gap(tmp_path):
    rows = [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)]
    rows += ["gs0,sat0,0,10,1e9,1e9", "gs1,sat0,300,330,1e3,1e9", "gs0,sat0,330,9000,1e9,1e9"]
    settings = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    settings |= {"energy.compute_w": 1, "training.model_bytes": 1e6, "training.horizon_s": 400}
    with guard_setup():
        job = build_mesh_job(tmp_path, **settings)
        debited_wh = sum_debits_wh(run_planned_job(job))
    assert forecast_run(job.planner).energy_wh == pytest.approx(debited_wh, rel=0.25)
