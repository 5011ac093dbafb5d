"""The net gain of the first epoch's transfers, relative to the joint linear program.

Usage: python benchmarks/routing_quality.py SCENARIO [--seeds 0 1 2] [--set KEY=VALUE ...]
"""

import argparse
import time

import numpy as np
from routing_instances import CLASS_NAMES, Instance
from scipy.optimize import linprog

from orbital_rebalancer.planning.routing.relaxation import build_linear_program
from orbital_rebalancer.scenario.loader import load_scenario

CASES = {
    "ocean": (["data.skew=ocean"], np.inf),
    "dirichlet": (["data.skew=dirichlet"], np.inf),
    "shards": (["data.skew=shards"], np.inf),
    "hot_spot": (["data.skew=hot_spot"], np.inf),
    "dirichlet, 40 W": (["data.skew=dirichlet"], 40.0),
    "dirichlet, full": (["data.skew=dirichlet", "planner.policy=full"], np.inf),
}
"""Scenario overrides, and each satellite's mean power budget for transfers."""


def solve_joint_program(network, supply_demand):
    """Return the largest net gain of any fractional multi-class flow."""
    program = build_linear_program(
        network, supply_demand, np.unique(supply_demand.requests.classes)
    )
    split = program.equality_count
    result = linprog(
        program.costs / network.hop_cost_s,
        A_ub=program.matrix[split:],
        b_ub=program.limits[split:],
        A_eq=program.matrix[:split],
        b_eq=program.limits[:split],
        bounds=np.column_stack([np.zeros_like(program.costs), program.upper_bounds]),
        method="highs-ipm",
    )
    if not result.success:
        raise RuntimeError(result.message)
    return -result.fun * network.hop_cost_s


def compute_packed_gain(network, supply_demand, packed, class_count):
    """Return the net gain of executable transfers, by the joint program's objective."""
    transfers, hops = packed.transfers, packed.hops
    link_costs_s = dict(zip(network.links.contact.tolist(), network.costs_s.tolist(), strict=False))
    hop_costs_s = [link_costs_s[contact] for contact in hops["contact"].tolist()]
    gain_s = -np.dot(hop_costs_s, transfers["tile_count"][hops["transfer"]])
    for segments, column, sign in (
        (supply_demand.requests, "target", 1),
        (supply_demand.offers, "source", -1),
    ):
        counts = np.zeros((network.satellite_count, class_count), np.int64)
        np.add.at(counts, (transfers[column], transfers["class_index"]), transfers["tile_count"])
        for index in np.argsort(-sign * segments.values_s):
            cell = segments.satellites[index], segments.classes[index]
            tile_count = min(counts[cell], segments.counts[index])
            counts[cell] -= tile_count
            gain_s += sign * tile_count * segments.values_s[index]
    return gain_s


def compare_first_epoch(instance):
    state = instance.build_state(instance.initial_counts, 0.0)
    demand, router = instance.compute_demand(state), instance.router
    start_s = time.perf_counter()
    packed = router.pack(router.solve(demand, state, state.start_s, state.end_s), state)
    router_s = time.perf_counter() - start_s
    bounds_s = np.array([state.start_s, state.end_s])
    network, supply_demand = router.build_problem(demand, state, bounds_s, state.end_s)
    if not len(supply_demand.requests.classes):
        return "the policy requests no tiles"
    start_s = time.perf_counter()
    optimum_s = solve_joint_program(network, supply_demand)
    reference_s = time.perf_counter() - start_s
    gap = 1 - compute_packed_gain(network, supply_demand, packed, len(CLASS_NAMES)) / optimum_s
    return f"{gap:.1%} below the optimum; router {router_s:.2f} s, HiGHS {reference_s:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--epoch-s", type=float, default=25.0)
    arguments = parser.parse_args()
    for name, (overrides, budget_w) in CASES.items():
        for seed in arguments.seeds:
            settings = [*overrides, f"seed={seed}", *arguments.overrides]
            instance = Instance(
                load_scenario(arguments.scenario, settings), arguments.epoch_s, budget_w
            )
            print(f"{name}, seed {seed}: {compare_first_epoch(instance)}", flush=True)


if __name__ == "__main__":
    main()
