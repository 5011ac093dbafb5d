"""Separates the committed chain of a log from the provisional entries of other forks."""

import hashlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import xxhash

from orbital_rebalancer.records.facts import Fact
from orbital_rebalancer.records.log import (
    ChainRecord,
    Commit,
    Continuation,
    Delivery,
    Finish,
    Lease,
    LogRecord,
    Plan,
    Succession,
    decode_log_record,
)


class ChainEntry(NamedTuple):
    """A decoded entry and the SHA-256 of its payload."""

    record: LogRecord
    digest: bytes


class CommittedEntry(NamedTuple):
    """A ChainEntry of the committed chain."""

    record: ChainRecord
    digest: bytes


def decode_entry(payload: bytes) -> ChainEntry:
    return ChainEntry(decode_log_record(payload), hashlib.sha256(payload).digest())


def compute_entry_checksum(index: int, term: int, payload: bytes) -> bytes:
    """Covers what no previous_hash does: the terms, the deliveries and each fork's last entry."""
    return xxhash.xxh3_128_digest(b"%d %d " % (index, term) + xxhash.xxh3_128_digest(payload))


def matches_checksum(index: int, term: object, payload: object, checksum: bytes | None) -> bool:
    """Verify a row of a SQLite log. Before format version 4, an entry had no checksum."""
    if not (isinstance(term, int) and isinstance(payload, bytes)):
        return False
    return checksum in (None, compute_entry_checksum(index, term, payload))


def get_author(record: LogRecord) -> int | None:
    """Return the satellite that wrote record, or None for the ground."""
    if isinstance(record, Plan):
        return record.schedule.leader
    return record.leader if isinstance(record, Commit | Succession) else None


def is_rescue(record: LogRecord) -> bool:
    """Whether record adds a rescuer to the open lease, and so is no link of the chain."""
    return isinstance(record, Lease) and record.is_rescue is True


def suspends_lease(record: ChainRecord, is_leased: bool) -> bool:
    """Whether record is no link of the chain, so that an open lease can go on after it."""
    return is_leased and isinstance(record, Finish | Continuation) and record.format_version > 3


class ChainResolver:
    """Takes the entries in the order of the log."""

    def __init__(self) -> None:
        self.provisional: dict[bytes, Plan | Commit | Succession] = {}
        """By digest and in log order, the entries that no Delivery has committed."""
        self.head_hash = b""
        """The digest of the last link of the committed chain."""
        self._is_leased = False

    def add_entry(self, entry: ChainEntry) -> list[CommittedEntry]:
        """Return what entry commits, in chain order. A Delivery follows its entries."""
        record, digest = entry
        if isinstance(record, Fact) or is_rescue(record):
            return []
        if isinstance(record, Plan | Commit | Succession) and get_author(record) is not None:
            self.provisional[digest] = record
            return []
        if isinstance(record, Lease):
            self._is_leased = record.holder is not None
        elif suspends_lease(record, self._is_leased):
            digest = self.head_hash
        entries, self.head_hash = [CommittedEntry(record, digest)], digest
        if isinstance(record, Delivery):
            digest = self.head_hash = record.previous_hash
            while (ancestor := self.provisional.pop(digest, None)) is not None:
                entries.append(CommittedEntry(ancestor, digest))
                digest = ancestor.previous_hash
        return entries[::-1]

    def iterate_committed(self, payloads: Iterable[bytes]) -> Iterator[ChainRecord]:
        """Yield the committed chain of a whole log."""
        for payload in payloads:
            for entry in self.add_entry(decode_entry(payload)):
                yield entry.record
