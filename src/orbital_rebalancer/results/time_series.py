"""Each satellite's and each link's values in one epoch, as columns."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.records.arrays import CONTRIBUTION, LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.account.tile_account import compute_tile_flows
from orbital_rebalancer.results.batteries import BatterySeries
from orbital_rebalancer.results.fault_history import read_parcel_hops
from orbital_rebalancer.results.log_reader import LoggedEpoch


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
    """Of the satellite's contribution to the epoch's round, or 0."""
    is_silent: BoolArray


class LinkColumns(NamedTuple):
    """One element per link direction with a hop or a handoff. Times and bits are as scheduled."""

    source: IntArray
    target: IntArray
    tile_count: IntArray
    """Tiles that crossed the link and were handed off in this epoch."""
    tiles_s: FloatArray
    models_s: FloatArray
    """Models, updates, plans, reports and parcels."""
    tile_bits: FloatArray
    model_bits: FloatArray


def compute_satellite_columns(epoch: LoggedEpoch, batteries: BatterySeries) -> SatelliteColumns:
    commit, satellite_count = epoch.commit, len(epoch.commit.levels_wh)
    outcome, flows = commit.get_round(), compute_tile_flows(epoch)
    contributions = outcome.contributions if outcome else np.empty(0, CONTRIBUTION)
    return SatelliteColumns(
        np.arange(satellite_count),
        *batteries.compute_levels(commit),
        epoch.committed.ownership.counts[0].sum(axis=1),
        flows.sent_tile_count,
        flows.received_tile_count + flows.restored_tile_count,
        _sum_counts(contributions["satellite"], contributions["sample_count"], satellite_count),
        commit.silent,
    )


class LinkSeries:
    """Computes the link columns of a run's epochs, which must be passed in order."""

    def __init__(self, directory: RunDirectory) -> None:
        self.parcel_hops = self._remaining_hops = read_parcel_hops(directory)
        self._running_hops = self.parcel_hops[:0]
        """The counted hops that end after the last epoch so far."""

    def compute_columns(self, epoch: LoggedEpoch) -> LinkColumns:
        """A parcel counts for the first epoch that ends after it has started."""
        planned_hops = (plan.schedule.hops for plan in epoch.plans)
        hops = np.concatenate([self._take_parcel_hops(epoch.commit.time_s), *planned_hops])
        running_hops = np.concatenate([self._running_hops, hops])
        self._running_hops = running_hops[running_hops["end_s"] > epoch.commit.time_s]
        return sum_link_columns([_build_hop_columns(hops), *_list_delivery_columns(epoch)])

    def compute_last_columns(self, end_s: float) -> LinkColumns:
        """Return what the epochs' columns need, to sum to the traffic up to end_s.

        That is the parcels that start after the last epoch, less the part of any hop after end_s.
        """
        parcel_hops = self._take_parcel_hops(end_s)
        hops = np.concatenate([self._running_hops, parcel_hops])
        hops = hops[hops["end_s"] > np.maximum(hops["start_s"], end_s)]
        hops = hops[hops["contact"] != LOOPBACK_CONTACT]
        shares = ((hops["end_s"] - end_s) / (hops["end_s"] - hops["start_s"])).clip(max=1.0)
        later = _build_hop_columns(hops)
        later = LinkColumns._make([*later[:3], *(-shares * column for column in later[3:])])
        return sum_link_columns([_build_hop_columns(parcel_hops), later])

    def _take_parcel_hops(self, end_s: float) -> RecordArray:
        count = self._remaining_hops["start_s"].searchsorted(end_s)
        parcel_hops, self._remaining_hops = np.split(self._remaining_hops, [count])
        return parcel_hops


def _build_hop_columns(hops: RecordArray) -> LinkColumns:
    hops = hops[hops["contact"] != LOOPBACK_CONTACT]
    is_tiles, durations_s = hops["kind"] == HopKind.TILES, hops["end_s"] - hops["start_s"]
    return LinkColumns(
        hops["source"],
        hops["target"],
        np.zeros(len(hops), np.int64),
        durations_s * is_tiles,
        durations_s * ~is_tiles,
        hops["bits"] * is_tiles,
        hops["bits"] * ~is_tiles,
    )


def _list_delivery_columns(epoch: LoggedEpoch) -> list[LinkColumns]:
    parts = []
    for plan, counts in epoch.deliveries:
        hops = plan.schedule.select_tile_hops()
        zeros = np.zeros((4, len(hops)))
        parts.append(LinkColumns(hops["source"], hops["target"], counts[hops["transfer"]], *zeros))
    return parts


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


def _sum_counts(indices: RecordArray, counts: RecordArray, size: int) -> IntArray:
    return np.bincount(indices, counts, size)[:size].astype(np.int64)
