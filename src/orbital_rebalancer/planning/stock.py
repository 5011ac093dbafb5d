"""Predicts the tiles that a leader collects from the satellites that it meets."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.cohorts import Cohorts
from orbital_rebalancer.planning.leader_path import STOCK_RATIO, receive_tiles


class StockGrowth(NamedTuple):
    """The stock along a timeline, and after it."""

    counts: FloatArray
    """The tiles[period, class] in the middle of each period."""
    completion_s: float
    """The time to LeaderPath.stock_count, if newly met satellites keep supplying at their rate."""


def predict_stock_growth(
    cohorts: Cohorts, subnets: IntArray, held_counts: IntArray, tile_bits: float
) -> StockGrowth:
    """The stock starts with the tiles of the first leader's subnet, and follows every handover."""
    timeline, path = cohorts.timeline, cohorts.path
    assert path is not None
    bounds_s, scarce_tile_count = timeline.bounds_s, path.stock_count / STOCK_RATIO
    link_bps = float(np.median(timeline.graph.data)) if timeline.graph.nnz else 0.0
    link_tile_counts = np.diff(bounds_s[:2]) * link_bps / tile_bits
    is_peer = subnets == subnets[path.leaders[0]]
    offer_counts = (held_counts * ~is_peer[:, None]).astype(np.float64)
    stocks = [held_counts[is_peer].sum(0, np.float64, keepdims=True)]
    for is_member in cohorts.is_member:
        stock, offered_counts = stocks[-1], offer_counts[is_member].sum(0)
        limits = stock + offered_counts
        stocks.append(receive_tiles(stock, limits, link_tile_counts, scarce_tile_count))
        offer_counts[is_member] *= (1 - (stocks[-1] - stock) / (offered_counts + 1e-9)).clip(0)

    # The first members' tiles run out, so only those of later members show a lasting supply.
    start_s, end_s = cohorts.bounds_s[:2]
    is_first = is_peer | (cohorts.measure_presence(start_s, end_s - start_s) > 1e-9)
    missing_count = (path.stock_count - held_counts[is_first].sum(0)).clip(0).sum()
    supplied_count = (held_counts - offer_counts)[~is_first].sum()
    middles_s = np.add(cohorts.bounds_s[:-1], cohorts.bounds_s[1:]) / 2
    return StockGrowth(
        np.concatenate(stocks)[bounds_s[:-1].searchsorted(middles_s)],
        float(np.ptp(bounds_s) * missing_count / (supplied_count + 1e-9)),
    )
