"""The replicated commit log, on etcd.

A log is keyed by its log id, which is the run_id unless a copied run has forked. Keys under it:

    head/{term,length,leader}        every write of an entry compares the term and the length
    head/trimmed                     below this index, only each term's first entry must be here
    terms/TERM                       the leader id
    entries/INDEX                    the manifest, which makes the entry visible
    chunks/INDEX/TERM-DIGEST/OFFSET  the payload
    metadata/NAME                    what hosts tell each other before they run

Keys that outlive the log:

    names/NAME                       the log id of the run that last started under NAME
    deleted/LOG_ID                   the permanent record of a deleted log

(index, term, digest) is an append's unique id. A chunk key therefore has only one possible
value, and no writer can damage the chunks of another.
"""

import bisect
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from itertools import chain, islice
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote, unquote

import msgspec
import xxhash
from aetcd.utils import prefix_range_end

from orbital_rebalancer.storage.commit_log import (
    CommitLog,
    FencedError,
    Leadership,
    LogCorruptError,
    LogEntry,
    LogTrimmedError,
    LogUnavailableError,
    LogUnwritableError,
    TermRecord,
    validate_entry,
)
from orbital_rebalancer.storage.etcd_client import EtcdClient, rpc
from orbital_rebalancer.storage.sqlite_log import SqliteLog
from orbital_rebalancer.transport.credentials import Credentials

DEFAULT_TIMEOUT_S = 30.0
SINGLE_REQUEST_BYTES = 2**20  # etcd refuses requests above 1.5 MiB by default.
CHUNK_BYTES = 2**18  # etcd keeps its last 5,000 requests in memory, so chunks are small.
READ_REQUESTS = "archives/requests/"
"""The metadata that names, by index, the trimmed entries for which clients wait."""
_REQUEST_POLL_INTERVAL_S = 0.05
_CONCURRENT_CHUNK_COUNT = 32
_CONCURRENT_ENTRY_COUNT = 16
_ENTRIES_PER_RANGE = 32  # A response has at most this many values of SINGLE_REQUEST_BYTES.
_MAX_OPERATION_COUNT = 128  # in one transaction, by etcd's default
_MANIFEST_PAGE_SIZE = 1000
_DELETED_RANGES_PER_TRANSACTION = 32  # etcd allows 128 operations.
_LOGS_PREFIX = b"/orbital-rebalancer/1/"
_NAMES_PREFIX = b"/orbital-rebalancer/names/"
_DELETED_PREFIX = b"/orbital-rebalancer/deleted/"
_Result = TypeVar("_Result")


class _Manifest(NamedTuple):
    term: int
    digest: str


class _Head(NamedTuple):
    leadership: Leadership
    length: int
    trimmed_length: int


class EtcdLog:
    """Implements CommitLog. A request that fails for `timeout_s` raises LogUnavailableError.

    name is a run's name or a log id. A name is looked up until its log has a term, so a client can
    open a run that has yet to start. If is_log_id, it is never looked up.

    archive_path is this host's copy of the entries that may be trimmed (storage/log_archive.py).
    A client without one requests those entries from the running hosts.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        name: str,
        credentials: Credentials | None = None,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        is_log_id: bool = False,
        archive_path: Path | None = None,
    ) -> None:
        self.archive_path, self._timeout_s = archive_path, timeout_s
        self._client = EtcdClient(endpoints, credentials, timeout_s)
        self._unresolved_name = None if is_log_id else name
        self._select_log(name)

    def _select_log(self, log_id: str) -> None:
        self.log_id = log_id
        self._root = _LOGS_PREFIX + _quote_name(log_id) + b"/"
        self._deleted_key = _DELETED_PREFIX + _quote_name(log_id)
        self._head_prefix = self._root + b"head/"
        self._metadata_prefix = self._root + b"metadata/"
        self._term_key = self._head_prefix + b"term"
        self._length_key = self._head_prefix + b"length"
        self._leader_key = self._head_prefix + b"leader"
        self._trimmed_key = self._head_prefix + b"trimmed"
        self._head_request = _build_prefix_request(self._head_prefix)

    def _resolve_name(self) -> None:
        if (name := self._unresolved_name) is not None:
            self._select_log(self.read_named_log_id(name) or name)

    def read_named_log_id(self, name: str) -> str:
        """Return the log id to which name points, or an empty string."""
        return self._read_value(_NAMES_PREFIX + _quote_name(name)).decode()

    def swap_name(self, name: str, expected_log_id: str) -> bool:
        """Point name to this log, if read_named_log_id would return expected_log_id."""
        key = _NAMES_PREFIX + _quote_name(name)
        condition = (
            _compare_value(key, expected_log_id) if expected_log_id else _compare_absent(key)
        )
        request = rpc.TxnRequest(
            compare=[condition], success=[_build_put(key, self.log_id.encode())]
        )
        self._client.call("Txn", request)
        return self.read_named_log_id(name) == self.log_id  # A retry may have failed its condition.

    def get_leadership(self) -> Leadership:
        return self._read_head().leadership

    def get_length(self) -> int:
        return self._read_head().length

    def get_trimmed_length(self) -> int:
        return self._read_head().trimmed_length

    def acquire_term(self, expected_term: int, leader_id: str) -> int | None:
        return self._retry_on_members(lambda: self._acquire_member_term(expected_term, leader_id))

    def _acquire_member_term(self, expected_term: int, leader_id: str) -> int | None:
        term = expected_term + 1
        operations = [
            _build_put(self._term_key, b"%d" % term),
            _build_put(self._leader_key, leader_id.encode()),
            _build_put(self._build_key(b"terms", term), leader_id.encode()),
        ]
        if expected_term == 0:
            # A coordinator of a job whose log is deleted may still run.
            conditions = [_compare_absent(self._term_key), _compare_absent(self._deleted_key)]
            operations.append(_build_put(self._length_key, b"0"))
            terms_end = prefix_range_end(self._root + b"terms/")  # of an interrupted restore_log
            operations.append(_build_delete(self._build_key(b"terms", 2), terms_end))
        else:
            conditions = [_compare_number(self._term_key, expected_term)]
        failure = [rpc.RequestOp(request_range=self._head_request)]
        request = rpc.TxnRequest(compare=conditions, success=operations, failure=failure)
        response = self._client.call("Txn", request)
        if response.succeeded:
            return term
        # An attempt that timed out may have committed; then the retry finds our own id.
        leadership = self._parse_head(response.responses[0].response_range).leadership
        return term if leadership == (term, leader_id) else None

    def append(self, term: int, index: int, payload: bytes) -> None:
        validate_entry(term, index, payload)
        self._retry_on_members(lambda: self._append_member_entry(term, index, payload))

    def _append_member_entry(self, term: int, index: int, payload: bytes) -> None:
        manifest = _Manifest(term, xxhash.xxh3_128_hexdigest(payload))
        for requests in self._build_append_batches(index, manifest, payload):
            for response in self._client.call_concurrently("Txn", requests):
                if response.succeeded:
                    continue
                head, entry = (operation.response_range for operation in response.responses)
                if entry.kvs and _parse_manifest(entry.kvs[0]) == manifest:
                    return  # An earlier attempt committed.
                leadership, length, _ = self._parse_head(head)
                if (leadership.term, length) != (term, index):
                    raise FencedError(term, index, leadership.term, length)
                # Otherwise the only failed condition is that this chunk be absent.

    def read_entries(self, first_index: int = 0) -> Iterator[LogEntry]:
        _, length, trimmed_length = self._read_head()
        while first_index < length:
            stop = min(trimmed_length, length) if first_index < trimmed_length else length
            read = self._read_trimmed if first_index < trimmed_length else self._read_stored
            try:
                for entry in read(first_index, stop):
                    first_index = entry.index + 1
                    yield entry
            except LogCorruptError:
                if first_index < trimmed_length:
                    raise
                if first_index >= (trimmed_length := self.get_trimmed_length()):
                    raise

    def _read_stored(self, first_index: int, stop: int) -> Iterator[LogEntry]:
        errors = []
        for _ in self._client.rotate_members():  # Only one member's database may be corrupt.
            try:
                for entry in self._read_chunks(self._read_manifests(first_index, stop)):
                    first_index = entry.index + 1
                    yield entry
                return
            except LogCorruptError as error:
                errors.append(error)
        raise errors[0]

    def _read_trimmed(self, first_index: int, stop: int) -> Iterator[LogEntry]:
        """Beyond the archive, only the entries that a host has put back can be read."""
        for entry in self.read_archive(first_index, stop):
            first_index = entry.index + 1
            yield entry
        while first_index < stop:
            try:
                for entry in self._read_chunks(self._read_manifests(first_index, stop)):
                    first_index = entry.index + 1
                    yield entry
            except LogCorruptError:
                if self.get_length() < stop:  # The log has been deleted.
                    raise
                if self.archive_path is not None:
                    raise LogTrimmedError(
                        f"entry {first_index} has left etcd, and this host has not fetched it yet"
                    ) from None
                self._request_entries(first_index)

    def _request_entries(self, first_index: int) -> None:
        """Wait until a host has put a batch back, and has therefore deleted the request."""
        name, deadline_s = f"{READ_REQUESTS}{first_index}", time.monotonic() + self._timeout_s
        self.write_stored_metadata(name, b"")
        while self.read_metadata(name) is not None:
            if time.monotonic() > deadline_s:
                raise LogTrimmedError(
                    f"entry {first_index} has left etcd, and no host has put it back within "
                    f"{self._timeout_s:g} s. Only the launchers of a running job do that"
                )
            time.sleep(_REQUEST_POLL_INTERVAL_S)

    @contextmanager
    def _open_archive(self) -> Iterator[SqliteLog | None]:
        """A damaged archive is set aside, so that the host fetches another one."""
        if (path := self.archive_path) is None or not path.exists():
            yield None
            return
        try:
            with closing(SqliteLog(path, create=False)) as archive:
                yield archive
        except LogCorruptError as error:
            raise self.set_archive_aside(error) from error

    def set_archive_aside(self, cause: LogCorruptError) -> LogTrimmedError:
        """Rename the archive's directory, and return the error for the failed operation."""
        assert self.archive_path is not None
        directory = self.archive_path.parent
        with suppress(OSError):  # Another process has renamed it, or the disk is read-only.
            directory.rename(f"{directory}-damaged-{time.time_ns()}")
        return LogTrimmedError(f"{cause}. This host must fetch its archive again")

    def list_damaged_archives(self) -> list[Path]:
        """Return the files that set_archive_aside has renamed."""
        path = self.archive_path
        assert path is not None
        return list(path.parent.parent.glob(f"{path.parent.name}-damaged-*/{path.name}"))

    def get_archive_length(self) -> int:
        with suppress(LogTrimmedError), self._open_archive() as archive:
            return archive.get_length() if archive else 0
        return 0

    def read_archive(self, first_index: int, stop: int) -> Iterator[LogEntry]:
        """Yield the entries from first_index to stop that this host's archive has."""
        with self._open_archive() as archive:
            yield from (
                islice(archive.read_entries(first_index), stop - first_index) if archive else ()
            )

    def read_entry(self, index: int) -> LogEntry:
        self._resolve_name()
        try:
            return next(self._read_stored(index, index + 1))
        except LogCorruptError:
            if index >= self.get_trimmed_length():
                raise
        (entry,) = self._read_trimmed(index, index + 1)
        return entry

    def verify_stored_entries(self) -> None:
        """Raise LogCorruptError unless etcd has each untrimmed entry, and each term's first."""
        for record in self.read_terms():
            if record.first_index < self.get_trimmed_length():
                next(self._read_stored(record.first_index, record.first_index + 1))
        _, length, first_index = self._read_head()
        while first_index < length:
            try:
                for entry in self._read_stored(first_index, length):
                    first_index = entry.index + 1
            except LogCorruptError:
                if first_index >= (trimmed_length := self.get_trimmed_length()):
                    raise
                first_index = trimmed_length  # A host has trimmed the log meanwhile.

    def trim_entries(self, length: int, expected_metadata: dict[str, bytes]) -> None:
        """Delete the entries below length, unless a value of expected_metadata has changed."""
        if length <= (trimmed_length := self.get_trimmed_length()):
            return
        key, prefix = self._trimmed_key, self._metadata_prefix
        conditions = [
            _compare_present(self._term_key),
            _compare_number(key, trimmed_length) if trimmed_length else _compare_absent(key),
            *(
                _compare_value(prefix + name.encode(), value.decode())
                for name, value in expected_metadata.items()
            ),
        ]
        request = rpc.TxnRequest(compare=conditions, success=[_build_put(key, b"%d" % length)])
        self._client.call("Txn", request)
        self.delete_trimmed_entries(length)

    def delete_trimmed_entries(self, stop: int) -> None:
        """Delete the trimmed entries below stop, except each term's first, which states limits."""
        trimmed_length = self.get_trimmed_length()
        stop = min(stop, trimmed_length)
        kept = sorted({term.first_index for term in self.read_terms() if term.first_index < stop})
        ranges = (
            pair for pair in zip(kept, [*kept[1:], stop], strict=False) if pair[0] + 1 < pair[1]
        )
        while batch := list(islice(ranges, _DELETED_RANGES_PER_TRANSACTION)):
            deletions = [
                _build_delete(self._build_key(kind, first + 1), self._build_key(kind, end))
                for first, end in batch
                for kind in (b"entries", b"chunks")
            ]
            conditions = [_compare_number(self._trimmed_key, trimmed_length)]
            self._client.call("Txn", rpc.TxnRequest(compare=conditions, success=deletions))

    def put_entries(self, entries: Iterable[LogEntry]) -> None:
        """Put trimmed entries back, until the next delete_trimmed_entries."""
        self._put_entries(entries, _compare_present(self._trimmed_key))

    def _put_entries(self, entries: Iterable[LogEntry], condition: Any) -> None:
        def list_puts() -> Iterator[list[Any]]:
            for index, term, payload in entries:
                manifest = _Manifest(term, xxhash.xxh3_128_hexdigest(payload))
                prefix = self._build_chunk_prefix(index, manifest)
                size = SINGLE_REQUEST_BYTES if len(payload) <= SINGLE_REQUEST_BYTES else CHUNK_BYTES
                puts = [
                    _build_put(self._build_key(b"entries", index), msgspec.json.encode(manifest))
                ]
                for offset in range(0, len(payload) or 1, size):
                    yield [
                        *puts,
                        _build_put(prefix + b"%012d" % offset, payload[offset : offset + size]),
                    ]
                    puts = []

        requests = (
            rpc.TxnRequest(compare=[condition], success=puts) for puts in _join_puts(list_puts())
        )
        while batch := list(islice(requests, _CONCURRENT_ENTRY_COUNT)):
            self._client.call_concurrently("Txn", batch)

    def _read_chunks(self, manifests: Iterator[tuple[int, _Manifest]]) -> Iterator[LogEntry]:
        """The entries before an absent or malformed manifest are yielded before its error."""
        batch = []
        try:
            for item in manifests:
                batch.append(item)
                if len(batch) == _ENTRIES_PER_RANGE:
                    full_batch, batch = batch, []
                    yield from self._read_chunk_range(full_batch)
        except LogCorruptError:
            yield from self._read_chunk_range(batch)
            raise
        yield from self._read_chunk_range(batch)

    def _read_chunk_range(self, manifests: list[tuple[int, _Manifest]]) -> Iterator[LogEntry]:
        """Read the entries of consecutive manifests, with one request if each has one chunk."""
        if not manifests:
            return
        prefixes = [self._build_chunk_prefix(*item) for item in manifests]
        request = rpc.RangeRequest(
            key=prefixes[0], range_end=prefix_range_end(prefixes[-1]), limit=_ENTRIES_PER_RANGE
        )
        chunks = self._scan_range(request)
        chunk = next(chunks, None)
        for (index, manifest), prefix in zip(manifests, prefixes, strict=True):
            values, stop_key = [], prefix_range_end(prefix)
            while chunk is not None and chunk.key < stop_key:
                if chunk.key.startswith(prefix):
                    values.append(chunk.value)
                chunk = next(chunks, None)
            if xxhash.xxh3_128_hexdigest(payload := b"".join(values)) != manifest.digest:
                raise LogCorruptError(f"the chunks under {prefix.decode()} fail their checksum")
            yield LogEntry(index, manifest.term, payload)

    def read_terms(self) -> list[TermRecord]:
        # first_index is computed, not stored: storing it would make acquire_term conditional on
        # the length, and a leader that keeps appending could then starve its successor.
        self._resolve_name()
        request = _build_prefix_request(self._root + b"terms/", _MANIFEST_PAGE_SIZE)
        try:
            leader_ids = [key_value.value.decode() for key_value in self._scan_range(request)]
        except UnicodeDecodeError as error:
            raise LogCorruptError(f"{self._root.decode()}terms/ is malformed: {error}") from error
        length = self.get_length()
        rows = [
            (int(item.key.rpartition(b"/")[2]), _parse_manifest(item).term)
            for item in self._scan_range(self._build_manifest_request(0, length))
        ]
        indices, entry_terms = [*(row[0] for row in rows), length], [row[1] for row in rows]
        # The trimmed length grows before any entry is deleted.
        trimmed_length = self.get_trimmed_length() if len(rows) < length else 0
        if missing := set(range(trimmed_length, length)).difference(indices):
            raise LogCorruptError(
                f"{self._build_key(b'entries', min(missing)).decode()} is missing"
            )
        return [
            TermRecord(term, leader_id, indices[bisect.bisect_left(entry_terms, term)])
            for term, leader_id in enumerate(leader_ids, start=1)
        ]

    def delete_log(self) -> None:
        """Delete this log and make its space reusable. Compacts the history of the whole etcd."""
        self._resolve_name()
        request = rpc.DeleteRangeRequest(key=self._root, range_end=prefix_range_end(self._root))
        _compact_history(self._client, self._client.call("DeleteRange", request).header.revision)
        self._client.clear_quota_alarm()

    def archive_log(self, record: bytes, length: int) -> bool:
        """Replace the log with a permanent record, unless it has grown beyond length.

        Return whether it is deleted.
        """
        put = _build_put(self._deleted_key, record)
        deletion = _build_delete(self._root, prefix_range_end(self._root))
        conditions = [_compare_number(self._length_key, length)]
        try:
            self._client.call("Txn", rpc.TxnRequest(compare=conditions, success=[put, deletion]))
        except LogUnwritableError:  # Above the quota, etcd accepts only the deletion.
            self._client.call("Txn", rpc.TxnRequest(compare=conditions, success=[deletion]))
        if self.get_length():
            return False
        self.delete_log()  # reclaims the space
        if not self.is_archived():
            with suppress(LogUnwritableError):  # Other logs may still fill the quota.
                self._client.call("Txn", rpc.TxnRequest(success=[put]))
        return True

    def read_deletion_record(self) -> bytes:
        """Return the record of archive_log or of an unfinished restore_log, or b""."""
        return self._read_value(self._deleted_key)

    def delete_deletion_record(self) -> None:
        """Make a deleted log look like one that etcd has never had."""
        self._client.call("DeleteRange", rpc.DeleteRangeRequest(key=self._deleted_key))

    def restore_log(self, source: CommitLog, record: bytes) -> None:
        """Fill this log from source, unless it has a term. Several clients may do so at once.

        Until the last transaction, the log counts as deleted with record. The entries of this
        host's archive stay trimmed.
        """

        def build_transaction(*operations: Any) -> Any:
            return rpc.TxnRequest(compare=[_compare_absent(self._term_key)], success=operations)

        (term, leader_id), length = source.get_leadership(), source.get_length()
        terms, trimmed_length = source.read_terms(), self.get_archive_length() - 1
        if not 0 < trimmed_length < length or source.read_entry(trimmed_length) != next(
            self.read_archive(trimmed_length, length)
        ):
            trimmed_length = 0
        self._client.call("Txn", build_transaction(_build_put(self._deleted_key, record)))
        kept = sorted({item.first_index for item in terms if item.first_index < trimmed_length})
        entries = chain(map(source.read_entry, kept), source.read_entries(trimmed_length))
        self._put_entries(entries, _compare_absent(self._term_key))
        puts = (_build_put(self._build_key(b"terms", item[0]), item[1].encode()) for item in terms)
        while batch := list(islice(puts, _CONCURRENT_ENTRY_COUNT)):
            self._client.call("Txn", build_transaction(*batch))
        terms_end = prefix_range_end(self._root + b"terms/")  # of an interrupted, longer source
        request = build_transaction(
            _build_put(self._term_key, b"%d" % term),
            _build_put(self._leader_key, leader_id.encode()),
            _build_put(self._length_key, b"%d" % length),
            _build_delete(self._build_key(b"terms", term + 1), terms_end),
            _build_delete(self._deleted_key, b""),
            *([_build_put(self._trimmed_key, b"%d" % trimmed_length)] if trimmed_length else []),
        )
        self._client.call("Txn", request)

    def read_first_leader_id(self) -> str:
        """Return the leader id of term 1, which is empty for a log without a term."""
        return self._read_value(self._build_key(b"terms", 1)).decode()

    def _read_value(self, key: bytes) -> bytes:
        key_values = self._client.call("Range", rpc.RangeRequest(key=key)).kvs
        return bytes(key_values[0].value) if key_values else b""

    def count_stored_entries(self) -> int:
        """Return the number of entries, including those of an unfinished restore_log."""
        request = _build_prefix_request(self._root + b"entries/")
        request.count_only = True
        return int(self._client.call("Range", request).count)

    def write_metadata(self, name: str, value: bytes | None) -> None:
        """Store value until the log is deleted. None deletes the key."""
        key = self._metadata_prefix + name.encode()
        if value is None:
            self._client.call("DeleteRange", rpc.DeleteRangeRequest(key=key))
        else:
            self._client.call("Put", rpc.PutRequest(key=key, value=value))

    def write_stored_metadata(self, name: str, value: bytes) -> None:
        """Like write_metadata, but a deleted log stores nothing."""
        put = _build_put(self._metadata_prefix + name.encode(), value)
        request = rpc.TxnRequest(compare=[_compare_present(self._term_key)], success=[put])
        self._client.call("Txn", request)

    def list_metadata(self, prefix: str) -> dict[str, bytes]:
        """Return the values whose names start with prefix, by the rest of the name."""
        key = self._metadata_prefix + prefix.encode()
        key_values = self._scan_range(_build_prefix_request(key, _MANIFEST_PAGE_SIZE))
        return {item.key.removeprefix(key).decode(): bytes(item.value) for item in key_values}

    def read_metadata(self, name: str) -> bytes | None:
        """Return the value of the last write_metadata for name, if any."""
        key = self._metadata_prefix + name.encode()
        key_values = self._client.call("Range", rpc.RangeRequest(key=key)).kvs
        return bytes(key_values[0].value) if key_values else None

    def get_cluster_id(self) -> int:
        """Return the id of the etcd cluster. It outlives every restart and change of members."""
        self.get_length()
        return self._client.cluster_id

    def is_archived(self) -> bool:
        return bool(self.read_deletion_record())

    def close(self) -> None:
        self._client.close()

    def _build_append_batches(
        self, index: int, manifest: _Manifest, payload: bytes
    ) -> Iterator[list[Any]]:
        """Yield the transactions of an append, one list for each round trip."""
        entry_key = self._build_key(b"entries", index)
        prefix = self._build_chunk_prefix(index, manifest)
        fence = [
            _compare_number(self._term_key, manifest.term),
            _compare_number(self._length_key, index),
        ]
        failure = [
            rpc.RequestOp(request_range=self._head_request),
            rpc.RequestOp(request_range=rpc.RangeRequest(key=entry_key)),
        ]

        def build_chunk_transaction(offset: int) -> Any:
            key = prefix + b"%012d" % offset
            put = _build_put(key, payload[offset : offset + CHUNK_BYTES])
            # The absence condition keeps a retry from storing a second revision of the chunk.
            conditions = [*fence, _compare_absent(key)]
            return rpc.TxnRequest(compare=conditions, success=[put], failure=failure)

        # Once `index` is taken, the fence admits no further chunk for it, so these two deletions
        # remove every chunk that an interrupted append left behind.
        index_prefix = self._build_key(b"chunks", index) + b"/"
        operations = [
            _build_delete(index_prefix, prefix),
            _build_delete(prefix_range_end(prefix), prefix_range_end(index_prefix)),
            _build_put(entry_key, msgspec.json.encode(manifest)),
            _build_put(self._length_key, b"%d" % (index + 1)),
        ]
        if len(payload) <= SINGLE_REQUEST_BYTES:
            operations.append(_build_put(prefix + b"%012d" % 0, payload))
        else:
            offsets = range(0, len(payload), CHUNK_BYTES)
            for start in range(0, len(offsets), _CONCURRENT_CHUNK_COUNT):
                batch = offsets[start : start + _CONCURRENT_CHUNK_COUNT]
                yield [build_chunk_transaction(offset) for offset in batch]
        yield [rpc.TxnRequest(compare=fence, success=operations, failure=failure)]

    def _build_manifest_request(self, first_index: int, length: int) -> Any:
        return rpc.RangeRequest(
            key=self._build_key(b"entries", first_index),
            range_end=self._build_key(b"entries", length),
            limit=_MANIFEST_PAGE_SIZE,
        )

    def _read_manifests(self, first_index: int, length: int) -> Iterator[tuple[int, _Manifest]]:
        key_values = self._scan_range(self._build_manifest_request(first_index, length))
        for index in range(first_index, length):
            key, key_value = self._build_key(b"entries", index), next(key_values, None)
            if key_value is None or key_value.key != key:
                raise LogCorruptError(f"{key.decode()} is missing")
            yield index, _parse_manifest(key_value)

    def _scan_range(self, request: Any, first_response: Any = None) -> Iterator[Any]:
        """Page through a range of immutable keys. No revision is pinned, so compaction is safe."""
        response = first_response or self._client.call("Range", request)
        while True:
            yield from response.kvs
            if not response.more:
                return
            if response.kvs[-1].key < request.key:
                raise LogCorruptError(f"the key {response.kvs[-1].key!r} is out of order")
            request.key = response.kvs[-1].key + b"\0"
            response = self._client.call("Range", request)

    def _read_head(self) -> _Head:
        self._resolve_name()
        head = self._retry_on_members(
            lambda: self._parse_head(self._client.call("Range", self._head_request))
        )
        if head.leadership.term:
            self._unresolved_name = None
        return head

    def _retry_on_members(self, operation: Callable[[], _Result]) -> _Result:
        """Repeat the idempotent operation on the next member after each LogCorruptError."""
        errors = []
        for _ in self._client.rotate_members():
            try:
                return operation()
            except LogCorruptError as error:
                errors.append(error)
        raise errors[0]

    def _parse_head(self, response: Any) -> _Head:
        values = {key_value.key: key_value.value for key_value in response.kvs}
        if not values:
            return _Head(Leadership(), 0, 0)
        try:
            leadership = Leadership(int(values[self._term_key]), values[self._leader_key].decode())
            length, trimmed_length = values[self._length_key], values.get(self._trimmed_key, 0)
            return _Head(leadership, int(length), int(trimmed_length))
        except (KeyError, ValueError) as error:
            raise LogCorruptError(f"{self._head_prefix.decode()} is malformed: {error}") from error

    def _build_key(self, kind: bytes, number: int) -> bytes:
        return b"%s%s/%012d" % (self._root, kind, number)

    def _build_chunk_prefix(self, index: int, manifest: _Manifest) -> bytes:
        return self._build_key(b"chunks", index) + f"/{manifest.term}-{manifest.digest}/".encode()


def list_log_ids(
    endpoints: Sequence[str], credentials: Credentials | None, timeout_s: float = DEFAULT_TIMEOUT_S
) -> list[str]:
    """Return the id of each log."""
    with closing(EtcdClient(endpoints, credentials, timeout_s)) as client:
        request, names = _build_prefix_request(_LOGS_PREFIX, limit=1), []
        request.keys_only = True
        while (response := client.call("Range", request)).kvs:
            key = response.kvs[0].key
            name, separator, _ = key.removeprefix(_LOGS_PREFIX).partition(b"/")
            if not (separator and request.key <= key < request.range_end):
                raise LogCorruptError(f"the key {key!r} is malformed or out of order")
            names.append(unquote(name.decode(errors="replace")))
            request.key = prefix_range_end(_LOGS_PREFIX + name + b"/")
    return names


def read_deletion_records(
    endpoints: Sequence[str], credentials: Credentials | None
) -> dict[str, bytes]:
    """Return the record of each deleted log, by log id."""
    with closing(EtcdClient(endpoints, credentials, DEFAULT_TIMEOUT_S)) as client:
        key_values = client.call("Range", _build_prefix_request(_DELETED_PREFIX)).kvs
    return {
        unquote(item.key.removeprefix(_DELETED_PREFIX).decode()): item.value for item in key_values
    }


def free_space(endpoints: Sequence[str], credentials: Credentials | None) -> None:
    """Compact and shrink each member's database, and end a quota alarm."""
    with closing(EtcdClient(endpoints, credentials, DEFAULT_TIMEOUT_S)) as client:
        response = client.call("Range", rpc.RangeRequest(key=_LOGS_PREFIX))
        _compact_history(client, response.header.revision)
        client.clear_quota_alarm(must_shrink=True)


def _quote_name(name: str) -> bytes:
    """Quoting keeps the keys of the name "a/b" out of the range of the name "a"."""
    return quote(name, safe="").encode()


def _compact_history(client: EtcdClient, revision: int) -> None:
    try:
        client.call("Compact", rpc.CompactionRequest(revision=revision, physical=True))
    except LogUnavailableError as error:
        if "required revision has been compacted" not in str(error):
            raise


def _parse_manifest(key_value: Any) -> _Manifest:
    try:
        return msgspec.json.decode(key_value.value, type=_Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise LogCorruptError(f"{key_value.key!r} is malformed: {error}") from error


def _build_prefix_request(prefix: bytes, limit: int = 0) -> Any:
    return rpc.RangeRequest(key=prefix, range_end=prefix_range_end(prefix), limit=limit)


def _build_put(key: bytes, value: bytes) -> Any:
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value))


def _join_puts(groups: Iterable[list[Any]]) -> Iterator[list[Any]]:
    """Join consecutive groups of operations into transactions of up to CHUNK_BYTES."""
    puts, byte_count = list[Any](), 0
    for group in groups:
        size = sum(put.ByteSize() for put in group)
        if puts and (byte_count + size > CHUNK_BYTES or len(puts + group) > _MAX_OPERATION_COUNT):
            yield puts
            puts, byte_count = [], 0
        puts, byte_count = puts + group, byte_count + size
    if puts:
        yield puts


def _build_delete(start_key: bytes, end_key: bytes) -> Any:
    request = rpc.DeleteRangeRequest(key=start_key, range_end=end_key)
    return rpc.RequestOp(request_delete_range=request)


def _compare_number(key: bytes, number: int) -> Any:
    return _compare_value(key, str(number))


def _compare_value(key: bytes, value: str) -> Any:
    return rpc.Compare(key=key, target="VALUE", result="EQUAL", value=value.encode())


def _compare_absent(key: bytes) -> Any:
    return rpc.Compare(key=key, target="VERSION", result="EQUAL", version=0)


def _compare_present(key: bytes) -> Any:
    return rpc.Compare(key=key, target="VERSION", result="GREATER", version=0)
