"""Contacts as graph edges, and the earliest-arrival search over them."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.arrays import CHUNK_COUNT, HOP, LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.schedule import MAX_REPORTED_RATE_COUNT, MeasuredRate, PlannerInput

TIME_STEP_S = 2.0**-20
"""Hops start and end at multiples of this, which halves their size in the log."""
ROUNDING_MARGIN_S = 8 * TIME_STEP_S
"""Added to every hop so that end_s - start_s >= bits / rate_bps holds after that rounding."""

LOOPBACK_RATE_BPS = 1e20

PACE_QUANTILE = 0.25
"""The search assumes that a stream runs no faster than this quantile of the relays' rates."""

SLOW_LINK_RATIO = 4.0
"""A typical rate does not describe the links that are over this many times as fast."""

UNSEEN_QUANTILE = 0.01
"""Of the measured factors. An unmeasured crosslink is planned with it."""
MIN_ASSUMED_RATIO = 0.2
"""To the median factor. Allowing for a lower one would cost more than a lost round."""
MEASUREMENT_AGE_S = 2.0
"""Reports leave about this long before their commit."""


class Links(NamedTuple):
    """Rows of the contact plan as parallel arrays."""

    contact: IntArray
    source: IntArray
    target: IntArray
    start_s: FloatArray
    end_s: FloatArray
    rate_bps: FloatArray
    light_s: FloatArray

    def select(self, rows: BoolArray | IntArray) -> "Links":
        indices = rows.nonzero()[0] if rows.dtype == bool else rows
        return Links._make(column[indices] for column in self)

    def is_crosslink(self, satellite_count: int) -> BoolArray:
        return np.asarray(np.maximum(self.source, self.target) < satellite_count)

    def compute_durations(self, bits: float | FloatArray) -> FloatArray:
        return bits / self.rate_bps + ROUNDING_MARGIN_S

    def reverse_time(self) -> "Links":
        """Return the links backwards in negated time, as their receivers see them."""
        return self._replace(
            source=self.target,
            target=self.source,
            start_s=-self.end_s - self.light_s,
            end_s=-self.start_s - self.light_s,
        )

    def delay_until(self, ready_s: FloatArray) -> "Links":
        """Return the links from the time at which both ends are ready, without the empty ones."""
        start_s = np.maximum(np.maximum(ready_s[self.source], ready_s[self.target]), self.start_s)
        return self._replace(start_s=start_s).select(start_s < self.end_s)

    def build_hops(
        self,
        kind: HopKind,
        start_s: FloatArray,
        bits: float | FloatArray,
        has_model: bool | BoolArray,
        end_s: FloatArray | None = None,
    ) -> RecordArray:
        """Return one HOP row per link. Without end_s, each runs at its link's rate."""
        hops = np.zeros(len(self.contact), HOP)
        hops["kind"], hops["has_model"], hops["transfer"], hops["bits"] = kind, has_model, -1, bits
        hops["source"], hops["target"], hops["contact"] = self.source, self.target, self.contact
        if end_s is None:
            end_s = start_s + bits / self.rate_bps + ROUNDING_MARGIN_S / 2
        hops["start_s"] = np.ceil(start_s / TIME_STEP_S) * TIME_STEP_S
        hops["end_s"] = round_time_down(np.minimum(end_s, self.end_s))
        return hops


def round_time_down(times_s: FloatArray) -> FloatArray:
    """Return the largest multiples of TIME_STEP_S that do not exceed times_s."""
    return np.floor(times_s / TIME_STEP_S) * TIME_STEP_S


def _find_factors(links: Links, slow_rates: tuple[MeasuredRate, ...]) -> FloatArray:
    firsts, seconds, factors = map(np.array, zip(*sorted(slow_rates), strict=True))
    slow_keys = firsts << 32 | seconds
    keys = np.minimum(links.source, links.target) << 32 | np.maximum(links.source, links.target)
    rows = slow_keys.searchsorted(keys).clip(max=len(slow_keys) - 1)
    return np.where(slow_keys[rows] == keys, factors[rows], 1.0)


def get_links(
    world: World,
    start_s: float,
    end_s: float,
    failed_links: tuple[tuple[int, int], ...] = (),
    slow_rates: tuple[MeasuredRate, ...] = (),
) -> Links:
    """Return the contacts that overlap [start_s, end_s] at their measured rates.

    Those of the failed pairs are left out.
    """
    indices = world.contacts.get_overlapping(start_s, end_s)
    rows = world.contacts.rows.take(indices)
    nodes = (rows[name].astype(np.int64) for name in Links._fields[1:3])
    links = Links._make([indices, *nodes, *(rows[name].copy() for name in Links._fields[3:])])
    if slow_rates:
        links.rate_bps[:] *= _find_factors(links, slow_rates)
    if not failed_links:
        return links
    node_count = len(world.node_names)
    first, second = np.array(failed_links).T
    failed_keys = np.concatenate([first * node_count + second, second * node_count + first])
    return links.select(~np.isin(links.source * node_count + links.target, failed_keys))


@lru_cache(maxsize=1)
def get_first_uplink_rates(world: World) -> FloatArray:
    """Return the rate_bps of the first uplinks. It is empty only if the world has none."""
    if world.contacts.is_computed:
        return np.full(len(world.node_names) - world.satellite_count, world.uplink_rate_bps)
    for end_s in 10.0, 1e3, 1e4, np.inf:
        links = get_links(world, 0.0, end_s)
        if len(rates_bps := links.rate_bps[links.source >= world.satellite_count]):
            break
    return rates_bps


def _discount_unmeasured_links(links: Links, snapshot: PlannerInput) -> None:
    """If slow links are common, assume that one which no report has seen is slow too.

    A hop that is planned too fast loses its whole subtree (journal/true-rates.md).
    """
    factors, count = _find_factors(links, snapshot.slow_rates), len(snapshot.silent)
    ends = [node for rate in snapshot.slow_rates for node in {*rate[:2]} if node < count]
    is_unknown = snapshot.silent | (np.bincount(ends, minlength=count) >= MAX_REPORTED_RATE_COUNT)
    is_unknown = np.append(is_unknown, True)
    is_unknown[list(snapshot.unconfirmed)] = True
    is_unseen = is_unknown[links.source.clip(max=count)] & is_unknown[links.target.clip(max=count)]
    is_unseen |= links.start_s > snapshot.time_s - MEASUREMENT_AGE_S
    is_unseen &= factors == 1
    is_crosslink = links.is_crosslink(count)
    if len(seen := factors[is_crosslink & ~is_unseen]):
        seen = seen[seen >= MIN_ASSUMED_RATIO * np.median(seen)]
        assumed = np.quantile(seen, UNSEEN_QUANTILE, method="higher")
        links.rate_bps[is_crosslink & is_unseen] *= assumed
    for station, peer, factor in snapshot.slow_rates:
        if station == peer >= count:
            links.rate_bps[is_unseen & (np.maximum(links.source, links.target) == station)] *= (
                factor
            )


def get_leader_links(world: World, snapshot: PlannerInput, start_s: float, end_s: float) -> Links:
    """Return the links in [start_s, end_s] that an epoch led by snapshot.leader may use.

    A leading satellite replaces the ground links with a loopback to node satellite_count.
    """
    links = get_links(world, start_s, end_s, snapshot.failed_links, snapshot.slow_rates)
    if snapshot.slow_rates:
        _discount_unmeasured_links(links, snapshot)
    if snapshot.leader is None:
        return links
    ends = np.array([world.satellite_count, snapshot.leader])
    values = start_s, end_s, LOOPBACK_RATE_BPS, 0.0
    loopback = np.full(2, LOOPBACK_CONTACT), ends, ends[::-1], *(np.full(2, x) for x in values)
    links = links.select(links.is_crosslink(world.satellite_count))
    return Links._make(map(np.concatenate, zip(links, loopback, strict=True)))


def search_arrivals(
    root_times_s: FloatArray, links: Links, tensor_bits: float, control_bits: float | FloatArray
) -> tuple[FloatArray, Links]:
    """Return a bound on each node's earliest arrival (inf if none), and the links of that tree.

    root_times_s is finite at the roots. A message may wait at a node, and a relay forwards the
    tensor chunk by chunk.
    """
    is_relayed = np.isinf(root_times_s)[links.source]
    rates_bps = np.sort(np.append(links.rate_bps[is_relayed], np.inf))
    paces_bps = np.full(len(root_times_s), rates_bps[int(PACE_QUANTILE * (len(rates_bps) - 1))])
    best = _search_tree(root_times_s, links, tensor_bits, control_bits, paces_bps)
    # A slow pace delays every label, and so excludes nodes that fast links reach in time.
    is_fast = links.rate_bps > SLOW_LINK_RATIO * paces_bps[0]
    if tensor_bits and (is_fast & is_relayed).any() and np.isinf(best[0][links.target]).any():
        np.maximum.at(paces_bps, links.target[is_fast], links.rate_bps[is_fast])
        other = _search_tree(root_times_s, links, tensor_bits, control_bits, paces_bps)
        return max(best, other, key=lambda tree: len(tree[1].contact))
    return best


def _search_tree(
    root_times_s: FloatArray,
    links: Links,
    tensor_bits: float,
    control_bits: float | FloatArray,
    paces_bps: FloatArray,
) -> tuple[FloatArray, Links]:
    """Run Bellman-Ford with one relaxation per hop count. The bounds hold for any paces_bps[node].

    One label stands for two times: the last chunk arrives by the label, and the first by
    tensor_bits / paces_bps before it.
    """
    source, target = links.source, links.target
    improved, overlaps_s = np.isfinite(root_times_s), tensor_bits / paces_bps
    leads_s = np.where(improved[source], 0.0, overlaps_s[source])
    durations_s = links.compute_durations(tensor_bits + control_bits)
    lags_s = links.compute_durations(tensor_bits / CHUNK_COUNT + control_bits)
    arrivals_s = root_times_s.copy()

    def relax_edges(edges: IntArray | slice) -> FloatArray:
        labels_s, lag_s = arrivals_s[source[edges]], lags_s[edges]
        start_s = np.maximum(labels_s - leads_s[edges], links.start_s[edges])
        end_s = np.maximum(start_s + durations_s[edges], labels_s + lag_s)
        end_s[end_s > links.end_s[edges]] = np.inf
        end_s = np.maximum(end_s, start_s + lag_s + overlaps_s[target[edges]])
        return np.asarray(end_s + links.light_s[edges])

    while len(edges := improved[source].nonzero()[0]):
        previous_s = arrivals_s.copy()
        np.minimum.at(arrivals_s, target[edges], relax_edges(edges))
        improved = arrivals_s < previous_s
    candidates_s = relax_edges(slice(None))
    tight_edges = ((candidates_s == arrivals_s[target]) & (candidates_s < np.inf)).nonzero()[0]
    # Equal rates produce ties. A multiplicative hash spreads the children over the tied parents.
    tie_breakers = (source[tight_edges] * 40503 + 1) * (target[tight_edges] * 9973 + 7) % 65521
    ordered_edges = tight_edges[np.argsort(tie_breakers, kind="stable")]
    _, first_positions = np.unique(target[ordered_edges], return_index=True)
    return arrivals_s, links.select(ordered_edges[first_positions])


def label_components(
    world: World, start_s: float, excluded: BoolArray | None = None, max_end_s: float = np.inf
) -> IntArray:
    """Return equal labels for the satellites that the crosslinks of the next orbit connect."""
    count, end_s = world.satellite_count, start_s + float(world.energy.period_s.max())
    links = get_links(world, start_s, min(end_s, max_end_s, world.contacts.end_s))
    links = links.select(np.maximum(links.source, links.target) < count)
    if excluded is not None:
        links = links.select(~excluded[links.source] & ~excluded[links.target])
    graph = csr_array((links.rate_bps, (links.source, links.target)), shape=(count, count))
    return np.asarray(connected_components(graph, directed=False)[1], np.int64)


def get_ground_rate(world: World, configured_bps: float, is_uplink: bool) -> float:
    """Return the median rate of a contact table's uplinks or downlinks, or else configured_bps."""
    if world.contacts.is_computed:
        return configured_bps
    rows = world.contacts.rows
    rates_bps = rows["rate_bps"][rows["source" if is_uplink else "target"] >= world.satellite_count]
    return float(np.median(rates_bps)) if len(rates_bps) else configured_bps
