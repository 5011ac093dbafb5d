"""Failures do not multiply the leaders. Of two forks that meet, one stops but keeps its state."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import list_parcels, list_successions

from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.planning.leadership.lease_planner import build_idle_schedule
from orbital_rebalancer.protocol.orbit.calls import SaveParts
from orbital_rebalancer.protocol.orbit.standby_roles import StandbyRoles
from orbital_rebalancer.records.log import Commit, Plan

NO_GROUND = build_fault("partition", (4, 5), 5, 9000)


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    settings = {"planner.policy": "none", "training.horizon_s": 160}
    return build_mesh_job(tmp_path_factory.mktemp("mesh"), **settings)


@pytest.fixture(scope="module")
def split_job(tmp_path_factory):
    """sat4 to sat7 never meet the others, so no leader has a majority. The stations are 8 and 9."""
    directory = tmp_path_factory.mktemp("split")
    rows = [f"sat{index},sat{index + 1},0,9000,1e9" for index in range(4, 7)]
    settings = write_contacts(directory, [*rows, "gs0,sat2,0,9000,1e9", "gs1,sat3,0,9000,1e9"])
    path = directory / "split_sunlight.csv"
    path.write_text("satellite,start_s,end_s\n" + "".join(f"sat{i},0,9000\n" for i in range(8)))
    settings |= {"constellation.sunlight": str(path), "planner.policy": "none"}
    return build_mesh_job(directory, **settings, **{"training.horizon_s": 160})


def list_schedules(cluster, leader):
    schedules = (plan.schedule for plan in list_records(cluster, Plan))
    return [schedule for schedule in schedules if schedule.leader == leader]


def run_with_a_new_standby(job, patch, faults):
    """The planner replaces the standby sat2 by sat3 from 20 s on."""
    planner = ScriptedPlanner(job.planner, standbys=(1, 2))

    @wrap_function(patch, planner, "schedule_epoch")
    def replace_standby(original, snapshot):
        schedule = original(snapshot)
        is_replaced = snapshot.leader == 0 and snapshot.time_s > 20
        return replace(schedule, standbys=(1, 3)) if is_replaced else schedule

    cluster = build_cluster(job, faults, planner)
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    return cluster


@pytest.mark.simulated
def test_standby_that_takes_over_recruits_only_once_the_ground_has_committed_it(split_job):
    faults = [build_fault("partition", (8, 9), 5, 70), build_fault("crash", (0,), 15, 9000)]
    planner = ScriptedPlanner(split_job.planner, standbys=(1, 2, 3))
    cluster = build_cluster(split_job, faults, planner)
    while cluster.run_step():
        pass
    schedules = list_schedules(cluster, 1)
    assert (schedules[0].start_s < 30, schedules[0].standbys) == (True, (2,))
    assert 70 < min(item.start_s for item in schedules if item.standbys == (2, 3)) < 120


@pytest.mark.simulated
def test_standby_that_takes_over_recruits_without_the_ground_once_a_majority_has_reported(job):
    cluster = run_job(job, [NO_GROUND, build_fault("crash", (0,), 15, 9000)], standbys=(1, 2, 3))
    assert [item.standbys for item in list_schedules(cluster, 1)[:2]] == [(2,), (2, 3)]
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_second_standby_keeps_its_state_when_the_first_takes_over(job):
    crash = build_fault("crash", (0,), 15, 9000)
    cluster = run_job(job, [NO_GROUND, crash], standbys=(1, 2))
    takeover_s = list_schedules(cluster, 1)[0].start_s
    # The postponement arrives within this delay, but the server's whole state would not.
    faults = [NO_GROUND, crash, build_fault("crash", (1,), takeover_s + 0.2, 9000)]
    cluster = run_job(job, faults, standbys=(1, 2))
    assert list_successions(cluster)[-1] == (2, "takeover")
    assert list_schedules(cluster, 2)[0].start_s > takeover_s + 5
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_second_standby_takes_over_from_the_first_without_the_ground(job):
    faults = [NO_GROUND, build_fault("crash", (0,), 15, 9000), build_fault("crash", (1,), 45, 9000)]
    cluster = run_job(job, faults, standbys=(1, 2))
    assert list_successions(cluster) == [(0, "lease"), (1, "takeover"), (2, "takeover")]
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_standby_that_takes_over_plans_without_its_leader_and_soon_recruits(job):
    schedules = list_schedules(
        run_job(job, [build_fault("crash", (0,), 115, 9000)], standbys=(1, 2, 3)), 1
    )
    assert 0 not in schedules[0].training["satellite"]
    assert (
        next(item.start_s for item in schedules if 3 in item.standbys) < schedules[0].start_s + 25
    )


@pytest.mark.simulated
def test_second_standby_is_dismissed_although_no_plan_reaches_it(job, monkeypatch):
    planner = ScriptedPlanner(job.planner, standbys=(1, 2))

    @wrap_function(monkeypatch, planner, "schedule_epoch")
    def plan_no_hops(original, snapshot):
        return build_idle_schedule(snapshot, 20) if snapshot.leader == 1 else original(snapshot)

    cluster = build_cluster(job, [NO_GROUND, build_fault("crash", (0,), 15, 9000)], planner)
    while cluster.run_step():
        pass
    assert list_successions(cluster) == [(0, "lease"), (1, "takeover")]


@pytest.mark.simulated
def test_standby_is_replaced_once_it_has_resigned(job, monkeypatch):
    cluster = run_with_a_new_standby(job, monkeypatch, [NO_GROUND])
    assert [item.standbys for item in list_schedules(cluster, 0)[2:5]] == [(1, 2), (1,), (1, 3)]
    assert list_parcels(cluster, "Resignation")[0].source == 2


@pytest.mark.simulated
@pytest.mark.parametrize("has_ground", [False, True])
def test_unreachable_standby_is_replaced_only_after_a_commit(split_job, monkeypatch, has_ground):
    faults = [build_fault("partition", (2,), 15, 9000)]
    faults += [build_fault("partition", (8, 9), 5, 9000)] * (not has_ground)
    cluster = run_with_a_new_standby(split_job, monkeypatch, faults)
    assert list_schedules(cluster, 0)[-1].standbys == ((1, 3) if has_ground else (1,))


@pytest.mark.parametrize(
    ("reporters", "expected"), [((0, 1, 3), (1, 3)), ((0, 1, 2), (1,)), ((0, 1), (1,))]
)
def test_majority_frees_only_the_role_of_a_standby_outside_it(reporters, expected):
    roles = StandbyRoles()
    for standby in 1, 2:
        roles.appoint_standby(standby, 7)
    roles.dismiss_standby(2)
    roles.reclaim_roles(np.isin(np.arange(4), reporters))
    assert roles.select_standbys((1, 3), np.zeros(4, bool)) == expected


def test_resignation_of_an_earlier_appointment_frees_no_role():
    roles = StandbyRoles()
    for standby in 1, 2:
        roles.appoint_standby(standby, 7)
    roles.dismiss_standby(2)
    roles.accept_resignation(2, 3)
    assert roles.select_standbys((1, 2, 3), np.zeros(5, bool)) == (1,)
    roles.accept_resignation(2, 7)
    assert roles.select_standbys((1, 3, 4), np.zeros(5, bool)) == (1, 3)


@pytest.mark.simulated
def test_fork_with_fewer_samples_stops_although_it_has_more_rounds(job):
    cluster = run_job(job, [NO_GROUND, build_fault("partition", (0,), 15, 60)], standbys=(1,))
    rounds = [item for item in list_records(cluster, Commit) if item.round and item.time_s < 60]
    assert 2 * sum(item.leader == 0 for item in rounds) > len(rounds)
    assert list_schedules(cluster, 0)[-1].start_s < 100 < list_schedules(cluster, 1)[-1].start_s
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_outranked_leader_resumes_when_its_competing_plan_fails(job):
    faults = [
        NO_GROUND,
        build_fault("partition", (0,), 15, 50),
        build_fault("crash", (1,), 85, 9000),
    ]
    cluster = run_job(job, faults, standbys=(1,))
    starts_s = [item.start_s for item in list_schedules(cluster, 0)]
    assert not any(75 < start_s < 95 for start_s in starts_s)
    assert starts_s[-1] > 130
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_leader_that_returns_before_the_takeover_lets_it_happen(job, monkeypatch):
    """The plan of 17.2 s has postponed the takeover, but the leader has not saved that."""

    @wrap_function(monkeypatch, FaultGate, "admit_effect")
    def refuse_saves(original, gate, effect):
        is_lost = isinstance(effect, SaveParts) and 17.2 < effect.time_s < 21
        return not is_lost and original(gate, effect)

    cluster = run_job(job, [NO_GROUND], standbys=(1, 2))
    assert list_successions(cluster) == [(0, "lease"), (1, "takeover")]
    assert list_schedules(cluster, 1)[0].start_s < 30


@pytest.mark.simulated
def test_leader_that_returns_after_its_standby_has_failed_too_leads_again(job):
    faults = [build_fault("partition", (4, 5), 5, 120), build_fault("crash", (0, 1), 15, 50)]
    cluster = run_job(job, faults, standbys=(1,))
    assert list_successions(cluster) == [(0, "lease"), (0, "restart")]
    assert list_schedules(cluster, 0)[3].start_s < 90
    assert max(list_version_times_s(cluster)) > 120
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_contested_fork_without_a_round_abandons_no_other(job, monkeypatch):
    """sat2 takes over with a station in view, but cannot train. sat0 has none until 40 s."""
    planner = ScriptedPlanner(job.planner, standbys=(2,))

    @wrap_function(monkeypatch, planner, "schedule_epoch")
    def keep_idle(original, snapshot):
        return build_idle_schedule(snapshot, 5) if snapshot.leader == 2 else original(snapshot)

    faults = [build_fault("partition", (2, 4), 4, 9000), build_fault("crash", (5,), 4, 40)]
    cluster = build_cluster(job, faults, planner)
    while cluster.run_step():
        pass
    assert list_schedules(cluster, 2)[0].start_s < 20
    assert cluster.leader.committed.round_count > 10
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_outranked_leader_resumes_when_the_ground_commits_its_fork(tmp_path):
    """sat1 concedes at about 70 s, for 40 s. Its report has waited for the pass at 85 s."""
    contacts = write_contacts(tmp_path, ["gs0,sat0,0,3,1e9", "gs0,sat1,85,9000,1e9"])
    settings = {"planner.policy": "none", "training.horizon_s": 140}
    faults = [build_fault("partition", (1,), 4, 50), build_fault("crash", (0,), 80, 9000)]
    cluster = run_job(build_mesh_job(tmp_path, **contacts, **settings), faults, standbys=(1,))
    starts_s = [item.start_s for item in list_schedules(cluster, 1)]
    assert 85 < min(start_s for start_s in starts_s if start_s > 75) < 95
    assert get_violation_codes(cluster) == set()
