"""Which scheduled faults have stopped the ground's leader follows from the commit log."""

from dataclasses import replace

import pytest
from support.orbit_jobs import (
    build_cluster,
    build_mesh_job,
    forbid_rescuers,
    get_violation_codes,
    list_records,
    run_job,
)
from support.orbit_scripts import extend_job, run_planned_job

from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.records.log import Commit, Continuation, Finish, Lease, Plan
from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated

OUTAGE_S = 30
FAULTS = [Fault(5 + 25 * index, "crash", (), True, OUTAGE_S) for index in range(4)]
"""Each starts during the outage of the previous one."""


def test_restart_after_any_commit_charges_each_outage_once(tmp_path):
    job = build_mesh_job(tmp_path, **{"training.aggregator": "ground", "training.horizon_s": 250})

    def list_commit_times(restart_epoch):
        cluster = build_cluster(job, FAULTS, job.planner)
        if restart_epoch:
            cluster.run_until_epoch(restart_epoch)
            cluster.restart_job()
        while cluster.run_step():
            pass
        return [(commit.time_s, commit.outage_s) for commit in list_records(cluster, Commit)]

    expected = list_commit_times(0)
    assert expected[-1][0] > FAULTS[-1].end_s
    for restart_epoch in range(1, 6):
        assert list_commit_times(restart_epoch) == expected, restart_epoch


def test_outage_that_the_horizon_cuts_short_is_charged_in_full_by_an_extension(tmp_path):
    def build_job(horizon_s):
        settings = {"training.aggregator": "ground", "training.horizon_s": horizon_s}
        return build_mesh_job(tmp_path, **settings)

    job = build_job(50)
    cluster = build_cluster(job, [Fault(5, "crash", (), True, 100)], job.planner)
    while cluster.run_step():
        pass
    assert list_records(cluster, Commit)[-1].time_s == 50
    *_, finish = cluster.log.read_entries()
    continuation = Continuation(previous_hash=decode_entry(finish.payload).digest)
    cluster.log.append(finish.term, finish.index + 1, encode(continuation))
    job = build_job(200)
    cluster.leader_config = replace(
        cluster.leader_config, scenario=job.scenario, planner=job.planner
    )
    cluster.restart_job()
    while cluster.run_step():
        pass
    commits = list_records(cluster, Commit)
    assert commits[-1].time_s > 150
    plans = [plan.schedule for plan in list_records(cluster, Plan)]
    planned_s = sum(schedule.deadline_s - schedule.start_s for schedule in plans)
    assert commits[-1].time_s - planned_s == pytest.approx(100)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_lease_does_not_end_during_an_outage_of_the_ground(tmp_path, monkeypatch, is_restarted):
    """The ground would otherwise lead epochs while all of its stations are out."""
    forbid_rescuers(monkeypatch)
    job = build_mesh_job(tmp_path, **{"training.horizon_s": 250, "planner.policy": "none"})
    crash = Fault(25, "crash", (0,), False, 9000)
    revocation_s = list_records(run_job(job, [crash]), Lease)[1].time_s
    outage = Fault(revocation_s - 1, "crash", (), True, 100)
    cluster = build_cluster(job, [crash, outage])
    while sum(isinstance(event, FaultInjected) for event in cluster.events) < 2:
        assert cluster.run_step()
    if is_restarted:
        cluster.restart_job()
    while cluster.run_step():
        pass
    assert list_records(cluster, Lease)[1].time_s == outage.end_s
    assert cluster.leader.committed.version_s > outage.end_s


@pytest.mark.parametrize(("aggregator", "fault_s"), [("ground", 5), ("orbit", 0.5)])
def test_extension_completes_no_round_before_the_outage_ends(tmp_path, aggregator, fault_s):
    def build_job(horizon_s):
        settings = {"training.aggregator": aggregator, "training.horizon_s": horizon_s}
        return replace(build_mesh_job(tmp_path, **settings), faults=[outage])

    outage = Fault(fault_s, "crash", (), True, 200)
    cluster = run_planned_job(build_job(50), [outage])
    extend_job(cluster, job := build_job(150), job.planner)
    assert cluster.leader.committed.round_count == 0
    extend_job(cluster, job := build_job(260), job.planner)
    assert cluster.leader.committed.round_count > 0
    assert get_violation_codes(cluster) == set()


def test_horizon_does_not_close_a_stopping_lease_during_an_outage(tmp_path):
    def build_job(horizon_s):
        settings = {"training.horizon_s": horizon_s, "training.target_accuracy": 0.4}
        settings |= {"planner.policy": "none", "training.max_contact_wait_s": 20}
        return build_mesh_job(tmp_path, **settings)

    job = build_job(60)
    target_s = run_job(job).leader.committed.version_s
    outage = Fault(target_s + 1e-6, "crash", (), True, 90 - target_s)
    cluster = run_job(job, [outage])
    assert list_records(cluster, Finish)[-1].status == "reached"
    assert get_violation_codes(cluster) == set()
    extend_job(cluster, replace(build_job(200), faults=[outage]))
    schedules = (plan.schedule for plan in list_records(cluster, Plan))
    starts_s = [item.start_s for item in schedules if item.leader is None]
    assert min(start_s for start_s in starts_s if start_s > target_s) >= outage.end_s
    assert get_violation_codes(cluster) == set()


def test_outage_between_the_end_of_a_lease_and_its_last_deadline_is_charged(tmp_path):
    settings = {"training.horizon_s": 300, "training.target_accuracy": 0.4}
    job = build_mesh_job(tmp_path, **settings, **{"planner.policy": "none"})
    baseline = run_job(job)
    outage = Fault(list_records(baseline, Lease)[1].time_s + 0.01, "crash", (), True, OUTAGE_S)
    assert outage.time_s < baseline.leader.journal.deadline_s
    cluster = run_job(job, [outage])
    extend_job(cluster, replace(job, faults=[outage]))
    schedules = [plan.schedule for plan in list_records(cluster, Plan)[1:]]
    planned_s = sum(item.deadline_s - item.start_s for item in schedules if item.leader is None)
    elapsed_s = cluster.leader.committed.time_s - list_records(cluster, Lease)[1].time_s
    assert elapsed_s - planned_s == pytest.approx(OUTAGE_S)
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_ground_commits_nothing_during_overlapping_outages(tmp_path, aggregator, is_restarted):
    """The first outage begins at the last deadline of a run without outages."""
    settings = {"training.horizon_s": 400, "training.target_accuracy": 0.4}
    settings |= {"planner.policy": "none", "training.aggregator": aggregator}
    job = build_mesh_job(tmp_path, **settings)
    faults = [Fault(3, "wipe_disk", (1,), False, 1)] if aggregator == "orbit" else []
    deadline_s = list_records(run_planned_job(job, faults), Plan)[-1].schedule.deadline_s
    faults += [Fault(deadline_s + 25 * index, "crash", (), True, OUTAGE_S) for index in range(3)]
    cluster = build_cluster(job, faults, job.planner)
    while cluster.run_step():
        if is_restarted and cluster.log.get_leadership().term > 1:
            is_restarted = False
            cluster.restart_job()
    times_s = (commit.time_s for commit in list_records(cluster, Commit))
    commit_s = min(time_s for time_s in times_s if time_s >= deadline_s)
    assert 3 * OUTAGE_S - 1e-6 < commit_s - deadline_s < 4 * OUTAGE_S
    starts_s = (plan.schedule.start_s for plan in list_records(cluster, Plan))
    assert not any(deadline_s < start_s < faults[-1].end_s for start_s in starts_s)
    events = (event for event in cluster.events if isinstance(event, FaultInjected))
    assert len({event.fault_id for event in events}) == len(faults)
    assert get_violation_codes(cluster) == set()
