"""Finds the tiles that their owners have lost while the job was stopped.

A release of their other copies rests on a report from before the stop, and must not be executed.
"""

import tempfile
from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, Ranges
from orbital_rebalancer.base.checksums import ChecksumError, strip_checksum
from orbital_rebalancer.base.ranges import intersect_ranges, merge_ranges, subtract_ranges
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.checker.tiles.inventory import start_verification
from orbital_rebalancer.checker.tiles.stores import DirectoryFiles, StoreFormat, verify_store
from orbital_rebalancer.checker.tiles.tile_set import TileSet
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.retention import find_new_owners, list_intervals
from orbital_rebalancer.records.chain import ChainEntry, ChainResolver
from orbital_rebalancer.records.facts import Fact
from orbital_rebalancer.records.log import (
    Commit,
    Continuation,
    Finish,
    Genesis,
    Lease,
    Plan,
    Succession,
)
from orbital_rebalancer.records.log_fold import LogFold
from orbital_rebalancer.results.fault_history import read_injected_faults, read_undamaged_tiles
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.hosts.cluster import wait_for_result
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS


class ReleaseReplay(LogFold):
    """Follows the ground's chain. A leader in orbit releases only the copies that it records."""

    def __init__(self) -> None:
        self._resolver, self._plans = ChainResolver(), list[Plan]()
        self.committed: CommittedState | None = None
        self.report_times_s: FloatArray = np.empty(0)
        """Per satellite, the start of the last epoch in which it reported all its losses."""
        self.has_finished = False

    def add_entry(self, entry: ChainEntry, payload: bytes) -> None:
        if not isinstance(entry.record, Fact):
            self.has_finished = isinstance(entry.record, Finish | Continuation)
        for record, _ in self._resolver.add_entry(entry):
            if isinstance(record, Genesis):
                self.committed = CommittedState.from_genesis(record)
                self.report_times_s = np.zeros(len(self.committed.silent))
            elif isinstance(record, Plan):
                self._plans.append(record)
            elif self.committed and isinstance(record, Commit):
                self.report_times_s[record.find_complete_reports()] = self.committed.time_s
                self.committed = self.committed.apply_commit(self._plans[0], record)
                self._plans = []
            elif self.committed and isinstance(record, Lease | Succession):
                self.committed = self.committed.apply_change_of_leader(record)


def _get_store_format(job: Job) -> StoreFormat:
    return StoreFormat(job.dataset.spec.record_byte_count, job.has_tile_references)


def list_intact_tiles(job: Job, satellite: int, directory: Path) -> Ranges:
    """Return the intact tiles of satellite's store in directory, without changing it."""
    pieces, _ = verify_store(
        DirectoryFiles(directory),
        job.initial_ranges[satellite],
        job.class_offsets,
        _get_store_format(job),
        None,
    )
    return merge_ranges(piece[:2] for piece in pieces)


def _read_intact_tiles(log: StoppedLog, satellite: int, default: Ranges) -> Ranges:
    """Return what the last scheduled disk fault left intact, or default without such a record."""
    path = log.directory.get_intact_tiles_path(satellite)
    try:
        return msgspec.json.decode(strip_checksum(path.read_bytes()), type=Ranges)
    except (FileNotFoundError, ChecksumError, msgspec.DecodeError):
        return default


def _list_copied_tiles(log: StoppedLog, replay: ReleaseReplay) -> dict[int, Ranges]:
    """Return, by owner on this host, the tiles that have a second copy and are not missing."""
    if replay.committed is None:
        return {}
    ownership, retained = replay.committed.ownership, replay.committed.retained
    owners = set(np.flatnonzero(find_new_owners(ownership, retained)).tolist())
    # An unfinished job meets its scheduled faults exactly as it would without the stop.
    damaged_owners: set[int] = set()
    for fault in () if replay.has_finished else read_injected_faults(log.directory):
        if fault.kind in DISK_FAULT_KINDS and fault.kind != "full_disk":
            damaged_owners |= {
                node for node in fault.targets if replay.report_times_s[node] <= fault.time_s
            }
    copies = merge_ranges(map(tuple, retained[:, :2].tolist()))
    # A Recovered event omits the intact tiles that only the next plan indexes again.
    verifiable = {
        owner: intersect_ranges(
            copies, merge_ranges(tiles + _read_intact_tiles(log, owner, copies))
        )
        for owner, tiles in read_undamaged_tiles(log.directory, damaged_owners).items()
    }
    return {
        owner: intersect_ranges(
            verifiable.get(owner, copies),
            list_intervals(ownership, (ownership.owners == owner) & ~ownership.is_missing),
        )
        for owner in owners.intersection(log.satellites)
    }


def _list_absent_tiles(job: Job, log: StoppedLog, expected: dict[int, Ranges]) -> Ranges:
    selections = [TileSet(expected.get(owner, [])) for owner in range(len(job.initial_counts))]
    with start_verification(
        log.directory, log.satellites, job.role_config.genesis, _get_store_format(job), selections
    ) as await_inventory:
        stores = await_inventory().stores
    return merge_ranges(
        bounds
        for owner, ranges in expected.items()
        for bounds in subtract_ranges(ranges, merge_ranges(piece[:2] for piece in stores[owner]))
    )


@enter_stage("Verifying the tiles whose other copies may be released")
def find_stale_releases(job: Job, log: StoppedLog) -> Ranges:
    """Return the tiles with a second copy that their owners on this host no longer hold intact."""
    if job.scenario.ground.archive:
        return []
    with tempfile.TemporaryDirectory() as name:  # the results of child processes may be long
        expected_path, absent_path = Path(name, "expected"), Path(name, "absent")

        def write_expected(replay: ReleaseReplay) -> None:
            expected_path.write_bytes(msgspec.json.encode(_list_copied_tiles(log, replay)))

        def write_absent() -> None:
            absent_path.write_bytes(msgspec.json.encode(_list_absent_tiles(job, log, expected)))

        write_expected(ReleaseReplay())  # this host may have no log to inspect
        log.inspect_fold(ReleaseReplay, write_expected)
        expected = msgspec.json.decode(expected_path.read_bytes(), type=dict[int, Ranges])
        if not expected:
            return []
        settings = job.scenario.cluster
        timeouts_s = (settings.failure_timeout_s, settings.stall_timeout_s)
        wait_for_result(Task("the store verification", write_absent, *timeouts_s))
        return msgspec.json.decode(absent_path.read_bytes(), type=Ranges)
