"""Finds, at a job's end, the damage to a host's files that none of its processes has met."""

from collections.abc import Callable
from contextlib import AbstractContextManager, closing, suppress

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.snapshot.manifest import (
    DamagedSnapshotError,
    list_damaged_files,
    read_manifest,
)
from orbital_rebalancer.records.history import FileDamaged, HistoryEvent
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.segment_files import SegmentFiles


def _repair_references(job: Job, directory: RunDirectory, satellite: int) -> list[HistoryEvent]:
    events: list[HistoryEvent] = []
    path, byte_count = (
        directory.get_satellite_directory(satellite),
        job.dataset.spec.record_byte_count,
    )
    if job.has_tile_references and path.exists():
        with closing(DirectoryDisk(path)) as disk, suppress(OSError):
            disk.open_directory()
            files = SegmentFiles(
                disk, satellite, byte_count, events.append, job.archive.render_tiles
            )
            files.initial_ranges = job.initial_ranges[satellite]
            files.repair_references()
    return events


def _list_damaged_user_files(directory: RunDirectory) -> list[str]:
    """The user's code may read these at any time. The next start restores them."""
    with suppress(DamagedSnapshotError):
        manifest = read_manifest(directory)
        if names := dict(manifest.list_files()).keys() - manifest.file_names.values():
            return list(list_damaged_files(directory, manifest, names))
    return []


def repair_host_files(
    job: Job,
    directory: RunDirectory,
    satellites: range,
    open_history: Callable[[], AbstractContextManager[HistoryWriter]],
) -> None:
    """Repair the stores' lost sectors, and record all damage as a fault. No satellite may run."""
    events = [event for index in satellites for event in _repair_references(job, directory, index)]
    for name in _list_damaged_user_files(directory) if satellites else ():
        path = f"{directory.inputs.name}/{name}"
        events.append(FileDamaged(satellites[0], path, f"{path} does not match its hash"))
    if events:
        with open_history() as history:
            for event in events:
                history.record(event)
