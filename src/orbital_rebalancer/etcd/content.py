"""Compares the databases of running members, because etcd's database file has no checksums."""

import re
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from typing import Any

import grpc

from orbital_rebalancer.etcd.config import ClusterConfig
from orbital_rebalancer.storage.commit_log import LogCorruptError
from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs
from orbital_rebalancer.storage.etcd_log import EtcdLog, list_log_ids

_REVISION_TIMEOUT_S = 3.0
_HASH_TIMEOUT_S = 300.0
_COMPACTED = b"compacted"
_ALL_KEYS = b"\0"
"""As a range_end, this sets no upper bound."""
_DATABASE_ERROR = re.compile(
    rb"/(mvcc|backend|bbolt)\.|failed to recover v3 backend|of the backend is missing"
    rb"|failed to (open|read) WAL"  # also if the .snap file at which the WAL begins is lost
)
_SYSTEM_ERROR = re.compile(
    rb"no space left|quota exceeded|out of memory|cannot allocate|too many open|file too large"
    rb"|operation not permitted|permission denied|read-only file system|failed to commit tx"
)


def compute_digests(config: ClusterConfig, indices: Sequence[int]) -> dict[int, bytes]:
    """Return a digest of all revisions up to one, for each member of indices that answers.

    The digests of healthy members are equal. If compactions prevent a comparison, there are none.
    """
    digests = _hash_members(config, indices)
    if len(set(digests.values())) > 1:  # A compaction may have come between two members' hashes.
        earlier_compactions = _get_compact_revisions(digests)
        digests = _hash_members(config, indices)
        has_compacted = _get_compact_revisions(digests) != earlier_compactions
        if has_compacted and len(set(digests.values())) > 1:
            return {}
    return {} if list(digests.values()).count(_COMPACTED) > len(digests) / 2 else digests


def _get_compact_revisions(digests: Mapping[int, bytes]) -> dict[int, bytes]:
    return {index: digest.partition(b":")[0] for index, digest in digests.items()}


def _hash_members(config: ClusterConfig, indices: Sequence[int]) -> dict[int, bytes]:
    channels, revisions, digests = {}, {}, {}
    with ExitStack() as stack:
        for index in indices:
            channel = open_channel(config.endpoints[index], config.credentials)
            channels[index] = stack.enter_context(channel)
            with suppress(grpc.RpcError):
                revisions[index] = _read_revision(channel)
        for index in revisions:  # in turn, since a member may apply no write while it hashes
            with suppress(grpc.RpcError):
                digests[index] = _hash_member(channels[index], max(revisions.values()))
    return digests


def _read_revision(channel: Any) -> int:
    """The read is linearizable, so the member has then applied every committed write."""
    response = stubs.KVStub(channel).Range(rpc.RangeRequest(key=b"\0"), _REVISION_TIMEOUT_S)
    return int(response.header.revision)


def _hash_member(channel: Any, revision: int) -> bytes:
    """Return `COMPACT_REVISION:HASH` of the member's database, or why it has no such hash."""
    if _read_revision(channel) < revision:
        return b"behind"
    compute_hash = stubs.MaintenanceStub(channel).HashKV
    try:
        # Without a live key, etcd also hashes the revisions that a compaction has yet to delete.
        if not _count_keys(channel, revision, _ALL_KEYS):
            return b"empty"
        response = compute_hash(rpc.HashKVRequest(revision=revision), _HASH_TIMEOUT_S)
        # This fails if etcd has compacted revision. Version 3.4 refuses to hash it then. 3.5 may
        # return a hash that it cached during the compaction, which a rejoined member lacks.
        _count_keys(channel, revision - 1)
    except grpc.RpcError as error:
        if "compacted" not in error.details():
            raise
        response = compute_hash(rpc.HashKVRequest(), _HASH_TIMEOUT_S)  # current, and never cached
        if response.header.revision != revision:
            return _COMPACTED
    return b"%d:%d" % (response.compact_revision, response.hash)


def _count_keys(channel: Any, revision: int, range_end: bytes = b"") -> int:
    """Return the number of keys below range_end at revision. Raise RpcError if it is compacted."""
    request = rpc.RangeRequest(key=b"\0", range_end=range_end, revision=revision, count_only=True)
    return int(stubs.KVStub(channel).Range(request, _REVISION_TIMEOUT_S).count)


def is_database_crash(output: bytes) -> bool:
    """Return whether the last output of etcd blames its database, and not a refused system call."""
    return bool(_DATABASE_ERROR.search(output)) and not _SYSTEM_ERROR.search(output)


def find_damage(config: ClusterConfig, index: int) -> str | None:
    """Return why a log cannot be read from member index, or None if every checksum matches.

    Raises LogUnavailableError if the member does not answer.
    """
    endpoints, name = [config.endpoints[index]], "?"
    try:
        for name in list_log_ids(endpoints, config.credentials, _REVISION_TIMEOUT_S):
            log = EtcdLog(
                endpoints, name, config.credentials, timeout_s=_REVISION_TIMEOUT_S, is_log_id=True
            )
            with closing(log):
                log.verify_stored_entries()
    except LogCorruptError as error:
        return f"log {name!r}: {error}"
    return None


def find_damaged_members(config: ClusterConfig, digests: Mapping[int, bytes]) -> dict[int, str]:
    """Return the result of find_damage for each member of digests that has one."""
    representatives = {digest: index for index, digest in digests.items()}
    damages = {digest: find_damage(config, index) for digest, index in representatives.items()}
    return {index: text for index, digest in digests.items() if (text := damages[digest])}
