"""The sequence of leading satellites that brings the finished model to the ground soonest."""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import csc_array

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.planning.timeline import Timeline

FORGETTING_PROGRESS = 0.15
"""Share of the job after which a class that no round samples has lost 63% of its recency."""

COVERAGE_EXPONENT = 3
"""Progress is proportional to this power of the share of the classes that a cohort holds."""

HISTORY_SLOT_COUNT = 16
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
    ready_s: float = 0.0
    expiry_s: float = 0.0
    """The path is usable from ready_s, when its search ends, until expiry_s."""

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
        return max(self.get_next_handover(leader, time_s)[0], time_s) + self.slot_s / 3


class PathModel(NamedTuple):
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


def search_leader_path(timeline: Timeline, model: PathModel, leader: int | None) -> LeaderPath:
    """Search by dynamic programming, with one label per slot and leading satellite.

    A label holds the progress, the recency of each class and the tiles that the leader has
    collected from its cohorts. In each slot, it stays or moves along one link.
    """
    slot_count, count = timeline.labels.shape
    slot_s, satellites = float(timeline.bounds_s[1] - timeline.bounds_s[0]), np.arange(count)
    downlinks_s = compute_downlink_times(timeline)
    progress = np.where(satellites == leader, 0.0, -np.inf)
    stocks, recency = np.zeros(model.held_counts.shape), np.full(model.held_counts.shape, 0.5)
    predecessors, gains = np.tile(satellites, (slot_count, 1)), np.zeros(count)
    best = (np.inf, 0.0, 0, -1)
    for slot in range(slot_count):
        labels = timeline.labels[slot] - timeline.labels[slot].min()
        if slot:
            predecessors[slot], progress, stocks = _hand_over(
                timeline, model, slot, progress, stocks, gains / slot_s
            )
            recency = recency[predecessors[slot]]
        if leader is None:
            is_new = _spread(labels, np.isfinite(progress) | (timeline.uplink_bps[slot] > 0))
            is_new &= _compute_values(model, progress, stocks) < 0
            progress[is_new], stocks[is_new], recency[is_new] = 0.0, 0.0, 0.5
            predecessors[slot, is_new] = -1
        rates, cohort_counts = _sum_cohorts(model, labels, stocks)
        presence = _compute_presence(model, cohort_counts + stocks)
        recency += -np.expm1(-rates * slot_s / FORGETTING_PROGRESS)[:, None] * (presence - recency)
        gains = rates * slot_s * presence.mean(1) ** COVERAGE_EXPONENT * np.sqrt(recency.min(1))
        progress = progress + gains
        stocks += _collect_tiles(model, stocks, cohort_counts, timeline.mesh_bps[slot] * slot_s)

        end_s = timeline.bounds_s[slot + 1]
        excess_s = slot_s * (progress - model.remaining_progress) / np.maximum(gains, 1e-12)
        finishes_s = np.maximum(downlinks_s[slot], end_s - excess_s)
        if slot < slot_count - 1:
            finishes_s[excess_s < 0] = np.inf
        else:
            shares = np.maximum(_compute_values(model, progress, stocks) / 2 + progress / 2, 1e-12)
            span_s = end_s - timeline.bounds_s[0]
            later_s = end_s + span_s * (model.remaining_progress - progress) / shares
            finishes_s = np.where(excess_s < 0, later_s, finishes_s)
        last = int(np.lexsort((-progress, finishes_s))[0])
        best = min(best, (float(finishes_s[last]), -float(progress[last]), slot, last))
        if best[0] <= end_s:
            break
    finish_s, _, last_slot, last = best
    starts_s: dict[float, int] = {}
    for slot in range(last_slot, -1, -1):
        if last >= 0 and (slot == 0 or predecessors[slot, last] != last):
            starts_s = {float(timeline.bounds_s[slot]): last} | starts_s
            last = int(predecessors[slot, last])
    return LeaderPath(tuple(starts_s), tuple(starts_s.values()), finish_s, slot_s, model.state_bits)


def _spread(labels: IntArray, mask: BoolArray) -> BoolArray:
    return np.asarray(np.bincount(labels, mask)[labels] > 0)


def compute_downlink_times(timeline: Timeline) -> FloatArray:
    """Return when a message that leaves a satellite in a slot can reach a station."""
    times_s = np.empty(timeline.labels.shape)
    later_s = np.full(len(times_s[0]), timeline.bounds_s[-1])
    minima_s = np.full(timeline.labels.max() + 1, np.inf)
    for slot in reversed(range(len(times_s))):
        later_s[timeline.downlink_bps[slot] > 0] = timeline.bounds_s[slot]
        np.minimum.at(minima_s, timeline.labels[slot], later_s)
        times_s[slot] = later_s = minima_s[timeline.labels[slot]]
    return times_s


def _compute_presence(model: PathModel, counts: FloatArray | IntArray) -> FloatArray:
    return np.asarray(counts / (counts + model.scarce_tile_count))


def _compute_values(model: PathModel, progress: FloatArray, stocks: FloatArray) -> FloatArray:
    """Rank labels. Collecting every class takes about as long as the training that follows."""
    return np.asarray(
        progress + model.remaining_progress * _compute_presence(model, stocks).mean(1)
    )


def _sum_cohorts(
    model: PathModel, labels: IntArray, stocks: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the progress rate and the held tiles of each satellite's component."""
    members = csc_array((np.ones(len(labels)), labels, np.arange(len(labels) + 1)))
    shares = np.minimum(model.held_counts, model.scarce_tile_count) + 1e-9
    class_speeds = (members @ (shares * (model.speeds / shares.sum(1))[:, None]))[labels]
    speeds = np.sqrt(class_speeds).sum(1) ** 2 / shares.shape[1]
    speeds += _compute_presence(model, stocks).mean(1) * (class_speeds.sum(1) - speeds)
    rates = np.interp(speeds, model.cohort_speeds, model.progress_rates)
    return np.minimum(rates, model.max_progress_rates), (members @ model.held_counts)[labels]


def _collect_tiles(
    model: PathModel, stocks: FloatArray, cohort_counts: FloatArray, bits: FloatArray
) -> FloatArray:
    """Return the tiles that each leader receives with bits, mostly of its scarcest classes."""
    offered_counts = np.maximum(cohort_counts - stocks, 0)
    weights = np.minimum(offered_counts, model.scarce_tile_count)
    weights /= (stocks + model.scarce_tile_count) ** 2
    counts = weights * (bits / model.tile_bits / (weights.sum(1) + 1e-30))[:, None]
    return np.asarray(np.minimum(counts, offered_counts))


def _hand_over(
    timeline: Timeline,
    model: PathModel,
    slot: int,
    progress: FloatArray,
    stocks: FloatArray,
    rates: FloatArray,
) -> tuple[IntArray, FloatArray, FloatArray]:
    """Return each satellite's best predecessor, and the progress and stocks that it inherits."""
    count, slot_s = len(progress), timeline.bounds_s[1] - timeline.bounds_s[0]
    offsets = timeline.graph.indptr[slot * count : (slot + 1) * count + 1]
    targets = np.repeat(np.arange(count), np.diff(offsets))
    sources = timeline.graph.indices[offsets[0] : offsets[-1]] % count
    rates_bps = timeline.graph.data[offsets[0] : offsets[-1]]
    history = timeline.labels[max(slot - HISTORY_SLOT_COUNT, 0) : slot]
    shared_s = slot_s * (history[:, sources] == history[:, targets]).sum(0)
    carried = np.minimum(stocks[sources], 3 * model.scarce_tile_count)
    carried *= np.minimum(shared_s * rates_bps / model.tile_bits / (carried.sum(1) + 1e-9), 1)[
        :, None
    ]
    inherited = progress[sources] - rates.max() * model.state_bits / rates_bps
    values, own_values = (
        _compute_values(model, inherited, carried),
        _compute_values(model, progress, stocks),
    )
    best_values = own_values.copy()
    np.maximum.at(best_values, targets, values)
    edges = np.flatnonzero((values == best_values[targets]) & (values > own_values[targets]))
    predecessors, progress, stocks = np.arange(count), progress.copy(), stocks.copy()
    heirs = targets[edges]
    predecessors[heirs], progress[heirs], stocks[heirs] = (
        sources[edges],
        inherited[edges],
        carried[edges],
    )
    return predecessors, progress, stocks
