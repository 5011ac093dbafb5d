import zlib
from random import Random
from typing import get_args

import pytest

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.store import (
    FRAME_HEADER,
    JOURNAL_NAME,
    JournalRecord,
    TilesRemoved,
    find_frames,
)
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.storage.journal import Journal

RECORDS = [TilesRemoved([(index, index + 1)]) for index in range(4)]


def write_journal(records):
    disk = MemoryDisk(Random(0))
    journal = Journal(disk)
    assert journal.recover() == []
    for record in records:
        journal.append(record, must_sync=True)
    return disk.read_file(JOURNAL_NAME)


def test_damage_at_any_byte_loses_only_the_damaged_frames():
    data = write_journal(RECORDS[:3])
    for position in range(len(data)):
        head, index = data[:position], 3 * position // len(data)
        for damaged, expected in (
            (head, RECORDS[:index]),
            (head.ljust(len(data), b"\0"), RECORDS[:index]),
            (
                head + bytes([data[position] ^ 1]) + data[position + 1 :],
                RECORDS[:index] + RECORDS[index + 1 : 3],
            ),
        ):
            disk = MemoryDisk(Random(0))
            disk.replace_files({JOURNAL_NAME: damaged})
            journal = Journal(disk)
            assert journal.recover() == expected
            journal.append(RECORDS[3], must_sync=True)
            assert Journal(disk).recover() == [*expected, RECORDS[3]]


@pytest.mark.parametrize("seed", range(10))
def test_recovered_records_are_durable(seed):
    disk = MemoryDisk(Random(seed))
    Journal(disk).append(RECORDS[0], must_sync=False)
    assert Journal(disk).recover() == RECORDS[:1]
    disk.lose_power()
    assert Journal(disk).recover() == RECORDS[:1]


@pytest.mark.parametrize("kind", ["short_write", "sync_error"])
@pytest.mark.parametrize("restarts", [False, True])
def test_failed_append_does_not_hide_later_records(kind, restarts):
    faults = set()
    disk = MemoryDisk(Random(0), draw_fault=faults.__contains__)
    journal = Journal(disk)
    journal.append(RECORDS[0], must_sync=True)
    journal.append(RECORDS[1], must_sync=False)
    faults.add(kind)
    with pytest.raises(OSError, match="simulated"):
        journal.append(RECORDS[2], must_sync=True)
    faults.clear()
    if restarts:
        journal = Journal(disk)
        journal.recover()
    journal.append(RECORDS[3], must_sync=True)
    disk.lose_power()
    records = Journal(disk).recover()
    assert (records[0], records[-1]) == (RECORDS[0], RECORDS[3])


@pytest.mark.parametrize("record_type", get_args(JournalRecord))
def test_every_record_type_has_the_prefix_that_find_frames_searches_for(record_type):
    payload = encode(record_type(**dict.fromkeys(record_type.__struct_fields__)))
    frame = FRAME_HEADER.pack(len(payload), zlib.crc32(payload)) + payload
    assert list(find_frames(b"\xde" + frame)) == [(1, 1 + len(frame))]


def test_full_disk_does_not_undo_an_unsynced_record():
    faults = set()
    disk = MemoryDisk(Random(0), draw_fault=faults.__contains__)
    journal = Journal(disk)
    journal.append(RECORDS[0], must_sync=False)
    faults.add("short_write")
    with pytest.raises(OSError, match="simulated"):
        journal.append(RECORDS[1], must_sync=True)
    faults.clear()
    assert Journal(disk).recover() == RECORDS[:1]
