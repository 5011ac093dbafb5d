"""Decides the next step of every start of every host. It does no I/O.

The caller executes the step, reads the position and the log again, and repeats. Once the command
has taken effect, by Reopen, SetLimits, Join, End or Publish, it continues with Command().

The decisions keep these invariants:

- A run's identity and limits are those of its log. A directory only caches them.
- A host runs satellites only under the log's limits, and only if the log contains its position.
- A directory takes part in a run that has begun only if it has done so before, or if a host that
  has the run has enrolled it. So a new launch never publishes or continues an earlier job.
- A host takes no other step in a stored log until it has the entries that have left etcd.
- Tiles are provisioned only for a "new" log, and a run is never "new" again.
- A log is restored only from a mirror that holds every entry that the log ever had.
"""

from msgspec.structs import asdict, replace

from orbital_rebalancer.protocol.start.state import (
    Adopt,
    CatchUp,
    Command,
    Create,
    Decision,
    End,
    Exit,
    FetchArchive,
    Fork,
    Join,
    LogState,
    Position,
    Publish,
    Refuse,
    Reopen,
    Restore,
    SetLimits,
    UploadResults,
    Wait,
)
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.log_head import LogHead

HOST_ZERO = "host 0 to start or reopen the job"
ENROLLMENT = "a host that has the job's files"
NEW_LIMITS = "`resume --set` on another host to log the same limits"
ARCHIVE = "another host to return the entries that have left etcd"

OTHER_JOB = Refuse(
    "input",
    "the commit log belongs to another job, with other settings, inputs or user modules, or to "
    "another run of this job. To start a new run, use another --run-name or directory.",
)
EMPTY_HOSTS = Refuse(
    "input",
    "etcd has the log of an earlier job under this name, but no running host has that job's files "
    "in its --output directory. Run `resume` in one of the job's own directories. To start a new "
    "job, use another --run-name, or first run `free-etcd --delete` on the name.",
)
OTHER_LAUNCH = Refuse(
    "input",
    "a job of this name runs with other --hosts, or its host with this --index still runs. To "
    "start a second job, use another --run-name. To replace a host, stop it, and use the job's "
    "--hosts.",
)
NOT_BEGUN = Refuse(
    "input",
    "the run cannot be finished, because its commit log is empty. `resume` without --finish starts "
    "the job.",
)
COPY = Refuse(
    "input",
    "the directory is a copy of the one that run.json names, and both use one log in etcd. "
    "Continue the original, or move it away to continue the copy instead.",
)
BACKUP = Refuse(
    "input",
    "the directory is a backup: its log in etcd has later entries. Restore the newer directory, or "
    "move this one to another path to continue from its own last version.",
)
NOT_REOPENED = Refuse(
    "stalled",
    "the job has finished, and host 0 did not reopen it or start a new one within "
    "cluster.stall_timeout_s.",
)
NOT_ENROLLED = Refuse(
    "stalled",
    "the job has begun, and no host that has its files ran within cluster.stall_timeout_s.",
)
NOT_ARCHIVED = Refuse(
    "stalled",
    "the directory lacks the entries of the commit log that have left etcd, and no host that has "
    "them ran within cluster.stall_timeout_s. Run `resume` on another host, and repeat it here.",
)
UNREACHABLE = Refuse("stalled", "the commit log is unreachable.")
NOT_RESTORED = Refuse(
    "violation",
    "the commit log is empty, although the job has begun, and host 0 did not restore its copy of "
    "the log within cluster.stall_timeout_s",
)
LOST_LOG = Refuse(
    "violation",
    "the commit log is empty, although the job has begun, and commit-log.sqlite may lack entries",
)


def decide_start(position: Position, log: LogState, command: Command) -> Decision:
    """Return the next step of the host at position."""
    if not _is_member(position, log):
        return _decide_membership(position, log, command)
    if log.storage == "new" and not position.length:
        limits = replace(position.stored_limits, **command.limits)
        return NOT_BEGUN if command.kind == "finish" else Join(limits)
    if position.host_index == 0 and (decision := _find_exit(position, log, command)):
        return decision
    if refusal := _find_conflict(position, log):
        return refusal
    if not log.is_archive_current:
        return FetchArchive(Wait(ARCHIVE, NOT_ARCHIVED))
    if position.host_index == 0 and (step := _find_log_repair(position, log)):
        return step
    if log.storage == "stored" and log.head.outcome is None:
        return _decide_open_job(position, log, command)
    if position.host_index > 0:
        return _decide_without_open_job(position, log, command)
    if reopening := _find_reopening(position, log.head, command):
        return _refuse_lower_horizon(position, log.head, reopening.limits) or reopening
    return Publish(_get_limits(position, log.head))


def _is_member(position: Position, log: LogState) -> bool:
    """Whether the directory belongs to the run of log for good, or until that run has begun."""
    if not position.run_id or not position.is_enrolled:
        return False
    if position.length or log.storage == "unreachable":
        return True
    return position.run_id == log.run_id and log.storage in ("new", "stored")


def _decide_membership(position: Position, log: LogState, command: Command) -> Decision:
    """Find the run of a directory that has seen no entry, or that predates run ids."""
    if log.storage == "unreachable":
        return Exit() if position.is_published else UNREACHABLE
    if log.storage == "stored":
        return _decide_enrollment(position, log)
    if position.length:
        return _decide_without_open_job(position, LogState(storage="absent"), command)
    if command.kind == "finish":
        return NOT_BEGUN
    if log.storage == "new":
        return Adopt(log.run_id, is_enrolled=True)
    if log.storage == "deleted" and position.host_index > 0:
        return Wait(HOST_ZERO, NOT_REOPENED)  # Only host 0 knows whether this is a new job.
    return Create()


def _decide_enrollment(position: Position, log: LogState) -> Decision:
    """An empty directory cannot tell a replaced host from a new launch under a used name."""
    if position.job_id != log.job_id:
        return OTHER_JOB
    if position.length:
        return Adopt(log.run_id, is_enrolled=True)
    if position.host_count == 1:
        return EMPTY_HOSTS
    if position.run_id != log.run_id:
        return Adopt(log.run_id, is_enrolled=False)
    if log.enrollment == "conflict":
        return OTHER_LAUNCH
    if log.enrollment != "pending":
        return Adopt(log.run_id, is_enrolled=True) if log.enrollment == "granted" else EMPTY_HOSTS
    holds_finished_job = position.host_index == 0 and log.head.outcome is not None
    return Wait(ENROLLMENT, EMPTY_HOSTS if holds_finished_job else NOT_ENROLLED)


def _find_exit(position: Position, log: LogState, command: Command) -> Exit | None:
    """Return Exit if host 0 has published the result, and the command asks for nothing more."""
    mirror, is_original = position.mirror, position.location == "original"
    if not (position.is_published and mirror.outcome):
        return None
    shares_log = is_original or (position.host_count > 1 and position.location == "moved")
    if shares_log and log.storage in ("stored", "deleted") and not mirror.has_same_end(log.head):
        return None
    if _find_reopening(position, mirror, command):
        return None
    # While the log exists, the other hosts wait for the `resume` that restores missing tiles.
    return Exit(deletes_log=is_original and log.storage == "stored" and not position.lacks_tiles)


def _find_conflict(position: Position, log: LogState) -> Refuse | None:
    """Return why the directory must not use log."""
    if position.host_count > 1 and position.location == "copy":
        return COPY
    if log.storage != "stored" or (position.host_count == 1 and position.location != "original"):
        return None
    if log.run_id != position.run_id or log.job_id != position.job_id:
        return OTHER_JOB
    if position.length > log.head.length:
        return Refuse(
            "violation",
            f"the log has {log.head.length} entries, but the directory has seen {position.length}",
        )
    if log.is_archive_current and position.head_hash not in (b"", log.hash_at_position):
        return Refuse("violation", f"the directory has seen another entry {position.length - 1}")
    return None


def _find_log_repair(position: Position, log: LogState) -> Decision | None:
    """Return host 0's next step towards a stored log that its mirror can follow."""
    mirror, head = position.mirror, log.head
    if log.storage == "unreachable":
        return UNREACHABLE
    if position.host_count == 1:
        return _find_single_host_repair(position, log)
    if log.storage == "stored":
        # A running host 0 catches up with an open log once its history shows that it has joined.
        return CatchUp(head.length) if head.outcome and mirror.length < head.length else None
    is_deleted_head = log.storage == "deleted" and mirror.has_same_end(head)
    if log.storage == "deleted" and mirror.length <= head.length and not is_deleted_head:
        return Refuse(
            "violation",
            f"commit-log.sqlite has {mirror.length} entries, but the job finished with "
            f"{head.length} in another directory of host 0. To continue finished backups of all "
            "hosts, first run `free-etcd --delete` on the run's name",
        )
    # Without a record or a Finish, the other hosts may have committed more.
    is_complete = (is_deleted_head or mirror.outcome) and mirror.length >= position.length
    return Restore() if is_complete else LOST_LOG


def _find_single_host_repair(position: Position, log: LogState) -> Decision | None:
    """The only host records each entry before it appends it, so any later one is another's."""
    mirror, head = position.mirror, log.head
    # A directory of an earlier format has no position, and takes the whole log for its own.
    own_length = head.length if position.length and not position.head_hash else position.length
    if log.storage == "stored" and position.head_hash in (b"", log.hash_at_position):
        if position.location == "original" and head.length > own_length:
            return BACKUP
        if mirror.length < own_length:
            return CatchUp(own_length)
    if mirror.length < position.length:
        return LOST_LOG
    has_diverged = log.storage == "deleted" and not mirror.has_same_end(head)
    if has_diverged or (position.location != "original"):
        return Fork()
    return None if log.storage == "stored" else Restore()


def _decide_open_job(position: Position, log: LogState, command: Command) -> Decision:
    current, limits = _get_limits(position, log.head), _select_limits(position, log.head, command)
    if limits is None:
        if command.kind == "finish":
            return UploadResults(current) if position.host_index else End(current)
        return Join(current)
    difference = _describe_difference(current, limits)
    if command.kind == "finish":
        return Refuse("input", f"--finish changes no limit: {difference}.")
    if refusal := _refuse_lower_horizon(position, log.head, limits):
        return refusal
    refusal = Refuse(
        "input", f"{difference}. To change that, stop all hosts, and run `resume --set` on them."
    )
    if log.has_leader:
        return refusal
    # An append deposes the leader, which a mistyped `launch` of one host must not do.
    may_append = command.kind == "resume" or position.host_count == 1
    return SetLimits(limits) if may_append else Wait(NEW_LIMITS, refusal)


def _decide_without_open_job(position: Position, log: LogState, command: Command) -> Decision:
    """On a host other than 0. Only host 0 restores a log or reopens a job."""
    head = log.head if log.head.length >= position.length else LogHead()
    is_resumed = command.kind == "resume"
    if not (head.outcome or position.is_published):
        return UNREACHABLE if log.storage == "unreachable" else Wait(HOST_ZERO, NOT_RESTORED)
    continues_training = _continues_training(position, head, command)
    limits = _select_limits(position, head, command) if continues_training else None
    if position.length and (refusal := _refuse_lower_horizon(position, head, limits)):
        return refusal
    if not position.is_published and (position.length or command.kind == "finish"):
        return Publish(_get_limits(position, head))
    if command.kind == "finish":
        return Exit()
    if continues_training or not position.length:  # A replacement has no result, and no tiles.
        return Wait(HOST_ZERO, NOT_REOPENED)
    if log.storage == "unreachable" and is_resumed:
        return UNREACHABLE
    if log.restored_entry_count or log.awaits_majority or (is_resumed and log.storage == "stored"):
        return Wait(HOST_ZERO, Exit())
    # Only host 0 knows whether it lacks tiles or models.
    return Wait(HOST_ZERO, Exit(), is_brief=True) if is_resumed else Exit()


def _find_reopening(position: Position, head: LogHead, command: Command) -> Reopen | None:
    """Return how host 0 continues the finished job of head, if the command asks for that."""
    if _continues_training(position, head, command):
        return Reopen(_select_limits(position, head, command))
    if command.kind != "resume":
        return None
    # Without a summary, the result comes first, unless its model must be fetched anyway.
    is_repairable = position.is_published or position.lacks_models
    if head.outcome == "reached" and position.lacks_tiles and is_repairable:
        return Reopen(_select_limits(position, head, command))
    if position.lacks_models or position.needs_inventories:
        return Reopen(None, polls_satellites=False)
    return None


def _continues_training(position: Position, head: LogHead, command: Command) -> bool:
    """Whether the command makes a finished job train further. Every host can tell."""
    if command.kind == "finish" or head.outcome == "reached":
        return False
    revokes_finish = head.outcome == "stopped" and command.kind == "resume" and bool(command.limits)
    return revokes_finish or _select_limits(position, head, command) is not None


def _get_limits(position: Position, head: LogHead) -> StoppingLimits:
    return head.limits[-1] if head.limits else position.stored_limits


def _select_limits(position: Position, head: LogHead, command: Command) -> StoppingLimits | None:
    """Return the limits that the command asks for, or None if the log has them.

    A repeated `launch` may name any limits that the log has had.
    """
    limits = replace(current := _get_limits(position, head), **command.limits)
    is_repeated = command.kind == "launch" and limits in head.limits
    return None if limits == current or is_repeated else limits


def _refuse_lower_horizon(
    position: Position, head: LogHead, limits: StoppingLimits | None
) -> Refuse | None:
    horizon_s = _get_limits(position, head).horizon_s
    if limits is None or limits.horizon_s >= horizon_s:
        return None
    return Refuse(
        "input",
        f"training.horizon_s was {horizon_s:g}, and cannot be lowered to {limits.horizon_s:g}.",
    )


def _describe_difference(current: StoppingLimits, requested: StoppingLimits) -> str:
    differences = (
        f"training.{name} = {value} (here: {getattr(requested, name)})"
        for name, value in asdict(current).items()
        if value != getattr(requested, name)
    )
    return f"the log has {', '.join(differences)}"
