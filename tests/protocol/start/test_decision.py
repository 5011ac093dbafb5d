"""The whole table of decide_start: one named row per case, and invariants over all states."""

import itertools
from typing import get_args

import pytest
from msgspec.structs import replace

from orbital_rebalancer.protocol.start import decision as reasons
from orbital_rebalancer.protocol.start.decision import decide_start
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

FIRST, LATER = StoppingLimits(100, True, None), StoppingLimits(200, True, None)
LAUNCH, RESUME, FINISH = Command("launch", {"horizon_s": 100}), Command("resume"), Command("finish")
LAUNCH_LATER, EXTEND = (Command(kind, {"horizon_s": 200}) for kind in ("launch", "resume"))
SHORTEN = Command("resume", {"horizon_s": 50})
ABSENT, UNREACHABLE = LogState(storage="absent"), LogState(storage="unreachable")
NEW = LogState(storage="new", run_id="run")
WAIT_FOR_REOPENING = Wait(reasons.HOST_ZERO, reasons.NOT_REOPENED)


def hash_entry(length):
    return b"entry %d" % length if length else b""


def build_head(length, outcome=None, limits=(FIRST,)):
    limits = limits if length else ()
    return LogHead(length=length, head_hash=hash_entry(length), outcome=outcome, limits=limits)


def build_host(index, length=10, outcome=None, count=3, **fields):
    """Return the position of a host of "run". Host 0 has mirrored length entries."""
    defaults = {"run_id": "run", "job_id": "job", "head_hash": hash_entry(length)}
    defaults["mirror"] = build_head(0 if index else length, None if index else outcome)
    defaults["is_published"] = outcome is not None
    return Position(
        stored_limits=FIRST, host_index=index, host_count=count, length=length, **defaults | fields
    )


def build_single_host(length=10, outcome=None, **fields):
    return build_host(0, length, outcome, 1, **fields)


def build_empty_host(index, **fields):
    return build_host(index, 0, **{"run_id": ""} | fields)


def build_log(length=10, outcome=None, limits=(FIRST,), **fields):
    """Return a stored log of "run". decide adds the hash at the position."""
    defaults = {"storage": "stored", "run_id": "run", "job_id": "job"}
    return LogState(head=build_head(length, outcome, limits), **defaults | fields)


def build_deleted_log(length=10, outcome="horizon", **fields):
    return build_log(length, outcome, storage="deleted", job_id="", **fields)


def decide(position, log, command):
    if log.storage == "stored" and position.length <= log.head.length:
        log = replace(log, hash_at_position=log.hash_at_position or hash_entry(position.length))
    return decide_start(position, log, command)


OPEN, FINISHED, REACHED = build_log(), build_log(10, "horizon"), build_log(10, "reached")
DELETED, DELETED_REACHED = build_deleted_log(), build_deleted_log(10, "reached")
EXTENDED = build_log(20, limits=(FIRST, LATER))
RECURRING_HEAD = replace(build_head(5, "horizon"), head_hash=DELETED.head.head_hash)
APPLICANT = {"run_id": "run", "is_enrolled": False}

MEMBERSHIP_ROWS = {
    "first host creates": (build_empty_host(2), ABSENT, LAUNCH, Create()),
    "next host adopts": (build_empty_host(0), NEW, LAUNCH, Adopt("run", True)),
    "adopted host provisions": (build_host(1, 0), NEW, LAUNCH, Join(FIRST)),
    "limits are free before the first entry": (build_host(1, 0), NEW, EXTEND, Join(LATER)),
    "unstarted host follows the name": (
        build_host(1, 0, run_id="other"),
        NEW,
        RESUME,
        Adopt("run", True),
    ),
    "unstarted host of another launch creates": (build_host(1, 0), ABSENT, LAUNCH, Create()),
    "finish of a new log": (build_host(0, 0), NEW, FINISH, reasons.NOT_BEGUN),
    "finish without a log": (build_host(1, 0), ABSENT, FINISH, reasons.NOT_BEGUN),
    "host 0 reuses a finished job's name": (build_empty_host(0), DELETED, LAUNCH, Create()),
    "other host never reuses a name": (build_empty_host(1), DELETED, LAUNCH, WAIT_FOR_REOPENING),
    "empty host applies": (build_empty_host(1), OPEN, LAUNCH, Adopt("run", False)),
    "empty host 0 never publishes": (build_empty_host(0), REACHED, LAUNCH, Adopt("run", False)),
    "tiles of a stray run are discarded": (
        build_host(2, 0, run_id="stray"),
        OPEN,
        LAUNCH,
        Adopt("run", False),
    ),
    "applicant waits": (
        build_empty_host(1, **APPLICANT),
        OPEN,
        LAUNCH,
        Wait(reasons.ENROLLMENT, reasons.NOT_ENROLLED),
    ),
    "applicant for a result waits": (
        build_empty_host(0, **APPLICANT),
        REACHED,
        FINISH,
        Wait(reasons.ENROLLMENT, reasons.EMPTY_HOSTS),
    ),
    "applicant is enrolled": (
        build_empty_host(0, **APPLICANT),
        replace(REACHED, enrollment="granted"),
        LAUNCH,
        Adopt("run", True),
    ),
    "all hosts are empty": (
        build_empty_host(1, **APPLICANT),
        replace(OPEN, enrollment="denied"),
        LAUNCH,
        reasons.EMPTY_HOSTS,
    ),
    "only host is empty": (build_empty_host(0, count=1), OPEN, LAUNCH, reasons.EMPTY_HOSTS),
    "name of another job": (build_empty_host(0, job_id="other"), OPEN, LAUNCH, reasons.OTHER_JOB),
    "older host adopts": (build_host(1, run_id=""), OPEN, RESUME, Adopt("run", True)),
    "older host creates nothing": (
        build_host(1, run_id=""),
        ABSENT,
        RESUME,
        Wait(reasons.HOST_ZERO, reasons.NOT_RESTORED),
    ),
    "empty host without etcd": (build_empty_host(1), UNREACHABLE, LAUNCH, reasons.UNREACHABLE),
}
TRIMMED = build_log(20, is_archive_current=False, hash_at_position=b"unknown")
FETCH_ARCHIVE = FetchArchive(Wait(reasons.ARCHIVE, reasons.NOT_ARCHIVED))
CONFLICT_ROWS = {
    "old disk fetches the trimmed entries": (build_host(1), TRIMMED, RESUME, FETCH_ARCHIVE),
    "old host 0 fetches them before it ends": (build_host(0), TRIMMED, FINISH, FETCH_ARCHIVE),
    "another job fetches none": (build_host(1, job_id="x"), TRIMMED, RESUME, reasons.OTHER_JOB),
    "log of another run": (build_single_host(), build_log(run_id="other"), RESUME, "another job"),
    "log has rolled back": (build_host(1, 11), OPEN, RESUME, "has seen 11"),
    "log has diverged": (build_host(1), build_log(hash_at_position=b"x"), RESUME, "another entry"),
    "copy beside its original": (build_host(0, location="copy"), OPEN, FINISH, reasons.COPY),
    "open log is lost": (build_host(0), ABSENT, RESUME, reasons.LOST_LOG),
    "stopped backup of host 0": (build_host(0, 5), DELETED, FINISH, "finished with 10"),
    "finished backup of host 0": (
        build_host(0, 5, "horizon"),
        DELETED,
        RESUME,
        "finished with 10",
    ),
    "backup of host 0 that ends with the same inventories": (
        build_host(0, 5, "horizon", mirror=RECURRING_HEAD),
        DELETED,
        EXTEND,
        "finished with 10",
    ),
    "moved backup of host 0": (
        build_host(0, 5, "horizon", location="moved"),
        DELETED,
        RESUME,
        "finished with 10",
    ),
    "host 0 without etcd": (
        build_host(0, 10, "horizon"),
        UNREACHABLE,
        EXTEND,
        reasons.UNREACHABLE,
    ),
}
SINGLE_HOST_ROWS = {
    "resume": (build_single_host(), OPEN, RESUME, Join(FIRST)),
    "launch sets limits": (build_single_host(), OPEN, LAUNCH_LATER, SetLimits(LATER)),
    "killed before the mirror": (
        build_single_host(mirror=build_head(9)),
        OPEN,
        RESUME,
        CatchUp(10),
    ),
    "older run without a mirror": (
        build_single_host(1, head_hash=b"", mirror=LogHead()),
        OPEN,
        RESUME,
        CatchUp(10),
    ),
    "backup in place": (build_single_host(5), OPEN, RESUME, reasons.BACKUP),
    "backup before the first entry": (build_single_host(0), OPEN, RESUME, reasons.BACKUP),
    "moved backup": (build_single_host(5, location="moved"), OPEN, RESUME, Fork()),
    "copy": (build_single_host(location="copy"), OPEN, FINISH, Fork()),
    "copy takes only its own entries": (
        build_single_host(5, location="copy", mirror=build_head(4)),
        OPEN,
        RESUME,
        CatchUp(5),
    ),
    "copy of a finished original": (build_single_host(5, location="copy"), DELETED, RESUME, Fork()),
    "backup of a finished run": (build_single_host(5), DELETED, RESUME, Fork()),
    "backup that ends with the same inventories": (
        build_single_host(5, "horizon", mirror=RECURRING_HEAD),
        DELETED,
        RESUME,
        Fork(),
    ),
    "forked run fills its log": (build_single_host(), ABSENT, RESUME, Restore()),
    "log and mirror are lost": (
        build_single_host(1, head_hash=b"", mirror=LogHead()),
        ABSENT,
        RESUME,
        reasons.LOST_LOG,
    ),
    "finished copy leaves the log": (
        build_single_host(10, "horizon", location="copy"),
        FINISHED,
        RESUME,
        Exit(),
    ),
}
OPEN_JOB_ROWS = {
    "host resumes": (build_host(1), OPEN, RESUME, Join(FIRST)),
    "moved host 0 has missed an extension": (
        build_host(0, 10, "horizon", location="moved"),
        EXTENDED,
        RESUME,
        Join(LATER),
    ),
    "late host reads the limits": (build_host(1), EXTENDED, RESUME, Join(LATER)),
    "late host 0 reads the limits": (build_host(0), EXTENDED, RESUME, Join(LATER)),
    "first launch is repeated": (build_host(1), EXTENDED, LAUNCH, Join(LATER)),
    "enrolled host joins": (build_host(1, 0), OPEN, LAUNCH, Join(FIRST)),
    "host with a summary joins": (build_host(1, 10, "horizon"), EXTENDED, LAUNCH, Join(LATER)),
    "finished backup of host 0 joins": (
        build_host(0, 10, "horizon"),
        EXTENDED,
        RESUME,
        Join(LATER),
    ),
    "older log has no limits": (build_host(1), build_log(limits=()), RESUME, Join(FIRST)),
    "any host sets limits": (build_host(2), OPEN, EXTEND, SetLimits(LATER)),
    "limits are set once": (build_host(2), EXTENDED, EXTEND, Join(LATER)),
    "other limits come from the log": (
        build_host(0),
        EXTENDED,
        Command("resume", {"energy_budget_wh": 5}),
        SetLimits(StoppingLimits(200, True, 5)),
    ),
    "lower horizon": (build_host(0), OPEN, SHORTEN, "cannot be lowered to 50"),
    "running job keeps its limits": (build_host(2), build_log(has_leader=True), EXTEND, "stop all"),
    "launch deposes no leader": (build_host(2), OPEN, LAUNCH_LATER, reasons.NEW_LIMITS),
    "host 0 ends the job": (build_host(0), EXTENDED, FINISH, End(LATER)),
    "other host uploads": (build_host(1), OPEN, FINISH, UploadResults(FIRST)),
    "result upload is repeated": (build_host(1, 10, "stopped"), OPEN, FINISH, UploadResults(FIRST)),
    "finish sets no limits": (
        build_host(0),
        OPEN,
        Command("finish", EXTEND.limits),
        "changes no limit",
    ),
}
HORIZON_ZERO, REACHED_ZERO = build_host(0, 10, "horizon"), build_host(0, 10, "reached")
UNPUBLISHED_ZERO = replace(HORIZON_ZERO, is_published=False)
HOST_ZERO_ROWS = {
    "late host 0 catches up": (build_host(0, 5), FINISHED, LAUNCH, CatchUp(10)),
    "replaced host 0 catches up": (build_host(0, 0), FINISHED, LAUNCH, CatchUp(10)),
    "restored host 0 catches up": (build_host(0, 5, "horizon"), FINISHED, EXTEND, CatchUp(10)),
    "host 0 publishes": (UNPUBLISHED_ZERO, FINISHED, LAUNCH, Publish(FIRST)),
    "host 0 publishes under the log's limits": (
        UNPUBLISHED_ZERO,
        build_log(10, "horizon", (FIRST, LATER)),
        RESUME,
        Publish(LATER),
    ),
    "published log is deleted": (HORIZON_ZERO, FINISHED, LAUNCH, Exit(True)),
    "log stays for missing tiles": (
        replace(REACHED_ZERO, lacks_tiles=True),
        REACHED,
        LAUNCH,
        Exit(),
    ),
    "log stays for an original": (
        replace(HORIZON_ZERO, location="moved"),
        FINISHED,
        RESUME,
        Exit(),
    ),
    "finished run needs no etcd": (HORIZON_ZERO, UNREACHABLE, RESUME, Exit()),
    "same limits change nothing": (HORIZON_ZERO, DELETED, Command("resume", LAUNCH.limits), Exit()),
    "target needs no extension": (REACHED_ZERO, DELETED_REACHED, EXTEND, Exit()),
    "extension restores the log": (HORIZON_ZERO, DELETED, EXTEND, Restore()),
    "extension on a new etcd": (HORIZON_ZERO, ABSENT, EXTEND, Restore()),
    "extension reopens": (HORIZON_ZERO, FINISHED, EXTEND, Reopen(LATER)),
    "extension before the summary": (UNPUBLISHED_ZERO, FINISHED, LAUNCH_LATER, Reopen(LATER)),
    "finished job keeps its horizon": (HORIZON_ZERO, FINISHED, SHORTEN, "cannot be lowered"),
    "finish is revoked under the same limits": (
        build_host(0, 10, "stopped"),
        build_log(10, "stopped"),
        Command("resume", LAUNCH.limits),
        Reopen(None),
    ),
    "tiles are restored": (replace(REACHED_ZERO, lacks_tiles=True), REACHED, RESUME, Reopen(None)),
    "tiles of a missed target need new limits": (
        replace(HORIZON_ZERO, lacks_tiles=True),
        FINISHED,
        RESUME,
        Exit(),
    ),
    "tiles are verified again without an epoch": (
        replace(HORIZON_ZERO, lacks_tiles=True, needs_inventories=True),
        FINISHED,
        RESUME,
        Reopen(None, polls_satellites=False),
    ),
    "tiles of a job that was finished early are verified": (
        replace(build_host(0, 10, "stopped"), lacks_tiles=True, needs_inventories=True),
        build_log(10, "stopped"),
        RESUME,
        Reopen(None, polls_satellites=False),
    ),
    "models are fetched": (
        replace(HORIZON_ZERO, lacks_models=True),
        FINISHED,
        RESUME,
        Reopen(None, polls_satellites=False),
    ),
    "replacement fetches the result and its tiles": (
        replace(REACHED_ZERO, is_published=False, lacks_models=True, lacks_tiles=True),
        REACHED,
        RESUME,
        Reopen(None),
    ),
}
FINISHED_ONE = build_host(1, 10, "horizon")
OTHER_HOST_ROWS = {
    "late host leaves its history": (build_host(1, 5), FINISHED, LAUNCH, Publish(FIRST)),
    "late host after the deletion": (build_host(1, 5), DELETED, RESUME, Publish(FIRST)),
    "launch after the end": (FINISHED_ONE, DELETED, LAUNCH, Exit()),
    "finish after the end": (FINISHED_ONE, DELETED, FINISH, Exit()),
    "launch needs no etcd": (FINISHED_ONE, UNREACHABLE, LAUNCH, Exit()),
    "resume waits briefly": (FINISHED_ONE, DELETED, RESUME, Wait(reasons.HOST_ZERO, Exit(), True)),
    "resume waits for missing tiles": (
        FINISHED_ONE,
        REACHED,
        RESUME,
        Wait(reasons.HOST_ZERO, Exit()),
    ),
    "launch waits for a restoration": (
        FINISHED_ONE,
        build_deleted_log(restored_entry_count=3),
        LAUNCH,
        Wait(reasons.HOST_ZERO, Exit()),
    ),
    "launch waits for a host 0 that awaits a majority": (
        FINISHED_ONE,
        replace(FINISHED, awaits_majority=True),
        LAUNCH,
        Wait(reasons.HOST_ZERO, Exit()),
    ),
    "extension waits for host 0": (FINISHED_ONE, DELETED, EXTEND, WAIT_FOR_REOPENING),
    "extension on a new etcd": (FINISHED_ONE, ABSENT, EXTEND, WAIT_FOR_REOPENING),
    "extension after the target exits": (
        FINISHED_ONE,
        DELETED_REACHED,
        EXTEND,
        Wait(reasons.HOST_ZERO, Exit(), True),
    ),
    "lower horizon needs no host 0": (FINISHED_ONE, DELETED, SHORTEN, "cannot be lowered"),
    "lower horizon precedes the summary": (build_host(1), DELETED, SHORTEN, "cannot be lowered"),
    "replacement waits": (build_host(1, 0), FINISHED, LAUNCH, WAIT_FOR_REOPENING),
    "lost log": (build_host(1), ABSENT, RESUME, Wait(reasons.HOST_ZERO, reasons.NOT_RESTORED)),
    "record is older than the host": (
        build_host(1, 11),
        DELETED,
        RESUME,
        Wait(reasons.HOST_ZERO, reasons.NOT_RESTORED),
    ),
}
ROWS = {
    f"{subject}: {name}": row
    for subject, rows in {
        "membership": MEMBERSHIP_ROWS,
        "conflict": CONFLICT_ROWS,
        "single host": SINGLE_HOST_ROWS,
        "open job": OPEN_JOB_ROWS,
        "finished host 0": HOST_ZERO_ROWS,
        "finished other host": OTHER_HOST_ROWS,
    }.items()
    for name, row in rows.items()
}


@pytest.mark.parametrize(("position", "log", "command", "expected"), ROWS.values(), ids=ROWS)
def test_row(position, log, command, expected):
    """A string stands for a Refuse with that text in its reason, or a Wait for that subject."""
    decision = decide(position, log, command)
    if isinstance(expected, str):
        assert expected in (decision.subject if isinstance(decision, Wait) else decision.reason)
    else:
        assert decision == expected


def list_positions():
    hosts, locations = [(0, 1), (0, 3), (1, 3)], ["original", "moved", "copy"]
    for (index, count), location, run_id in itertools.product(hosts, locations, ["", "run", "x"]):
        fields = {"count": count, "location": location, "run_id": run_id}
        yield build_host(index, 0, **fields)
        yield build_host(index, 0, is_enrolled=False, **fields)
        for length, outcome in itertools.product([5, 10, 11], [None, "horizon", "reached"]):
            yield (position := build_host(index, length, outcome, **fields))
            yield replace(position, is_published=False, lacks_models=True)
            yield replace(position, lacks_tiles=True)
            yield replace(position, needs_inventories=position.is_published)
            yield replace(position, mirror=build_head(0 if index else length - 1))


def list_logs():
    yield from (ABSENT, UNREACHABLE, NEW, build_log(job_id="x"), build_log(hash_at_position=b"x"))
    for outcome, limits in itertools.product(
        [None, "horizon", "reached", "stopped"], [(FIRST,), (FIRST, LATER)]
    ):
        yield build_deleted_log(10, outcome, limits=limits)
        yield build_log(10, outcome, limits, has_leader=True)
        yield build_log(10, outcome, limits, is_archive_current=False)
        for enrollment in "pending", "granted", "denied", "conflict":
            yield build_log(10, outcome, limits, enrollment=enrollment)


def assert_invariants(position, log, command, decision):
    is_stored, is_open = log.storage == "stored", log.head.outcome is None
    if isinstance(decision, Reopen | SetLimits | Join | End | UploadResults):
        assert position.is_enrolled and position.run_id == log.run_id
        assert position.location != "copy" or log.storage == "new"
        assert log.head.length >= position.length
        assert is_stored or (isinstance(decision, Join) and log.storage == "new")
        assert log.hash_at_position != b"x" or not position.length
        assert is_open != isinstance(decision, Reopen)
    if isinstance(decision, CatchUp | Reopen | SetLimits | Join | End | UploadResults | Publish):
        assert log.is_archive_current
    if isinstance(decision, Join | End | Publish) and is_stored:
        assert decision.limits == log.head.limits[-1]
    if isinstance(decision, Reopen | SetLimits):
        assert command.kind != "finish"
        assert (decision.limits or LATER).horizon_s >= log.head.limits[-1].horizon_s
    if isinstance(decision, SetLimits):
        assert not log.has_leader and (command.kind == "resume" or position.host_count == 1)
    if isinstance(decision, CatchUp | Fork | Restore | Reopen | End):
        assert position.host_index == 0 and position.is_enrolled
    if isinstance(decision, Publish | Reopen) and position.host_index == 0:
        assert position.is_enrolled and position.run_id == log.run_id
        assert is_stored and not is_open and position.mirror.length == log.head.length
    if isinstance(decision, Restore):
        assert not is_stored and position.mirror.length >= max(log.head.length, position.length)
    if isinstance(decision, Create):
        assert not position.length and log.storage in ("absent", "deleted")
    if isinstance(decision, Adopt) and decision.is_enrolled and is_stored:
        assert position.length or log.enrollment == "granted"
    if isinstance(decision, Fork):
        assert position.host_count == 1
    if isinstance(exit_step := getattr(decision, "fallback", decision), Exit):
        assert position.is_published
        if exit_step.deletes_log:
            assert position.mirror.head_hash == log.head.head_hash
            assert position.location == "original" and not position.lacks_tiles


def test_every_state_keeps_the_invariants():
    commands, kinds = [LAUNCH, LAUNCH_LATER, RESUME, EXTEND, SHORTEN, FINISH], set()
    for position, log, command in itertools.product(list_positions(), list_logs(), commands):
        decision = decide(position, log, command)
        try:
            assert_invariants(position, log, command, decision)
        except AssertionError as error:
            raise AssertionError(f"{position}\n{log}\n{command}\n{decision}") from error
        kinds.add(type(decision))
    assert kinds == set(get_args(Decision)) == {*map(type, EXPECTED_DECISIONS), Refuse}


EXPECTED_DECISIONS = [row[-1] for row in ROWS.values() if not isinstance(row[-1], str)]
