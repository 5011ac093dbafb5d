"""Under an energy budget, a job reaches its target despite failed leaders and links."""

from itertools import combinations

import pytest
from support.budget_jobs import (
    AMPLE_BUDGET_WH,
    assert_debits_are_counted,
    build_budget_job,
    get_finish,
    run_until,
)
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_grantees,
    list_records,
    list_version_times_s,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import write_rows

import orbital_rebalancer as orbital
from orbital_rebalancer.execution.leader_executor import LeaderExecutor
from orbital_rebalancer.protocol.effects import InspectCluster
from orbital_rebalancer.protocol.orbit.calls import Acknowledge, Status
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.protocol.orbit.role import OrbitRole
from orbital_rebalancer.records.history import DiskDamaged
from orbital_rebalancer.records.log import Plan, Succession
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

SLOW_PAIRS = {(0, 1), (0, 3), (1, 2), (2, 3), (2, 4)}
SCENARIO = """
seed = 2047
constellation.contacts = "contacts.csv"
faults.schedule = "faults.csv"
data = { tiles_per_satellite = 200, tile_size = 8, skew = "shards", classes_per_satellite = 4 }
energy = { initial_wh = 48.6, idle_w = 0, allowance_wh_per_orbit = 40 }
planner = { policy = "none", pilot = false }

[training]
aggregator = "orbit"
model = "mlp"
tiles_per_s = 10
target_accuracy = 0.45
horizon_s = 400
energy_budget_wh = 8
"""
FAULTS = """time_s,kind,target,duration_s
1.7,link_drop,sat1;sat4,1000
15.3,link_drop,sat0;sat2,10
11.7,link_drop,sat0;sat4,10
11.4,link_drop,sat0;sat1,1000
"""
BUDGET_WH = 10


def build_direct_job(directory):
    """One station has a contact with every satellite."""
    settings = write_contacts(directory, [f"gs0,sat{index},0,9000,1e9" for index in range(4)])
    return build_budget_job(directory, AMPLE_BUDGET_WH, 300, **settings)


@pytest.mark.simulated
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


@pytest.mark.simulated
def test_grant_of_an_earlier_coordinator_is_not_duplicated(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, LeaderExecutor, "execute_effect")
    def stop_grantee(original, executor, effect):
        if isinstance(effect, InspectCluster):
            executor.down_satellites |= absent_satellites
        return original(executor, effect)

    @wrap_function(monkeypatch, LeaseManager, "handle_call")
    def fail_before_acknowledgement(original, manager, call, time_s):
        if isinstance(call, Acknowledge) and not absent_satellites:
            absent_satellites.add(call.target)
            raise InterruptedError
        return original(manager, call, time_s)

    absent_satellites, cluster = set(), build_cluster(build_direct_job(tmp_path))
    with pytest.raises(InterruptedError):
        run_until(cluster)
    cluster.start_leader()
    run_until(cluster, lambda: cluster.leader.committed.model_version > 0)
    assert absent_satellites == {0}
    assert 0 not in {entry.leader for entry in list_records(cluster, Succession)}
    assert cluster.leader.committed.model_version > 0
    assert_debits_are_counted(cluster)


@pytest.mark.simulated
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
    assert_debits_are_counted(cluster)


@pytest.mark.simulated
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


@pytest.mark.processes
def test_job_reaches_its_target_if_the_link_to_the_successor_is_down(tmp_path):
    """Under an energy budget, link drops around a drained leader do not prevent the target."""
    rows = ["source,target,start_s,end_s,rate_bps,reverse_rate_bps,light_s"]
    for source, target in combinations(range(5), 2):
        rate_bps = 5e8 if (source, target) in SLOW_PAIRS else 2e9
        rows.append(f"sat{source},sat{target},0,20000,{rate_bps},2e9,0")
    rows += [f"gs0,sat{index},0,20000,1e9,1e9,0" for index in (0, 3)]
    (tmp_path / "contacts.csv").write_text("\n".join(rows) + "\n")
    (tmp_path / "faults.csv").write_text(FAULTS)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    scenario = orbital.load_scenario(tmp_path / "scenario.toml")
    assert orbital.run(scenario, output=tmp_path / "run").summary["reached_target"]


def run_past_leadership_transfer(directory):
    """Return the cluster after sat1 has succeeded sat0, and the files of sat0 as the leader."""
    job = build_budget_job(directory, 4, 600)
    cluster = build_cluster(job, planner=ScriptedPlanner(job.planner, successors={4: 1}))
    run_until(cluster, lambda: cluster.leader.journal.epoch == 3)
    backup_files = cluster.disks[0].copy_files()
    run_until(cluster, lambda: cluster.leader.journal.epoch == 7)
    assert cluster.leader.journal.leader == 1
    return cluster, backup_files


def restart_with_files(cluster, files):
    cluster.record_event(DiskDamaged(0, "stale_disk"))
    cluster.disks[0].replace_files(files)
    cluster.restart_job()


@pytest.mark.simulated
@pytest.mark.parametrize("is_wiped_first", [False, True])
def test_rollback_after_a_lost_gauge_stays_within_the_budget(tmp_path, is_wiped_first):
    """A former leader with a rolled-back disk may lead again, but only within the budget."""
    cluster, backup_files = run_past_leadership_transfer(tmp_path)
    cluster._nodes[0].gauge = None
    if is_wiped_first:
        restart_with_files(cluster, {})
        run_until(cluster, lambda: cluster._nodes[0].gauge is not None)
    restart_with_files(cluster, backup_files)
    run_until(cluster)
    assert "is exhausted" in get_finish(cluster).reason
    assert_debits_are_counted(cluster)


@pytest.mark.simulated
@pytest.mark.parametrize("sender", [0, 1], ids=["leader", "relay"])
def test_versions_arrive_while_the_fastest_route_has_a_failed_link(tmp_path, sender):
    """Under a budget, checkpoints take a detour around a failed link."""
    rows = ["sat0,sat1,0,9000,1e9", f"sat{sender},sat2,0,9000,2e9", f"sat{sender},sat3,0,9000,1e9"]
    rows += ["sat2,sat3,0,9000,1e9", "gs0,sat2,0,9000,1e9", "gs1,sat3,0,9000,1e9"]
    settings = write_rows(tmp_path, rows) | {
        "planner.policy": "none",
        "training.energy_budget_wh": BUDGET_WH,
        "training.model_bytes": 1e8,
        "training.target_accuracy": 0.99,
    }
    faults = [build_fault("link_drop", (sender, 2), 15, 9000)]
    cluster = run_job(build_mesh_job(tmp_path, **settings), faults)
    assert sum(time_s > 30 for time_s in list_version_times_s(cluster)) >= 6
    assert sum_debited_wh(cluster.events) <= BUDGET_WH
    assert get_violation_codes(cluster) == set()
