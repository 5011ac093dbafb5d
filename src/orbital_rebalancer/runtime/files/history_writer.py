"""Appending to a host's history file."""

import errno
import os
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import (
    BundleReceived,
    Deleted,
    DiskDamaged,
    FaultApplied,
    HistoryEvent,
    HostStarted,
    HostStopped,
    LoadDebited,
    SegmentRemoved,
    Stepped,
    StepRepeated,
    encode_events,
)

_UNBUFFERED_EVENTS = (
    Deleted,
    SegmentRemoved,
    DiskDamaged,
    LoadDebited,
    BundleReceived,
    StepRepeated,
    Stepped,
)
"""These precede a change of the disk, which outlives the process without any message."""
_DURABLE_EVENTS = (Deleted, DiskDamaged, FaultApplied)
"""These explain absent tiles. If a power loss cut them, the tiles would count as a real fault."""

SYNC_INTERVAL_S = 0.25
SCAN_BLOCK_BYTES = 2**16


def choose_history_path(directory: Path, host_index: int) -> Path:
    """Return a new file's path, which follows the host's others even if the clock was set back."""
    numbers = (
        path.stem.rpartition("-")[2] for path in directory.glob(f"host-{host_index}-*.jsonl")
    )
    last_ns = max(map(int, filter(str.isdecimal, numbers)), default=0)
    return directory / f"host-{host_index}-{max(time.time_ns(), last_ns + 1)}.jsonl"


def get_start_id(path: Path) -> int:
    """Return HostStarted.start_id for a result of choose_history_path."""
    return int(path.stem.rpartition("-")[2])


def truncate_at_holes(directory: Path) -> None:
    """Cut each history file where a power loss kept its size but not its data.

    Host 0 then fetches the rest of its copies again. Events after the hole are kept in a file
    named damaged-OFFSET-NAME.txt, since they may have no other copy.
    """
    for path in directory.glob("host-*"):
        with path.open("rb") as file:
            blocks = iter(partial(file.read, SCAN_BLOCK_BYTES), b"")
            if (block := next((item for item in blocks if b"\0" in item), None)) is None:
                continue
            position = file.seek(file.tell() - len(block) + block.index(b"\0"))
            if tail := file.read().strip(b"\0"):
                publish_file(directory / f"damaged-{position}-{path.name}.txt", [tail])
                sync_path(directory)
        os.truncate(path, position)


def sync_history_forever(directory: Path, commit_events: Callable[[], None] = lambda: None) -> None:
    """Bound what a power loss cuts from the history, in a process of its own."""
    sync_path(directory.parent)
    synced_times_ns: dict[Path, int] = {}
    while True:
        commit_events()
        for path in (*directory.glob("*.jsonl"), directory):
            if (time_ns := path.stat().st_mtime_ns) != synced_times_ns.get(path):
                synced_times_ns[path] = time_ns
                sync_path(path)
        time.sleep(SYNC_INTERVAL_S)


class HistoryWriter:
    """Buffers events, and appends them with one write that other processes cannot split."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._events: list[HistoryEvent] = []

    def record(self, event: HistoryEvent) -> None:
        """Queue event until the next message leaves."""
        if isinstance(event, _UNBUFFERED_EVENTS):
            self.write(event)
        else:
            self._events.append(event)

    def write(self, event: HistoryEvent) -> None:
        """Append event now."""
        self._events.append(event)
        self.flush()
        if isinstance(event, _DURABLE_EVENTS):
            os.fdatasync(self._descriptor)

    def flush(self) -> None:
        """Append the queued events. The leading newline ends a killed writer's partial line."""
        if self._events:
            self._append_lines(b"\n" + encode_events(self._events))
            self._events.clear()

    def _append_lines(self, data: bytes) -> None:
        self._append_all(self._descriptor, data)

    def _append_all(self, descriptor: int, data: bytes) -> None:
        try:
            # After a short write, the next one repeats the cut line, or raises the cause.
            while (byte_count := os.write(descriptor, data)) < len(data):
                if not byte_count:
                    raise OSError(errno.EIO, "A write made no progress")
                data = data[data.rindex(b"\n", 0, byte_count + 1) :]
        except OSError as error:
            raise OSError(error.errno, error.strerror, str(self._path)) from None

    def close(self) -> None:
        """Make the file durable and close it."""
        self.flush()
        os.fsync(self._descriptor)
        os.close(self._descriptor)


@contextmanager
def open_idle_history(
    directory: Path, host_index: int, satellites: range
) -> Iterator[HistoryWriter]:
    """Write the history file of a start of a host that runs none of its satellites."""
    path = choose_history_path(directory, host_index)
    with closing(HistoryWriter(path)) as history:
        first, stop, start_id = satellites.start, satellites.stop, get_start_id(path)
        history.write(HostStarted(FORMAT_VERSION, host_index, first, stop, None, start_id))
        yield history
        history.write(HostStopped())
