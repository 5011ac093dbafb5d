"""Tile records, and disks that reject their appends or corrupt them."""

import errno
import itertools
import os

import numpy as np

from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums

SECTOR_BYTES, RECORD_BYTE_COUNT = 4096, 1024
RECORDS = np.random.default_rng(0).integers(256, size=(400, RECORD_BYTE_COUNT), dtype=np.uint8)
get_stored_checksums(RECORDS)[:] = compute_checksums(RECORDS, np.arange(len(RECORDS)))


def reject_segment_appends(disk, monkeypatch):
    append = disk.append

    def append_journal_only(name, data):
        if name.endswith(".tiles"):
            append(name, data[:100])
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        append(name, data)

    monkeypatch.setattr(disk, "append", append_journal_only)


def corrupt_during_read(monkeypatch, store, path, offset, read_index):
    """Invert the byte at offset of path just before the read of that byte with read_index."""
    read_into, read_indices = store.disk.read_into, itertools.count()

    def read_with_corruption(name, position, buffer):
        is_covered = name == path.name and position <= offset < position + len(buffer)
        if is_covered and next(read_indices) == read_index:
            with path.open("r+b") as file:
                file.seek(offset)
                (value,) = file.read(1)
                file.seek(offset)
                file.write(bytes([value ^ 0xFF]))
        return read_into(name, position, buffer)

    monkeypatch.setattr(store.disk, "read_into", read_with_corruption)
