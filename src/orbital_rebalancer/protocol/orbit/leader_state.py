"""The durable state of a satellite while it leads."""

import math
from typing import Literal

import msgspec

from orbital_rebalancer.protocol.leading.stopping import Stop
from orbital_rebalancer.protocol.orbit.bundles import (
    DownlinkState,
)
from orbital_rebalancer.protocol.orbit.standby_roles import StandbyRoles

Cause = Literal["lease", "handover", "takeover", "restart", "rescue"]
Verdict = Literal["outranked", "abandoned"]


class LeaseReturn(msgspec.Struct):
    """A leader that has given its lease back keeps its state until the ground has the report."""

    stop: Stop | None
    stop_limits: tuple[float, float]
    is_expired: bool
    """All three are those of its final Report."""


class OrbitLeaderState(msgspec.Struct, kw_only=True):
    """The durable state of one satellite's leadership."""

    due_s: float
    cause: Cause | None
    """Set until the Succession entry is written."""
    stop: Stop | None = None
    """Why the last epoch ends the job."""
    downlink: DownlinkState = msgspec.field(default_factory=DownlinkState)
    standbys: dict[int, tuple[bytes, float]] = {}
    """By standby, the last entry sent to it and the planned arrival of the server's state."""
    takeover_s: float = math.inf
    """If this leader is down beyond that time, a standby may have replaced it."""
    roles: StandbyRoles = msgspec.field(default_factory=StandbyRoles)
    verdict: Verdict | None = None
    """What the competing plans in the last epoch's reports imply for this fork."""
    first_competing_plan: tuple[int, float] = msgspec.field(name="first_rival", default=(-1, 0.0))
    """The delivered epoch and the time at which a greater competing plan was first reported."""
    conceded_epoch: int | None = None
    """Set while it lets another fork lead: the last plan that it had admitted at its last wake."""
    concession_count: int = 0
    epoch_s: float = 0.0
    """The duration of its last plan."""
    interruption_count: int = 0
    """The consecutive epochs during which this leader has failed."""
    follows_outage: bool = False
    follows_rescue: bool = False
    predecessors: tuple[int, ...] = ()
    """See PlannerInput, and the satellites that it replaces. All three hold for its first plan."""
    shortfalls_wh: dict[int, float] = {}
    """What the last reports say is missing from the estimated levels."""
    bundle_energy_wh: float = 0.0
    """See Commit."""
    standby_wh: float = 0.0
    """What the sums and the steps of the standbys cost in the last epoch."""
    lease_return: LeaseReturn | None = None
