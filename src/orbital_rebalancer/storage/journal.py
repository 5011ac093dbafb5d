"""A satellite's append-only journal. records/store.py gives the format."""

import contextlib
import errno
import zlib
from functools import partial
from typing import NamedTuple

import msgspec

from orbital_rebalancer.base.sectors import read_sectors
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.store import (
    FRAME_HEADER,
    JOURNAL_NAME,
    NEW_JOURNAL_NAME,
    Account,
    Compacted,
    JournalRecord,
    find_frames,
)
from orbital_rebalancer.storage.disk import Disk

SCRUB_WINDOW_BYTES = 2**16
"""The heap would keep a buffer of the journal's whole size."""
_DECODER: msgspec.msgpack.Decoder[JournalRecord] = build_decoder(JournalRecord)


class AccountCopy(NamedTuple):
    """An Account that is in the journal without a sync. It is durable in the gauge instead."""

    synced_byte_count: int
    stop: int
    """The journal's synced size at the append, and the offset after the account's frame."""
    frame: bytes


MAX_ACCOUNT_COPY_BYTES = 432
"""The longest frame that fits beside a gauge in one disk sector."""


def _build_frame(record: JournalRecord) -> bytes:
    payload = encode(record)
    return FRAME_HEADER.pack(len(payload), zlib.crc32(payload)) + payload


class Journal:
    """Appends records after the last valid frame."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._size = self._synced_size = 0
        self._removed_byte_count = 0
        """By compactions. The public byte counts and those of an AccountCopy include it."""
        self.compacted_epoch = 0
        self._has_torn_tail = False
        self._is_name_durable = False
        self._damaged_byte_count = 0
        """The bytes before the last frame that are known to belong to no valid frame."""
        self.needs_rewrite = False
        """The file has lost records that are in memory, or has a sector that fails."""
        self.account_copy: AccountCopy | None = None
        """Set if the last call of append_account has not synced its account."""
        self._recovered_account_stop, self._has_only_unsynced_accounts = 0, True

    @property
    def has_damage(self) -> bool:
        return self.needs_rewrite or self._damaged_byte_count > 0

    @property
    def byte_count(self) -> int:
        return self._removed_byte_count + self._size

    @property
    def synced_byte_count(self) -> int:
        return self._removed_byte_count + self._synced_size

    def recover(self) -> list[JournalRecord]:
        """Return the valid records, which are durable afterwards. Call this first."""
        if JOURNAL_NAME not in self._disk.list_files():
            return []
        data = self._read_frames(self._disk.get_size(JOURNAL_NAME))
        frames = list(find_frames(data))
        records = [
            _DECODER.decode(data[first + FRAME_HEADER.size : stop]) for first, stop in frames
        ]
        for record, (_, stop) in zip(records, frames, strict=True):
            if isinstance(record, Compacted):
                self._note_compaction(record, stop)
            elif isinstance(record, Account):
                self._recovered_account_stop = self._removed_byte_count + stop
        self._size = frames[-1][1] if frames else 0
        self._damaged_byte_count = self._size - sum(stop - first for first, stop in frames)
        self._has_torn_tail = self._size < len(data)
        self._sync_journal()  # the previous process may have died between its write and its sync
        self._synced_size = self._size
        return [record for record in records if not isinstance(record, Compacted)]

    def find_lost_account(self, copy: AccountCopy) -> Account | None:
        """After recover: return the account of copy if the journal lacks only unsynced frames.

        A journal that lacks more was replaced, and its satellite has forgotten the account.
        """
        is_lost = (
            copy.synced_byte_count <= self.byte_count and self._recovered_account_stop < copy.stop
        )
        if not (is_lost and (frames := list(find_frames(copy.frame)))):
            return None
        record = _DECODER.decode(copy.frame[FRAME_HEADER.size : frames[0][1]])
        return record if isinstance(record, Account) else None

    def _read_frames(self, byte_count: int, position: int = 0) -> bytes:
        """An unreadable sector hides only the frames that it touches."""
        data = bytearray(byte_count)
        read = partial(self._disk.read_into, JOURNAL_NAME)
        self.needs_rewrite |= read_sectors(read, position, memoryview(data)).has_errors
        return bytes(data)

    def detect_new_damage(self) -> None:
        """Read the synced frames again, and set needs_rewrite if one has become invalid."""
        position, valid_byte_count, window_bytes = 0, 0, SCRUB_WINDOW_BYTES
        while remaining_count := self._synced_size - position:
            data = self._read_frames(min(window_bytes, remaining_count), position)
            frames = list(find_frames(data))
            valid_byte_count += sum(stop - first for first, stop in frames)
            if len(data) == remaining_count:
                break
            if frames:  # The window's end may have cut the next frame.
                position += frames[-1][1]
            else:
                window_bytes *= 2
        self.needs_rewrite |= self._synced_size - valid_byte_count > self._damaged_byte_count

    def _note_compaction(self, record: Compacted, frame_stop: int) -> None:
        self._removed_byte_count = record.count_removed_bytes(frame_stop)
        self.compacted_epoch = record.epoch

    def _replace_file(self, data: bytes) -> None:
        disk = self._disk
        if NEW_JOURNAL_NAME in disk.list_files():
            disk.remove(NEW_JOURNAL_NAME)
        disk.append(NEW_JOURNAL_NAME, data)
        disk.sync_file(NEW_JOURNAL_NAME)
        disk.rename(NEW_JOURNAL_NAME, JOURNAL_NAME)

    def compact(self, epoch: int, *records: JournalRecord) -> None:
        """Replace the synced journal with records, which have the same effect and byte count.

        Either file is therefore valid after a power loss or an OSError.
        """
        assert self._size == self._synced_size, "the journal is synced"
        state = b"".join(map(_build_frame, records))
        header = _build_frame(compaction := Compacted(epoch, self.byte_count, len(state)))
        self._replace_file(header + state)
        self._note_compaction(compaction, len(header))
        self._size = self._synced_size = len(header) + len(state)
        self._damaged_byte_count, self._has_torn_tail, self._is_name_durable = 0, False, False
        self._sync_journal()

    def rewrite(self, *records: JournalRecord) -> None:
        """Atomically replace the journal with records. After an OSError, needs_rewrite is set."""
        data, self.needs_rewrite = b"".join(map(_build_frame, records)), True
        self._replace_file(data)
        self._disk.sync_directory()
        self._removed_byte_count = self.compacted_epoch = 0
        self._size = self._synced_size = len(data)
        self._damaged_byte_count, self._has_torn_tail = 0, False
        self._is_name_durable, self.needs_rewrite = True, False

    def append(self, *records: JournalRecord, must_sync: bool) -> None:
        """Append records. An OSError loses them, and a failed sync all unsynced records."""
        self._append_frames(list(map(_build_frame, records)), must_sync)
        self._has_only_unsynced_accounts = must_sync

    def append_account(self, account: Account, max_copy_bytes: int) -> None:
        """Append and sync account, unless a copy of max_copy_bytes can stand in for the sync."""
        frame = _build_frame(account)
        must_sync = len(frame) > max_copy_bytes or not self._has_only_unsynced_accounts
        self._append_frames([frame], must_sync or not self._synced_size)
        self._has_only_unsynced_accounts = True
        is_synced = self._synced_size == self._size
        self.account_copy = (
            None if is_synced else AccountCopy(self.synced_byte_count, self.byte_count, frame)
        )

    def _append_frames(self, frames: list[bytes], must_sync: bool) -> None:
        previous_size = self._size
        try:
            for frame in frames:
                self._append_frame(frame, must_sync and frame is frames[-1])
        except OSError as error:
            self.needs_rewrite |= error.errno == errno.EIO  # the last sector may fail for good
            if self._disk.is_replaced():  # the old offsets say nothing about this file
                self._size = self._synced_size = self._removed_byte_count = 0
            self._size, self._has_torn_tail = min(self._size, previous_size), True
            with contextlib.suppress(OSError):
                self._disk.truncate(JOURNAL_NAME, self._size)
            raise

    def _append_frame(self, frame: bytes, must_sync: bool) -> None:
        if self._has_torn_tail:
            self._disk.truncate(JOURNAL_NAME, self._size)
            self._sync_journal()
        self._disk.append(JOURNAL_NAME, frame)
        self._size, self._has_torn_tail = self._size + len(frame), False
        if must_sync:
            self._sync_journal()
            self._synced_size = self._size

    def _sync_journal(self) -> None:
        try:
            self._disk.sync_file(JOURNAL_NAME)
            if not self._is_name_durable:
                self._disk.sync_directory()
                self._is_name_durable = True
        except OSError:
            # Linux still reads the unsynced frames, but never writes them.
            self._size = self._synced_size
            raise
