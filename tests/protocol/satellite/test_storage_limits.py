"""What a full store or a full disk keeps does not depend on the order of arrival."""

import contextlib
from itertools import permutations
from types import SimpleNamespace

import numpy as np
import pytest

from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.messages import Tag, TileChunk
from orbital_rebalancer.protocol.satellite.tile_relay import RelayScope, TileRelay
from orbital_rebalancer.records.arrays import DISPATCH, FRAGMENT_COUNT, HOP, HopKind
from orbital_rebalancer.records.store import Fragments, Reservation
from orbital_rebalancer.runtime.processes.satellite_process import SatelliteProcess
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.tile_store import TileStore

TARGET, EPOCH, TILE_BITS = 0, 1, 1e6
SOURCES, STREAM_TILE_COUNT = (1, 2, 3), 4
FULL_FROM_S = 2.5
CHUNKS = [(1.0, (0, 4)), (2.0, (10, 14)), (3.0, (20, 24))]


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


@pytest.mark.simulated
@pytest.mark.parametrize(("free_count", "stream_count"), [(3, 0), (5, 1), (8, 2), (12, 3)])
def test_order_of_arrival_and_a_repetition_change_no_receipt(job, free_count, stream_count):
    results = set()
    for sources in permutations(SOURCES):
        cluster = InProcessCluster(job)
        results.add(receive_streams(cluster, sources, free_count))
        cluster.restart_job()
        results.add(receive_streams(cluster, sources[::-1], free_count))
    assert [len(receipts) for receipts in results] == [stream_count]


@pytest.mark.parametrize("sync_s", [2.2, 4.0], ids=["synced", "journal is refused"])
def test_store_keeps_exactly_the_chunks_that_precede_the_fault(tmp_path, sync_s):
    """What a scheduled full_disk leaves in a store does not depend on the order of its chunks."""
    job = build_custom_job({"data.skew": "iid"})
    fault = Fault(FULL_FROM_S, "full_disk", (0,), False, 10.0)
    for index, chunks in enumerate(permutations(CHUNKS)):
        with contextlib.closing(DirectoryDisk(tmp_path / str(index))) as disk:
            store = TileStore(disk, 0, job.dataset.spec.record_byte_count, lambda event: None)
            store.recover([], must_verify=True)
            process = SimpleNamespace(
                _gate=FaultGate([fault], 0, 1), _disk=disk, read_contacts=None
            )
            process.admit_effect = SatelliteProcess.admit_effect.__get__(process)
            execute = SatelliteExecutor(
                SimpleNamespace(satellite=0), store, process, 1, False
            ).execute_effect
            for time_s, bounds in chunks:
                records = job.archive.render_records(*bounds)
                execute(effects.StageTiles(1, bounds[0], records, time_s, 100))
            execute(effects.SyncTiles(sync_s, None))
            execute(effects.ReconcileStore([(0, 100)], 1))
            assert store.held == [(0, 4), (10, 14)]
