"""Open bugs that leave a healthy group of satellites without a leader."""

import pytest
from support.known_issues import mark_known_issue
from support.table_jobs import ORBIT_JOB, build_mesh, build_pass, run_scenario

pytestmark = pytest.mark.processes


@mark_known_issue("the ground sends no rescuer until a satellite has accepted its probe")
def test_rescuer_is_sent_if_only_the_crashed_leader_could_accept_a_probe(tmp_path):
    contacts = [*build_mesh(range(5)), build_pass(0, 0), *build_mesh(range(5, 9)), build_pass(1, 5)]
    settings = ORBIT_JOB | {"training.horizon_s": 30_000}  # A lease lasts four orbits.
    faults = [(30, "crash", "sat0", 45_000)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@mark_known_issue("a rescuer gives up its lease for a larger group that has no pass for hours")
def test_rescuer_under_a_station_keeps_its_lease(tmp_path):
    contacts = [*build_mesh(range(4)), build_pass(0, 0), build_pass(1, 1)]
    contacts += [*build_mesh(range(4, 9)), build_pass(0, 4, 6000)]
    settings = ORBIT_JOB | {"training.horizon_s": 4000, "training.target_accuracy": 0.8}
    faults = [(30, "crash", "leader", 300)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@mark_known_issue("a relay without crosslinks takes each lease that is addressed to the others")
def test_isolated_relay_does_not_take_every_lease(tmp_path):
    contacts = [*build_mesh(range(6)), build_pass(0, 1), build_pass(1, 4)]
    settings = ORBIT_JOB | {"training.horizon_s": 1000, "training.target_accuracy": 0.6}
    settings |= {"data.skew": "shards", "data.classes_per_satellite": 4, "data.tile_bytes": 1e6}
    faults = [(0, "partition", "gs0;sat1", 30_000)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target
