"""The link rules of links.pattern = "rings"."""

from dataclasses import dataclass

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.constellation.geometry import compute_dot_products
from orbital_rebalancer.constellation.orbits import Orbits
from orbital_rebalancer.constellation.visibility import Frame, InterSatelliteRule


@dataclass(frozen=True, kw_only=True)
class InPlaneRule(InterSatelliteRule):
    """Links between satellites that follow each other in an orbital plane."""

    neighbor_pairs: IntArray
    """[pair, (first, second)]."""

    @property
    def search_radii_km(self) -> tuple[float, ...]:
        return (self.max_range_km,)

    def find_pairs(
        self, frame: Frame, is_free: BoolArray, radius_km: float
    ) -> tuple[IntArray, IntArray]:
        firsts, seconds = self.neighbor_pairs[is_free[self.neighbor_pairs].all(axis=1)].T
        return firsts, seconds


@dataclass(frozen=True, kw_only=True)
class CrossPlaneRule(InterSatelliteRule):
    """Links to the nearest free terminal. A random share of those between planes carries data."""

    plane_indices: IntArray
    share: float
    rng: np.random.Generator

    def select_active_links(self, firsts: IntArray, seconds: IntArray) -> BoolArray:
        is_active: BoolArray = self.plane_indices[firsts] != self.plane_indices[seconds]
        return is_active & (self.rng.random(len(firsts)) < self.share)


def find_plane_neighbors(orbits: Orbits) -> IntArray:
    """Return [pair, (first < second)] of the satellites that are adjacent in a plane at time 0."""
    positions_km, later_positions_km = orbits.compute_tracks(np.array([0.0, 60.0])).swapaxes(0, 1)
    pairs = []
    for plane in np.unique(orbits.plane_indices):
        members = np.flatnonzero(orbits.plane_indices == plane)
        radial = positions_km[members[0]]
        normal = np.cross(radial, later_positions_km[members[0]])
        along_track = np.cross(normal / np.linalg.norm(normal), radial)
        phases = np.arctan2(
            compute_dot_products(positions_km[members], along_track),
            compute_dot_products(positions_km[members], radial),
        )
        ring = members[phases.argsort(kind="stable")]
        pairs.append(np.column_stack((ring, np.roll(ring, 1))))
    unique_pairs = np.unique(np.sort(np.concatenate(pairs), axis=1), axis=0)
    return np.asarray(unique_pairs[unique_pairs[:, 0] != unique_pairs[:, 1]])
