"""A commit log in memory, for the simulator and tests."""

import threading
from collections.abc import Iterator

from orbital_rebalancer.storage.commit_log import (
    FencedError,
    Leadership,
    LogEntry,
    TermRecord,
    validate_entry,
)


class MemoryLog:
    """Implements CommitLog. All clients share one instance, which `close` leaves usable."""

    def __init__(self) -> None:
        self._entries: list[LogEntry] = []
        self._terms: list[TermRecord] = []
        self._lock = threading.RLock()

    def get_leadership(self) -> Leadership:
        with self._lock:
            return Leadership(*self._terms[-1][:2]) if self._terms else Leadership()

    def acquire_term(self, expected_term: int, leader_id: str) -> int | None:
        term = expected_term + 1
        with self._lock:
            if len(self._terms) == expected_term:
                self._terms.append(TermRecord(term, leader_id, len(self._entries)))
            return term if self.get_leadership() == (term, leader_id) else None

    def append(self, term: int, index: int, payload: bytes) -> None:
        validate_entry(term, index, payload)
        entry = LogEntry(index, term, bytes(payload))
        with self._lock:
            if (term, index) == (len(self._terms), len(self._entries)):
                self._entries.append(entry)
            elif self._entries[index : index + 1] != [entry]:
                raise FencedError(term, index, len(self._terms), len(self._entries))

    def read_entries(self, first_index: int = 0) -> Iterator[LogEntry]:
        yield from self._entries[first_index:]

    def read_entry(self, index: int) -> LogEntry:
        return self._entries[index]

    def read_terms(self) -> list[TermRecord]:
        return list(self._terms)

    def get_length(self) -> int:
        return len(self._entries)

    def is_archived(self) -> bool:
        return False

    def close(self) -> None:
        pass
