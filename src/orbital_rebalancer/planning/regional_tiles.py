"""Carried tiles from many regions, if the images of the regions differ.

A few tiles of each class and region teach more than many from one region. The leader's path
therefore counts its carried tiles by class and region, and a satellite gives only what they lack of
its region. journal/coverage.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.prediction.coverage import RegionMap

CELL_TILE_RATIO = 1.2
"""The carried tiles of one class and region, over the independent tiles that they are worth."""
VALUE_RATIO = 4.0
"""A path values such tiles this much more than tiles by class, since a job stalls without them."""
MOBILITY_RATIO = 3.0
"""A path assumes its links this much faster, since new regions replace the tiles left behind."""
MAX_CELL_COUNT = 1_000_000
"""Of satellites x classes x regions. A larger fleet counts carried tiles by class only."""


class RegionalTiles(NamedTuple):
    """What a path search needs to count carried tiles by cell, which is a class in a region."""

    region_map: RegionMap
    held_counts: FloatArray
    """tiles[satellite, cell]. The cells of a class are adjacent."""
    fleet_mixes: FloatArray
    """shares[class, region] of all tiles."""

    @property
    def cell_tile_count(self) -> float:
        """The tiles of each cell that should travel with the leader."""
        return CELL_TILE_RATIO / self.region_map.cost

    def sum_classes(self, cell_counts: FloatArray) -> FloatArray:
        return np.asarray(np.einsum("ncr->nc", cell_counts.reshape(-1, *self.fleet_mixes.shape)))

    def count_effective_tiles(self, cell_counts: FloatArray) -> FloatArray:
        """Return the independent tiles[n, class] that cell_counts[n, cell] are worth."""
        counts = cell_counts.clip(max=self.cell_tile_count).reshape(-1, *self.fleet_mixes.shape)
        totals = np.einsum("ncr->nc", counts)
        errors = counts / (totals[..., None] + 1e-9) - self.fleet_mixes
        distances = np.einsum("ncr,ncr->nc", errors, errors)
        return np.asarray(totals / (1 + self.region_map.cost * distances * totals))


def build_regional_tiles(
    region_map: RegionMap | None, held_counts: IntArray
) -> RegionalTiles | None:
    """Return the cells of the classes that are held, or None to count by class."""
    if region_map is None or held_counts.size * region_map.region_count > MAX_CELL_COUNT:
        return None
    holdings, is_held = region_map.describe_holdings(held_counts), held_counts.any(0)
    counts = region_map.split_by_region(holdings.own_counts)
    counts += holdings.received_counts[..., None] * holdings.moved_mixes
    cell_counts = counts[:, is_held].reshape(len(counts), -1)
    return RegionalTiles(region_map, cell_counts, region_map.fleet_mixes[is_held])


def limit_offers(
    region_map: RegionMap | None,
    held_counts: IntArray,
    members: IntArray,
    carried_tile_count: float,
) -> IntArray:
    """Return the tiles[N, C] of members that may join the carried tiles, or move on with them."""
    if region_map is None:
        return held_counts
    holdings = region_map.describe_holdings(held_counts)
    carried_tile_counts = holdings.received_counts[members].sum(0)[:, None] * holdings.moved_mixes
    missing_counts = (carried_tile_count * region_map.fleet_mixes - carried_tile_counts).clip(0)
    member_counts = np.zeros_like(holdings.own_counts)
    member_counts[members] = holdings.own_counts[members]
    # The members that hold a cell each give the same share of their tiles.
    shares = (missing_counts / (region_map.sum_by_region(member_counts) + 1e-9)).clip(max=1)
    offer_counts = holdings.received_counts + member_counts * region_map.average_regions(shares)
    return np.asarray(np.rint(offer_counts), np.int64)
