"""Maps planner.policy to a Policy."""

from collections.abc import Sequence
from pathlib import Path

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.demand import Policy
from orbital_rebalancer.planning.policies.balance import (
    FractionPolicy,
    FullFirstPolicy,
    compute_balanced_counts,
)
from orbital_rebalancer.planning.policies.floor import FloorPolicy, NearestBalancedPolicy
from orbital_rebalancer.planning.policies.imported import ImportedPolicy
from orbital_rebalancer.planning.policies.no_transfer import FreePolicy, NonePolicy
from orbital_rebalancer.planning.policies.planned import PlannedPolicy
from orbital_rebalancer.planning.policies.table import TablePolicy
from orbital_rebalancer.scenario.schema import Scenario


def build_policy(
    scenario: Scenario,
    satellite_names: Sequence[str],
    class_names: Sequence[str],
    label_counts: IntArray,
) -> Policy:
    """Return the policy of a loaded scenario. The loader has rejected malformed names."""
    match scenario.planner.policy.split(":", 1):
        case ["planned"]:
            return PlannedPolicy()
        case ["none"]:
            return NonePolicy()
        case ["free"]:
            return FreePolicy()
        case ["full"]:
            return FractionPolicy(1.0)
        case ["full-first"]:
            return FullFirstPolicy()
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


def moves_before_training(policy: Policy) -> bool:
    """Return whether training waits until nothing more can move."""
    return isinstance(policy, FullFirstPolicy)


def get_initial_counts(policy: Policy, label_counts: IntArray) -> IntArray:
    """Return the placement that a run of policy is provisioned with."""
    return compute_balanced_counts(label_counts) if isinstance(policy, FreePolicy) else label_counts
