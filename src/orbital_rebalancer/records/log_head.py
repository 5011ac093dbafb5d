"""What a start needs to know about a log, without replaying it."""

import hashlib
from collections.abc import Callable, Iterable

import msgspec

from orbital_rebalancer.records.facts import Limits, StoppingLimits
from orbital_rebalancer.records.log import (
    Continuation,
    FinishStatus,
    Genesis,
    LogRecord,
    decode_log_record,
    find_finish,
)
from orbital_rebalancer.records.references import has_tile_references


class LogHead(msgspec.Struct, frozen=True, kw_only=True):
    """Summarizes the first `length` entries of a log. A deleted log leaves this record."""

    length: int = 0
    head_hash: bytes = b""
    """The SHA-256 of the last payload."""
    outcome: FinishStatus | None = None
    """None unless the job has finished."""
    limits: tuple[StoppingLimits, ...] = ()
    """All that the log has had, ending with the current ones. An older log may state none."""
    has_initial_records: bool = False
    """Whether the job began before its stores held references."""

    def has_same_end(self, other: "LogHead") -> bool:
        """The hash does not suffice: a fact is no link of the chain, so its payload can recur."""
        return (self.length, self.head_hash) == (other.length, other.head_hash)


def hash_payload(payload: bytes) -> bytes:
    return hashlib.sha256(payload).digest()


def get_new_limits(record: LogRecord) -> StoppingLimits | None:
    """Return the limits that apply from record on, or None if it leaves them unchanged."""
    return record.limits if isinstance(record, Genesis | Continuation | Limits) else None


def build_log_head(
    length: int, first_indices: Iterable[int], read_payload: Callable[[int], bytes]
) -> LogHead:
    """first_indices has the index of each term's first entry. Only such an entry sets limits."""
    if not length:
        return LogHead()
    indices = sorted({index for index in first_indices if index < length})
    records = [decode_log_record(read_payload(index)) for index in indices]
    limits = list(map(get_new_limits, records))
    finish = find_finish(map(read_payload, reversed(range(length))))
    return LogHead(
        length=length,
        head_hash=hash_payload(read_payload(length - 1)),
        outcome=finish.status if finish else None,
        limits=tuple(filter(None, [*limits, finish.limits if finish else None])),
        has_initial_records=any(
            isinstance(record, Genesis) and not has_tile_references(record) for record in records
        ),
    )
