"""Simulates terminal assignment step by step and emits the resulting contacts."""

from collections.abc import Iterator, Sequence

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.contacts import mirror_rows
from orbital_rebalancer.constellation.geometry import (
    DAY_S,
    LIGHT_SPEED_KM_S,
    compute_station_frames,
)
from orbital_rebalancer.constellation.orbits import Orbits
from orbital_rebalancer.constellation.visibility import Frame, LinkRule
from orbital_rebalancer.records.arrays import CONTACT

STEP_S = 10.0
"""Terminals are reassigned at multiples of this."""
WARM_UP_S = 900.0
"""Links are simulated for this long before time 0, so that their ages at time 0 are spread."""
MAX_ROW_S = 600.0
"""A link that lasts longer continues in a new row, after 50% to 100% of this time."""
HOPS_PER_LONG_ROW = 8
UPDATE_SIZE_MARGIN = 2
"""Allows for the statistics and carry bits that an update has besides its parameters."""
RANGE_MARGIN_KM = 0.02 * STEP_S**2 / 8 + 0.01
"""The most by which a range inside a step exceeds the ranges at both of its ends: the relative
acceleration is under 2 g (0.02 km/s^2), and the interpolation error under 10 m."""
_GOLDEN_RATIO = (1 + 5**0.5) / 2

# Orbits are propagated to five Chebyshev-Lobatto knots per batch of 30 steps. Lagrange
# interpolation between them is within 2 m in low orbit, and saves 84% of the SGP4 calls.
_FRAME_OFFSETS_S = STEP_S * np.arange(31)
_KNOT_OFFSETS_S = np.array([0.0, 44.0, 150.0, 256.0, 300.0])
_INTERPOLATION_WEIGHTS = np.transpose(
    [
        np.prod([(_FRAME_OFFSETS_S - b) / (a - b) for b in _KNOT_OFFSETS_S if b != a], axis=0)
        for a in _KNOT_OFFSETS_S
    ]
)


def compute_max_row_s(model_bytes: float, rate_bps: float) -> float:
    """Return the longest row of a link with a constant rate. A hop must fit in one row."""
    hop_s = 8 * model_bytes / rate_bps
    return MAX_ROW_S if hop_s <= MAX_ROW_S / 2 else min(HOPS_PER_LONG_ROW * hop_s, DAY_S)


class OpenLinks:
    """The links of one kind that hold terminals, as parallel arrays."""

    def __init__(self, rule: LinkRule, max_row_s: float) -> None:
        self._rule, self._max_row_s = rule, max_row_s
        self._search_radii_km = rule.search_radii_km
        self._firsts: IntArray = np.empty(0, np.int64)
        self._seconds: IntArray = np.empty(0, np.int64)
        self._ranges_km: FloatArray = np.empty(0)
        self._integrals_km_s: FloatArray = np.empty(0)
        self._max_ranges_km: FloatArray = np.empty(0)
        self._expiries_s: FloatArray = np.empty(0)
        self._is_active: BoolArray = np.empty(0, bool)
        self.row_starts_s: FloatArray = np.empty(0)
        """The start of each link's unfinished row. In the future during set-up."""

    def advance_frame(self, time_s: float, frame: Frame, next_frame: Frame) -> RecordArray:
        """Advance from time_s by STEP_S. Return the rows that end at time_s, in one direction."""
        rule = self._rule
        next_ranges_km = rule.measure_ranges(next_frame, self._firsts, self._seconds)
        is_kept = np.isfinite(next_ranges_km) & (self._expiries_s > time_s)
        rows = self._end_rows(time_s, is_kept)

        ranges_km, self._ranges_km = self._ranges_km, next_ranges_km
        if not is_kept.all():
            ranges_km = ranges_km[is_kept]
            self._keep_links(is_kept)
        if len(new_ranges_km := self._open_links(time_s, frame, next_frame)):
            ranges_km = np.concatenate((ranges_km, new_ranges_km))
        self._accumulate_ranges(time_s + STEP_S, ranges_km)
        self._accumulate_max_ranges(time_s, ranges_km, (frame, next_frame))
        return rows

    def _keep_links(self, is_kept: BoolArray) -> None:
        self._firsts, self._seconds = self._firsts[is_kept], self._seconds[is_kept]
        self._is_active, self._expiries_s = self._is_active[is_kept], self._expiries_s[is_kept]
        self.row_starts_s, self._ranges_km = self.row_starts_s[is_kept], self._ranges_km[is_kept]
        self._integrals_km_s = self._integrals_km_s[is_kept]
        self._max_ranges_km = self._max_ranges_km[is_kept]

    def _open_links(self, time_s: float, frame: Frame, next_frame: Frame) -> FloatArray:
        """Give the free terminals links, and return the ranges of those in frame."""
        rule, kept_count = self._rule, len(self._firsts)
        ranges_km = self._add_links(frame, next_frame)
        if not len(ranges_km):
            return ranges_km
        zeros = np.zeros(len(ranges_km))
        lifetimes_s = zeros + rule.max_contact_s
        if time_s == -WARM_UP_S:  # The first links open together, so their ages are spread evenly.
            lifetimes_s *= 1 - np.arange(len(zeros)) * _GOLDEN_RATIO % 1
        is_active = rule.select_active_links(self._firsts[kept_count:], self._seconds[kept_count:])
        self._is_active = np.concatenate((self._is_active, is_active))
        self._expiries_s = np.concatenate((self._expiries_s, time_s + rule.setup_s + lifetimes_s))
        starts_s = zeros + max(time_s + rule.setup_s, 0)
        self.row_starts_s = np.concatenate((self.row_starts_s, starts_s))
        self._integrals_km_s = np.concatenate((self._integrals_km_s, zeros))
        self._max_ranges_km = np.concatenate((self._max_ranges_km, zeros))
        return ranges_km

    def _end_rows(self, time_s: float, is_kept: BoolArray) -> RecordArray:
        """Return the rows of the active links that close or reach their row's age limit."""
        ends_s = np.minimum(self._expiries_s, time_s)
        ages_s = ends_s - self.row_starts_s
        stagger = (self._firsts * 7 + self._seconds * 11) % 31 / 30
        age_limits_s = self._max_row_s / 2 + stagger * (self._max_row_s / 2 - STEP_S)
        (ended,) = ((ages_s >= age_limits_s) | (~is_kept & (ages_s > 0))).nonzero()
        rows = np.empty(len(ended), CONTACT)
        if not len(ended):
            return rows
        rows["source"], rows["target"] = self._firsts[ended], self._seconds[ended]
        rows["start_s"], rows["end_s"] = self.row_starts_s[ended], ends_s[ended]
        rows["rate_bps"] = self._rule.compute_rates(self._integrals_km_s[ended] / ages_s[ended])
        rows["light_s"] = (self._max_ranges_km[ended] + RANGE_MARGIN_KM) / LIGHT_SPEED_KM_S
        self.row_starts_s[ended] = time_s
        self._integrals_km_s[ended] = self._max_ranges_km[ended] = 0
        return rows if (is_active := self._is_active[ended]).all() else rows[is_active]

    def _accumulate_ranges(self, end_s: float, start_ranges_km: FloatArray) -> None:
        """Add the part of the step up to end_s that is inside each row to the row's statistics."""

        def integrate_range(starts_s: FloatArray) -> FloatArray:
            durations_s: FloatArray = np.minimum(np.maximum(end_s - starts_s, 0), STEP_S)
            weights = durations_s / (2 * STEP_S)
            return durations_s * (self._ranges_km + (start_ranges_km - self._ranges_km) * weights)

        self._integrals_km_s += integrate_range(self.row_starts_s)
        if (self._expiries_s < end_s).any():
            self._integrals_km_s -= integrate_range(self._expiries_s)

    def _accumulate_max_ranges(
        self, time_s: float, start_ranges_km: FloatArray, frames: tuple[Frame, Frame]
    ) -> None:
        """Add the ranges at both ends of the part of the step that is inside each row."""
        is_open = self.row_starts_s < time_s + STEP_S
        peaks_km = np.maximum(start_ranges_km, self._ranges_km) * is_open
        is_partial = (self.row_starts_s > time_s) | (self._expiries_s < time_s + STEP_S)
        if len(links := np.flatnonzero(is_open & is_partial)):
            start_km, end_km = (
                frame.positions_km[self._seconds[links]] - frame.positions_km[self._firsts[links]]
                for frame in frames
            )
            bounds_s = np.array([self.row_starts_s[links], self._expiries_s[links]])
            fractions = ((bounds_s - time_s) / STEP_S).clip(0, 1)[..., None]
            offsets_km = start_km + fractions * (end_km - start_km)
            peaks_km[links] = np.linalg.norm(offsets_km, axis=2).max(axis=0)
        self._max_ranges_km = np.maximum(self._max_ranges_km, peaks_km)

    def _add_links(self, frame: Frame, next_frame: Frame) -> FloatArray:
        """Append links between free terminals, nearest first, that last through this step.

        Extend the node columns and _ranges_km, and return the new links' ranges in frame.
        """
        rule, added_ranges_km = self._rule, np.empty(0)
        node_count = len(rule.terminal_counts)
        for radius_km in self._search_radii_km:
            firsts, seconds = self._firsts, self._seconds
            used_counts = np.bincount(np.concatenate((firsts, seconds)), minlength=node_count)
            free_counts = rule.terminal_counts - used_counts
            is_free = free_counts > 0
            pairs = rule.find_pairs(frame, is_free, radius_km)
            if not len(pairs[0]):
                continue
            ranges_km = rule.measure_ranges(frame, *pairs)
            next_ranges_km = rule.measure_ranges(next_frame, *pairs)
            (usable,) = np.isfinite(ranges_km + next_ranges_km).nonzero()
            if not len(usable):
                continue
            is_duplicable = is_free[firsts] & is_free[seconds]
            open_keys = firsts[is_duplicable] * node_count + seconds[is_duplicable]
            keys = pairs[0][usable] * node_count + pairs[1][usable]
            # Symmetric patterns have many equal ranges. Rounding to metres lets the node indices
            # break those ties, instead of rounding errors that differ between CPUs.
            order = np.lexsort((keys, np.rint(ranges_km[usable] * 1000)))
            chosen = usable[
                order[_match_greedily(keys[order], set(open_keys.tolist()), free_counts)]
            ]
            self._firsts = np.concatenate((firsts, pairs[0][chosen]))
            self._seconds = np.concatenate((seconds, pairs[1][chosen]))
            self._ranges_km = np.concatenate((self._ranges_km, next_ranges_km[chosen]))
            added_ranges_km = np.concatenate((added_ranges_km, ranges_km[chosen]))
        return added_ranges_km


def _match_greedily(keys: IntArray, open_keys: set[int], free_counts: IntArray) -> IntArray:
    """Return the indices of the keys (first * node_count + second) that get terminals in order."""
    remaining = free_counts.tolist()
    firsts, seconds = np.divmod(keys, len(free_counts))
    chosen = []
    pairs = zip(firsts.tolist(), seconds.tolist(), keys.tolist(), strict=True)
    for index, (first, second, key) in enumerate(pairs):
        if remaining[first] and remaining[second] and key not in open_keys:
            remaining[first] -= 1
            remaining[second] -= 1
            chosen.append(index)
    return np.array(chosen, np.int64)


class LinkSimulator:
    """A ContactSource that computes full-duplex contacts from orbits."""

    def __init__(
        self,
        orbits: Orbits,
        station_coordinates_deg: FloatArray,
        rules: Sequence[LinkRule],
        uplink_rate_bps: float,
        max_rows_s: Sequence[float],
    ) -> None:
        """max_rows_s has each rule's longest row."""
        self._orbits = orbits
        self._station_coordinates_deg = station_coordinates_deg
        self._uplink_rate_bps = uplink_rate_bps
        self._link_sets = list(map(OpenLinks, rules, max_rows_s))
        self._time_s = -WARM_UP_S
        self._complete_before_s = 0.0
        self._frames: list[Frame] = []
        while self._time_s < 0:  # No row ends before time 0.
            self._advance_links()

    def generate_rows(self, until_s: float) -> RecordArray:
        """Return the next rows, up to at least the last one that starts at or before until_s."""
        tables = [np.empty(0, CONTACT)]
        while self._complete_before_s <= until_s:
            tables += self._advance_links()
            self._complete_before_s = min(
                links.row_starts_s.min(initial=self._time_s) for links in self._link_sets
            )
        if len(tables) == 1:
            return tables[0]
        rows = np.concatenate(tables, dtype=CONTACT)
        rows = mirror_rows(rows[rows["end_s"].argsort(kind="stable")])
        rows["rate_bps"][rows["source"] >= len(self._orbits.names)] = self._uplink_rate_bps
        return rows

    def _advance_links(self) -> list[RecordArray]:
        if len(self._frames) < 2:
            self._frames = list(self._compute_frames())
        frame, next_frame = self._frames.pop(0), self._frames[0]
        tables = [links.advance_frame(self._time_s, frame, next_frame) for links in self._link_sets]
        self._time_s += STEP_S
        return tables

    def _compute_frames(self) -> Iterator[Frame]:
        """Yield the geometry at both ends of each step of the next batch."""
        days = self._orbits.start_day + (self._time_s + _FRAME_OFFSETS_S) / DAY_S
        stations_km, zeniths = compute_station_frames(self._station_coordinates_deg, days)
        knots_km = self._orbits.compute_tracks(self._time_s + _KNOT_OFFSETS_S).swapaxes(0, 1).copy()
        for step, weights in enumerate(_INTERPOLATION_WEIGHTS):
            satellites_km = (weights[:, None, None] * knots_km).sum(axis=0)
            yield Frame(np.concatenate((satellites_km, stations_km[:, step])), zeniths[:, step])
