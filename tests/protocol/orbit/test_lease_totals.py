"""Under a budget, only a lease whose total is permanently lost keeps its reservation."""

import math

import msgspec
import pytest
from msgspec.structs import replace
from orbit_support import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    wrap_function,
    write_contacts,
)

from orbital_rebalancer.execution.leader_executor import LeaderExecutor
from orbital_rebalancer.protocol.effects import InspectCluster
from orbital_rebalancer.protocol.orbit.bundles import Notice, TotalRequest
from orbital_rebalancer.protocol.orbit.calls import Acknowledge, Status
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.protocol.orbit.role import OrbitRole
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import ParcelSent
from orbital_rebalancer.records.log import Commit, Delivery, Lease, Plan, Succession
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

BUDGET_WH = 1e4
STATIONS = (4, 5)


def build_budget_job(directory, horizon_s=300, rate_bps=None):
    """With rate_bps, one station has a contact with every satellite."""
    settings = {"training.energy_budget_wh": BUDGET_WH, "training.horizon_s": horizon_s}
    if rate_bps:
        settings |= write_contacts(directory, [f"gs0,sat{i},0,9000,{rate_bps}" for i in range(4)])
    return build_mesh_job(directory, **settings, **{"planner.policy": "none"})


def run_until(cluster, is_done=lambda: False):
    while not is_done() and cluster.run_step():
        pass
    return cluster


def list_lost_leases(cluster):
    """Return the ended leases that have a reservation, after checking the budget's invariant."""
    committed = cluster.leader.committed
    counted_wh = committed.spent_wh + committed.reserved_wh
    assert sum_debited_wh(cluster.events) <= counted_wh <= BUDGET_WH
    assert get_violation_codes(cluster) == set()
    parts = {}
    for delivery in list_records(cluster, Delivery):
        parts |= delivery.parts
    accounts = msgspec.msgpack.decode(parts["lease"])["accounts"]
    return sorted(accounts.keys() - {committed.lease})


def get_revocation_s(job, faults):
    cluster = build_cluster(job, faults)
    run_until(cluster, lambda: cluster.leader.committed.lease == 2)
    return list_records(cluster, Lease)[1].time_s


@pytest.fixture
def absent_satellites(monkeypatch):
    """The satellites in the returned set are down outside the fault schedule."""
    satellites = set()

    @wrap_function(monkeypatch, LeaderExecutor, "execute_effect")
    def execute_effect(original, executor, effect):
        if isinstance(effect, InspectCluster):
            executor.down_satellites |= satellites
        return original(executor, effect)

    return satellites


def test_lease_of_a_leader_on_a_lost_host_is_revoked(tmp_path, absent_satellites):
    cluster = build_cluster(build_budget_job(tmp_path, rate_bps=1e9))
    run_until(cluster, lambda: cluster.leader.committed.model_version == 2)
    absent_satellites.add(0)
    run_until(cluster)
    assert max(list_version_times_s(cluster)) > 250
    assert list_lost_leases(cluster) == [1]


def test_grant_to_a_holder_on_a_lost_host_keeps_no_reservation(tmp_path, absent_satellites):
    cluster = build_cluster(build_budget_job(tmp_path, rate_bps=1e9))
    run_until(cluster, lambda: cluster.leader.committed.lease == 1)
    absent_satellites.add(0)
    run_until(cluster)
    assert max(list_version_times_s(cluster)) > 250
    assert list_lost_leases(cluster) == []


def test_grant_of_an_earlier_coordinator_is_not_duplicated(
    tmp_path, monkeypatch, absent_satellites
):
    @wrap_function(monkeypatch, LeaseManager, "handle_call")
    def fail_before_acknowledgement(original, manager, call, time_s):
        if isinstance(call, Acknowledge) and not absent_satellites:
            absent_satellites.add(call.target)
            raise InterruptedError
        return original(manager, call, time_s)

    cluster = build_cluster(build_budget_job(tmp_path, 100, rate_bps=1e9))
    with pytest.raises(InterruptedError):
        run_until(cluster)
    cluster.start_leader()
    run_until(cluster)
    assert list_records(cluster, Succession)[0].time_s > list_records(cluster, Lease)[1].time_s
    assert list_lost_leases(cluster) == [1]


def test_probe_that_may_have_arrived_counts(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "handle_call")
    def fail_to_save(original, role, call, term, slot, time_s):
        if role._member.satellite == 0 and time_s > 30:
            return Status(is_durable=False)
        return (yield from original(role, call, term, slot, time_s))

    cluster = run_until(build_cluster(build_budget_job(tmp_path, rate_bps=1e9)))
    assert list_records(cluster, Lease)[1].suspect == 0
    assert max(list_version_times_s(cluster)) > 250


@pytest.mark.parametrize("kind", ["crash", "partition"])
def test_total_is_sent_again_after_a_station_outage(tmp_path, kind):
    faults = [build_fault(kind, (0,), 20, 100), build_fault("partition", STATIONS, 95, 150)]
    job = build_budget_job(tmp_path)
    cluster = run_until(build_cluster(job, faults))
    assert list_records(cluster, Lease)[1].time_s < 95
    assert list_lost_leases(cluster) == []

    restarted = build_cluster(job, faults)
    for request_count in range(1, count_total_requests(cluster) + 1):
        run_until(restarted, lambda count=request_count: count_total_requests(restarted) >= count)
        restarted.restart_job()
    run_until(restarted)
    assert list_lost_leases(restarted) == []
    assert encode(list_records(restarted, Commit)) == encode(list_records(cluster, Commit))


class GroundFallbackPlanner(ScriptedPlanner):
    """After the first lease, the ground leads to the end."""

    def schedule_epoch(self, snapshot):
        schedule = super().schedule_epoch(snapshot)
        return schedule if snapshot.epoch == 1 else replace(schedule, successor=None)


def test_ground_that_leads_requests_a_lost_total(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, LeaseManager, "_open_bundle")
    def drop_bundles_during_an_outage(original, manager, *arguments):
        if not 20 < manager._courier.time_s < 45:
            original(manager, *arguments)

    @wrap_function(monkeypatch, OrbitRole, "_handle_wake")
    def end_tenure_during_the_outage(original, role, *arguments):
        if role._courier.time_s > 20:
            role._end_tenure(has_charged_plans=True)
        yield from original(role, *arguments)

    job = build_budget_job(tmp_path, 70)
    clusters = [build_cluster(job, planner=GroundFallbackPlanner(job.planner)) for _ in range(2)]
    run_until(clusters[1], lambda: count_total_requests(clusters[1]) > 0).restart_job()
    for cluster in map(run_until, clusters):
        assert [lease.holder for lease in list_records(cluster, Lease)] == [0, None]
        assert list_lost_leases(cluster) == []
        assert cluster.leader.committed.reserved_wh == 0
    assert len({encode(list_records(cluster, Commit)) for cluster in clusters}) == 1


def count_total_requests(cluster):
    sent = (event for event in cluster.events if isinstance(event, ParcelSent))
    return len({event.bundle for event in sent if event.kind == "TotalRequest"})


@pytest.mark.parametrize("is_handover", [False, True])
def test_former_leader_that_leads_again_reports_its_total(tmp_path, monkeypatch, is_handover):
    @wrap_function(monkeypatch, OrbitRole, "_open_bundle")
    def ignore_the_ground_until_next_tenure(original, role, bundle):
        is_old = role._replica is not None and role._replica.notice.lease == 1
        if not (is_old and role._courier.time_s > 20 and isinstance(bundle, Notice | TotalRequest)):
            yield from original(role, bundle)

    @wrap_function(monkeypatch, OrbitRole, "_handle_wake")
    def wait_without_heartbeats(original, role, call, term, slot):
        if role._replica.notice.lease == 1 and role._courier.time_s > 20:
            role._state.tenure.due_s = math.inf
        else:
            yield from original(role, call, term, slot)

    @wrap_function(monkeypatch, LeaseManager, "grant_lease")
    def grant_lease(original, manager, holder):
        holder = 1 if is_handover and manager._log.committed.lease else 0
        return manager._append_lease(holder, manager._log.committed.time_s, "granted")

    job = build_budget_job(tmp_path, 200)
    planner = ScriptedPlanner(job.planner, successors={9: 0} if is_handover else {})
    cluster = run_until(build_cluster(job, planner=planner))
    successions = [(entry.leader, entry.cause) for entry in list_records(cluster, Succession)]
    assert (0, "handover" if is_handover else "lease") in successions[1:]
    assert list_lost_leases(cluster) == []


def test_grant_of_several_parcels_to_a_crashed_holder_keeps_no_reservation(tmp_path):
    job = build_budget_job(tmp_path, 900, rate_bps=1e6)
    faults = [build_fault("crash", (0,), 100, 9000)]
    faults.append(build_fault("crash", (3,), get_revocation_s(job, faults) - 1, 9000))
    cluster = run_until(build_cluster(job, faults))
    grants = [e for e in cluster.events if isinstance(e, ParcelSent) and e.kind == "Grant"]
    assert list_records(cluster, Lease)[2].holder == 3
    assert grants[-1].count > 1
    assert list_lost_leases(cluster) == [1]


@pytest.mark.parametrize("kind", ["wipe_live_disk", "stale_live_disk"])
def test_waiting_leader_reopens_a_replaced_directory(tmp_path, monkeypatch, kind):
    @wrap_function(monkeypatch, MemoryDisk, "append")
    def append_to_deleted_directory(original, disk, name, data):
        if disk.is_replaced():
            raise FileNotFoundError(name)
        original(disk, name, data)

    settings = {"training.energy_budget_wh": 3, "training.horizon_s": 2000}
    settings |= write_contacts(tmp_path, ["gs0,sat0,0,5,1e9", "gs0,sat0,600,9000,1e9"])
    job = build_mesh_job(tmp_path, **settings, **{"planner.policy": "none"})
    cluster = run_until(build_cluster(job, [build_fault(kind, (0,), 400, 790)]))
    assert not any(300 < plan.schedule.start_s < 600 for plan in list_records(cluster, Plan))
    assert cluster.leader.committed.round_count > 0
    assert list_lost_leases(cluster) == []
