"""The group commit of the debits for a plan, on a host of real processes.

A plan descends dozens of levels of satellites, and a sync at each would take half of a round. So a
satellite writes its debit without a sync, and appends the events of its round to the stage. That is
a file in memory, which outlives any satellite, but no power loss. A commit syncs the gauges, and
then moves the staged events into the history.

Invariant: a debit is durable before an action that depends on it is in the history, reaches the
leader or the launcher, leaves the host, or is synced on a satellite's disk. A power loss therefore
undoes a debit only together with its actions (journal/group-commit.md).
"""

import contextlib
import fcntl
import mmap
import os
from collections.abc import Callable
from itertools import dropwhile
from pathlib import Path

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.base.processes.parallel import open_unnamed_file
from orbital_rebalancer.records.history import HistoryEvent
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter, sync_history_forever
from orbital_rebalancer.storage.disk import DirectoryDisk

_COMMITTED, _MOVE_START = range(2)
"""The end of the committed bytes in the stage, and the history's size before an unfinished move."""
_NO_MOVE = -1


class HistoryStage:
    """Created by the launcher before its forks. They open path, and share offsets."""

    def __init__(self, history_path: Path, gauge_path: Path) -> None:
        self.history_path, self.gauge_path = history_path, gauge_path
        self._file = open_unnamed_file()
        self.path = f"/proc/{os.getpid()}/fd/{self._file.fileno()}"
        self.offsets = memoryview(mmap.mmap(-1, 16)).cast("q")
        """See _COMMITTED and _MOVE_START."""
        self.offsets[_MOVE_START] = _NO_MOVE

    def close(self) -> None:
        self._file.close()


class StagingWriter(HistoryWriter):
    """Writes to the stage while is_staging, and otherwise to the history."""

    def __init__(self, stage: HistoryStage) -> None:
        super().__init__(stage.history_path)
        self._stage, self._offsets = stage, stage.offsets
        self._stage_descriptor = os.open(stage.path, os.O_RDWR | os.O_APPEND)
        self._gauge_descriptor = os.open(stage.gauge_path, os.O_RDWR | os.O_CREAT, 0o644)
        self._own_count = self._measure_stage()
        """The stage's bytes that this satellite depends on, also from an earlier process."""
        self._is_name_durable = self._has_unstaged_debit = self.is_staging = False

    def _measure_stage(self) -> int:
        return os.lseek(self._stage_descriptor, 0, os.SEEK_END)

    def add_debit(self) -> None:
        """Call this after writing the gauge without a sync."""
        assert self.is_staging, "only a commit syncs the gauge"
        self._has_unstaged_debit = True

    def add_dependencies(self) -> None:
        """Have commit_own_events cover all that is staged now, such as a tile's transmission."""
        self._own_count = self._measure_stage()

    def flush(self) -> None:
        super().flush()
        if self._has_unstaged_debit:  # It has no event, and a commit skips an unchanged stage.
            self._append_lines(b"\n")

    def write(self, event: HistoryEvent) -> None:
        if self.is_staging:
            self.stop_staging()
        super().write(event)

    def _append_lines(self, data: bytes) -> None:
        if self.is_staging:
            self._append_all(self._stage_descriptor, data)
            self._own_count, self._has_unstaged_debit = self._measure_stage(), False
        else:
            self._commit_until(self._own_count)  # A satellite's events keep their order.
            super()._append_lines(data)

    def commit_own_events(self) -> None:
        """Make this satellite's debits durable, and record its events."""
        if self.is_staging:
            self.flush()
        self._commit_until(self._own_count)

    def stop_staging(self) -> None:
        """Commit for all satellites, since any of them may have contributed to the next action."""
        self.flush()
        self._commit_until(self._measure_stage())
        self.is_staging = False

    def _commit_until(self, byte_count: int) -> None:
        if self._offsets[_COMMITTED] >= byte_count:
            return
        byte_count = self._measure_stage()  # The debits of these events precede the sync.
        self._sync_gauges()
        fcntl.lockf(self._stage_descriptor, fcntl.LOCK_EX)
        try:
            if (first := self._offsets[_COMMITTED]) < byte_count:
                self._move_events(first, byte_count)
        finally:
            fcntl.lockf(self._stage_descriptor, fcntl.LOCK_UN)

    def _sync_gauges(self) -> None:
        os.fdatasync(self._gauge_descriptor)
        if not self._is_name_durable:
            sync_path(self._stage.gauge_path.parent)
            self._is_name_durable = True

    def _move_events(self, first: int, stop: int) -> None:
        offsets, offset = self._offsets, first - first % mmap.PAGESIZE
        with mmap.mmap(self._stage_descriptor, stop - offset, offset=offset) as pages:
            end = max(pages.rfind(b"\n") + 1, first - offset)  # Another writer may be in a line.
            lines = pages[first - offset : end]
            if offsets[_MOVE_START] == _NO_MOVE:
                offsets[_MOVE_START] = os.lseek(self._descriptor, 0, os.SEEK_END)
            else:
                lines = self._drop_moved_lines(lines)
            super()._append_lines(b"\n" + lines)
            offsets[_COMMITTED] = offset + end
            offsets[_MOVE_START] = _NO_MOVE
            with contextlib.suppress(OSError):  # It only frees the memory.
                pages.madvise(mmap.MADV_REMOVE, 0, end - end % mmap.PAGESIZE)

    def _drop_moved_lines(self, lines: bytes) -> bytes:
        """After the kill of a writer within a move. A repeated event would be a second action."""
        with self._stage.history_path.open("rb") as file:
            file.seek(self._offsets[_MOVE_START])
            moved = {b"", *file.read().splitlines()}
        return b"".join(line + b"\n" for line in dropwhile(moved.__contains__, lines.splitlines()))

    def close(self) -> None:
        os.close(self._stage_descriptor)
        os.close(self._gauge_descriptor)
        super().close()


def commit_history_forever(stage: HistoryStage) -> None:
    """Bound how long an event stays in the stage, in a process of its own."""
    sync_history_forever(stage.history_path.parent, StagingWriter(stage).stop_staging)


class CommittingDisk(DirectoryDisk):
    """Calls commit_debits before each sync of a file."""

    def __init__(
        self,
        directory: Path,
        report_error: Callable[[str, OSError], None],
        commit_debits: Callable[[], None],
    ) -> None:
        super().__init__(directory, report_error)
        self._commit_debits = commit_debits

    def sync_file(self, name: str) -> None:
        self._commit_debits()
        super().sync_file(name)
