"""A launcher reports each fault of its history once, and all of them again after a restart."""

import itertools
import os
from contextlib import closing

import msgspec
import pytest
from support.orbit_jobs import wrap_function

from orbital_rebalancer.records.history import Recovered, Stored, UnscheduledFault, encode_events
from orbital_rebalancer.runtime.faults import history_scanner
from orbital_rebalancer.runtime.faults.history_scanner import HistoryScanner
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter

LINE = msgspec.json.encode(UnscheduledFault("sat0", "was killed")) + b"\n"


def test_line_is_read_once_it_is_complete(tmp_path):
    (path := tmp_path / "host-0-1.jsonl").write_bytes(LINE + LINE[:-9])
    scanner = HistoryScanner(path, 0, ["sat0"])
    (first,) = scanner.read_new_faults().unscheduled
    assert not scanner.read_new_faults()
    path.write_bytes(2 * LINE)
    (second,) = scanner.read_new_faults().unscheduled
    assert first.fault_id != second.fault_id


def test_restarted_launcher_repeats_the_faults_of_its_own_host(tmp_path):
    for name in "host-0-1.jsonl", "host-1-1.jsonl":
        (tmp_path / name).write_bytes(LINE)
    expected = HistoryScanner(tmp_path / "host-0-1.jsonl", 0, ["sat0"]).read_new_faults()
    (path := tmp_path / "host-0-2.jsonl").touch()
    assert HistoryScanner(path, 0, ["sat0"]).read_new_faults() == expected


def append_events(path, *events):
    with closing(HistoryWriter(path)) as history:
        for event in events:
            history.record(event)


def start_scanner(directory, start_id, snapshot_key="code"):
    """Without a snapshot_key, the scanner reads the whole history."""
    (path := directory / f"host-0-{start_id}.jsonl").touch()
    snapshot_path = directory / "snapshots" / "scanner" if snapshot_key else None
    return HistoryScanner(path, 0, ["sat0"], snapshot_path, snapshot_key)


@pytest.fixture
def long_history(tmp_path, monkeypatch):
    """Two starts, each with a killed process and 500 epochs in which a tile arrives."""
    monkeypatch.setattr(history_scanner, "MIN_SNAPSHOT_INTERVAL_BYTES", 0)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    for start_id in 1, 2:
        scanner, path = start_scanner(tmp_path, start_id), tmp_path / f"host-0-{start_id}.jsonl"
        append_events(path, UnscheduledFault("sat0", "was killed"))
        for epoch in range(500 * start_id - 500, 500 * start_id):
            append_events(path, Stored(0, epoch, [(epoch, epoch + 1)]))
            scanner.read_new_faults()
    return tmp_path


@pytest.fixture
def read_byte_counts(long_history, monkeypatch):
    counts = []

    @wrap_function(monkeypatch, history_scanner, "find_events")
    def find_events(original, path, types, offset):
        counts.append(path.stat().st_size - offset)
        return original(path, types, offset)

    return counts


def count_history_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("*.jsonl"))


@pytest.mark.parametrize(("first_id", "fault_count"), [(0, 2), (1, 3)])
def test_start_reads_only_the_events_after_the_snapshot(
    long_history, read_byte_counts, first_id, fault_count
):
    """The snapshot knows that the store had tile 0."""
    scanner = start_scanner(long_history, 3)
    assert sum(read_byte_counts) < count_history_bytes(long_history) / 5
    append_events(long_history / "host-0-3.jsonl", Recovered(0, [(first_id, 1000)]))
    faults = scanner.read_new_faults()
    assert len(faults.unscheduled) == fault_count
    assert faults == start_scanner(long_history, 3, snapshot_key="").read_new_faults()


def cut_last_file(directory):
    os.truncate(directory / "host-0-2.jsonl", 1000)


def rewrite_last_file(directory):
    path = directory / "host-0-2.jsonl"
    path.write_bytes(path.read_bytes().replace(b"Stored", b"Unused"))


def extend_first_file(directory):
    append_events(directory / "host-0-1.jsonl", UnscheduledFault("sat0", "was stopped"))


def remove_first_file(directory):
    (directory / "host-0-1.jsonl").unlink()


def remove_last_file(directory):
    (directory / "host-0-2.jsonl").unlink()


def damage_snapshot(directory):
    path = directory / "snapshots" / "scanner"
    path.write_bytes(path.read_bytes().replace(b"killed", b"KILLED"))


@pytest.mark.parametrize(
    "change_files",
    [
        cut_last_file,
        rewrite_last_file,
        extend_first_file,
        remove_first_file,
        remove_last_file,
        damage_snapshot,
        None,
    ],
)
def test_snapshot_of_other_events_or_code_is_ignored(long_history, read_byte_counts, change_files):
    if change_files:
        change_files(long_history)
    faults = start_scanner(long_history, 3, "code" if change_files else "other").read_new_faults()
    assert sum(read_byte_counts) == count_history_bytes(long_history)
    assert faults == start_scanner(long_history, 3, snapshot_key="").read_new_faults()


def test_inverted_bit_in_the_line_of_a_fault_keeps_the_count(tmp_path):
    """The line counts as the damage that it shows. A NUL byte is taken for a power loss."""
    events = (
        UnscheduledFault("sat0", "killed"),
        Stored(0, 1, [(0, 1)], 9),
        UnscheduledFault("a", "b"),
    )
    append_events(path := tmp_path / "host-0-1.jsonl", *events)
    content = path.read_bytes()
    for index, bit in itertools.product(range(1, content.index(b"\n", 1)), range(8)):
        if (value := content[index] ^ 1 << bit) not in b"\0\n":
            path.write_bytes(content[:index] + bytes([value]) + content[index + 1 :])
            assert len(HistoryScanner(path, 0, ["sat0"]).read_new_faults().unscheduled) == 2


def test_partial_lines_and_holes_are_no_faults(tmp_path):
    line = encode_events([UnscheduledFault("sat0", "killed")])
    lines = [line[:stop] for stop in range(len(line) - 1)] + [bytes(9) + line[9:]]
    (path := tmp_path / "host-0-1.jsonl").write_bytes(b"\n".join(lines))
    assert not HistoryScanner(path, 0, ["sat0"]).read_new_faults()
