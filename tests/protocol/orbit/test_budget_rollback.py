"""A former leader with a rolled-back disk may lead again, but only within the budget."""

import pytest
from orbit_support import ScriptedPlanner, build_cluster
from protocol.orbit.test_budget import (
    assert_debits_are_counted,
    build_budget_job,
    get_finish,
    run_until,
)

from orbital_rebalancer.records.history import DiskDamaged


def run_past_handover(directory):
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


@pytest.mark.parametrize("is_wiped_first", [False, True])
def test_rollback_after_a_lost_gauge_stays_within_the_budget(tmp_path, is_wiped_first):
    cluster, backup_files = run_past_handover(tmp_path)
    cluster._nodes[0].gauge = None
    if is_wiped_first:
        restart_with_files(cluster, {})
        run_until(cluster, lambda: cluster._nodes[0].gauge is not None)
    restart_with_files(cluster, backup_files)
    run_until(cluster)
    assert "is exhausted" in get_finish(cluster).reason
    assert_debits_are_counted(cluster)
