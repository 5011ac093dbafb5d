"""A small fall of income stops no plan whose battery stays above its reserve."""

import pytest
from support.table_jobs import SMALL_JOB, build_mesh, build_pass, run_scenario

pytestmark = pytest.mark.processes

SETTINGS = SMALL_JOB | {
    "data.tiles_per_satellite": 100,
    "data.skew": "iid",
    "training.model_bytes": 1e6,
    "training.aggregator": "orbit",
    "training.samples_per_round": 32,
    "training.objective": "accuracy",
    "training.tiles_per_s": 1,
    "training.horizon_s": 300,
    "planner.policy": "none",
    "energy.initial_wh": 49.5,
    "energy.allowance_wh_per_orbit": 56,
    "energy.eclipse_factor": 1,
}


def test_unused_slow_contact_does_not_make_a_small_fall_fail_a_round(tmp_path):
    contacts = [*build_mesh(range(4)), build_pass(0, 0, 0, 5), build_pass(0, 3, 5)]
    contacts.append(build_pass(1, 2, 29_000, 29_010, (9600,)))
    faults = [(50, "low_income", "all", 100, 0.9)]
    summary = run_scenario(tmp_path, SETTINGS, contacts=contacts, faults=faults).summary
    assert summary["failed_round_count"] == 0 < summary["round_count"]
