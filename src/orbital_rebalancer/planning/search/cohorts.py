"""The satellites that a leader reaches during the rest of the job, and the links between them."""

from functools import cached_property
from itertools import pairwise
from statistics import geometric_mean

import numpy as np
from scipy.sparse import csr_array

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.leadership.timeline import Timeline
from orbital_rebalancer.planning.tuning import TUNING

TURNOVER_WINDOW_COUNT = 4
"""A timeline spans about 1.5 jobs, and a model remembers the tiles of about 0.4."""


class Cohorts:
    """The cohort is the leader's component or, without a path, every component with an uplink.

    With is_direct, it has only the leader or the satellites with an uplink. The time in which it is
    not empty is cut into periods. The first are the shortest, since later searches can still react.
    """

    def __init__(self, timeline: Timeline, path: LeaderPath | None, is_direct: bool) -> None:
        self.timeline, self.path, self.is_direct = timeline, path, is_direct
        times_s = timeline.bounds_s
        self._slot_s = max(float(times_s[1] - times_s[0]), 1e-9)
        is_root = timeline.uplink_bps > 0
        if path is not None:
            leaders = path.get_leaders(times_s[:-1] + self._slot_s / 2)
            is_root = leaders[:, None] == np.arange(is_root.shape[1])
        self.is_member = (
            is_root if is_direct else timeline.sum_components(is_root.astype(float)) > 0
        )
        self._slot_counts = self.is_member.cumsum(0, np.int32)
        self._active_s = self._slot_s * np.append(0, self.is_member.any(1).cumsum())
        self.active_bounds_s = self._active_s[-1] * np.linspace(0, 1, TUNING.period_count + 1) ** 2
        self.bounds_s = list(map(self.get_time, self.active_bounds_s))
        self.mean_size = float(max(self.is_member.sum(), 1) / max(self.is_member.any(1).sum(), 1))

    def measure_turnover(self, tile_counts: IntArray) -> float:
        """Return the tiles that a model remembers, relative to those of the members at one time.

        It is a mean over the classes of tile_counts[N, C], since a new member may bring only one.
        """
        windows = np.array_split(self.is_member, TURNOVER_WINDOW_COUNT)
        is_seen = np.array([window.any(0) for window in windows])
        seen_counts = is_seen.sum(0) @ tile_counts / max(is_seen.any(1).sum(), 1)
        held_counts = self._slot_counts[-1] @ tile_counts / max(self.is_member.any(1).sum(), 1)
        ratios = seen_counts[held_counts > 0] / held_counts[held_counts > 0]
        return max(geometric_mean(ratios.tolist() or [1.0]), 1.0)

    def get_time(self, active_s: float) -> float:
        """Return the mission time by which the cohort has not been empty for active_s."""
        return float(np.interp(active_s, self._active_s, self.timeline.bounds_s))

    def measure_presence(self, start_s: float, duration_s: float) -> FloatArray:
        """Return the share of the interval that each satellite spends in the cohort."""
        slot_count = len(self.is_member)
        first = min((start_s - self.timeline.bounds_s[0]) / self._slot_s, slot_count - 0.5)
        last = min(first + max(duration_s / self._slot_s, 1e-6), slot_count - 1e-6)
        before, after = (
            self._slot_counts[int(slot)] - (1 - slot % 1) * self.is_member[int(slot)]
            for slot in (first, last)
        )
        return np.asarray((after - before) / (last - first))

    def compute_floor_shares(self, start_s: float, end_s: float, speeds: FloatArray) -> FloatArray:
        """Return the samples that each satellite is about to draw, relative to the most."""
        duration_s = end_s - start_s + TUNING.supply_lookahead_s
        presence_s = self.measure_presence(start_s, duration_s) * duration_s
        samples = np.minimum(presence_s, TUNING.supply_lookahead_s) * speeds
        return np.asarray(samples / max(samples.max(), 1e-30))

    @cached_property
    def meshes(self) -> list[tuple[IntArray, csr_array]]:
        """Per period: the satellites in the cohort, and their links' bits[target, source]."""
        edges, count, meshes = self.timeline.graph.tocoo(), self.is_member.shape[1], []
        slots, rates_bps = edges.row // count, edges.data * self.is_member.ravel()[edges.row]
        for start_s, end_s in pairwise(self.bounds_s):
            bits = rates_bps * np.diff(self.timeline.bounds_s.clip(start_s, end_s))[slots]
            rows = np.flatnonzero(bits)
            satellites, ends = np.unique(
                np.append(edges.row[rows], edges.col[rows]) % count, return_inverse=True
            )
            graph = csr_array((bits[rows], ends.reshape(2, -1)), shape=(len(satellites),) * 2)
            meshes.append((satellites, graph))
        return meshes
