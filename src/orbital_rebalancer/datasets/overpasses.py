"""Finds the satellite that has passed over a point."""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.constellation.geometry import DAY_S, compute_subpoints
from orbital_rebalancer.constellation.orbits import Orbits
from orbital_rebalancer.constellation.world import World

MAX_TRACK_DISTANCE_KM = 500.0
"""From a ground track to an image: about 45 degrees off nadir at an altitude of 500 km."""
SEARCHED_DAY_COUNT = 16
TRACK_POINTS_PER_ORBIT = 720
_SEGMENT_LENGTH = 20
"""A track's points are computed only in the segments whose middle is near an image."""
_MEAN_EARTH_RADIUS_KM = 6371.0
_MAX_TRACK_ANGLE = MAX_TRACK_DISTANCE_KM / _MEAN_EARTH_RADIUS_KM
_MAX_TRACK_RATE_RAD_S = 12 / _MEAN_EARTH_RADIUS_KM
"""Above the escape velocity plus the Earth's rotation."""


def find_overpasses(coordinates_deg: FloatArray, world: World, time_s: float = 0.0) -> IntArray:
    """Return the satellite that passes closest to each point, in the latest orbit with a pass.

    The orbits end at time_s, and have the fleet's shortest period. A point without a pass gets -1.
    """
    from scipy.spatial import KDTree

    orbits, max_period_s = world.orbits, world.tables.max_period_s
    assert orbits is not None
    period_s = max_period_s if is_format_8_reading() else float(orbits.period_s.min())
    owners, pending = np.full(len(coordinates_deg), -1), np.arange(len(coordinates_deg))
    points = _compute_unit_vectors(*coordinates_deg.T)
    offsets_s = np.linspace(0, period_s, TRACK_POINTS_PER_ORBIT, endpoint=False)
    offsets_s = offsets_s.reshape(-1, _SEGMENT_LENGTH)
    segment_angle = _MAX_TRACK_ANGLE + _MAX_TRACK_RATE_RAD_S * offsets_s[0, _SEGMENT_LENGTH // 2]
    segments = np.indices((world.satellite_count, len(offsets_s))).reshape(2, -1)
    max_latitude = 0.0
    for end_s in time_s + np.arange(0, -SEARCHED_DAY_COUNT * DAY_S, -period_s):
        if not len(pending):
            break
        middle_times_s = end_s - offsets_s[segments[1], _SEGMENT_LENGTH // 2]
        valid, middles = _compute_track_points(orbits, segments[0], middle_times_s)
        distances, _ = KDTree(points[pending]).query(
            middles, distance_upper_bound=_compute_chord(segment_angle)
        )
        satellites, indices = segments[:, valid[np.isfinite(distances)]]
        satellites = satellites.repeat(_SEGMENT_LENGTH)
        valid, tracks = _compute_track_points(
            orbits, satellites, end_s - offsets_s[indices].ravel()
        )
        distances, nearest = KDTree(tracks, balanced_tree=False).query(
            points[pending], distance_upper_bound=_compute_chord(_MAX_TRACK_ANGLE)
        )
        has_pass = np.isfinite(distances)
        owners[pending[has_pass]] = satellites[valid[np.asarray(nearest)[has_pass]]]
        pending = pending[~has_pass]
        max_latitude = max(max_latitude, np.arcsin(abs(middles[:, 2]).max(initial=0)))
        if time_s - end_s + period_s >= max_period_s:  # Earlier orbits cover the same latitudes.
            latitudes = np.radians(abs(coordinates_deg[pending, 0]))
            pending = pending[latitudes <= max_latitude + segment_angle]
    return owners


def _compute_track_points(
    orbits: Orbits, satellites: IntArray, times_s: FloatArray
) -> tuple[IntArray, FloatArray]:
    """Return the indices of the pairs that have a position, and the unit vectors below those."""
    positions_km = orbits.compute_positions(satellites, times_s)
    subpoints = compute_subpoints(positions_km, orbits.start_day + times_s / DAY_S)
    vectors = _compute_unit_vectors(*subpoints)
    valid = np.flatnonzero(np.isfinite(vectors).all(axis=1))
    return valid, vectors[valid]


def _compute_chord(angle: float) -> float:
    return float(2 * np.sin(angle / 2)) if angle < np.pi else np.inf


def _compute_unit_vectors(latitudes_deg: FloatArray, longitudes_deg: FloatArray) -> FloatArray:
    latitudes, longitudes = np.radians(latitudes_deg), np.radians(longitudes_deg)
    radii = np.cos(latitudes)
    return np.stack([radii * np.cos(longitudes), radii * np.sin(longitudes), np.sin(latitudes)], -1)
