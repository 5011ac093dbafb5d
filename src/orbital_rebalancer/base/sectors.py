"""Reading a file that has unreadable sectors."""

import errno
import os
from collections.abc import Callable
from typing import NamedTuple

SECTOR_BYTES = 4096
_READ_ATTEMPT_COUNT = 3
PROCESS_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""These errors say nothing about the contents of the file."""

ReadFunction = Callable[[int, memoryview], int]
"""Fills a buffer from a position on, and returns the byte count, which is short only at the end."""


class ReadResult(NamedTuple):
    byte_count: int
    """Including the unreadable sectors. Less than the buffer's size only at the file's end."""
    has_errors: bool


def read_descriptor(descriptor: int, position: int, buffer: memoryview) -> int:
    """The ReadFunction of an open file. One system call stops at a bad sector, or at 2 GiB."""
    buffer, total = buffer.cast("B"), 0
    while total < len(buffer) and (
        count := os.preadv(descriptor, [buffer[total:]], position + total)
    ):
        total += count
    return total


def _try_read(read: ReadFunction, position: int, buffer: memoryview) -> int | None:
    try:
        return read(position, buffer)
    except FileNotFoundError:
        return 0
    except OSError as error:
        if error.errno in PROCESS_ERROR_NUMBERS:
            raise
        return None


def read_sectors(read: ReadFunction, position: int, buffer: memoryview) -> ReadResult:
    """Fill buffer from position on, with zeros for each unreadable sector.

    An absent file is empty. An OSError is raised only for PROCESS_ERROR_NUMBERS.
    """
    for _ in range(_READ_ATTEMPT_COUNT - 1):
        if (byte_count := _try_read(read, position, buffer)) is not None:
            return ReadResult(byte_count, False)
    has_errors = False
    for start in range(-(position % SECTOR_BYTES), len(buffer), SECTOR_BYTES):
        first = max(start, 0)
        sector = buffer[first : start + SECTOR_BYTES]
        if (byte_count := _try_read(read, position + first, sector)) is None:
            sector[:], has_errors = bytes(len(sector)), True
        elif byte_count < len(sector):
            return ReadResult(first + byte_count, has_errors)
    return ReadResult(len(buffer), has_errors)
