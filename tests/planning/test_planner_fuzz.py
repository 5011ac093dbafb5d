"""Random contact tables, batteries and faults must give valid schedules."""

import os

import msgspec
import numpy as np
import pytest
from support.schedule_validator import validate_schedule
from support.scheduling_worlds import build_planner, build_random_case

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot

SEED_COUNT = int(os.environ.get("PLANNER_FUZZ_SEEDS", 40))
POLICIES = ("planned", "none", "full", "full-first", "floor:100")


def inject_faults(rng, snapshot, world):
    node_count = len(world.node_names)
    is_wiped = rng.random((world.satellite_count, 1)) < 0.05
    return msgspec.structs.replace(
        snapshot,
        silent=rng.random(world.satellite_count) < 0.25,
        failed_links=tuple(map(tuple, rng.integers(0, node_count, (2, 2)).tolist())),
        held_counts=snapshot.held_counts * ~is_wiped,
        missing_counts=snapshot.missing_counts + snapshot.held_counts * is_wiped,
    )


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_random_schedules_are_valid(seed, aggregator):
    rng = np.random.default_rng(seed)
    scenario, world, label_counts = build_random_case(rng, POLICIES[seed % len(POLICIES)])
    training = msgspec.structs.replace(scenario.training, aggregator=aggregator)
    scenario = msgspec.structs.replace(scenario, training=training)
    planner = build_planner(scenario, world, label_counts)
    snapshot = planner.build_initial_snapshot()
    for _ in range(10):
        if rng.random() < 0.3:
            snapshot = inject_faults(rng, snapshot, world)
            targets = (rng.random(world.satellite_count) < 0.7) & ~snapshot.silent
            if snapshot.leader is not None:
                snapshot.silent[snapshot.leader] = False
            elif amendment := planner.schedule_amendment(snapshot, targets):
                collected = [
                    node for node in targets.nonzero()[0] if node in amendment.hops["source"]
                ]
                assert collected
                validate_schedule(scenario, world, snapshot, amendment, collected)
        try:
            schedule = planner.schedule_epoch(snapshot)
        except InfeasibleError:
            assert snapshot.time_s >= 4100
            break
        validate_schedule(scenario, world, snapshot, schedule)
        snapshot = advance_snapshot(snapshot, schedule, world)
