"""training.energy_budget_wh bounds the debits of all leases, and leaders aim for it."""

import dataclasses
import re

import pytest
from msgspec.structs import replace
from support.budget_jobs import (
    AMPLE_BUDGET_WH,
    assert_debits_are_counted,
    build_budget_job,
    count_lost_rounds,
    get_finish,
    run_until,
)
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    forbid_rescuers,
    list_grantees,
    list_records,
    run_job,
    wrap_function,
    write_contacts,
)

from orbital_rebalancer.planning.spending import compute_schedule_energy
from orbital_rebalancer.protocol.orbit.calls import Acknowledge, SaveParts, Status, Wake
from orbital_rebalancer.protocol.orbit.role import OrbitRole
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Debited, ParcelSent
from orbital_rebalancer.records.log import Commit, Lease, Plan, Succession
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

pytestmark = pytest.mark.simulated

STATIONS = (4, 5)


def kill_leader_in_epoch(cluster, epoch):
    """Restart sat0 and the coordinator once every satellite has debited the plan of epoch."""

    def has_begun():
        return (
            sum(isinstance(event, Debited) and event.epoch == epoch for event in cluster.events)
            == 4
        )

    run_until(cluster, has_begun)
    assert has_begun()
    assert list_records(cluster, Commit)[-1].epoch < epoch
    cluster.satellites[0] = cluster.start_satellite(0)
    cluster.start_leader()


@pytest.mark.parametrize("budget_wh", [0.3, 0.9, 1.5, 2.1])
def test_slow_server_step_counts_against_the_budget(tmp_path, budget_wh):
    job = build_budget_job(tmp_path, budget_wh, 9000, **{"training.flops": 2e6})
    cluster = run_job(job)
    assert_debits_are_counted(cluster)
    assert "is exhausted" in get_finish(cluster).reason
    assert count_lost_rounds(cluster) == 0
    plans = {plan.epoch: plan for plan in list_records(cluster, Plan)}
    for commit in list_records(cluster, Commit):
        energy_wh = compute_schedule_energy(job.world.energy, plans[commit.epoch].schedule)
        assert energy_wh == pytest.approx(commit.energy_wh)


@pytest.mark.parametrize("rate_bps", [1e9, 3e5])
def test_reason_states_the_debited_energy(tmp_path, rate_bps):
    settings = write_contacts(tmp_path, [f"gs0,sat0,0,9000,{rate_bps}"])
    cluster = run_job(build_budget_job(tmp_path, 8, 8000, **settings))
    stated_wh = float(re.search(r"([0-9.]+) Wh are spent", get_finish(cluster).reason)[1])
    assert cluster.leader.committed.round_count > 1
    assert count_lost_rounds(cluster) == 0
    assert_debits_are_counted(cluster)
    assert stated_wh == pytest.approx(sum_debited_wh(cluster.events), rel=0.01)


def test_surplus_rounds_count_before_a_restoration(tmp_path):
    rows = ["gs0,sat0,0,50,1e9", "gs0,sat0,150,9000,1e9"]
    job = build_budget_job(tmp_path, 6, 9000, **write_contacts(tmp_path, rows))
    faults = [build_fault("wipe_disk", (2,), 45, 46)]
    cluster = build_cluster(job, faults)
    run_until(cluster, lambda: cluster.leader.committed.lease)
    evaluate = cluster.leader_config.evaluate
    cluster.leader_config = dataclasses.replace(
        cluster.leader_config, evaluate=lambda parameters: 2 * evaluate(parameters)
    )
    cluster.start_leader()
    run_until(cluster)
    assert get_finish(cluster).status == "reached"
    assert count_lost_rounds(cluster) > 0
    assert_debits_are_counted(cluster)


@pytest.mark.parametrize(
    ("unsaved_s", "killed_epochs"),
    [
        pytest.param((1, 1.5), [], id="in its first epoch"),
        pytest.param((20, 30), [5], id="and then with the coordinator"),
        pytest.param((10, 24), [], id="in consecutive epochs"),
        pytest.param((0, 0), [2, 3, 4, 5], id="with the coordinator in every epoch"),
    ],
)
def test_restarted_leader_keeps_its_lease_and_charges_every_plan(
    tmp_path, monkeypatch, unsaved_s, killed_epochs
):
    @wrap_function(monkeypatch, OrbitRole, "handle_call")
    def crash_before_saving(original, self, call, term, slot, time_s):
        if not (isinstance(call, Wake) and unsaved_s[0] <= time_s < unsaved_s[1]):
            return (yield from original(self, call, term, slot, time_s))
        handler, result = original(self, call, term, slot, time_s), None
        while not isinstance(effect := handler.send(result), SaveParts):
            result = yield effect
        return Status(is_durable=False)

    cluster = build_cluster(build_budget_job(tmp_path, 3))
    for epoch in killed_epochs:
        kill_leader_in_epoch(cluster, epoch)
    run_until(cluster)
    reasons = [lease.reason for lease in list_records(cluster, Lease)]
    assert reasons in (["granted"], ["granted", "the leader gave it back"])
    assert sum_debited_wh(cluster.events) > 2.7
    assert "is exhausted" in get_finish(cluster).reason
    assert_debits_are_counted(cluster)


def test_leader_that_crashes_during_a_hop_keeps_its_lease(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "handle_call")
    def lose_one_acknowledgement(original, self, call, term, slot, time_s):
        if (
            isinstance(call, Acknowledge)
            and self._state.leader_state
            and time_s > 20
            and not lost_keys
        ):
            lost_keys.append(call.key)
            return replace(self._build_status(), is_durable=False)
        return (yield from original(self, call, term, slot, time_s))

    lost_keys = []
    cluster = run_job(build_budget_job(tmp_path, AMPLE_BUDGET_WH, 120))
    assert lost_keys
    assert [lease.holder for lease in list_records(cluster, Lease)][:2] in ([0], [0, None])
    assert cluster.leader.committed.time_s > 90
    assert_debits_are_counted(cluster)


@pytest.mark.parametrize("age_s", [40, 70])
def test_fork_of_a_relay_with_an_old_disk_stays_within_the_budget(tmp_path, age_s):
    rows = ["gs0,sat1,0,10,1e8", "sat0,sat1,50,60,1e9", "gs0,sat0,70,9000,1e8"]
    job = build_budget_job(tmp_path, 6, **write_contacts(tmp_path, rows, (0, 2, 3)))
    cluster = run_job(job, [build_fault("stale_disk", (1,), 100, 100 + age_s)])
    assert 0 in {entry.leader for entry in list_records(cluster, Succession)}
    assert "is exhausted" in get_finish(cluster).reason
    assert_debits_are_counted(cluster)


def test_former_leader_with_an_old_disk_stays_within_the_budget(tmp_path):
    """The stations are down, since their answer to its heartbeat would stop it before any plan."""
    faults = [build_fault("stale_disk", (0,), 60, 105), build_fault("crash", (4, 5), 59, 75)]
    cluster = run_job(build_budget_job(tmp_path, 4), faults, successors={4: 1})
    leaders = [plan.schedule.leader for plan in list_records(cluster, Plan)]
    assert 0 in leaders[leaders.index(1) :]
    assert "is exhausted" in get_finish(cluster).reason
    assert_debits_are_counted(cluster)


@pytest.mark.parametrize("outage_end_s", [100, 300])
def test_final_report_is_sent_again_after_a_station_outage(tmp_path, outage_end_s):
    job = build_budget_job(tmp_path, None, 1000)
    planner = ScriptedPlanner(job.planner, successors={7: 4})
    cluster = build_cluster(job, [build_fault("partition", STATIONS, 15, outage_end_s)], planner)
    run_until(cluster, lambda: cluster.leader.committed.lease == 2)
    assert list_records(cluster, Lease)[1].reason == "the leader gave it back"
    assert count_lost_rounds(cluster) == 0


def test_leader_that_exhausts_the_budget_loses_no_round_in_a_station_outage(tmp_path):
    cluster = run_job(
        build_budget_job(tmp_path, 3, 2000), [build_fault("partition", STATIONS, 15, 600)]
    )
    assert list_records(cluster, Plan)[-1].schedule.start_s < 600 < cluster.leader.committed.time_s
    assert count_lost_rounds(cluster) == 0
    assert sum_debited_wh(cluster.events) > 2.5
    assert_debits_are_counted(cluster)


def test_grant_is_routed_around_a_relay_that_refuses_it(tmp_path):
    job = build_budget_job(tmp_path, 30, 60)
    cluster = build_cluster(job)
    run_until(cluster, lambda: isinstance(cluster.events[-1], ParcelSent))
    relay, cluster = cluster.events[-1].target, build_cluster(job)
    cluster._nodes[relay].gauge = None
    run_until(cluster)
    assert list_records(cluster, Succession)[0].time_s < 10
    assert cluster.leader.committed.round_count > 0
    assert_debits_are_counted(cluster)


def test_lost_leader_does_not_end_the_job(tmp_path):
    job = build_budget_job(tmp_path, AMPLE_BUDGET_WH, 200)
    cluster = run_job(job, [build_fault("crash", (0,), 25, 1000)])
    assert get_finish(cluster).status == "horizon"
    assert cluster.leader.committed.version_s > 150
    assert_debits_are_counted(cluster)


def test_revoked_leader_costs_only_what_it_has_spent(tmp_path, monkeypatch):
    forbid_rescuers(monkeypatch)
    job = build_budget_job(tmp_path, 10, 2000)
    cluster = run_job(job, [build_fault("partition", (0, 1), 15, 100)])
    assert len(list_records(cluster, Lease)) > 2
    assert sum_debited_wh(cluster.events) > 9
    assert_debits_are_counted(cluster)


def test_relay_keeps_the_committed_checkpoint_through_a_station_outage(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat2,0,9000,1e9", "gs1,sat3,0,9000,1e9"])
    faults = [build_fault("partition", STATIONS, 60, 360), build_fault("crash", (0,), 345, 9000)]
    cluster = run_job(build_budget_job(tmp_path, None, 500, **settings), faults)
    grants = [e for e in cluster.events if isinstance(e, ParcelSent) and e.kind == "Grant"]
    assert list_grantees(cluster) == [0, list_records(cluster, Succession)[-1].leader]
    assert not any(grant.tensor_byte_count for grant in grants)


def test_rescuer_without_the_checkpoint_asks_for_it_at_once(tmp_path):
    faults = [build_fault("crash", (0,), 45, 9000), build_fault("wipe_disk", (2, 3), 50, 51)]
    cluster = run_job(build_budget_job(tmp_path, AMPLE_BUDGET_WH, 200), faults)
    grants = [e for e in cluster.events if isinstance(e, ParcelSent) and e.kind == "Grant"]
    assert list_grantees(cluster) == [0, 3]
    assert list_records(cluster, Succession)[1].time_s < grants[2].segments[0][0] + 1
    assert cluster.leader.committed.version_s > 150
    assert_debits_are_counted(cluster)


def test_leader_that_restarts_before_it_publishes_its_plan_does_not_block_the_deadline(tmp_path):
    faults = [build_fault("pause", (1,), 500, 501)]  # with any fault, deadlines await every node
    cluster = build_cluster(build_budget_job(tmp_path, AMPLE_BUDGET_WH, 60), faults)
    run_until(cluster, lambda: len(list_records(cluster, Plan)) == 3)
    cluster.satellites[0] = cluster.start_satellite(0)
    run_until(cluster)
    assert cluster.leader.committed.version_s > 40
    assert_debits_are_counted(cluster)


@pytest.mark.parametrize(
    "faults",
    [
        [("stale_disk", 23, 28), ("pause", 20, 30)],
        [("stale_disk", 23, 41), ("pause", 22, 37)],
    ],
)
def test_restart_does_not_change_the_charges_of_a_leader_with_an_old_disk(tmp_path, faults):
    job = build_budget_job(tmp_path, None, 70)
    faults = [build_fault(kind, (0,), start_s, end_s) for kind, start_s, end_s in faults]
    cluster = build_cluster(job, faults)
    for plan_count in range(3, 7):
        run_until(cluster, lambda count=plan_count: len(list_records(cluster, Plan)) == count)
        cluster.restart_job()
    run_until(cluster)
    expected = list_records(run_job(job, faults), Commit)
    assert list(map(encode, list_records(cluster, Commit))) == list(map(encode, expected))
