"""Drafts an epoch without its transfers: a training round, or control traffic only."""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import (
    EnergyBudget,
    assign_roles,
    compute_margins,
    compute_radio_energy,
    compute_work,
)
from orbital_rebalancer.planning.scheduling.candidates import CandidateBuilder, RoundDemand
from orbital_rebalancer.planning.scheduling.control_size import (
    HEADER_BITS,
    SLACK_S,
    has_control_capacity,
    reserve_sizes,
)
from orbital_rebalancer.planning.scheduling.forest import Forest, ForestSearch
from orbital_rebalancer.planning.scheduling.links import get_leader_links
from orbital_rebalancer.planning.scheduling.participants import choose_participants
from orbital_rebalancer.planning.scheduling.round_shape import DeadlineSearch, RoundShape
from orbital_rebalancer.planning.scheduling.standbys import (
    compute_step_duration,
    reserve_roles,
)
from orbital_rebalancer.planning.scheduling.waiting import get_max_wait
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.arrays import TRAINING, TRANSFER
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings
from orbital_rebalancer.training.cost import RoundCost
from orbital_rebalancer.training.sampler import compute_expected_samples

CONNECTED_SHARE = 0.95
CONNECTED_HOP_COUNT = 50
"""The mesh counts as connected if the model reaches CONNECTED_SHARE within this many hop times."""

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


class RoundDraft(NamedTuple):
    """The forests and training of an epoch, which every satellite can afford."""

    forest: Forest
    hops: RecordArray
    training: RecordArray
    sample_totals: IntArray
    eligible: BoolArray
    margins_wh: FloatArray
    """What each satellite can spend in addition."""
    predicted_rounds: float
    """Rounds to target if all were like this one. Infinite without a round."""
    paused_satellite_s: float
    step_s: float = 0.0
    """Duration of the server's step on a leading satellite."""
    standbys: tuple[int, ...] = ()


def draft_round(
    scenario: Scenario,
    world: World,
    predictor: Predictor,
    budget: EnergyBudget,
    snapshot: PlannerInput,
    demand: RoundDemand,
    previous_s: float,
    reservation: TransferReservation,
) -> RoundDraft | None:
    """Return the best affordable round, or None. previous_s is the last round's duration."""
    training, cost = scenario.training, demand.cost
    sizes = reserve_sizes(snapshot, cost, reservation.transfer_counts)
    step_s = 0.0
    standbys: tuple[int, ...] = ()
    if snapshot.leader is not None:
        step_s = compute_step_duration(scenario, cost)
        demand = demand._replace(ground_s=step_s)
        snapshot, standbys = reserve_roles(scenario, world, budget, snapshot, cost, previous_s)
    waits_s = _list_waits(training, world, snapshot, previous_s)
    best, best_time_s, reached_count = None, math.inf, 0
    is_auto = training.min_participation == "auto"
    demand = demand if is_auto else demand._replace(end_s=math.inf, required_classes=())
    for wait_s in waits_s:
        links = get_leader_links(world, snapshot, snapshot.time_s, snapshot.time_s + wait_s)
        roles = assign_roles(world, snapshot, links, (cost.broadcast_bits + cost.update_bits) / 2)
        if snapshot.missing_counts.any():
            # Relaying would use up the income that a depleted satellite needs for its restoration.
            is_depleted = budget.compute_spare_energy(snapshot, snapshot.time_s) < 0
            is_depleted &= snapshot.missing_counts.any(1)
            roles = roles.restrict_roles(is_depleted & roles.may_relay)
        search = ForestSearch(world, snapshot, roles, sizes, wait_s)
        is_reached = np.isfinite(search.arrivals_s)
        is_last = wait_s == waits_s[-1] or snapshot.time_s + wait_s >= demand.end_s
        is_last |= wait_s >= training.contact_wait_s and bool(is_reached[roles.may_join].all())
        if not demand.has_required_class(snapshot.held_counts, is_reached):
            return None
        if not (is_last or (is_reached.sum() > reached_count if is_auto else _reaches_all(search))):
            continue
        draft = _draft_from_search(
            scenario, predictor, budget, search, demand, previous_s, reservation
        )
        if draft is None and (demand.required_classes or is_last):
            break
        if draft is None:
            continue
        demand = demand._replace(min_duration_s=wait_s)
        duration_s = draft.forest.deadline_s - snapshot.time_s
        if duration_s * draft.predicted_rounds < best_time_s:
            members = tuple(node for node in standbys if node in draft.forest.members)
            best = draft._replace(step_s=step_s, standbys=members)
            best_time_s = duration_s * draft.predicted_rounds
        reached_count, counts = int(is_reached.sum()), snapshot.held_counts
        is_covered = np.array_equal(counts[draft.sample_totals > 0].any(0), counts.any(0))
        is_complete = reached_count >= CONNECTED_SHARE * roles.may_join.sum()
        if is_last or not is_auto or (is_covered and (is_complete or duration_s < wait_s / 2)):
            break
        if wait_s * predictor.predict_rounds(snapshot.held_counts.astype(float)) > best_time_s:
            break  # No longer round can be better, even if it samples every tile.
    return None if best and is_auto and _wastes_energy(world, budget, snapshot, best) else best


def _wastes_energy(
    world: World, budget: EnergyBudget, snapshot: PlannerInput, draft: RoundDraft
) -> bool:
    """Return whether drained satellites that most classes need should charge first."""
    cost, totals = draft.forest.sizes.cost, draft.sample_totals
    training_wh = compute_work(cost, totals) * budget.sample_wh
    spare_wh = budget.compute_spare_energy(snapshot, draft.forest.deadline_s)
    is_drained = spare_wh < DRAINED_SAMPLE_COUNT * budget.sample_wh
    is_drained &= (budget.mean_income_w > 0) & (snapshot.levels_wh < world.energy.battery_wh)
    holds_class = snapshot.held_counts > 0
    needs_drained = (totals * is_drained) @ holds_class >= (totals * ~is_drained) @ holds_class
    if (needs_drained & (is_drained @ holds_class)).mean() < 0.5:
        return False
    radio_wh = compute_radio_energy(world, draft.hops) @ is_drained
    return bool(radio_wh > MAX_RADIO_RATIO * (training_wh @ is_drained))


def _draft_from_search(
    scenario: Scenario,
    predictor: Predictor,
    budget: EnergyBudget,
    search: ForestSearch,
    demand: RoundDemand,
    previous_s: float,
    reservation: TransferReservation,
) -> RoundDraft | None:
    training, world, snapshot = scenario.training, search.world, search.snapshot
    levels_wh = snapshot.levels_wh - reservation.energy_wh
    unreserved = msgspec.structs.replace(snapshot, levels_wh=levels_wh)
    roles, sizes = search.roles, search.sizes
    for _ in range(MAX_REROUTE_COUNT):
        builder = CandidateBuilder(training, world, unreserved, search, budget, demand)
        deadlines = DeadlineSearch(training, predictor, snapshot, builder)
        shape = deadlines.choose_shape(_is_connected(search), previous_s)
        if shape is None:
            return None
        if training.min_participation == "auto":
            shape = _select_participants(scenario, predictor, snapshot, shape)
        draft = _build_draft(world, snapshot, shape, builder)
        exceeds_energy_budget = _find_energy_deficits(draft)
        if exceeds_energy_budget.any():
            roles = roles.restrict_roles(exceeds_energy_budget)
        elif _has_control_capacity(snapshot, draft):
            return draft
        else:
            sizes = sizes.double_control_bits()
        search = ForestSearch(world, snapshot, roles, sizes, search.max_wait_s)
    return None


def draft_control_epoch(
    world: World,
    budget: EnergyBudget,
    snapshot: PlannerInput,
    duration_s: float,
    transfer_counts: int | IntArray = 0,
) -> RoundDraft:
    """Return an epoch without a round whose forests reach as many satellites as possible."""
    deadline_s = min(snapshot.time_s + duration_s, world.contacts.end_s)
    links = get_leader_links(world, snapshot, snapshot.time_s, deadline_s)
    roles = assign_roles(world, snapshot, links, HEADER_BITS)
    sizes = reserve_sizes(snapshot, NO_TENSORS, transfer_counts)
    eligible = np.zeros(world.satellite_count, bool)
    totals, training = eligible.astype(np.int64), np.zeros(0, TRAINING)
    is_paused = budget.compute_spare_energy(snapshot, deadline_s) < budget.leaf_wh
    paused_s = duration_s * float((is_paused & snapshot.held_counts.any(1)).sum())
    while True:
        forest = ForestSearch(world, snapshot, roles, sizes, duration_s).build_forest(deadline_s)
        margins_wh = compute_margins(world, snapshot, deadline_s, forest.hops, training)
        draft = RoundDraft(
            forest, forest.hops, training, totals, eligible, margins_wh, np.inf, paused_s
        )
        exceeds_energy_budget = _find_energy_deficits(draft)
        if exceeds_energy_budget.any():
            roles = roles.restrict_roles(exceeds_energy_budget)
        elif _has_control_capacity(snapshot, draft):
            return draft
        else:
            sizes = sizes.double_control_bits()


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
    satellites = search.roles.may_join.nonzero()[0]
    if np.isinf(search.arrivals_s[satellites]).any():
        return False
    forest = search.build_forest(search.start_s + search.max_wait_s)
    return bool(np.isfinite(forest.model_arrivals_s[satellites]).all())


def _find_energy_deficits(draft: RoundDraft) -> BoolArray:
    is_member = np.isfinite(draft.forest.arrivals_s[: len(draft.margins_wh)])
    return np.asarray((draft.margins_wh < 0) & is_member)


def _has_control_capacity(snapshot: PlannerInput, draft: RoundDraft) -> bool:
    senders, transfers = draft.sample_totals > 0, np.zeros(0, TRANSFER)
    return has_control_capacity(snapshot, draft.forest.sizes, senders, draft.hops, transfers)


def _is_connected(search: ForestSearch) -> bool:
    links, cost = search.links, search.sizes.cost
    arrivals_s = search.arrivals_s[np.isfinite(search.arrivals_s)]
    if len(arrivals_s) == 0:
        return False
    hop_s = float(np.median(links.compute_durations(cost.broadcast_bits) + links.light_s))
    is_reached = arrivals_s <= arrivals_s.min() + CONNECTED_HOP_COUNT * (hop_s + SLACK_S)
    return bool(is_reached.sum() >= CONNECTED_SHARE * search.roles.may_join.sum())


def _select_participants(
    scenario: Scenario, predictor: Predictor, snapshot: PlannerInput, shape: RoundShape
) -> RoundShape:
    totals = shape.candidate.sample_totals
    samples = compute_expected_samples(
        snapshot.held_counts, totals, scenario.training.get_sampler()
    )
    rng = np.random.default_rng([scenario.seed, PARTICIPANT_STREAM, snapshot.epoch])
    is_chosen, predicted_rounds = choose_participants(predictor, samples, rng)
    candidate = shape.candidate._replace(sample_totals=totals * is_chosen, eligible=is_chosen)
    return RoundShape(shape.duration_s, candidate, predicted_rounds)


def _build_draft(
    world: World, snapshot: PlannerInput, shape: RoundShape, builder: CandidateBuilder
) -> RoundDraft:
    candidate = shape.candidate
    totals = candidate.sample_totals
    trains, training_s = totals > 0, builder.compute_training_times(totals)
    forest = candidate.forest.select_satellites(trains, trains).shorten_windows(training_s)
    deadline_s = min(forest.deadline_s + builder.demand.ground_s, world.contacts.end_s)
    # Training as late as possible lets the round's own income pay for it.
    trainers = trains.nonzero()[0]
    training = np.zeros(len(trainers), TRAINING)
    training["satellite"], training["end_s"] = trainers, forest.departures_s[trainers]
    training["start_s"] = np.maximum(
        training["end_s"] - training_s[trainers], forest.model_arrivals_s[trainers]
    )
    margins_wh = compute_margins(world, snapshot, deadline_s, forest.hops, training)
    usable_s = np.minimum(builder.compute_training_times(builder.max_totals), shape.duration_s)
    affordable = candidate.affordable_totals
    affordable_s = builder.compute_training_times(affordable * (affordable >= builder.batch_totals))
    return RoundDraft(
        forest._replace(deadline_s=deadline_s),
        forest.hops,
        training,
        totals,
        candidate.eligible,
        margins_wh,
        shape.predicted_rounds,
        float(np.maximum(usable_s - affordable_s, 0).sum()),
    )
