"""What the time service and a node say to each other. None of it crosses a simulated link.

The service stands in for a node's clock and link layer. It also evaluates the planner and the
router, which are pure functions of a request and the contact plan, and journals entries.
"""

import math
from collections.abc import Callable
from typing import Literal

import msgspec

from orbital_rebalancer.base.arrays import BoolArray, RecordArray
from orbital_rebalancer.protocol.effects import Effect
from orbital_rebalancer.protocol.messages import Tick
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.facts import BatchedHop, ChargedLoad
from orbital_rebalancer.records.history import build_parcel_key
from orbital_rebalancer.records.routes import PlannedHop, RouteRequest, Routing
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

Segments = list[tuple[float, float]]
"""(start_s, end_s) of each uninterrupted part of a transmission."""
FailureCause = Literal["", "closed", "refused", "timeout"]
"""The contact closed, the receiver lacked the energy, or the link was too slow."""
CHECKPOINT_HOLDER_COUNT = 3
"""This many satellites at each end of a checkpoint's route keep it."""


def get_posting_time_ms(bundle: str) -> int:
    """A bundle's name is ORIGIN-TIME_MS-COUNT. The empty name precedes all others."""
    return int(bundle.split("-")[1]) if bundle else -1


class Parcel(msgspec.Struct, frozen=True):
    """The header of fragment index of the count fragments of a bundle."""

    bundle: str
    kind: str
    index: int
    count: int
    destination: int
    bits: float
    tensor_byte_count: int
    route: tuple[int, ...]
    """The remaining contacts."""
    ready_s: float
    lease: int
    confers_leadership: bool = False
    """If so, a satellite that cannot deliver the whole bundle opens it itself."""
    failure_count: int = 0
    avoided_nodes: tuple[int, ...] = ()
    avoided_contacts: tuple[int, ...] = ()
    pauses: tuple[tuple[float, float], ...] = ()
    """When urgent parcels have used its next contact since ready_s."""
    checkpoint_holders: tuple[int, ...] = msgspec.field(name="keepers", default=())
    """The satellites that have kept a copy of this part of a checkpoint."""
    former_leader: int | None = None
    """The origin of a leadership transfer of several parcels. It is notified if one is dropped."""
    depositary: int | None = None
    """Before a checkpoint's first hop, the neighbor to which its origin then sends a copy."""
    planned_hops: tuple[PlannedHop, ...] = ()
    """Of route. They follow from the contact plan. A parcel from before format 9 has none."""
    failures: bytes = b""
    """The encoded FailureRecords of its last node. The header's charge covers them."""
    committed_checkpoint: str = ""
    """See Acknowledge. It is set along with spare_copies, and is that of its last node."""
    has_model: bool = False
    """Whether it is a whole Grant with which a satellite can lead. A relay reads no data."""
    has_all_entries: bool = False
    """Whether it is a whole Report that the ground can commit without any earlier one."""
    copy: int = 0
    spare_copies: tuple[int, ...] | None = None
    """The values of copy that this parcel may give out. None until a node expects failures."""
    next_copy_s: float = 0.0
    """It is not copied again before this time, at which its wait ends."""
    detour_count: int = 0
    retry_count: int = 0
    """Of its next hop."""
    repost_s: float = 0.0
    """When its bundle was posted again under the same name, for a receiver that lacks it."""

    @property
    def delivery_id(self) -> tuple[str, int, float]:
        """Equal for the copies of one posting. A receiver may lose a bundle after its delivery."""
        return self.bundle, self.destination, self.repost_s

    @property
    def awaits_recovery(self) -> bool:
        """Whether ready_s is a backoff, which ends when another parcel has crossed its link."""
        return self.retry_count > 0 or any(hop.ready_s for hop in self.planned_hops[:1])

    @property
    def is_ground_traffic(self) -> bool:
        """Whether it is part of a lease's traffic with the ground, which outlasts an outage."""
        return self.kind not in ("Replication", "Resignation", "HandoverFailure")

    @property
    def is_urgent(self) -> bool:
        """A parcel without tensors interrupts the others."""
        return self.tensor_byte_count == 0

    @property
    def is_checkpoint(self) -> bool:
        return self.kind == "Report" and not self.is_urgent

    @property
    def is_kept(self) -> bool:
        """Whether the satellite that sends it next keeps a copy."""
        is_near_an_end = (
            len(self.checkpoint_holders) < CHECKPOINT_HOLDER_COUNT
            or len(self.route) <= CHECKPOINT_HOLDER_COUNT
        )
        return self.is_checkpoint and is_near_an_end

    @property
    def is_leadership_transfer(self) -> bool:
        is_whole = self.kind == "Replication" and self.confers_leadership
        return is_whole or self.former_leader is not None

    @property
    def is_report_fragment(self) -> bool:
        """Dropping it would waste the downlink time and energy of the bundle's other fragments."""
        return self.kind == "Report" and self.count > 1

    @property
    def origin(self) -> int:
        """The node that posted the bundle, with which its name starts."""
        return int(self.bundle.partition("-")[0])

    @property
    def key(self) -> str:
        return build_parcel_key(self.bundle, self.index, self.copy)

    def precedes_bundle(self, bundle: str) -> bool:
        """Whether this parcel was posted at an earlier time than bundle."""
        return get_posting_time_ms(self.bundle) < get_posting_time_ms(bundle)


class Poll(msgspec.Struct, frozen=True, tag=True):
    """Asks only for the node's Status."""


class Wake(msgspec.Struct, frozen=True, tag=True):
    """Status.due_s has come."""

    epoch: int
    """The number of a plan that starts now. It is unique over all forks, like a timestamp."""
    entries: list[bytes]
    """The last plan that this node journaled, its amendment and its commit.

    Its disk may lack them.
    """


class Transmit(msgspec.Struct, frozen=True, tag=True):
    """The link layer has sent the parcel key to the node target."""

    key: str
    source: int
    target: int
    segments: Segments
    is_complete: bool
    """False if the contact closed first."""
    is_delivered: bool


def build_transmit(hop: BatchedHop) -> Transmit:
    return Transmit(hop.key, hop.source, hop.target, hop.segments, True, True)


class Arrival(msgspec.Struct, frozen=True, tag=True):
    """A parcel, as it crosses the socket from its sender to its receiver."""

    parcel: Parcel
    data: bytes
    segments: Segments


class PartialHop(msgspec.Struct, frozen=True, tag=True):
    """The radio has run for the parcel key, but no Transmit or Arrival will debit that."""

    key: str
    segments: Segments
    is_sender: bool


class Acknowledge(msgspec.Struct, frozen=True, tag=True):
    """Whether target has taken custody of the parcel key. segments are those of Transmit."""

    key: str
    target: int
    segments: Segments
    is_sent: bool
    is_accepted: bool
    committed_checkpoint: str = ""
    """From a station that has taken custody: the newest checkpoint that becomes a version."""
    cause: FailureCause = ""
    """Why a sent parcel was not accepted, unless target was silent."""
    link_factor: float = 1.0
    """After a timeout, the link's measured rate over its planned one."""


class Status(msgspec.Struct, frozen=True, tag=True):
    """Ends every call."""

    clock_s: float = 0.0
    """The last time at which the node's state changed."""
    due_s: float = math.inf
    parcels: list[Parcel] = []
    is_refused: bool = False
    """Whether the node lacked the energy for a Transmit, an Arrival or a PartialHop."""
    is_durable: bool = True
    """False if its disk failed. The call then had no effect."""
    committed_checkpoint: str = ""
    """See Acknowledge."""


class ReadParcels(msgspec.Struct, frozen=True, tag=True):
    """Asks for those of the parcels keys that the outbox has. StoredParcels answers it."""

    keys: list[str]


class StoredParcels(msgspec.Struct, frozen=True, tag=True):
    clock_s: float
    """The time of the last call that the satellite's parts include."""
    parcels: list[tuple[Parcel, bytes]]


class PrepareHops(msgspec.Struct, frozen=True, tag=True):
    """Execute these hops of a HopBatch in memory. Any later call but CommitHops undoes them."""

    hops: list[tuple[BatchedHop, Arrival | None]]
    """A hop has no Arrival if the satellite is its sender."""
    omitted_byte_counts: dict[int, int] = {}
    """By index in hops, the size of the data that an Arrival lacks, since it is only relayed."""


class PreparedHop(msgspec.Struct, frozen=True, array_like=True):
    status: Status
    sent_header: Parcel | None
    step_loads: tuple[ChargedLoad, ...]
    lacks_data: bool
    """Whether the parts after this hop would hold omitted data, and so cannot be saved."""


class PreparedHops(msgspec.Struct, frozen=True, tag=True):
    """Answers PrepareHops, up to the first hop that has not succeeded."""

    hops: list[PreparedHop]


class CommitHops(msgspec.Struct, frozen=True, tag=True):
    """Durably debit the first hop_count prepared hops, and record the first record_count.

    Only is_durable of the Status that answers it has a meaning.
    """

    hop_count: int
    record_count: int
    saves_parts: bool
    """If so, it is the satellite's last call of the batch."""


class PlanRequest(msgspec.Struct, frozen=True, tag=True):
    snapshot: PlannerInput
    is_early: bool = False
    """If so, it only fills a cache for the next request, and a Confirmation answers it at once."""


class AmendmentRequest(msgspec.Struct, frozen=True, tag=True):
    """The arguments of schedule_amendment. A PlanResult answers it."""

    snapshot: PlannerInput
    targets: BoolArray


class PlanResult(msgspec.Struct, frozen=True, tag=True):
    """Without a schedule, reason is the planner's InfeasibleError, or EnergyBudgetError.need."""

    schedule: Schedule | None
    wall_s: float = 0.0
    reason: str = ""
    packed_schedule: bytes = b""
    """The result of encode_packed for schedule, if the service has planned in the background."""


class JournalRequest(msgspec.Struct, frozen=True, tag=True):
    """Record a provisional entry, for `check`, `resume` and the report.

    During an attempt, it implies a DeadlineRequest.
    """

    payload: bytes


class AttemptRequest(msgspec.Struct, frozen=True, tag=True):
    """Journal the plan in payload, and let mission time run for it as in StartTimeouts."""

    payload: bytes
    reserved_hops: RecordArray
    ticks: list[Tick]
    next_snapshot: PlannerInput | None = None
    """What the leader expects to plan from next. It only fills a cache."""
    checkpoint: bytes = b""
    """The one that the leader has just posted to the ground. It only fills a cache too."""


class DeadlineRequest(msgspec.Struct, frozen=True, tag=True):
    """Wait until the attempt has ended on every satellite. Until then, a resume must repeat it."""


class ChargeRequest(msgspec.Struct, frozen=True, tag=True):
    """Log the load of the step of epoch, which the standby is about to debit."""

    epoch: int
    load: ChargedLoad


class Confirmation(msgspec.Struct, frozen=True, tag=True):
    """Answers the four requests above. See AttemptConditions."""

    may_have_started: bool = False
    elapsed_wall_s: float = 0.0
    """For an AttemptRequest, the part of Commit.wall_s that has passed."""


Call = Poll | Wake | Transmit | Arrival | PartialHop | Acknowledge
BatchCall = ReadParcels | PrepareHops | CommitHops
Request = (
    PlanRequest
    | AmendmentRequest
    | RouteRequest
    | JournalRequest
    | AttemptRequest
    | DeadlineRequest
    | ChargeRequest
)
Answer = PlanResult | Routing | Confirmation
ServiceMessage = Call | BatchCall | Answer
Reply = Request | Status | Arrival | StoredParcels | PreparedHops

CALL_DECODER: msgspec.msgpack.Decoder[ServiceMessage] = build_decoder(ServiceMessage)
REPLY_DECODER: msgspec.msgpack.Decoder[Reply] = build_decoder(Reply)


class AskService(Effect, frozen=True):
    """Result: the time service's Answer."""

    request: Request
    task: Callable[[], object] | None = None
    """It only fills a cache, and may run while the node waits for the Answer."""


class SendArrival(Effect, frozen=True):
    """Send a parcel to the node target."""

    target: int
    arrival: Arrival


class SaveParts(Effect, frozen=True):
    """Atomically and durably replace a satellite's parts. Result: whether the disk accepted it."""

    parts: dict[str, bytes]
    time_s: float
