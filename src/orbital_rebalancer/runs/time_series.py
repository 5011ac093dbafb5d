"""Each satellite's and each link's values in one epoch, as columns."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.records.arrays import CONTRIBUTION, HopKind
from orbital_rebalancer.runs.log_reader import LoggedEpoch


class SatelliteColumns(NamedTuple):
    """One element per satellite. Levels and holdings are those at the epoch's commit."""

    satellite: IntArray
    battery_wh: FloatArray
    min_battery_wh: FloatArray
    held_tile_count: IntArray
    sent_tile_count: IntArray
    received_tile_count: IntArray
    """Includes the tiles that the ground restored."""
    sample_count: IntArray
    """Of the satellite's contribution to the epoch's model, or 0."""
    is_silent: BoolArray


class LinkColumns(NamedTuple):
    """One element per link direction with a scheduled hop. Times and bits are as scheduled."""

    source: IntArray
    target: IntArray
    tile_count: IntArray
    """Tiles that crossed the link and were handed off in this epoch."""
    tiles_s: FloatArray
    models_s: FloatArray
    """Models, updates, plans and reports."""
    tile_bits: FloatArray
    model_bits: FloatArray


def compute_satellite_columns(epoch: LoggedEpoch) -> SatelliteColumns:
    commit, transfers = epoch.commit, epoch.plans[0].schedule.transfers
    satellite_count, delivered_counts = len(commit.levels_wh), _count_delivered_tiles(epoch)
    contributions = commit.model.contributions if commit.model else np.empty(0, CONTRIBUTION)
    return SatelliteColumns(
        np.arange(satellite_count),
        commit.levels_wh,
        commit.min_levels_wh,
        epoch.committed.ownership.counts[0].sum(axis=1),
        _sum_counts(transfers["source"], delivered_counts, satellite_count),
        _sum_counts(transfers["target"], delivered_counts, satellite_count),
        _sum_counts(contributions["satellite"], contributions["sample_count"], satellite_count),
        commit.silent,
    )


def compute_link_columns(epoch: LoggedEpoch) -> LinkColumns:
    hops = np.concatenate([plan.schedule.hops for plan in epoch.plans])
    is_tiles, durations_s = hops["kind"] == HopKind.TILES, hops["end_s"] - hops["start_s"]
    tile_counts = np.zeros(len(hops), np.int64)
    tile_counts[is_tiles] = _count_delivered_tiles(epoch)[hops["transfer"][is_tiles]]
    by_hop = LinkColumns(
        hops["source"],
        hops["target"],
        tile_counts,
        durations_s * is_tiles,
        durations_s * ~is_tiles,
        hops["bits"] * is_tiles,
        hops["bits"] * ~is_tiles,
    )
    return sum_link_columns([by_hop])


def sum_link_columns(parts: list[LinkColumns]) -> LinkColumns:
    """Add the elements that have the same source and target, and order them by those."""
    sources, targets, *values = map(np.concatenate, zip(*parts, strict=True))
    keys, indices = np.unique(encode_links(sources, targets), return_inverse=True)
    sums = (np.bincount(indices, column, len(keys)).astype(column.dtype) for column in values)
    return LinkColumns(*decode_links(keys), *sums)


def encode_links(sources: IntArray, targets: IntArray) -> IntArray:
    """Return one integer per ordered node pair."""
    return sources.astype(np.int64) << 32 | targets


def decode_links(keys: IntArray) -> tuple[IntArray, IntArray]:
    """Return the sources and targets of encode_links."""
    return keys >> 32, keys & 2**32 - 1


def _count_delivered_tiles(epoch: LoggedEpoch) -> IntArray:
    """Return the handed-off tiles of each of the epoch's transfers."""
    handoffs, transfers = epoch.commit.handoffs, epoch.plans[0].schedule.transfers
    return _sum_counts(handoffs["transfer"], handoffs["stop"] - handoffs["first"], len(transfers))


def _sum_counts(indices: RecordArray, counts: RecordArray, size: int) -> IntArray:
    return np.bincount(indices, counts, size)[:size].astype(np.int64)
