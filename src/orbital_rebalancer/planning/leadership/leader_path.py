"""The sequence of leading satellites that brings the finished model to the ground soonest."""

from dataclasses import dataclass, field
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.leadership.subnets import sum_groups
from orbital_rebalancer.planning.leadership.timeline import Timeline
from orbital_rebalancer.planning.regional_tiles import MOBILITY_RATIO, VALUE_RATIO, RegionalTiles
from orbital_rebalancer.prediction.progress import MAX_MISSED_PROGRESS

FORGETTING_PROGRESS = 0.15
"""Share of the job after which a class that no round samples has lost 63% of its recency."""

INITIAL_RECENCY = 0.5
INITIAL_MISSED_PROGRESS = MAX_MISSED_PROGRESS / 2

CARRIED_TILE_RATIO = 7.5
"""The leader collects this multiple of PathModel.scarce_tile_count of each class."""

TILE_LINK_SHARE = 0.6
"""Share of one link's rate at which a leader is expected to collect or hand on tiles."""

CARRIED_TILE_VALUE = 2.0
"""The progress that a complete set of carried tiles is worth when labels are compared."""

LEADERSHIP_TRANSFER_COST_RATIO = 3.0
"""A leadership transfer is charged this multiple of its link time, as it also shortens a round."""

ABSENT_RATIO = 0.04
"""Added to each class's multiple of scarce_tile_count, since the others teach shared features."""

EARLY_PROGRESS = 0.2
MIN_PASS_DELAY_RATIO = 1.5
"""A job may need EARLY_PROGRESS less than predicted. A path heads for the ground pass of such a job
if the next pass multiplies the mission time by MIN_PASS_DELAY_RATIO (journal/pass-deadlines.md)."""

HISTORY_SLOT_COUNT = 32
"""Another subnet receives the carried tiles in those of the last slots in which it is connected."""

STRAGGLER_RATE_RATIO = 4.0
"""A straggler's fastest link is this many times slower than its component's geometric mean."""

BOTTLENECK_RATE_RATIO = 16.0
"""A link is slow if, with its light time, it takes this multiple of its component's fastest."""


class PathRules(msgspec.Struct, frozen=True, omit_defaults=True, repr_omit_defaults=True):
    """What a path search assumes. A decision compares several rules, and renewals keep them."""

    has_carried_tiles: bool = msgspec.field(name="has_stock", default=False)
    """Whether tiles travel with the leader."""
    ignores_slow_links: bool = False
    """Whether a group behind slow links or drained relays is rated as if they did not limit it."""
    follows_table: bool = False
    """Whether the first path is chosen for the satellites of a move table."""
    ends_at_horizon: bool = False
    """Whether the downlinks of a contact table count only until training.horizon_s."""
    excluded: tuple[int, ...] = ()
    """Satellites that have lost most of their time as leaders."""


class Isolation(msgspec.Struct, frozen=True):
    """The state of planning.isolation."""

    return_count: int = 0
    """The leases that isolated leaders have returned."""
    review_s: float = np.inf
    """When the leader next compares its group with the satellites that it cannot reach."""
    connected: tuple[int, ...] = ()
    unreachable: tuple[int, ...] = ()
    """Both groups, once the leader has decided to return the lease."""
    probe_s: float = 0.0
    probe_end_s: float = np.inf
    """For how long, and until when, the ground then probes the suspects."""
    probe_end_epoch: int = 0
    """It also probes in the epochs before this one."""
    follows_outage: bool = False
    """Whether the review is also due to PlannerInput.follows_outage."""
    first_review_s: float = np.inf
    """The first of the consecutive reviews that have found a better group."""


class LeaderPath(msgspec.Struct, frozen=True):
    """leaders[k] leads from starts_s[k] on."""

    starts_s: tuple[float, ...] = ()
    leaders: tuple[int, ...] = ()
    finish_s: float = np.inf
    """The estimated arrival of the finished model on the ground. After end_s, it is only a rank."""
    slot_s: float = 0.0
    state_bits: float = 0.0
    """The size of a leadership transfer."""
    carried_tile_count: float = msgspec.field(name="stock_count", default=0.0)
    """Tiles of each class that should travel with the leader."""
    supply_s: float = 0.0
    """With carried tiles: the longest epoch. Tiles are routed and change owners once in each."""
    search_s: float | None = None
    ready_s: float = 0.0
    expiry_s: float = 0.0
    """The path is searched from search_s to ready_s, and is then usable until expiry_s."""
    end_s: float = 0.0
    """The end of the interval that the search has covered."""
    rules: PathRules = PathRules()
    uplink_s: float = 0.0
    """The time that pretrained weights add to the lease."""
    isolation: Isolation | msgspec.UnsetType = msgspec.UNSET
    has_slow_groups: bool = False
    """Whether slow links limit some satellite or, with rules.ignores_slow_links, some leader."""

    def get_leaders(self, times_s: ArrayLike) -> IntArray:
        """Return the leader at each of times_s, or -1 before the lease can arrive."""
        return np.take((-1, *self.leaders), np.searchsorted(self.starts_s, times_s, "right"))

    def get_next_leadership_transfer(
        self, leader: int | None, time_s: float
    ) -> tuple[float, int | None]:
        """Return leader's next (transfer time, successor). Their link is open half a slot later."""
        first, stop = np.searchsorted(self.starts_s[1:], [time_s, time_s + self.slot_s], "right")
        first += leader in self.leaders[first + 1 : stop + 1]  # It may have taken over early.
        leadership_transfers = zip(self.starts_s[first:], self.leaders[first:], strict=True)
        return next((item for item in leadership_transfers if item[1] != leader), (np.inf, None))

    def get_latest_deadline(self, leader: int | None, time_s: float) -> float:
        """Return the time by which an epoch that starts at time_s ends, to keep to the path."""
        deadline_s = (
            max(self.get_next_leadership_transfer(leader, time_s)[0], time_s) + self.slot_s / 3
        )
        return np.inf if leader is None else min(deadline_s, time_s + (self.supply_s or np.inf))


@dataclass(frozen=True)
class PathModel:
    """What the search assumes about the job. Progress is a share of the whole job."""

    remaining_progress: float
    speeds: FloatArray
    """Each satellite's sustainable arithmetic, relative to that of the median processor."""
    cohort_speeds: FloatArray
    progress_rates: FloatArray
    """Progress per second of a balanced cohort whose speeds add up to each of cohort_speeds."""
    max_progress_rates: FloatArray
    """The rate up to which each satellite can afford the server's steps and the root's traffic."""
    held_counts: IntArray
    scarce_tile_count: float
    """A class of which a cohort holds this many tiles counts as half present."""
    tile_bits: float
    state_bits: float
    subnets: IntArray | None = None
    """Each satellite's subnet, or None if no tile may move."""
    job_bits: float = 0.0
    """The models and sums that cross the leader's links during a whole job."""
    round_bits: float = np.inf
    """Those of one round."""
    last_departures_s: FloatArray | float = np.inf
    """From then on, a satellite has no route to the ground, so its progress does not count."""
    max_relay_bps: FloatArray | float = np.inf
    """The rate that each drained satellite can afford to relay. Others have infinity."""
    rules: PathRules = field(default_factory=PathRules)
    transfer_cost_ratio: float = LEADERSHIP_TRANSFER_COST_RATIO
    regions: RegionalTiles | None = None
    """If given, carried tiles are counted by class and region, instead of by class."""
    has_pauses: bool = False
    """Whether rounds stop at MAX_MISSED_PROGRESS without a class, instead of forgetting it."""

    @property
    def column_counts(self) -> FloatArray | IntArray:
        """The tiles that each satellite holds in each column of the carried tiles."""
        return self.regions.held_counts if self.regions else self.held_counts

    @property
    def scarce_column_count(self) -> float:
        return (
            self.regions.cell_tile_count / CARRIED_TILE_RATIO
            if self.regions
            else self.scarce_tile_count
        )

    def count_tiles(self, bits: FloatArray) -> FloatArray:
        """Return how many tiles can follow the leader over links that carry bits."""
        return bits / self.tile_bits * (MOBILITY_RATIO if self.regions else 1)

    @cached_property
    def own_tile_counts(self) -> FloatArray:
        if self.subnets is None:
            return np.zeros(self.held_counts.shape)
        counts = sum_groups(self.subnets, self.column_counts)[self.subnets]
        return counts.clip(max=CARRIED_TILE_RATIO * self.scarce_column_count)

    @cached_property
    def class_speeds(self) -> FloatArray:
        """The speeds, divided among the classes that each satellite holds."""
        shares = np.minimum(self.held_counts, self.scarce_tile_count) + 1e-9
        return np.asarray(shares * (self.speeds / shares.sum(1))[:, None])


def search_leader_path(timeline: Timeline, model: PathModel, leader: int | None) -> LeaderPath:
    """Search by dynamic programming, with one label per slot and leading satellite.

    A label holds the progress, and either the recency of each class or the carried tiles in the
    leader's subnet. In each slot, it stays or moves to a neighbor.
    """
    (slot_count, count), bounds_s = timeline.labels.shape, timeline.bounds_s
    slot_s, satellites = float(bounds_s[1] - bounds_s[0]), np.arange(count)
    downlinks_s = compute_downlink_times(timeline)
    link_bps = float(np.median(timeline.graph.data)) if timeline.graph.nnz else 0.0
    progress = np.where(satellites == leader, 0.0, -np.inf)
    carried_counts = model.own_tile_counts.copy()
    recency = np.full(model.held_counts.shape, INITIAL_RECENCY)
    predecessors = np.tile(satellites, (slot_count, 1))
    best, group_bps = (np.inf, 0.0, 0, -1), _compute_group_rates(timeline, model)
    is_minor, ignores_groups = np.isfinite(group_bps), model.rules.ignores_slow_links
    rate_limits = _compute_rate_limits(timeline, model, np.inf if ignores_groups else group_bps)
    scarce_count = model.scarce_column_count
    missed = np.full(model.held_counts.shape, INITIAL_MISSED_PROGRESS)
    early, trained_s = best, np.inf
    for slot in range(slot_count):
        labels = timeline.labels[slot] - timeline.labels[slot].min()
        if slot:
            predecessors[slot] = _transfer_leadership(
                timeline, model, slot, progress, carried_counts
            )
            recency = recency[predecessors[slot]]
        if leader is None:
            is_reached = np.isfinite(progress) | (timeline.uplink_bps[slot] > 0)
            values = _compute_values(model, progress, carried_counts)
            is_new = values < _compute_values(model, 0.0, model.own_tile_counts)
            is_new &= np.isin(labels, labels[is_reached])
            progress[is_new], recency[is_new], predecessors[slot, is_new] = 0.0, INITIAL_RECENCY, -1
            carried_counts[is_new] = model.own_tile_counts[is_new]
        rates, cohort_counts = _sum_cohorts(model, labels, carried_counts)
        rates = rates.clip(max=rate_limits[slot])
        if ignores_groups:  # The other rule covers the largest group, so a minor one wins a tie.
            rates *= 1 + 1e-6 * is_minor[slot]
        if model.has_pauses:
            presence = _compute_presence(model, cohort_counts)
            is_absent, sources = presence < 0.5, predecessors[slot]
            missed = is_absent * np.where(
                sources[:, None] < 0, INITIAL_MISSED_PROGRESS, missed[sources]
            )
            gains = np.minimum(
                rates * slot_s * presence.mean(1), MAX_MISSED_PROGRESS - missed.max(1)
            )
            missed += gains[:, None] * is_absent
        elif model.subnets is None:
            presence = _compute_presence(model, cohort_counts)
            steps = rates * slot_s * presence.mean(1)
            decays = np.exp(-steps / FORGETTING_PROGRESS)
            recency = presence + (recency - presence) * decays[:, None]
            gains = steps * np.sqrt(recency.min(1))
        else:
            tile_counts = np.maximum(cohort_counts, carried_counts)
            if model.regions:
                tile_counts = model.regions.count_effective_tiles(tile_counts)
            gains = _limit_gains(model, progress, tile_counts, rates * slot_s)
            bits = slot_s * np.minimum(timeline.mesh_bps[slot], link_bps)
            carried_counts = _receive_tiles(
                carried_counts, cohort_counts, model.count_tiles(bits), scarce_count
            )
        progress += gains

        end_s, shortfalls = bounds_s[slot + 1], model.remaining_progress - progress
        finishes_s = np.maximum(downlinks_s[slot], end_s + slot_s * shortfalls / (gains + 1e-12))
        early_s = np.where(shortfalls > EARLY_PROGRESS, np.inf, downlinks_s[slot].clip(end_s))
        early = min(early, _select_label(early_s, progress, slot))
        trained_s = min(trained_s, end_s if shortfalls.min() <= 0 else np.inf)
        later_s = np.inf
        if slot == slot_count - 1:
            # Without a finished path, rank the others by the rate at which they gain value.
            values = (
                _compute_values(model, 2 * progress, carried_counts - model.own_tile_counts).clip(
                    1e-12
                )
                / 2
            )
            later_s = end_s + (end_s - bounds_s[0]) * shortfalls / values
        finishes_s = np.where(shortfalls > 0, later_s, finishes_s)
        best = min(best, _select_label(finishes_s, progress, slot))
        if best[0] <= end_s:
            break
    is_pass_missed = best[0] > MIN_PASS_DELAY_RATIO * max(early[0], trained_s)
    finish_s, _, last_slot, last = early if is_pass_missed and early[0] < bounds_s[-1] else best
    starts_s: dict[float, int] = {}
    has_slow_groups = not ignores_groups and bool(is_minor.any())
    for slot in range(last_slot, -1, -1):
        has_slow_groups |= last >= 0 and bool(is_minor[slot, last])
        if last >= 0 and (slot == 0 or predecessors[slot, last] != last):
            starts_s = {float(bounds_s[slot]): last} | starts_s
            last = int(predecessors[slot, last])
    column_ratio = model.column_counts.size / model.held_counts.size
    return LeaderPath(
        tuple(starts_s),
        tuple(starts_s.values()),
        finish_s,
        slot_s,
        model.state_bits,
        0.0 if model.subnets is None else float(CARRIED_TILE_RATIO * scarce_count * column_ratio),
        end_s=float(bounds_s[last_slot + 1]),
        rules=model.rules,
        has_slow_groups=has_slow_groups,
    )


def pauses_within_slot(timeline: Timeline, model: PathModel) -> bool:
    """Return whether a typical cohort that lacks a class has to pause within one slot.

    Without model.has_pauses, each slot would then forget such a class, and all paths rate alike.
    """
    speed = timeline.sum_components(np.broadcast_to(model.speeds, timeline.labels.shape)).mean()
    rate = np.interp(speed, model.cohort_speeds, model.progress_rates)
    return bool(rate * (timeline.bounds_s[1] - timeline.bounds_s[0]) > MAX_MISSED_PROGRESS)


def _select_label(
    finishes_s: FloatArray, progress: FloatArray, slot: int
) -> tuple[float, float, int, int]:
    """Return the rank of the earliest label: its finish, negative progress, slot and satellite."""
    satellite = int(np.lexsort((-progress, finishes_s))[0])
    return float(finishes_s[satellite]), -float(progress[satellite]), slot, satellite


def compute_downlink_times(timeline: Timeline) -> FloatArray:
    """Return when a message that leaves a satellite in a slot can reach a station."""
    times_s = np.empty(timeline.labels.shape)
    later_s = np.full(len(times_s[0]), 2 * timeline.bounds_s[-1] - timeline.bounds_s[0])
    minima_s = np.full(timeline.labels.max() + 1, np.inf)
    for slot in reversed(range(len(times_s))):
        later_s[timeline.downlink_bps[slot] > 0] = timeline.bounds_s[slot]
        np.minimum.at(minima_s, timeline.labels[slot], later_s)
        times_s[slot] = later_s = minima_s[timeline.labels[slot]]
    return times_s


def _compute_rate_limits(
    timeline: Timeline, model: PathModel, group_bps: FloatArray | float
) -> FloatArray:
    """Return the progress rates[slot, leader] that the leader's own links allow."""
    fastest_bps = timeline.graph.max(axis=1).toarray().reshape(timeline.labels.shape)
    log_rates = np.log(fastest_bps.clip(1))
    means = timeline.sum_components(log_rates) / timeline.sum_components(np.ones_like(log_rates))
    # model.progress_rates already includes the time on links of the median rate.
    is_straggler = log_rates < means - np.log(STRAGGLER_RATE_RATIO)
    limits = np.where(is_straggler, fastest_bps, np.inf).clip(max=group_bps)
    limits /= model.job_bits + 1e-18
    limits[:, model.rules.excluded] = 0.0
    return np.where(timeline.bounds_s[:-1, None] < model.last_departures_s, limits, 0.0)


def _compute_group_rates(timeline: Timeline, model: PathModel) -> FloatArray:
    """Return the rates[slot, satellite] between a satellite's group and the rest of its component.

    Fast links connect a group in both directions. The largest group of a component gets infinity.
    """
    (targets, sources), labels = timeline.edges, timeline.labels.ravel()
    slot_count, size = len(timeline.labels), len(labels)
    latency_ratios = 2 * timeline.light_s * timeline.rates_bps / model.round_bits
    rates_bps = timeline.rates_bps / (1 + latency_ratios)
    fastest_bps = _compute_maxima(labels[targets], rates_bps, size)[labels[targets]]
    if np.isfinite(model.max_relay_bps).any():
        max_relay_bps = np.tile(model.max_relay_bps, slot_count)
        rates_bps = rates_bps.clip(max=np.minimum(max_relay_bps[sources], max_relay_bps[targets]))
    if (is_fast := BOTTLENECK_RATE_RATIO * rates_bps > fastest_bps).all():
        return np.full(timeline.labels.shape, np.inf)
    graph = csr_array((rates_bps[is_fast], (targets[is_fast], sources[is_fast])), (size, size))
    groups = connected_components(graph, connection="strong")[1].astype(np.int64)
    cut_rates_bps = rates_bps * (groups[sources] != groups[targets])
    inbound_bps = _compute_maxima(groups[targets], cut_rates_bps, size)
    outbound_bps = _compute_maxima(groups[sources], cut_rates_bps, size)
    member_counts = np.bincount(groups)[groups]
    is_minor = member_counts < _compute_maxima(labels, member_counts, size)[labels]
    limits_bps = np.minimum(inbound_bps, outbound_bps)[groups]
    return np.where(is_minor, limits_bps, np.inf).reshape(slot_count, -1)


def _compute_maxima(indices: IntArray, values: FloatArray | IntArray, count: int) -> FloatArray:
    """Return the maximum of values for each index below count, or 0 without a value."""
    maxima = np.zeros(count)
    np.maximum.at(maxima, indices, values)
    return maxima


def _compute_presence(model: PathModel, counts: FloatArray) -> FloatArray:
    return np.asarray(counts**2 / (counts**2 + model.scarce_tile_count**2))


def _compute_values(
    model: PathModel, progress: FloatArray | float, carried_counts: FloatArray
) -> FloatArray:
    shares = (carried_counts / (carried_counts + model.scarce_column_count)).mean(1)
    return np.asarray(
        progress + CARRIED_TILE_VALUE * (VALUE_RATIO if model.regions else 1) * shares
    )


def _sum_cohorts(
    model: PathModel, labels: IntArray, carried_counts: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the progress rate and the held tiles of each satellite's component."""
    class_speeds = sum_groups(labels, model.class_speeds)
    speeds = (np.sqrt(class_speeds).sum(1) ** 2 / class_speeds.shape[1])[labels]
    if model.subnets is not None:
        carried_counts = (
            model.regions.sum_classes(carried_counts) if model.regions else carried_counts
        )
        speeds += _compute_presence(model, carried_counts).mean(1) * (
            class_speeds.sum(1)[labels] - speeds
        )
    rates = np.interp(speeds, model.cohort_speeds, model.progress_rates)
    return rates.clip(max=model.max_progress_rates), sum_groups(labels, model.column_counts)[labels]


def _limit_gains(
    model: PathModel, progress: FloatArray, tile_counts: FloatArray, steps: FloatArray
) -> FloatArray:
    """Return the gains of steps on tile_counts. Scarce classes lower the limit of the progress."""
    scarcities = np.sqrt((1 / (tile_counts / model.scarce_tile_count + ABSENT_RATIO)).mean(1))
    limits = (tile_counts > 0).mean(1) / scarcities + 1e-9
    total = max(model.remaining_progress, 1)
    gaps = total * (limits - 1) + model.remaining_progress - progress.clip(0)
    return np.asarray(-gaps.clip(0) * np.expm1(-steps / (total * limits)))


def _receive_tiles(
    carried_counts: FloatArray,
    limits: FloatArray,
    link_tile_counts: FloatArray,
    scarce_tile_count: float,
) -> FloatArray:
    """Return carried_counts[N, C] after links raise them towards limits, the lowest ones most."""
    offers = (limits.clip(max=CARRIED_TILE_RATIO * scarce_tile_count) - carried_counts).clip(0)
    weights = offers / (carried_counts + scarce_tile_count)
    scales = TILE_LINK_SHARE * link_tile_counts / (weights.sum(1) + 1e-18)
    return np.asarray(carried_counts + np.minimum(weights * scales[:, None], offers))


def _transfer_leadership(
    timeline: Timeline,
    model: PathModel,
    slot: int,
    progress: FloatArray,
    carried_counts: FloatArray,
) -> IntArray:
    """Return each satellite's best predecessor, and update progress and carried_counts in place."""
    count, slot_s = len(progress), timeline.bounds_s[1] - timeline.bounds_s[0]
    graph, later = timeline.graph, timeline.labels[: slot + 2][-1]
    bounds = graph.indptr[slot * count : (slot + 1) * count + 1]
    rows, targets = slice(bounds[0], bounds[-1]), np.arange(count).repeat(bounds[1:] - bounds[:-1])
    sources, rates_bps = graph.indices[rows] % count, graph.data[rows]
    own_values = _compute_values(model, progress, carried_counts)
    # A leadership transfer may be late, so its ends must still be connected in the next slot.
    is_useful = (own_values[sources] > own_values[targets]) & (later[sources] == later[targets])
    sources, targets, rates_bps = sources[is_useful], targets[is_useful], rates_bps[is_useful]
    carried = carried_counts[sources]
    if model.subnets is not None:
        history = timeline.labels[max(slot - HISTORY_SLOT_COUNT, 0) : slot]
        bits = slot_s * (history[:, sources] == history[:, targets]).sum(0) * rates_bps
        received = _receive_tiles(
            model.own_tile_counts[targets],
            carried,
            model.count_tiles(bits),
            model.scarce_column_count,
        )
        is_leaving = model.subnets[sources] != model.subnets[targets]
        carried[is_leaving] = received[is_leaving]
    mean_rate = model.remaining_progress / (timeline.bounds_s[-1] - timeline.bounds_s[0])
    inherited = (
        progress[sources] - model.transfer_cost_ratio * mean_rate * model.state_bits / rates_bps
    )
    values, best_values = _compute_values(model, inherited, carried), own_values.copy()
    np.maximum.at(best_values, targets, values)
    edges = np.flatnonzero((values == best_values[targets]) & (values > own_values[targets]))
    predecessors, successors = np.arange(count), targets[edges]
    predecessors[successors], progress[successors] = sources[edges], inherited[edges]
    carried_counts[successors] = carried[edges]
    return predecessors
