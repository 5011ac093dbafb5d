"""Holds blocks of bytes in memory up to a limit, and the others in a file without a name.

The file is never synced, and the kernel frees it when its process ends. Adding a block never
waits for another process, so it cannot deadlock (journal/bugs/memory-of-tiles.md).
"""

import ctypes
import errno
import mmap
import os
import tempfile
from pathlib import Path
from typing import IO

from xxhash import xxh3_64_intdigest

_FALLOCATE = getattr(ctypes.CDLL(None), "fallocate", None)
_PUNCH_HOLE_MODE = 3
"""FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE"""


def _round_to_pages(byte_count: int) -> int:
    return byte_count + -byte_count % mmap.PAGESIZE


class SpillBuffer:
    """Without a directory, or if its disk refuses a write, a block stays in memory."""

    def __init__(self, directory: Path | None = None, max_memory_bytes: int = 0) -> None:
        self.directory, self._max_memory_bytes = directory, max_memory_bytes
        self.memory_byte_count = self.spilled_byte_count = 0
        self._file: IO[bytes] | None = None
        self._stop_offset = 0

    def add_block(self, data: bytes | bytearray | memoryview) -> "Block":
        """Return a block with data, which must be flat and must not change afterwards."""
        if self.directory and self.memory_byte_count + len(data) > self._max_memory_bytes:
            offset = self._stop_offset
            if self._write_bytes(memoryview(data), offset):
                self._stop_offset += _round_to_pages(len(data))
                self.spilled_byte_count += len(data)
                return Block(self, data, offset)
        self.memory_byte_count += len(data)
        return Block(self, data, None)

    def _write_bytes(self, data: memoryview, offset: int) -> bool:
        written_count = 0
        try:
            self._file = self._file or tempfile.TemporaryFile(buffering=0, dir=self.directory)  # noqa: SIM115
            while written_count < len(data):
                position = offset + written_count
                written_count += os.pwrite(self._file.fileno(), data[written_count:], position)
        except OSError:
            self._free_range(offset, written_count)
            return False
        return True

    def read_bytes(self, offset: int, byte_count: int) -> bytes:
        assert self._file is not None, "a block has been spilled"
        if len(data := os.pread(self._file.fileno(), byte_count, offset)) < byte_count:
            raise self.build_damage_error()
        return data

    def build_damage_error(self) -> OSError:
        return OSError(errno.EIO, "a temporary file of tiles is damaged", str(self.directory))

    def release_block(self, offset: int | None, byte_count: int) -> None:
        if offset is None:
            self.memory_byte_count -= byte_count
            return
        self.spilled_byte_count -= byte_count
        if self.spilled_byte_count:
            self._free_range(offset, byte_count)
        elif self._file is not None:
            self._file.close()
            self._file, self._stop_offset = None, 0

    def _free_range(self, offset: int, byte_count: int) -> None:
        """A file system without holes keeps the range until the last block is released."""
        if _FALLOCATE is not None and self._file is not None and not self._file.closed:
            bounds = ctypes.c_int64(offset), ctypes.c_int64(_round_to_pages(byte_count))
            _FALLOCATE(self._file.fileno(), _PUNCH_HOLE_MODE, *bounds)


class Block:
    """Its memory or its part of the file is released with its last reference."""

    __slots__ = "_buffer", "_byte_count", "_checksum", "_data", "_offset"

    def __init__(
        self, buffer: SpillBuffer, data: bytes | bytearray | memoryview, offset: int | None
    ) -> None:
        self._buffer, self._byte_count, self._offset = buffer, len(data), offset
        self._data = data if offset is None else b""
        self._checksum = 0 if offset is None else xxh3_64_intdigest(data)

    def read_all(self) -> bytes | bytearray | memoryview:
        """Raise OSError if the disk does not return what was written."""
        if self._offset is None:
            return self._data
        data = self.read_range(0, self._byte_count)
        if xxh3_64_intdigest(data) != self._checksum:
            raise self._buffer.build_damage_error()
        return data

    def read_range(self, offset: int, byte_count: int) -> bytes | memoryview:
        """The caller verifies the result."""
        if self._offset is None:
            return memoryview(self._data)[offset : offset + byte_count]
        return self._buffer.read_bytes(self._offset + offset, byte_count)

    def __del__(self) -> None:
        self._buffer.release_block(self._offset, self._byte_count)
