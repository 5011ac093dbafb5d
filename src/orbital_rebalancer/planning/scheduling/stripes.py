"""Sends the model in stripes through many slow uplinks, and gathers them at one hub satellite."""

from bisect import bisect_left
from collections import defaultdict
from heapq import heapify, heappop, heappush
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.planning.scheduling.control_size import HEADER_BITS
from orbital_rebalancer.planning.scheduling.links import ROUNDING_MARGIN_S, Links, search_arrivals
from orbital_rebalancer.records.arrays import CHUNK_COUNT, HopKind

GATHER_MODEL_COUNT = 8
"""Links of the gathering tree stay open for the time of this many models at the median rate."""

PASS_STRIPE_COUNT = 16
"""Equal stripes of a model that a satellite receives over several passes."""

MAX_PLACEMENT_COUNT = 4
"""Attempts to place the stripes, each without the uplinks that could not reach the last hub."""


class Stripes(NamedTuple):
    """The MODEL hops that bring every stripe to each hub."""

    hops: RecordArray
    bounds: tuple[int, ...]
    arrivals_s: FloatArray
    """Per node. Infinite unless it is a hub."""
    relay_end_s: float = 0.0
    """Other satellites may relay stripes until then."""


def plan_stripes(
    uplinks: Links, crosslinks: Links, model_bits: float, node_count: int, epoch: int
) -> Stripes | None:
    """Return the stripes, or None if uplinks cannot carry the model to one satellite.

    Each link starts when both of its ends have their plans. The hub changes with epoch.
    """
    chunk_bits = model_bits / CHUNK_COUNT
    gather_s = 0.0
    if len(crosslinks.contact):
        hop_s = crosslinks.compute_durations(model_bits) + crosslinks.light_s
        gather_s = GATHER_MODEL_COUNT * float(np.median(hop_s))
    for _ in range(MAX_PLACEMENT_COUNT):
        chunk_counts = _assign_chunks(uplinks, chunk_bits)
        if chunk_counts.sum() < CHUNK_COUNT:
            return None
        used, chunk_counts = uplinks.select(chunk_counts > 0), chunk_counts[chunk_counts > 0]
        bits = chunk_counts * chunk_bits + HEADER_BITS
        hops = used.build_hops(HopKind.MODEL, used.start_s, bits, True)
        hops["transfer"] = np.arange(len(hops))
        end_s = float(hops["end_s"].max())
        mesh = crosslinks.select(
            (crosslinks.start_s <= end_s) & (crosslinks.end_s >= end_s + gather_s)
        )
        graph = coo_array((mesh.rate_bps, (mesh.source, mesh.target)), (node_count, node_count))
        _, components = connected_components(graph, connection="strong")
        is_connected = components == np.bincount(components[used.target], chunk_counts).argmax()
        if not is_connected[used.target].all():
            uplinks = uplinks.select(is_connected[uplinks.target])
            continue
        hub = int(used.target[epoch % len(hops)])
        if gathered := _gather_stripes(hops, used.light_s, mesh, hub, node_count):
            bounds = (0, *chunk_counts.cumsum().tolist())
            arrivals_s = np.where(np.arange(node_count) == hub, gathered[1], np.inf)
            return Stripes(np.concatenate([hops, gathered[0]]), bounds, arrivals_s, gathered[1])
        gather_s *= 4
    return None


def plan_passes(uplinks: Links, model_bits: float, node_count: int) -> Stripes:
    """Make each satellite a hub that receives every stripe on its own uplinks."""
    bits = model_bits / PASS_STRIPE_COUNT + HEADER_BITS
    rows = np.arange(len(uplinks.contact)).repeat(PASS_STRIPE_COUNT)
    uplinks = uplinks.select(rows)
    durations_s = uplinks.compute_durations(bits)
    end_s = uplinks.start_s + durations_s * (np.arange(len(rows)) % PASS_STRIPE_COUNT + 1)
    rows = np.lexsort((end_s, uplinks.target))
    rows = rows[end_s[rows] <= uplinks.end_s[rows]]
    targets = uplinks.target[rows]
    stripes = np.arange(len(rows)) - targets.searchsorted(targets)
    is_complete = np.bincount(targets, minlength=node_count) >= PASS_STRIPE_COUNT
    is_used = is_complete[targets] & (stripes < PASS_STRIPE_COUNT)
    rows, arrivals_s = rows[is_used], np.where(is_complete, 0.0, np.inf)
    hops = uplinks.select(rows).build_hops(HopKind.MODEL, (end_s - durations_s)[rows], bits, True)
    hops["start_s"] = np.maximum(hops["start_s"], uplinks.start_s[rows])
    hops["transfer"] = stripes[is_used]
    np.maximum.at(arrivals_s, hops["target"], (end_s + uplinks.light_s)[rows])
    bounds = range(0, CHUNK_COUNT + 1, CHUNK_COUNT // PASS_STRIPE_COUNT)
    return Stripes(hops, tuple(bounds), arrivals_s)


def _assign_chunks(uplinks: Links, chunk_bits: float) -> IntArray:
    """Return the chunks per uplink with which the last of CHUNK_COUNT chunks ends soonest."""
    first_s = uplinks.start_s + uplinks.compute_durations(HEADER_BITS)
    chunks_per_s = uplinks.rate_bps / chunk_bits

    def count_chunks(time_ns: int) -> IntArray:
        counts = (np.minimum(uplinks.end_s, time_ns / 1e9) - first_s) * chunks_per_s
        return np.asarray(counts.clip(0, CHUNK_COUNT), np.int64)

    end_ns = bisect_left(range(2**58), CHUNK_COUNT, key=lambda time_ns: count_chunks(time_ns).sum())
    return np.asarray(np.diff(np.minimum(count_chunks(end_ns).cumsum(), CHUNK_COUNT), prepend=0))


def _gather_stripes(
    uplink_hops: RecordArray, light_s: FloatArray, mesh: Links, hub: int, node_count: int
) -> tuple[RecordArray, float] | None:
    """Forward each stripe to hub in order of arrival. None if a link closes too early."""
    bits = uplink_hops["bits"]
    always_open = mesh.reverse_time()._replace(
        start_s=np.zeros_like(mesh.start_s), end_s=np.full_like(mesh.end_s, np.inf)
    )
    root_times_s = np.where(np.arange(node_count) == hub, 0.0, np.inf)
    _, tree_links = search_arrivals(root_times_s, always_open, 0.0, float(bits.mean()))
    links = mesh.select(np.isin(mesh.contact, tree_links.contact))
    next_rows = dict(zip(links.source.tolist(), range(len(links.source)), strict=True))
    arrivals_s = (uplink_hops["end_s"] + light_s).tolist()
    queue = list(zip(arrivals_s, range(len(bits)), uplink_hops["target"].tolist(), strict=True))
    heapify(queue)
    busy_until_s: dict[int, float] = defaultdict(float)
    rows, stripes, starts_s = [], [], []
    while queue:
        time_s, stripe, node = heappop(queue)
        if node == hub:
            continue
        row = next_rows[node]
        start_s = max(time_s, links.start_s[row], busy_until_s[row])
        end_s = busy_until_s[row] = start_s + bits[stripe] / links.rate_bps[row] + ROUNDING_MARGIN_S
        if end_s > links.end_s[row]:
            return None
        rows.append(row)
        stripes.append(stripe)
        starts_s.append(start_s)
        heappush(queue, (end_s + links.light_s[row], stripe, int(links.target[row])))
    used = links.select(np.array(rows, np.int64))
    hops = used.build_hops(HopKind.MODEL, np.array(starts_s), bits[stripes], True)
    hops["transfer"] = stripes
    return hops, float(time_s)
