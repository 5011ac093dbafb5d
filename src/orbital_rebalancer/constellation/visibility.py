"""Which links can exist during one time step, and which of them free terminals take."""

import math
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.constellation.geometry import MEAN_RADIUS_KM, compute_dot_products
from orbital_rebalancer.constellation.neighbors import find_near_pairs

GRAZING_ALTITUDE_KM = 80.0
"""An inter-satellite link must clear the atmosphere by this altitude."""
_SEARCH_NEIGHBOR_COUNT = 40
"""The smallest search radius holds at most about this many satellites."""


@dataclass(frozen=True)
class Frame:
    """The geometry at one instant."""

    positions_km: FloatArray
    """Satellites, then ground stations."""
    zeniths: FloatArray
    """Ground stations only."""


class LinkRule(Protocol):
    """The geometry and rate of one kind of link. A link joins two nodes, first < second."""

    @property
    def setup_s(self) -> float: ...

    @property
    def max_contact_s(self) -> float:
        """The data time after which a link closes, or infinity."""

    @property
    def terminal_counts(self) -> IntArray:
        """Simultaneous links of this kind, per node."""

    @property
    def search_radii_km(self) -> tuple[float, ...]:
        """Ascending radii to pass to find_pairs. Small ones shorten the search in a dense shell."""

    def find_pairs(
        self, frame: Frame, is_free: BoolArray, radius_km: float
    ) -> tuple[IntArray, IntArray]:
        """Return pairs of free nodes within radius_km, including every usable one."""

    def measure_ranges(self, frame: Frame, firsts: IntArray, seconds: IntArray) -> FloatArray:
        """Return the length of each link in kilometres, or infinity if it is not usable."""

    def compute_rates(self, mean_ranges_km: FloatArray) -> FloatArray:
        """Return the rate in bits per second at each mean range."""

    def select_active_links(self, firsts: IntArray, seconds: IntArray) -> BoolArray:
        """Return which of these new links carry data. The others only occupy their terminals."""


@dataclass(frozen=True, kw_only=True)
class InterSatelliteRule:
    """Links limited by range and line of sight, with a rate that is linear in range."""

    setup_s: float
    max_contact_s: float
    terminal_counts: IntArray
    max_range_km: float
    min_rate_bps: float
    max_rate_bps: float

    @property
    def search_radii_km(self) -> tuple[float, ...]:
        # A disk of radius r covers (r / 2R)^2 of a shell of radius R.
        smallest_km = (
            2 * MEAN_RADIUS_KM * math.sqrt(_SEARCH_NEIGHBOR_COUNT / len(self.terminal_counts))
        )
        radii_km = [min(self.max_range_km, 1e6)]
        while radii_km[-1] > smallest_km:
            radii_km.append(radii_km[-1] / 2)
        return (*radii_km[:0:-1], self.max_range_km)

    def find_pairs(
        self, frame: Frame, is_free: BoolArray, radius_km: float
    ) -> tuple[IntArray, IntArray]:
        nodes = np.flatnonzero(is_free & np.isfinite(frame.positions_km[:, 0]))
        firsts, seconds = find_near_pairs(frame.positions_km.take(nodes, 0), radius_km)
        return nodes[firsts], nodes[seconds]

    def measure_ranges(self, frame: Frame, firsts: IntArray, seconds: IntArray) -> FloatArray:
        origins_km = frame.positions_km.take(firsts, 0)
        offsets_km = frame.positions_km.take(seconds, 0) - origins_km
        squared_ranges = compute_dot_products(offsets_km, offsets_km)
        # The point of the segment that is nearest to the Earth's center.
        fractions = -compute_dot_products(origins_km, offsets_km) / np.maximum(squared_ranges, 1e-9)
        nearest_km = origins_km + np.minimum(np.maximum(fractions, 0), 1)[:, None] * offsets_km
        is_usable = (squared_ranges <= self.max_range_km**2) & (
            compute_dot_products(nearest_km, nearest_km)
            >= (MEAN_RADIUS_KM + GRAZING_ALTITUDE_KM) ** 2
        )
        return np.where(is_usable, np.sqrt(squared_ranges), np.inf)

    def compute_rates(self, mean_ranges_km: FloatArray) -> FloatArray:
        # The trapezoidal mean of the range can be up to 0.003% too low where the range is concave.
        fractions = np.minimum(mean_ranges_km * 1.0001 / self.max_range_km, 1)
        return self.max_rate_bps + (self.min_rate_bps - self.max_rate_bps) * fractions

    def select_active_links(self, firsts: IntArray, seconds: IntArray) -> BoolArray:
        return np.ones(len(firsts), bool)


@dataclass(frozen=True, kw_only=True)
class GroundRule:
    """Satellite-to-station links limited by elevation, with a constant rate."""

    terminal_counts: IntArray
    min_elevation_deg: float
    rate_bps: float
    setup_s: float = 0.0
    max_contact_s: float = math.inf
    search_radii_km: tuple[float, ...] = (np.inf,)

    def find_pairs(
        self, frame: Frame, is_free: BoolArray, radius_km: float
    ) -> tuple[IntArray, IntArray]:
        satellite_count = len(is_free) - len(frame.zeniths)
        stations = np.flatnonzero(is_free[satellite_count:])
        (x, y, z), zeniths = frame.positions_km[:satellite_count].T, frame.zeniths[stations]
        heights_km = x * zeniths[:, :1] + y * zeniths[:, 1:2] + z * zeniths[:, 2:]
        # No station is nearer to the Earth's center than the polar radius, 6,357 km.
        min_height_km = 6350.0 if self.min_elevation_deg >= 0 else -np.inf
        rows, satellites = (heights_km > min_height_km).nonzero()
        return satellites, stations[rows] + satellite_count

    def measure_ranges(self, frame: Frame, firsts: IntArray, seconds: IntArray) -> FloatArray:
        offsets_km = frame.positions_km.take(firsts, 0) - frame.positions_km.take(seconds, 0)
        ranges_km = np.sqrt(compute_dot_products(offsets_km, offsets_km))
        zeniths = frame.zeniths.take(seconds - len(frame.positions_km), 0)
        min_heights_km = ranges_km * np.sin(np.radians(self.min_elevation_deg))
        is_usable = compute_dot_products(offsets_km, zeniths) >= min_heights_km
        return np.where(is_usable, ranges_km, np.inf)

    def compute_rates(self, mean_ranges_km: FloatArray) -> FloatArray:
        return np.full(len(mean_ranges_km), self.rate_bps)

    def select_active_links(self, firsts: IntArray, seconds: IntArray) -> BoolArray:
        return np.ones(len(firsts), bool)
