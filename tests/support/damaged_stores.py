"""Tile records, and a disk that rejects their appends."""

import errno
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
