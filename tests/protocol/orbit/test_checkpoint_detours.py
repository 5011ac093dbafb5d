"""Under a budget, checkpoints take a detour around a failed link."""

import pytest
from orbit_support import (
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_version_times_s,
    run_job,
)
from protocol.orbit.test_failed_leaders import write_rows

from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

BUDGET_WH = 10


@pytest.mark.parametrize("sender", [0, 1], ids=["leader", "relay"])
def test_versions_arrive_while_the_fastest_route_has_a_failed_link(tmp_path, sender):
    rows = ["sat0,sat1,0,9000,1e9", f"sat{sender},sat2,0,9000,2e9", f"sat{sender},sat3,0,9000,1e9"]
    rows += ["sat2,sat3,0,9000,1e9", "gs0,sat2,0,9000,1e9", "gs1,sat3,0,9000,1e9"]
    settings = write_rows(tmp_path, rows) | {
        "planner.policy": "none",
        "training.energy_budget_wh": BUDGET_WH,
        "training.model_bytes": 1e8,
        "training.target_accuracy": 0.99,
    }
    faults = [build_fault("link_drop", (sender, 2), 15, 9000)]
    cluster = run_job(build_mesh_job(tmp_path, **settings), faults)
    assert sum(time_s > 30 for time_s in list_version_times_s(cluster)) >= 6
    assert sum_debited_wh(cluster.events) <= BUDGET_WH
    assert get_violation_codes(cluster) == set()
