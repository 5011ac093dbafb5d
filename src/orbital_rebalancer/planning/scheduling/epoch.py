"""Drafts an epoch without its transfers: a training round, or control traffic only."""

from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import (
    EnergyBudget,
    assign_roles,
    compute_margins,
)
from orbital_rebalancer.planning.scheduling.candidates import CandidateBuilder
from orbital_rebalancer.planning.scheduling.forest import CONTROL_BITS, Forest, ForestSearch
from orbital_rebalancer.planning.scheduling.links import Links, get_links
from orbital_rebalancer.planning.scheduling.round_shape import DeadlineSearch, RoundShape
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.arrays import TRAINING
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings

CONNECTED_SHARE = 0.95
CONNECTED_HOP_COUNT = 50
"""The mesh counts as connected if the model reaches CONNECTED_SHARE within this many hop times."""

MAX_REROUTE_COUNT = 12
"""Attempts to route around overdrawn relays before an epoch goes without a round."""


class TransferReservation(NamedTuple):
    """What a round leaves to the flows that were adopted before it was drafted."""

    energy_wh: float | FloatArray = 0.0
    window_s: float = 0.0
    """Time between plan and report that a few tiles need."""


class Draft(NamedTuple):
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


def draft_round(
    training: TrainingSettings,
    world: World,
    predictor: Predictor,
    budget: EnergyBudget,
    snapshot: PlannerInput,
    previous_s: float,
    reservation: TransferReservation,
) -> Draft | None:
    """Return the best affordable round, or None. previous_s is the last round's duration."""
    levels_wh = snapshot.levels_wh - reservation.energy_wh
    unreserved = msgspec.structs.replace(snapshot, levels_wh=levels_wh)
    model_bits, max_wait_s = 8 * training.model_bytes, training.max_contact_wait_s
    links = get_links(world, snapshot.time_s, snapshot.time_s + max_wait_s, snapshot.failed_links)
    roles = assign_roles(world, snapshot, links, model_bits)
    if snapshot.missing_counts.any():
        # Relaying would use up the income that a depleted satellite needs for its restoration.
        is_depleted = budget.compute_spare_energy(snapshot, snapshot.time_s) < 0
        roles = roles.demote(snapshot.missing_counts.any(1) & is_depleted & roles.may_relay)
    for _ in range(MAX_REROUTE_COUNT):
        search = ForestSearch(world, snapshot, roles, model_bits, model_bits, max_wait_s)
        builder = CandidateBuilder(training, world, unreserved, search, budget)
        shaper = DeadlineSearch(training, predictor, snapshot, builder)
        shape = shaper.choose_shape(_is_connected(search, links, model_bits), previous_s)
        if shape is None:
            return None
        if reservation.window_s:
            shape = shaper.widen_windows(shape, reservation.window_s)
        draft = _build_draft(world, snapshot, shape, builder, model_bits)
        overdrawn = _find_overdrawn(draft)
        if not overdrawn.any():
            return draft
        roles = roles.demote(overdrawn)
    return None


def draft_control_epoch(
    world: World, budget: EnergyBudget, snapshot: PlannerInput, duration_s: float
) -> Draft:
    """Return an epoch without a round whose forests reach as many satellites as possible."""
    deadline_s = min(snapshot.time_s + duration_s, world.contacts.end_s)
    links = get_links(world, snapshot.time_s, deadline_s, snapshot.failed_links)
    roles = assign_roles(world, snapshot, links, CONTROL_BITS)
    empty_mask = np.zeros(world.satellite_count, bool)
    no_training = np.zeros(0, TRAINING)
    is_paused = budget.compute_spare_energy(snapshot, deadline_s) < budget.leaf_wh
    paused_s = duration_s * float((is_paused & snapshot.held_counts.any(1)).sum())
    while True:
        search = ForestSearch(world, snapshot, roles, CONTROL_BITS, CONTROL_BITS, duration_s)
        forest = search.build_forest(deadline_s)
        hops = forest.build_hops(empty_mask, empty_mask, CONTROL_BITS)
        margins_wh = compute_margins(world, snapshot, deadline_s, hops, no_training)
        totals = empty_mask.astype(np.int64)
        draft = Draft(forest, hops, no_training, totals, empty_mask, margins_wh, np.inf, paused_s)
        overdrawn = _find_overdrawn(draft)
        if not overdrawn.any():
            return draft
        roles = roles.demote(overdrawn)


def _find_overdrawn(draft: Draft) -> BoolArray:
    is_member = np.isfinite(draft.forest.arrivals_s[: len(draft.margins_wh)])
    return np.asarray((draft.margins_wh < 0) & is_member)


def _is_connected(search: ForestSearch, links: Links, model_bits: float) -> bool:
    waits_s = search.arrivals_s[np.isfinite(search.arrivals_s)] - search.start_s
    if len(waits_s) == 0:
        return False
    hop_s = max(model_bits, CONTROL_BITS) / float(links.rate_bps.mean())
    return bool(np.mean(waits_s <= CONNECTED_HOP_COUNT * hop_s) >= CONNECTED_SHARE)


def _build_draft(
    world: World,
    snapshot: PlannerInput,
    shape: RoundShape,
    builder: CandidateBuilder,
    model_bits: float,
) -> Draft:
    candidate = shape.candidate
    forest, totals = candidate.forest, candidate.sample_totals
    trains = totals > 0
    hops = forest.build_hops(trains, trains, model_bits)

    # Training as late as possible lets the round's own income pay for it.
    trainers = trains.nonzero()[0]
    training = np.zeros(len(trainers), TRAINING)
    training["satellite"], training["end_s"] = trainers, forest.departures_s[trainers]
    training_s = totals[trainers] / world.tiles_per_s[trainers]
    training["start_s"] = np.maximum(training["end_s"] - training_s, forest.arrivals_s[trainers])
    margins_wh = compute_margins(world, snapshot, forest.deadline_s, hops, training)

    usable_s = np.minimum(builder.max_totals / world.tiles_per_s, shape.duration_s)
    affordable = candidate.affordable_totals
    affordable_s = np.where(affordable >= builder.batch_totals, affordable / world.tiles_per_s, 0)
    paused_s = float(np.maximum(usable_s - affordable_s, 0).sum())
    return Draft(
        forest,
        hops,
        training,
        totals,
        candidate.eligible,
        margins_wh,
        shape.predicted_rounds,
        paused_s,
    )
