"""What the search chooses between, and what it predicts for a choice."""

import math
from typing import NamedTuple

import msgspec

from orbital_rebalancer.planning.scheduling.candidates import RoundDemand
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.recipe import Recipe


class TrainingOption(NamedTuple):
    """A recipe, with what its rounds cost and achieve."""

    recipe: Recipe
    predictor: Predictor
    demand: RoundDemand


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
    search_s: float | None = None
