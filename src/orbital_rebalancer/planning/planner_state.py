"""What the planner carries from one epoch to the next, inside the commit log."""

import msgspec
import numpy as np

from orbital_rebalancer.planning.horizon import compute_executed_share
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft
from orbital_rebalancer.planning.search.actions import Decision
from orbital_rebalancer.planning.search.pace import Pace
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.prediction.progress import (
    ProgressState,
    estimate_remaining_progress,
    limit_progress,
    record_accuracy,
    record_progress,
)
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.stage_release import StageProgress

MIN_REMAINING_SHARE = 0.1
"""A job that has not ended is assumed to need at least this share of its progress again."""
MAX_REVIEWED_S = 6000.0
MAX_LOSS_SHARE = 0.9
"""An amendment may have saved a round whose first attempt has lost every update."""


class SolvedFlows(msgspec.Struct, frozen=True):
    """A flow plan and the mission times at which its solve started and ends."""

    payload: bytes
    snapshot_s: float
    ready_s: float
    displaced_satellites: tuple[int, ...]
    """Satellites that train less to afford the flows."""
    reason: MoveReason | None = None


class PlannerState(msgspec.Struct, kw_only=True):
    """The defaults are the state before the first epoch."""

    progress: ProgressState = msgspec.field(default_factory=ProgressState)
    remaining_progress: float = 1.0
    missed_progress: tuple[float, ...] = (0.0,)
    """Per class: the progress since a trainer last held it."""
    accuracy_count: int = 0
    """Accuracies recorded in progress."""
    stage_progress: StageProgress = StageProgress()
    stage_start_progress: float = 0.0
    """progress.progress when the stage began."""
    predicted_rounds: float = 1e6
    """Rounds to target if all were like the last scheduled one."""
    round_s: float = 0.0
    """Duration of the last scheduled round."""
    mean_sample_total: float = 0.0
    busy_until_s: float = 0.0
    """Deadline of the last round, or of the last transfer before training."""
    delayed_since_s: float | msgspec.UnsetType = msgspec.UNSET
    """Since when failures have made every possible round much longer than usual."""
    watched_suspects: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    """The silent satellites in the last epoch that had delayed_since_s."""
    probe_bounds_s: tuple[float, float] | msgspec.UnsetType = msgspec.UNSET
    """Start and deadline of the last probe epoch."""
    poll_end_s: float | msgspec.UnsetType = msgspec.UNSET
    """The deadline of the last brief probe of split_idle_epoch."""
    surveyed_count: int | msgspec.UnsetType = msgspec.UNSET
    """After a survey, how many satellites were unconfirmed before it. The next needs fewer."""
    requested_tile_count: int | msgspec.UnsetType = msgspec.UNSET
    """The missing tiles when a leader last returned its lease for them."""
    next_request_s: float | msgspec.UnsetType = msgspec.UNSET
    """When it may return its lease again for the same requested_tile_count."""
    restoration_hop_counts: dict[int, int] | msgspec.UnsetType = msgspec.UNSET
    """By satellite, the TILES hops of restorations for which a round's plans had no rows."""
    path: LeaderPath = LeaderPath()
    supply_reason: MoveReason | None = None
    """Why tiles travel with the leader."""
    is_training: bool = False
    """False while a policy that moves first is still moving."""
    adopted_flows: SolvedFlows | None = None
    pending_flows: SolvedFlows | None = None
    next_solve_s: float = 0.0
    backoff_count: float = 0.0
    """Solve intervals between the last solve and the next."""
    decision: Decision = Decision()
    pending_decision: Decision | None = None
    review_s: float = 0.0
    review_progress: float = 0.0
    """When pending_decision applies or, without one, when the next search is due."""
    pace: Pace = Pace()
    has_lease: bool = False
    """Whether a satellite planned the last epoch."""
    search_wall_s: float | msgspec.UnsetType = msgspec.UNSET
    """Of the last search. It is encoded only if planner.planning_s is "measured"."""
    is_rollout: bool | msgspec.UnsetType = msgspec.UNSET
    """Never in the log. A roll-out's suspects do not recover, so it does not wait for them."""

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode(self, enc_hook=float)  # for NumPy scalars

    def record_round(
        self,
        draft: RoundDraft,
        snapshot: PlannerInput,
        training: TrainingSettings,
        repeat_count: int = 1,
    ) -> None:
        """Record the round's size, and discount its progress if it lacks needed classes."""
        totals, held_counts = draft.sample_totals, snapshot.held_counts
        self.busy_until_s = draft.forest.deadline_s
        self.round_s = draft.forest.deadline_s - snapshot.time_s
        # Updates are weighted by their samples, so the mean is too.
        self.mean_sample_total = float(totals @ totals) / float(totals.sum())
        is_absent = (totals > 0) @ held_counts == 0
        progress, missed = limit_progress(
            repeat_count / draft.predicted_rounds,
            np.array(self.missed_progress),
            is_absent,
            training,
        )
        self.predicted_rounds = repeat_count / progress
        self.missed_progress = tuple(missed.tolist())

    def predict_remaining_share(self, training: TrainingSettings, time_s: float) -> float:
        """Return the multiple of the decision's outcome up to the target, or else the horizon."""
        if training.has_fixed_duration:
            return compute_executed_share(training, time_s, self.decision.outcome.time_s)
        return self.remaining_progress / self.decision.remaining_progress

    def predict_remaining_time(self, training: TrainingSettings, time_s: float) -> float:
        if training.has_fixed_duration:  # The outcome's time may be infinite.
            return max(training.horizon_s - time_s, 0.0)
        return self.predict_remaining_share(training, time_s) * self.decision.outcome.time_s

    def predict_remaining_energy(self, training: TrainingSettings, time_s: float) -> float:
        """Return the watt-hours of the rounds until the job ends, at the latest at its horizon."""
        outcome, share = self.decision.outcome, self.predict_remaining_share(training, time_s)
        return outcome.training_wh * compute_executed_share(training, time_s, outcome.time_s, share)

    def adopt_decision(self, decision: Decision, time_s: float) -> None:
        """Apply decision from time_s on."""
        self.decision, self.pending_decision, progress = decision, None, self.progress.progress
        if decision.path_rules != self.path.rules:  # The path is searched again.
            self.path = msgspec.structs.replace(self.path, rules=decision.path_rules, expiry_s=0.0)
        remaining_s = min(decision.outcome.time_s, 2 * decision.ideal_s, MAX_REVIEWED_S)
        self.review_s = time_s + TUNING.review_share * (time_s + remaining_s)
        self.review_progress = progress + TUNING.review_share * max(progress, 1)

    @property
    def overrun(self) -> float:
        """The rounds so far over those predicted for the whole job, but at least 1."""
        return max(self.progress.progress, 1.0)


def decode_state(snapshot: PlannerInput) -> PlannerState:
    """Return the state as the previous epoch's planner left it."""
    if not snapshot.planner_state:
        return PlannerState()
    return msgspec.msgpack.decode(snapshot.planner_state, type=PlannerState)


def restore_state(
    snapshot: PlannerInput, predictor: Predictor, target_accuracy: float
) -> PlannerState:
    """Decode snapshot.planner_state and record the rounds and accuracies since it was written."""
    state = decode_state(snapshot)
    has_committed = snapshot.round_count > state.progress.round_count
    state.pace = state.pace.record_commit(snapshot.time_s, has_committed)
    if state.stage_progress.round_count > snapshot.round_count:  # the planned round has failed
        state.stage_progress = state.stage_progress.discount_last_round(1.0)
    elif has_committed:
        loss_share = min(snapshot.last_loss_share, MAX_LOSS_SHARE)
        state.stage_progress = state.stage_progress.discount_last_round(loss_share)
    for _ in range(state.progress.round_count, snapshot.round_count):
        state.progress = record_progress(state.progress, state.predicted_rounds)
    for index in range(state.accuracy_count, len(snapshot.accuracies)):
        round_count = snapshot.version_rounds[index] if snapshot.version_rounds else index + 1
        accuracy = snapshot.accuracies[index]
        state.stage_progress = state.stage_progress.add_accuracy(accuracy, round_count)
        if state.progress.evaluated_count < round_count <= state.progress.round_count:
            state.progress = record_accuracy(state.progress, accuracy, target_accuracy, round_count)
    state.accuracy_count = max(state.accuracy_count, len(snapshot.accuracies))
    estimate = estimate_remaining_progress(predictor, state.progress)
    state.remaining_progress = max(estimate.median, MIN_REMAINING_SHARE * state.progress.progress)
    return state
