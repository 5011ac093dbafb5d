"""How evenly the sampled tiles of each class cover the regions. See journal/coverage.md.

Tiles from one region resemble each other, so they are a cluster sample. Its variance is that of
fewer independent tiles, and the formula is given that smaller count.

The counts do not say which tiles have moved where. A satellite is assumed to hold its own tiles up
to its initial count, and all further ones to be an even mixture of the tiles that others lack.
"""

from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.sparse import csr_array

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.datasets.regions import TileRegions

REGION_COST = 0.2
"""Over the correlation: the inverse of the tile count that one region of many is worth."""
_TINY = 1e-9


class RegionMap:
    """The regions of each satellite's initial tiles."""

    def __init__(self, regions: TileRegions, class_count: int) -> None:
        satellites, classes, indices, counts = np.array(regions.rows).T
        self.region_count = regions.region_count
        self.cost = REGION_COST * regions.correlation
        self.initial_counts = np.zeros((regions.satellite_count, class_count))
        np.add.at(self.initial_counts, (satellites, classes), counts)
        cells, blocks = classes * self.region_count + indices, satellites * class_count + classes
        self._shares = csr_array(
            (counts / self.initial_counts[satellites, classes], (cells, blocks)),
            shape=(class_count * self.region_count, self.initial_counts.size),
        )
        self.fleet_mixes = _normalize_rows(self.sum_by_region(self.initial_counts))
        """shares[class, region] of all tiles. The validation images are assumed to have them."""

    def sum_by_region(self, own_counts: FloatArray) -> FloatArray:
        """Return the counts[class, region] of own_counts[N, C] of the initial tiles."""
        return np.asarray(self._shares @ own_counts.ravel()).reshape(-1, self.region_count)

    def average_regions(self, values: FloatArray) -> FloatArray:
        """Return the mean[N, C] of values[class, region] over each satellite's initial tiles."""
        return np.asarray(self._shares.T @ values.ravel()).reshape(self.initial_counts.shape)

    def split_by_region(self, own_counts: FloatArray) -> FloatArray:
        """Return the counts[N, class, region] of own_counts[N, C] of the initial tiles."""
        shares, counts = self._shares.tocoo(), np.zeros((own_counts.size, self.region_count))
        counts[shares.col, shares.row % self.region_count] = shares.data
        return counts.reshape(*own_counts.shape, -1) * own_counts[..., None]

    def describe_holdings(
        self, held_counts: FloatArray | IntArray, turnover: float = 1
    ) -> "Holdings":
        """turnover is the ratio of the trainers that the model remembers to those of one round."""
        own_counts = np.minimum(held_counts, self.initial_counts)
        moved_mixes = _normalize_rows(self.sum_by_region(self.initial_counts - own_counts))
        # A hypothetical placement may add tiles without taking them from anywhere.
        moved_mixes += self.fleet_mixes * ~moved_mixes.any(1, keepdims=True)
        received_counts = np.asarray(held_counts - own_counts, np.float64)
        return Holdings(self, own_counts, received_counts, moved_mixes, turnover)


def build_region_map(regions: TileRegions, class_count: int) -> RegionMap:
    """Return the map that all predictors of a planner share."""
    return _decode_region_map(msgspec.msgpack.encode(regions), class_count)


@lru_cache(maxsize=1)
def _decode_region_map(regions: bytes, class_count: int) -> RegionMap:
    return RegionMap(msgspec.msgpack.decode(regions, type=TileRegions), class_count)


class Holdings(NamedTuple):
    """The tiles[N, C] that the satellites hold, by origin."""

    region_map: RegionMap
    own_counts: FloatArray
    received_counts: FloatArray
    moved_mixes: FloatArray
    """shares[class, region] of the received tiles."""
    turnover: float

    def measure_errors(self, sample_counts: FloatArray) -> tuple[FloatArray, float]:
        """Return the variances from the sampled regions, each as an inverse count.

        The first is each class's lasting error, which limits the accuracy as few tiles do. The
        second is the round's remainder, which other trainers average out, like gradient noise.
        """
        region_map, totals = self.region_map, sample_counts.sum(0)[:, None] + _TINY
        own_shares = self.own_counts / (self.own_counts + self.received_counts + _TINY)
        own_mixes = region_map.sum_by_region(sample_counts * own_shares) / totals
        own_share = own_mixes.sum(1, keepdims=True)
        own_errors = own_mixes - own_share * region_map.fleet_mixes
        errors = (1 - own_share) * (self.moved_mixes - region_map.fleet_mixes)
        lasting_share = 1 / self.turnover
        errors += lasting_share**0.5 * own_errors
        noise = (1 - lasting_share) * float((own_errors**2).sum()) / len(errors) ** 2
        return region_map.cost * (errors**2).sum(1), region_map.cost * noise


def _normalize_rows(counts: FloatArray) -> FloatArray:
    return np.asarray(counts / (counts.sum(1, keepdims=True) + _TINY))
