"""One thread would wait for two syncs of each satellite and round, so the engine batches them.

Only the gauges and the client states wait for a batch. Invariant: they are durable before the log
or a satellite's parts change, which are the only commit points. A power loss can therefore undo
them only for the open epoch, which `resume` executes again (journal/bugs/power-loss.md).
"""

import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.store import CLIENT_STATE_PREFIX, PART_PREFIX
from orbital_rebalancer.runtime.processes.process_limits import MIN_OPEN_FILE_COUNT
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.sqlite_log import SqliteLog

SYNC_THREAD_COUNT = 8
"""Concurrent syncs share the file system's commits. More threads gain nothing."""


def _sync_paths(paths: list[Path]) -> None:
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # Its satellite finds that the file is gone.
            sync_path(path)


class SyncBatch:
    """The files that have been written since the last batch."""

    def __init__(self) -> None:
        self._paths: set[Path] = set()

    def add_path(self, path: Path) -> None:
        self._paths.add(path)

    def sync_files(self) -> None:
        paths = list(self._paths)
        if len(paths) <= 2:
            _sync_paths(paths)
        else:
            shares = [paths[index::SYNC_THREAD_COUNT] for index in range(SYNC_THREAD_COUNT)]
            with ThreadPoolExecutor(SYNC_THREAD_COUNT) as executor:
                list(executor.map(_sync_paths, filter(None, shares)))
        self._paths.clear()


class BatchingDisk(DirectoryDisk):
    MAX_OPEN_FILE_COUNT = MIN_OPEN_FILE_COUNT
    """All satellites share one process's limit."""

    def __init__(
        self, directory: Path, report_error: Callable[[str, OSError], None], batch: SyncBatch
    ) -> None:
        super().__init__(directory, report_error)
        self._batch = batch

    def append(self, name: str, data: bytes | memoryview) -> None:
        if name.startswith(PART_PREFIX):
            self._batch.sync_files()
        super().append(name, data)

    def rename(self, name: str, new_name: str) -> None:
        if name.startswith(CLIENT_STATE_PREFIX):  # The batch would sync the next file of that name.
            super().sync_file(name)
        super().rename(name, new_name)

    def sync_file(self, name: str) -> None:
        if name.startswith(CLIENT_STATE_PREFIX):
            self._batch.add_path(self._path / name)
        else:
            super().sync_file(name)


class BatchingLog(SqliteLog):
    """Also syncs the history, which the launcher of real processes does periodically."""

    def __init__(self, path: Path, history_path: Path, batch: SyncBatch) -> None:
        super().__init__(path)
        self._history_path, self._batch = history_path, batch

    def append(self, term: int, index: int, payload: bytes) -> None:
        self._batch.add_path(self._history_path)
        self._batch.sync_files()
        super().append(term, index, payload)
