"""Node positions and land outlines for the map."""

from importlib.resources import files
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.world import World

ASSETS = files("orbital_rebalancer.report") / "assets"
POSITION_BUDGET = 300_000
"""Satellites x keyframes, above which the keyframe step grows from MIN_STEP_S to MAX_STEP_S."""
MIN_STEP_S, MAX_STEP_S = 60.0, 360.0


class MapLayout(NamedTuple):
    """Positions at the multiples of step_s, as [keyframe, node, (longitude, latitude)]."""

    positions_deg: FloatArray
    step_s: float
    is_geographic: bool
    """If false, the positions are a fixed diagram in the same coordinate range."""


def compute_positions(world: World, times_s: FloatArray) -> FloatArray:
    """Return [time, node, (longitude, latitude)]. Unlocated stations line the bottom edge."""
    subpoints = world.get_subpoints(times_s)
    assert subpoints is not None, "world has no orbits"
    stations = world.station_coordinates_deg[:, ::-1].copy()
    unlocated = np.flatnonzero(np.isnan(stations).any(axis=1))
    stations[unlocated, 0] = np.linspace(-180, 180, len(unlocated) + 2)[1:-1]
    stations[unlocated, 1] = -85
    satellites = np.stack(subpoints[::-1]).T
    return np.concatenate([satellites, np.tile(stations, (len(times_s), 1, 1))], axis=1)


def build_geographic_layout(world: World, end_s: float) -> MapLayout:
    """Sample the ground tracks from time 0 to beyond end_s."""
    step_s = float(np.clip(end_s * world.satellite_count / POSITION_BUDGET, MIN_STEP_S, MAX_STEP_S))
    times_s = step_s * np.arange(end_s // step_s + 2)
    return MapLayout(compute_positions(world, times_s), step_s, True)


def build_ring_layout(satellite_count: int, station_count: int, end_s: float) -> MapLayout:
    """Put the satellites on an outer ellipse, in index order, and the stations on an inner one."""
    rings = []
    for count, scale in ((satellite_count, 1.0), (station_count, 0.35 * (station_count > 1))):
        angles = 2 * np.pi * np.arange(count) / count
        rings.append(scale * np.stack([150 * np.sin(angles), 78 * np.cos(angles)], axis=1))
    return MapLayout(np.tile(np.concatenate(rings), (2, 1, 1)), 2 * end_s, False)


def load_land_rings() -> list[FloatArray]:
    """Decode the TopoJSON land into (longitude, latitude) rings that fill the plane map."""
    topology = msgspec.json.decode((ASSETS / "land-110m.json").read_bytes())
    scale, translation = topology["transform"]["scale"], topology["transform"]["translate"]
    arcs = [np.cumsum(arc, axis=0) * scale + translation for arc in topology["arcs"]]
    rings = []
    for polygon in topology["objects"]["land"]["geometries"][0]["arcs"]:
        for indices in polygon:
            ring = np.concatenate([arcs[i] if i >= 0 else arcs[~i][::-1] for i in indices])
            ring[:, 0] = np.unwrap(ring[:, 0], period=360)
            if abs(ring[0, 0] - ring[-1, 0]) > 180:  # Antarctica encloses the pole
                ring = np.concatenate([ring, [[ring[-1, 0], -90], [ring[0, 0], -90]]])
            copies = (ring + np.array([offset, 0]) for offset in (-360, 0, 360))
            rings += [copy for copy in copies if (np.abs(copy[:, 0]) < 180).any()]
    return rings
