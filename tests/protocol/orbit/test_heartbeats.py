"""Which leader the ground watches, and how soon it replaces a silent one."""

import pytest
from support.orbit_jobs import (
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_version_times_s,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import (
    list_parcels,
    list_rescues_s,
    write_rows,
)
from support.table_jobs import ORBIT_JOB, build_crosslink, build_mesh, build_pass, run_scenario

from orbital_rebalancer.protocol.orbit.bundles import Heartbeat
from orbital_rebalancer.protocol.orbit.heartbeats import add_heartbeat
from orbital_rebalancer.protocol.orbit.leader_outbox import LeaderOutbox
from orbital_rebalancer.records.lease_rules import MIN_HEARTBEAT_INTERVAL_S

NO_MOVES = {"planner.policy": "none"}


def build_heartbeat(leader, time_s, chain, next_arrival_s=100.0):
    branch = tuple(letter.encode() for letter in chain)
    return Heartbeat(
        lease=1, leader=leader, next_arrival_s=next_arrival_s, branch=branch, time_s=time_s
    )


def list_bundles(cluster, kind):
    return list(dict.fromkeys(parcel.bundle for parcel in list_parcels(cluster, kind)))


def test_heartbeat_of_a_successor_replaces_its_predecessors_in_any_order():
    former, successor = build_heartbeat(0, 10, "ab", 6000), build_heartbeat(1, 20, "abc")
    assert add_heartbeat([former], successor) == add_heartbeat([successor], former) == [successor]
    assert add_heartbeat([successor], successor) == [successor]


def test_each_fork_keeps_its_newest_heartbeat():
    older, newer = build_heartbeat(0, 10, "ab"), build_heartbeat(1, 20, "ax")
    assert add_heartbeat([older], newer) == add_heartbeat([newer], older) == [older, newer]


@pytest.mark.simulated
def test_reports_replace_the_heartbeats_but_not_the_renewals(tmp_path, monkeypatch):
    def measure_job(faults):
        cluster = run_job(build_mesh_job(tmp_path, **NO_MOVES), faults)
        counts = [len(list_bundles(cluster, kind)) for kind in ("Heartbeat", "Notice")]
        return *counts, list_rescues_s(cluster)

    crashes = [[build_fault("crash", (0,), time_s, 9000)] for time_s in (45, 53)]
    (heartbeat_count, renewal_count, _), *failures = map(measure_job, [[], *crashes])

    @wrap_function(monkeypatch, LeaderOutbox, "_replace_heartbeat")
    def keep_report(original, outbox, report, *arguments):
        yield from ()
        return report

    expected, *expected_failures = map(measure_job, [[], *crashes])
    assert heartbeat_count <= 2 < expected[0] - 4
    assert renewal_count == expected[1]
    delays_s = [
        item[2][0] - other[2][0] for item, other in zip(failures, expected_failures, strict=True)
    ]
    assert max(delays_s) < MIN_HEARTBEAT_INTERVAL_S


@pytest.mark.simulated
def test_holder_that_has_never_answered_is_replaced_without_a_probe(tmp_path):
    """sat2 accepts the Grant, and fails before its link to sat0 opens at 5 s."""
    rows = ["gs0,sat2,0,9000,1e9", "sat2,sat0,5,9000,1e9", "sat0,sat1,0,9000,1e9"]
    rows += ["gs1,sat3,6,9000,1e9", "sat3,sat1,0,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **NO_MOVES)
    cluster = run_job(job, [build_fault("crash", (2,), 3, 9000)])
    assert list_rescues_s(cluster)[0] < 5 + MIN_HEARTBEAT_INTERVAL_S + 2
    assert list_version_times_s(cluster)[0] < 45
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_wait_for_a_station_does_not_lengthen_the_timeout_of_a_probe(tmp_path):
    """The probe is posted at about 30 s, while no station is in view."""
    contacts = write_contacts(tmp_path, ["gs0,sat2,0,19.5,1e9", "gs0,sat2,200,9000,1e9"])
    job = build_mesh_job(tmp_path, **contacts, **NO_MOVES, **{"training.horizon_s": 260})
    cluster = run_job(job, [build_fault("crash", (0,), 5, 9000)])
    assert 200 < list_rescues_s(cluster)[0] < 225


@pytest.mark.simulated
def test_late_report_of_a_crashed_leader_does_not_cost_another_probe(tmp_path):
    """The relay sat2 is down with the last checkpoints of sat0 until a rescuer leads."""
    rows = ["sat0,sat1,0,9000,1e9", "sat1,sat3,0,9000,1e9", "sat0,sat2,0,9000,1e9"]
    rows += ["gs0,sat0,0,5,1e9", "gs0,sat2,30,9000,1e9", "gs1,sat3,31,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **NO_MOVES)
    faults = [build_fault("crash", (0,), 27, 9000), build_fault("crash", (2,), 27, 52)]
    cluster = run_job(job, faults)
    first_s, second_s = list_rescues_s(cluster)[:2]
    assert first_s < list_version_times_s(cluster)[0] < second_s
    assert second_s < 52 + MIN_HEARTBEAT_INTERVAL_S + 2
    assert get_violation_codes(cluster) == set()


@pytest.mark.processes
def test_ground_notices_the_crash_of_a_successor(tmp_path):
    first_group = [*build_mesh(range(4), 0, 660), build_pass(0, 1, 600, 660)]
    second_group = [*build_mesh(range(4, 8)), build_pass(1, 5, 650)]
    contacts = [*first_group, build_crosslink(0, 4, 630, 660), *second_group]
    contacts.append(build_pass(0, 0, 6000))  # The next pass of the former leader
    settings = ORBIT_JOB | {"training.horizon_s": 5000}
    faults = [(700, "crash", "leader", 30_000)]
    result = run_scenario(tmp_path, settings, contacts=contacts, faults=faults)
    assert result.summary["leader_change_count"] >= 1
    assert result.reached_target


@pytest.mark.processes
def test_heartbeat_of_an_abandoned_fork_does_not_delay_a_rescue(tmp_path):
    """sat0 is cut off, and the ground commits the rescuer sat5. A pass at 900 s reaches sat0."""
    contacts = [*build_mesh(range(4)), build_crosslink(0, 4, 0, 800), build_pass(0, 4, 0, 800)]
    contacts += [build_pass(0, 1, 900, 905), build_pass(0, 1, 6000), *build_mesh(range(5, 12))]
    contacts += [build_pass(1, 5, 750), build_pass(2, 6, 750)]
    settings = ORBIT_JOB | {"training.horizon_s": 5000, "training.target_accuracy": 0.8}
    faults = [(20, "link_drop", "sat0;sat4", 780), (880, "crash", "sat5", 30_000)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target
