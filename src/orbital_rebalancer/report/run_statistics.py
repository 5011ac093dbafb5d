"""Statistics of a run that both a figure and a table show."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.report.run_data import RunData
from orbital_rebalancer.results.time_series import decode_links, encode_links


class LinkUsage(NamedTuple):
    """One element per link direction that was open during the run, the busiest first."""

    source: IntArray
    target: IntArray
    is_ground: BoolArray
    open_s: FloatArray
    tiles_s: FloatArray
    models_s: FloatArray
    utilization: FloatArray
    tile_count: IntArray


def compute_link_usage(run: RunData) -> LinkUsage:
    """Sum the open and the scheduled time of each ordered node pair."""
    contacts, totals = run.contacts, run.link_totals
    open_s = np.minimum(contacts["end_s"], run.end_s) - np.maximum(contacts["start_s"], 0)
    contact_keys = encode_links(contacts["source"], contacts["target"])
    used_keys = encode_links(totals.source, totals.target)
    keys = np.union1d(contact_keys, used_keys)  # a damaged file may lack a used link's contacts
    open_s = np.bincount(keys.searchsorted(contact_keys), open_s, len(keys))
    used = keys.searchsorted(used_keys)
    tiles_s, models_s, tile_counts = (
        np.bincount(used, values, len(keys)).astype(values.dtype)
        for values in (totals.tiles_s, totals.models_s, totals.tile_count)
    )
    sources, targets = decode_links(keys)
    is_ground = np.maximum(sources, targets) >= run.satellite_count
    open_s = np.where(open_s > 0, open_s, np.maximum(tiles_s + models_s, 1e-9))
    utilization = (tiles_s + models_s) / open_s
    order = np.argsort(-(tiles_s + models_s), kind="stable")
    columns = sources, targets, is_ground, open_s, tiles_s, models_s, utilization, tile_counts
    return LinkUsage._make(column[order] for column in columns)


def compute_epoch_utilization(run: RunData) -> FloatArray:
    """Return scheduled over open link time as [epoch, category of EpochData.busy_s]."""
    contacts = run.contacts
    is_ground = np.maximum(contacts["source"], contacts["target"]) >= run.satellite_count
    space_s = np.diff(_accumulate_open_time(contacts[~is_ground], run.times_s))
    ground_s = np.diff(_accumulate_open_time(contacts[is_ground], run.times_s))
    busy_s = np.array([epoch.busy_s for epoch in run.epochs]).reshape(-1, 3)
    # A parcel can outlast its epoch. The rest of its time belongs to the following epochs.
    hops = run.parcel_hops
    is_ground = np.maximum(hops["source"], hops["target"]) >= run.satellite_count
    for category, selected_hops in ((1, hops[~is_ground]), (2, hops[is_ground])):
        busy_s[:, category] -= np.diff(_sum_remaining_time(selected_hops, run.times_s))
    open_s: FloatArray = np.maximum(np.stack([space_s, space_s, ground_s], axis=1), 1e-9)
    return np.asarray(busy_s / open_s)


def compute_round_phases(run: RunData) -> FloatArray:
    """Return seconds as [round, field of Phases]. Any time after the last round is one more row."""
    phases_s = np.array([period.phases for period in run.periods])
    starts_round = [True, *(epoch.contributor_count > 0 for epoch in run.epochs)]
    rounds_s = np.add.reduceat(phases_s, np.flatnonzero(starts_round))
    return rounds_s if rounds_s[-1].any() else rounds_s[:-1]


def _sum_remaining_time(hops: RecordArray, times_s: FloatArray) -> FloatArray:
    """Return, at each of times_s, the seconds that remain of the hops that have started."""
    started_s = np.append(0.0, np.cumsum(hops["end_s"] - hops["start_s"]))
    started_counts = hops["start_s"].searchsorted(times_s)
    return np.asarray(started_s[started_counts] - _accumulate_open_time(hops, times_s))


def _accumulate_open_time(contacts: RecordArray, times_s: FloatArray) -> FloatArray:
    """Return the open seconds before each of times_s, summed over contacts."""
    totals_s = np.zeros(len(times_s))
    for column, sign in (("start_s", 1), ("end_s", -1)):
        edges_s = np.sort(contacts[column])
        counts = np.searchsorted(edges_s, times_s)
        totals_s += sign * (counts * times_s - np.append(0.0, edges_s.cumsum())[counts])
    return totals_s
