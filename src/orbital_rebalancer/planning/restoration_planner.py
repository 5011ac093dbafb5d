"""Plans the epochs that only poll the satellites and restore lost tiles."""

from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import PackedTransfers, Router
from orbital_rebalancer.planning.routing.state import build_routing_state
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft, draft_control_epoch
from orbital_rebalancer.planning.scheduling.links import get_ground_rate
from orbital_rebalancer.planning.scheduling.probe_epoch import draft_probe_epoch
from orbital_rebalancer.planning.scheduling.waiting import (
    BACKOFF_SHARE,
    MAX_WAIT_S,
    MIN_WAIT_S,
    require_ground_contacts,
)
from orbital_rebalancer.planning.spending import compute_schedule_energy, require_budget
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.transfers import OpenTransfers
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings

SPENDABLE_ENERGY_SHARE = 0.9
"""The rest of the margin above the reserve keeps a satellite in the next forest."""
RESERVED_HOP_COUNT = 8
"""Plans reserve rows for this many hops per satellite and class with missing tiles."""
MAX_REDRAFT_COUNT = 3
"""Larger plans take link time, so the router may choose other relays than they have rows for."""
MIN_EPOCH_S = 30.0
MAX_EPOCH_S = 150.0

MAX_POSTPONED_SHARE = 0.5
"""Of training.horizon_s. A job that has not reached its target by then may never do so."""
MIN_TREND_VERSION_COUNT = 2
"""A line through fewer accuracies is undefined."""
RESTORATION_DELAY_VERSION_COUNT = 2
"""A postponed restoration waits for this round, and for the one that returns the lease."""
MIN_CAPACITY_RATIO = 1.5
"""A restoration is postponed only if the later uplinks can carry this multiple of its tiles."""
CAPACITY_WINDOW_S, CAPACITY_SLOT_COUNT = 600.0, 30
"""The later contacts are summed in such windows, so that a dense network needs only the first."""
MAX_POLL_SHARE = 0.1
"""Of the time up to the horizon. An owner that may be under a lease is polled before its uplink."""
MAX_LEASE_DELAY_SHARE = 0.1
"""Of the mission time so far. The job may not need the tiles that delay its next lease."""
MAX_UPLINK_SHARE = 0.5
"""Of training.horizon_s. No lease waits for a longer uplink, which would replace the training."""
UPLINK_TIME_RATIO = 2.0
"""Tiles that delay a lease get at most this multiple of their time on one uplink."""
SHORTENED_TIME_RATIO = 1.1
"""A shortened epoch lasts this multiple of the time up to the end of its last transfer."""


def may_postpone_restoration(training: TrainingSettings, time_s: float) -> bool:
    """Return whether the job can expect to restore its tiles after its target."""
    return not training.has_fixed_duration and time_s < MAX_POSTPONED_SHARE * training.horizon_s


def should_postpone_restoration(
    scenario: Scenario,
    world: World,
    snapshot: PlannerInput,
    delay_s: float = 0.0,
    time_share: float = 1.0,
) -> bool:
    """Return whether the job still expects its target, and can restore its tiles later.

    The caller may not decide again for delay_s, and gives a restoration time_share of the time.
    """
    training = scenario.training
    if may_postpone_restoration(training, snapshot.time_s):
        return True
    if training.has_fixed_duration or not _predicts_target(training, snapshot):
        return False
    return _can_restore_later(scenario, world, snapshot, delay_s, time_share)


def must_restore_now(
    scenario: Scenario, world: World, snapshot: PlannerInput, delay_s: float, time_share: float
) -> bool:
    """Return whether some owner would have too few uplinks after delay_s, because of that delay.

    Its uplinks must suffice now, or the delay must cost most of them.
    """
    later = _compute_later_shares(scenario, world, snapshot, delay_s, time_share)
    if not (is_short := later < MIN_CAPACITY_RATIO).any():
        return False
    now = _compute_carried_shares(scenario, world, snapshot, snapshot.time_s, time_share)
    return bool((is_short & ((now >= 1) | (later < now / 2))).any())


def _can_restore_later(
    scenario: Scenario, world: World, snapshot: PlannerInput, delay_s: float, time_share: float
) -> bool:
    """Return whether the missing tiles fit into the uplinks from a later round to the horizon."""
    shares = _compute_later_shares(scenario, world, snapshot, delay_s, time_share)
    return bool((shares >= MIN_CAPACITY_RATIO).all())


def _compute_later_shares(
    scenario: Scenario, world: World, snapshot: PlannerInput, delay_s: float, time_share: float
) -> FloatArray:
    version_s = snapshot.time_s / len(snapshot.accuracies) if snapshot.accuracies else 0.0
    start_s = snapshot.time_s + delay_s + RESTORATION_DELAY_VERSION_COUNT * version_s + MIN_WAIT_S
    return _compute_carried_shares(scenario, world, snapshot, start_s, time_share)


def _compute_carried_shares(
    scenario: Scenario, world: World, snapshot: PlannerInput, start_s: float, time_share: float
) -> FloatArray:
    """Return the capacity of time_share of each responsive owner's uplinks from start_s on.

    Its unit is all missing tiles, since the owners may share their links. The sums end at the
    horizon, or once all have reached MIN_CAPACITY_RATIO.
    """
    counts = snapshot.missing_counts.sum(1) * ~snapshot.silent
    missing_bits, owners = 8.0 * scenario.data.tile_bytes * counts.sum(), np.flatnonzero(counts)
    shares, end_s = np.zeros(len(owners)), min(scenario.training.horizon_s, world.contacts.end_s)
    while (shares < MIN_CAPACITY_RATIO).any() and start_s < end_s:
        span_s, later = min(CAPACITY_WINDOW_S, end_s - start_s), replace(snapshot, time_s=start_s)
        timeline = build_timeline(world, later, span_s, CAPACITY_SLOT_COUNT, is_lasting=True)
        ground_bps = timeline.compute_ground_rates()
        rates_bps = np.minimum(ground_bps, timeline.uplink_bps + timeline.mesh_bps)
        if snapshot.leader is not None:  # It returns its lease only while it reaches a station.
            rates_bps *= ground_bps[:, [snapshot.leader]] > 0
        shares += time_share * np.diff(timeline.bounds_s) @ rates_bps[:, owners] / missing_bits
        start_s += CAPACITY_WINDOW_S
    return shares


def _predicts_target(training: TrainingSettings, snapshot: PlannerInput) -> bool:
    """Return whether the linear trend of the later half of the accuracies meets the target.

    The trend is extrapolated to training.horizon_s. Learning curves flatten, so it is optimistic.
    """
    version_count = len(snapshot.accuracies)
    indices = np.arange(version_count // 2, version_count)
    if len(indices) < MIN_TREND_VERSION_COUNT:
        return False
    trend = np.polynomial.Polynomial.fit(indices, np.asarray(snapshot.accuracies)[indices], 1)
    if training.target_class_recall and trend(version_count) >= training.target_accuracy:
        return False  # Only the recall is below its target, and it may need the missing tiles.
    horizon_index = version_count * training.horizon_s / snapshot.time_s - 1
    return bool(trend(horizon_index) >= training.target_accuracy)


def build_transfer_epoch(
    snapshot: PlannerInput,
    hop_counts: IntArray,
    pack: Callable[[IntArray], tuple[RoundDraft, PackedTransfers]],
) -> tuple[Schedule, RoundDraft]:
    """pack drafts an epoch whose plans have rows for hop_counts[N] TILES hops, and fills it.

    The relays are known only afterwards. If their plans lack rows, the epoch is drafted again.
    """
    draft, packed = pack(hop_counts)
    schedule = draft.build_schedule(snapshot, packed)
    for _ in range(MAX_REDRAFT_COUNT):
        if len(schedule.transfers) >= len(packed.transfers):
            break
        hop_counts = np.maximum(hop_counts, count_satellite_hops(packed.hops, len(hop_counts)))
        larger, packed = pack(hop_counts)
        retry = larger.build_schedule(snapshot, packed)
        if _count_fragments(retry) > _count_fragments(schedule):
            return retry, larger
    return schedule, draft


def count_satellite_hops(hops: RecordArray, satellite_count: int) -> IntArray:
    """Return how many of hops each satellite sends or receives."""
    ends = np.append(hops["source"], hops["target"])
    return np.bincount(ends, minlength=satellite_count)[:satellite_count]


def _count_fragments(schedule: Schedule) -> int:
    """Return the tile fragments that schedule sends. Each counts once, however long its route."""
    spans = schedule.spans
    return 0 if spans is None else int((spans["stop"] - spans["first"]).sum())


def _measure_transfer_s(schedule: Schedule) -> float:
    """Return the time from the start of schedule to the end of its last TILES hop, or 0."""
    ends_s = schedule.select_tile_hops()["end_s"]
    return float(ends_s.max(initial=schedule.start_s)) - schedule.start_s


class RestorationPlanner:
    """Gives the restorations all link time and nearly all energy."""

    def __init__(self, scenario: Scenario, world: World, target_s: float | None) -> None:
        """target_s is when the job reached its target, or None if it lacks tiles to train on."""
        self._scenario, self._world, self._target_s = scenario, world, target_s
        self._budget = BatteryAllocation(world, scenario.training)
        self._router = Router(world, scenario.data.tile_bytes)

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Plan the next epoch. Raise InfeasibleError if contacts or budget are exhausted."""
        require_ground_contacts(self._world, snapshot)
        duration_s = self._choose_duration(snapshot)
        schedule, draft = self._schedule_shortest(snapshot, duration_s, MIN_EPOCH_S)
        if self._target_s is None and not len(schedule.transfers) and duration_s > MIN_EPOCH_S:
            # The training waits, and no owner needs the time of an uplink before it has answered.
            shorter = self._schedule_uplinks(snapshot, MIN_EPOCH_S)
            if len(shorter[0].hops) >= len(schedule.hops):
                schedule, draft = shorter
        if snapshot.epoch % 2 and (
            probes := draft_probe_epoch(
                self._world, snapshot, draft, draft.forest.deadline_s, self._scenario.seed
            )
        ):
            schedule = probes.build_schedule(snapshot, PackedTransfers(FlowPlan()))
        require_budget(self._scenario.training.energy_budget_wh, self._world, snapshot, schedule)
        if self._target_s is None:
            return replace(schedule, planner_state=snapshot.planner_state)
        return replace(schedule, is_restoration=True)

    def add_to_lease(
        self, snapshot: PlannerInput, lease: Schedule, max_wh: float, is_requested: bool
    ) -> Schedule:
        """Return the idle epoch lease with the restorations that may delay it, for at most max_wh.

        No plan of a leader in orbit can restore tiles. With is_requested, the last leader has
        returned its lease for them.
        """
        lease_s = lease.deadline_s - lease.start_s
        is_postponed = not is_requested and should_postpone_restoration(
            self._scenario, self._world, snapshot
        )
        if (duration_s := self._find_lease_delay(snapshot, lease_s, is_postponed)) is None:
            return lease
        schedule, _ = self._schedule_shortest(snapshot, max(duration_s, lease_s), lease_s)
        if not len(schedule.transfers) or self._compute_energy(schedule) > max_wh:
            return lease
        return replace(schedule, planner_state=lease.planner_state, successor=lease.successor)

    def _compute_energy(self, schedule: Schedule) -> float:
        return compute_schedule_energy(self._world.energy, schedule)

    def _find_lease_delay(
        self, snapshot: PlannerInput, lease_s: float, is_postponed: bool
    ) -> float | None:
        """Return the time for the tiles that fit, or None if a lease may not wait that long."""
        training, uplink_s = self._scenario.training, self._compute_uplink_s(snapshot)
        duration_s = MIN_WAIT_S + UPLINK_TIME_RATIO * uplink_s
        remaining_s = min(training.horizon_s, self._world.contacts.end_s) - snapshot.time_s
        if is_postponed:
            max_s = min(lease_s + MAX_LEASE_DELAY_SHARE * snapshot.time_s, remaining_s)
            return duration_s if duration_s <= max_s else None
        if remaining_s <= MIN_WAIT_S or uplink_s > MAX_UPLINK_SHARE * training.horizon_s:
            return None
        return min(duration_s, remaining_s)

    def can_restore_between_leases(self, snapshot: PlannerInput, max_wh: float) -> bool:
        """Whether add_to_lease would restore tiles soon, if the leader returned its lease now."""
        if (duration_s := self._find_lease_delay(snapshot, 0.0, is_postponed=False)) is None:
            return False
        timeline = build_timeline(self._world, snapshot, MIN_EPOCH_S, 1)
        (has_ground,) = timeline.compute_ground_rates() > 0
        is_reached = has_ground & ~snapshot.silent
        if not (has_ground[snapshot.leader] and snapshot.missing_counts[is_reached].any()):
            return False
        grounded = replace(snapshot, leader=None, standbys=(), open_transfers=OpenTransfers())
        schedule, _ = self._schedule_uplinks(grounded, duration_s)
        return bool(len(schedule.transfers)) and self._compute_energy(schedule) <= max_wh

    def _schedule_shortest(
        self, snapshot: PlannerInput, max_s: float, min_s: float
    ) -> tuple[Schedule, RoundDraft]:
        """End the epoch with its transfers, which the contacts or the batteries may cut short.

        An epoch spends only the energy that is stored at its start, so a longer one sends no more.
        The router ignores when a route opens, so a fraction of the time may suffice on others.
        """
        schedule, draft = self._schedule_uplinks(snapshot, max_s)
        while fragment_count := _count_fragments(schedule):
            used_s = min(_measure_transfer_s(schedule), max_s)
            uplink_s = self._compute_tile_uplink_s() * fragment_count / FRAGMENT_COUNT
            needed_s = MIN_WAIT_S + UPLINK_TIME_RATIO * uplink_s
            if (duration_s := max(min(used_s / 2, needed_s), min_s, MIN_WAIT_S)) >= used_s:
                break
            min_share = 1 / SHORTENED_TIME_RATIO
            if used_s > needed_s:  # The epoch mostly waits, so a higher rate is enough.
                min_share = min(SHORTENED_TIME_RATIO * duration_s / used_s, min_share)
            shorter = self._schedule_uplinks(snapshot, duration_s)
            if _count_fragments(shorter[0]) < min_share * fragment_count:
                break
            (schedule, draft), max_s = shorter, duration_s
        duration_s = max(MIN_WAIT_S + SHORTENED_TIME_RATIO * _measure_transfer_s(schedule), min_s)
        if fragment_count and duration_s < max_s:
            shorter = self._schedule_uplinks(snapshot, duration_s)
            if _count_fragments(shorter[0]) >= fragment_count / SHORTENED_TIME_RATIO:
                return shorter
        return schedule, draft

    def _schedule_uplinks(
        self, snapshot: PlannerInput, duration_s: float
    ) -> tuple[Schedule, RoundDraft]:
        hop_counts = RESERVED_HOP_COUNT * np.count_nonzero(snapshot.missing_counts, axis=1)
        pack = partial(self._pack_uplinks, snapshot, duration_s)
        return build_transfer_epoch(snapshot, hop_counts, pack)

    def _pack_uplinks(
        self, snapshot: PlannerInput, duration_s: float, hop_counts: IntArray
    ) -> tuple[RoundDraft, PackedTransfers]:
        world, count = self._world, self._world.satellite_count
        draft = draft_control_epoch(world, self._budget, snapshot, duration_s, hop_counts)
        draft = draft.add_probes(world, snapshot)
        forest, budgets_wh = draft.forest, SPENDABLE_ENERGY_SHARE * draft.margins_wh
        state = build_routing_state(snapshot, forest, np.zeros(count, np.int64), budgets_wh)
        # A refused plan brings no report, so all of its uplinks would be charged.
        state.missing_counts[list(snapshot.possibly_leased)] = 0
        # Tiles that arrive before the report need no further epoch for their handoff.
        state = replace(state, window_end_s=forest.departures_s[:count].clip(snapshot.time_s))
        return draft, self._router.pack(FlowPlan(), state)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> None:
        """An epoch without a round has no updates to collect again."""

    def _compute_tile_uplink_s(self) -> float:
        rate_bps = get_ground_rate(self._world, self._world.uplink_rate_bps, is_uplink=True)
        return 8 * self._scenario.data.tile_bytes / rate_bps

    def _compute_uplink_s(self, snapshot: PlannerInput) -> float:
        tile_count = int(np.delete(snapshot.missing_counts, snapshot.possibly_leased, 0).sum())
        return self._compute_tile_uplink_s() * tile_count

    def _choose_duration(self, snapshot: PlannerInput) -> float:
        scenario = self._scenario
        duration_s = min(MIN_EPOCH_S + self._compute_uplink_s(snapshot), MAX_EPOCH_S)
        if self._target_s is not None:  # a satellite may stay silent until the horizon
            backoff_s = min(BACKOFF_SHARE * (snapshot.time_s - self._target_s), MAX_WAIT_S)
            duration_s = max(duration_s, backoff_s)
        remaining_s = scenario.training.horizon_s - snapshot.time_s
        if snapshot.missing_counts[list(snapshot.possibly_leased)].any():
            duration_s = min(duration_s, max(MAX_POLL_SHARE * remaining_s, MIN_WAIT_S))
        return min(duration_s, remaining_s)
