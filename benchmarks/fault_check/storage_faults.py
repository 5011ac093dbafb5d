"""The fault check's read outages, bad sectors and truncated journals."""

import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import psutil

from orbital_rebalancer.records.arrays import HopKind

from .commands import build_startup_environment
from .files import get_row_size, identify_records, read_records
from .job import Job, send_signal, suspend_processes

SECTOR_BYTES = 4096


@contextmanager
def enable_read_faults(directory: Path) -> Iterator[None]:
    """The commands that start meanwhile obey the entries of directory."""
    directory.mkdir(parents=True)
    with mock.patch.dict(
        os.environ, build_startup_environment(BAD_EXTENT_DIRECTORY=str(directory))
    ):
        yield
    shutil.rmtree(directory)


def add_bad_extent(path: Path, first: int, stop: int) -> Path:
    """Return the entry that makes bytes [first, stop) fail. As a link, it prevents inode reuse."""
    entry = Path(os.environ["BAD_EXTENT_DIRECTORY"], f"{path.stat().st_ino}-{first}-{stop}")
    if not entry.exists():
        entry.hardlink_to(path)
    return entry


@contextmanager
def suspend_store(job: Job) -> Iterator[Path]:
    """Yield the directory of a sender or receiver. Half of the time, its process is then killed."""
    store, process = job.wait_for_message(HopKind.TILES)
    with suspend_processes([process]):
        yield store
        killed: list[psutil.Process] = random.choice([[], [process]])
        send_signal(killed, signal.SIGKILL)


def interrupt_reads(job: Job) -> None:
    """No byte changes, so the satellite may report tiles lost, but they must come back."""
    with suspend_store(job) as store:
        job.audit.unreadable_satellites.add(int(store.name))
        entries = [add_bad_extent(path, 0, 2**62) for path in store.iterdir()]
    try:
        job.wait_for_commits(2)
    finally:
        for entry in entries:
            entry.unlink()
        job.audit.outage_ends_ns[int(store.name)] = time.time_ns()


def add_bad_sector(job: Job, pattern: str) -> None:
    """Only the tiles that touch the sector may be lost."""
    size = job.audit.genesis.record_byte_count
    with suspend_store(job) as store:
        if paths := [path for path in store.glob(pattern) if path.stat().st_size]:
            path = random.choice(paths)
            first = random.randrange(0, path.stat().st_size, SECTOR_BYTES)
            stop = min(first + SECTOR_BYTES, path.stat().st_size)
            add_bad_extent(path, first, stop)
            if path.suffix == ".tiles":
                row_size = get_row_size(path, size)
                words = read_records(path, size)[first // row_size : -(-stop // row_size)]
                job.audit.destroyed[int(store.name)].update(identify_records(words).tolist())
            else:
                job.audit.damaged_journal_satellites.add(int(store.name))


def truncate_journal(job: Job) -> None:
    """No tile may be lost."""
    with suspend_store(job) as store:
        job.audit.damaged_journal_satellites.add(int(store.name))
        path = store / "journal-v1"
        os.truncate(path, random.randrange(path.stat().st_size))
