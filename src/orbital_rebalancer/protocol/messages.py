"""Messages that cross links, and the notifications that stand in for mission-time deadlines."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.records.arrays import CHUNK_COUNT, HopKind
from orbital_rebalancer.records.captures import CaptureReport
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.log import Admission, MissedHop
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.store import CompetingPlan, Fragments
from orbital_rebalancer.records.updates import PackedUpdate

HASH_PREFIX_BYTES = 8
MAX_AMENDMENT_COUNT = 2
CALL_EPOCH = -1
"""The epoch in the tag of a CallMessage, whose attempt counts the calls of its term."""


class Tag(NamedTuple):
    """Identifies one execution of a plan. Older tags are refused and newer ones buffered."""

    term: int
    epoch: int
    attempt: int


class LinkMessage(msgspec.Struct, frozen=True, tag=True, array_like=True, gc=False):
    """A message from the node source, which has fully arrived at mission time time_s."""

    tag: Tag
    source: int
    time_s: float


_decode_recipe = lru_cache(maxsize=1)(build_decoder(Recipe).decode)


class RoundHeader(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A round's arithmetic, and how its tensors are cut into messages."""

    encoded_recipe: bytes = encode(Recipe())
    """Most rounds repeat it, so a satellite seldom decodes it."""
    stripe_bounds: tuple[int, ...] = ()
    chunks_per_piece: int = CHUNK_COUNT
    """Nominal chunks of the broadcast in one message."""
    sum_piece_count: int = 1
    nominal_ratio: float = 0.0
    """The charged size of a tensor over its real size."""

    @property
    def recipe(self) -> Recipe:
        recipe: Recipe = _decode_recipe(self.encoded_recipe)
        return recipe


class LeaseHeader(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a plan adds once the job has had a lease, and so may have forks."""

    number: int
    leader: int | None
    step_s: float
    delivered_epoch: int
    """See Schedule and Plan."""
    reserved_epochs: Ranges
    """The plans whose reservations this fork executes."""
    takeovers_s: dict[int, float]
    """By standby, when it takes over unless a later plan has arrived."""
    earlier_deadline_s: float = 0.0
    """Of all plans that have begun. A satellite without a gauge may have admitted any of them."""
    sample_count: int = 0
    """Of all rounds of its fork. See CompetingPlan."""


class SessionOrder(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One satellite's row of Exchange.sessions. PlanMessage.first_piece is the slice."""

    base_epoch: int
    base_version: int
    first_byte: int
    update_epoch: int
    last_epoch: int
    """The training of the update must have run through this epoch. 0 if no fault can stop it."""
    update_bounds: tuple[int, int | None] = (0, None)
    """The result of Exchange.get_update_bounds."""


class SessionReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A satellite's answer to a SessionOrder. ReportMessage.last_piece is the update."""

    has_slice: bool = False
    has_diverged: bool = False
    checksum: int = 0
    ranges: Ranges = []


class PlanHeader(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """The fields that all parts of a plan share."""

    plan_id: bytes
    base_hash: bytes
    start_s: float
    deadline_s: float
    model_version: int
    """The rounds before this plan."""
    coordinator_slot: int
    round: RoundHeader = RoundHeader()
    lease: LeaseHeader | None = None
    session: SessionOrder | None = None


class PlanParts(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The parts of a subtree's satellites, as packed rows in preorder. See plan_parts.py.

    Each row of nodes ends with the byte offsets of the satellite's rows in the last four tables.
    They count from the start of the whole plan, so a relay only slices the tables.
    """

    sample_count_format: str
    owned_format: str
    """The struct formats of a row of sample_counts and of owned."""
    nodes: bytearray
    sample_counts: bytearray
    hops: bytearray
    owned: bytearray
    dispatches: bytearray
    receipt_requests: bytearray


class PlanMessage(LinkMessage, frozen=True):
    """The plan for the receiver's subtree."""

    header: PlanHeader
    parts: PlanParts
    first_piece: ByteArray | None
    """Of the broadcast, if the hop carries it."""


class ModelChunk(LinkMessage, frozen=True):
    """Piece index of the stripe transfer, or with transfer = -1 of the whole broadcast.

    A chunk without data declines the rest of the stream.
    """

    transfer: int
    index: int
    data: ByteArray | None


class SumChunk(LinkMessage, frozen=True):
    """Part of a partial sum. Chunk 0 has no piece, and marks the start of the stream."""

    index: int
    piece: PackedUpdate | None


class TileChunk(LinkMessage, frozen=True):
    """A part of the span in row transfer of a plan. Without fragments, nothing more follows."""

    plan_epoch: int
    transfer: int
    fragments: Fragments | None


class NodeReport(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """One satellite's outcome of an epoch."""

    satellite: int
    previous_epoch: int
    previous_base_hash: bytes
    """What the satellite had stored before this plan. The leader compares it with the log."""
    refusals: list[tuple[int, Admission]]
    """(attempt, admission) for each admission other than ALL."""
    sample_count: int
    """0 if the satellite did not train."""
    class_mask: bytes
    """Bit c, in little-endian order, is set if a sample had class c."""
    checksum: int
    receipts: list[tuple[int, int, int]]
    """(transfer id, first, stop) of durably stored fragments. Repeated until a commit."""
    lost: Ranges
    has_diverged: bool = False
    is_update_pending: bool = False
    """Whether its update was in a sum that broke off. sample_count is then 0."""
    shortfall_wh: float = 0.0
    """By how much the plan overestimated its level, which parcels and other forks also drain."""
    lacks_replica: bool = False
    reclaimed: Ranges = []
    """Its intact copies of missing tiles."""
    has_more_losses: bool = False
    """Whether lost, reclaimed or unlisted_copies was truncated."""
    competing_plan: CompetingPlan | None = msgspec.field(name="rival", default=None)
    unlisted_copies: Ranges = []
    """Without an archive, the tiles that it holds although the plan does not list them."""
    slow_rates: list[tuple[int, float]] = []
    """(peer, true rate over the planned one) of its slow links. Its processor has its own index."""
    captures: CaptureReport | None = None


def build_class_mask(sample_counts: Sequence[int]) -> bytes:
    """Return NodeReport.class_mask for the samples of each class."""
    mask = sum([1 << index for index, count in enumerate(sample_counts) if count])
    return mask.to_bytes((len(sample_counts) + 7) // 8, "little")


_REPORTS_DECODER = build_decoder(list[NodeReport])


class EncodedReports(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Concatenated NodeReports, which a relay forwards without decoding them."""

    count: int
    data: bytes

    @staticmethod
    def from_reports(reports: Sequence[NodeReport]) -> "EncodedReports":
        return EncodedReports(len(reports), b"".join(map(encode, reports)))

    @staticmethod
    def concatenate(parts: Sequence["EncodedReports"]) -> "EncodedReports":
        count = sum([part.count for part in parts])
        return EncodedReports(count, b"".join([part.data for part in parts]))

    def decode_reports(self) -> list[NodeReport]:
        array_header = b"\xdd" + self.count.to_bytes(4, "big")
        reports: list[NodeReport] = _REPORTS_DECODER.decode(array_header + self.data)
        return reports


class ReportMessage(LinkMessage, frozen=True):
    """The merged reports of a subtree, and the last piece of the sum of their updates."""

    encoded_reports: EncodedReports
    last_piece: PackedUpdate | None
    missed_hops: tuple[MissedHop, ...] = ()
    """The hops for which the subtree's satellites have waited in vain."""
    session: SessionReport | None = None

    @property
    def reports(self) -> list[NodeReport]:
        """Each access decodes them."""
        return self.encoded_reports.decode_reports()


class HopTimeout(LinkMessage, frozen=True):
    """From the harness, instead of a message that a scheduled fault prevents: time_s has passed.

    It follows the stream's earlier messages on their connection, so it cannot overtake them.
    """

    kind: HopKind
    stream_end: TileChunk | ModelChunk | None
    """A chunk without data, which identifies the stream. None for a plan or a report."""


class CallMessage(LinkMessage, frozen=True):
    """Between the time service in the coordinator slot and a node. See orbit/calls.py."""

    slot: int
    payload: bytes
    earlier_deadline_s: float = 0.0
    """See LeaseHeader."""


class StepHint(LinkMessage, frozen=True):
    """Shows a standby the entries and the sum that a Replication is about to bring.

    It crosses no simulated link, and only fills a cache, so that the real computation of the
    standby's step overlaps the round of tag.
    """

    parent_hash: bytes
    entries: list[tuple[bytes, bytes]]
    tensors: bytes


StreamMessage = TileChunk | ModelChunk | SumChunk | ReportMessage | HopTimeout
Message = PlanMessage | StreamMessage
MESSAGE_DECODER: msgspec.msgpack.Decoder[Message | CallMessage] = build_decoder(
    Message | CallMessage
)
SATELLITE_PROCESS_DECODER: msgspec.msgpack.Decoder[Message | CallMessage | StepHint] = (
    build_decoder(Message | CallMessage | StepHint)
)
_TILE_CHUNK_TAG = encode(TileChunk.__struct_config__.tag)


def is_tile_frame(frame: bytes | bytearray) -> bool:
    """Whether frame encodes a TileChunk. The tag follows the one byte of the array's header."""
    return frame.startswith(_TILE_CHUNK_TAG, 1)


class DeliveryFailure(msgspec.Struct, frozen=True, tag=True):
    """To the time service: source delivers nothing more to target, or if None to any node."""

    tag: Tag
    source: int
    target: int | None


class Timeout(msgspec.Struct, frozen=True, tag=True):
    """From the time service: the deadline of all that satellite awaits from peer has passed."""

    tag: Tag
    satellite: int
    peer: int
    is_parent: bool


class Tick(msgspec.Struct, frozen=True, tag=True):
    """For a satellite with reservations: mission time passes from start_s to end_s."""

    tag: Tag
    satellite: int
    start_s: float
    end_s: float
    has_plan: bool
    """If so, the satellite's clock advances with that plan instead."""
    receivers: list[tuple[int, int]]
    """(peer, epoch of the plan) of the reservations. A peer times out if the sender lacks one."""
    reserved_epochs: Ranges | None = None
    """As in LeaseHeader."""
    coordinator_slot: int = 0
    """As in PlanHeader, for tiles that go to the ground."""


class TickDone(msgspec.Struct, frozen=True, tag=True):
    """To the time service: satellite has completed its Tick or its plan."""

    tag: Tag
    satellite: int


class Conflict(msgspec.Struct, frozen=True, tag=True):
    """To the leader: the sender has seen a term or commit that contradicts tag."""

    tag: Tag
    reason: str


class NodeDown(msgspec.Struct, frozen=True, tag=True):
    """To the time service: these satellites have ended, stopped or become unreachable."""

    satellites: list[int]


Notification = DeliveryFailure | Conflict | Timeout | Tick | TickDone
