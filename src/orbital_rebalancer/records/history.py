"""Events of the recorded history, stored as JSON lines.

Each start of a launcher opens one file, to which it and all its processes append. One process's
events are in program order, and an action is recorded before its messages leave the process. A
process that is killed while writing can leave a partial line, which readers skip. A power loss can
leave a hole of NUL bytes, at which the file ends.
"""

import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.checksums import ChecksumError
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.state_digest import StateDigest


class HistoryEvent(msgspec.Struct, frozen=True, tag_field="event", tag=True, gc=False):
    """The "event" field holds the class name."""


class SatelliteEvent(HistoryEvent, frozen=True):
    """An event of one satellite."""

    satellite: int


class Recovered(SatelliteEvent, frozen=True):
    """The store was opened, or found damage. It now holds exactly these tiles."""

    ranges: Ranges
    journal_byte_count: int | None = None
    """Less than at an earlier event if the disk was replaced by an older copy."""
    has_bad_tiles: bool = False
    """Whether tiles of the index were absent, unreadable or corrupt, or the journal was damaged."""
    segments: dict[int, Ranges] = {}
    """If the store was opened: the unreleased tiles of each segment, even those set aside."""
    account_epoch: int = 0
    """Of the last Account. Without has_bad_tiles, the journal has all records of earlier epochs."""


class Debited(SatelliteEvent, frozen=True):
    """The debit for a plan is durable. An execution after a rewind records the same event again."""

    epoch: int
    attempt: int
    level_wh: float
    """The level at the plan's start_s from which the satellite admitted its actions."""
    admission: Admission
    loads: list[tuple[float, float, float]]
    """(start_s, end_s, power_w) of each debited action."""


class Sent(HistoryEvent, frozen=True, omit_defaults=True):
    """A message used a link. A hop may carry several. source may be a station."""

    source: int
    target: int
    term: int
    epoch: int
    attempt: int
    kind: HopKind
    transfer: int
    start_s: float
    end_s: float
    bits: float
    """Nominal size."""
    byte_count: int
    """Real size of the encoded message."""
    tensor_byte_count: int = 0
    """The part of byte_count that is the broadcast or a partial sum."""
    plan_age: int = 0
    """Epochs since the plan that reserved the hop."""


def build_parcel_key(bundle: str, index: int, copy: int) -> str:
    return f"{bundle}.{index}.{copy}" if copy else f"{bundle}.{index}"


class ParcelSent(HistoryEvent, frozen=True):
    """Fragment index of the count fragments of a bundle used a contact, outside any plan.

    The repetition after a rewind records an equal event.
    """

    source: int
    target: int
    contact: int
    bundle: str
    kind: str
    """The bundle's class name."""
    index: int
    count: int
    segments: list[tuple[float, float]]
    """(start_s, end_s) of each transmission. The hops of plans lie between them."""
    bits: float
    """Nominal size."""
    byte_count: int
    tensor_byte_count: int
    """The real size, and the part of it that is charged as a tensor."""
    copy: int = 0
    """Distinguishes the copies of a fragment that take different routes."""

    @property
    def key(self) -> str:
        return build_parcel_key(self.bundle, self.index, self.copy)


class BundleReceived(HistoryEvent, frozen=True):
    """The destination of a bundle has all its fragments. satellite_count is the ground."""

    node: int
    bundle: str
    time_s: float
    head_hash: str | None = None
    """The hexadecimal SHA-256 of the log entry up to which the bundle holds a chain or a model.

    It is empty for a bundle that holds neither, and None before format version 4.
    """


class LoadDebited(SatelliteEvent, frozen=True):
    """A debit for an action that no plan lists is durable. Equal events are one debit."""

    key: str
    """For a parcel, "send BUNDLE.INDEX at TIME_S" or "receive BUNDLE.INDEX at TIME_S".

    INDEX is followed by ".COPY" unless ParcelSent.copy is 0. The key starts with "send-partial"
    if a fault stops the sender within the hop, and with "receive-partial" if no parcel arrives.

    "step EPOCH at TIME_S" for a standby's step.
    """
    loads: list[tuple[float, float, float]]
    """(start_s, end_s, power_w)"""


class StepRepeated(SatelliteEvent, frozen=True):
    """A standby took the server's step for the round of epoch."""

    epoch: int
    start_s: float
    end_s: float


class Stepped(HistoryEvent, frozen=True):
    """A leader or a standby applied the sum that has update_checksum."""

    update_checksum: int
    before: StateDigest
    after: StateDigest


class StateStored(HistoryEvent, frozen=True):
    """The ground is about to store the state file of a version."""

    name: str
    digest: StateDigest


class ModelEncoded(HistoryEvent, frozen=True):
    """A leader is about to send a broadcast or a checkpoint. The hashes are XXH3-64."""

    data_hash: int
    byte_count: int
    bits: float
    source_hash: int
    """A broadcast names a StateDigest.parameter_hash, and a checkpoint a published_hash."""
    decoded_hash: int
    is_pretrained: bool
    element_count: int
    max_magnitude: float
    rms_magnitude: float
    """Of the exact elements that are not frozen."""
    max_error: float
    rms_error: float
    """Of the difference between those and the decoded ones."""
    loaded_count: int = 0
    """The whole model's elements that a factory has loaded. 0 before format version 9."""


class Trained(SatelliteEvent, frozen=True):
    """A satellite computed its update."""

    epoch: int
    start_s: float
    end_s: float
    ranges: Ranges
    model_version: int
    model_hash: int
    """XXH3-64 of the broadcast that it started from."""
    checksum: int
    """Linear checksum of its fixed-point update."""


class GroundTrained(HistoryEvent, frozen=True):
    """The ground computed the update of Schedule.ground_round. The fields are those of Trained."""

    epoch: int
    ranges: Ranges
    model_version: int
    model_hash: int
    checksum: int


class Stored(SatelliteEvent, frozen=True):
    """Received tiles were appended and synced. segment holds them in the order of ranges."""

    epoch: int
    ranges: Ranges
    journal_byte_count: int = 0
    segment: int | None = None


class SegmentSynced(SatelliteEvent, frozen=True):
    """A segment file and its name were synced. It was then read, and had these intact tiles."""

    segment: int
    ranges: Ranges
    """In the order of the file."""
    byte_count: int


class SegmentRemoved(SatelliteEvent, frozen=True):
    """A segment file is about to be unlinked."""

    segment: int
    intact_ranges: Ranges | None = None
    """If the index lacked the segment: the tiles that reading it has identified.

    Empty for a new segment that is removed before its sync.
    """


class ReceiptIssued(SatelliteEvent, frozen=True):
    """A receipt for these tiles is about to be sent."""

    epoch: int
    ranges: Ranges


class Deleted(SatelliteEvent, frozen=True):
    """Copies are about to be deleted, given the owned ranges at the commit of base_epoch."""

    base_epoch: int
    ranges: Ranges
    set_aside_ranges: Ranges = []
    """Further copies, which the store did not hold."""


class DiskDamaged(SatelliteEvent, frozen=True):
    """A fault damaged the satellite's directory, or the satellite found it gone or replaced."""

    kind: str
    intact_ranges: Ranges | None = None
    """Of a scheduled fault that may leave tiles: those that a restart would have found before."""


class FaultApplied(HistoryEvent, frozen=True):
    """The damage of a scheduled fault is complete. A restart would now find intact_ranges."""

    fault_id: str
    satellite: int
    intact_ranges: Ranges


class FileDamaged(SatelliteEvent, frozen=True):
    """A file was corrupt or absent, or the disk returned error. That explains no loss of tiles."""

    name: str
    error: str | None = None


class Elected(HistoryEvent, frozen=True):
    """A coordinator acquired term, and then read entry_count entries from the log."""

    term: int
    entry_count: int


class Appended(HistoryEvent, frozen=True):
    """The commit log confirmed an entry as durable."""

    term: int
    entry_index: int


class Published(HistoryEvent, frozen=True):
    """The leader is about to send a plan, and the model version that it is based on."""

    term: int
    epoch: int
    attempt: int
    model_version: int


class Rewound(HistoryEvent, frozen=True):
    """No running host has begun this inherited plan, so its events of earlier terms are void."""

    term: int
    epoch: int
    attempt: int


class FaultInjected(HistoryEvent, frozen=True):
    """A fault began. Every host records every fault, so fault_id repeats across files."""

    fault_id: str
    kind: str
    targets: tuple[int, ...]
    includes_coordinator: bool
    time_s: float
    duration_s: float
    factor: float = 1.0


class UpdateCorrupted(HistoryEvent, frozen=True):
    """A scheduled fault inverted a bit of an update, or the satellite found an outlier in it."""

    satellite: int
    epoch: int
    is_repaired: bool


class UnscheduledFault(HistoryEvent, frozen=True):
    """A process or host failed for a reason that is not part of the scenario."""

    name: str
    cause: str


class HostStarted(HistoryEvent, frozen=True):
    """The first event of a file. The host runs the satellites [first_satellite, stop_satellite)."""

    format_version: int
    host_index: int
    first_satellite: int
    stop_satellite: int
    checksum_sums: list[int] | None
    """If this start provisioned the stores: per class, the sum of tile checksums mod 2^64."""
    start_id: int = 0
    """The number in the file's name. 0 before format 4."""


class HostZeroSeen(HistoryEvent, frozen=True):
    """The launcher was contacted by the start of host 0 that has this HostStarted.start_id."""

    start_id: int


class EpochStarted(HistoryEvent, frozen=True):
    """The launcher acknowledged an attempt. What the host reported earlier precedes this line."""

    term: int
    epoch: int


class HostStopped(HistoryEvent, frozen=True):
    """All of the host's processes have ended, so the file is complete."""


AnyEvent = (
    Recovered
    | Debited
    | Sent
    | ParcelSent
    | BundleReceived
    | LoadDebited
    | StepRepeated
    | Stepped
    | StateStored
    | ModelEncoded
    | Trained
    | GroundTrained
    | Stored
    | SegmentSynced
    | SegmentRemoved
    | FileDamaged
    | ReceiptIssued
    | Deleted
    | DiskDamaged
    | Elected
    | Appended
    | Published
    | Rewound
    | FaultInjected
    | FaultApplied
    | UpdateCorrupted
    | UnscheduledFault
    | HostStarted
    | HostZeroSeen
    | EpochStarted
    | HostStopped
)

EVENT_DECODER: msgspec.json.Decoder[AnyEvent] = msgspec.json.Decoder(AnyEvent)


_ENCODER = msgspec.json.Encoder()
_CHECKSUM_KEY = b',"crc":"'
_CHECKSUM_SUFFIX_BYTES = len(b'00000000"}')


def encode_events(events: Iterable[HistoryEvent]) -> bytes:
    """Return a line for each event. Its last member is the CRC-32 of the bytes before that."""
    bodies = [line[:-1] for line in _ENCODER.encode_lines(events).splitlines()]
    return b"".join([b'%b,"crc":"%08x"}\n' % (body, zlib.crc32(body)) for body in bodies])


def is_partial_line(line: bytes) -> bool:
    """Whether line is the start of a JSON value, as a killed writer leaves it."""
    text = line.removesuffix(b"\n")
    _, key, checksum = text.rpartition(_CHECKSUM_KEY)
    if key and len(checksum) >= _CHECKSUM_SUFFIX_BYTES:
        return False  # Without its last quote, a whole line would be the start of a string.
    for suffix in (b"", b"0"):  # A number that is cut after its sign or point needs a digit.
        try:
            msgspec.json.decode(text + suffix, type=msgspec.Raw)
        except msgspec.DecodeError as error:
            if "truncated" in str(error):
                return True
    return False


def decode_event(line: bytes) -> AnyEvent:
    """Raise ChecksumError for a damaged line, or else DecodeError or UnicodeDecodeError.

    Up to format version 8, a line had no checksum. If only the key is damaged, the event is intact.
    """
    body, key, suffix = line.rpartition(_CHECKSUM_KEY)
    if (
        key
        and len(suffix.rstrip()) == _CHECKSUM_SUFFIX_BYTES
        and b"%08x" % zlib.crc32(body) != suffix[:8]
    ):
        raise ChecksumError
    return EVENT_DECODER.decode(line)


def read_events(path: Path) -> Iterator[AnyEvent]:
    """Yield the events of one history file, without partial or damaged lines, up to any hole."""
    with path.open("rb") as lines:
        for line in lines:
            try:
                yield decode_event(line)
            except msgspec.ValidationError:
                raise
            except (msgspec.DecodeError, UnicodeDecodeError, ChecksumError):
                if b"\0" in line or not line.endswith(b"\n"):  # its writer may still append
                    return
                continue
