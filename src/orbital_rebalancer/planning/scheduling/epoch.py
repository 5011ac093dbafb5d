"""Drafts an epoch without its transfers: a training round, or control traffic only."""

import math
import sys
from bisect import bisect_left
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.router import PackedTransfers
from orbital_rebalancer.planning.scheduling.budget import (
    SLACK_WH,
    BatteryAllocation,
    compute_radio_energy,
    compute_work,
)
from orbital_rebalancer.planning.scheduling.candidates import (
    Candidate,
    CandidateBuilder,
    RoundDemand,
)
from orbital_rebalancer.planning.scheduling.control_size import has_control_capacity, reserve_sizes
from orbital_rebalancer.planning.scheduling.forest import Forest, ForestSearch
from orbital_rebalancer.planning.scheduling.large_fleets import (
    remove_idle_satellites,
    select_nearest_trainers,
)
from orbital_rebalancer.planning.scheduling.links import TIME_STEP_S, round_time_down
from orbital_rebalancer.planning.scheduling.participants import choose_participants
from orbital_rebalancer.planning.scheduling.probes import build_probe_hops
from orbital_rebalancer.planning.scheduling.round_shape import choose_candidate
from orbital_rebalancer.planning.scheduling.standbys import reserve_roles
from orbital_rebalancer.planning.scheduling.waiting import MIN_WAIT_S, get_max_wait
from orbital_rebalancer.prediction.predictor import Predictor, bind_target
from orbital_rebalancer.records.arrays import TRAINING, TRANSFER
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings
from orbital_rebalancer.training.cost import RoundCost

CONNECTED_SHARE = 0.95
"""No longer wait is tried once the model reaches this share of the satellites."""

MAX_REROUTE_COUNT = 12
"""Attempts to route around relays over their energy budget before an epoch has no round."""

MIN_LOOKAHEAD_S = 10.0
WAIT_RATIO = 4
LOOKAHEAD_ROUND_COUNT = 3
"""The model is first offered the contacts of this many rounds, and later ones only if needed."""

DRAINED_SAMPLE_COUNT = 3
MAX_RADIO_RATIO = 0.25
"""Satellites without the energy for that many samples spend at most this ratio on links."""

PARTICIPANT_STREAM = 0x9A27
"""Separates the random stream of the participants from the seed's other uses."""

NO_TENSORS = RoundCost(0.0, 0.0, 0.0, 1.0, 0.0, 0.0)


class TransferReservation(NamedTuple):
    """What a round leaves to the flows that were adopted before it was drafted."""

    energy_wh: float | FloatArray = 0.0
    transfer_counts: int | IntArray = 0
    """Transfers at each satellite, whose rows enlarge its plan and report."""
    bottlenecks: tuple[int, ...] = ()


class RoundDraft(NamedTuple):
    """The forests and training of an epoch, which every satellite can afford."""

    forest: Forest
    hops: RecordArray
    training: RecordArray
    sample_totals: IntArray
    eligible: BoolArray
    margins_wh: FloatArray
    """What each satellite can spend in addition."""
    predicted_rounds: float = math.inf
    """Rounds to target if all were like this one. Infinite without a round."""
    paused_satellite_s: float = 0.0
    step_s: float = 0.0
    """Duration of the server's step on a leading satellite."""
    standbys: tuple[int, ...] = ()
    omits_most_tiles: bool = False
    """See Candidate."""

    def add_probes(self, world: World, snapshot: PlannerInput) -> "RoundDraft":
        """Return the draft with the hops and the energy that probe the suspects."""
        hops = build_probe_hops(world, snapshot, self.forest, self.margins_wh)
        margins_wh = self.margins_wh - compute_radio_energy(world, hops)
        return self._replace(hops=np.concatenate([self.hops, hops]), margins_wh=margins_wh)

    def build_schedule(self, snapshot: PlannerInput, packed: PackedTransfers) -> Schedule:
        """Return the epoch without samples, and with the packed transfers that fit its plans."""

        def select_transfers(count: int) -> tuple[RecordArray, RecordArray]:
            tile_hops = packed.hops[packed.hops["transfer"] < count]
            return np.concatenate([self.hops, tile_hops]), packed.transfers[:count]

        def is_excessive(count: int) -> bool:
            sizes, trains = self.forest.sizes, self.forest.trains
            return not has_control_capacity(snapshot, sizes, trains, *select_transfers(count))

        if (count := len(packed.transfers)) and is_excessive(count):
            count = bisect_left(range(1, count), True, key=is_excessive)
        hops, transfers = select_transfers(count)
        if len(trainers := self.training["satellite"]):
            busy_satellites = np.append(trainers, np.array(self.standbys, np.int64))
            hops = remove_idle_satellites(snapshot, hops, busy_satellites)
        return Schedule(
            start_s=snapshot.time_s,
            deadline_s=self.forest.deadline_s,
            hops=hops,
            training=self.training,
            sample_counts=np.zeros_like(snapshot.held_counts),
            eligible=self.eligible,
            transfers=transfers,
            spans=packed.spans[:count],
        )


class RoundModel(NamedTuple):
    """Predicts the duration, the progress and the affordability of a round."""

    scenario: Scenario
    world: World
    predictor: Predictor
    budget: BatteryAllocation
    interim_accuracy: float | None = None
    """If set, the deadline suits this accuracy. The predicted rounds still lead to the target."""


def draft_round(
    model: RoundModel,
    snapshot: PlannerInput,
    demand: RoundDemand,
    previous_s: float,
    reservation: TransferReservation,
) -> RoundDraft | None:
    """Return the best affordable round, or None. previous_s is the last round's duration.

    While drained satellites charge, the others train alone if that is faster than waiting.
    """
    world, budget = model.world, model.budget
    draft, is_drained = _search_round(model, snapshot, demand, previous_s, reservation)
    if draft is None or is_drained is None:
        return draft
    held_counts = snapshot.held_counts * ~is_drained[:, None]
    if not np.array_equal(held_counts.any(0), snapshot.held_counts.any(0)):
        return None
    charged = msgspec.structs.replace(snapshot, held_counts=held_counts)
    other, is_also_drained = _search_round(model, charged, demand, previous_s, reservation)
    if other is None or is_also_drained is not None:
        return None
    used_wh = compute_work(demand.cost, draft.sample_totals) * budget.sample_wh
    used_wh += compute_radio_energy(world, draft.hops)
    charging_s = HOUR_S * float(used_wh @ is_drained) / float(budget.mean_income_w @ is_drained)
    round_s, other_s = (item.forest.deadline_s - snapshot.time_s for item in (draft, other))
    waiting_s = max(round_s, charging_s) * draft.predicted_rounds
    return other if other_s * other.predicted_rounds < waiting_s else None


def _search_round(
    model: RoundModel,
    snapshot: PlannerInput,
    demand: RoundDemand,
    previous_s: float,
    reservation: TransferReservation,
) -> tuple[RoundDraft | None, BoolArray | None]:
    """Return the best affordable round, and the drained satellites if it wastes their energy.

    They are drained after the reserves of a lease, which snapshot does not show.
    """
    scenario, world, predictor, budget, interim_accuracy = model
    sizing_predictor = bind_target(predictor, interim_accuracy)
    training, cost, reserved_wh = scenario.training, demand.cost, reservation.energy_wh
    previous_s = min(previous_s, training.horizon_s)  # Later contacts are slow to generate.
    sizes = reserve_sizes(snapshot, cost, reservation.transfer_counts)
    demand = demand._replace(transfer_counts=reservation.transfer_counts)
    step_s = 0.0
    standbys: tuple[int, ...] = ()
    if snapshot.leader is not None:
        step_s = cost.step_s
        demand = demand._replace(ground_s=step_s)
        snapshot, standbys = reserve_roles(
            world, budget, snapshot, cost, previous_s, demand.is_direct
        )
    waits_s = _list_waits(training, world, snapshot, previous_s)
    best, best_time_s, best_share = None, math.inf, 0.0
    is_auto = training.min_participation == "auto"
    demand = demand if is_auto else demand._replace(end_s=math.inf)

    def build_draft(search: ForestSearch) -> RoundDraft | None:
        builder = CandidateBuilder(training, sizing_predictor, reserved_wh, search, budget, demand)
        if (candidate := choose_candidate(builder, previous_s)) and is_auto:
            rng = np.random.default_rng([scenario.seed, PARTICIPANT_STREAM, snapshot.epoch])
            samples = builder.compute_samples(candidate.sample_totals)
            # The predictor does not know that distant satellites may hold other regions' images.
            if not (scenario.data.plane_images or scenario.data.has_manifest):
                samples *= select_nearest_trainers(predictor, builder, candidate, samples)[:, None]
            eligible, rounds = choose_participants(predictor, samples, rng)
            candidate = candidate._replace(eligible=eligible, predicted_rounds=rounds)
        elif candidate and interim_accuracy:
            rounds = predictor.predict_rounds(builder.compute_samples(candidate.sample_totals))
            candidate = candidate._replace(predicted_rounds=rounds)
        return _build_draft(builder, candidate) if candidate else None

    for wait_s in waits_s:
        search = ForestSearch(world, snapshot, sizes, wait_s)
        search.bottlenecks = reservation.bottlenecks
        if snapshot.missing_counts.any():
            # Relaying would use up the income that a depleted satellite needs for its restoration.
            is_depleted = budget.compute_spare_energy(snapshot, snapshot.time_s) < 0
            search.restrict_roles(is_depleted & snapshot.missing_counts.any(1), False)
        is_reached = np.isfinite(search.arrivals_s)
        is_last = wait_s == waits_s[-1] or snapshot.time_s + wait_s >= demand.end_s
        reached_share = float(is_reached.sum() / max(search.may_join.sum(), 1))
        is_last |= wait_s >= training.contact_wait_s and reached_share == 1
        if not (is_last or (reached_share > best_share if is_auto else _reaches_all(search))):
            continue
        draft = fit_draft(search, build_draft, MAX_REROUTE_COUNT)
        if draft is None and is_last:
            break
        if draft is None:
            continue
        demand = demand._replace(min_duration_s=wait_s)
        duration_s = draft.forest.deadline_s - snapshot.time_s
        if duration_s * draft.predicted_rounds < best_time_s:
            members = tuple(node for node in standbys if node in draft.forest.members)
            best = draft._replace(step_s=step_s, standbys=members)
            best_time_s = duration_s * draft.predicted_rounds
        best_share, counts = reached_share, snapshot.held_counts
        is_covered = np.array_equal(counts[draft.sample_totals > 0].any(0), counts.any(0))
        is_complete = reached_share >= CONNECTED_SHARE or duration_s < wait_s / 2
        if is_last or not is_auto or (is_covered and is_complete):
            break
        if wait_s * predictor.predict_rounds(snapshot.held_counts.astype(float)) > best_time_s:
            break  # No longer round can be better, even if it samples every tile.
    if best and is_auto and _wastes_energy(world, budget, snapshot, best):
        return best, _find_drained(world, budget, snapshot, best)
    return best, None


def _find_drained(
    world: World, budget: BatteryAllocation, snapshot: PlannerInput, draft: RoundDraft
) -> BoolArray:
    """Return the satellites that can afford few samples in draft, and that would charge."""
    spare_wh = budget.compute_spare_energy(snapshot, draft.forest.deadline_s)
    is_drained = spare_wh < DRAINED_SAMPLE_COUNT * budget.sample_wh
    is_drained &= (budget.mean_income_w > 0) & (snapshot.levels_wh < world.energy.battery_wh)
    return np.asarray(is_drained)


def _wastes_energy(
    world: World, budget: BatteryAllocation, snapshot: PlannerInput, draft: RoundDraft
) -> bool:
    """Return whether drained satellites that most classes need should charge first."""
    cost, totals = draft.forest.sizes.cost, draft.sample_totals
    training_wh = compute_work(cost, totals) * budget.sample_wh
    is_drained = _find_drained(world, budget, snapshot, draft)
    holds_class = snapshot.held_counts > 0
    needs_drained = (totals * is_drained) @ holds_class >= (totals * ~is_drained) @ holds_class
    if (needs_drained & (is_drained @ holds_class)).mean() < 0.5:
        return False
    radio_wh = compute_radio_energy(world, draft.hops) @ is_drained
    return bool(radio_wh > MAX_RADIO_RATIO * (training_wh @ is_drained))


def fit_draft(
    search: ForestSearch,
    build_draft: Callable[[ForestSearch], RoundDraft | None],
    max_attempt_count: int = sys.maxsize,
) -> RoundDraft | None:
    """Repeat build_draft until all members can afford it, and all plans and reports fit."""
    for _ in range(max_attempt_count):
        if (draft := build_draft(search)) is None:
            break
        trains, transfers = draft.forest.trains, np.zeros(0, TRANSFER)
        has_deficit = (draft.margins_wh < 0) & np.isfinite(draft.forest.arrivals_s[: len(trains)])
        if has_deficit.any():
            search.restrict_roles(has_deficit)
        elif has_control_capacity(search.snapshot, search.sizes, trains, draft.hops, transfers):
            return draft
        else:
            search.double_control_bits()
    return None


def draft_forest(search: ForestSearch, forest: Forest, training: RecordArray) -> RoundDraft:
    """Return the draft of forest and the TRAINING rows with its margins, and without samples."""
    energy, totals = search.world.energy, np.zeros(len(forest.trains), np.int64)
    loads = energy.build_loads(forest.hops, training)
    path = energy.integrate(search.snapshot.levels_wh, search.start_s, forest.deadline_s, loads)
    return RoundDraft(forest, forest.hops, training, totals, totals > 0, path.margins_wh - SLACK_WH)


def draft_control_epoch(
    world: World,
    budget: BatteryAllocation,
    snapshot: PlannerInput,
    duration_s: float,
    transfer_counts: int | IntArray = 0,
) -> RoundDraft:
    """Return an epoch without a round whose forests reach as many satellites as possible."""
    end_s = min(snapshot.time_s + duration_s, world.contacts.end_s)
    sizes = reserve_sizes(snapshot, NO_TENSORS, transfer_counts)
    draft = fit_draft(
        ForestSearch(world, snapshot, sizes, duration_s),
        lambda search: draft_forest(search, search.build_forest(end_s), np.zeros(0, TRAINING)),
    )
    assert draft, "a forest without members is always affordable"
    min_wh = budget.leaf_wh + DRAINED_SAMPLE_COUNT * budget.sample_wh
    is_paused = budget.compute_spare_energy(snapshot, end_s) < min_wh
    paused_count = int((is_paused & snapshot.held_counts.any(1)).sum())
    return draft._replace(paused_satellite_s=duration_s * paused_count)


def omits_connected_satellites(
    world: World, budget: BatteryAllocation, snapshot: PlannerInput, draft: RoundDraft
) -> bool:
    """Return whether a round under MIN_WAIT_S has at most half the members of an idle epoch.

    Only the members of an epoch's forest get transfers, so such a round cannot serve a move.
    """
    member_count, round_s = len(draft.forest.members), draft.forest.deadline_s - snapshot.time_s
    if not len(draft.training) or round_s >= MIN_WAIT_S or 2 * member_count > world.satellite_count:
        return False
    idle = draft_control_epoch(world, budget, snapshot, MIN_WAIT_S)
    return 2 * member_count <= len(idle.forest.members)


def _list_waits(
    training: TrainingSettings, world: World, snapshot: PlannerInput, previous_s: float
) -> list[float]:
    """Return growing limits on the model's delivery. Distant contacts are slow to generate."""
    short_s = max(LOOKAHEAD_ROUND_COUNT * previous_s, MIN_LOOKAHEAD_S)
    max_wait_s = min(
        get_max_wait(training, world, snapshot.leader),
        max(training.horizon_s - snapshot.time_s, short_s),
    )
    step_count = max(math.ceil(math.log(max_wait_s / short_s, WAIT_RATIO)), 0)
    waits_s = [*(short_s * WAIT_RATIO**step for step in range(step_count)), max_wait_s]
    return [wait_s + world.contacts.max_table_light_s for wait_s in waits_s]


def _reaches_all(search: ForestSearch) -> bool:
    """Return whether all satellites can receive the model and report within search.max_wait_s."""
    forest = search.build_forest(search.start_s + search.max_wait_s)
    return bool(forest.trains.sum() == search.may_join.sum())


def _build_draft(builder: CandidateBuilder, candidate: Candidate) -> RoundDraft:
    world, totals = builder.search.world, candidate.sample_totals * candidate.eligible
    training_s = builder.compute_training_times(totals)
    forest = replace(candidate.forest, trains=totals > 0)
    forest = replace(forest, deadline_s=forest.deadline_s - forest.compute_slack(training_s))
    step_count = math.ceil((forest.deadline_s + builder.demand.ground_s) / TIME_STEP_S)
    forest.deadline_s = min(step_count * TIME_STEP_S, world.contacts.end_s)
    # Training as late as possible lets the round's own income pay for it.
    trainers = totals.nonzero()[0]
    training = np.zeros(len(trainers), TRAINING)
    training["satellite"], training["end_s"] = trainers, forest.departures_s[trainers]
    start_s = round_time_down(training["end_s"] - training_s[trainers])
    training["start_s"] = np.maximum(start_s, forest.ready_s[trainers])
    usable_s = np.minimum(builder.compute_training_times(builder.max_totals), candidate.duration_s)
    affordable = candidate.affordable_totals
    affordable_s = builder.compute_training_times(affordable * (affordable >= builder.batch_totals))
    return draft_forest(builder.search, forest, training)._replace(
        sample_totals=totals,
        eligible=candidate.eligible,
        predicted_rounds=candidate.predicted_rounds,
        omits_most_tiles=candidate.omits_most_tiles,
        paused_satellite_s=float(np.maximum(usable_s - affordable_s, 0).sum()),
    )
