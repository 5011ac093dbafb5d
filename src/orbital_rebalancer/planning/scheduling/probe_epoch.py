"""An epoch that only probes the suspects which no probe beside the other epochs reaches.

Their round trip outlasts those epochs, or one-way contacts make it cross further satellites.
"""

import dataclasses

import numpy as np
from msgspec.structs import replace
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.control_size import reserve_sizes
from orbital_rebalancer.planning.scheduling.epoch import (
    NO_TENSORS,
    WAIT_RATIO,
    RoundDraft,
    draft_forest,
    fit_draft,
)
from orbital_rebalancer.planning.scheduling.forest import ForestSearch
from orbital_rebalancer.planning.scheduling.links import get_leader_links
from orbital_rebalancer.planning.scheduling.waiting import MAX_WAIT_S, MIN_WAIT_S
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT, TRAINING
from orbital_rebalancer.records.schedule import PlannerInput

PROBE_TIME_SHARE = 0.1
"""Bounds a probe epoch's duration, relative to the rounds until the next one."""
PROBE_INTERVAL_SHARE = 0.1
"""Between rounds, probe epochs are also this share of the mission time apart, up to MAX_WAIT_S."""
SURVEY_COST_RATIO = 3.0
"""A survey runs if the silent share exceeds its share of a round's time by this factor."""
MAX_AVOIDED_RELAY_COUNT = 4
PROBE_STREAM = 0x9B0BE
"""Separates the random stream of the avoided relays from the seed's other uses."""


def is_probe_due(last_bounds_s: tuple[float, float], time_s: float, replaces_round: bool) -> bool:
    """Return whether a probe epoch may start. last_bounds_s is the last one's start and end."""
    start_s, end_s = last_bounds_s
    interval_s = max(
        (end_s - start_s) / PROBE_TIME_SHARE, min(PROBE_INTERVAL_SHARE * end_s, MAX_WAIT_S)
    )
    return time_s >= end_s + max(interval_s * replaces_round, MIN_WAIT_S / 2)


def draft_probe_epoch(
    world: World, snapshot: PlannerInput, replaced: RoundDraft, end_s: float, seed: int
) -> RoundDraft | None:
    """Return an epoch that ends by end_s and probes suspects without a hop in replaced, or None.

    If replaced has a round, the result waits for no contact.
    """
    satellites = np.arange(world.satellite_count)
    targets = snapshot.silent & ~np.isin(satellites, replaced.hops["target"])
    snapshot = replace(snapshot, silent=snapshot.silent & ~targets, failed_links=())
    max_duration_s = min(end_s, world.contacts.end_s) - snapshot.time_s
    if not targets.any() or max_duration_s <= 0:
        return None
    rng = np.random.default_rng([seed, PROBE_STREAM, snapshot.epoch])
    if not len(replaced.training):
        return _draft_with_random_relays(world, snapshot, targets, max_duration_s, rng)
    targets &= _find_connected(world, snapshot)
    duration_s = 0.0
    while targets.any() and duration_s < max_duration_s:
        duration_s = min(max(WAIT_RATIO * duration_s, MIN_WAIT_S), max_duration_s)
        if draft := _draft_with_random_relays(world, snapshot, targets, duration_s, rng):
            contacts = draft.hops["contact"][draft.hops["contact"] != LOOPBACK_CONTACT]
            is_open = world.contacts.rows["start_s"][contacts] <= snapshot.time_s
            return draft if is_open.all() else None
    return None


def draft_survey_epoch(
    world: World, snapshot: PlannerInput, replaced: RoundDraft, end_s: float
) -> RoundDraft | None:
    """Return an epoch that asks the silent members of the round replaced for their dead links.

    Return None unless that costs less time than the failures that it reveals would waste. The
    ground needs none, since its amendments reveal them.
    """
    if snapshot.leader is None or not (snapshot.failed_links and snapshot.unconfirmed):
        return None
    members = replaced.forest.members
    targets = np.zeros_like(snapshot.silent)
    targets[np.intersect1d(members, snapshot.unconfirmed)] = True
    if not snapshot.loss_share and 2 * targets.sum() <= len(members):
        return None  # One failure explains the silence, and the plan avoids it.
    round_s = replaced.forest.deadline_s - snapshot.time_s
    max_duration_s = round_s * int(targets.sum()) / len(members) / SURVEY_COST_RATIO
    max_duration_s = min(max_duration_s, end_s - snapshot.time_s)
    draft = _draft_probes(world, snapshot, targets, max_duration_s) if max_duration_s > 0 else None
    if draft is None:
        return None
    reached_share = np.count_nonzero(draft.forest.trains) / len(members)
    duration_s = draft.forest.deadline_s - snapshot.time_s
    return draft if reached_share * round_s >= SURVEY_COST_RATIO * duration_s else None


def _find_connected(world: World, snapshot: PlannerInput) -> BoolArray:
    """Return the satellites that open contacts connect to the leader in both directions."""
    root, time_s = world.satellite_count, snapshot.time_s
    links = get_leader_links(world, snapshot, time_s, time_s)
    ends = np.minimum([links.source, links.target], root)
    graph = csr_array((links.rate_bps, tuple(ends)), shape=(root + 1, root + 1))
    labels = connected_components(graph, connection="strong")[1]
    return np.asarray(labels[:root] == labels[root])


def _draft_with_random_relays(
    world: World,
    snapshot: PlannerInput,
    targets: BoolArray,
    duration_s: float,
    rng: np.random.Generator,
) -> RoundDraft | None:
    """Avoid some dispensable satellites, because the fastest path may cross a lasting failure."""
    if (draft := _draft_probes(world, snapshot, targets, duration_s)) is None:
        return None
    for _ in range(rng.integers(MAX_AVOIDED_RELAY_COUNT + 1)):
        is_avoided = np.arange(len(targets)) == rng.choice(draft.forest.members)
        restricted = replace(snapshot, silent=snapshot.silent | is_avoided)
        if detour := _draft_probes(world, restricted, targets, duration_s):
            snapshot, draft = restricted, detour
    return draft


def _draft_probes(
    world: World, snapshot: PlannerInput, targets: BoolArray, duration_s: float
) -> RoundDraft | None:
    """Return the forests of the reachable targets[N] and their relays, without slack, or None."""

    def build_draft(search: ForestSearch) -> RoundDraft | None:
        forest = search.build_forest(snapshot.time_s + duration_s)
        if not (reached := targets & forest.trains).any():
            return None
        forest = forest.select_relays(reached)
        deadline_s = forest.deadline_s - forest.compute_slack(np.zeros(len(targets)))
        forest = dataclasses.replace(forest, deadline_s=deadline_s)
        return draft_forest(search, forest, np.zeros(0, TRAINING))

    sizes = reserve_sizes(snapshot, NO_TENSORS)
    return fit_draft(ForestSearch(world, snapshot, sizes, duration_s), build_draft)
