"""The sequence of leading satellites that brings the finished model to the ground soonest."""

from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import csc_array

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.planning.timeline import Timeline

FORGETTING_PROGRESS = 0.15
"""Share of the job after which a class that no round samples has lost 63% of its recency."""

STOCK_RATIO = 5.0
"""The leader collects this multiple of PathModel.scarce_tile_count of each class."""

TILE_LINK_SHARE = 0.6
"""Share of one link's rate at which a leader is expected to collect or hand on tiles."""

STOCK_VALUE = 2.0
"""The progress that a complete stock is worth when labels are compared."""

HANDOVER_COST_RATIO = 3.0
"""A handover is charged this multiple of its link time, because it also shortens a round."""

MILESTONE_COUNT = 9

HISTORY_SLOT_COUNT = 32
"""A successor receives the leader's tiles in those of the last slots that they were connected."""


class LeaderPath(msgspec.Struct, frozen=True):
    """leaders[k] leads from starts_s[k] on."""

    starts_s: tuple[float, ...] = ()
    leaders: tuple[int, ...] = ()
    finish_s: float = np.inf
    """The predicted arrival of the finished model on the ground."""
    slot_s: float = 0.0
    state_bits: float = 0.0
    """The size of a handover."""
    milestones_s: tuple[float, ...] = ()
    """The times that divide the remaining progress into equal parts."""
    stock_count: float = 0.0
    """Tiles of each class that should travel with the leader."""
    supply_s: float = 0.0
    """With a stock: the longest epoch. Tiles are routed and change owners once in each."""
    search_s: float | None = None
    ready_s: float = 0.0
    expiry_s: float = 0.0
    """The path is searched from search_s to ready_s, and is then usable until expiry_s."""
    unmoved_finish_s: float = np.inf
    """finish_s of the best path without a stock, when the stock was decided."""
    uplink_s: float = 0.0
    """The time that pretrained weights add to the lease."""

    def get_leaders(self, times_s: ArrayLike) -> IntArray:
        """Return the leader at each of times_s, or -1 before the lease can arrive."""
        return np.take((-1, *self.leaders), np.searchsorted(self.starts_s, times_s, "right"))

    def get_next_handover(self, leader: int | None, time_s: float) -> tuple[float, int | None]:
        """Return when and to whom leader hands over next. Their link is open half a slot later."""
        for index in range(1, len(self.leaders)):
            if self.leaders[index - 1] == leader and time_s < self.starts_s[index] + self.slot_s:
                return self.starts_s[index], self.leaders[index]
        return np.inf, None

    def get_latest_deadline(self, leader: int | None, time_s: float) -> float:
        """Return the time by which an epoch that starts at time_s ends, to keep to the path."""
        deadline_s = max(self.get_next_handover(leader, time_s)[0], time_s) + self.slot_s / 3
        return min(deadline_s, time_s + (self.supply_s or np.inf))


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
    """Infinite if no tile may move."""
    state_bits: float
    recency: FloatArray | float = 0.5

    @cached_property
    def own_stocks(self) -> FloatArray:
        return np.asarray(np.minimum(self.held_counts, STOCK_RATIO * self.scarce_tile_count))

    @cached_property
    def class_speeds(self) -> FloatArray:
        """The speeds, divided among the classes that each satellite holds."""
        shares = np.minimum(self.held_counts, self.scarce_tile_count) + 1e-9
        return np.asarray(shares * (self.speeds / shares.sum(1))[:, None])


def update_recency(
    recency: FloatArray, presence: FloatArray, progress: float | FloatArray
) -> FloatArray:
    """Return the moving average of each class's presence after rounds that are worth progress."""
    return np.asarray(presence + (recency - presence) * np.exp(-progress / FORGETTING_PROGRESS))


def search_leader_path(timeline: Timeline, model: PathModel, leader: int | None) -> LeaderPath:
    """Search by dynamic programming, with one label per slot and leading satellite.

    A label holds the progress, the recency of each class and the leader's stock of tiles. In each
    slot, it stays or moves within its component.
    """
    (slot_count, count), bounds_s = timeline.labels.shape, timeline.bounds_s
    slot_s, satellites = float(bounds_s[1] - bounds_s[0]), np.arange(count)
    downlinks_s = compute_downlink_times(timeline)
    link_bps = float(np.median(timeline.graph.data)) if timeline.graph.nnz else 0.0
    progress = np.where(satellites == leader, 0.0, -np.inf)
    stocks, recency = model.own_stocks.copy(), np.full(model.held_counts.shape, model.recency)
    predecessors, gains = np.tile(satellites, (slot_count, 1)), np.zeros((slot_count, count))
    best = (np.inf, 0.0, 0, -1)
    for slot in range(slot_count):
        labels = timeline.labels[slot] - timeline.labels[slot].min()
        if slot:
            predecessors[slot], progress, stocks = _hand_over(
                timeline, model, slot, progress, stocks
            )
            recency = recency[predecessors[slot]]
        if leader is None:
            is_new = _mark_components(
                labels, np.isfinite(progress) | (timeline.uplink_bps[slot] > 0)
            )
            values = _compute_values(model, progress, stocks)
            is_new &= values < _compute_values(model, 0.0, model.own_stocks)
            progress[is_new], recency[is_new], predecessors[slot, is_new] = 0.0, model.recency, -1
            stocks[is_new] = model.own_stocks[is_new]
        rates, cohort_counts = _sum_cohorts(model, labels, stocks)
        presence = _compute_presence(model, np.maximum(cohort_counts, stocks))
        steps = rates * slot_s * presence.mean(1)
        recency = update_recency(recency, presence, steps[:, None])
        gains[slot] = steps * np.sqrt(recency.min(1))
        progress = progress + gains[slot]
        bits = TILE_LINK_SHARE * slot_s * np.minimum(timeline.mesh_bps[slot], link_bps)
        stocks = _receive_tiles(model, stocks, cohort_counts, bits)

        end_s, shortfalls = bounds_s[slot + 1], model.remaining_progress - progress
        finishes_s = np.maximum(
            downlinks_s[slot], end_s + slot_s * shortfalls / (gains[slot] + 1e-12)
        )
        later_s = np.inf
        if slot == slot_count - 1:
            # Without a finished path, rank the others by the rate at which they gain value.
            values = _compute_values(model, 2 * progress, stocks - model.own_stocks).clip(1e-12) / 2
            later_s = end_s + (end_s - bounds_s[0]) * shortfalls / values
        finishes_s = np.where(shortfalls > 0, later_s, finishes_s)
        last = int(np.lexsort((-progress, finishes_s))[0])
        best = min(best, (float(finishes_s[last]), -float(progress[last]), slot, last))
        if best[0] <= end_s:
            break
    finish_s, _, last_slot, last = best
    starts_s: dict[float, int] = {}
    path_gains = np.zeros(last_slot + 2)
    for slot in range(last_slot, -1, -1):
        path_gains[slot + 1] = 1e-12 + (last >= 0) * gains[slot, last]
        if last >= 0 and (slot == 0 or predecessors[slot, last] != last):
            starts_s = {float(bounds_s[slot]): last} | starts_s
            last = int(predecessors[slot, last])
    shares = np.linspace(0, path_gains.sum(), MILESTONE_COUNT)
    milestones_s = np.interp(shares, path_gains.cumsum(), bounds_s[: last_slot + 2]).tolist()
    return LeaderPath(
        tuple(starts_s),
        tuple(starts_s.values()),
        finish_s,
        slot_s,
        model.state_bits,
        tuple(milestones_s),
        float(STOCK_RATIO * model.scarce_tile_count * (model.tile_bits < np.inf)),
    )


def _mark_components(labels: IntArray, mask: BoolArray) -> BoolArray:
    """Return the satellites that share a label with one of mask."""
    return np.asarray(np.bincount(labels, mask)[labels] > 0)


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


def _compute_presence(model: PathModel, counts: FloatArray) -> FloatArray:
    return np.asarray(counts**2 / (counts**2 + model.scarce_tile_count**2))


def _compute_values(
    model: PathModel, progress: FloatArray | float, stocks: FloatArray
) -> FloatArray:
    shares = (stocks / (stocks + model.scarce_tile_count)).mean(1)
    return np.asarray(progress + STOCK_VALUE * (model.tile_bits < np.inf) * shares)


def _sum_cohorts(
    model: PathModel, labels: IntArray, stocks: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the progress rate and the held tiles of each satellite's component."""
    members = csc_array((np.ones(len(labels)), labels, np.arange(len(labels) + 1)))
    class_speeds = np.asarray(members @ model.class_speeds)
    speeds = (np.sqrt(class_speeds).sum(1) ** 2 / stocks.shape[1])[labels]
    if model.tile_bits < np.inf:
        speeds += _compute_presence(model, stocks).mean(1) * (class_speeds.sum(1)[labels] - speeds)
    rates = np.interp(speeds, model.cohort_speeds, model.progress_rates)
    return np.minimum(rates, model.max_progress_rates), (members @ model.held_counts)[labels]


def _receive_tiles(
    model: PathModel, stocks: FloatArray, limits: FloatArray, bits: FloatArray
) -> FloatArray:
    """Return the stocks after bits have raised them towards limits."""
    if model.tile_bits == np.inf:
        return stocks
    offers = np.maximum(np.minimum(limits, STOCK_RATIO * model.scarce_tile_count) - stocks, 0)
    shares = np.minimum(bits / model.tile_bits / (offers.sum(1) + 1e-9), 1)
    return np.asarray(stocks + offers * shares[:, None])


def _hand_over(
    timeline: Timeline, model: PathModel, slot: int, progress: FloatArray, stocks: FloatArray
) -> tuple[IntArray, FloatArray, FloatArray]:
    """Return each satellite's best predecessor, and the progress and stocks that it inherits."""
    count, slot_s = len(progress), timeline.bounds_s[1] - timeline.bounds_s[0]
    offsets = timeline.graph.indptr[slot * count : (slot + 1) * count + 1]
    targets = np.repeat(np.arange(count), np.diff(offsets))
    sources = timeline.graph.indices[offsets[0] : offsets[-1]] % count
    own_values = _compute_values(model, progress, stocks)
    rates_bps, labels = timeline.graph.data[offsets[0] : offsets[-1]], timeline.labels[slot]
    # The best label of a component may also move to any member, in about size / 4 hops.
    _, components, sizes = np.unique(labels, return_inverse=True, return_counts=True)
    best_members = np.lexsort((own_values, labels))[sizes.cumsum() - 1][components]
    sources, targets = np.append(sources, best_members[targets]), np.tile(targets, 2)
    hop_counts = 1 + sizes[components[targets]] / 4 * (np.arange(len(targets)) >= len(rates_bps))
    edges = np.flatnonzero(own_values[sources] > own_values[targets])
    sources, targets, hop_counts = sources[edges], targets[edges], hop_counts[edges]
    rates_bps = np.tile(rates_bps, 2)[edges]
    history = timeline.labels[max(slot - HISTORY_SLOT_COUNT, 0) : slot]
    bits = (
        TILE_LINK_SHARE * slot_s * (history[:, sources] == history[:, targets]).sum(0) * rates_bps
    )
    carried = _receive_tiles(model, model.own_stocks[targets], stocks[sources], bits)
    mean_rate = model.remaining_progress / (timeline.bounds_s[-1] - timeline.bounds_s[0])
    inherited = (
        progress[sources]
        - HANDOVER_COST_RATIO * mean_rate * hop_counts * model.state_bits / rates_bps
    )
    values, best_values = _compute_values(model, inherited, carried), own_values.copy()
    np.maximum.at(best_values, targets, values)
    edges = np.flatnonzero((values == best_values[targets]) & (values > own_values[targets]))
    predecessors, progress, stocks = np.arange(count), progress.copy(), stocks.copy()
    successors = targets[edges]
    predecessors[successors], progress[successors] = sources[edges], inherited[edges]
    stocks[successors] = carried[edges]
    return predecessors, progress, stocks
