"""A large problem is solved one region at a time, and still serves every request."""

import numpy as np
import pytest
from support.routing_cases import (
    TILE_BYTES,
    apply_transfers,
    build_state,
    route_demand,
    validate_packing,
)
from support.scheduling_worlds import build_table_world, connect_pairs

from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing import regions
from orbital_rebalancer.planning.routing.router import Router

SIDE = 8
REGION_SIZE = 12


@pytest.fixture
def world(monkeypatch):
    """A grid of 64 satellites, whose regions have REGION_SIZE with two requested classes."""
    monkeypatch.setattr(regions, "MAX_REGION_CELL_COUNT", 2 * REGION_SIZE)
    pairs = [(index, index + 1) for index in range(SIDE**2) if (index + 1) % SIDE]
    pairs += [(index, index + SIDE) for index in range(SIDE**2 - SIDE)]
    return build_table_world(SIDE**2, connect_pairs(pairs))[1]


def route_epoch(world, counts, targets, **changes):
    state = build_state(counts, **changes)
    packed = route_demand(Router(world, TILE_BYTES), Demand.from_targets(counts, targets), state)
    validate_packing(world, state, packed)
    return packed


def test_successive_regions_serve_the_whole_fleet(world):
    counts = 1000 * np.eye(2, dtype=int)[(np.arange(SIDE**2) // SIDE + np.arange(SIDE**2)) % 2]
    for _ in range(20):
        hops = (packed := route_epoch(world, counts, 10)).hops
        assert len({*hops["source"], *hops["target"]}) <= REGION_SIZE
        counts = apply_transfers(counts, packed.transfers)
    assert counts.min() == 10


@pytest.mark.parametrize("end_s", [20.0, 180.0])
def test_region_includes_paths_to_offers_that_are_longer_than_its_limit(world, end_s):
    counts, targets = np.zeros((2, SIDE**2, 2), int)
    counts[0], targets[-1] = 1000, 10
    counts = apply_transfers(counts, route_epoch(world, counts, targets, end_s=end_s).transfers)
    assert counts[-1].tolist() == [10, 10]


def test_receivers_without_storage_or_energy_do_not_hold_the_region(world):
    counts, free_counts = np.full((SIDE**2, 2), 1000), np.full(SIDE**2, 100)
    counts[: 3 * SIDE], counts[-1], free_counts[: 2 * SIDE] = 0, 90, 0
    budgets_wh = np.where(np.arange(SIDE**2) // SIDE == 2, 0.0, 1e3)
    changes = {"free_tile_counts": free_counts, "energy_budgets_wh": budgets_wh}
    counts = apply_transfers(counts, route_epoch(world, counts, 100, **changes).transfers)
    assert counts[-1].tolist() == [100, 100]
