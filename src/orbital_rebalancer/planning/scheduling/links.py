"""Contacts as graph edges, and the earliest-arrival search over them."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.arrays import HOP, HopKind

ROUNDING_MARGIN_S = 1e-7
"""Added to every hop so that end_s - start_s >= bits / rate_bps holds in floating point."""


class Links(NamedTuple):
    """Rows of the contact plan as parallel arrays."""

    contact: IntArray
    source: IntArray
    target: IntArray
    start_s: FloatArray
    end_s: FloatArray
    rate_bps: FloatArray

    def select(self, rows: BoolArray | IntArray) -> "Links":
        return Links._make(column[rows] for column in self)

    def compute_durations(self, bits: float | FloatArray) -> FloatArray:
        return bits / self.rate_bps + ROUNDING_MARGIN_S

    def build_hops(
        self, kind: HopKind, start_s: FloatArray, bits: float | FloatArray, has_model: BoolArray
    ) -> RecordArray:
        """Return one HOP row per link."""
        hops = np.zeros(len(self.contact), HOP)
        hops["kind"], hops["has_model"], hops["transfer"], hops["bits"] = kind, has_model, -1, bits
        hops["source"], hops["target"], hops["contact"] = self.source, self.target, self.contact
        hops["start_s"] = start_s
        hops["end_s"] = start_s + bits / self.rate_bps + ROUNDING_MARGIN_S / 2
        return hops


def get_links(
    world: World, start_s: float, end_s: float, failed_links: tuple[tuple[int, int], ...] = ()
) -> Links:
    """Return the contacts that overlap [start_s, end_s], without those of the failed pairs."""
    indices = world.contacts.get_overlapping(start_s, end_s)
    rows = world.contacts.rows.take(indices)
    links = Links(
        indices,
        rows["source"].astype(np.int64),
        rows["target"].astype(np.int64),
        rows["start_s"].copy(),
        rows["end_s"].copy(),
        rows["rate_bps"].copy(),
    )
    if not failed_links:
        return links
    node_count = len(world.node_names)
    first, second = np.array(failed_links).T
    failed_keys = np.concatenate([first * node_count + second, second * node_count + first])
    return links.select(~np.isin(links.source * node_count + links.target, failed_keys))


def search_arrivals(
    root_times_s: FloatArray,
    source: IntArray,
    target: IntArray,
    start_s: FloatArray,
    end_s: FloatArray,
    durations_s: FloatArray,
) -> tuple[FloatArray, IntArray]:
    """Return each node's earliest arrival time and its incoming edge (inf and -1 if none).

    root_times_s is finite at the roots. A message may wait at a node, and crosses an edge within
    [start_s, end_s]. This is Bellman-Ford with one vectorized relaxation per hop count.
    """
    arrivals_s = root_times_s.copy()
    improved = np.isfinite(arrivals_s)
    while len(edges := improved[source].nonzero()[0]):
        candidates_s = np.maximum(arrivals_s[source[edges]], start_s[edges]) + durations_s[edges]
        candidates_s[candidates_s > end_s[edges]] = np.inf
        previous_s = arrivals_s.copy()
        np.minimum.at(arrivals_s, target[edges], candidates_s)
        improved = arrivals_s < previous_s

    candidates_s = np.maximum(arrivals_s[source], start_s) + durations_s
    tight_edges = ((candidates_s == arrivals_s[target]) & (candidates_s <= end_s)).nonzero()[0]
    # Equal rates produce ties. A multiplicative hash spreads the children over the tied parents.
    tie_breakers = (source[tight_edges] * 40503 + 1) * (target[tight_edges] * 9973 + 7) % 65521
    ordered_edges = tight_edges[np.argsort(tie_breakers, kind="stable")]
    reached_nodes, first_positions = np.unique(target[ordered_edges], return_index=True)
    incoming_edges = np.full(len(arrivals_s), -1)
    incoming_edges[reached_nodes] = ordered_edges[first_positions]
    return arrivals_s, incoming_edges
