"""The replicated commit log, on etcd.

Keys under the prefix:

    head/{term,length,leader}        every write of an entry compares the term and the length
    terms/TERM                       the leader id
    entries/INDEX                    the manifest, which makes the entry visible
    chunks/INDEX/TERM-DIGEST/OFFSET  the payload
    debits/DIGEST                    a LoadDebited event of a job of several hosts
    provisioned/HOST                 the host has generated its tiles for a log without entries
    job-ids/ID                       the id in the first entry, for a release that computes ID
    metadata/approval                the stopping limits that host 0 has validated, and the length
    metadata/limits                  the stopping limits of the newest term
    metadata/gauges/HOST             the battery gauges of a host whose satellites are stopped
    metadata/modules/DIGEST          the code hash of a user's module, for each path and name

Keys that outlive the log:

    archived/NAME                    the length and first leader of the name's last job, if finished
    archived/NAME/LEADER             the length of each finished job, by its first leader's id

(index, term, digest) is an append's unique id. A chunk key therefore has only one possible
value, and no writer can damage the chunks of another.
"""

import bisect
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from itertools import islice
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote, unquote

import msgspec
import xxhash
from aetcd.utils import prefix_range_end

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.storage.commit_log import (
    CommitLog,
    FencedError,
    Leadership,
    LogCorruptError,
    LogEntry,
    LogUnavailableError,
    LogUnwritableError,
    TermRecord,
    validate_entry,
)
from orbital_rebalancer.storage.etcd_client import EtcdClient, rpc
from orbital_rebalancer.transport.credentials import Credentials

DEFAULT_TIMEOUT_S = 30.0
SINGLE_REQUEST_BYTES = 2**20  # etcd refuses requests above 1.5 MiB by default.
CHUNK_BYTES = 2**18  # etcd keeps its last 5,000 requests in memory, so chunks are small.
_CONCURRENT_CHUNK_COUNT = 32
_CONCURRENT_ENTRY_COUNT = 16
_MANIFEST_PAGE_SIZE = 1000
_DEBIT_BATCH_SIZE = 16
_LOGS_PREFIX = b"/orbital-rebalancer/1/"
_ARCHIVED_PREFIX = b"/orbital-rebalancer/archived/"
_Result = TypeVar("_Result")


class _Manifest(NamedTuple):
    term: int
    digest: str


class EtcdLog:
    """Implements CommitLog. A request that fails for `timeout_s` raises LogUnavailableError."""

    def __init__(
        self,
        endpoints: Sequence[str],
        prefix: str,
        credentials: Credentials | None = None,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        self._client = EtcdClient(endpoints, credentials, timeout_s)
        # Quoting keeps the keys of prefix "a/b" out of the range of prefix "a".
        name = quote(prefix, safe="").encode()
        self._root = _LOGS_PREFIX + name + b"/"
        self._archived_key = _ARCHIVED_PREFIX + name
        self._archived_lengths_prefix = self._archived_key + b"/"
        self._head_prefix = self._root + b"head/"
        self._debits_prefix = self._root + b"debits/"
        self._term_key = self._head_prefix + b"term"
        self._length_key = self._head_prefix + b"length"
        self._leader_key = self._head_prefix + b"leader"
        self._head_request = _build_prefix_request(self._head_prefix)

    def get_leadership(self) -> Leadership:
        return self._read_head()[0]

    def get_length(self) -> int:
        return self._read_head()[1]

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
            # A coordinator of an archived job may still run. A new job calls clear_archive first.
            conditions = [_compare_absent(self._term_key), _compare_absent(self._archived_key)]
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
        leadership, _ = self._parse_head(response.responses[0].response_range)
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
                leadership, length = self._parse_head(head)
                if (leadership.term, length) != (term, index):
                    raise FencedError(term, index, leadership.term, length)
                # Otherwise the only failed condition is that this chunk be absent.

    def read_entries(self, first_index: int = 0) -> Iterator[LogEntry]:
        errors = []
        for _ in self._client.rotate_members():  # Only one member's database may be corrupt.
            try:
                for entry in self._read_member_entries(first_index):
                    first_index = entry.index + 1
                    yield entry
                return
            except LogCorruptError as error:
                errors.append(error)
        raise errors[0]

    def _read_member_entries(self, first_index: int) -> Iterator[LogEntry]:
        manifests = self._read_manifests(first_index)
        while batch := list(islice(manifests, _CONCURRENT_ENTRY_COUNT)):
            prefixes = [self._build_chunk_prefix(*item) for item in batch]
            requests = [_build_prefix_request(key, _CONCURRENT_CHUNK_COUNT) for key in prefixes]
            responses = self._client.call_concurrently("Range", requests)
            for (index, manifest), prefix, *page in zip(
                batch, prefixes, requests, responses, strict=True
            ):
                payload = b"".join(chunk.value for chunk in self._scan_range(*page))
                if xxhash.xxh3_128_hexdigest(payload) != manifest.digest:
                    raise LogCorruptError(f"the chunks under {prefix.decode()} fail their checksum")
                yield LogEntry(index, manifest.term, payload)

    def read_terms(self) -> list[TermRecord]:
        # first_index is computed, not stored: storing it would make acquire_term conditional on
        # the length, and a leader that keeps appending could then starve its successor.
        request = _build_prefix_request(self._root + b"terms/", _MANIFEST_PAGE_SIZE)
        leader_ids = [key_value.value.decode() for key_value in self._scan_range(request)]
        entry_terms = [manifest.term for _, manifest in self._read_manifests(0)]
        return [
            TermRecord(term, leader_id, bisect.bisect_left(entry_terms, term))
            for term, leader_id in enumerate(leader_ids, start=1)
        ]

    def delete_log(self) -> None:
        """Delete this log and make its space reusable. Compacts the history of the whole etcd."""
        request = rpc.DeleteRangeRequest(key=self._root, range_end=prefix_range_end(self._root))
        _compact_history(self._client, self._client.call("DeleteRange", request).header.revision)
        self._client.clear_quota_alarm()

    def archive_log(self) -> None:
        """Delete a finished log that has been copied. A marker tells hosts that return later."""
        marker = _build_archive_marker(self) or self._read_value(self._archived_key)
        operations = [_build_put(self._archived_key, marker), *self._build_length_puts(marker)]
        request = rpc.TxnRequest(success=operations)
        try:
            self._client.call("Txn", request)
        except LogUnwritableError:  # Above the quota, etcd accepts only the deletion.
            self.delete_log()
            with suppress(LogUnwritableError):  # Other logs may still fill the quota.
                self._client.call("Txn", request)
        else:
            self.delete_log()

    def _build_length_puts(self, marker: bytes) -> list[Any]:
        """Return the operation that stores the length in marker under its job's own key, if any."""
        length, _, origin = marker.partition(b" ")
        return [_build_put(self._archived_lengths_prefix + origin, length)] if origin else []

    def restore_log(self, source: CommitLog) -> None:
        """Undo archive_log from its copy. The log stays empty until the last transaction."""

        def write_operations(*operations: Any) -> None:
            condition = _compare_absent(self._term_key)
            self._client.call("Txn", rpc.TxnRequest(compare=[condition], success=operations))

        marker = _build_archive_marker(source)
        write_operations(_build_put(self._archived_key, marker))  # The other hosts wait meanwhile.
        prefix = self._root + b"provisioned/"
        if key_values := self._client.call("Range", _build_prefix_request(prefix)).kvs:
            indices = [int(key_value.key.removeprefix(prefix)) for key_value in key_values]
            raise InputError(
                f"hosts {indices} found no trace of this job in etcd, took it for a new one and "
                "generated their tiles again. Stop them, delete their directories and launch them "
                "again. Then repeat this command."
            )
        for index, term, payload in source.read_entries():
            manifest = _Manifest(term, xxhash.xxh3_128_hexdigest(payload))
            prefix = self._build_chunk_prefix(index, manifest)
            size = SINGLE_REQUEST_BYTES if len(payload) <= SINGLE_REQUEST_BYTES else CHUNK_BYTES
            for offset in range(0, len(payload), size):
                chunk = payload[offset : offset + size]
                write_operations(_build_put(prefix + b"%012d" % offset, chunk))
            entry_key = self._build_key(b"entries", index)
            write_operations(_build_put(entry_key, msgspec.json.encode(manifest)))
        for term, leader_id, _ in source.read_terms():
            write_operations(_build_put(self._build_key(b"terms", term), leader_id.encode()))
        term, leader_id = source.get_leadership()
        write_operations(
            _build_put(self._term_key, b"%d" % term),
            _build_put(self._leader_key, leader_id.encode()),
            _build_put(self._length_key, b"%d" % source.get_length()),
            _build_delete(self._archived_key, b""),
            _build_delete(self._archived_lengths_prefix + marker.partition(b" ")[2], b""),
        )

    def read_archived_length(self, copy: CommitLog) -> int | None:
        """Return the length at which the log of copy was archived, or None without its marker.

        A marker of release 0.3.0 is empty, and gives 0.
        """
        copy_origin = _build_archive_marker(copy).partition(b" ")[2]
        if length := self._read_value(self._archived_lengths_prefix + copy_origin):
            return int(length)
        length, _, origin = self._read_value(self._archived_key).partition(b" ")
        if not origin:
            return 0 if self.is_archived() else None
        return int(length) if origin == copy_origin else None

    def read_first_leader_id(self) -> str:
        """Return the leader id of term 1, which is empty for a log without a term."""
        return self._read_value(self._build_key(b"terms", 1)).decode()

    def is_job_archived(self, first_leader_id: str) -> bool:
        """Return whether the log of first_leader_id is archived, even if its name is reused."""
        return self.read_first_leader_id() != first_leader_id and bool(
            self._read_value(self._archived_lengths_prefix + first_leader_id.encode())
        )

    def has_archived_lengths(self) -> bool:
        """Return whether etcd has the length of any finished job of this name."""
        request = _build_prefix_request(self._archived_lengths_prefix, limit=1)
        return bool(self._client.call("Range", request).kvs)

    def delete_archived_lengths(self) -> None:
        """Delete the lengths of all finished jobs of this name, so that backups can continue."""
        prefix = self._archived_lengths_prefix
        request = rpc.DeleteRangeRequest(key=prefix, range_end=prefix_range_end(prefix))
        self._client.call("DeleteRange", request)

    def _read_value(self, key: bytes) -> bytes:
        key_values = self._client.call("Range", rpc.RangeRequest(key=key)).kvs
        return bytes(key_values[0].value) if key_values else b""

    def count_stored_entries(self) -> int:
        """Return the number of entries, including those of an unfinished restore_log."""
        request = _build_prefix_request(self._root + b"entries/")
        request.count_only = True
        return int(self._client.call("Range", request).count)

    def clear_archive(self) -> None:
        """Free the name of an archived log for a new job. A log with a term is not changed."""
        operations = [
            *self._build_length_puts(self._read_value(self._archived_key)),  # for format version 4
            _build_delete(self._archived_key, b""),
            _build_delete(self._root, prefix_range_end(self._root)),
        ]
        condition = _compare_absent(self._term_key)
        self._client.call("Txn", rpc.TxnRequest(compare=[condition], success=operations))

    def mark_provisioned(self, host_index: int, is_provisioned: bool) -> None:
        """restore_log refuses while a host has the tiles of a job that has yet to begin."""
        key = self._build_key(b"provisioned", host_index)
        operation = _build_put(key, b"") if is_provisioned else _build_delete(key, b"")
        self._client.call("Txn", rpc.TxnRequest(success=[operation]))

    def write_job_alias(self, alias: str, job_id: str) -> None:
        """Record that the job job_id of this log is the one for which a later release has alias."""
        self._client.call(
            "Put", rpc.PutRequest(key=self._build_alias_key(alias), value=job_id.encode())
        )

    def resolve_job_alias(self, alias: str) -> str:
        """Return the job_id of write_job_alias, or else alias."""
        key_values = self._client.call(
            "Range", rpc.RangeRequest(key=self._build_alias_key(alias))
        ).kvs
        return str(key_values[0].value.decode()) if key_values else alias

    def write_metadata(self, name: str, value: bytes | None) -> None:
        """Store value until the log is deleted. None deletes the key."""
        key = self._root + b"metadata/" + name.encode()
        if value is None:
            self._client.call("DeleteRange", rpc.DeleteRangeRequest(key=key))
        else:
            self._client.call("Put", rpc.PutRequest(key=key, value=value))

    def write_metadata_if_absent(self, names: set[str], value: bytes) -> bytes | None:
        """Store value for all of names, or for none. Return it, or another value that one has.

        A log without a term stores nothing, and gives None.
        """
        has_term = rpc.Compare(key=self._term_key, target="VERSION", result="GREATER", version=0)
        while self.get_leadership().term:  # Unlike a transaction, this costs etcd no disk write.
            values = {name: self.read_metadata(name) for name in names}
            if other_values := set(values.values()) - {None, value}:
                return other_values.pop()
            prefix = self._root + b"metadata/"
            keys = [prefix + name.encode() for name in names if values[name] is None]
            request = rpc.TxnRequest(
                compare=[has_term, *map(_compare_absent, keys)],
                success=[_build_put(key, value) for key in keys],
            )
            if not keys or self._client.call("Txn", request).succeeded:
                return value
        return None

    def read_metadata(self, name: str) -> bytes | None:
        """Return the value of the last write_metadata for name, if any."""
        key = self._root + b"metadata/" + name.encode()
        key_values = self._client.call("Range", rpc.RangeRequest(key=key)).kvs
        return bytes(key_values[0].value) if key_values else None

    def write_debits(self, leader_id: str, lines: Iterable[bytes]) -> None:
        """Store each of lines once. Raise FencedError unless leader_id has the current term."""
        # Unlike the term, the id also fences a coordinator of an earlier job of this name.
        fence = rpc.Compare(
            key=self._leader_key, target="VALUE", result="EQUAL", value=leader_id.encode()
        )
        failure, prefix = [rpc.RequestOp(request_range=self._head_request)], self._debits_prefix
        puts = (
            _build_put(prefix + xxhash.xxh3_128_hexdigest(line).encode(), line) for line in lines
        )
        while batch := list(islice(puts, _DEBIT_BATCH_SIZE)):
            request = rpc.TxnRequest(compare=[fence], success=batch, failure=failure)
            if not (response := self._client.call("Txn", request)).succeeded:
                leadership, length = self._parse_head(response.responses[0].response_range)
                raise FencedError(0, length, leadership.term, length)

    def read_debits(self) -> list[bytes]:
        """Return the lines of write_debits that match their digest."""
        request = _build_prefix_request(self._debits_prefix, _MANIFEST_PAGE_SIZE)
        return [
            item.value
            for item in self._scan_range(request)
            if item.key.endswith(xxhash.xxh3_128_hexdigest(item.value).encode())
        ]

    def _build_alias_key(self, alias: str) -> bytes:
        return self._root + b"job-ids/" + alias.encode()

    def get_cluster_id(self) -> int:
        """Return the id of the etcd cluster. It outlives every restart and change of members."""
        self.get_length()
        return self._client.cluster_id

    def is_archived(self) -> bool:
        return bool(self._client.call("Range", rpc.RangeRequest(key=self._archived_key)).count)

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

    def _read_manifests(self, first_index: int) -> Iterator[tuple[int, _Manifest]]:
        length = self.get_length()
        request = rpc.RangeRequest(
            key=self._build_key(b"entries", first_index),
            range_end=self._build_key(b"entries", length),
            limit=_MANIFEST_PAGE_SIZE,
        )
        key_values = self._scan_range(request)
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

    def _read_head(self) -> tuple[Leadership, int]:
        return self._retry_on_members(
            lambda: self._parse_head(self._client.call("Range", self._head_request))
        )

    def _retry_on_members(self, operation: Callable[[], _Result]) -> _Result:
        """Repeat the idempotent operation on the next member after each LogCorruptError."""
        errors = []
        for _ in self._client.rotate_members():
            try:
                return operation()
            except LogCorruptError as error:
                errors.append(error)
        raise errors[0]

    def _parse_head(self, response: Any) -> tuple[Leadership, int]:
        values = {key_value.key: key_value.value for key_value in response.kvs}
        if not values:
            return Leadership(), 0
        try:
            leadership = Leadership(int(values[self._term_key]), values[self._leader_key].decode())
            return leadership, int(values[self._length_key])
        except (KeyError, ValueError) as error:
            raise LogCorruptError(f"{self._head_prefix.decode()} is malformed: {error}") from error

    def _build_key(self, kind: bytes, number: int) -> bytes:
        return b"%s%s/%012d" % (self._root, kind, number)

    def _build_chunk_prefix(self, index: int, manifest: _Manifest) -> bytes:
        return self._build_key(b"chunks", index) + f"/{manifest.term}-{manifest.digest}/".encode()


def list_log_names(
    endpoints: Sequence[str], credentials: Credentials | None, timeout_s: float = DEFAULT_TIMEOUT_S
) -> list[str]:
    """Return the name of each log."""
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


def count_log_entries(endpoints: Sequence[str], credentials: Credentials | None) -> dict[str, int]:
    """Return the entry count of each log, by name."""
    entry_counts = {}
    for name in list_log_names(endpoints, credentials):
        with closing(EtcdLog(endpoints, name, credentials)) as log:
            entry_counts[name] = 0
            with suppress(LogCorruptError):  # A damaged log is listed, so that it can be deleted.
                entry_counts[name] = log.get_length()
    return entry_counts


def free_space(endpoints: Sequence[str], credentials: Credentials | None) -> None:
    """Compact and shrink each member's database, and end a quota alarm."""
    with closing(EtcdClient(endpoints, credentials, DEFAULT_TIMEOUT_S)) as client:
        response = client.call("Range", rpc.RangeRequest(key=_LOGS_PREFIX))
        _compact_history(client, response.header.revision)
        client.clear_quota_alarm(must_shrink=True)


def _build_archive_marker(log: CommitLog) -> bytes:
    """Return the length, and the first leader's random id, since a later job may reuse the name."""
    terms = log.read_terms()
    return f"{log.get_length()} {terms[0].leader_id}".encode() if terms else b""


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


def _build_delete(start_key: bytes, end_key: bytes) -> Any:
    request = rpc.DeleteRangeRequest(key=start_key, range_end=end_key)
    return rpc.RequestOp(request_delete_range=request)


def _compare_number(key: bytes, number: int) -> Any:
    return rpc.Compare(key=key, target="VALUE", result="EQUAL", value=b"%d" % number)


def _compare_absent(key: bytes) -> Any:
    return rpc.Compare(key=key, target="VERSION", result="EQUAL", version=0)
