"""A host's copy of the contact plan, as far as the leader has generated it."""

import os

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.arrays import CONTACT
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

    def write_rows(self, first_index: int, rows: RecordArray) -> None:
        """Return once rows are durable, since the commit of their epoch will refer to them."""
        if len(rows):
            os.pwrite(self._descriptor, rows.tobytes(), first_index * CONTACT.itemsize)
            os.fdatasync(self._descriptor)
            self.row_count = max(self.row_count, first_index + len(rows))

    def read_row(self, index: int) -> bytes:
        return read_contact_row(self._descriptor, index)

    def close(self) -> None:
        os.close(self._descriptor)
