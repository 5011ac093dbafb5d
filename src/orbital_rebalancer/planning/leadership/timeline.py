"""The connected components and link rates of the coming contacts, in equal time slots."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.records.schedule import PlannerInput

OUTAGE_S = 120.0
"""A leader that has moved on no longer probes a suspect, which would cut its ring for ever."""


class Timeline(NamedTuple):
    """A slot has the contacts that are open at its midpoint. Arrays are [slot, satellite]."""

    bounds_s: FloatArray
    """Slot k lasts from bounds_s[k] to bounds_s[k + 1]."""
    labels: IntArray
    """Equal for satellites that inter-satellite links connect. No two slots share a label."""
    uplink_bps: FloatArray
    downlink_bps: FloatArray
    mesh_bps: FloatArray
    """Summed over the satellite's links from stations, to stations and from satellites."""
    graph: csr_array
    """The inter-satellite rates, as [target, source] with the vertex slot * N + satellite."""
    edges: tuple[IntArray, IntArray]
    rates_bps: FloatArray
    light_s: FloatArray
    """Per inter-satellite contact and slot: its target and source vertex, rate and light time."""

    def sum_components(self, values: FloatArray) -> FloatArray:
        """Return, for each slot and satellite, the sum of values over its component."""
        return np.asarray(np.bincount(self.labels.ravel(), values.ravel())[self.labels], float)

    def compute_ground_rates(self) -> FloatArray:
        """Return the uplink rate of each satellite's component, or 0 if that has no downlink."""
        has_downlink = self.sum_components(self.downlink_bps) > 0
        return np.asarray(self.sum_components(self.uplink_bps) * has_downlink)


def build_timeline(
    world: World, snapshot: PlannerInput, span_s: float, slot_count: int, is_lasting: bool = False
) -> Timeline:
    """Cover span_s from the snapshot on.

    A leader in orbit expects its suspects and failed links to be back after OUTAGE_S. With
    is_lasting, and on the ground, suspects never come back and failed links are ignored.
    """
    count, start_s = world.satellite_count, snapshot.time_s
    bounds_s = np.linspace(start_s, min(start_s + span_s, world.contacts.end_s), slot_count + 1)
    links = get_links(world, start_s, float(bounds_s[-1]), slow_rates=snapshot.slow_rates)
    is_silent = np.pad(snapshot.silent, (0, len(world.node_names) - count))
    is_down = is_silent[links.source] | is_silent[links.target]
    if is_lasting or snapshot.leader is None:
        links = links.select(~is_down)
    elif is_down.any() or snapshot.failed_links:
        working = get_links(world, start_s, float(bounds_s[-1]), snapshot.failed_links)
        is_down |= ~np.isin(links.contact, working.contact)
        links = links._replace(start_s=np.maximum(links.start_s, is_down * (start_s + OUTAGE_S)))
        links = links.select(links.start_s < links.end_s)
    firsts, stops = ((bounds_s[:-1] + bounds_s[1:]) / 2).searchsorted([links.start_s, links.end_s])
    rows = np.repeat(np.arange(len(firsts)), stops - firsts)
    offsets = count * (np.arange(len(rows)) + (stops - (stops - firsts).cumsum())[rows])
    sources, targets, rates_bps = links.source[rows], links.target[rows], links.rate_bps[rows]
    is_mesh, size = np.maximum(sources, targets) < count, slot_count * count
    edges = (offsets + targets)[is_mesh], (offsets + sources)[is_mesh]
    graph = csr_array((rates_bps[is_mesh], edges), shape=(size, size))
    uplink_bps, downlink_bps, mesh_bps = (
        np.bincount((offsets + ends)[mask], rates_bps[mask], size).astype(float).reshape(-1, count)
        for ends, mask in (
            (targets, ~is_mesh & (targets < count)),
            (sources, ~is_mesh & (sources < count)),
            (targets, is_mesh),
        )
    )
    labels = connected_components(graph, directed=False)[1].astype(np.int64).reshape(-1, count)
    columns = edges, rates_bps[is_mesh], links.light_s[rows[is_mesh]]
    return Timeline(bounds_s, labels, uplink_bps, downlink_bps, mesh_bps, graph, *columns)
