"""The files in a satellite's directory.

Segment files hold tile records (records/tiles.py) with no header. Segment 0 holds references
(records/references.py) to the initial tiles, class by class, and is in the index from the start.
In a job that began before format version 8, it holds records. The journal is a sequence of frames:
payload length (u32), CRC-32 of the payload (u32), MessagePack payload. A reader skips invalid
bytes up to the next valid frame. The records change the index in order. A segment that no record
names may still hold unreleased tiles, which their checksums identify.

A journal's byte count is its size plus what compactions have removed, so it never decreases.
"""

import math
import re
import struct
import zlib
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import NamedTuple

import msgspec

from orbital_rebalancer.base.arrays import ByteArray, Ranges, RecordArray
from orbital_rebalancer.records.log import Admission

JOURNAL_NAME = "journal-v1"
NEW_JOURNAL_NAME = "new-journal"
"""A journal that is being written, and then replaces JOURNAL_NAME."""
NEW_REFERENCES_NAME = "new-references"
"""The same for a repaired segment 0."""
SELF_TEST_NAME = "self-test"
CLIENT_STATE_PREFIX = "client-state-"
PART_PREFIX = "part-"
SEGMENTS_PER_EPOCH = 1000
"""From format version 4 on, no tile of a segment arrived after epoch segment // 1000."""
_SEGMENT_NAME = re.compile(r"segment-(0|[1-9][0-9]{0,17})\.tiles")
_OTHER_NAME = re.compile(
    f"{JOURNAL_NAME}|{NEW_JOURNAL_NAME}|{SELF_TEST_NAME}|{CLIENT_STATE_PREFIX}[0-9]+"
    f"|{NEW_REFERENCES_NAME}|{PART_PREFIX}(manifests-[0-9]+|[0-9a-f]{{32}})"
)
FRAME_HEADER = struct.Struct("<II")
_PAYLOAD_START = re.compile(rb"(?:[\x81-\x8f]|\xde..)\xa4type", re.DOTALL)
"""Every record is a MessagePack fixmap or map 16 whose first key is "type"."""


def find_frames(journal: bytes) -> Iterator[tuple[int, int]]:
    """Yield the first and the stop offset of each valid frame."""
    first = 0
    while match := _PAYLOAD_START.search(journal, first + FRAME_HEADER.size):
        first = match.start() - FRAME_HEADER.size
        length, checksum = FRAME_HEADER.unpack_from(journal, first)
        payload = memoryview(journal)[match.start() : match.start() + length]
        if 0 < length == len(payload) and zlib.crc32(payload) == checksum:
            yield first, match.start() + length
            first = match.start() + length
        else:
            first += 1


def get_segment_name(segment: int) -> str:
    """Return the file name of a segment."""
    return f"segment-{segment}.tiles"


def list_segments(names: Iterable[str]) -> list[int]:
    """Return the numbers of the segment files among names, in ascending order."""
    return sorted(int(match[1]) for name in names if (match := _SEGMENT_NAME.fullmatch(name)))


def is_store_file(name: str) -> bool:
    """Whether a satellite writes files of this name. It leaves all others alone."""
    return bool(_SEGMENT_NAME.fullmatch(name) or _OTHER_NAME.fullmatch(name))


class SegmentAdded(msgspec.Struct, frozen=True, tag="added", omit_defaults=True):
    """A synced segment that holds ranges, in this order, received in epoch."""

    segment: int
    epoch: int
    ranges: Ranges
    is_in_place: bool = False
    """The store found the file without a record. More records may follow, or be written later."""
    positions: list[int] = []
    """The record position at which each range begins. If empty, the records have no gaps."""

    def list_extents(self) -> list[tuple[int, int, int]]:
        """Return (first, stop, record position) of each range."""
        sizes = (stop - first for first, stop in self.ranges)
        positions = self.positions or accumulate(sizes, initial=0)
        return [(*bounds, start) for bounds, start in zip(self.ranges, positions, strict=False)]


class TilesRemoved(msgspec.Struct, frozen=True, tag="removed"):
    """Tiles that were released. Before format version 4, also those that were damaged."""

    ranges: Ranges


class SegmentSalvaged(msgspec.Struct, frozen=True, tag="salvaged"):
    """The tiles that were taken from source, a segment that stays for its unidentified records.

    Those that leave the index afterwards are released, and are not taken again.
    """

    source: int
    tiles: Ranges


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    """A satellite's part of the transfers that the plan of epoch reserved."""

    epoch: int
    level_wh: float
    loads: list[tuple[float, float, float]]
    """The plan's whole debit, as in the Debited event."""
    hops: RecordArray
    dispatches: RecordArray
    """DISPATCH rows of the spans that start at this satellite."""


class Fragments(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The fragment addresses [first, stop), which follow offset fragments of their span."""

    transfer_id: int
    offset: int
    first: int
    stop: int
    data: ByteArray

    @property
    def stop_offset(self) -> int:
        return self.offset + self.stop - self.first


class TransferBuffer(msgspec.Struct, frozen=True, tag="buffer"):
    """What open transfers have delivered so far. The last one in the journal is current."""

    received: list[tuple[int, int, int, int]] = []
    """(transfer id, tiles of the transfer before these, first, stop) of stored tiles."""
    partial_tiles: list[Fragments] = []
    spool: list[tuple[int, int, Fragments]] = []
    """(epoch of the plan, row, fragments) that the satellite relays in a later epoch."""
    epoch: int = 0
    added: Ranges = []
    """The tiles that the store lacked before epoch. A repetition of it does not count them."""


class CompetingPlan(NamedTuple):
    """A plan that a satellite has refused, because another fork occupied it."""

    rank: tuple[int, int, int, int]
    """Its lease, delivered epoch, sample count and leader."""
    plan_id: bytes
    deadline_s: float


class Account(msgspec.Struct, frozen=True, tag="account", omit_defaults=True):
    """The fencing state and energy account. The last one in the journal is current."""

    term: int
    epoch: int
    base_hash: bytes
    """Prefix of the hash of the log entry that precedes the plan of epoch."""
    time_s: float
    level_wh: float
    """The level at time_s, after all debits."""
    debits: dict[bytes, tuple[float, Admission]]
    """Per plan id of epoch: the level at its start and the admission."""
    reservations: list[Reservation] = []
    """The debited hops that reach into the epoch from earlier ones, or beyond it."""
    margin_wh: float = 0.0
    margin_start_s: float = 0.0
    """From margin_start_s on, the level stays margin_wh above what the reserve needs."""
    compute_end_s: float = 0.0
    """The processor is busy until then."""
    load_starts_s: dict[str, float] = {}
    """By key, the last debits outside plans, so that a rewind does not repeat them."""
    prepaid_loads: list[tuple[float, float, float]] = []
    """The loads of such debits that end after time_s."""
    lease: int = 0
    delivered_epoch: int = 0
    """The highest of each in any plan."""
    takeover_s: float = math.inf
    """What the last plan says, if it names this satellite as a standby."""
    pins: dict[int, Ranges] = {}
    """By epoch, the tiles with a receipt. They are kept until the ground has decided the epoch."""
    clock_s: float = 0.0
    """The time of the last debit outside a plan, or of the replacement of a lost gauge."""
    competing_plan: CompetingPlan | None = msgspec.field(name="rival", default=None)
    tick_end_s: float = 0.0
    """The deadline of the last epoch in which it served reservations without a plan."""
    capture_count: int = 0
    """The captures that it has stored, skipped or missed."""
    earlier_margin: tuple[float, float] | None = None
    """Like (margin_wh, margin_start_s), for the earlier plans. It is set only near the reserve."""
    allowance: tuple[float, float] | None = None
    """(forecast_wh, withheld_wh) that remain for loads outside the plan that ends at time_s.

    It is set if the income can fall short, since margin_wh then depends on the later income.
    forecast_wh is the margin under the income at margin_start_s. The plan stops rather than
    draw withheld_wh.
    """


class Gauge(NamedTuple):
    """The battery as its gauge shows it, even after a disk fault. The fields are Account's."""

    time_s: float
    level_wh: float
    margin_wh: float = 0.0
    margin_start_s: float = 0.0
    compute_end_s: float = 0.0
    clock_s: float = 0.0


class Compacted(msgspec.Struct, frozen=True, tag="compacted"):
    """The first record. The state_byte_count bytes after it replace a journal of byte_count."""

    epoch: int
    byte_count: int
    state_byte_count: int

    def count_removed_bytes(self, frame_stop: int) -> int:
        return self.byte_count - frame_stop - self.state_byte_count


JournalRecord = Compacted | SegmentAdded | TilesRemoved | SegmentSalvaged | TransferBuffer | Account
