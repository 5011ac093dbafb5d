"""Debits that follow the last planned hop and the end of the log."""

import pytest
from support.orbit_jobs import (
    build_mesh_job,
    get_violation_codes,
    list_records,
    run_job,
    write_contacts,
)

from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.records.log import Plan

pytestmark = pytest.mark.simulated


def test_sunlight_counts_until_the_last_parcel(tmp_path):
    rows = ["gs0,sat2,0,15,1e9", "sat2,sat3,3500,3900,1e9", "gs0,sat3,5000,5400,1e9"]
    settings = write_contacts(tmp_path, rows, range(3))
    settings |= {"energy.eclipse_factor": 0, "energy.initial_wh": 52}
    settings |= {"training.energy_budget_wh": 4, "training.horizon_s": 4000}
    cluster = run_job(build_mesh_job(tmp_path, **settings))
    last_load_s = max(item.loads[-1][1] for item in cluster.events if type(item) is LoadDebited)
    assert last_load_s > list_records(cluster, Plan)[-1].schedule.deadline_s + 3000
    assert get_violation_codes(cluster) == set()
