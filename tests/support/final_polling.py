"""Runs a job to its target, and checks that every tile is held."""

import dataclasses

import numpy as np
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
)

from orbital_rebalancer.records.log import Finish

HORIZON_S = 8000


def run_to_target(directory, faults, read_clock_s=lambda: 0.0, **settings):
    """Every version meets the target."""
    defaults = {
        "planner.policy": "none",
        "training.aggregator": "ground",
        "training.horizon_s": HORIZON_S,
        "faults.random_per_epoch": 1e-12,  # a scenario with disk faults polls after its target
    }
    job = build_mesh_job(directory, **defaults | settings)
    is_led_by_ground = job.scenario.training.aggregator == "ground"
    cluster = build_cluster(
        job, faults, job.planner if is_led_by_ground else ScriptedPlanner(job.planner)
    )
    recalls = np.ones(job.dataset.spec.class_count)
    cluster.leader_config = dataclasses.replace(
        cluster.leader_config, evaluate=lambda _: recalls, read_clock_s=read_clock_s
    )
    cluster.start_leader()
    while cluster.run_step():
        pass
    assert list_records(cluster, Finish)[0].status == "reached"
    assert get_violation_codes(cluster) == set()
    return cluster


def assert_all_tiles_are_held(cluster):
    assert [executor._store.held for executor in cluster.satellites] == [
        list(ranges) for ranges in cluster.job.initial_ranges
    ]
    assert not cluster.leader.committed.silent.any()
