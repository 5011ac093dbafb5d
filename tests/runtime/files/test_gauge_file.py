"""A power loss keeps only what was synced, and a satellite acts once write_gauge has returned."""

import errno
import os
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from orbital_rebalancer.records.history import Debited
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runs.stale_gauges import discard_stale_gauges
from orbital_rebalancer.runtime.files.gauge_file import (
    GAUGE_FILE_NAME,
    GaugeFile,
    StoredGauge,
    read_stored_gauges,
    write_gauges,
)
from orbital_rebalancer.storage.journal import MAX_ACCOUNT_COPY_BYTES, AccountCopy


@pytest.fixture
def read_durable_gauge(tmp_path, tmp_path_factory, monkeypatch):
    """Return a function that reads a satellite's gauge as a power loss would leave it."""
    durable_directory, durable_names = tmp_path_factory.mktemp("durable"), set()

    def sync_descriptor(descriptor):
        path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
        if path == tmp_path:
            durable_names.update(os.listdir(path))
        else:
            (durable_directory / path.name).write_bytes(path.read_bytes())

    def read_gauge(satellite, read_slot=GaugeFile.read_gauge):
        has_name = GAUGE_FILE_NAME in durable_names
        return read_slot(GaugeFile(durable_directory, satellite, 1)) if has_name else None

    monkeypatch.setattr(os, "fsync", sync_descriptor)
    monkeypatch.setattr(os, "fdatasync", sync_descriptor)
    return read_gauge


def test_each_debit_survives_a_power_loss(tmp_path, read_durable_gauge):
    gauge_file = GaugeFile(tmp_path, 3, 1)
    for gauge in Gauge(0.0, 60.0), Gauge(10.0, 59.0), Gauge(10.0, 58.5):
        gauge_file.write_gauge(gauge)
        assert read_durable_gauge(3) == gauge


@pytest.mark.parametrize("is_restarted", [False, True])
def test_debit_is_synced_again_after_an_incomplete_write(
    tmp_path, read_durable_gauge, monkeypatch, is_restarted
):
    gauge_file, gauge = GaugeFile(tmp_path, 0, 1), Gauge(10.0, 59.0)
    gauge_file.write_gauge(Gauge(0.0, 60.0))
    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "I/O error")))
        with pytest.raises(OSError, match="I/O error"):
            gauge_file.write_gauge(gauge)
    (GaugeFile(tmp_path, 0, 1) if is_restarted else gauge_file).write_gauge(gauge)
    assert read_durable_gauge(0) == gauge


def test_account_copy_is_durable_with_its_gauge(tmp_path, read_durable_gauge):
    gauge_file, gauge = GaugeFile(tmp_path, 3, 1), Gauge(10.0, 59.0)
    for stop in 100, 200:  # An account can change while its gauge stays the same.
        copy = AccountCopy(50, stop, bytes([stop]) * MAX_ACCOUNT_COPY_BYTES)
        gauge_file.write_gauge(gauge, copy)
        assert read_durable_gauge(3, GaugeFile.read_account_copy) == copy
    gauge_file.write_gauge(gauge)
    assert read_durable_gauge(3, GaugeFile.read_account_copy) is None
    assert (tmp_path / GAUGE_FILE_NAME).stat().st_size == 4 * 512  # no slot crosses a sector


@pytest.mark.parametrize("versions", [(), (0,), (7,), (0, 1), (70_000, 70_003)])
def test_state_versions_survive_debits_and_restarts(tmp_path, versions):
    gauge_file, gauge = GaugeFile(tmp_path, 3, 1), Gauge(10.0, 59.0)
    gauge_file.write_gauge(gauge)
    gauge_file.write_state_versions(versions)
    restarted = GaugeFile(tmp_path, 3, 2)
    assert (restarted.read_gauge(), restarted.state_versions) == (gauge, versions)
    restarted.write_gauge(Gauge(11.0, 58.0))
    assert GaugeFile(tmp_path, 3, 3).state_versions == versions


def test_gauge_survives_a_start_that_only_repeats_an_open_debit(tmp_path):
    """A restarted satellite records the debit of an open transfer again, and saves nothing."""
    directory, slot = (
        RunDirectory(tmp_path),
        StoredGauge(Gauge(10.0, 59.0), 1, AccountCopy(1, 2, b"x")),
    )
    write_gauges(tmp_path, {0: slot, 1: slot})
    directory.history.mkdir()
    events = (
        Debited(satellite, 1, 0, 60.0, Admission.ALL, [(1.0, 20.0, 60.0)]) for satellite in (0, 1)
    )
    (directory.history / "host-0-2.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))
    expected = read_stored_gauges(tmp_path)[0]._replace(start_id=2)
    GaugeFile(tmp_path, 0, 2).close()
    discard_stale_gauges(directory, 0, [])
    assert read_stored_gauges(tmp_path) == {0: expected}
