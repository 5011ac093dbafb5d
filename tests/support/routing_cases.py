"""Router inputs for tests, and a check of the router's output with plain loops."""

from collections import defaultdict
from itertools import pairwise

import numpy as np

from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, HOP, HopKind

TILE_BYTES = 12.5e6
"""One tile takes 0.1 s at 1 Gbps, and 6 J at each end."""
TILE_WH = 6 / 3600


def compute_hop_cost(satellite_count):
    return 0.1 * TUNING.min_link_price / satellite_count


def build_state(held_counts, start_s=0.0, end_s=20.0, **changes):
    held_counts = np.asarray(held_counts, np.int64)
    count = len(held_counts)
    fields = {
        "start_s": start_s,
        "end_s": end_s,
        "window_start_s": np.full(count, start_s),
        "window_end_s": np.full(count, end_s),
        "reserved_hops": np.empty(0, HOP),
        "held_counts": held_counts,
        "missing_counts": np.zeros_like(held_counts),
        "free_tile_counts": np.full(count, 10**6),
        "energy_budgets_wh": np.full(count, 1e3),
        "failed_links": (),
    }
    arrays = {key: np.array(value) for key, value in changes.items() if isinstance(value, list)}
    return RoutingState(**(fields | changes | arrays))


def build_priced_demand(request_counts, gains_s, offer_counts, losses_s=0.0):
    """Return a demand with the given [satellite, class, segment] arrays."""
    requests, offers = np.array(request_counts), np.array(offer_counts)
    return Demand(
        request_counts=requests,
        request_gains_s=np.broadcast_to(np.array(gains_s, float), requests.shape),
        offer_counts=offers,
        offer_losses_s=np.broadcast_to(np.array(losses_s, float), offers.shape),
    )


def route_demand(router, demand, state):
    return router.pack(router.solve(demand, state, state.start_s, state.end_s), state)


def apply_transfers(held_counts, transfers):
    counts = np.array(held_counts)
    for source, target, class_index, tile_count in transfers.tolist():
        counts[target, class_index] += tile_count
        if source < len(counts):
            counts[source, class_index] -= tile_count
    return counts


def validate_packing(world, state, packed, tile_bytes=TILE_BYTES):
    satellite_count, hops = world.satellite_count, packed.hops
    intervals, spent_wh = defaultdict(list), np.zeros(satellite_count)
    failed = {frozenset(pair) for pair in state.failed_links}
    for hop in hops:
        source, target, start_s, end_s = hop[["source", "target", "start_s", "end_s"]].tolist()
        contact = world.contacts.rows[hop["contact"]]
        assert (hop["kind"], contact["source"], contact["target"]) == (
            HopKind.TILES,
            source,
            target,
        )
        assert max(contact["start_s"], state.start_s) <= start_s
        assert end_s <= contact["end_s"]
        assert end_s - start_s >= hop["bits"] / contact["rate_bps"]
        assert frozenset((source, target)) not in failed
        for node, powers_w in (source, world.energy.transmit_w), (target, world.energy.receive_w):
            if node < satellite_count:
                assert state.window_start_s[node] <= start_s < end_s
                assert min(end_s, state.end_s) <= state.window_end_s[node]
                spent_wh[node] += (end_s - start_s) * powers_w[node] / 3600
    assert (spent_wh <= state.energy_budgets_wh).all()
    for hop in (*hops, *state.reserved_hops):
        intervals[hop["source"], hop["target"]].append((hop["start_s"], hop["end_s"]))
    for pair_intervals in intervals.values():
        assert all(first[1] <= second[0] for first, second in pairwise(sorted(pair_intervals)))

    assert (np.diff(hops["transfer"]) >= 0).all()
    sent, received, restored = np.zeros((3, *state.held_counts.shape), np.int64)
    for index, (source, target, class_index, tile_count) in enumerate(packed.transfers.tolist()):
        route = hops[hops["transfer"] == index]
        nodes = [source, *route["target"].tolist()]
        assert tile_count > 0
        assert (route["source"].tolist(), nodes[-1]) == (nodes[:-1], target)
        assert len(set(nodes)) == len(nodes)
        assert max(nodes[1:]) < satellite_count
        size = packed.spans["stop"][index] / FRAGMENT_COUNT
        assert size == tile_count or 0 < size < tile_count == 1
        np.testing.assert_allclose(route["bits"], 8 * tile_bytes * size)
        for first, second in pairwise(route):
            rates_bps = world.contacts.rows["rate_bps"][[first["contact"], second["contact"]]]
            fragment_s = 8 * tile_bytes / FRAGMENT_COUNT / rates_bps.min()
            assert second["start_s"] >= first["start_s"] + fragment_s
            assert second["end_s"] >= first["end_s"] + fragment_s
        if source < satellite_count:
            sent[source, class_index] += tile_count
            received[target, class_index] += tile_count
        else:
            restored[target, class_index] += tile_count
    assert (sent <= state.held_counts).all()
    assert (received.sum(1) <= state.free_tile_counts).all()
    assert (restored <= state.missing_counts).all()
