"""Small contact tables, and the first epoch that the planner schedules on them."""

import msgspec
import numpy as np
from support.schedule_validator import validate_schedule
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.records.arrays import HopKind

FIXED_SAMPLES = {
    "training.samples_per_round": 500,
    "training.model_bytes": 400e6,
    "training.broadcast_bits": 8,
    "training.update_bits": 8,
}
"""At 8 bits a value, the model and an update each take HOP_S at 1 Gbit/s."""
ZERO_PLANNING_TIME = {"planner.planning_s": 0}
"""The first round starts at time 0, from the initial battery levels."""


def schedule_first_epoch(count, contacts, overrides=None, label_counts=None, **snapshot_changes):
    overrides = FIXED_SAMPLES | ZERO_PLANNING_TIME | (overrides or {})
    scenario, world = build_table_world(count, contacts, overrides)
    label_counts = np.full((count, 2), 1000) if label_counts is None else label_counts
    planner = build_planner(scenario, world, label_counts)
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), **snapshot_changes)
    schedule = planner.schedule_epoch(snapshot)
    validate_schedule(scenario, world, snapshot, schedule)
    return schedule


def get_parents(schedule, kind):
    hops = schedule.hops[schedule.hops["kind"] == kind]
    columns = ["target", "source"] if kind == HopKind.BROADCAST else ["source", "target"]
    return dict(hops[columns].tolist())


def connect_star(count, satellites, start_s=0.0):
    return connect_pairs([(count, satellite) for satellite in satellites], start_s)


def connect_slow_uplink(station, satellite, start_s, end_s, rate_bps):
    return [
        (station, satellite, start_s, end_s, rate_bps),
        (satellite, station, start_s, end_s, 1e9),
    ]


DIAMOND = connect_pairs([(3, 0), (0, 2)], rate_bps=2e9) + connect_pairs([(3, 1), (1, 2)])
