"""Keeps the arrays of a reader in temporary files, so that its memory does not follow its input."""

import mmap
import os
import tempfile
import weakref
from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InputError

MEMORY_BYTES = 2**27
"""A spool writes no file until its arrays exceed this size."""
MIN_ARRAY_BYTES = 2**9
SEGMENT_BYTES = 2**28
CHUNK_BYTES = 2**24
ALL_KEYS = range(-(2**63), 2**63)
_Struct = TypeVar("_Struct", bound=msgspec.Struct)


class _Segment:
    """An unlinked, sparse file. A write reports a full disk, which a writable mapping would not."""

    def __init__(self, byte_count: int) -> None:
        with tempfile.TemporaryFile() as file:
            file.truncate(byte_count)
            self.mapping = mmap.mmap(file.fileno(), byte_count, prot=mmap.PROT_READ)
            self._descriptor, self.size = os.dup(file.fileno()), 0
        weakref.finalize(self, os.close, self._descriptor)

    def append_array(self, array: NDArray[Any]) -> NDArray[Any]:
        data, offset = array.ravel().view(np.uint8).data, self.size
        while data:
            data = data[os.pwrite(self._descriptor, data, offset + array.nbytes - len(data)) :]
        self.size += -(-array.nbytes // 8) * 8
        return np.frombuffer(self.mapping, array.dtype, array.size, offset).reshape(array.shape)


class Spool:
    """Forked processes may read its arrays. Only the process that created it may store any."""

    def __init__(self) -> None:
        self._memory_byte_count = self._read_byte_count = 0
        self._segments: list[_Segment] = []

    def store_array(self, array: NDArray[Any]) -> NDArray[Any]:
        """Return array, or a read-only copy that is mapped from a file."""
        self._memory_byte_count += array.nbytes
        if self._memory_byte_count <= MEMORY_BYTES or array.nbytes < MIN_ARRAY_BYTES:
            return array
        segments = self._segments
        try:
            if not segments or segments[-1].size + array.nbytes > len(segments[-1].mapping):
                segments.append(_Segment(max(array.nbytes, SEGMENT_BYTES)))
            return segments[-1].append_array(array)
        except OSError as error:
            raise InputError(
                f"cannot write a temporary file in {tempfile.gettempdir()}: {error}. "
                "Set TMPDIR to a directory with more free space."
            ) from error

    def store_fields(self, record: _Struct) -> _Struct:
        """Return record with store_array applied to its arrays, and to those of nested Structs."""
        changes = {}
        for name in record.__struct_fields__:
            if isinstance(value := getattr(record, name), np.ndarray):
                stored: object = self.store_array(value)
            elif isinstance(value, msgspec.Struct):
                stored = self.store_fields(value)
            else:
                continue
            if stored is not value:
                changes[name] = stored
        return msgspec.structs.replace(record, **changes) if changes else record

    def release_pages(self) -> None:
        """Unmap the pages that this process has read. The arrays stay valid."""
        self._read_byte_count = 0
        for segment in self._segments:
            segment.mapping.madvise(mmap.MADV_DONTNEED)

    def count_read(self, byte_count: int) -> None:
        """Release the pages after every CHUNK_BYTES."""
        self._read_byte_count += byte_count
        if self._read_byte_count > CHUNK_BYTES:
            self.release_pages()


def concatenate_rows(tables: list[RecordArray], row_type: np.dtype[Any]) -> RecordArray:
    """NumPy copies structured arrays field by field, which is slower than copying their bytes."""
    parts = [np.ascontiguousarray(table).view(np.uint8) for table in tables]
    return np.concatenate([np.empty(0, np.uint8), *parts]).view(row_type)


class SpooledTable:
    """Rows with an integer key each, in chunks that are sorted by key."""

    def __init__(self, spool: Spool, row_type: np.dtype[Any]) -> None:
        self._spool, self._row_type = spool, row_type
        self._chunks: list[tuple[RecordArray, IntArray, IntArray]] = []
        """The rows, their distinct keys, and the offset of each key followed by the length."""
        self._pending: list[tuple[RecordArray, IntArray]] = []
        self._pending_byte_count = self.row_count = 0

    def append_rows(self, rows: RecordArray, keys: IntArray) -> None:
        """The rows can be selected after the next flush_rows."""
        if len(rows):
            self._pending.append((rows, keys))
            self._pending_byte_count += rows.nbytes
            self.row_count += len(rows)
        if self._pending_byte_count >= CHUNK_BYTES:
            self.flush_rows()

    def flush_rows(self) -> None:
        if not self._pending:
            return
        tables, key_columns = zip(*self._pending, strict=True)
        self._pending, self._pending_byte_count = [], 0
        rows, keys = concatenate_rows(list(tables), self._row_type), np.concatenate(key_columns)
        if (keys[1:] < keys[:-1]).any():
            order = keys.argsort(kind="stable")
            rows, keys = rows.take(order), keys[order]
        offsets = np.flatnonzero(np.concatenate(([True], keys[1:] != keys[:-1], [True])))
        distinct_keys = keys[offsets[:-1]].astype(np.int64)
        self._chunks.append((self._spool.store_array(rows), distinct_keys, offsets))

    def select_rows(self, keys: range) -> RecordArray:
        """Return a copy of the rows with keys. Those of one key are in the order of appending."""
        parts = []
        for rows, distinct_keys, offsets in self._chunks:
            first = distinct_keys.searchsorted(keys.start)
            if first < (stop := distinct_keys.searchsorted(keys.stop - 1, "right")):
                parts.append(rows[offsets[first] : offsets[stop]])
        selection = concatenate_rows(parts, self._row_type)
        self._spool.count_read(selection.nbytes)
        return selection

    def select_key(self, key: int) -> RecordArray:
        return self.select_rows(range(key, key + 1))

    def iterate_chunks(self) -> Iterator[RecordArray]:
        for rows, _, _ in self._chunks:
            yield rows
            self._spool.count_read(rows.nbytes)

    def count_rows(self, key_count: int) -> IntArray:
        """Return the rows of each key from 0. The first and the last include all beyond them."""
        counts = np.zeros(key_count, np.int64)
        for _, distinct_keys, offsets in self._chunks:
            np.add.at(counts, distinct_keys.clip(0, key_count - 1), np.diff(offsets))
        return counts
