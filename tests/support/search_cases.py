"""Small jobs for the strategy search and the forecast."""

import numpy as np
from support.scheduling_worlds import (
    build_planner,
    build_scenario,
    build_table_world,
    build_world,
    connect_pairs,
    decide,
)

from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.search.selection import select_first_decision

AUTO = {
    "planner.policy": "planned",
    "training.algorithm": "auto",
    "training.aggregator": "auto",
    "training.min_participation": "auto",
}
GROUND = AUTO | {"training.aggregator": "ground"}
WHOLE_MODEL = {"training.grow_kernels": False}
SLOW_ARITHMETIC = (
    GROUND | WHOLE_MODEL | {"training.tiles_per_s": 0.5, "training.target_accuracy": 0.88}
)
IS_WATER_ONLY = np.arange(60) % 4 > 0
WATER_ONLY_COUNTS = np.where(IS_WATER_ONLY[:, None], 20000 * (np.arange(10) == 9), 2000)
PERMANENT_PAIRS = AUTO | {
    "constellation.planes": 3,
    "constellation.satellites_per_plane": 24,
    "constellation.altitude_km": 500,
    "constellation.inclination_deg": 97.4,
    "links.max_range_km": 2000,
    "links.terminal_count": 1,
    "links.min_rate_bps": 100e6,
    "links.max_rate_bps": 100e6,
    "ground.rate_bps": 160e6,
    "ground.uplink_rate_bps": 250e3,
    "ground.stations": [[78.2, 15.4], [64.8, -147.7], [-72.0, 2.5], [-53.0, -70.8]],
    "data.tile_bytes": 100e6,
    "training.algorithm": "shampoo",
    "training.model_bytes": 45e6,
    "training.tiles_per_s": 1,
    "training.target_accuracy": 0.88,
    "training.horizon_s": 200_000,
}


def decide_first(scenario, world, label_counts):
    planner = build_planner(scenario, world, label_counts)
    snapshot = planner.build_initial_snapshot()
    return decide(planner, snapshot, planner.restore_state(snapshot))


def estimate_first(scenario, world, label_counts):
    """Return the cost model's outcome of the first decision."""
    selection = select_first_decision(build_planner(scenario, world, label_counts))
    return selection.best.proposal.decision.outcome


def forecast_case(scenario, world, label_counts):
    return forecast_run(build_planner(scenario, world, label_counts))


def build_late_class_case():
    """The second satellite holds half of the classes, and comes into reach at 600 s."""
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(2, 1)], 600)
    overrides = GROUND | {"training.algorithm": "shampoo", "training.tiles_per_s": 500}
    return *build_table_world(2, contacts, overrides), np.repeat(5000 * np.eye(2, dtype=int), 5, 1)


def build_pair_case(overrides=None):
    """Each satellite keeps one partner, and the two hold too few tiles for the target."""
    scenario, rng = build_scenario(PERMANENT_PAIRS | (overrides or {})), np.random.default_rng(0)
    label_counts = rng.multinomial(1000, rng.dirichlet([0.1] * 10, 72))
    return scenario, build_world(scenario), label_counts
