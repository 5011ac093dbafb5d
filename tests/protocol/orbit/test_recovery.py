"""Directed versions of the failures that simulator seeds found."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    forbid_rescuers,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
    wrap_function,
    write_contacts,
)

from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.protocol.effects import run_effects
from orbital_rebalancer.protocol.orbit import bundle_forwarder, orbit_leader, time_service
from orbital_rebalancer.protocol.orbit.bundles import Replication
from orbital_rebalancer.protocol.orbit.calls import Parcel, Transmit, Wake
from orbital_rebalancer.protocol.orbit.role import OrbitRole, RoleState
from orbital_rebalancer.protocol.orbit.time_service import TimeService
from orbital_rebalancer.protocol.satellite import sum_relay
from orbital_rebalancer.protocol.satellite.admission import EMPTY_ACCOUNT, apply_gauge
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import Debited, LoadDebited, ParcelSent
from orbital_rebalancer.records.log import Commit, Finish, Lease, Plan, Succession
from orbital_rebalancer.storage.part_store import PartStore


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_mesh_job(tmp_path_factory.mktemp("mesh"), **{"ground.archive": False})


@pytest.fixture(scope="module")
def delivery_job(tmp_path_factory):
    """Three tiles move from sat1 to sat3."""
    policy = "orbital_rebalancer.simulation.jobs:DeliveryPolicy"
    settings = {"ground.archive": False, "planner.policy": policy}
    return build_mesh_job(tmp_path_factory.mktemp("delivery"), **settings)


def run_until(cluster, is_done=lambda: False):
    while not is_done() and cluster.run_step():
        pass


def has_sent_parcel(cluster, kind):
    event = cluster.events[-1]
    return isinstance(event, ParcelSent) and (event.source, event.kind) == (0, kind)


@pytest.mark.simulated
def test_owner_with_other_losses_releases_copies_unless_its_report_is_truncated(
    delivery_job, monkeypatch
):
    def count_retained_rows():
        cluster = run_job(delivery_job, [build_fault("wipe_disk", (3,), 0.5, 0.5)])
        assert cluster.leader.committed.moved_tile_count > 0
        return len(cluster.leader.committed.retained)

    assert count_retained_rows() == 0

    monkeypatch.setattr(sum_relay, "MESSAGE_HEADER_BYTES", 10**12)  # leaves no room
    assert count_retained_rows() > 0


@pytest.mark.simulated
def test_owner_retains_a_tile_until_its_return_is_committed(delivery_job):
    cluster = build_cluster(delivery_job, [build_fault("wipe_disk", (3,), 21, 22)])
    run_until(cluster, lambda: any(commit.returns for commit in list_records(cluster, Commit)))
    commit = list_records(cluster, Commit)[-1]
    cluster.run_until_epoch(commit.epoch)
    _, first, stop = commit.returns[0]
    assert [first, stop, 3, commit.epoch] in cluster.leader.committed.retained.tolist()


def test_failed_urgent_parcel_restarts_the_others_on_its_contact():
    urgent = Parcel("a", "Heartbeat", 0, 1, 4, 1e4, 0, (7,), 1.0, 1)
    waiting = replace(urgent, bundle="b", tensor_byte_count=100)
    assert bundle_forwarder._yield_link(waiting, urgent, [], 2.0).ready_s == 2.0


@pytest.mark.simulated
def test_bundle_queue_that_lacks_a_debited_hop_restarts_its_parcels(job):
    cluster = build_cluster(job, planner=ScriptedPlanner(job.planner, standbys=(2, 3)))
    run_until(cluster, lambda: has_sent_parcel(cluster, "Heartbeat"))
    old_files = cluster.disks[0].copy_files()
    run_until(cluster, lambda: has_sent_parcel(cluster, "Report"))
    cluster.disks[0].replace_files(old_files)
    store = PartStore(cluster.disks[0])
    parts = store.load_parts()
    state = build_decoder(RoleState).decode(parts["role"])
    state.bundle_queue.outbox = [
        parcel for parcel in state.bundle_queue.outbox if not parcel.is_urgent
    ]
    assert store.save_parts(parts | {"role": encode(state)})
    cluster.restart_job()
    run_until(cluster)
    assert "link-overlap" not in get_violation_codes(cluster)


@pytest.mark.simulated
def test_old_disk_during_a_failover_does_not_reuse_the_interval_of_an_uplink(tmp_path):
    job = build_mesh_job(tmp_path, **write_contacts(tmp_path, ["gs0,sat2,0,9000,1e7"]))
    cluster = build_cluster(job, planner=ScriptedPlanner(job.planner, successors={3: 4}))
    run_until(cluster, lambda: has_sent_parcel(cluster, "Heartbeat"))
    old_files = cluster.disks[0].copy_files()

    def has_uplinked_model():
        parcels = (event for event in cluster.events if isinstance(event, ParcelSent))
        return any(parcel.kind == "Grant" and parcel.tensor_byte_count for parcel in parcels)

    run_until(cluster, has_uplinked_model)
    cluster.disks[0].replace_files(old_files)
    cluster.restart_job()
    run_until(cluster)
    assert "link-overlap" not in get_violation_codes(cluster)


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("ends_s", "expected_ready_s"), [([30.0], 10.0), ([20.0, 30.0], 30.0), ([], 30.0)]
)
def test_repeated_hop_restarts_parcels_if_the_bundle_queue_also_lacks_an_earlier_hop(
    job, monkeypatch, ends_s, expected_ready_s
):
    @wrap_function(monkeypatch, OrbitRole, "handle_call")
    def record_transmission(original, self, call, *arguments):
        if isinstance(call, Transmit):
            transmissions.append((self, call, self._forwarder.find_parcel(call.key)))
        return original(self, call, *arguments)

    def read_account(time_s):
        yield from ()
        starts_s = {f"send other at {end_s}": end_s - 1 for end_s in ends_s}
        return replace(EMPTY_ACCOUNT, clock_s=30.0, load_starts_s=starts_s)

    transmissions = []
    run_until(build_cluster(job), lambda: transmissions)
    role, call, parcel = transmissions[0]
    bundle_queue = role._forwarder.bundle_queue
    bundle_queue.clock_s, bundle_queue.outbox = 10.0, [replace(parcel, ready_s=10.0)]
    monkeypatch.setattr(role._member, "read_account", read_account)
    assert list(role.handle_call(replace(call, key="other"), 1, 0, 30.0)) == []
    assert bundle_queue.outbox[0].ready_s == expected_ready_s


@pytest.mark.simulated
def test_dismissal_that_overtakes_the_state_prevents_a_takeover(job, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "_open_bundle")
    def delay_until_dismissal(original, self, bundle):
        if isinstance(bundle, Replication) and bundle.takeover_s < math.inf:
            delayed.append(bundle)
            return
        yield from original(self, bundle)
        while self._member.satellite == 1 and delayed:
            yield from original(self, delayed.pop(0))

    delayed = []
    planner = ScriptedPlanner(job.planner, standbys=(1,))

    @wrap_function(monkeypatch, planner, "schedule_epoch")
    def end_after_one_round(original, snapshot):
        schedule = original(snapshot)
        return replace(schedule, deadline_s=math.inf) if snapshot.epoch > 2 else schedule

    cluster = build_cluster(job, planner=planner)
    run_until(cluster)
    assert not delayed
    assert not cluster.satellites[1].machine.has_replica


@pytest.mark.simulated
def test_revoked_fork_does_not_keep_its_satellites_occupied(job, monkeypatch):
    forbid_rescuers(monkeypatch)
    cluster = run_job(job, [build_fault("partition", (0, 1), 15, 80)])
    commit = list_records(cluster, Commit)[-1]
    assert commit.leader != 0
    assert commit.reported.all()


@pytest.mark.simulated
def test_outranked_leader_steps_down_without_the_ground(job, monkeypatch):
    def count_final_leaders():
        faults = [
            build_fault("partition", (4, 5), 5, 1000),
            build_fault("partition", (0, 2), 15, 40),
        ]
        cluster = run_job(job, faults, standbys=(1,))
        assert get_violation_codes(cluster) == set()
        return len({plan.schedule.leader for plan in list_records(cluster, Plan)[-4:]})

    assert count_final_leaders() == 1
    monkeypatch.setattr(orbit_leader.OrbitLeader, "_compare_competing_plans", lambda *_: None)
    assert count_final_leaders() == 2


@pytest.mark.simulated
def test_ground_counts_the_last_report_of_a_lease(job):
    cluster = build_cluster(job, planner=ScriptedPlanner(job.planner, successors={2: 4}))
    run_until(cluster, lambda: cluster.leader.committed.lease == 2)
    debits = [event for event in cluster.events if isinstance(event, Debited | LoadDebited)]
    debited_j = sum((end - start) * power for debit in debits for start, end, power in debit.loads)
    assert cluster.leader.committed.spent_wh == pytest.approx(debited_j / 3600, abs=1e-4)


@pytest.mark.simulated
def test_relays_without_a_gauge_or_account_recharge(job):
    cluster = build_cluster(job)
    for node in cluster._nodes[2:]:
        node.gauge = None
    run_until(cluster)
    assert list_version_times_s(cluster)


@pytest.mark.simulated
def test_satellite_without_a_gauge_stays_idle_during_the_plans_that_have_begun(job):
    cluster = build_cluster(job)
    run_until(cluster, lambda: has_sent_parcel(cluster, "Heartbeat"))
    cluster.disks[1].replace_files({})
    cluster._nodes[1].gauge = None
    cluster.restart_job()
    run_until(cluster, lambda: cluster._nodes[1].gauge)
    deadline_s = list_records(cluster, Plan)[-1].schedule.deadline_s
    assert cluster._nodes[1].gauge.time_s == cluster._nodes[1].gauge.compute_end_s == deadline_s


def test_account_without_a_gauge_is_not_trusted(job):
    energy = job.get_energy_model(0)
    account = apply_gauge(energy, replace(EMPTY_ACCOUNT, level_wh=66.0), None, 50.0)
    assert (account.time_s, account.level_wh) == (50.0, energy.get_floors(50.0).item())


@pytest.mark.simulated
def test_parcels_of_a_stale_disk_are_not_sent_in_the_past(job):
    cluster = build_cluster(job, planner=ScriptedPlanner(job.planner, standbys=(1,)))
    run_until(cluster, lambda: has_sent_parcel(cluster, "Heartbeat"))
    old_files = cluster.disks[0].copy_files()
    cluster.run_until_epoch(3)
    cluster.disks[0].replace_files(old_files)
    event_count, time_s = len(cluster.events), cluster.leader.committed.time_s
    cluster.restart_job()
    run_until(cluster)
    parcels = [event for event in cluster.events[event_count:] if isinstance(event, ParcelSent)]
    assert min(parcel.segments[0][0] for parcel in parcels) >= time_s


@pytest.mark.simulated
def test_leader_that_loses_its_commit_closes_the_open_transfers(job):
    cluster = build_cluster(job)
    run_until(cluster, lambda: len(list_records(cluster, Commit)) == 3)
    assert len(list_records(cluster, Commit)[-1].handoffs)
    cluster.start_leader()
    run_until(cluster)
    assert list_records(cluster, Succession)[1].cause == "restart"
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_plan_is_not_rewound_after_a_later_epoch_has_begun(job, monkeypatch):
    cluster = build_cluster(job)
    run_until(cluster, lambda: len(list_records(cluster, Plan)) == 2)
    cluster.restart_job()

    @wrap_function(monkeypatch, orbit_leader.OrbitLeader, "lead_epoch")
    def give_an_epoch_to_another_leader(original, self, call, *args):
        return original(self, replace(call, epoch=call.epoch + 1), *args)

    run_until(cluster, lambda: len(list_records(cluster, Commit)) == 2)
    assert {event.epoch for event in cluster.events if isinstance(event, Debited)} == {4}


@pytest.mark.simulated
def test_satellite_refuses_a_call_from_before_its_last_debit(job):
    cluster = build_cluster(job)
    run_until(cluster, lambda: has_sent_parcel(cluster, "Heartbeat"))
    executor = cluster.satellites[0]
    role, clock_s = (
        OrbitRole(cluster.leader_config, executor.machine, {}),
        executor.machine.account.clock_s,
    )
    statuses = []

    def call_role():
        statuses.append((yield from role.handle_call(Wake(3, []), 1, 0, clock_s - 0.01)))

    run_effects(call_role(), executor.execute_effect)
    assert (statuses[0].is_refused, statuses[0].clock_s) == (True, clock_s)


@pytest.mark.simulated
def test_lease_counts_from_a_grant_that_arrives_early(job, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "_accept_grant")
    def plan_a_late_arrival(original, self, grant):
        yield from original(self, replace(grant, renewal=replace(grant.renewal, expiry_s=math.inf)))
        expiries_s.append(self._replica.renewal.expiry_s)

    expiries_s, cluster = [], build_cluster(job)
    run_until(cluster, lambda: expiries_s)
    assert expiries_s == [pytest.approx(list_records(cluster, Lease)[0].expiry_s, abs=0.1)]


def test_ground_probes_when_every_satellite_is_a_suspect(job):
    snapshot = replace(job.planner.build_initial_snapshot(), silent=np.ones(4, bool))
    assert len(job.planner.schedule_epoch(snapshot).hops)


@pytest.mark.simulated
def test_new_coordinator_does_not_grant_a_spent_budget_again(tmp_path, monkeypatch):
    forbid_rescuers(monkeypatch)
    job = build_mesh_job(tmp_path, **{"training.energy_budget_wh": 2})
    cluster = build_cluster(job, [build_fault("partition", (0, 1), 15, 400)])
    run_until(cluster, lambda: cluster.leader.committed.lease == 2)
    cluster.restart_job()
    run_until(cluster)
    assert "is exhausted" in list_records(cluster, Finish)[0].reason
    assert get_violation_codes(cluster) == set()
    reference = run_job(job, [build_fault("partition", (0, 1), 15, 400)])
    leases, expected_leases = (
        [(lease.holder, lease.time_s) for lease in list_records(item, Lease)]
        for item in (cluster, reference)
    )
    assert leases == expected_leases
    assert [holder for holder, _ in leases] == [0, None, 3]
    committed, expected = cluster.leader.committed, reference.leader.committed
    assert committed.spent_wh == expected.spent_wh
    assert cluster.leader._log.meter.charged_wh == reference.leader._log.meter.charged_wh <= 2


@pytest.mark.simulated
def test_lease_can_return_to_the_ground_after_every_round(job):
    cluster = run_job(job, successors=dict.fromkeys(range(2, 40, 2), 4))
    assert np.count_nonzero([lease.holder is None for lease in list_records(cluster, Lease)]) > 5
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_clock_is_durable_before_an_uplink_while_a_status_is_unknown(job, monkeypatch):
    @wrap_function(monkeypatch, TimeService, "_run_hop")
    def fail_satellite_before_hop(original, self, node, parcel):
        yield from self._note_failure(3)
        yield from original(self, node, parcel)

    cluster = build_cluster(job)
    run_until(cluster, lambda: any(isinstance(event, ParcelSent) for event in cluster.events))
    (uplink,) = (event for event in cluster.events if isinstance(event, ParcelSent))
    assert cluster.leader.journal.time_s >= uplink.segments[-1][1]


def test_new_time_service_fires_no_fault_again():
    schedule = FaultSchedule([build_fault("wipe_disk", (0,), 5, 50)], range(1))
    schedule.begin_attempt(1, 0, 10, {})
    assert schedule.begin_attempt(2, 10, 20, {}).fired
    assert not any(schedule.begin_attempt(0, time_s, time_s, {}).fired for time_s in (11, 12))


def test_fault_needs_a_boundary_again_after_a_rewind_to_before_its_start():
    schedule = FaultSchedule([build_fault("partition", (0,), 5, 50)], range(1))
    for interval_s in (0, 10), (6, 6), (0, 10), (1, 1):
        schedule.begin_attempt(1, *interval_s, {}, is_led_by_ground=False)
    assert schedule.build_timeline(1).next_fault_s == 5


def test_fault_is_armed_again_if_a_new_time_service_goes_back():
    schedule = FaultSchedule([build_fault("pause", (0,), 5, 50)], range(1))
    schedule.begin_attempt(1, 0, 10, {})
    assert schedule.begin_attempt(1, 60, 60, {}).paused == set()
    assert schedule.begin_attempt(0, 10, 10, {}, is_led_by_ground=False).paused == {0}


@pytest.mark.simulated
def test_leadership_transfer_that_arrives_twice_stays_within_the_budget(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, TimeService, "_await_arrival")
    def lose_reply(original, self, node, target):
        reply = yield from original(self, node, target)
        return None if target == 1 else reply

    monkeypatch.setattr(time_service, "MAX_BATCH_HOP_COUNT", 0)  # A batch has no such reply.
    job = build_mesh_job(tmp_path, **{"training.energy_budget_wh": 2, "training.horizon_s": 400})
    # The ground's answer to a heartbeat would stop the second leader while it awaits a plan's end.
    cluster = run_job(job, [build_fault("crash", (4, 5), 9, 70)], successors={2: 1})
    assert sum(entry.cause == "handover" for entry in list_records(cluster, Succession)) == 2
    assert "is exhausted" in list_records(cluster, Finish)[0].reason
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_parcel_tells_a_satellite_without_a_gauge_which_plans_have_begun(job):
    cluster = build_cluster(job)
    run_until(cluster, lambda: has_sent_parcel(cluster, "Heartbeat"))
    node = cluster._nodes[target := cluster.events[-1].target]
    node.disk.replace_files({})
    node.gauge, cluster.satellites[target] = None, cluster.start_satellite(target)
    run_until(cluster, lambda: node.gauge)
    assert node.gauge.compute_end_s == list_records(cluster, Plan)[-1].schedule.deadline_s
