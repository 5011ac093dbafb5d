"""Jobs that train with FedBuff."""

from dataclasses import replace
from functools import cache

from support.orbit_jobs import build_cluster, list_records

from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.simulation.fedbuff_simulator import COMMON_OVERRIDES, MOVING_OVERRIDES
from orbital_rebalancer.simulation.jobs import build_custom_job

VARIANTS = {
    "plain": {},
    "moves": MOVING_OVERRIDES,
    "few_tiles": {"training.samples_per_round": 40, "training.buffer_size": 6},
    "uneven": {"training.buffer_size": 6, "ground.stations": [[0, -60], [0, 100], [60, 20]]},
    "no_archive": {
        "training.buffer_size": 6,
        "training.samples_per_round": 40,
        "ground.archive": False,
    },
    "slow_uplink": {"ground.uplink_rate_bps": 5e6},
    "captures": {"data.capture_duration_s": 300, "training.objective": "accuracy"},
    "exact": {
        "training.update_bits": 64,
        "training.broadcast_bits": 32,
        "training.server_learning_rate": 0.7,
        "training.staleness_exponent": 1,
    },
}


@cache
def build_job(name):
    return build_custom_job(COMMON_OVERRIDES | VARIANTS[name])


def run_cluster(name="plain", faults=(), epoch_count=30, has_restarts=False):
    job = build_job(name)
    if faults:  # The checker reads the scenario, but no file.
        job = replace(job, scenario=apply_overrides(job.scenario, {"faults.schedule": "f.csv"}))
    cluster = build_cluster(job, faults, job.planner)
    for epoch in range(1, epoch_count - 3, 2) if has_restarts else ():
        cluster.run_until_epoch(epoch)
        for _ in range(epoch):
            cluster.run_step()
        cluster.restart_job()
    cluster.run_until_epoch(epoch_count)
    return cluster


run_reference = cache(run_cluster)


def list_outcomes(cluster):
    return [commit.exchange for commit in list_records(cluster, Commit) if commit.exchange]


def list_discard_reasons(cluster):
    return {row[2] for outcome in list_outcomes(cluster) for row in outcome.discards}


BUDGETED_MOVES = {
    "constellation.planes": 2,
    "constellation.satellites_per_plane": 4,
    "constellation.altitude_km": 6000,
    "links.max_range_km": 20_000,
    "data.tiles_per_satellite": 200,
    "data.tile_bytes": 2e7,
    "data.tile_size": 4,
    "data.skew": "shards",
    "training.algorithm": "fedbuff",
    "training.model": "mlp",
    "training.model_bytes": 1e6,
    "training.tiles_per_s": 5,
    "training.target_accuracy": 0.2,
    "training.horizon_s": 2000,
    "planner.policy": "full",
}
"""A job with a target, whose moves need more energy than its training."""
