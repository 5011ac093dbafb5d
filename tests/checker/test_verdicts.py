"""`check` finds damaged results, and blames a run for nothing that its operator may do."""

import itertools
import json
import shutil
import sqlite3
from contextlib import closing, nullcontext

import msgspec
import pytest
from msgspec.structs import replace
from support.recording import get_codes, split_hosts

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import is_locked, lock_file
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.records import run_files
from orbital_rebalancer.records.history import (
    Deleted,
    DiskDamaged,
    EpochStarted,
    FaultInjected,
    HostStopped,
    HostZeroSeen,
    Recovered,
    Stored,
    Trained,
    UnscheduledFault,
    encode_events,
    is_partial_line,
    read_events,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.files.history_writer import choose_history_path


@pytest.fixture
def directory(faulty_directory, tmp_path):
    return RunDirectory(shutil.copytree(faulty_directory, tmp_path / "run"))


def call_during_check(monkeypatch, function):
    read_world = run_files.read_world

    def read_world_after_call(directory):
        function()
        return read_world(directory)

    monkeypatch.setattr(run_files, "read_world", read_world_after_call)


@pytest.mark.processes
def test_launcher_cannot_start_during_a_check(directory, monkeypatch):
    def require_refusal():
        assert not is_locked(directory.lock), "`status` must not take a check for a launcher"
        with pytest.raises(BlockingIOError), lock_file(directory.lock, is_blocking=False):
            pass

    call_during_check(monkeypatch, require_refusal)
    assert check_run(directory.root).violations == []
    with lock_file(directory.lock, is_blocking=False):
        pass


@pytest.mark.processes
def test_check_of_a_copy_without_a_lock_file_is_refused_after_a_launch(directory, monkeypatch):
    directory.lock.unlink()
    assert check_run(directory.root).violations == []
    call_during_check(monkeypatch, directory.lock.touch)
    with pytest.raises(InputError, match="running launcher"):
        check_run(directory.root)


@pytest.mark.processes
@pytest.mark.parametrize("witness", [None, "summary.json", "history", "tensors", "satellites"])
@pytest.mark.parametrize("has_log_file", [False, True])
def test_empty_log_is_a_violation_only_after_the_run_began(directory, witness, has_log_file):
    with closing(sqlite3.connect(directory.commit_log, isolation_level=None)) as connection:
        connection.execute("DELETE FROM entries")
    for name in {"summary.json", "history", "tensors", "satellites", "models"} - {witness}:
        (directory.root / name).rename(directory.root.with_name(name))
    if not has_log_file:
        directory.commit_log.unlink()
    with pytest.raises(InputError) if witness and not has_log_file else nullcontext():
        result = check_run(directory.root)
        expected = ("violated", {"log-malformed"}) if witness else ("incomplete", set())
        assert (result.verdict, get_codes(result)) == expected


@pytest.mark.processes
@pytest.mark.parametrize(
    ("key", "change"),
    [
        ("restored_tile_count", -1),
        ("restored_tile_count", 1),
        ("fault_count", -1),
        ("fault_count", 1),
        ("missed_update_count", -1000),
        ("missed_update_count", 1000),
        ("term_count", 1),
        ("failed_round_count", 1),
        ("silenced_count", -1),
        ("amendment_count", 1),
        ("unscheduled_fault_count", -1),
        ("unscheduled_fault_count", 1),
        ("recoverable_tile_count", 1),
        ("unverified_tile_count", 1),
        ("abandoned_round_count", 1),
        ("restoration_s", 1),
    ],
)
def test_edited_count_of_faults_or_losses_fails(directory, key, change):
    summary = json.loads(directory.summary.read_text())
    directory.summary.write_text(json.dumps(summary | {key: summary[key] + change}))
    (violation,) = check_run(directory.root).violations
    assert violation.code == "summary-mismatch"
    assert key in violation.message


@pytest.mark.processes
def test_edited_losses_fail_although_their_parts_add_up(directory):
    summary = json.loads(directory.summary.read_text())
    counts = {key: summary[key] + 1 for key in ("lost_tile_count", "returned_tile_count")}
    directory.summary.write_text(json.dumps(summary | counts))
    (violation,) = check_run(directory.root).violations
    assert violation.code == "summary-mismatch"
    assert "lost_tile_count" in violation.message


@pytest.mark.processes
@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("outcome", "reached"),
        ("missing_tile_counts", {"sat0": 1}),
        ("silent_satellites", ["sat0"]),
        ("test_accuracy", 1.0),
        ("min_class_recall", 1.0),
    ],
)
def test_edited_result_fails(directory, key, value):
    summary = json.loads(directory.summary.read_text())
    directory.summary.write_text(json.dumps(summary | {key: value}))
    (violation,) = check_run(directory.root).violations
    assert violation.code == "summary-mismatch"
    assert key in violation.message


@pytest.mark.processes
@pytest.mark.parametrize("damage", ["truncated", "replaced", "absent"])
def test_damaged_file_in_models_fails(directory, damage):
    path = directory.get_model_path(1)
    contents = {"truncated": path.read_bytes()[:100]}
    contents["replaced"] = directory.get_model_path(2).read_bytes()
    path.unlink()
    if damage in contents:
        path.write_bytes(contents[damage])
    (violation,) = check_run(directory.root).violations
    assert violation.code == "tensor-file-lost"
    assert path.name in violation.message


@pytest.mark.processes
def test_every_prefix_of_an_event_is_a_partial_line(directory):
    (path,) = directory.history.glob("*.jsonl")
    events = {type(event): event for event in read_events(path)}
    unusual = UnscheduledFault('é"\\\n\x01{', "😀"), {"a": [-1.5e-7, 1e22, None, True, False]}
    for line in map(msgspec.json.encode, [*events.values(), *unusual]):
        prefixes = (line[:stop] + b"\n" for stop in range(1, len(line)))
        assert [prefix for prefix in prefixes if not is_partial_line(prefix)] == []


def test_line_with_an_inverted_bit_is_not_partial():
    line = encode_events([UnscheduledFault("sat0", "it crashed")]).rstrip()
    assert all(is_partial_line(line[:stop] + b"\n") for stop in range(1, len(line)))
    for index, bit in itertools.product(range(len(line)), range(8)):
        damaged = line[:index] + bytes([line[index] ^ 1 << bit]) + line[index + 1 :]
        assert not all(map(is_partial_line, damaged.split(b"\n"))), damaged


@pytest.mark.processes
@pytest.mark.parametrize("line", ['{"event":"Sent",,"source":1}', '{"event":"HostStopped"}}', "x"])
def test_complete_line_of_invalid_json_fails(directory, line):
    (path,) = directory.history.glob("*.jsonl")
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join([*lines[:9], f"{line}\n", *lines[9:]]))
    assert get_codes(check_run(directory.root)) == {"history-malformed"}


def test_new_history_file_follows_those_of_a_later_clock(tmp_path):
    (tmp_path / f"host-0-{2**63}.jsonl").touch()
    assert choose_history_path(tmp_path, 0).name == f"host-0-{2**63 + 1}.jsonl"


def test_history_files_are_ordered_by_their_terms_and_epochs(tmp_path):
    directory = RunDirectory(tmp_path)
    directory.history.mkdir()
    contents = {
        "0-9": EpochStarted(1, 7),
        "0-1": EpochStarted(1, 9),
        "0-2": HostStopped(),
        "0-3": EpochStarted(2, 9),
        "1-0": EpochStarted(1, 1),
    }
    paths = [directory.history / f"host-{name}.jsonl" for name in contents]
    for path, event in zip(paths, contents.values(), strict=True):
        path.write_bytes(msgspec.json.encode(event) + b"\n")
    assert list(run_files.list_history_files(directory)) == paths


def restart_host_0(run, stop_epoch, start_epoch):
    """Split host 0's file into two starts, without the events between these epochs."""
    split_hosts(run)
    events = run.files[0]
    stop, start = (events.index(EpochStarted(1, epoch)) for epoch in (stop_epoch, start_epoch))
    later_start = replace(events[0], checksum_sums=None)
    run.files[:1] = [[*events[:stop], HostStopped()], [later_start, *events[start:]]]


@pytest.mark.processes
def test_start_of_host_0_that_a_restored_backup_lacks_is_a_gap(run):
    last_epoch = max(event.epoch for event in run.events if type(event) is EpochStarted)
    restart_host_0(run, last_epoch - 3, last_epoch - 1)
    result = run.check()
    assert "contribution-not-trained" not in get_codes(result)
    assert result.unverified["contribution-not-trained"] > 0


@pytest.mark.processes
@pytest.mark.parametrize("lost_id", [2, 4], ids=["monotonic clock", "restored clock is behind"])
def test_start_of_host_0_that_only_another_host_recorded_is_a_gap(run, lost_id):
    split_hosts(run)
    events = run.files[0]
    # No tile arrives in this epoch, so the later start needs no Recovered events.
    epoch = max(event.epoch for event in events if type(event) is EpochStarted) - 1
    stop, start = (events.index(EpochStarted(1, epoch + offset)) for offset in (0, 1))
    starts = [
        replace(events[0], checksum_sums=None, start_id=start_id) for start_id in (lost_id, 3)
    ]
    run.files[:1] = [
        [replace(events[0], start_id=1), *events[1 : stop + 1], HostStopped()],
        [starts[0], *events[stop:start], HostStopped()],
        [starts[1], *events[start:]],
    ]
    run.files[3][1:1] = map(HostZeroSeen, (1, lost_id, 3))
    assert not get_codes(run.check())
    run.files[1] = [starts[0], events[stop], HostStopped()]  # The file exists without its events.
    assert "contribution-not-trained" in get_codes(run.check())
    del run.files[1]  # Host 0 is restored from a backup that precedes its second start.
    result = run.check()
    assert not get_codes(result)
    assert result.unverified["contribution-not-trained"] > 0
    run.files[2].remove(HostZeroSeen(lost_id))
    assert "contribution-not-trained" in get_codes(run.check())


@pytest.mark.processes
def test_restart_of_host_0_without_a_skipped_epoch_is_no_gap(run):
    restart_host_0(run, 4, 4)
    run.files[1].remove(next(event for event in run.files[1] if type(event) is Trained))
    result = run.check()
    assert "contribution-not-trained" in get_codes(result)
    assert result.unverified_count == 0


@pytest.mark.processes
@pytest.mark.parametrize(
    ("cause", "violation_codes", "unverified_count"),
    [(None, {"deleted-owned-tile"}, 0), ("lost file", set(), 1), ("disk fault", set(), 0)],
)
def test_deletion_after_a_lost_history_file_is_unverified(
    run, cause, violation_codes, unverified_count
):
    split_hosts(run)
    _, stored = run.find_event(Stored)
    recovery = Recovered(stored.satellite, [(0, int(run.records[0].initial_counts.sum()))])
    events = [recovery, Deleted(stored.satellite, 0, stored.ranges), HostStopped()]
    if cause == "lost file":
        run.files[1].insert(1, HostZeroSeen(run.events[0].start_id + 1))
    elif cause == "disk fault":
        events.insert(0, DiskDamaged(stored.satellite, "stale_disk"))
    start = replace(run.events[0], checksum_sums=None, start_id=run.events[0].start_id + 2)
    run.files.insert(1, [start, *events])
    result = run.check()
    assert get_codes(result) == violation_codes
    assert result.unverified.get("deleted-owned-tile", 0) == unverified_count


@pytest.mark.processes
@pytest.mark.parametrize(
    "event",
    [UnscheduledFault("sat0", "was killed"), FaultInjected("x", "crash", (0,), False, 1, 1)],
)
def test_recorded_fault_that_the_log_lacks_fails(directory, event):
    (path,) = directory.history.glob("*.jsonl")
    *lines, last_line = path.read_bytes().splitlines()
    path.write_bytes(b"\n".join([*lines, msgspec.json.encode(event), last_line, b""]))
    assert get_codes(check_run(directory.root)) == {"fault-mismatch"}


@pytest.mark.processes
def test_logged_fault_that_no_host_recorded_fails(directory):
    (path,) = directory.history.glob("*.jsonl")
    lines = path.read_bytes().splitlines(keepends=True)
    path.write_bytes(b"".join(line for line in lines if b'"FaultInjected"' not in line))
    assert get_codes(check_run(directory.root)) == {"fault-mismatch"}
