"""Without an archive, a job that reaches its target first takes lost tiles from former owners."""

import dataclasses

import numpy as np
import pytest
from orbit_support import (
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
)

from orbital_rebalancer.base.ranges import clip_ranges
from orbital_rebalancer.protocol.retention import list_intervals
from orbital_rebalancer.records.log import Commit, Finish
from orbital_rebalancer.records.store import get_segment_name, list_segments


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    """Three tiles move from sat1 to sat3."""
    policy = "orbital_rebalancer.simulation.jobs:DeliveryPolicy"
    settings = {"ground.archive": False, "planner.policy": policy, "training.horizon_s": 2000}
    return build_mesh_job(tmp_path_factory.mktemp("delivery"), **settings)


def run_to_target(job, faults):
    cluster = build_cluster(job, faults)
    recalls = np.ones(job.dataset.spec.class_count)
    cluster.leader_config = dataclasses.replace(cluster.leader_config, evaluate=lambda _: recalls)
    cluster.start_leader()
    while cluster.run_step():
        pass
    assert list_records(cluster, Finish)[0].reason.endswith("ground.archive = false")
    assert get_violation_codes(cluster) == set()
    return cluster


@pytest.mark.parametrize(
    "faults",
    [
        [build_fault("wipe_disk", (3,), 21, 60)],
        [build_fault("wipe_disk", (3,), 21, 22), build_fault("pause", (1,), 21, 700)],
    ],
    ids=["loss is unreported at the target", "former owner returns after the polling"],
)
def test_no_satellite_holds_a_missing_tile_at_the_end(job, faults):
    cluster = run_to_target(job, faults)
    assert any(commit.returns for commit in list_records(cluster, Commit))
    ownership = cluster.leader.committed.ownership
    missing = list_intervals(ownership, ownership.is_missing)
    held = [bounds for executor in cluster.satellites for bounds in executor._store.held]
    assert not any(clip_ranges(missing, *bounds) for bounds in held)


def test_job_does_not_wait_for_a_copy_that_is_lost_too(job):
    cluster = run_to_target(job, [build_fault("wipe_disk", (1, 3), 21, 60)])
    assert not any(commit.returns for commit in list_records(cluster, Commit))
    assert cluster.leader.committed.time_s < 300


def test_new_owner_reads_its_tiles_before_their_copies_are_released(job):
    cluster = build_cluster(job)
    while not any(len(commit.handoffs) for commit in list_records(cluster, Commit)):
        cluster.run_step()
    segment, read_into = list_segments(cluster.disks[3].list_files())[1], cluster.disks[3].read_into
    name = get_segment_name(segment)
    cluster.disks[3].read_into = lambda *args: 0 if args[0] == name else read_into(*args)
    machine = cluster.satellites[3].machine
    machine.train = lambda: skip_training(machine)
    cluster.run_until_epoch(10)
    assert any(commit.returns for commit in list_records(cluster, Commit))
    assert not cluster.leader.committed.ownership.is_missing.any()


def skip_training(machine):
    """Training could sample a damaged tile, and so notice the damage."""
    machine._execution.training = None
    return machine._report_if_complete()
