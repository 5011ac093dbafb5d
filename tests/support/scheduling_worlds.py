"""Hand-made and random worlds for the planner's tests."""

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
from support.schedule_validator import validate_schedule

from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.search.selection import Selection
from orbital_rebalancer.prediction.calibration import JobProfile, read_calibration
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.trainer import build_trainer

SIXTY_SATELLITES = {
    "constellation.planes": 6,
    "constellation.satellites_per_plane": 10,
    "links.max_range_km": 5000,
}


def build_scenario(overrides=None):
    defaults = {
        "training.horizon_s": 20000,
        "planner.policy": "none",
        "training.aggregator": "ground",
        "training.algorithm": "fedavgm",
        "training.min_participation": 0.8,
    }
    scenario = apply_overrides(Scenario(), defaults | (overrides or {}))
    # The predictor expects a longer job on real images. The planner never opens the source.
    data = msgspec.structs.replace(scenario.data, source="images")
    return msgspec.structs.replace(scenario, data=data)


def build_table_world(satellite_count, contacts, overrides=None, station_count=1):
    """contacts are one-way (source, target, start_s, end_s, rate_bps[, light_s]) rows."""
    layout = {
        "constellation.planes": 1,
        "constellation.phasing": 0,
        "constellation.satellites_per_plane": satellite_count,
        "ground.stations": [[0.0, float(index)] for index in range(station_count)],
    }
    scenario = build_scenario(layout | (overrides or {}))
    plan = ContactPlan(np.array([(*row, 0.0)[:6] for row in contacts], CONTACT))
    return scenario, replace(build_world(scenario), contacts=plan)


def connect_pairs(pairs, start_s=0.0, end_s=10000.0, rate_bps=1e9):
    """Return the rows of full-duplex contacts."""
    directed = [*pairs, *(pair[::-1] for pair in pairs)]
    return [(source, target, start_s, end_s, rate_bps) for source, target in directed]


def build_profile(scenario, class_count=10):
    names = tuple(f"class{index}" for index in range(class_count))
    spec = TileSpec(names, scenario.data.tile_size, 3, (0.0,) * 3, (1.0,) * 3)
    path = scenario.planner.calibration
    calibration = read_calibration(Path(path), scenario, class_count) if path else None
    return JobProfile(build_trainer(scenario, spec).model.layout, calibration)


def build_sgd_predictor(scenario, class_count=10):
    recipe = build_recipe("fedavgm", scenario.training)
    return build_predictor(scenario, build_profile(scenario, class_count), recipe)


def build_planner(scenario, world, label_counts):
    label_counts = np.asarray(label_counts, np.int64)
    names = [f"class{index}" for index in range(label_counts.shape[1])]
    return Planner(scenario, world, label_counts, names, build_profile(scenario, len(names)))


def decide(planner, snapshot, state):
    """Return the decision at snapshot, and store its path in state."""
    selection = Selection(planner, snapshot, state)
    state.path = selection.best.proposal.path
    return selection.build_decision()


def build_shard_counts(satellite_count, class_count=10, tile_count=20000):
    """Return label counts with two classes on each satellite."""
    counts = np.zeros((satellite_count, class_count), np.int64)
    rng = np.random.default_rng(0)
    for row, first in zip(counts, rng.permutation(satellite_count), strict=True):
        row[(first + np.array([0, rng.integers(1, class_count)])) % class_count] = tile_count // 2
    return counts


def build_random_case(rng, policy):
    """Return a scenario, world and label counts with one-way, slow and short contacts."""
    count, station_count = int(rng.integers(1, 12)), int(rng.integers(1, 3))
    one_way_share, density = rng.choice([0, 0.3, 1]), rng.uniform(0.2, 0.8)
    contacts = connect_pairs([(count, 0)], 4000, 4100)
    for first, second in zip(*np.triu_indices(count + station_count, 1), strict=True):
        if first >= count or rng.random() > density:
            continue
        for start_s, end_s in np.sort(rng.uniform(0, 3999, (rng.integers(1, 12) * 2))).reshape(
            -1, 2
        ):
            rows = connect_pairs([(first, second)], start_s, end_s, 10 ** rng.uniform(7.5, 9.5))
            contacts += [rows[rng.integers(2)]] if rng.random() < one_way_share else rows
    overrides = {
        "planner.policy": policy,
        "planner.planning_s": float(rng.choice([0, 1, 300])),
        "training.samples_per_round": ["auto", "auto", 16, 700][rng.integers(4)],
        "training.sampler": ["quota", "uniform"][rng.integers(2)],
        "training.model_bytes": float(rng.choice([1e3, 1e6, 1e8])),
        "training.min_participation": [0.3, 0.8, 1, "auto"][rng.integers(4)],
        "training.max_contact_wait_s": float(rng.choice([20, 300, 2000])),
        "data.tile_bytes": float(rng.choice([1e4, 27e6])),
        "energy.allowance_wh_per_orbit": float(rng.choice([28, 48, 96])),
        "energy.eclipse_factor": 0.0,
        "energy.initial_wh": float(rng.choice([54.5, 60])),
        "energy.battery_wh": float(rng.choice([60, 120])),
    }
    scenario, world = build_table_world(count, contacts, overrides, station_count)
    sizes = rng.choice([0, 3, 200, 5000], count)
    sizes[0] = 100
    label_counts = np.array([rng.multinomial(size, rng.dirichlet([0.3] * 4)) for size in sizes])
    storage_bytes = (sizes + rng.choice([0, 20, 10000], count) + 0.5) * scenario.data.tile_bytes
    tiles_per_s = rng.choice([0.5, 10, 50, 50], count).astype(float)
    return (
        scenario,
        replace(world, tiles_per_s=tiles_per_s, storage_bytes=storage_bytes),
        label_counts,
    )


def build_walker_case(overrides=None):
    """Return a scenario, world and two-class label counts of 60 satellites."""
    scenario = build_scenario(SIXTY_SATELLITES | (overrides or {}))
    return scenario, build_world(scenario), build_shard_counts(60)


def run_epochs(scenario, world, label_counts, epoch_count):
    """Return the validated schedules of a fault-free run, and the snapshots around them."""
    planner = build_planner(scenario, world, label_counts)
    schedules, snapshots = [], [planner.build_initial_snapshot()]
    for _ in range(epoch_count):
        schedules.append(planner.schedule_epoch(snapshots[-1]))
        validate_schedule(scenario, world, snapshots[-1], schedules[-1])
        snapshots.append(advance_snapshot(snapshots[-1], schedules[-1], world))
    return schedules, snapshots
