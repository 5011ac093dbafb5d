"""The router against the joint linear program, stated independently and solved by HiGHS."""

import numpy as np
import pytest
from scipy.optimize import linprog
from support.routing_cases import (
    TILE_BYTES,
    TILE_WH,
    apply_transfers,
    build_priced_demand,
    build_state,
    compute_hop_cost,
    route_demand,
)
from support.scheduling_worlds import build_table_world, connect_pairs

from orbital_rebalancer.planning.routing import flows
from orbital_rebalancer.planning.routing.router import Router

SATELLITE_COUNT, CLASS_COUNT = 16, 5
LINK_CAPACITY = 200
HOP_COST_S = compute_hop_cost(SATELLITE_COUNT)
SEGMENT_COUNTS, GAINS_S = np.array([25, 50, 200]), HOP_COST_S * np.array([40, 15, 5])


def solve_joint_program(links, is_holder, budget_wh):
    """Variables: flows[class, link], deliveries[class, satellite, segment], supplies."""
    incidence = np.zeros((SATELLITE_COUNT, len(links)))
    for index, (source, target, *_) in enumerate(links):
        incidence[[source, target], index] = -1, 1
    cell_count = is_holder.size
    conservation = np.hstack(
        [
            np.kron(np.eye(CLASS_COUNT), incidence),
            -np.kron(np.eye(cell_count), np.ones(len(GAINS_S))),
            np.eye(cell_count),
        ]
    )
    shared = np.tile(np.vstack([np.eye(len(links)), TILE_WH * abs(incidence)]), CLASS_COUNT)
    flow_count, holders = shared.shape[1], is_holder.T.ravel()
    upper_bounds = np.concatenate(
        [np.full(flow_count, np.inf), np.outer(~holders, SEGMENT_COUNTS).ravel(), 5000 * holders]
    )
    result = linprog(
        np.concatenate([[HOP_COST_S] * flow_count, np.tile(-GAINS_S, cell_count), 0 * holders]),
        A_ub=np.pad(shared, ((0, 0), (0, len(upper_bounds) - flow_count))),
        b_ub=[LINK_CAPACITY] * len(links) + [budget_wh] * SATELLITE_COUNT,
        A_eq=conservation,
        b_eq=np.zeros(cell_count),
        bounds=np.column_stack([np.zeros_like(upper_bounds), upper_bounds]),
    )
    return -result.fun


@pytest.mark.parametrize("budget_wh", [100.0, 0.8])
@pytest.mark.parametrize(("seed", "max_full_link_count"), [(0, 10_000), (1, 10_000), (2, 0)])
def test_executable_transfers_are_within_three_percent_of_the_optimum(
    monkeypatch, seed, max_full_link_count, budget_wh
):
    monkeypatch.setattr(flows, "MAX_FULL_LINK_COUNT", max_full_link_count)
    rng = np.random.default_rng(seed)
    links = connect_pairs(
        [(node, (node + step) % SATELLITE_COUNT) for node in range(16) for step in (1, 4)]
    )
    is_holder = rng.permutation(SATELLITE_COUNT)[:, None] % CLASS_COUNT == np.arange(CLASS_COUNT)
    state = build_state(5000 * is_holder, energy_budgets_wh=[budget_wh] * SATELLITE_COUNT)
    demand = build_priced_demand(
        ~is_holder[..., None] * SEGMENT_COUNTS, GAINS_S, 5000 * is_holder[..., None]
    )
    router = Router(build_table_world(SATELLITE_COUNT, links)[1], TILE_BYTES)
    packed = route_demand(router, demand, state)

    received = apply_transfers(state.held_counts, packed.transfers)[~is_holder]
    values_s = np.cumsum([0, *SEGMENT_COUNTS * GAINS_S])
    gain_s = np.interp(received, np.cumsum([0, *SEGMENT_COUNTS]), values_s).sum()
    gain_s -= HOP_COST_S * packed.hops["bits"].sum() / 8 / TILE_BYTES
    assert 0.97 <= gain_s / solve_joint_program(links, is_holder, budget_wh) <= 1
