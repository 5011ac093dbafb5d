"""The commit log interface: one fenced, append-only sequence of opaque entries."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple, Protocol

from orbital_rebalancer.records.log_head import LogHead, build_log_head

MAX_PAYLOAD_BYTES = 256 * 2**20


class LogEntry(NamedTuple):
    index: int  # type: ignore[assignment]  # Shadows tuple.index.
    term: int
    payload: bytes


class Leadership(NamedTuple):
    """The current fencing token and its holder. A new log has term 0 and no leader."""

    term: int = 0
    leader_id: str = ""


class TermRecord(NamedTuple):
    """One acquired term; `first_index` is the length of the log at the acquisition."""

    term: int
    leader_id: str
    first_index: int


class FencedError(RuntimeError):
    """The append was refused and will never take effect: its term or index is not current."""

    def __init__(self, term: int, index: int, current_term: int, length: int) -> None:
        super().__init__(term, index, current_term, length)

    def __str__(self) -> str:
        return "append at term {}, index {} refused: the log is at term {}, length {}".format(
            *self.args
        )


class LogUnavailableError(RuntimeError):
    """The log did not answer within the timeout. A write may or may not take effect."""


class LogUnwritableError(LogUnavailableError):
    """The log refuses writes, and will until its user makes room or repairs it."""


class LogTrimmedError(LogUnavailableError):
    """The entry has left etcd, and this host's archive lacks it. Another host can return it."""


class LogCorruptError(RuntimeError):
    """Stored data is missing or does not match its checksum."""


class CommitLog(Protocol):
    """A linearizable log. Methods block, are thread-safe and may raise LogUnavailableError.

    Both writes are idempotent: after LogUnavailableError, repeat the call with the same
    arguments to learn the outcome. An instance must not be carried across a fork.
    """

    def get_leadership(self) -> Leadership:
        """Return the current term and its holder."""

    def acquire_term(self, expected_term: int, leader_id: str) -> int | None:
        """Compare-and-swap the term to `expected_term + 1` and return it, or None if lost.

        `leader_id` must be unique per process start. After a success, no earlier term can
        append, so a following read returns the whole log.
        """

    def append(self, term: int, index: int, payload: bytes) -> None:
        """Durably store entry `index`, if `term` is current and `index` is the log's length.

        Also succeeds if this exact entry is already stored. Otherwise raises FencedError.
        """

    def read_entries(self, first_index: int = 0) -> Iterator[LogEntry]:
        """Yield the entries from `first_index` up to the length at the start of iteration."""

    def read_entry(self, index: int) -> LogEntry:
        """Return entry `index`, which must be below the length."""

    def read_terms(self) -> list[TermRecord]:
        """Return every acquired term in increasing order."""

    def get_length(self) -> int:
        """Return the number of entries."""

    def is_archived(self) -> bool:
        """Whether the log is empty because it was deleted, and has left its record."""

    def close(self) -> None:
        """Release connections. Idempotent."""


def read_payloads(log: CommitLog, term: int) -> Iterator[bytes]:
    return select_payloads(log.read_entries(), term)


def select_payloads(entries: Iterable[LogEntry], term: int) -> Iterator[bytes]:
    """Yield the payloads that the leader of term replays, or raise FencedError if it is deposed.

    A leader that took a later term's plan for its own open one would execute it a second time.
    """
    for entry in entries:
        if entry.term > term:
            raise FencedError(term, entry.index, entry.term, entry.index + 1)
        yield entry.payload


def read_log_head(log: CommitLog) -> LogHead:
    """Return the head that log had when the call began."""
    length = log.get_length()
    first_indices = (record.first_index for record in log.read_terms())
    return build_log_head(length, first_indices, lambda index: log.read_entry(index).payload)


def validate_entry(term: int, index: int, payload: bytes) -> None:
    """Raise ValueError for arguments that no back end accepts."""
    if term < 1 or index < 0:
        raise ValueError(f"term must be >= 1 and index >= 0, got term={term}, index={index}")
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"payload has {len(payload)} bytes; the limit is {MAX_PAYLOAD_BYTES}")
