"""A host's copy of the contact plan, as far as the leader has generated it."""

import os
from collections.abc import Callable
from functools import partial

from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.base.sectors import read_descriptor, read_sectors
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.history import HistoryEvent, UnscheduledFault
from orbital_rebalancer.records.run_directory import RunDirectory


def read_contact_row(descriptor: int, index: int) -> bytes:
    """Return b"" if the file has no row with index."""
    return os.pread(descriptor, CONTACT.itemsize, index * CONTACT.itemsize)


class ContactFile:
    def __init__(self, directory: RunDirectory) -> None:
        self._descriptor = os.open(directory.contacts, os.O_RDWR | os.O_CREAT, 0o644)
        sync_path(directory.root)
        self.row_count = 0
        """The rows that this object has written."""
        self._path = directory.contacts
        self._writes: dict[int, tuple[int, int]] = {}
        """By offset, the byte count and the hash of each write."""

    def write_rows(self, first_index: int, rows: RecordArray) -> None:
        """Return once rows are durable, since the commit of their epoch will refer to them."""
        if len(rows):
            data, offset = rows.tobytes(), first_index * CONTACT.itemsize
            os.pwrite(self._descriptor, data, offset)
            self._writes[offset] = len(data), xxh3_64_intdigest(data)
            os.fdatasync(self._descriptor)
            self.row_count = max(self.row_count, first_index + len(rows))

    def read_row(self, index: int) -> bytes:
        return read_contact_row(self._descriptor, index)

    def verify_rows(self, record_event: Callable[[HistoryEvent], None]) -> None:
        """Call this once the satellites have stopped. A damaged row makes them refuse plans.

        The file is cut before any damage, so the results and the next start generate the rest.
        """
        read = partial(read_descriptor, self._descriptor)
        for offset, (byte_count, expected) in sorted(self._writes.items()):
            read_sectors(read, offset, data := memoryview(bytearray(byte_count)))
            if xxh3_64_intdigest(data) != expected:
                record_event(UnscheduledFault(self._path.name, "the file was damaged"))
                os.ftruncate(self._descriptor, offset)
                return

    def close(self) -> None:
        os.close(self._descriptor)
