"""Verifies the files of the ground's tiles once a job has finished, on host 0."""

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.ground import rebuild_tile_file
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.storage.tensor_store import TensorStore


def _find_lost_files(reader: LogReader) -> dict[str, Ranges]:
    """Return by name the tile ids of the ground's files that are absent or damaged."""
    if reader.scenario.ground.tiles_per_s is None:
        return {}
    final, store = None, TensorStore(reader.directory.tensors)
    for epoch in reader.read_epochs():
        final = epoch.committed
    files = final.get_ground_tiles() if final else {}
    return {name: ranges for name, ranges in files.items() if store.read_file(name) is None}


def restore_ground_files(job: Job, directory: RunDirectory) -> Ranges:
    """Rebuild lost files of the ground's tiles from the archive. Return the ids that stay lost."""
    lost: Ranges = []
    for name, ranges in _find_lost_files(LogReader(directory)).items():
        has_archive = job.scenario.ground.archive
        if has_archive and (data := rebuild_tile_file(name, ranges, job.archive.render_records)):
            TensorStore(directory.tensors).write_files({name: data})
        else:
            lost += ranges
    return merge_ranges(lost)


def has_outdated_ground_inventory(log: StoppedLog) -> bool:
    """Return whether a finished run can regain tiles of the ground, or misstates the lost ones."""
    if log.scenario.ground.tiles_per_s is None:
        return False
    files = _find_lost_files(reader := LogReader(log.directory))
    lost = merge_ranges(bounds for ranges in files.values() for bounds in ranges)
    has_source = log.host_count > 1 or log.scenario.ground.archive
    return lost != reader.facts.lost_ground_tiles or (bool(lost) and has_source)
