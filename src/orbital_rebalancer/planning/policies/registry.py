"""Maps planner.policy to a Policy."""

from collections.abc import Sequence
from pathlib import Path

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.demand import Policy
from orbital_rebalancer.planning.policies.balance import (
    FractionPolicy,
    compute_balanced_counts,
)
from orbital_rebalancer.planning.policies.floor import FloorPolicy, NearestBalancedPolicy
from orbital_rebalancer.planning.policies.imported import ImportedPolicy
from orbital_rebalancer.planning.policies.table import TablePolicy
from orbital_rebalancer.scenario.schema import Scenario


def build_policy(
    scenario: Scenario,
    satellite_names: Sequence[str],
    class_names: Sequence[str],
    label_counts: IntArray,
) -> Policy | None:
    """Return the policy that fixes the demand, if any. The loader has rejected malformed names."""
    match scenario.planner.policy.split(":", 1):
        case ["planned" | "none" | "free"]:
            return None
        case ["full" | "full-first"]:
            return FractionPolicy(1.0)
        case ["nearest-balanced"]:
            return NearestBalancedPolicy()
        case ["fraction", share]:
            return FractionPolicy(float(share))
        case ["floor", floor_count]:
            return FloorPolicy(min(int(floor_count), int(label_counts.sum())))
        case ["table", path]:
            return TablePolicy(Path(path), satellite_names, class_names, label_counts)
        case _:
            return ImportedPolicy(scenario.planner.policy)


def get_initial_counts(scenario: Scenario, label_counts: IntArray) -> IntArray:
    """Return the placement that a run is provisioned with."""
    is_free = scenario.planner.policy == "free"
    return compute_balanced_counts(label_counts) if is_free else label_counts
