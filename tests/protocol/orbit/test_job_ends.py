"""What the ground still knows when a job that a satellite led has ended."""

from orbit_support import (
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    run_job,
    write_contacts,
)
from protocol.orbit.test_job_end import extend_job

from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.records.history import DiskDamaged, LoadDebited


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
    assert manager._grants.list_keepers()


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
