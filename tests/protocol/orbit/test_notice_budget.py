"""A leader learns its highest limit, even if one notice costs much of the energy budget."""

import pytest
from orbit_support import build_mesh_job, list_records
from protocol.orbit.test_failed_leaders import run_planned_job, write_rows

from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.simulation.budget_simulator import sum_debited_wh

ROUND_WH = 0.062


@pytest.mark.parametrize(
    ("uplink_bps", "budget_wh"),
    [(1e6, 1), (1e4, 1), (3e3, 1), pytest.param(3e3, 0.22, id="no_notice_after_grant")],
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
