"""Reads a run's input files as the release that started it did."""

from contextlib import AbstractContextManager, suppress

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import EVENT_DECODER, HostStarted
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.identity import read_identity


def select_stored_readers(
    directory: RunDirectory, joined_format_version: int | None = None
) -> AbstractContextManager[None]:
    """Inside the block, inputs give the nodes, tiles and splits that the run has used so far.

    joined_format_version stands for that of run.json in a directory that is still empty.
    """
    return select_readers(joined_format_version or read_first_format_version(directory))


def has_started_before_format_4(directory: RunDirectory) -> bool:
    return read_first_format_version(directory) in (1, 2, 3)


def read_first_format_version(directory: RunDirectory) -> int | None:
    """Return None before the first start. A migration changes neither source of the version."""
    versions = []
    if directory.scenario.exists():  # A refused launcher leaves only its run.json.
        with suppress(InputError, OSError):
            versions.append(read_identity(directory).joined_format_version)
    for path in directory.history.glob("host-*.jsonl"):
        versions.append(FORMAT_VERSION)  # also for a file whose first event is damaged
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError), path.open("rb") as file:
            event = EVENT_DECODER.decode(next(filter(bytes.strip, file), b""))
            if isinstance(event, HostStarted):
                versions.append(event.format_version)
    return min(filter(None, versions), default=None)
