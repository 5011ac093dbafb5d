"""When each tile is captured, and the part of that which a planner may know."""

from bisect import bisect_left
from collections.abc import Sequence

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.landcover import draw_track_labels
from orbital_rebalancer.datasets.skew import require_storable_counts
from orbital_rebalancer.records.captures import CaptureSchedule
from orbital_rebalancer.scenario.schema import Scenario

MAX_KNOT_COUNT = 49
MAX_CELL_RATIO = 1.1
"""The plan of a manifest has each capture within this factor of its time, or within 1.1 s."""
TIME_STEP_COUNT, MAX_TIME_STEP_S = 2**20, 0.1
_RANDOM_PURPOSE = int.from_bytes(b"capture")


class ImagingPlan(msgspec.Struct, frozen=True):
    """How many images each satellite takes by a given time. It says nothing of their labels."""

    times_s: list[float]
    counts: list[list[int]]
    """[knot, satellite]: the captures up to each of times_s. They are spread evenly in between."""

    @property
    def end_s(self) -> float:
        return self.times_s[-1]

    def count_due_captures(self, time_s: float) -> IntArray:
        """Return each satellite's captures up to time_s."""
        position = float(np.interp(time_s, self.times_s, range(len(self.times_s))))
        before, after = np.array([self.counts[int(position)], self.counts[int(np.ceil(position))]])
        return np.asarray(before + (position % 1 * (after - before)).astype(np.int64))

    def find_due_time(self, total_count: float) -> float:
        """Return when the fleet has taken total_count images, or end_s if it takes fewer."""

        def is_due(step: int) -> bool:
            return bool(self.count_due_captures(step * step_s).sum() >= total_count)

        step_count = max(TIME_STEP_COUNT, int(self.end_s / MAX_TIME_STEP_S))
        step_s = self.end_s / step_count
        return step_s * bisect_left(range(step_count), True, key=is_due)


def list_satellites(label_counts: IntArray) -> IntArray:
    """Return the first owner of each tile id."""
    satellite_count, class_count = label_counts.shape
    return np.tile(np.arange(satellite_count), class_count).repeat(label_counts.T.ravel())


def draw_capture_times(label_counts: IntArray, duration_s: float, seed: int) -> FloatArray:
    """Return CaptureSchedule.times_s: equal intervals, with each satellite's labels shuffled."""
    rng, times_s = np.random.default_rng([seed, _RANDOM_PURPOSE]), np.empty(label_counts.sum())
    stops = label_counts.T.cumsum().reshape(label_counts.T.shape).T
    for counts, stop_ids in zip(label_counts, stops, strict=True):
        labels = rng.permutation(np.arange(len(counts)).repeat(counts))
        tile_ids = np.concatenate(list(map(np.arange, stop_ids - counts, stop_ids)))
        times_s[tile_ids] = duration_s * (labels.argsort(kind="stable") + 1) / max(len(labels), 1)
    return times_s


def draw_track_captures(
    scenario: Scenario, class_names: Sequence[str], world: World
) -> tuple[IntArray, FloatArray]:
    """Return the fields of the CaptureSchedule in which each image shows the land below."""
    data, count = scenario.data, scenario.data.tiles_per_satellite
    assert data.capture_duration_s
    totals = np.full((world.satellite_count, 1), count)
    require_storable_counts(totals, "data.tiles_per_satellite", data, world, is_captured=True)
    rng = np.random.default_rng([scenario.seed, _RANDOM_PURPOSE])
    times_s = data.capture_duration_s * np.arange(1, count + 1) / count
    labels = draw_track_labels(data, class_names, world, times_s, rng)
    counts = np.array([np.bincount(row, minlength=len(class_names)) for row in labels])
    return counts, times_s[labels.ravel().argsort(kind="stable") % count]


def _choose_uneven_knots(times_s: FloatArray) -> FloatArray:
    """Return 0, and the first and last time of each occupied cell of a fixed geometric grid.

    A capture's cell does not depend on any other capture, and no interval spans a gap.
    """
    times_s = np.unique(times_s[times_s > 0])
    cells = np.floor(np.log(np.maximum(times_s, 1)) / np.log(MAX_CELL_RATIO))
    first_indices = np.unique(cells, return_index=True)[1]
    starts_s = np.nextafter(times_s[first_indices], 0)
    return np.unique(np.concatenate([[0], starts_s, times_s[first_indices - 1]]))


def build_imaging_plan(schedule: CaptureSchedule, is_even: bool = True) -> ImagingPlan:
    """is_even states that each satellite captures at equal intervals, unlike with a manifest."""
    satellites, count = list_satellites(schedule.label_counts), len(schedule.label_counts)
    if is_even or is_format_8_reading():
        knots_s = np.unique(np.linspace(0, schedule.times_s.max(), MAX_KNOT_COUNT))
    else:
        knots_s = _choose_uneven_knots(schedule.times_s)
    cells = knots_s.searchsorted(schedule.times_s) * count + satellites
    counts = np.bincount(cells, minlength=len(knots_s) * count).reshape(-1, count).cumsum(axis=0)
    return ImagingPlan(knots_s.tolist(), counts.tolist())


def divide_by_shares(totals: IntArray, shares: FloatArray) -> IntArray:
    """Return int64[satellite, class] with the row sums totals, in proportion to shares.

    Satellites round at different offsets, so that even single tiles cover all classes.
    """
    offsets = (np.arange(len(totals)) * (5**0.5 - 1) / 2) % 1
    bounds = shares.cumsum(axis=1) / shares.sum(axis=1, keepdims=True) * totals[:, None]
    bounds = np.minimum((bounds + offsets[:, None]).astype(np.int64), totals[:, None])
    bounds[:, -1] = totals
    return np.asarray(np.diff(bounds, axis=1, prepend=0))


def hide_labels(label_counts: IntArray) -> IntArray:
    """Return each satellite's total, spread evenly over the classes."""
    return divide_by_shares(label_counts.sum(axis=1), np.ones(label_counts.shape))
