import os
from contextlib import nullcontext
from pathlib import Path

import pytest

from orbital_rebalancer.records.history import EpochStarted, read_events
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter, truncate_at_holes


def write_file_with_hole(path):
    """Write epochs 1 to 3, and zero a part of the line of epoch 2."""
    writer = HistoryWriter(path)
    for epoch in (1, 2, 3):
        writer.write(EpochStarted(1, epoch))
    writer.close()
    content = path.read_bytes()
    position = content.index(b'"epoch":2')
    path.write_bytes(content[:position] + bytes(4) + content[position + 4 :])
    return content[:position]


def test_reader_stops_at_a_hole(tmp_path):
    write_file_with_hole(path := tmp_path / "host-1-5.jsonl")
    assert list(read_events(path)) == [EpochStarted(1, 1)]


def test_truncation_keeps_the_prefix_before_a_hole(tmp_path):
    expected = write_file_with_hole(path := tmp_path / "host-1-5.jsonl")
    (intact_path := tmp_path / "host-0-5.jsonl").write_bytes(b"{}\n")
    truncate_at_holes(tmp_path)
    assert (path.read_bytes(), intact_path.read_bytes()) == (expected, b"{}\n")
    assert b'"epoch":3' in next(tmp_path.glob("damaged-*")).read_bytes()


def test_short_write_raises(tmp_path, monkeypatch):
    writer = HistoryWriter(tmp_path / "host-0-5.jsonl")
    with monkeypatch.context() as patch, pytest.raises(OSError, match="host-0-5"):
        patch.setattr(os, "write", lambda descriptor, data: len(data) - 1)
        writer.write(EpochStarted(1, 1))
    writer.close()


def test_reader_ignores_the_rest_of_a_line_that_is_still_being_written(tmp_path, monkeypatch):
    reads = nullcontext([b'{"event":"EpochStarted","term":1,"epoch":1', b"2}\n"])
    monkeypatch.setattr(Path, "open", lambda *_: reads)
    assert list(read_events(tmp_path / "host-0-1.jsonl")) == []
