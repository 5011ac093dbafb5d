"""Random worlds, demands and head states, against the invariants of a schedule."""

import msgspec
import numpy as np
import pytest
from support.routing_cases import (
    apply_transfers,
    build_priced_demand,
    build_state,
    route_demand,
    validate_packing,
)
from support.scheduling_worlds import build_random_case

from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import Router
from orbital_rebalancer.records.arrays import HOP, HopKind


def draw_state(rng, world, held_counts, start_s):
    count, duration_s = len(held_counts), float(rng.choice([2, 30, 400]))
    end_s = start_s + duration_s
    contacts = world.contacts.get_overlapping(start_s, end_s)
    reserved_hops = []
    for contact in contacts[rng.random(len(contacts)) < 0.4]:
        source, target, open_s, close_s, *_ = world.contacts.rows[contact].tolist()
        times_s = np.sort(rng.uniform(max(open_s, start_s), min(close_s, end_s), 2))
        reserved_hops.append((HopKind.BROADCAST, True, source, target, contact, -1, *times_s, 1.0))
    return build_state(
        held_counts,
        start_s,
        end_s,
        window_start_s=start_s + duration_s * rng.uniform(0, 0.6, count) ** 3,
        window_end_s=end_s - duration_s * rng.uniform(0, 1.05, count) ** 6,
        reserved_hops=np.array(reserved_hops, HOP),
        missing_counts=rng.choice([0, 0, 0, 0, 0, 0, 1, 700], held_counts.shape),
        free_tile_counts=rng.choice([0, 10, 10**4, 10**4], count),
        energy_budgets_wh=rng.choice([0, 1e-5, 0.1, 5, 5, 5], count),
        failed_links=(tuple(rng.integers(0, count + 1, 2).tolist()),),
        waits_for_contacts=bool(rng.integers(2)),
    )


def draw_demand(rng, held_counts):
    if rng.random() < 0.5:
        demand = Demand.from_targets(held_counts, rng.choice([1, 30, 900], held_counts.shape))
        return msgspec.structs.replace(demand, ignores_load=bool(rng.random() < 0.3))
    shape, scale_s = (*held_counts.shape, 3), 10 ** rng.uniform(-6, 6)
    return build_priced_demand(
        rng.choice([0, 0, 2, 300], shape),
        scale_s * rng.normal(1, 1, shape),
        rng.choice([0, 2, 3000], shape),
        scale_s * rng.normal(0, 1, shape),
    )


@pytest.mark.parametrize("seed", range(12))
def test_packed_transfers_satisfy_the_invariants(seed):
    rng, transfer_count = np.random.default_rng(seed), 0
    for _ in range(5):
        scenario, world, held_counts = build_random_case(rng, "none")
        router, plan, time_s = Router(world, scenario.data.tile_bytes), FlowPlan(), 0.0
        for _ in range(10):
            state = draw_state(rng, world, held_counts, time_s)
            if plan.is_empty:
                start_s = time_s + float(rng.choice([0, 1, 100]))
                end_s = start_s + float(rng.choice([10, 80, 900]))
                plan = router.solve(draw_demand(rng, held_counts), state, start_s, end_s)
            packed = router.pack(FlowPlan.from_bytes(plan.to_bytes()), state)
            validate_packing(world, state, packed, scenario.data.tile_bytes)
            held_counts = apply_transfers(held_counts, packed.transfers)
            plan, time_s = packed.remaining, state.end_s + rng.uniform(0, 300)
            transfer_count += len(packed.transfers)
    assert transfer_count > 0


def test_a_new_router_gives_the_same_transfers():
    rng = np.random.default_rng(3)
    scenario, world, held_counts = build_random_case(rng, "none")
    state = build_state(held_counts, 1000.0, 1400.0)
    demand = Demand.from_targets(held_counts, 40)
    first, second = (
        route_demand(Router(world, scenario.data.tile_bytes), demand, state) for _ in range(2)
    )
    assert len(first.hops) > 0
    assert first.hops.tobytes() == second.hops.tobytes()
