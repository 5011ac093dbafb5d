"""Bundles: the messages that travel by store-and-forward, outside any plan."""

import math
from typing import get_args

import msgspec

from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.leading.stopping import Stop
from orbital_rebalancer.protocol.orbit.standby_roles import StandbyRoles
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.lease_rules import (
    HEARTBEAT_INTERVAL_SHARE,
    MIN_HEARTBEAT_INTERVAL_S,
)

LEASE_ORBIT_COUNT = 4
BRANCH_PREFIX_BYTES = 4
"""Of each digest in Heartbeat.branch. A collision only delays a probe."""


def compute_heartbeat_interval_s(time_s: float, state: CommittedState, commit_s: float) -> float:
    """Return how long a leader may stay silent at time_s. state is the newest that the caller has.

    While rounds lose updates, leaders fail often too. A needless rescuer can abandon only the work
    since commit_s, when the ground last committed some, so half of that time is then enough.
    """
    interval_s = HEARTBEAT_INTERVAL_SHARE * time_s
    if state.loss_shares:
        interval_s = min(interval_s, (time_s - commit_s) / 2)
    return max(MIN_HEARTBEAT_INTERVAL_S, interval_s)


def compute_expiry_s(energy: EnergyModel, time_s: float) -> float:
    """Return the end of a lease that is granted or renewed at time_s."""
    return time_s + LEASE_ORBIT_COUNT * float(energy.period_s.max())


def slice_entries(
    parent_hash: bytes, entries: list[tuple[bytes, bytes]], digest: bytes
) -> list[tuple[bytes, bytes]] | None:
    """Return those of entries, which follow parent_hash, after digest. None if it is not there."""
    digests = [parent_hash, *(entry[0] for entry in entries)]
    return entries[digests.index(digest) :] if digest in digests else None


class Bundle(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    lease: int
    tensors: bytes = b""
    """The part that is charged at the model's nominal size."""


class LeaseRenewal(Bundle, frozen=True, kw_only=True, tag="Notice"):
    """From the ground to a leader: what is committed, and how long the lease now lasts."""

    time_s: float
    head_hash: bytes
    epoch: int
    """The last committed epoch."""
    expiry_s: float
    """A time that has passed ends the lease."""
    accuracies: tuple[float, ...] = ()
    version_rounds: tuple[int, ...] = ()
    needs_reply: bool = False
    leadership_transfer_epoch: int = msgspec.field(name="handover_epoch", default=0)
    """Of the last former leader that forwarded it. It only follows later leadership transfers."""
    reassembly_deadline_s: float = 0.0
    """Until then an overdue report is not lost, since fragments are still arriving."""
    uplink_wh: float = 0.0
    """What the Grant and the renewals of this lease cost on their way, including this one."""
    answer_wh: float = 0.0
    """The part of uplink_wh for routine answers. They end at MESSAGE_BUDGET_SHARE."""


class Grant(Bundle, frozen=True, kw_only=True):
    """From the ground to a lease's holder, or to a rescuer."""

    state: bytes
    """The compressed CommittedState."""
    renewal: LeaseRenewal = msgspec.field(name="notice")
    has_model: bool = True
    """If so, the model is tensors. Without any, it follows from the seed."""
    checkpoint: str = ""
    """Otherwise, the Report that has the model, if satellites have kept it."""
    rescue_count: int = 0
    """Counts the rescuers of this lease. It is 0 for its holder."""
    probation_end_s: float = 0.0
    """A rescuer sends no report until then, since one would end the silent leader's fork."""
    suspects: tuple[int, ...] = ()
    """The leaders and holders that have not answered the ground."""


class ModelRequest(Bundle, frozen=True, kw_only=True):
    """From a satellite with a Grant of head_hash to the ground: at time_s, it lacks the model."""

    holder: int
    head_hash: bytes
    time_s: float
    fragment_keys: tuple[str, ...]
    """The parcels of an uplink that it has."""


class CheckpointOrder(Bundle, frozen=True, kw_only=True):
    """From the ground to a checkpoint holder, which is to send the Report checkpoint on to holder.

    A checkpoint holder that lacks it returns this order to the ground.
    """

    checkpoint: str
    holder: int
    suspects: tuple[int, ...]


class Heartbeat(Bundle, frozen=True, kw_only=True):
    """From a leader to the ground, which probes it if the next one fails to arrive."""

    leader: int | None
    """The satellite to answer. None confirms that the sender no longer leads."""
    next_arrival_s: float
    branch: tuple[bytes, ...] | None = None
    """The digest prefixes of the sender's chain from its last renewal on."""
    time_s: float = 0.0
    """When it was sent. Before format 9, that was omitted, and so was branch without a failure."""
    needs_renewal: bool = True
    busy_until_s: float = 0.0
    """Without a leader: the end of its last epoch. Satellites refuse a plan that starts earlier."""

    def may_extend(self, head_hash: bytes) -> bool:
        """Whether the ground could still commit the sender's fork after the entry head_hash."""
        return self.branch is None or head_hash[:BRANCH_PREFIX_BYTES] in self.branch


class Report(Bundle, frozen=True, kw_only=True):
    """From a leader to the ground. tensors is the checkpoint after the last of entries, if any."""

    leader: int
    parent_hash: bytes
    entries: list[tuple[bytes, bytes]]
    """As in Replica.tail."""
    repeated_count: int = 0
    """The first of entries that earlier reports, which may still arrive, have too."""
    is_final: bool = False
    """Whether the leader gives the lease back."""
    is_expired: bool = False
    stop: Stop | None = None
    """Why a final report ends the job."""
    stop_limits: tuple[float, float] | None = None
    """The horizon_s and energy_budget_wh from which stop follows."""
    energy_wh: float = 0.0
    """Of a final report: what no commit has counted, including this bundle."""
    heartbeat: Heartbeat | None = None
    """The promise that held when it was sent."""

    @property
    def head_hash(self) -> bytes:
        return self.entries[-1][0] if self.entries else self.parent_hash


class Replica(msgspec.Struct, kw_only=True):
    """One fork of the chain, as a leader or a standby holds it."""

    state: CommittedState
    renewal: LeaseRenewal = msgspec.field(name="notice")
    """The newest one. tail starts at its head_hash."""
    tail: list[tuple[bytes, bytes]] = []
    """(digest, compressed payload) of each entry that is not known to be committed."""
    has_open_plan: bool = False

    @property
    def head_hash(self) -> bytes:
        return self.tail[-1][0] if self.tail else self.renewal.head_hash

    def list_digest_prefixes(self) -> tuple[bytes, ...]:
        """Return Heartbeat.branch."""
        digests = self.renewal.head_hash, *(digest for digest, _ in self.tail)
        return tuple(digest[:BRANCH_PREFIX_BYTES] for digest in digests)

    def list_entries_after(self, digest: bytes) -> list[tuple[bytes, bytes]] | None:
        """Return the part of tail that follows the entry with digest, or None if it has none."""
        return slice_entries(self.renewal.head_hash, self.tail, digest)


class DownlinkState(msgspec.Struct, kw_only=True):
    """What a chain's leaders have sent to the ground."""

    in_flight: list[tuple[bytes, float]] = []
    """(digest of its last entry, planned arrival) of each report with entries."""
    checkpoint_round_count: int = 0
    checkpoint_s: float = 0.0
    checkpoint_size: tuple[int, float] | None = None
    """The last checkpoint's tensor bytes, and the watt-hours per bit of its routes."""
    has_lost_report: bool = False
    pause_end_s: float = 0.0
    """After a lost or overdue report, the queues get until then to deliver those in flight."""
    next_heartbeat: tuple[int, float] | None = None
    """The satellite from which the ground expects it, and the latest time for it to leave."""
    answer_due_s: float = math.inf
    """Under a budget, when the first heartbeat since the last renewal should have an answer."""
    unanswered_wh: float = 0.0
    """The energy of the reports since the last renewal, on their planned routes."""
    probation_end_s: float = 0.0
    """See Grant."""
    heartbeat_s: float = 0.0
    """The planned arrival of the last heartbeat."""
    promised_s: float = 0.0
    """The last Heartbeat.next_arrival_s."""
    next_renewal_s: float = 0.0
    """From then on, a report that replaces a heartbeat asks for a renewal."""
    was_probed: bool = False
    """Whether a heartbeat has been overdue. No report replaces one after that."""


class Replication(Bundle, frozen=True, kw_only=True):
    """From a leader to a standby or its successor.

    With replica, tensors is the server's state. Otherwise it is the sum of the round in entries.
    With parent_hash but no entries, it only postpones the takeover of a standby that has that head.
    """

    epoch: int
    takeover_s: float = math.inf
    """When to take over if no later plan has arrived. Infinity dismisses a standby."""
    replica: Replica | None = None
    downlink: DownlinkState | None = None
    roles: StandbyRoles | None = None
    energy_wh: float = 0.0
    """All three are set in a leadership transfer. No commit has counted this energy yet."""
    appointment: int = 0
    """See Appointment.first_epoch."""
    leader: int | None = None
    """In a dismissal, the destination of the Resignation."""
    later_standbys: dict[int, int] = {}
    """By standby, the appointment of each one that would take over after the receiver."""
    parent_hash: bytes = b""
    entries: list[tuple[bytes, bytes]] = []
    renewal: LeaseRenewal | None = msgspec.field(name="notice", default=None)


class Resignation(Bundle, frozen=True, kw_only=True):
    """Answers a dismissal: standby has not taken over under this appointment, and never will."""

    standby: int
    appointment: int


class LeadershipTransferFailure(Bundle, frozen=True, kw_only=True, tag="HandoverFailure"):
    """To the origin of a leadership transfer: a parcel of bundle is dropped. Nobody can open it."""

    bundle: str


AnyBundle = (
    LeaseRenewal
    | Grant
    | ModelRequest
    | CheckpointOrder
    | Heartbeat
    | Report
    | Replication
    | Resignation
    | LeadershipTransferFailure
)
BUNDLE_DECODER: msgspec.msgpack.Decoder[AnyBundle] = build_decoder(AnyBundle)
BUNDLE_KINDS = frozenset(kind.__struct_config__.tag for kind in get_args(AnyBundle))
"""The bundle queue of an older run may hold other kinds, which their destination drops."""
