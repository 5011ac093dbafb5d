"""Messages between launchers, coordinators and their local satellites.

They belong to the simulation harness: they detect failures, inject faults, gather the history and
replicate the ground segment's files. They carry nothing to a satellite that a link would.
"""

from typing import Literal

import msgspec

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.protocol.effects import FaultTimeline
from orbital_rebalancer.protocol.messages import (
    Conflict,
    DeliveryFailure,
    NodeDown,
    Tag,
    Tick,
    TickDone,
    Timeout,
)
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.facts import Faults
from orbital_rebalancer.scenario.faults import Fault


class Progress(msgspec.Struct, frozen=True):
    """The committed state, for display."""

    epoch: int
    mission_time_s: float
    round_count: int
    accuracy: float | None
    moved_tile_count: int
    silent_count: int
    missing_tile_count: int = 0
    warnings: tuple[str, ...] = ()
    """The hosts that are slow or absent, and any error of the commit log."""
    model_version: int = 0
    leader: str | None = None
    """The satellite that leads. round_count then includes its provisional rounds."""
    launcher: tuple[int, float] | None = None
    """The process id and start time of the launcher that has received this from the leader."""


class BeginEpoch(msgspec.Struct, frozen=True, tag=True):
    """Leader to launcher, before each attempt."""

    tag: Tag
    start_s: float
    deadline_s: float
    first_contact: int
    contacts: RecordArray
    """The contact plan's rows from first_contact on."""
    random_faults: dict[str, Fault]
    progress: Progress
    excluded_hosts: list[int]
    self_test_limits_s: dict[int, float] = {}
    """Per host that is left out for being slow, the longest self-test that counts as a recovery."""
    is_led_by_ground: bool = True
    charged_until_s: float = -1.0
    """As in BeginAttempt."""
    stale_releases: dict[str, Ranges] = {}
    """By cause: those of each start of a host, and all tiles for each host that is left out."""
    coordinator_slot: int = 0


class EpochReady(msgspec.Struct, frozen=True, tag=True):
    """The launcher's reply to BeginEpoch."""

    tag: Tag
    down_satellites: list[int]
    is_repeat: bool
    """Whether this launcher has begun the same plan before, under an earlier term."""
    armed_faults: list[Fault] = []
    leader_fault: Fault | None = None
    outage_s: float = 0.0
    timeline: FaultTimeline = FaultTimeline()


class HostStatus(msgspec.Struct, frozen=True, tag=True):
    """Launcher to coordinators, once per tick. Watchdog describes the satellites' fields."""

    term: int
    coordinators: dict[str, bool]
    """By id, whether each running one is healthy: its own, and those in recent heartbeats."""
    contact_count: int
    is_busy: bool
    busy_s: float
    suspended_satellites: list[int]
    self_test_s: float | None
    silent_hosts: list[int]
    """The hosts whose heartbeats this one does not receive."""
    blocked_s: float = 0.0
    self_test_limit_s: float | None = None
    """Its item of the leader's last self_test_limits_s, which the next leader inherits."""
    tick_count: int = 0
    peer_tick_counts: dict[int, int] = {}
    """Per other host, the last Heartbeat.tick_count."""
    stale_releases: Ranges = []
    """See Job."""
    start_id: int = 0
    """As in HostStarted."""
    filtered_hosts: list[int] = []
    """The hosts whose coordinators' ports do not accept this host's connections."""


class Heartbeat(msgspec.Struct, frozen=True, tag=True):
    """From each host to every other launcher."""

    host_index: int
    work_count: int
    """Changes while the host's satellites or its leader work."""
    coordinators: dict[str, bool]
    """As in HostStatus, but only the host's own."""
    tick_count: int = 0
    """The launcher's ticks. It has sent a HostStatus in each."""
    padding: bytes = b""
    """Fills a TCP segment, so that a path that drops large packets also drops heartbeats."""
    is_in_disk_wait: bool = False
    """If set, the heartbeat does not count: the launcher has waited too long for its disk."""


class CompareLibraries(msgspec.Struct, frozen=True, tag=True):
    """Precedes the heartbeats or a Subscribe. A launcher with other versions disconnects."""

    host_index: int
    versions: dict[str, str]
    """As in Job."""


class HostWarnings(msgspec.Struct, frozen=True, tag=True):
    """Leader to launcher, when Progress.warnings changes."""

    warnings: list[str]
    left_out_hosts: frozenset[int] = frozenset()
    self_test_limits_s: dict[int, float] = {}
    """As in BeginEpoch. A leader whose own host is slow may be replaced before it sends one."""


class Subscribe(msgspec.Struct, frozen=True, tag=True):
    """A coordinator asks for statuses and notifications."""


class Probe(msgspec.Struct, frozen=True, tag=True):
    """Launcher to satellite. The answer is the change of the satellite's shared counter."""

    action: Literal["ping", "sync_disk", "verify_store"]


class RelayedCall(msgspec.Struct, frozen=True, tag=True):
    """An encoded CallMessage between the leader and satellite, which its launcher forwards.

    It saves the two TLS handshakes of a satellite that the leader only polls.
    """

    satellite: int
    frame: bytes


class LogFailure(msgspec.Struct, frozen=True, tag=True):
    """Coordinator to its launcher: the commit log did not answer."""

    reason: str


class StopRun(msgspec.Struct, frozen=True, tag=True):
    """The run is over. Only "finished" means that the log has its last entry."""

    status: Literal[
        "finished", "stalled", "diverged", "bad_input", "violated", "failed", "new_limits"
    ]
    reason: str = ""


class FaultFired(msgspec.Struct, frozen=True, tag=True):
    """A coordinator stops or kills itself for a scheduled fault."""

    fault_id: str


class ArmedFaults(msgspec.Struct, frozen=True):
    """The file that tells a host's satellites which faults can strike under tag."""

    tag: Tag
    faults: list[Fault]
    down: frozenset[int] = frozenset()
    """The nodes of all hosts that read nothing under tag. A dead one's port stays open."""


class FetchHistory(msgspec.Struct, frozen=True, tag=True):
    """Host 0 asks another launcher for what follows the sizes that it has."""

    sizes: dict[str, int]
    stop: StopRun | None
    start_id: int = 0
    """HostStarted.start_id of the sender."""


class HistoryChunks(msgspec.Struct, frozen=True, tag=True):
    """(file name, offset, data) in reply to FetchHistory."""

    chunks: list[tuple[str, int, bytes]]
    is_complete: bool


class ReadTensorChunk(msgspec.Struct, frozen=True, tag=True):
    """To a launcher. The reply is the raw bytes of a tensor file from offset on, or none."""

    name: str
    offset: int


class ReadInputChunk(msgspec.Struct, frozen=True, tag=True):
    """As ReadTensorChunk, for a file in inputs/."""

    name: str
    offset: int


class FetchTensors(msgspec.Struct, frozen=True, tag=True):
    """Leader to launcher: copy the files that the host lacks from the hosts in sources."""

    required: list[str]
    retained: list[str]
    """The files of the committed versions. Some may be lost on every host."""
    sources: list[int]
    must_verify: bool
    """Whether to read the retained files, and replace the damaged ones."""
    contents: dict[str, bytes] = {}
    """The required files, if they are small. The host then need not fetch them."""


LAUNCHER_DECODER = build_decoder(
    BeginEpoch
    | Subscribe
    | Timeout
    | Tick
    | StopRun
    | FetchHistory
    | ReadTensorChunk
    | ReadInputChunk
    | FetchTensors
    | CompareLibraries
    | Heartbeat
    | HostWarnings
    | DeliveryFailure
    | RelayedCall
)
HOST_DECODER = build_decoder(
    EpochReady
    | HostStatus
    | NodeDown
    | DeliveryFailure
    | Conflict
    | TickDone
    | Faults
    | RelayedCall
)
CHILD_DECODER = build_decoder(
    DeliveryFailure | Conflict | TickDone | FaultFired | StopRun | LogFailure | RelayedCall
)
CHILD_MESSAGE_BYTES = 2**14
"""Limit of a message on the socket between a launcher and its child."""
