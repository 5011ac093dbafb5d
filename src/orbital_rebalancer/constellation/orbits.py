"""The interface of an orbit source, and the Walker delta pattern."""

from dataclasses import dataclass, replace
from typing import Protocol

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.geometry import GRAVITATIONAL_PARAMETER_KM3_S2, MEAN_RADIUS_KM


class Orbits(Protocol):
    """Satellite positions in kilometres (TEME) as a function of mission time."""

    @property
    def names(self) -> tuple[str, ...]: ...

    @property
    def start_day(self) -> float:
        """Mission time 0, in days since J2000.0."""

    @property
    def period_s(self) -> FloatArray: ...

    @property
    def plane_indices(self) -> IntArray: ...

    def compute_tracks(self, times_s: FloatArray) -> FloatArray:
        """Return every satellite's position at every time, as [satellite, time, 3]."""

    def compute_positions(self, satellites: IntArray, times_s: FloatArray) -> FloatArray:
        """Return the position of satellites[i] at times_s[i]. satellites is ascending."""

    def select(self, satellites: IntArray) -> "Orbits":
        """Return the orbits of a subset."""


@dataclass(frozen=True)
class WalkerOrbits:
    """Unperturbed circular orbits of one radius."""

    names: tuple[str, ...]
    start_day: float
    plane_indices: IntArray
    angular_rate_rad_s: float
    initial_positions_km: FloatArray
    quarter_positions_km: FloatArray
    """Positions a quarter of a period after time 0."""

    @property
    def period_s(self) -> FloatArray:
        return np.full(len(self.names), 2 * np.pi / self.angular_rate_rad_s)

    def compute_tracks(self, times_s: FloatArray) -> FloatArray:
        return self._rotate_vectors(
            self.initial_positions_km[:, None], self.quarter_positions_km[:, None], times_s
        )

    def compute_positions(self, satellites: IntArray, times_s: FloatArray) -> FloatArray:
        return self._rotate_vectors(
            self.initial_positions_km[satellites], self.quarter_positions_km[satellites], times_s
        )

    def select(self, satellites: IntArray) -> "WalkerOrbits":
        return replace(
            self,
            names=tuple(self.names[index] for index in satellites),
            plane_indices=self.plane_indices[satellites],
            initial_positions_km=self.initial_positions_km[satellites],
            quarter_positions_km=self.quarter_positions_km[satellites],
        )

    def _rotate_vectors(
        self, initial: FloatArray, quarter: FloatArray, times_s: FloatArray
    ) -> FloatArray:
        angles = self.angular_rate_rad_s * times_s[:, None]
        return initial * np.cos(angles) + quarter * np.sin(angles)


def build_walker_orbits(
    *,
    plane_count: int,
    satellites_per_plane: int,
    altitude_km: float,
    inclination_deg: float,
    phasing: int,
    phase_deg: float,
    start_day: float,
) -> WalkerOrbits:
    """Return a Walker delta pattern, named sat0, sat1, ... plane by plane.

    At time 0, sat0 is phase_deg past its ascending node, which is at right ascension 0.
    """
    satellite_count = plane_count * satellites_per_plane
    planes, slots = np.divmod(np.arange(satellite_count), satellites_per_plane)
    node = 2 * np.pi * planes / plane_count
    phase = 2 * np.pi * (slots / satellites_per_plane + phasing * planes / satellite_count)[:, None]
    phase += np.radians(phase_deg)
    inclination = np.full(satellite_count, np.radians(inclination_deg))
    radius_km = MEAN_RADIUS_KM + altitude_km
    tilt = np.cos(inclination)
    node_km = radius_km * np.stack([np.cos(node), np.sin(node), np.zeros(satellite_count)], -1)
    apex_km = radius_km * np.stack(
        [-np.sin(node) * tilt, np.cos(node) * tilt, np.sin(inclination)], -1
    )
    return WalkerOrbits(
        names=tuple(f"sat{index}" for index in range(satellite_count)),
        start_day=start_day,
        plane_indices=planes,
        angular_rate_rad_s=float(np.sqrt(GRAVITATIONAL_PARAMETER_KM3_S2 / radius_km**3)),
        initial_positions_km=node_km * np.cos(phase) + apex_km * np.sin(phase),
        quarter_positions_km=apex_km * np.cos(phase) - node_km * np.sin(phase),
    )
