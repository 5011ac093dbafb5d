"""Jobs whose satellites capture their tiles."""

from dataclasses import replace
from functools import cache

from support.orbit_jobs import build_cluster

from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.simulation.jobs import build_custom_job

TILE_COUNT, DURATION_S, TILE_BYTES = 40, 80, 2e6


@cache
def build_job(aggregator="ground", policy="full", capacity=1000, has_archive=False):
    """Each satellite captures a tile every 2 s."""
    settings = {
        "data.capture_duration_s": DURATION_S,
        "data.tiles_per_satellite": TILE_COUNT,
        "data.storage_bytes": capacity * TILE_BYTES,
        "ground.archive": has_archive,
        "energy.allowance_wh_per_orbit": 1000,
        "training.aggregator": aggregator,
        "training.samples_per_round": 16,
        "training.tiles_per_s": 2,
        "training.horizon_s": 150,
        "planner.policy": policy,
        "planner.pilot": False,
    }
    return build_custom_job(settings)


def run_cluster(job, faults=(), restart_stride=0):
    if faults:  # The checker reads the scenario, but no file.
        scenario = apply_overrides(job.scenario, {"faults.schedule": "faults.csv"})
        job = replace(job, scenario=scenario)
    cluster, step_count = build_cluster(job, faults, job.planner), 0
    while cluster.run_step():
        step_count += 1
        if restart_stride and step_count % restart_stride == 0 and step_count < 8 * restart_stride:
            cluster.restart_job()
    return cluster
