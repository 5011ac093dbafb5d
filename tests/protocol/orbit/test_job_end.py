"""What becomes of an open lease when the job ends, and what the ground still learns."""

from dataclasses import replace

import pytest
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import extend_job

from orbital_rebalancer.protocol.orbit.leader_outbox import LeaderOutbox
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.records.history import DiskDamaged, LoadDebited
from orbital_rebalancer.records.log import Commit, Finish, Lease
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

pytestmark = pytest.mark.simulated

PASSES = ["gs0,sat0,0,10,1e8", "gs0,sat0,200,9000,1e8"]


def count_rounds(cluster):
    return sum(commit.round is not None for commit in list_records(cluster, Commit))


@pytest.mark.parametrize("budget_wh", [None, 3, 100])
@pytest.mark.parametrize("horizons_s", [(100, 400), (100, 150, 400)])
def test_later_horizon_delivers_the_undelivered_rounds(tmp_path, budget_wh, horizons_s):
    settings = write_contacts(tmp_path, PASSES) | {"planner.policy": "none"}
    settings["training.energy_budget_wh"] = budget_wh
    first, *later_jobs = (
        build_mesh_job(tmp_path, **settings, **{"training.horizon_s": horizon_s})
        for horizon_s in horizons_s
    )
    cluster = run_job(first)
    assert count_rounds(cluster) > cluster.leader.committed.round_count + 3
    assert get_violation_codes(cluster) == set()
    for job in later_jobs:
        extend_job(cluster, job)
    committed, finish = cluster.leader.committed, list_records(cluster, Finish)[-1]
    assert committed.round_count == count_rounds(cluster)
    if budget_wh == 3:
        assert (finish.status, committed.lease_holder) == ("infeasible", None)
    else:
        assert (finish.status, committed.version_s > 350) == ("horizon", True)
    assert get_violation_codes(cluster) == set()


def test_higher_budget_overrules_a_final_report_that_was_on_its_way(tmp_path):
    def build_job(rows, horizon_s, budget_wh):
        settings = {"training.horizon_s": horizon_s, "training.energy_budget_wh": budget_wh}
        settings |= write_contacts(tmp_path, rows) | {"planner.policy": "none"}
        return build_mesh_job(tmp_path, **settings)

    end_s = run_job(build_job(["gs0,sat0,0,9000,1e8"], 300, 1.5)).leader.committed.time_s
    rows = [f"gs0,sat0,0,{end_s - 2},1e8", "gs0,sat0,500,9000,1e8"]
    cluster, second = run_job(build_job(rows, 300, 1.5)), build_job(rows, 700, 100)
    assert list_records(cluster, Finish)[-1].status == "horizon"
    extend_job(cluster, second)
    assert list_records(cluster, Finish)[-1].status == "horizon"
    assert list_records(cluster, Lease)[1].reason == "the leader gave it back"
    assert cluster.leader.committed.version_s > 650
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("table", ["sunlight", "contacts"])
def test_lease_ends_with_the_last_downlink_of_a_table(tmp_path, table):
    if table == "contacts":
        settings = write_contacts(tmp_path, ["gs0,sat0,0,60,1e8"])
    else:
        rows = [f"sat{index},0,60" for index in range(4)]
        (path := tmp_path / "short.csv").write_text("\n".join(["satellite,start_s,end_s", *rows]))
        settings = {"constellation.sunlight": str(path), "energy.eclipse_factor": 0}
    cluster = build_cluster(build_mesh_job(tmp_path, **settings, **{"training.horizon_s": 8000}))
    while cluster.run_step():
        pass
    finish = list_records(cluster, Finish)[-1]
    assert (finish.status, "table is exhausted" in finish.reason) == ("infeasible", True)
    assert list_records(cluster, Lease)[-1].time_s == pytest.approx(60, abs=0.1)
    assert get_violation_codes(cluster) == set()


def test_budget_that_is_added_later_counts_the_steps_of_the_standbys(tmp_path):
    settings = {"planner.policy": "none", "training.flops": 2e7}
    cluster = run_job(build_mesh_job(tmp_path, **settings), standbys=(1, 2))
    debited_wh = sum_debited_wh(cluster.events)
    assert debited_wh > sum(commit.energy_wh for commit in list_records(cluster, Commit)) + 0.4
    settings |= {"training.horizon_s": 400, "training.energy_budget_wh": debited_wh + 2}
    extend_job(cluster, build_mesh_job(tmp_path, **settings))
    assert debited_wh + 0.5 < sum_debited_wh(cluster.events) <= debited_wh + 2
    assert get_violation_codes(cluster) == set()


def lose_tiles_in_surplus_epoch(tmp_path, has_archive):
    contacts = write_contacts(tmp_path, ["gs0,sat2,0,9000,1e6", "gs1,sat0,0,1,1e9"])
    settings = {"training.target_accuracy": 0.4, "training.horizon_s": 3000, "data.tile_bytes": 1e4}
    settings |= {"planner.policy": "none", "ground.archive": has_archive}
    job = build_mesh_job(tmp_path, **contacts, **settings)
    target_epoch = run_job(job).leader._stopping.target_epoch
    cluster = build_cluster(job)
    while cluster.leader.journal.epoch <= target_epoch:
        assert cluster.run_step()
    cluster.record_event(DiskDamaged(1, "bit_rot"))
    cluster.disks[1].remove("segment-0.tiles")
    cluster.satellites[1] = cluster.start_satellite(1)
    while cluster.run_step():
        pass
    assert cluster.leader._stopping.target_epoch == target_epoch
    return job, cluster


def test_surplus_loss_without_any_copy_is_not_awaited(tmp_path):
    _, cluster = lose_tiles_in_surplus_epoch(tmp_path, has_archive=False)
    assert not cluster.leader.committed.ownership.is_missing.any()  # A poll would commit the loss.


def test_loss_that_only_surplus_epochs_report_is_restored(tmp_path):
    job, cluster = lose_tiles_in_surplus_epoch(tmp_path, has_archive=True)
    assert cluster.satellites[1]._store.held == job.initial_ranges[1]
    assert get_violation_codes(cluster) == set()


def test_relays_of_the_last_checkpoint_are_known_after_the_budget_is_spent(tmp_path):
    settings = {
        "training.energy_budget_wh": 3,
        "training.horizon_s": 3000,
        "planner.policy": "none",
        "training.target_accuracy": 0.99,
    }
    cluster = run_job(build_mesh_job(tmp_path, **settings))
    manager = LeaseManager(cluster.leader_config, cluster.leader._log)
    assert "training.energy_budget_wh" in cluster.leader._log.finish.reason
    assert cluster.leader.committed.model_version > 0
    assert manager._grants.list_checkpoint_holders()


def test_hops_in_progress_at_the_target_are_debited_before_the_job_ends(tmp_path):
    def list_counted_loads():
        events = (event for event in cluster.events if isinstance(event, LoadDebited))
        return [load for event in events for load in event.loads if load[0] < target_s]

    rows = [f"gs{index},sat{index},0,9000,1.5e6" for index in range(4)]
    settings = {
        "training.target_accuracy": 0.4,
        "training.horizon_s": 900,
        "planner.policy": "none",
    }
    cluster = run_job(job := build_mesh_job(tmp_path, **write_contacts(tmp_path, rows), **settings))
    target_s = cluster.leader.committed.version_s
    loads = list_counted_loads()
    extend_job(cluster, job)
    assert list_counted_loads() == loads
    assert max(end_s for _, end_s, _ in loads) > target_s + 1


def test_stop_does_not_depend_on_a_later_fault_of_the_running_epoch(tmp_path, monkeypatch):
    job, sent = build_mesh_job(tmp_path), []

    @wrap_function(monkeypatch, LeaderOutbox, "_send_bundle")
    def send_bundle(original, outbox, destination, bundle, *arguments):
        sent.append((outbox._forwarder.time_s, bundle))
        return original(outbox, destination, bundle, *arguments)

    def list_last_bundles(faults):
        """Return the confirmation of the stop, and the dismissal of the standby."""
        sent.clear()
        cluster = build_cluster(job, faults, ScriptedPlanner(job.planner, standbys=(1,)))
        evaluate = cluster.leader_config.evaluate

        def evaluate_by_rounds(parameters):
            return evaluate(parameters) * (1 + (cluster.leader.committed.round_count >= 2))

        cluster.leader_config = replace(cluster.leader_config, evaluate=evaluate_by_rounds)
        cluster.start_leader()
        while cluster.run_step():
            pass
        assert get_violation_codes(cluster) == set()
        return sent[-2:]

    expected = list_last_bundles([])
    stop_s, confirmation = expected[0]
    fault_s = (stop_s + confirmation.busy_until_s) / 2
    assert stop_s < fault_s
    assert list_last_bundles([build_fault("pause", (0,), fault_s, fault_s + 20)]) == expected
