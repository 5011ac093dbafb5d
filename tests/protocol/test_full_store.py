"""Which tiles a full store accepts does not depend on the order in which its streams arrive."""

from itertools import permutations

import numpy as np
import pytest

from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.messages import Tag, TileChunk
from orbital_rebalancer.protocol.tile_relay import RelayScope, TileRelay
from orbital_rebalancer.records.arrays import DISPATCH, FRAGMENT_COUNT, HOP, HopKind
from orbital_rebalancer.records.store import Fragments, Reservation
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

TARGET, EPOCH, TILE_BITS = 0, 1, 1e6
SOURCES, STREAM_TILE_COUNT = (1, 2, 3), 4


@pytest.fixture(scope="module")
def job():
    return build_custom_job({"data.skew": "iid"})


def receive_streams(cluster, sources, free_count):
    """Execute one epoch in which each of SOURCES sends its first tiles, and return the receipts."""
    job, executor = cluster.job, cluster.satellites[TARGET]
    hops = np.zeros(len(SOURCES), HOP)
    hops["kind"], hops["source"], hops["transfer"] = HopKind.TILES, SOURCES, range(len(SOURCES))
    hops["end_s"], hops["bits"] = 1.0, STREAM_TILE_COUNT * TILE_BITS
    capacity = job.initial_counts[TARGET].sum() + free_count
    size, tag = job.dataset.spec.record_byte_count, Tag(1, EPOCH, 0)
    reservation = Reservation(EPOCH, 0.0, [], hops, np.zeros(0, DISPATCH))
    scope = RelayScope(TARGET, tag, 0.0, 2.0, TILE_BITS, size, capacity)
    relay = TileRelay(scope, [reservation], [], executor._store.transfer_buffer)
    effects.run_effects(relay.start_streams(), executor.execute_effect)
    for source in sources:
        first = job.initial_ranges[source][0][0]
        bounds = first, first + STREAM_TILE_COUNT
        data = job.archive.render_records(*bounds).ravel()
        fragments = Fragments(source, 0, *(bound * FRAGMENT_COUNT for bound in bounds), data)
        chunk = TileChunk(tag, source, 1.0, EPOCH, SOURCES.index(source), fragments)
        effects.run_effects(relay.receive_chunk(chunk), executor.execute_effect)
    effects.run_effects(relay.sync_buffer(2.0), executor.execute_effect)
    return tuple(executor._store.transfer_buffer.received)


@pytest.mark.parametrize(("free_count", "stream_count"), [(3, 0), (5, 1), (8, 2), (12, 3)])
def test_order_of_arrival_and_a_repetition_change_no_receipt(job, free_count, stream_count):
    results = set()
    for sources in permutations(SOURCES):
        cluster = InProcessCluster(job)
        results.add(receive_streams(cluster, sources, free_count))
        cluster.restart_job()
        results.add(receive_streams(cluster, sources[::-1], free_count))
    assert [len(receipts) for receipts in results] == [stream_count]
