"""A small fall of income stops no plan whose battery stays far above its reserve."""

import pytest
from support.table_jobs import ORBIT_JOB, build_mesh, build_pass, run_scenario

pytestmark = pytest.mark.processes


def test_unused_slow_contact_does_not_make_a_small_fall_fail_a_round(tmp_path):
    settings = ORBIT_JOB | {"training.tiles_per_s": 1, "training.objective": "accuracy"}
    settings |= {"training.horizon_s": 150, "energy.initial_wh": 49.5}
    settings |= {"energy.allowance_wh_per_orbit": 56, "energy.eclipse_factor": 1}
    contacts = [*build_mesh(range(4)), build_pass(0, 0), build_pass(1, 2, 29_000, 29_010, (9600,))]
    faults = [(50, "low_income", "all", 100, 0.9)]
    summary = run_scenario(tmp_path, settings, contacts=contacts, faults=faults).summary
    assert summary["min_reserve_margin_wh"] > 0.2
    assert summary["failed_round_count"] == 0 < summary["round_count"]
