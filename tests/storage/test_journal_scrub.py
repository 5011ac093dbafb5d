"""A journal that is longer than the window in which it is scrubbed."""

import tracemalloc

import pytest

from orbital_rebalancer.records.store import JOURNAL_NAME, Account
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import Journal

RECORD_BYTE_COUNTS = [1000] * 2000 + [100_000] + [1000] * 2000


@pytest.fixture
def journal(tmp_path):
    disk = DirectoryDisk(tmp_path)
    disk.open_directory()
    journal = Journal(disk)
    records = [Account(1, 1, bytes(count), 0.0, 0.0, {}) for count in RECORD_BYTE_COUNTS]
    journal.append(*records, must_sync=True)
    return journal


def test_scrub_does_not_hold_the_whole_journal_in_memory(journal):
    tracemalloc.start()
    try:
        journal.detect_new_damage()
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert not journal.needs_rewrite
    assert peak_bytes < journal.synced_byte_count / 4


@pytest.mark.parametrize("offset", [0, 2**16 - 1, 2**16, 2_120_000, -1])
def test_scrub_finds_damage_at_any_offset(journal, tmp_path, offset):
    content = bytearray((tmp_path / JOURNAL_NAME).read_bytes())
    content[offset] ^= 1
    (tmp_path / JOURNAL_NAME).write_bytes(content)
    journal.detect_new_damage()
    assert journal.needs_rewrite
