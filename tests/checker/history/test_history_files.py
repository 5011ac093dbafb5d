"""The result does not depend on how files and satellites are divided among workers."""

import re
import shutil

import pytest
from support.recording import get_codes

from orbital_rebalancer.checker import check
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.checker.findings import MAX_VIOLATIONS_PER_CODE
from orbital_rebalancer.checker.history import history_files
from orbital_rebalancer.records.history import Sent, Trained

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")


@pytest.fixture
def history_path(faulty_directory, tmp_path):
    (path,) = (shutil.copytree(faulty_directory, tmp_path / "run") / "history").glob("*.jsonl")
    return path


def check_in_workers(monkeypatch, history_path, block_bytes):
    monkeypatch.setattr(history_files, "BLOCK_BYTES", block_bytes)
    monkeypatch.setattr(check, "EVENTS_PER_WORKER", 100)
    return check_run(history_path.parents[1])


@pytest.mark.processes
def test_block_boundary_at_each_side_of_a_newline(monkeypatch, history_path):
    expected = check_run(history_path.parents[1])
    position = history_path.read_bytes().index(b"}\n{", 5000)
    for block_bytes in range(position, position + 4):
        assert check_in_workers(monkeypatch, history_path, block_bytes) == expected


@pytest.mark.processes
def test_lines_longer_than_a_block(monkeypatch, history_path):
    expected = check_run(history_path.parents[1])
    assert check_in_workers(monkeypatch, history_path, 150) == expected


@pytest.mark.processes
def test_hole_ends_the_file_in_any_block(monkeypatch, history_path):
    data = history_path.read_bytes()
    position = data.index(b"\n", len(data) // 2) + 1
    history_path.write_bytes(data[:position] + b"{")
    expected = check_run(history_path.parents[1])
    history_path.write_bytes(data[:position] + bytes(9000) + data[position:] + b'{"event":1}\n')
    assert check_in_workers(monkeypatch, history_path, 4096) == expected


@pytest.mark.processes
def test_violations_of_all_workers_are_counted_and_capped(monkeypatch, history_path):
    data = re.sub(rb',"crc":"\w+"', b"", history_path.read_bytes())
    history_path.write_bytes(data.replace(b'"ranges":[[', b'"ranges":[[0,1],[0,1],['))
    expected = check_run(history_path.parents[1])
    codes = [violation.code for violation in expected.violations]
    assert codes.count("tile-trained-twice") == MAX_VIOLATIONS_PER_CODE
    assert expected.violation_count > len(codes)
    assert check_in_workers(monkeypatch, history_path, 4096) == expected


@pytest.mark.processes
@pytest.mark.parametrize(
    ("event_type", "changes"), [(Sent, {"byte_count": 2**63}), (Trained, {"checksum": -1})]
)
def test_integer_outside_its_column_is_malformed(run, event_type, changes):
    run.edit_event(run.find_event(event_type)[1], **changes)
    assert "history-malformed" in get_codes(run.check())


@pytest.mark.processes
def test_changed_digit_fails_the_checksum_of_its_line(history_path):
    data = history_path.read_bytes()
    index = data.rindex(b'"start_s":') + len(b'"start_s":')
    history_path.write_bytes(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :])
    messages = [item.message for item in check_run(history_path.parents[1]).violations]
    assert any("fails its checksum" in message for message in messages)
