"""A disk fault in the last epoch that the ground leads."""

from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_cluster, build_fault, build_mesh_job, list_records

from orbital_rebalancer.records.history import DiskDamaged, FaultInjected
from orbital_rebalancer.records.log import Commit


def run_ground_job(job, faults):
    cluster = build_cluster(job, faults, job.planner)
    while cluster.run_step():
        pass
    return cluster


@mark_known_issue("a disk fault in the ground's last epoch is counted, but not applied")
def test_disk_fault_of_the_last_epoch_is_applied(tmp_path):
    with guard_setup():
        job = build_mesh_job(tmp_path, **{"training.aggregator": "ground", "ground.archive": False})
        time_s = list_records(run_ground_job(job, []), Commit)[-1].time_s - 1
        cluster = run_ground_job(job, [build_fault("wipe_disk", (1,), time_s, time_s)])
        assert any(isinstance(event, FaultInjected) for event in cluster.events)
    assert any(isinstance(event, DiskDamaged) for event in cluster.events)
