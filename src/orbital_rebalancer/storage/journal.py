"""A satellite's append-only journal. records/store.py gives the format."""

import contextlib
import zlib

import msgspec

from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.store import FRAME_HEADER, JOURNAL_NAME, JournalRecord, find_frames
from orbital_rebalancer.storage.disk import Disk

_DECODER: msgspec.msgpack.Decoder[JournalRecord] = build_decoder(JournalRecord)


class Journal:
    """Appends records after the last valid frame."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._size = self._synced_size = 0
        self._has_torn_tail = False
        self._is_name_durable = False
        self.damaged_byte_count = 0
        """The bytes before the last frame that are known to belong to no valid frame."""

    @property
    def synced_byte_count(self) -> int:
        return self._synced_size

    def recover(self) -> list[JournalRecord]:
        """Return the valid records, which are durable afterwards. Call this first."""
        if JOURNAL_NAME not in self._disk.list_files():
            return []
        data = self._disk.read_file(JOURNAL_NAME)
        frames = list(find_frames(data))
        records = [
            _DECODER.decode(data[first + FRAME_HEADER.size : stop]) for first, stop in frames
        ]
        self._size = frames[-1][1] if frames else 0
        self.damaged_byte_count = self._size - sum(stop - first for first, stop in frames)
        self._has_torn_tail = self._size < len(data)
        self._sync_journal()  # the previous process may have died between its write and its sync
        self._synced_size = self._size
        return records

    def detect_new_damage(self) -> bool:
        """Read the synced frames again, and return whether one has become invalid."""
        if not self._synced_size:
            return False
        frames = find_frames(self._disk.read_file(JOURNAL_NAME)[: self._synced_size])
        previous_count = self.damaged_byte_count
        self.damaged_byte_count = self._synced_size - sum(stop - first for first, stop in frames)
        return self.damaged_byte_count > previous_count

    def append(self, *records: JournalRecord, must_sync: bool) -> None:
        """Append records. An OSError loses them, and a failed sync all unsynced records."""
        previous_size = self._size
        try:
            for record in records:
                self._append_frame(record, must_sync and record is records[-1])
        except OSError:
            if self._disk.is_replaced():  # the old offsets say nothing about this file
                self._size = self._synced_size = 0
            self._size, self._has_torn_tail = min(self._size, previous_size), True
            with contextlib.suppress(OSError):
                self._disk.truncate(JOURNAL_NAME, self._size)
            raise

    def _append_frame(self, record: JournalRecord, must_sync: bool) -> None:
        if self._has_torn_tail:
            self._disk.truncate(JOURNAL_NAME, self._size)
            self._sync_journal()
        payload = encode(record)
        frame = FRAME_HEADER.pack(len(payload), zlib.crc32(payload)) + payload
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
