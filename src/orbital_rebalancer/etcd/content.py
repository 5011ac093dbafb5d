"""Compares the databases of running members, because etcd's database file has no checksums."""

from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import grpc
import xxhash

from orbital_rebalancer.etcd.config import ClusterConfig
from orbital_rebalancer.storage.commit_log import LogCorruptError
from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs
from orbital_rebalancer.storage.etcd_log import EtcdLog, list_log_names

_REVISION_TIMEOUT_S = 3.0
_PAGE_TIMEOUT_S = 30.0
_MIN_PAGE_KEY_COUNT = 32
"""This many of the largest values fit into one response."""
_MAX_PAGE_KEY_COUNT = 512
_TARGET_PAGE_BYTES = 2**23


def compute_digests(config: ClusterConfig, indices: Sequence[int]) -> dict[int, bytes]:
    """Return a digest of all keys at one revision, for each member of indices that answers."""

    def read_revision(index: int) -> int:
        with open_channel(config.endpoints[index], config.credentials) as channel:
            try:
                response = stubs.KVStub(channel).Range(
                    rpc.RangeRequest(key=b"\0"), _REVISION_TIMEOUT_S
                )
            except grpc.RpcError:
                return 0
        return int(response.header.revision)

    def compute_digest(index: int) -> bytes | None:
        with open_channel(config.endpoints[index], config.credentials) as channel:
            try:
                return _hash_keys(stubs.KVStub(channel), max(revisions.values()))
            except grpc.RpcError as error:
                # The read is linearizable, so an intact member has reached that revision.
                return b"behind" if "future revision" in error.details() else None

    with ThreadPoolExecutor(len(indices)) as pool:
        revisions = dict(zip(indices, pool.map(read_revision, indices), strict=True))
        reachable = [index for index in indices if revisions[index]]
        digests = dict(zip(reachable, pool.map(compute_digest, reachable), strict=True))
    return {index: digest for index, digest in digests.items() if digest is not None}


def _hash_keys(stub: Any, revision: int) -> bytes:
    """Read in pages, since etcd's own HashKV blocks writes while it reads the whole database."""
    digest = xxhash.xxh3_128()
    request = rpc.RangeRequest(
        key=b"\0", range_end=b"\0", revision=revision, limit=_MIN_PAGE_KEY_COUNT
    )
    while True:
        try:
            response = stub.Range(request, _PAGE_TIMEOUT_S)
        except grpc.RpcError as error:
            is_too_large = error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
            if not is_too_large or request.limit == _MIN_PAGE_KEY_COUNT:
                raise
            request.limit = _MIN_PAGE_KEY_COUNT
            continue
        for key_value in response.kvs:
            digest.update(key_value.SerializeToString(deterministic=True))
        # A corrupt key may precede request.key, and the scan must end nevertheless.
        if not response.more or response.kvs[-1].key < request.key:
            return digest.digest()
        request.key = response.kvs[-1].key + b"\0"
        factor = 2 if response.ByteSize() < _TARGET_PAGE_BYTES else 0.5
        request.limit = min(
            max(int(request.limit * factor), _MIN_PAGE_KEY_COUNT), _MAX_PAGE_KEY_COUNT
        )


def find_damage(config: ClusterConfig, index: int) -> str | None:
    """Return why a log cannot be read from member index, or None if every checksum matches.

    Raises LogUnavailableError if the member does not answer.
    """
    endpoints, name = [config.endpoints[index]], "?"
    try:
        for name in list_log_names(endpoints, config.credentials, _REVISION_TIMEOUT_S):
            log = EtcdLog(endpoints, name, config.credentials, timeout_s=_REVISION_TIMEOUT_S)
            with closing(log):
                for _ in log.read_entries():
                    pass
    except LogCorruptError as error:
        return f"log {name!r}: {error}"
    return None


def find_damaged_members(config: ClusterConfig, digests: Mapping[int, bytes]) -> dict[int, str]:
    """Return the result of find_damage for each member of digests that has one."""
    representatives = {digest: index for index, digest in digests.items()}
    damages = {digest: find_damage(config, index) for digest, index in representatives.items()}
    return {index: text for index, digest in digests.items() if (text := damages[digest])}
