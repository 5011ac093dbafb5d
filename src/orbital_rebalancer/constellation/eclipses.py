"""Sunlit intervals from orbits, with a cylindrical Earth shadow."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.constellation.geometry import (
    ASTRONOMICAL_UNIT_KM,
    DAY_S,
    EQUATORIAL_RADIUS_KM,
    compute_dot_products,
    compute_precise_sun_directions,
    compute_sun_directions,
)
from orbital_rebalancer.constellation.orbits import Orbits
from orbital_rebalancer.records.arrays import SUNLIGHT

SAMPLE_STEP_S = 600.0
PRECISE_SUN_PERIOD_S = 18_000.0
"""Above this period, the 0.02 degrees of compute_sun_directions shift an eclipse by over 1 s."""
_MAX_ROOT_ITERATION_COUNT = 30
_ROOT_TOLERANCE_S = 0.02
_SAMPLES_PER_BATCH = 100_000
_MIN_PARALLEL_BATCH_COUNT = 4


def compute_sunlight(orbits: Orbits, end_s: float) -> tuple[RecordArray, BoolArray]:
    """Return the SUNLIGHT rows in [0, end_s], ordered by satellite and time.

    The second result marks the satellites with a position at every sample. The others have no rows.
    """
    grid_s = np.arange(-1, np.ceil(end_s / SAMPLE_STEP_S) + 2) * SAMPLE_STEP_S
    batch_size = max(1, _SAMPLES_PER_BATCH // len(grid_s))

    def compute_batch(first: int) -> tuple[RecordArray, BoolArray]:
        batch = orbits.select(np.arange(first, min(first + batch_size, len(orbits.names))))
        values = _compute_clearances(
            batch, batch.compute_tracks(grid_s), grid_s, batch.period_s[:, None]
        )
        has_positions = np.asarray(np.isfinite(values).all(axis=1))
        values[~has_positions] = -1
        table = _find_sunlit_intervals(batch, grid_s, values)
        table["satellite"] += first
        return table, has_positions

    firsts = range(0, len(orbits.names), batch_size)
    worker_count = len(firsts) if len(firsts) >= _MIN_PARALLEL_BATCH_COUNT else 1
    results = map_in_workers(compute_batch, firsts, worker_count)
    rows, is_valid = map(np.concatenate, zip(*results, strict=True))
    for column in ("start_s", "end_s"):
        rows[column] = rows[column].round(3).clip(0, end_s)
    # SGP4 can also fail between samples, at the perigee of a decaying orbit.
    is_valid[rows["satellite"][np.isnan(rows["start_s"] + rows["end_s"])]] = False
    return rows[(rows["end_s"] > rows["start_s"]) & is_valid[rows["satellite"]]], is_valid


def _compute_clearances(
    orbits: Orbits, positions_km: FloatArray, times_s: FloatArray, periods_s: FloatArray
) -> FloatArray:
    """Return a function that is negative in shadow and nearly sinusoidal over an orbit."""
    sun_directions = compute_sun_directions(days := orbits.start_day + times_s / DAY_S)
    if (is_slow := periods_s > PRECISE_SUN_PERIOD_S).any() and not is_legacy_reading():
        offsets_km = ASTRONOMICAL_UNIT_KM * compute_precise_sun_directions(days) - positions_km
        precise_directions = (
            offsets_km / np.sqrt(compute_dot_products(offsets_km, offsets_km))[..., None]
        )
        sun_directions = np.where(is_slow[..., None], precise_directions, sun_directions)
    squared_radii = compute_dot_products(positions_km, positions_km)
    tangents_km = np.sqrt(np.maximum(squared_radii - EQUATORIAL_RADIUS_KM**2, 0))
    clearances_km = compute_dot_products(positions_km, sun_directions) + tangents_km
    return clearances_km / np.sqrt(squared_radii)


def _sample_clearances(orbits: Orbits, satellites: IntArray, times_s: FloatArray) -> FloatArray:
    return _compute_clearances(
        orbits, orbits.compute_positions(satellites, times_s), times_s, orbits.period_s[satellites]
    )


def _find_sunlit_intervals(orbits: Orbits, grid_s: FloatArray, values: FloatArray) -> RecordArray:
    times_s = np.tile(grid_s, (len(values), 1))

    # An eclipse shorter than the step can fall between two samples. Move the sample nearest to
    # each local minimum onto the vertex of the parabola through it and its neighbours.
    before, center, after = values[:, :-2], values[:, 1:-1], values[:, 2:]
    satellites, columns = np.nonzero((center < before) & (center <= after) & (center >= 0))
    before, center, after = (values[satellites, columns + offset] for offset in range(3))
    shifts_s = SAMPLE_STEP_S * (before - after) / (2 * (before - 2 * center + after))
    vertices_s = grid_s[columns + 1] + shifts_s
    times_s[satellites, columns + 1] = vertices_s
    values[satellites, columns + 1] = _sample_clearances(orbits, satellites, vertices_s)

    # Padding with shadow gives every sunlit interval one entry and one exit.
    is_sunlit = np.pad(values >= 0, ((0, 0), (1, 1)))
    satellites, columns = np.nonzero(is_sunlit[:, 1:] != is_sunlit[:, :-1])
    edges_s = np.where(columns == 0, grid_s[0], grid_s[-1])
    is_inner = (columns > 0) & (columns < len(grid_s))
    low = satellites[is_inner], columns[is_inner] - 1
    high = satellites[is_inner], columns[is_inner]
    edges_s[is_inner] = _find_roots(
        orbits, low[0], times_s[low], values[low], times_s[high], values[high]
    )
    rows = np.empty(len(edges_s) // 2, SUNLIGHT)
    rows["satellite"], rows["start_s"], rows["end_s"] = satellites[::2], edges_s[::2], edges_s[1::2]
    return rows


def _find_roots(
    orbits: Orbits,
    satellites: IntArray,
    other_s: FloatArray,
    other_values: FloatArray,
    latest_s: FloatArray,
    latest_values: FloatArray,
) -> FloatArray:
    """Refine bracketed zeros of the clearance with the Anderson-Bjorck false position method."""
    results_s = np.empty(len(satellites))
    pending = np.arange(len(satellites))
    for iteration in range(_MAX_ROOT_ITERATION_COUNT):
        steps_s = (other_s - latest_s) * latest_values / (latest_values - other_values)
        results_s[pending] = roots_s = latest_s + steps_s
        # A short first step does not imply convergence: a grazing eclipse is flat at the sample.
        active = np.flatnonzero(np.abs(steps_s) > (_ROOT_TOLERANCE_S if iteration else 0))
        if not len(active):
            break
        pending, roots_s = pending[active], roots_s[active]
        latest_values = latest_values[active]
        values = _sample_clearances(orbits, satellites[pending], roots_s)
        has_crossed = (values >= 0) != (latest_values >= 0)
        scales = 1 - values / latest_values
        scaled_values = other_values[active] * np.where(scales > 0, scales, 0.5)
        other_s = np.where(has_crossed, latest_s[active], other_s[active])
        other_values = np.where(has_crossed, latest_values, scaled_values)
        latest_s, latest_values = roots_s, values
    return results_s
