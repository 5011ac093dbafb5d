"""The arguments and results of decide_start."""

from typing import Any, Literal

import msgspec

from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.log_head import LogHead


class Position(msgspec.Struct, frozen=True, kw_only=True):
    """What a host's directory knows about its run."""

    stored_limits: StoppingLimits
    """Those of the scenario. They count only while no log states any."""
    host_index: int = 0
    host_count: int = 1
    run_id: str = ""
    """Empty in a new directory, and in an older one that does not know its run."""
    job_id: str = ""
    is_enrolled: bool = True
    """False from the adoption of a run that had begun until a host that has the run confirms it."""
    length: int = 0
    """The entries that the directory has seen. At 0, it holds nothing that a run depends on."""
    head_hash: bytes = b""
    """Of entry length - 1. Empty if only the directory's other files show that length > 0."""
    mirror: LogHead = LogHead()
    """Of commit-log.sqlite, which only host 0 has. Without etcd, that file is the log itself."""
    location: Literal["original", "moved", "copy"] = "original"
    """Only a run on etcd leaves "original". "copy" means that the original is on this machine."""
    is_published: bool = False
    """Whether summary.json exists."""
    lacks_tiles: bool = False
    """On host 0 of a finished job: whether a tile is missing from the stores."""
    lacks_models: bool = False
    """On host 0 of a finished job: whether it needs a model that only another host can have."""
    needs_inventories: bool = False
    """On host 0 of a published job: whether verifying the tiles again can change the summary."""


class LogState(msgspec.Struct, frozen=True, kw_only=True):
    """The log of the directory's run, or of the run's name while Position.length is 0.

    A directory of length 0 still gets its own run's log once that has entries.
    """

    storage: Literal["absent", "new", "stored", "deleted", "unreachable"]
    """A "new" log was created for this job and these hosts, and has no entry yet."""
    run_id: str = ""
    job_id: str = ""
    """Of the Genesis of a stored log."""
    head: LogHead = LogHead()
    """Of a stored log, or the permanent record of a deleted one."""
    hash_at_position: bytes = b""
    """Of entry Position.length - 1 of a stored log, if it has that entry."""
    enrollment: Literal["pending", "granted", "denied", "conflict"] = "pending"
    """The answer to a directory that is not enrolled. It is denied if all hosts are empty.

    It is "conflict" if a host that has the run has other --hosts, or this index.
    """
    has_leader: bool = False
    """Whether a leader has appended to the log since the command started."""
    awaits_majority: bool = False
    """Whether host 0 waits for the other hosts before it reopens the finished job."""
    restored_entry_count: int = 0
    """Of a deleted log. It grows while host 0 copies its mirror back."""
    is_archive_current: bool = True
    """False if entries have left etcd that this directory lacks. hash_at_position is then empty."""
    archived_entry_count: int = 0
    """Over all hosts, once the log is trimmed. It grows while one of them fetches its archive."""


class Command(msgspec.Struct, frozen=True):
    """What the user has asked for. `run` is a "launch" of one host."""

    kind: Literal["launch", "resume", "finish"] = "launch"
    limits: dict[str, Any] = {}
    """By field of StoppingLimits, the values that the command names."""


class Create(msgspec.Struct, frozen=True):
    """Choose a random run_id, point the run's name to it, and adopt it."""


class Adopt(msgspec.Struct, frozen=True):
    """Record run_id. A directory of length 0 discards its files if it had another run_id."""

    run_id: str
    is_enrolled: bool


class CatchUp(msgspec.Struct, frozen=True):
    """Host 0 extends its mirror to length entries, and fetches the files that hosts left for it."""

    length: int


class FetchArchive(msgspec.Struct, frozen=True):
    """Fetch the next entries that have left etcd from another host, or else take the step wait."""

    wait: "Wait"


class Fork(msgspec.Struct, frozen=True):
    """The only host takes a new key in etcd, so that another directory keeps its log."""


class Restore(msgspec.Struct, frozen=True):
    """Host 0 copies its mirror to etcd."""


class Reopen(msgspec.Struct, frozen=True):
    """Host 0 validates limits, withdraws its summary, and appends a Continuation with them."""

    limits: StoppingLimits | None
    polls_satellites: bool = True


class SetLimits(msgspec.Struct, frozen=True):
    """Validate limits, and append them unless the log has grown meanwhile."""

    limits: StoppingLimits


class Join(msgspec.Struct, frozen=True):
    """Run this host's processes under limits, until the job ends or gets other limits."""

    limits: StoppingLimits


class End(msgspec.Struct, frozen=True):
    """Host 0 appends a Finish."""

    limits: StoppingLimits


class Publish(msgspec.Struct, frozen=True):
    """Write summary.json. A host other than 0 first leaves its history for host 0."""

    limits: StoppingLimits


class UploadResults(msgspec.Struct, frozen=True):
    """A host other than 0 leaves its history and models for host 0, publishes and exits."""

    limits: StoppingLimits


class Exit(msgspec.Struct, frozen=True):
    """Return the published summary."""

    deletes_log: bool = False


class Refuse(msgspec.Struct, frozen=True):
    """Change nothing, and exit with status 1 (violation), 2 (input) or 3 (stalled)."""

    kind: Literal["violation", "input", "stalled"]
    reason: str


class Wait(msgspec.Struct, frozen=True):
    """Decide again shortly. If the log does not change until the timeout, fallback applies."""

    subject: str
    fallback: Exit | Refuse
    is_brief: bool = False
    """Whether the timeout is a few failure timeouts instead of cluster.stall_timeout_s."""


Decision = (
    Create
    | Adopt
    | CatchUp
    | FetchArchive
    | Fork
    | Restore
    | Reopen
    | SetLimits
    | Join
    | End
    | Publish
    | UploadResults
    | Exit
    | Refuse
    | Wait
)
