"""The joint linear program of all classes, and a first-order approximation of its solution."""

from typing import Any

import numpy as np
from scipy.sparse import block_array, csr_array, eye_array, hstack, kron, vstack

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.routing.network import FlowNetwork
from orbital_rebalancer.planning.routing.primal_dual import LinearProgram, approximate_solution
from orbital_rebalancer.planning.routing.supply_demand import Segments, SupplyAndDemand

PRIMAL_WEIGHT = 0.5
"""Initial ratio of primal to dual step size, in median request counts per median request gain."""
MIN_CLASS_SHARE = 0.1
"""A class with less than this share of the largest flow on an arc gets none, to save transfers."""
BOTTLENECK_SHARE = 0.05


def build_linear_program(
    network: FlowNetwork, supply_demand: SupplyAndDemand, classes: IntArray
) -> LinearProgram:
    """Return the multi-commodity flow problem of the sorted classes.

    The variables are the arc flows class by class, then the requests, then the offers.
    """
    arc_count, link_count = len(network.tails), len(network.links.contact)
    class_count, vertex_count = len(classes), network.vertex_count
    heads, tails = (_build_indicator(ends, vertex_count) for ends in (network.heads, network.tails))

    def build_segment_columns(segments: Segments, vertex_offset: int) -> csr_array:
        rows = np.searchsorted(classes, segments.classes) * vertex_count + segments.satellites
        return _build_indicator(rows + vertex_offset, class_count * vertex_count)

    energy = network.build_energy_matrix()
    may_bind = np.flatnonzero(energy @ network.capacities > network.energy_budgets_wh)
    # In tiles, like the other rows.
    energy_unit_wh = float(energy.data.max(initial=1e-30))
    shared: Any = vstack([eye_array(link_count, arc_count), energy[may_bind] / energy_unit_wh])
    requests, offers = supply_demand
    conservation: list[Any] = [
        kron(eye_array(class_count), heads - tails, format="csr"),
        -build_segment_columns(requests, network.delivery_offset),
        build_segment_columns(offers, 0),
    ]
    costs_s = np.tile(network.costs_s, class_count), -requests.values_s, offers.values_s
    counts = np.tile(network.capacities, class_count), requests.counts, offers.counts
    limits = network.capacities[:link_count], network.energy_budgets_wh[may_bind] / energy_unit_wh
    return LinearProgram(
        costs=np.concatenate(costs_s),
        upper_bounds=np.concatenate(counts, dtype=float),
        matrix=block_array([conservation, [hstack([shared] * class_count), None, None]]).tocsr(),
        limits=np.concatenate([np.zeros(class_count * vertex_count), *limits]),
        equality_count=class_count * vertex_count,
    )


def estimate_flows(
    network: FlowNetwork, supply_demand: SupplyAndDemand, classes: IntArray
) -> tuple[FloatArray, IntArray]:
    """Return nearly optimal flows[class, arc], and the contacts with the highest dual price."""
    shape = (len(classes), len(network.tails))
    requests = supply_demand.requests
    gain_s = max(float(np.median(requests.values_s)), network.hop_cost_s)
    weight = PRIMAL_WEIGHT * float(np.median(requests.counts)) / gain_s
    program = build_linear_program(network, supply_demand, classes)
    solution, duals = approximate_solution(program, weight)
    flows = solution[: shape[0] * shape[1]].reshape(shape).astype(np.float64)
    totals = np.minimum(flows.sum(0), network.capacities)
    flows[flows < MIN_CLASS_SHARE * flows.max(0)] = 0
    flows *= totals / np.maximum(flows.sum(0), 1e-30)
    prices = duals[program.equality_count :][: len(network.links.contact)]
    return flows, network.links.contact[prices > np.quantile(prices, 1 - BOTTLENECK_SHARE)]


def _build_indicator(rows: IntArray, row_count: int) -> csr_array:
    """Return the matrix whose column i has a single 1 in rows[i]."""
    columns = np.arange(len(rows))
    return csr_array((np.ones(len(rows)), (rows, columns)), shape=(row_count, len(rows)))
