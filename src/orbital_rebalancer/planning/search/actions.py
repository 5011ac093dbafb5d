"""What the search chooses between, and what it predicts for a choice."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from orbital_rebalancer.planning.leadership.leader_path import PathRules
from orbital_rebalancer.planning.scheduling.candidates import RoundDemand
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.cost import RoundCost

HOP_LATENCY_S = 0.01
"""Light time of one hop, there and back. A cohort of n satellites is sqrt(n) hops deep."""


class TrainingOption(NamedTuple):
    """A recipe, with what its rounds cost and achieve."""

    recipe: Recipe
    predictor: Predictor
    demand: RoundDemand


def estimate_link_time(cost: RoundCost, cohort_size: float, rates_bps: Sequence[float]) -> float:
    """Return the seconds that a round spends on links, at the rates of its broadcast and sums."""
    sum_bits = cost.update_bits + cost.carry_bits * math.log2(cohort_size)
    latency_s = HOP_LATENCY_S * math.sqrt(cohort_size)
    return latency_s + cost.broadcast_bits / rates_bps[0] + sum_bits / rates_bps[-1]


class Action(NamedTuple):
    """One way to finish the job."""

    is_in_orbit: bool = False
    option_index: int = 0
    sample_total: float = 1.0
    """A round lasts until a satellite of median speed could draw this many samples."""
    trainer_share: float = 1.0
    """Share of the satellites that train and receive tiles: those with the most even classes."""
    floor_count: float = 0.0
    """Tiles of every class that the satellite with the most samples to draw is raised to."""
    target_name: str | None = None
    """Names a fixed placement to move towards instead, up to floor_count if that is set."""
    is_direct: bool = False
    """Whether rounds avoid the inter-satellite links, and so have fewer trainers."""


class Outcome(NamedTuple):
    """The predicted rest of the job."""

    time_s: float = math.inf
    round_count: float = 0.0
    training_wh: float = 0.0
    sample_count: float = 0.0
    round_s: float = 1.0
    tile_count: float = 0.0
    transfer_wh: float = 0.0
    delivery_s: float = 0.0
    receiver_count: int = 0
    expected_s: float = math.inf
    """The geometric mean of time_s over the predictor's error. A longer job may miss a pass."""

    @property
    def energy_wh(self) -> float:
        return self.training_wh + self.transfer_wh


class Decision(msgspec.Struct, frozen=True):
    """The result of one search."""

    action: Action = Action()
    outcome: Outcome = Outcome()
    remaining_progress: float = 1.0
    """What outcome covers, as a share of the rounds that the predictor gives for a whole job."""
    ideal_action: Action = Action()
    ideal_s: float = math.inf
    """The best action, and its time, if every satellite held enough of every class."""
    unmoved_s: float = math.inf
    turnover: float = 1.0
    reason: MoveReason | None = None
    """Set if moving saves time."""
    progress: float = 0.0
    """The job's progress at search_s."""
    ends_lease: bool = False
    """Whether the leading satellite gives its lease back, because the ground would be sooner."""
    policy: str | None = None
    """The fixed policy that states the demand, if "planned" has chosen one."""
    path_rules: PathRules = PathRules()
    milestones_s: tuple[float, ...] = ()
    """When the roll-out completed each equal part of remaining_progress. Empty without one."""
    reserved_wh: float = 0.0
    """What a roll-out's moves leave for the lease, whose bundles only a real run debits."""
    expiry_s: float = 0.0
    """The end of the roll-out, if that has not reached the target."""
    suspect_count: int = 0
    """The suspects that the decision has left out."""
    is_budget_binding: bool | msgspec.UnsetType = msgspec.UNSET
    """Set if training.energy_budget_wh does not cover the decision that is best without it."""
    search_s: float | None = None
