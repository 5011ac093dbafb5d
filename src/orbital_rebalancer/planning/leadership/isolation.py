"""Detects a leader that failures have separated from the better part of the fleet."""

import math

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leadership.leader_path import Isolation
from orbital_rebalancer.planning.leadership.timeline import Timeline, build_timeline
from orbital_rebalancer.planning.scheduling.links import label_components
from orbital_rebalancer.records.schedule import PlannerInput

FIRST_TIMEOUT_S = 120.0
TIMEOUT_RATIO = 4
"""Each return of the lease multiplies the timeout by this, since the suspects may be down."""
SLOT_COUNT = 12
UPLINK_SPAN_RATIO = 4
"""A Grant is prompt if its model's uplink takes at most this multiple of Isolation.probe_s."""
MAX_DEFERRAL_S = 600.0
"""A leader that lacks classes defers the return for this long if a Grant would not be prompt."""
MAX_RESCUE_WAIT_S = 2 * FIRST_TIMEOUT_S
"""After a shorter wait for the best group, a rescuer elsewhere would hardly have led."""
MIN_PROBE_EPOCH_COUNT = 4
"""The parent of a probe rotates, so some probes use the failed links."""


def _rank_group(snapshot: PlannerInput, is_member: BoolArray) -> tuple[int, int]:
    """Return the number of classes and the number of tiles that the members hold."""
    counts = snapshot.held_counts[is_member].sum(0)
    return int(np.count_nonzero(counts)), int(counts.sum())


def _find_connected(timeline: Timeline, leader: int) -> BoolArray:
    """Return which satellites are in the component of leader in at least one slot."""
    return np.asarray((timeline.labels == timeline.labels[:, [leader]]).any(0))


def _find_cut_off(
    world: World, snapshot: PlannerInput, leader: int, follows_outage: bool
) -> BoolArray:
    """Return the satellites that an orbit's contacts link to a suspect, but not to leader.

    With follows_outage, the best component counts too, if it is better than that of leader.
    """
    nominal = label_components(world, snapshot.time_s)
    actual = label_components(world, snapshot.time_s, snapshot.silent)
    is_cut_off = np.isin(nominal, nominal[snapshot.silent])
    if follows_outage:
        labels = actual[leader], *np.unique(actual)
        is_cut_off |= actual == max(
            labels, key=lambda label: _rank_group(snapshot, actual == label)
        )
    return np.asarray(is_cut_off & (actual != actual[leader]))


def _select_best_component(world: World, snapshot: PlannerInput, is_member: BoolArray) -> BoolArray:
    """Return the best group of members that an orbit's contacts link, which would get the lease."""
    labels = label_components(world, snapshot.time_s)
    groups = (is_member & (labels == label) for label in np.unique(labels[is_member]))
    return np.asarray(max(groups, key=lambda group: _rank_group(snapshot, group)))


def _compute_uplink_bits(
    world: World, snapshot: PlannerInput, delay_s: float, probe_s: float, groups: list[BoolArray]
) -> float:
    """Return the smallest uplink capacity among groups for a prompt Grant after delay_s."""
    later = replace(snapshot, time_s=min(snapshot.time_s + delay_s, world.contacts.end_s))
    span_s, slot_count = UPLINK_SPAN_RATIO * probe_s, UPLINK_SPAN_RATIO * SLOT_COUNT
    timeline = build_timeline(world, later, span_s, slot_count, is_lasting=True)
    bits = np.diff(timeline.bounds_s) @ timeline.uplink_bps
    return min(float(bits[is_member].sum()) for is_member in groups)


def _build_mask(snapshot: PlannerInput, satellites: tuple[int, ...]) -> BoolArray:
    return np.isin(np.arange(len(snapshot.silent)), satellites)


def _compute_review_interval(isolation: Isolation) -> float:
    return float(FIRST_TIMEOUT_S * TIMEOUT_RATIO**isolation.return_count / 2)


def _split_fleet(
    world: World, snapshot: PlannerInput, last: Isolation
) -> tuple[float, Timeline, Timeline, BoolArray, BoolArray]:
    """Return the reviewed span, and its timelines with and without the suspects.

    The masks are the leader's group, and the satellites that failures separate from it.
    """
    leader, time_s = snapshot.leader, snapshot.time_s
    assert leader is not None, "the ground calls select_candidates"
    span_s = min(max(FIRST_TIMEOUT_S, time_s / 4), float(world.energy.period_s.max()) / 4)
    without_suspects = replace(snapshot, silent=np.zeros_like(snapshot.silent))
    actual, nominal = (
        build_timeline(world, item, span_s, SLOT_COUNT, is_lasting=True)
        for item in (snapshot, without_suspects)
    )
    is_connected = _find_connected(actual, leader)
    is_unreachable = (snapshot.silent | _find_connected(nominal, leader)) & ~is_connected
    if _rank_group(snapshot, ~is_connected) > _rank_group(snapshot, is_connected):
        is_unreachable |= (
            _find_cut_off(world, snapshot, leader, last.follows_outage) & ~is_connected
        )
    return span_s, actual, nominal, is_connected, is_unreachable


def is_isolation_unconfirmed(world: World, snapshot: PlannerInput, isolation: Isolation) -> bool:
    """Return whether the leader is separated from a better group, before its second review."""
    if snapshot.leader is None or not snapshot.silent.any() or isolation.review_s == math.inf:
        return False
    if snapshot.time_s >= isolation.first_review_s + _compute_review_interval(isolation):
        return False
    return has_better_group(world, snapshot, isolation)


def has_better_group(world: World, snapshot: PlannerInput, isolation: Isolation) -> bool:
    """Return whether failures separate the leader from a better group than its own."""
    *_, is_connected, is_unreachable = _split_fleet(world, snapshot, isolation)
    return _rank_group(snapshot, is_unreachable) > _rank_group(snapshot, is_connected)


def review_isolation(
    world: World, snapshot: PlannerInput, last: Isolation, model_bits: float
) -> Isolation:
    """Return the state of a leader in orbit. With unreachable satellites, it returns the lease."""
    time_s = snapshot.time_s
    if last.probe_end_s < math.inf:  # the ground has led since
        last = Isolation(last.return_count + 1)
    if snapshot.follows_outage and not last.unreachable:  # its suspects may be back since
        last = Isolation(last.return_count, follows_outage=True)
    if not (snapshot.silent.any() or last.follows_outage):
        return Isolation(last.return_count)
    if last.unreachable:  # A probe epoch may have found them since.
        is_isolated = has_better_group(world, snapshot, last)
        return last if is_isolated else Isolation(last.return_count)
    if time_s < last.review_s < math.inf:
        return last
    # Two consecutive reviews must agree, since a short partition may contain one of them.
    interval_s = _compute_review_interval(last)
    if last.review_s == math.inf:
        return replace(last, review_s=time_s + interval_s)
    span_s, actual, nominal, is_connected, is_unreachable = _split_fleet(world, snapshot, last)
    own_rank, other_rank = (_rank_group(snapshot, mask) for mask in (is_connected, is_unreachable))
    if other_rank <= own_rank:
        return Isolation(last.return_count, time_s + interval_s)
    if last.first_review_s == math.inf:
        return replace(last, review_s=time_s + interval_s, first_review_s=time_s)
    # Nobody trains until the next Grant arrives, which goes to is_connected if the others are down.
    is_target = _select_best_component(world, snapshot, is_unreachable)
    groups = [is_connected, is_target]
    without_suspects = replace(snapshot, silent=np.zeros_like(snapshot.silent))
    is_prompt = _compute_uplink_bits(world, without_suspects, span_s, span_s, groups) >= model_bits
    is_overdue = other_rank[0] > own_rank[0] and time_s >= last.first_review_s + MAX_DEFERRAL_S
    has_downlink = actual.downlink_bps[:, is_connected].any()
    has_uplink = nominal.uplink_bps[1:, is_target].any()
    if not (has_downlink and has_uplink and (is_prompt or is_overdue)):
        return replace(last, review_s=time_s + FIRST_TIMEOUT_S / 2)
    connected, unreachable = (
        tuple(np.flatnonzero(mask).tolist()) for mask in (is_connected, is_unreachable)
    )
    return replace(last, connected=connected, unreachable=unreachable, probe_s=span_s)


def select_prompt_rescuers(world: World, snapshot: PlannerInput) -> BoolArray:
    """Return the groups that have all classes, and a station within MAX_RESCUE_WAIT_S.

    Such a rescuer trains while a better group has no pass. review_isolation then returns its lease.
    """
    timeline = build_timeline(world, snapshot, MAX_RESCUE_WAIT_S, SLOT_COUNT)
    has_class = (snapshot.held_counts > 0) & ~snapshot.silent[:, None]
    is_prompt = timeline.compute_ground_rates() > 0
    for holders in has_class.T[has_class.any(0)]:
        is_prompt &= timeline.sum_components(np.broadcast_to(holders, is_prompt.shape)) > 0
    return np.asarray(is_prompt.any(0) & ~snapshot.silent)


def start_probing(snapshot: PlannerInput, last: Isolation) -> Isolation:
    """Return the state on the ground, which probes for probe_s after the lease has returned."""
    if last.unreachable and last.probe_end_s == math.inf:
        end_s, end_epoch = snapshot.time_s + last.probe_s, snapshot.epoch + MIN_PROBE_EPOCH_COUNT
        return replace(last, probe_end_s=end_s, probe_end_epoch=end_epoch)
    return last


def end_probing(snapshot: PlannerInput, last: Isolation) -> Isolation:
    """Return the state once the ground has a holder. The search for a rescuer awaits no probe."""
    if last.probe_end_s == math.inf:
        return last
    return replace(last, probe_end_s=min(last.probe_end_s, snapshot.time_s), probe_end_epoch=0)


def select_candidates(world: World, snapshot: PlannerInput, isolation: Isolation) -> BoolArray:
    """Return which satellites the ground may grant the lease. With none, it goes on probing.

    The group that the leader could not reach is preferred only while it has a prompt uplink.
    """
    is_candidate = _build_mask(snapshot, isolation.unreachable) & ~snapshot.silent
    former_rank = _rank_group(snapshot, _build_mask(snapshot, isolation.connected))
    is_better = isolation.unreachable and _rank_group(snapshot, is_candidate) > former_rank
    if is_better and _compute_uplink_bits(world, snapshot, 0.0, isolation.probe_s, [is_candidate]):
        return is_candidate
    is_probing = snapshot.time_s < isolation.probe_end_s < math.inf
    is_probing |= snapshot.epoch < isolation.probe_end_epoch
    return np.full_like(is_candidate, not (is_probing and snapshot.silent.any()))
