"""Verifies the files of the ground's tiles once a job has finished, on host 0."""

from collections.abc import Callable

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import merge_ranges, subtract_ranges
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.records.ground import rebuild_tile_file
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.storage.tensor_store import TensorStore


def _read_final_state(reader: LogReader) -> CommittedState | None:
    """Return the state after the last commit, if the ground may own tiles."""
    final = None
    for epoch in () if reader.scenario.ground.tiles_per_s is None else reader.read_epochs():
        final = epoch.committed
    return final


def _list_lost_tiles(
    reader: LogReader, rebuild_file: Callable[[str, Ranges], bool] = lambda *_: False
) -> Ranges:
    """Return the ground's tiles that no intact file has. A tile may have arrived several times."""
    if (final := _read_final_state(reader)) is None:
        return []
    ownership, store = final.ownership, TensorStore(reader.directory.tensors)
    stored = merge_ranges(
        bounds
        for name, ranges in final.get_ground_tiles().items()
        if store.read_file(name) is not None or rebuild_file(name, ranges)
        for bounds in ranges
    )
    owned = list_intervals(ownership, ownership.owners == ownership.satellite_count)
    return subtract_ranges(owned, stored)


def restore_ground_files(job: Job, directory: RunDirectory) -> Ranges:
    """Rebuild lost files of the ground's tiles from the archive. Return the ids that stay lost."""

    def rebuild_file(name: str, ranges: Ranges) -> bool:
        has_archive = job.scenario.ground.archive
        if data := has_archive and rebuild_tile_file(name, ranges, job.archive.render_records):
            TensorStore(directory.tensors).write_files({name: data})
        return bool(data)

    return _list_lost_tiles(LogReader(directory), rebuild_file)


def has_outdated_ground_inventory(log: StoppedLog) -> bool:
    """Return whether a finished run can regain tiles of the ground, or misstates the lost ones."""
    if log.scenario.ground.tiles_per_s is None:
        return False
    lost = _list_lost_tiles(reader := LogReader(log.directory))
    has_source = log.host_count > 1 or log.scenario.ground.archive
    return lost != reader.facts.lost_ground_tiles or (bool(lost) and has_source)
