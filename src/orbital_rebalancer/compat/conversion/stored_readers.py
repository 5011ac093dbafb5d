"""Reads a run's input files as the release that started it did."""

from contextlib import AbstractContextManager, suppress

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.compat.reading.history_formats import read_history_format
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.records.run_directory import RunDirectory


def select_stored_readers(directory: RunDirectory) -> AbstractContextManager[None]:
    """Inside the block, inputs give the nodes, tiles and splits that the run has used so far."""
    return select_readers(read_first_format_version(directory))


def read_first_format_version(directory: RunDirectory) -> int | None:
    """Return None before the first start. An upgrade changes neither source of the version."""
    versions: list[int | None] = [*map(read_history_format, directory.history.glob("host-*.jsonl"))]
    if directory.scenario.exists():  # A refused launcher leaves only its run.json.
        with suppress(InputError, OSError):
            versions.append(read_identity(directory).joined_format_version)
    return min(filter(None, versions), default=None)
