import errno
import os
from itertools import product
from unittest.mock import Mock

import pytest

from orbital_rebalancer.records.history import (
    BundleReceived,
    LoadDebited,
    Stepped,
    StepRepeated,
    read_events,
)
from orbital_rebalancer.records.state_digest import StateDigest
from orbital_rebalancer.runtime.faults.history_scanner import find_events
from orbital_rebalancer.runtime.files import history_writer
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter


@pytest.mark.parametrize(
    "event",
    [
        LoadDebited(0, "receive", [(1.0, 2.0, 60.0)]),
        BundleReceived(0, "1-1000-1", 2.0),
        StepRepeated(0, 2, 2.0, 3.0),
        Stepped(7, StateDigest(0, 0, 1, 1), StateDigest(1, 7, 2, 2)),
    ],
)
def test_event_that_precedes_a_saved_parcel_or_replica_survives_a_kill(tmp_path, event):
    writer = HistoryWriter(path := tmp_path / "history.jsonl")
    writer.record(event)
    assert list(read_events(path)) == [event]
    writer.close()


def test_history_files_and_their_names_are_synced(tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr(history_writer, "sync_path", synced_paths.append)
    monkeypatch.setattr(history_writer, "time", Mock(sleep=Mock(side_effect=InterruptedError)))
    (directory := tmp_path / "history").mkdir()
    (path := directory / "host-0.jsonl").touch()
    with pytest.raises(InterruptedError):
        history_writer.sync_history_forever(directory)
    assert set(synced_paths) == {tmp_path, path, directory}


def test_short_write_at_any_offset_loses_and_repeats_no_event(tmp_path, monkeypatch):
    events, write = [BundleReceived(0, name, 2.0) for name in ("1-1000-1", "1-1000-2")], os.write
    monkeypatch.setattr(history_writer, "_UNBUFFERED_EVENTS", ())
    for byte_count in range(1, 200):
        limits = iter([byte_count, None])
        writer = HistoryWriter(path := tmp_path / f"{byte_count}.jsonl")
        writer.record(events[0])
        with monkeypatch.context() as patch:
            patch.setattr(
                os, "write", lambda file, data, ends=limits: write(file, data[: next(ends)])
            )
            writer.write(events[1])
        writer.close()
        assert list(read_events(path)) == events


def test_short_write_reports_its_real_cause(tmp_path, monkeypatch):
    writer = HistoryWriter(tmp_path / "history.jsonl")
    with monkeypatch.context() as patch:
        patch.setattr(os, "write", Mock(side_effect=[5, OSError(errno.EFBIG, "File too large")]))
        with pytest.raises(OSError, match=r"File too large.*history\.jsonl"):
            writer.write(BundleReceived(0, "1-1000-1", 2.0))
    writer.close()


def test_no_inverted_bit_changes_an_event(tmp_path):
    writer = HistoryWriter(path := tmp_path / "history.jsonl")
    writer.write(event := LoadDebited(6, "receive", [(1.0, 2.0, 60.0)]))
    writer.close()
    content = path.read_bytes()
    assert list(read_events(path)) == [event]
    for index, bit in product(range(len(content)), range(8)):
        path.write_bytes(
            content[:index] + bytes([content[index] ^ 1 << bit]) + content[index + 1 :]
        )
        assert list(read_events(path)) in ([], [event])
        assert list(find_events(path, [LoadDebited])[0]) in ([], [event])
