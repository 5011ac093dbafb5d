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
from orbital_rebalancer.runtime import history_writer
from orbital_rebalancer.runtime.history_writer import HistoryWriter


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
