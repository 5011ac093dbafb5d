"""What a scheduled full_disk leaves in a store does not depend on the order of its chunks."""

import contextlib
from itertools import permutations
from types import SimpleNamespace

import pytest

from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.runtime.satellite_process import SatelliteProcess
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.tile_store import TileStore

FULL_FROM_S = 2.5
CHUNKS = [(1.0, (0, 4)), (2.0, (10, 14)), (3.0, (20, 24))]


@pytest.mark.parametrize("sync_s", [2.2, 4.0], ids=["synced", "journal is refused"])
def test_store_keeps_exactly_the_chunks_that_precede_the_fault(tmp_path, sync_s):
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
                SimpleNamespace(), store, process, 0, 1, False
            ).execute_effect
            for time_s, bounds in chunks:
                records = job.archive.render_records(*bounds)
                execute(effects.StageTiles(1, bounds[0], records, time_s, 100))
            execute(effects.SyncTiles(sync_s, None))
            execute(effects.ReconcileStore([(0, 100)], 1))
            assert store.held == [(0, 4), (10, 14)]
