"""Simulates terminal assignment step by step and emits the resulting contacts."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.contacts import mirror_rows
from orbital_rebalancer.constellation.geometry import DAY_S, compute_station_frames
from orbital_rebalancer.constellation.orbits import Orbits
from orbital_rebalancer.constellation.visibility import Frame, LinkRule
from orbital_rebalancer.records.arrays import CONTACT

STEP_S = 10.0
"""Terminals are reassigned at multiples of this."""
WARM_UP_S = 900.0
"""Links are simulated for this long before time 0, so that their ages at time 0 are spread."""
MAX_ROW_S = 600.0
"""A link that lasts longer continues in a new row, after 50% to 100% of this time."""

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


class OpenLinks:
    """The links of one kind that hold terminals, as parallel arrays."""

    def __init__(self, rule: LinkRule) -> None:
        self._rule = rule
        self._firsts: IntArray = np.empty(0, np.int64)
        self._seconds: IntArray = np.empty(0, np.int64)
        self._ranges_km: FloatArray = np.empty(0)
        self._integrals_km_s: FloatArray = np.empty(0)
        self.row_starts_s: FloatArray = np.empty(0)
        """The start of each link's unfinished row. In the future during set-up."""

    def advance(self, time_s: float, frame: Frame, next_frame: Frame) -> RecordArray:
        """Advance from time_s by STEP_S. Return the rows that end at time_s, in one direction."""
        rule = self._rule
        next_ranges_km = rule.measure_ranges(next_frame, self._firsts, self._seconds)
        is_kept = np.isfinite(next_ranges_km)
        ages_s = time_s - self.row_starts_s
        stagger = (self._firsts * 7 + self._seconds * 11) % 31 / 30
        age_limits_s = MAX_ROW_S / 2 + stagger * (MAX_ROW_S / 2 - STEP_S)
        ended = np.flatnonzero((ages_s >= age_limits_s) | (~is_kept & (ages_s > 0)))
        rows = np.empty(len(ended), CONTACT)
        rows["source"], rows["target"] = self._firsts[ended], self._seconds[ended]
        rows["start_s"], rows["end_s"] = self.row_starts_s[ended], time_s
        rows["rate_bps"] = rule.compute_rates(self._integrals_km_s[ended] / ages_s[ended])
        self.row_starts_s[ended] = time_s
        self._integrals_km_s[ended] = 0

        kept_firsts, kept_seconds = self._firsts[is_kept], self._seconds[is_kept]
        self._firsts, self._seconds = self._add_links(kept_firsts, kept_seconds, frame, next_frame)
        added = self._firsts[len(kept_firsts) :], self._seconds[len(kept_firsts) :]
        added_starts_s = np.full(len(added[0]), max(time_s + rule.setup_s, 0))
        self.row_starts_s = np.concatenate((self.row_starts_s[is_kept], added_starts_s))
        ranges_km = np.concatenate((self._ranges_km[is_kept], rule.measure_ranges(frame, *added)))
        self._ranges_km = np.concatenate(
            (next_ranges_km[is_kept], rule.measure_ranges(next_frame, *added))
        )

        # Trapezoidal integral of the range over the part of this step that is inside the row.
        durations_s = (time_s + STEP_S - self.row_starts_s).clip(0, STEP_S)
        weights = durations_s / (2 * STEP_S)
        integrals_km_s = durations_s * (self._ranges_km + (ranges_km - self._ranges_km) * weights)
        integrals_km_s[: len(kept_firsts)] += self._integrals_km_s[is_kept]
        self._integrals_km_s = integrals_km_s
        return rows

    def _add_links(
        self, firsts: IntArray, seconds: IntArray, frame: Frame, next_frame: Frame
    ) -> tuple[IntArray, IntArray]:
        """Append links between free terminals, nearest first, that last through this step."""
        rule = self._rule
        node_count = len(rule.terminal_counts)
        for radius_km in rule.search_radii_km:
            used_counts = np.bincount(np.concatenate((firsts, seconds)), minlength=node_count)
            free_counts = rule.terminal_counts - used_counts
            is_free = free_counts > 0
            pairs = rule.find_pairs(frame, is_free, radius_km)
            is_duplicable = is_free[firsts] & is_free[seconds]
            open_keys = firsts[is_duplicable] * node_count + seconds[is_duplicable]
            keys = pairs[0] * node_count + pairs[1]
            ranges_km = rule.measure_ranges(frame, *pairs)
            is_usable = np.isfinite(ranges_km + rule.measure_ranges(next_frame, *pairs))
            # Symmetric patterns have many equal ranges. Rounding to metres lets the node indices
            # break those ties, instead of rounding errors that differ between CPUs.
            ranges_m = np.rint(ranges_km[is_usable] * 1000)
            keys = keys[is_usable]
            chosen = _match_greedily(
                keys[np.lexsort((keys, ranges_m))], set(open_keys.tolist()), free_counts
            )
            firsts = np.concatenate((firsts, chosen // node_count))
            seconds = np.concatenate((seconds, chosen % node_count))
        return firsts, seconds


def _match_greedily(keys: IntArray, open_keys: set[int], free_counts: IntArray) -> IntArray:
    """Return the pairs, encoded as first * node_count + second, that get terminals in order."""
    remaining = free_counts.tolist()
    firsts, seconds = np.divmod(keys, len(free_counts))
    chosen = []
    for first, second, key in zip(firsts.tolist(), seconds.tolist(), keys.tolist(), strict=True):
        if remaining[first] and remaining[second] and key not in open_keys:
            remaining[first] -= 1
            remaining[second] -= 1
            chosen.append(key)
    return np.array(chosen, np.int64)


class LinkSimulator:
    """A ContactSource that computes full-duplex contacts from orbits."""

    def __init__(
        self, orbits: Orbits, station_coordinates_deg: FloatArray, rules: Sequence[LinkRule]
    ) -> None:
        self._orbits = orbits
        self._station_coordinates_deg = station_coordinates_deg
        self._link_sets = [OpenLinks(rule) for rule in rules]
        self._time_s = -WARM_UP_S
        self._complete_before_s = 0.0

    def generate_rows(self, until_s: float) -> RecordArray:
        """Return the next rows, up to at least the last one that starts at or before until_s."""
        tables = [np.empty(0, CONTACT)]
        while self._complete_before_s <= until_s:
            for frame, next_frame in pairwise(self._compute_frames()):
                tables += [
                    links.advance(self._time_s, frame, next_frame) for links in self._link_sets
                ]
                self._time_s += STEP_S
            self._complete_before_s = min(
                links.row_starts_s.min(initial=self._time_s) for links in self._link_sets
            )
        return mirror_rows(np.concatenate(tables, dtype=CONTACT))

    def _compute_frames(self) -> Iterator[Frame]:
        """Yield the geometry at both ends of each step of the next batch."""
        days = self._orbits.start_day + (self._time_s + _FRAME_OFFSETS_S) / DAY_S
        stations_km, zeniths = compute_station_frames(self._station_coordinates_deg, days)
        knots_km = self._orbits.compute_tracks(self._time_s + _KNOT_OFFSETS_S).swapaxes(0, 1).copy()
        for step, weights in enumerate(_INTERPOLATION_WEIGHTS):
            satellites_km = (weights[:, None, None] * knots_km).sum(axis=0)
            yield Frame(np.concatenate((satellites_km, stations_km[:, step])), zeniths[:, step])
