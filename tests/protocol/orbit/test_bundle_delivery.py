"""Leases and checkpoints take a route that works, and use a relay or link that has recovered."""

import pytest
from support.table_jobs import (
    ORBIT_JOB,
    SMALL_JOB,
    build_crosslink,
    build_mesh,
    build_pass,
    run_scenario,
)

pytestmark = pytest.mark.processes

MESH = build_mesh(range(6))
TWO_STATIONS = [*MESH, build_pass(0, 1), build_pass(1, 4)]
LATE_PASSES = [build_pass(0, 6, 6000, 6600), build_pass(0, 0, 12_000, 12_600)]


def has_reached_target_by(horizon_s, directory, contacts, fault):
    settings = ORBIT_JOB | {"training.horizon_s": horizon_s}
    return run_scenario(directory, settings, contacts=contacts, faults=[fault]).reached_target


def test_checkpoints_use_a_relay_that_has_recovered(tmp_path):
    contacts = [*MESH, build_pass(0, 0, 0, 10), *LATE_PASSES, build_crosslink(0, 6, 241, 249)]
    contacts += [build_crosslink(6, 7, 300, 900), build_pass(1, 7, 280, 900)]
    assert has_reached_target_by(900, tmp_path, contacts, (299, "crash", "sat7", 3))


def test_lease_uses_a_pass_after_a_brief_link_drop(tmp_path):
    passes = [build_pass(0, 0, start_s, start_s + 600) for start_s in range(5000, 24_000, 6000)]
    assert has_reached_target_by(5600, tmp_path, MESH + passes, (4999, "link_drop", "gs0;sat0", 2))


def test_lease_avoids_a_link_without_carrier(tmp_path):
    settings, faults = ORBIT_JOB | {"training.horizon_s": 6000}, [(0, "slow_link", "gs0", 3e4, 0)]
    assert run_scenario(tmp_path, settings, contacts=TWO_STATIONS, faults=faults).reached_target


def test_checkpoints_avoid_a_slow_station(tmp_path):
    settings = ORBIT_JOB | {"training.horizon_s": 1400}  # 13 times the time with gs0 down
    faults = [(25, "slow_link", "gs0", 30_000, 0.005)]
    assert run_scenario(tmp_path, settings, contacts=TWO_STATIONS, faults=faults).reached_target


def test_checkpoints_avoid_a_relay_with_low_income(tmp_path):
    """A checkpoint takes over 30 s on one downlink, so it is cut into two parcels."""
    contacts = [*MESH, build_pass(0, 3, rates_bps=[4e6]), build_pass(1, 4, rates_bps=[4e6])]
    settings = ORBIT_JOB | {
        "energy.initial_wh": 49.5,
        "energy.eclipse_factor": 1,
        "training.tiles_per_s": 0.2,
        "training.target_accuracy": 0.72,
        "training.horizon_s": 2500,
    }
    faults = [(25, "low_income", "sat3", 30_000, 0.17)]  # 10.25 W for an idle load of 10 W
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


def test_relay_keeps_the_checkpoints_whose_entries_no_later_one_has(tmp_path):
    """The entries between two passes are larger than a checkpoint. No report uses the dead link."""
    contacts = [*build_mesh(range(4)), build_pass(0, 0, 0, 10)]
    contacts += [build_pass(0, 3, start_s, start_s + 15) for start_s in range(300, 3000, 300)]
    settings = SMALL_JOB | {
        "constellation.period_s": 5700,
        "data.skew": "iid",
        "data.tiles_per_satellite": 100,
        "planner.policy": "none",
        "training.aggregator": "orbit",
        "training.model_bytes": 1e5,
        "training.samples_per_round": 32,
        "training.tiles_per_s": 3,
        "training.target_accuracy": 0.45,
        "training.horizon_s": 400,
    }
    faults = [(20, "link_drop", "sat0;sat2", 3000)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target
