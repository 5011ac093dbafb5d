"""Reads a run's input files as the release that started it did."""

from contextlib import AbstractContextManager, suppress

import msgspec

from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.records.history import EVENT_DECODER, HostStarted
from orbital_rebalancer.records.run_directory import RunDirectory


def select_stored_readers(directory: RunDirectory) -> AbstractContextManager[None]:
    """Inside the block, inputs give the nodes, tiles and splits that the run has used so far."""
    has_started = any(directory.history.glob("host-*.jsonl"))
    return select_readers(has_started_before_format_4(directory), has_started)


def has_started_before_format_4(directory: RunDirectory) -> bool:
    """Only the history shows that on every host, and after a migration."""
    for path in directory.history.glob("host-*.jsonl"):
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError), path.open("rb") as file:
            event = EVENT_DECODER.decode(next(filter(bytes.strip, file), b""))
            if isinstance(event, HostStarted) and event.format_version < 4:
                return True
    return False
