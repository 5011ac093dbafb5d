"""The time to deliver the demand of floor:100 on hot_spot, beside its max-flow bound.

Usage: python benchmarks/routing_hot_spot.py SCENARIO [--seeds 0 1 2] [--set KEY=VALUE ...]
"""

import argparse

import numpy as np
from routing_instances import Instance, apply_transfers
from routing_quality import solve_joint_program

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.scenario.loader import load_scenario

MAX_EPOCH_COUNT = 2000
BOUND_TOLERANCE = 0.01


def deliver_demand(instance):
    """Route until no request is left, and return the TILES hops of all epochs."""
    held_counts, hops = instance.initial_counts, []
    for epoch in range(MAX_EPOCH_COUNT):
        state = instance.build_state(held_counts, epoch * instance.epoch_s)
        demand = instance.compute_demand(state)
        if demand.is_empty:
            return np.concatenate(hops)
        plan = instance.router.solve(demand, state, state.start_s, state.end_s)
        packed = instance.router.pack(plan, state)
        held_counts = apply_transfers(held_counts, packed.transfers)
        hops.append(packed.hops)
    raise RuntimeError(f"requests remain after {MAX_EPOCH_COUNT} epochs")


def deliver_beside_training(instance):
    """Return the TILES hops of the real planner, which fits them around its rounds."""
    planner, world, hops = instance.planner, instance.world, []
    snapshot = planner.build_initial_snapshot()
    while not instance.compute_demand(instance.build_state(snapshot.held_counts, 0.0)).is_empty:
        schedule = planner.schedule_epoch(snapshot)
        hops.append(schedule.hops[schedule.hops["kind"] == HopKind.TILES])
        snapshot = advance_snapshot(snapshot, schedule, world)
    return np.concatenate(hops)


def compute_bound_s(instance, upper_s):
    """Return a time in which no multi-class flow delivers the demand.

    Each contact's capacity is summed over the interval, so the order of contacts is ignored.
    """
    lower_s = 0.0
    while upper_s - lower_s > BOUND_TOLERANCE * upper_s:
        end_s = (lower_s + upper_s) / 2
        state = instance.build_state(instance.initial_counts, 0.0, end_s)
        demand = instance.compute_demand(state)
        network, supply_demand = instance.router.build_problem(
            demand, state, np.array([0, end_s]), end_s
        )
        requests, offers = supply_demand
        max_flow = solve_joint_program(
            network._replace(costs_s=0 * network.costs_s, hop_cost_s=1.0),
            supply_demand._replace(
                requests=requests._replace(values_s=np.ones_like(requests.values_s)),
                offers=offers._replace(values_s=0 * offers.values_s),
            ),
        )
        if max_flow > demand.request_counts.sum() - 0.5:
            upper_s = end_s
        else:
            lower_s = end_s
    return lower_s


def describe_delivery(instance, hops, bound_s):
    """Summarize the delivery time, and the link utilization up to the bound."""
    contacts = instance.world.contacts.get_overlapping(0, bound_s)
    rows = instance.world.contacts.rows
    is_mesh = np.maximum(rows["source"], rows["target"])[contacts] < instance.world.satellite_count
    contacts = contacts[is_mesh]
    busy_s = np.minimum(hops["end_s"], bound_s) - np.minimum(hops["start_s"], bound_s)
    busy_s = np.bincount(hops["contact"], busy_s, len(rows))[contacts]
    open_s = np.minimum(rows["end_s"], bound_s)[contacts] - rows["start_s"][contacts].clip(0)
    end_s = hops["end_s"].max()
    return (
        f"{end_s:.0f} s ({end_s / bound_s:.2f}x the bound), "
        f"link utilization {busy_s.sum() / open_s.sum():.0%}, "
        f"idle links {open_s[busy_s == 0].sum() / open_s.sum():.0%}, "
        f"{hops['bits'].sum() / 8 / instance.scenario.data.tile_bytes:.0f} tile hops"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--epoch-s", type=float, default=10.0)
    parser.add_argument("--training", action="store_true", help="use the planner's real rounds")
    parser.add_argument("--policies", nargs="+", default=["floor:100", "nearest-balanced"])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        bound_s = None
        for policy in arguments.policies:
            overrides = [
                "data.skew=hot_spot",
                f"seed={seed}",
                f"constellation.start_time=2027-03-20T{seed % 24:02}:00:00Z",
                f"planner.policy={policy}",
                "energy.battery_wh=1e6",
                "energy.initial_wh=1e6",
                *arguments.overrides,
            ]
            instance = Instance(load_scenario(arguments.scenario, overrides), arguments.epoch_s)
            hops = (deliver_beside_training if arguments.training else deliver_demand)(instance)
            bound_s = bound_s or compute_bound_s(instance, hops["end_s"].max())
            summary = describe_delivery(instance, hops, bound_s)
            print(f"seed {seed}, bound {bound_s:.0f} s, {policy}: {summary}", flush=True)


if __name__ == "__main__":
    main()
