"""What the state machines ask their executor to do.

A handler is a generator. It yields one effect at a time and receives that effect's result, so
effects take place in order and an executor can fail between any two. time_s is the mission time
that the node has reached when the effect completes.
"""

import math
from collections.abc import Callable, Generator
from typing import Any, NamedTuple, TypeAlias, TypeVar

import msgspec

from orbital_rebalancer.base.arrays import ByteArray, Ranges, RecordArray
from orbital_rebalancer.base.ranges import RangeSequence
from orbital_rebalancer.protocol.messages import (
    CallMessage,
    Conflict,
    Message,
    Notification,
    ReportMessage,
    StepHint,
    SumChunk,
    Tag,
    Tick,
    TileChunk,
)
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.fault_set import FaultSet
from orbital_rebalancer.records.history import HistoryEvent
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.store import Account, TransferBuffer
from orbital_rebalancer.training.client_round import UpdateFunction
from orbital_rebalancer.training.local_step import LocalStep


class Effect(msgspec.Struct, frozen=True, gc=False):
    """Base class of all effects."""


_Result = TypeVar("_Result")
Effects: TypeAlias = Generator[Effect, Any, _Result]


def run_effects(
    handler: Effects[None], execute_effect: Callable[[Effect], Any], result: Any = None
) -> None:
    """Run handler to its end. If it has begun, result is that of its last effect."""
    while True:
        try:
            effect = handler.send(result)
        except StopIteration:
            return
        result = execute_effect(effect)


class Send(Effect, frozen=True):
    """Send message to the node target. It occupies the link from start_s to message.time_s."""

    target: int
    message: Message
    kind: HopKind
    start_s: float
    bits: float
    contact: int = LOOPBACK_CONTACT
    """Of the hop. The default is for a message that uses no link."""


class Notify(Effect, frozen=True):
    """Deliver a deadline notification. It carries no data and uses no link."""

    notification: Notification


class Record(Effect, frozen=True):
    """Append event to the history."""

    event: HistoryEvent


class AdvanceTime(Effect, frozen=True):
    """Result: whether the node runs until time_s, or is stopped earlier by a scheduled fault."""

    time_s: float


class ShutDown(Effect, frozen=True):
    """The battery reaches its reserve at start_s. No effect from then up to end_s takes place."""

    start_s: float
    end_s: float
    plan_stop_s: float = math.inf
    """From then up to end_s, only debits and parcels take place. See Account.allowance."""


class SaveAccount(Effect, frozen=True):
    """Durably store account. Result: whether the disk accepted it."""

    account: Account
    time_s: float


class ReadGauge(Effect, frozen=True):
    """Result: the satellite's Gauge, or None if its host has lost it."""


class MeasureLinks(Effect, frozen=True):
    """Result: by peer, each open contact's true rate over its planned one, if that is below 1.

    0 means that the link has no carrier.
    """

    time_s: float


class ReconcileStore(Effect, frozen=True):
    """Delete copies outside owned that arrived in an epoch <= base_epoch."""

    owned: RangeSequence
    base_epoch: int
    expected: RangeSequence | None = None
    """The tiles that the plan lists for this store, including missing ones. None means owned."""


class GetHeldRanges(Effect, frozen=True):
    """Result: the ranges that the store holds durably."""


class ReadTiles(Effect, frozen=True):
    """Result: the records of ranges, or None if the store had to drop some as corrupt."""

    ranges: Ranges
    time_s: float


class VerifyDisk(Effect, frozen=True):
    """Recover the store if its files have been deleted, replaced or resized."""

    time_s: float


class StageTiles(Effect, frozen=True):
    """Verify and append records, without a sync. Result: whether all were accepted."""

    epoch: int
    first_id: int
    records: ByteArray
    time_s: float
    max_tile_count: float
    """The satellite's storage. No leader knows the copies that it keeps for other forks."""


class SyncTiles(Effect, frozen=True):
    """Make staged tiles and buffer durable. GetHeldRanges tells which of the tiles are."""

    time_s: float
    buffer: TransferBuffer | None


class GetTransferBuffer(Effect, frozen=True):
    """Result: the TransferBuffer that the store holds durably."""


class LoadParts(Effect, frozen=True):
    """Result: the parts of the last SaveParts that the satellite's disk holds."""


class LoadClientState(Effect, frozen=True):
    """Result: the client state that a Train with this model_version starts from."""

    model_version: int


class Train(Effect, frozen=True):
    """Call step.compute_result(compute_update), and store the client state of the result.

    Result: a ClientResult, or None if training diverged.
    """

    step: LocalStep
    compute_update: UpdateFunction
    model_version: int


class StoreTensors(Effect, frozen=True):
    """Make files durable on a majority of the hosts, and delete older files outside retained."""

    files: dict[str, bytes]
    retained: list[str]
    """list_retained_files of the last commit."""
    is_final: bool = False
    """Whether the job ends next, so that host 0 needs every file."""


class LoadTensors(Effect, frozen=True):
    """Result: the content of the tensor file name, or None if no host has an intact copy."""

    name: str
    awaits_absent_hosts: bool = True
    """False if the caller has another source for the content."""


class AppendEntry(Effect, frozen=True):
    """Durably append to the commit log, or end this leadership."""

    index: int
    payload: bytes


class BeginAttempt(Effect, frozen=True):
    """Announce an execution to the hosts. Result: an AttemptConditions."""

    tag: Tag
    plan: Plan
    earlier_deadline_s: float = -1.0
    """Faults aimed at a role up to this time have struck under an earlier plan."""
    charged_until_s: float = -1.0
    """Earlier epochs and leases account for the coordinator's outages that end by this time."""

    @property
    def interval_s(self) -> tuple[float, float]:
        return self.plan.schedule.start_s, self.plan.schedule.deadline_s

    @property
    def is_led_by_ground(self) -> bool:
        return self.plan.schedule.leader is None


class AdvanceClock(Effect, frozen=True):
    """Begin and end the hosts' scheduled faults up to time_s, as an attempt without a plan."""

    tag: Tag
    time_s: float
    is_led_by_ground: bool = False
    charged_until_s: float = -1.0

    @property
    def interval_s(self) -> tuple[float, float]:
        return self.time_s, self.time_s


class InspectCluster(Effect, frozen=True):
    """Result: the ClusterState."""


class FaultTimeline(msgspec.Struct, frozen=True):
    """The scheduled faults at the hosts' last boundary. The defaults describe a job without any."""

    boundary_s: float = -math.inf
    """The hosts' mission time. It survives a restart of the job."""
    next_fault_s: float = math.inf
    """When the next boundary is due."""
    recoveries_s: dict[int, float] = {}
    """By satellite, the latest end of the faults of its process or disk that have begun."""
    ground_recovery_s: float = 0.0
    """The same for the coordinator's crashes and pauses."""
    station_recoveries_s: dict[int, float] = {}
    """The same for each station's, by node."""
    merges: list[tuple[tuple[int, ...], float]] = []
    """(satellites, time of the following boundary) of the next boundaries that only stop those."""
    stops: dict[float, tuple[int, ...]] = {}
    """By the time of each of the next boundaries, the satellites and stations that stop then."""
    ground_stops_s: tuple[float, ...] = ()
    """Those of these boundaries at which the coordinator stops, and so every station."""


class ClusterState(NamedTuple):
    """What the harness knows since the last BeginAttempt or AdvanceClock."""

    timeline: FaultTimeline
    down_satellites: set[int]
    """Those that cannot serve a call, because their process is stopped or their disk is full."""
    is_link_cut: Callable[[int, int, float, float], bool]
    """Of the source, the target, and the start and end of a hop."""
    measure_link: Callable[[int, int, float], float]
    """Of the source, the target and a time. See MeasureLinks."""
    find_link_cut_s: Callable[[int, int, float, float], float]
    """Of the arguments of is_link_cut: when a link fault or a burst begins, or inf."""

    def get_recovery_s(self, satellite: int) -> float:
        return self.timeline.recoveries_s.get(satellite, 0.0)

    def find_absent_satellites(self) -> set[int]:
        """Return the down satellites that no scheduled fault explains."""
        return self.down_satellites - self.timeline.recoveries_s.keys()


class SendCall(Effect, frozen=True):
    endpoint: int
    message: CallMessage


class SendHint(Effect, frozen=True):
    """It may be skipped, and nobody learns of its loss."""

    endpoint: int
    message: StepHint


class ExpectReply(Effect, frozen=True):
    """The next ReceiveEvent gives the reply of source to the call tag.

    It gives DeadlinePassed instead if source fails, or sender, which passes the call on.
    """

    tag: Tag
    source: int
    sender: int


class AbandonAttempt(Effect, frozen=True):
    """End the waits on the satellite leader, which no longer answers the time service."""

    leader: int


class AttemptConditions(msgspec.Struct, frozen=True):
    """The state of the hosts when an attempt begins."""

    outage_s: float
    """Coordinator outage to charge to this epoch."""
    may_have_started: bool
    """Whether a host that is still running may have begun this plan under an earlier term."""
    faults: FaultSet = msgspec.field(default_factory=FaultSet)
    """All that the hosts have reported, for the log. No decision of the leader depends on them."""


class StartTimeouts(Effect, frozen=True):
    """Let mission time run: deliver ticks, and a Timeout for each of hops that cannot arrive."""

    hops: RecordArray
    ticks: list[Tick]
    is_led_in_orbit: bool = False
    tile_streams: dict[tuple[int, int, int], int] = {}
    """By (source, epoch of the plan, transfer), the offset at which a stream to the ground ends."""


class DeadlinePassed(msgspec.Struct, frozen=True):
    """No further report of the attempt will arrive."""

    is_observed: bool
    """False if the leader was paused, and so has no reports."""


LeaderEvent = ReportMessage | SumChunk | TileChunk | CallMessage | Conflict | DeadlinePassed


class ReceiveEvent(Effect, frozen=True):
    """Result: the next LeaderEvent of the present attempt."""


class RunInBackground(Effect, frozen=True):
    """Call task, which only fills a cache, after earlier tasks. It may be skipped."""

    task: Any


class JoinBackground(Effect, frozen=True):
    """Wait until the tasks of RunInBackground have ended."""
