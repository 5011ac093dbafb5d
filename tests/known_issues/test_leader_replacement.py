"""Open bugs that leave a healthy group of satellites without a leader."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.table_jobs import ORBIT_JOB, build_crosslink, build_mesh, build_pass, run_scenario

pytestmark = pytest.mark.processes


@mark_known_issue("the ground sends no rescuer until a satellite has accepted its probe")
def test_rescuer_is_sent_if_only_the_crashed_leader_could_accept_a_probe(tmp_path):
    contacts = [*build_mesh(range(5)), build_pass(0, 0), *build_mesh(range(5, 9)), build_pass(1, 5)]
    settings = ORBIT_JOB | {"training.horizon_s": 30_000}  # A lease lasts four orbits.
    faults = [(30, "crash", "sat0", 45_000)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@mark_known_issue("after a handover, the ground keeps the deadline of the former leader")
def test_ground_notices_the_crash_of_a_successor(tmp_path):
    first_group = [*build_mesh(range(4), 0, 660), build_pass(0, 1, 600, 660)]
    second_group = [*build_mesh(range(4, 8)), build_pass(1, 5, 650)]
    contacts = [*first_group, build_crosslink(0, 4, 630, 660), *second_group]
    contacts.append(build_pass(0, 0, 6000))  # The next pass of the former leader
    settings = ORBIT_JOB | {"training.horizon_s": 5000}
    faults = [(700, "crash", "leader", 30_000)]
    result = run_scenario(tmp_path, settings, contacts=contacts, faults=faults)
    with guard_setup():
        assert result.summary["leader_change_count"] >= 1
    assert result.reached_target


@mark_known_issue("a leader sends its state to a crashed successor over a contact 3,000 s away")
def test_leader_trains_on_if_its_successor_is_down(tmp_path):
    contacts = [*build_mesh(range(4)), build_pass(0, 1), build_crosslink(0, 4, 40, 70)]
    contacts += [*build_mesh(range(4, 12)), build_pass(1, 5, 60), build_crosslink(2, 6, 3000, 3200)]
    settings, faults = ORBIT_JOB | {"training.horizon_s": 2000}, [(0, "crash", "sat4", 100)]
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
