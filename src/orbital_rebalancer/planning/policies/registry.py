"""Maps planner.policy to a Policy."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.demand import Demand, Policy
from orbital_rebalancer.planning.policies.balance import (
    compute_balanced_counts,
    compute_fraction_counts,
)
from orbital_rebalancer.planning.policies.imported import import_policy
from orbital_rebalancer.planning.policies.nearest import compute_nearest_demand
from orbital_rebalancer.planning.policies.table import read_target_counts
from orbital_rebalancer.scenario.schema import Scenario


def build_policy(name: str, label_counts: IntArray, table_counts: IntArray | None) -> Policy | None:
    """Return the policy that fixes the demand, if any. The loader has rejected malformed names."""
    match name.split(":", 1):
        case ["planned" | "none" | "free" | "downlink"]:
            return None
        case ["full" | "full-first"]:
            targets = compute_balanced_counts(label_counts)
        case ["nearest-balanced"]:
            return compute_nearest_demand
        case ["fraction", share]:
            targets = compute_fraction_counts(label_counts, float(share))
        case ["floor", floor_count]:
            targets = np.array(min(int(floor_count), int(label_counts.sum())))
        case ["table", _]:
            assert table_counts is not None, "table_counts is the result of read_table_counts"
            targets = table_counts
        case _:
            return import_policy(name)
    return lambda context: Demand.from_targets(context.held_counts, targets)


def read_table_counts(
    scenario: Scenario,
    satellite_names: Sequence[str],
    class_names: Sequence[str],
    label_counts: IntArray,
    stored_counts: list[list[int]] | None = None,
) -> IntArray | None:
    """Return the final counts of the policy table:FILE, or None under another policy."""
    name, _, path = scenario.planner.policy.partition(":")
    if name != "table":
        return None
    if stored_counts is not None:
        return np.array(stored_counts, np.int64)
    return read_target_counts(Path(path), satellite_names, class_names, label_counts)


def get_initial_counts(scenario: Scenario, label_counts: IntArray) -> IntArray:
    """Return the placement that a run is provisioned with."""
    is_free = scenario.planner.policy == "free"
    return compute_balanced_counts(label_counts) if is_free else label_counts
