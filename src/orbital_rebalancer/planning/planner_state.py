"""What the planner carries from one epoch to the next, inside the commit log."""

import math

import msgspec

from orbital_rebalancer.planning.leader_path import LeaderPath
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft
from orbital_rebalancer.planning.scheduling.pricing import RemainingWorkEstimate
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.prediction.progress import (
    ProgressState,
    estimate_remaining_progress,
    record_accuracy,
    record_progress,
)
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.schedule import PlannerInput

SMOOTHING = 0.4
"""Weight of the newest round in the moving averages."""


class SolvedFlows(msgspec.Struct, frozen=True):
    """A flow plan and the mission times at which its solve started and ends."""

    payload: bytes
    snapshot_s: float
    ready_s: float
    displaced_satellites: tuple[int, ...]
    """Satellites that train less to afford the flows."""
    reason: MoveReason | None = None

    def decode_plan(self) -> FlowPlan:
        return FlowPlan.from_bytes(self.payload)


class TrainingChoice(msgspec.Struct, frozen=True):
    """The recipe of the next rounds, and the bounds within which the scheduler shapes them."""

    option_index: int = 0
    excluded_satellites: tuple[int, ...] = ()
    max_sample_total: int | None = None


class PlannerState(msgspec.Struct, kw_only=True):
    """The defaults are the state before the first epoch."""

    progress: ProgressState = msgspec.field(default_factory=ProgressState)
    round_count: int = 0
    """Rounds recorded in progress."""
    accuracy_count: int = 0
    """Accuracies recorded in progress."""
    predicted_rounds: float = 1e6
    """Rounds to target if all were like the last scheduled one."""
    round_s: float = 0.0
    """Duration of the last scheduled round."""
    mean_round_s: float = 0.0
    mean_sample_total: float = 0.0
    busy_until_s: float = 0.0
    """Deadline of the last round, or of the last transfer before training."""
    silent_count: int = 0
    path: LeaderPath = LeaderPath()
    is_training: bool = False
    """False while a policy that moves first is still moving."""
    adopted_flows: SolvedFlows | None = None
    pending_flows: SolvedFlows | None = None
    next_solve_s: float = 0.0
    solve_backoff_s: float = 0.0
    choice: TrainingChoice = TrainingChoice()
    trained_index: int | None = None
    """The option of the last scheduled round."""
    switch_count: int = 0
    overheads: tuple[tuple[float, float], ...] = ()
    """Per option: TrainingOption.overhead_s and trainer_wh."""
    turnover: float = 1.0
    """Reach.turnover at the last review of choice."""
    has_transient_trainers: bool | msgspec.UnsetType = msgspec.UNSET
    """True once a job that can pool samples had Reach.has_transient_trainers; else not encoded."""
    typical_round_count: float = math.inf
    typical_time_s: float = 0.0
    """What the job model then predicted for a run from scratch, over the coming contacts."""
    reviewed_counts_hash: int = 0
    next_review_progress: float = 0.0

    @property
    def has_changing_contacts(self) -> bool:
        return self.turnover >= TUNING.min_changing_turnover

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode(self)

    def record_draft(self, draft: RoundDraft, start_s: float) -> None:
        """Update the round statistics, unless the draft has no round."""
        if len(draft.training) == 0:
            return
        weight = SMOOTHING if self.round_s else 1.0
        self.busy_until_s = draft.forest.deadline_s
        self.round_s = draft.forest.deadline_s - start_s
        self.predicted_rounds = draft.predicted_rounds
        totals = draft.sample_totals
        # Updates are weighted by their samples, so the mean is too.
        sample_total = float(totals @ totals) / float(totals.sum())
        self.mean_round_s += weight * (self.round_s - self.mean_round_s)
        self.mean_sample_total += weight * (sample_total - self.mean_sample_total)

    def get_expected_rounds(self) -> float:
        """Return the rounds of a run from scratch. One round is typical only without turnover."""
        return self.typical_round_count if self.has_changing_contacts else self.predicted_rounds

    def estimate_remaining_work(
        self, predictor: Predictor, max_remaining_s: float
    ) -> RemainingWorkEstimate:
        """Extrapolate the recent rounds. Before the first one, no energy is kept for training."""
        if not self.round_s:
            return RemainingWorkEstimate(1.0, max_remaining_s, 0.0)
        share = estimate_remaining_progress(predictor, self.progress).median
        remaining_s = max(share * self.get_expected_rounds(), 1.0) * self.round_s
        return RemainingWorkEstimate(
            self.mean_round_s, min(remaining_s, max_remaining_s), self.mean_sample_total
        )


def decode_state(snapshot: PlannerInput) -> PlannerState:
    """Return the state as the previous epoch's planner left it."""
    if not snapshot.planner_state:
        return PlannerState()
    return msgspec.msgpack.decode(snapshot.planner_state, type=PlannerState)


def restore_state(snapshot: PlannerInput, target_accuracy: float) -> PlannerState:
    """Decode snapshot.planner_state and record the rounds and accuracies since it was written."""
    state = decode_state(snapshot)
    for _ in range(state.round_count, snapshot.round_count):
        state.progress = record_progress(state.progress, state.predicted_rounds)
    for accuracy in snapshot.accuracies[state.accuracy_count :]:
        state.progress = record_accuracy(state.progress, accuracy, target_accuracy)
    state.round_count = snapshot.round_count
    # The ground leaves out the newest accuracy, which a leader in orbit may have recorded.
    state.accuracy_count = max(state.accuracy_count, len(snapshot.accuracies))
    return state
