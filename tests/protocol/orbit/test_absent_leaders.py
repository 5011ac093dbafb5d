"""Under a budget, the job goes on without a leader that fails outside the fault schedule."""

import pytest
from orbit_support import (
    build_cluster,
    build_fault,
    list_grantees,
    list_records,
    list_version_times_s,
    wrap_function,
    write_contacts,
)
from protocol.orbit.test_budget import (
    AMPLE_BUDGET_WH,
    assert_debits_are_counted,
    build_budget_job,
    run_until,
)

from orbital_rebalancer.execution.leader_executor import LeaderExecutor
from orbital_rebalancer.protocol.effects import InspectCluster
from orbital_rebalancer.protocol.orbit.calls import Status
from orbital_rebalancer.protocol.orbit.role import OrbitRole
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.simulation.memory_disk import MemoryDisk


def build_direct_job(directory):
    """One station has a contact with every satellite."""
    settings = write_contacts(directory, [f"gs0,sat{index},0,9000,1e9" for index in range(4)])
    return build_budget_job(directory, AMPLE_BUDGET_WH, 300, **settings)


@pytest.mark.parametrize("version_count", [0, 2], ids=["before_the_grant", "during_the_lease"])
def test_leader_on_a_lost_host_is_replaced(tmp_path, monkeypatch, version_count):
    @wrap_function(monkeypatch, LeaderExecutor, "execute_effect")
    def stop_leader(original, executor, effect):
        if isinstance(effect, InspectCluster):
            executor.down_satellites |= absent_satellites
        return original(executor, effect)

    absent_satellites, cluster = set(), build_cluster(build_direct_job(tmp_path))
    run_until(cluster, lambda: cluster.leader.committed.lease == 1)
    run_until(cluster, lambda: cluster.leader.committed.model_version == version_count)
    absent_satellites.add(0)
    run_until(cluster)
    assert max(list_version_times_s(cluster)) > 250
    assert_debits_are_counted(cluster)


def test_leader_that_cannot_save_a_probe_is_replaced(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "handle_call")
    def fail_to_save(original, role, call, term, slot, time_s):
        if role._member.satellite == 0 and time_s > 30:
            return Status(is_durable=False)
        return (yield from original(role, call, term, slot, time_s))

    cluster = build_cluster(build_direct_job(tmp_path))
    run_until(cluster)
    assert list_grantees(cluster) == [0, 3]
    assert max(list_version_times_s(cluster)) > 250


@pytest.mark.parametrize("kind", ["wipe_live_disk", "stale_live_disk"])
def test_idle_leader_reopens_a_replaced_directory(tmp_path, monkeypatch, kind):
    @wrap_function(monkeypatch, MemoryDisk, "append")
    def append_to_deleted_directory(original, disk, name, data):
        if disk.is_replaced():
            raise FileNotFoundError(name)
        original(disk, name, data)

    settings = write_contacts(tmp_path, ["gs0,sat0,0,5,1e9", "gs0,sat0,600,9000,1e9"])
    job = build_budget_job(tmp_path, 3, 2000, **settings)
    cluster = build_cluster(job, [build_fault(kind, (0,), 400, 790)])
    run_until(cluster)
    assert not any(300 < plan.schedule.start_s < 400 for plan in list_records(cluster, Plan))
    assert cluster.leader.committed.time_s > 600
    assert_debits_are_counted(cluster)
