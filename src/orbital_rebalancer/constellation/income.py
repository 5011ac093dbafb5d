"""Net income (solar income minus idle load) as a piecewise-linear function of mission time."""

from copy import copy

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.segments import build_keys

HOUR_S = 3600.0
MAX_CACHED_TIME_COUNT = 32
"""A planner alternates between an epoch's start and a few later times."""


class IncomeProfile:
    """The knots of all satellites in flat arrays, ordered by satellite and time.

    A satellite has a knot at 0, at each end of each sunlit interval, and at end_s.
    """

    def __init__(
        self, sunlight: RecordArray, sunlit_w: FloatArray, eclipse_w: FloatArray, end_s: float
    ) -> None:
        self.satellites = np.arange(len(sunlit_w))
        knot_counts = 2 * np.bincount(sunlight["satellite"], minlength=len(sunlit_w)) + 2
        lasts = knot_counts.cumsum() - 1
        firsts = lasts + 1 - knot_counts
        self._knot_ranges = np.column_stack((firsts, lasts))
        self.knot_satellites = owners = self.satellites.repeat(knot_counts)

        entries = 2 * (np.arange(len(sunlight)) + sunlight["satellite"]) + 1
        self.times_s = np.zeros(len(owners))
        self.times_s[entries] = sunlight["start_s"]
        self.times_s[entries + 1] = sunlight["end_s"]
        self.times_s[lasts] = end_s
        self._keys = build_keys(owners, self.times_s)
        self._keys.imag[firsts] = -np.inf
        self._next_times_s = np.roll(self.times_s, -1)
        self._next_times_s[lasts] = np.inf
        self._previous_search: tuple[IntArray, FloatArray, FloatArray]
        self._previous_search = firsts, self._keys.imag[firsts], self._next_times_s[firsts]

        self._states: dict[float | None, tuple[FloatArray, FloatArray]] = {}
        self._gathered: tuple[IntArray, list[FloatArray]] | None = None
        self.powers_w = eclipse_w[owners]
        """Net power from each knot to the next."""
        self.powers_w[entries] = sunlit_w[sunlight["satellite"]]
        self.steps_w = np.diff(self.powers_w, prepend=0.0)
        """Change in net power at each knot other than a satellite's first."""

        gains_wh = np.diff(self.times_s, append=end_s) * self.powers_w / HOUR_S
        # Returning to zero after each satellite keeps the rounding error of the running sum small.
        gains_wh[lasts] = 0
        gains_wh[lasts] = -np.add.reduceat(gains_wh, firsts)
        totals_wh = np.concatenate(([0.0], gains_wh[:-1].cumsum()))
        self._totals_wh = totals_wh - totals_wh[firsts][owners]
        self._later_minima_wh = self._compute_later_minima()

    def add_load(self, loads_w: FloatArray) -> "IncomeProfile":
        """Return the profile with a further constant load on each satellite."""
        profile, knot_loads_w = copy(self), loads_w[self.knot_satellites]
        profile.powers_w, profile._states = self.powers_w - knot_loads_w, {}
        profile._gathered = None
        profile._totals_wh = self._totals_wh - knot_loads_w * self.times_s / HOUR_S
        profile._later_minima_wh = profile._compute_later_minima()
        return profile

    def _compute_later_minima(self) -> FloatArray:
        """Return the lowest total at any later knot. A satellite's last knot has none."""
        minima_wh = np.full(len(self._totals_wh), np.inf)
        for first, last in self._knot_ranges.tolist():
            later_wh = self._totals_wh[last:first:-1]
            np.minimum.accumulate(later_wh, out=minima_wh[first:last][::-1])
        return minima_wh

    def find_knots(self, time_s: float | FloatArray) -> IntArray:
        """Return each satellite's last knot at or before time_s. Do not modify the result."""
        # Successive queries are close in time, so most of the previous answer still holds.
        knots, starts_s, ends_s = self._previous_search
        stale = ((time_s < starts_s) | (time_s >= ends_s)).nonzero()[0]
        if len(stale):
            stale_times_s = np.broadcast_to(time_s, knots.shape)[stale]
            found = self._keys.searchsorted(build_keys(stale, stale_times_s), "right") - 1
            knots, starts_s, ends_s = knots.copy(), starts_s.copy(), ends_s.copy()
            knots[stale], starts_s[stale] = found, self._keys.imag[found]
            ends_s[stale] = self._next_times_s[found]
            self._previous_search = knots, starts_s, ends_s  # one assignment: safe across threads
        return knots

    def get_knot(self, knot: int) -> tuple[float, float, float, float, float]:
        """Return its time, the next knot's, its power, its total, and the lowest later total."""
        return (
            self.times_s.item(knot),
            self._next_times_s.item(knot),
            self.powers_w.item(knot),
            self._totals_wh.item(knot),
            self._later_minima_wh.item(knot),
        )

    def _gather_knots(self, knots: IntArray) -> list[FloatArray]:
        """Each element is a cache miss, and successive queries mostly share their knots."""
        gathered = self._gathered
        if gathered is None or gathered[0] is not knots:
            arrays = self.times_s, self.powers_w, self._totals_wh, self._later_minima_wh
            gathered = self._gathered = knots, [array[knots] for array in arrays]
        return gathered[1]

    def get_state(self, time_s: float | FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the net income up to time_s, and the largest net loss from then until end_s.

        Both are in watt-hours. Do not modify them.
        """
        key = None if isinstance(time_s, np.ndarray) else time_s
        if (state := self._states.get(key)) is None:
            starts_s, powers_w, totals_wh, minima_wh = self._gather_knots(self.find_knots(time_s))
            totals_wh = totals_wh + powers_w * ((time_s - starts_s) / HOUR_S)
            state = totals_wh, np.maximum(totals_wh - minima_wh, 0)
            if key is not None:
                if len(self._states) >= MAX_CACHED_TIME_COUNT:
                    self._states.clear()
                self._states[key] = state
        return state
