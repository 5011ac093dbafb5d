"""The ground's durable state of a lease. Each Delivery logs what has changed."""

import math

import msgspec

from orbital_rebalancer.protocol.leading.stopping import Stop
from orbital_rebalancer.protocol.orbit.bundles import Heartbeat
from orbital_rebalancer.protocol.orbit.parcel_outbox import BundleQueue


class Supply(msgspec.Struct, kw_only=True):
    """How the holder of the last Grant gets the committed model."""

    holder: int
    checkpoint_holders: list[int] = msgspec.field(name="keepers")
    """Those that have not been asked yet."""
    asked_count: int = 0
    avoided_relays: tuple[int, ...] = ()
    """Those that the Grant has avoided. Its answer clears only the others of suspicion."""
    has_answered: bool = False
    """Whether a ModelRequest has shown that holder runs."""
    is_needed: bool = True
    """False once any leader has been heard."""
    end_s: float = 0.0
    """The planned arrival of what is on its way."""
    uplink: str = ""
    fragment_count: int = 0
    """The Grant with the model. The ground keeps its fragments, to send lost ones again."""

    def list_fragment_keys(self) -> list[str]:
        return [f"{self.uplink}.{index}" for index in range(self.fragment_count)]


class LeaseState(msgspec.Struct):
    """The part "lease". The others are the parcels and the waiting reports."""

    bundle_queue: BundleQueue = msgspec.field(name="mailbox", default_factory=BundleQueue)
    number: int = 0
    """Of the last lease whose Grant was sent."""
    leader: int = 0
    due_s: float = math.inf
    """When the next heartbeat, or the answer to a probe, is overdue."""
    probes: dict[str, float] = {}
    """By bundle, the planned timeout of each unanswered probe. Before format 9, by parcel."""
    is_probed: bool = False
    """Whether one of probes has left."""
    is_refused: bool = False
    """Whether the first hop of one has failed, which the station or the satellite has caused."""
    refusing_relays: list[int] = []
    """The targets of such hops since a leader was last heard, unless they have accepted another."""
    heartbeats: list[Heartbeat] = []
    """See add_heartbeat."""
    is_stopping: bool = False
    is_returned: bool = False
    stop: Stop | None = None
    unanswered: list[int] = []
    waiting: list[tuple[str, tuple[int, ...]]] = []
    """(bundle, checkpoint holders) of each uncommitted report. It may have overtaken another."""
    reorder_deadlines_s: dict[str, float] = {}
    """By bundle, until when each report of waiting lets those that it has overtaken arrive."""
    checkpoint_holders: list[tuple[str, int, int]] = msgspec.field(
        name="keepers", default_factory=list
    )
    """(bundle, satellite, version) of each satellite that has kept the newest checkpoint."""
    avoided_relays: tuple[int, ...] = msgspec.field(name="doubtful_relays", default=())
    """The next Grant avoids them: those of unanswered Grants, and a leader that had suspects."""
    uplink_wh: float = 0.0
    answer_wh: float = 0.0
    """See LeaseRenewal."""
    probe_deadline_s: float = math.inf
    """Until then, a probe that would exceed the budget waits for a cheaper route."""
    evaluations: list[tuple[float, str, tuple[int, ...]]] = []
    """In arrival order, (arrival, bundle, checkpoint holders) of the unhandled reports.

    A checkpoint takes ground.round_overhead_s, and no other report overtakes it.
    """
    report_files: dict[str, str] = {}
    """By bundle, the tensor file of each checkpoint in evaluations. No part holds those."""
    supply: Supply | None = None
    last_leader: int | None = None
    """The last value of leader that was the lease's holder or has sent a bundle as a leader."""
    suspects: list[int] = []
    """The leaders and holders that have answered no probe since the last committed report."""
    rescuer: int | None = None
    """The planner's choice. It gets its Grant at due_s, when the search is complete."""
    rescue_count: int = 0
    probation_end_s: float = 0.0
    """Of the last Grant, while the committed head is that of a rescuer."""
    expiry_s: float = 0.0
    """From then on, a silent leader has given the lease up."""

    def expect_heartbeat(self, due_s: float) -> None:
        """A sign of life ends the probing, and any rescue whose Grant has not been sent."""
        self.due_s, self.probes, self.is_probed, self.rescuer = due_s, {}, False, None
        self.probe_deadline_s, self.is_refused = math.inf, False

    def list_silent_leaders(self) -> list[int]:
        return list(dict.fromkeys([*self.suspects, self.leader]))

    def watch_leader(self, leader: int, due_s: float) -> None:
        self.leader = self.last_leader = leader
        self.refusing_relays = []
        self.expect_heartbeat(due_s)
