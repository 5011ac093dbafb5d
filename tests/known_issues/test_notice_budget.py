"""Open bug: the ground raises a lease's limit so far that it cannot pay for the notice."""

import pytest
from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_mesh_job, list_records
from protocol.orbit.test_failed_leaders import run_planned_job, write_rows

from orbital_rebalancer.records.log import Finish

KNOWN_ISSUE = mark_known_issue("notices keep 1% of the budget, whatever one of them costs")


@pytest.mark.parametrize("uplink_bps", [1e6, pytest.param(1e4, marks=KNOWN_ISSUE)])
def test_job_that_exhausts_its_budget_ends_before_the_horizon(tmp_path, uplink_bps):
    rows = [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)]
    rows += [f"gs0,sat0,0,9000,{uplink_bps},1e9"]
    settings = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    settings |= {"training.energy_budget_wh": 1, "training.horizon_s": 600, "energy.compute_w": 5}
    with guard_setup():
        cluster = run_planned_job(build_mesh_job(tmp_path, **settings))
    assert list_records(cluster, Finish)[-1].status == "infeasible"
