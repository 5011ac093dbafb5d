"""Copies of the client states of a host's satellites, which one sync makes durable together.

Each satellite has COPY_SLOT_COUNT slots. A slot is stored in pieces, and the file holds the first
piece of every slot, then the second, and so on. A round thus dirties one contiguous range for each
piece that it uses, and the remainder of the file is a hole.
"""

import contextlib
import os
import struct
import zlib
from collections.abc import Callable
from functools import partial
from pathlib import Path

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.base.sectors import read_descriptor, read_sectors
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.storage.client_state import COPY_SLOT_COUNT, LOG_NAME, MAX_COPY_BYTES

STATE_COPY_FILE_NAME = "client-state-copies"
PIECE_BYTES = 1024
"""A multiple of the sector size, so a torn write damages no other slot."""
_HEADER = struct.Struct("<II")
"""The length of a slot's content, and its CRC-32."""


class StateCopyFile:
    """Implements StateCopies. The file is opened at its first use, which follows the forks.

    flush_syncs completes the syncs that the satellites' disks have deferred.
    """

    def __init__(
        self, directory: Path, satellites: range, flush_syncs: Callable[[], None] = lambda: None
    ) -> None:
        self.satellites, self.file_name = satellites, STATE_COPY_FILE_NAME
        self._path, self._flush_syncs = directory / STATE_COPY_FILE_NAME, flush_syncs
        self._descriptor: int | None = None
        self._is_name_durable = False

    def _open_descriptor(self) -> int:
        if self._descriptor is None:
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o644)
        return self._descriptor

    def _list_pieces(self, satellite: int, slot: int, byte_count: int) -> list[tuple[int, slice]]:
        """Return each piece's offset in the file, and its part of the slot's first byte_count."""
        first_offset = (self.satellites.index(satellite) * COPY_SLOT_COUNT + slot) * PIECE_BYTES
        slot_count = len(self.satellites) * COPY_SLOT_COUNT
        return [
            (first_offset + start * slot_count, slice(start, start + PIECE_BYTES))
            for start in range(0, byte_count, PIECE_BYTES)
        ]

    def _read_bytes(self, satellite: int, slot: int, byte_count: int) -> bytearray:
        """Unreadable and absent bytes are zero."""
        data, read = bytearray(byte_count), partial(read_descriptor, self._open_descriptor())
        for offset, piece in self._list_pieces(satellite, slot, byte_count):
            read_sectors(read, offset, memoryview(data)[piece])
        return data

    def read_slot(self, satellite: int, slot: int) -> bytes:
        byte_count, crc = _HEADER.unpack(self._read_bytes(satellite, slot, _HEADER.size))
        data = self._read_bytes(satellite, slot, _HEADER.size + min(byte_count, MAX_COPY_BYTES))
        content = bytes(data[_HEADER.size :])
        return content if zlib.crc32(content) == crc else b""

    def write_slot(self, satellite: int, slot: int, content: bytes) -> bool:
        data, descriptor = _HEADER.pack(len(content), zlib.crc32(content)), self._open_descriptor()
        data += content
        pieces = self._list_pieces(satellite, slot, len(data))
        return len(data) == sum(os.pwrite(descriptor, data[part], start) for start, part in pieces)

    def clear_slots(self, satellite: int) -> None:
        self._flush_syncs()
        for slot in range(COPY_SLOT_COUNT):
            self.write_slot(satellite, slot, b"")
        self._sync_file()

    def sync_slots(self) -> bool:
        try:
            self._sync_file()
        except OSError:
            self._sync_logs()
            return False
        return True

    def _sync_logs(self) -> None:
        """Each copy is of a record in its satellite's log, whose name is already durable."""
        directory = RunDirectory(self._path.parent)
        for satellite in self.satellites:
            with contextlib.suppress(OSError):  # ClientStateLog reports a state that it then lacks.
                sync_path(directory.get_satellite_directory(satellite) / LOG_NAME)

    def _sync_file(self) -> None:
        if not os.fstat(descriptor := self._open_descriptor()).st_size:
            return
        os.fdatasync(descriptor)
        if not self._is_name_durable:
            sync_path(self._path.parent)
            self._is_name_durable = True

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
        self._descriptor = None
