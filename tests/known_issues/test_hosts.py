"""Open bugs on several hosts, and with a commit log in etcd."""

import contextlib
import json
import shutil
import signal
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from checker.recording import get_codes, split_hosts
from cli_runner import TIMEOUT_S, run_json_command, wait_until
from cluster_support import GATE_EPOCH, HOST_COUNT, stop_launchers
from etcd_support import SECRET
from known_issues.support import capture_error, guard_setup, mark_known_issue
from msgspec.structs import replace

import orbital_rebalancer as orbital
from orbital_rebalancer.records.history import EpochStarted, HostStopped
from orbital_rebalancer.records.log import Commit, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.identity import read_identity
from orbital_rebalancer.runtime import heartbeats, tensor_replication
from orbital_rebalancer.runtime.process_health import ProcessState
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.transport.credentials import derive_credentials

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}
SETTINGS = {
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
    "data.tiles_per_satellite": 100,
    "training.target_accuracy": 0.99,
}


@pytest.fixture
def read_commits(etcd_settings, tmp_path):
    """Return a function that reads from etcd the commits of the run in a directory."""
    endpoints = json.loads(etcd_settings["cluster.etcd_endpoints"])
    credentials = derive_credentials(SECRET, tmp_path / "tls")

    def read_commits(directory):
        run_name = read_identity(RunDirectory(directory)).options.run_name
        with contextlib.closing(EtcdLog(endpoints, run_name, credentials)) as log:
            records = [decode_log_record(entry.payload) for entry in log.read_entries()]
        return [record for record in records if isinstance(record, Commit)]

    return read_commits


@mark_known_issue("a copy whose original is on another machine is taken for a moved directory")
def test_finishing_a_copy_on_another_machine_keeps_the_log_of_the_original(
    start_host, start_launcher, read_commits, tmp_path
):
    with guard_setup():
        launchers = [start_host(index, SETTINGS, is_gated=True) for index in range(HOST_COUNT)]
        launchers[0].wait_for_middle_epoch()
        stop_launchers(launchers, signal.SIGKILL)
        original = launchers[0].directory
        assert read_commits(original)
        copy = shutil.copytree(original, tmp_path / "copy")
        hidden = original.rename(tmp_path / "hidden")  # The other machine does not have this path.
        launcher = start_launcher(copy, "resume", copy, "--finish", environment=ENVIRONMENT)
        launcher.process.communicate(timeout=TIMEOUT_S)
        hidden.rename(original)
    assert read_commits(original)


@mark_known_issue("host 0 reopens the job before the other hosts compare their settings")
def test_refused_extension_leaves_the_run_finished(start_host, start_launcher):
    with guard_setup():
        settings = SETTINGS | {"training.horizon_s": 50}
        launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
        for launcher, exit_status in zip(launchers, (3, 0, 0), strict=True):
            launcher.wait(exit_status)
        directories = [launcher.directory for launcher in launchers[:2]]
        resumed = [
            start_launcher(
                path, "resume", path, f"--set=training.horizon_s={limit_s}", environment=ENVIRONMENT
            )
            for path, limit_s in zip(directories, (300, 400), strict=True)
        ]
        resumed[0].wait(exit_status=2)
        state = run_json_command("status", directories[0])["state"]
    assert state == "finished"


@pytest.fixture
def stopped_run(start_run, etcd_settings, read_commits):
    """The directory of a run on etcd, which was killed between a commit and the next epoch."""
    with guard_setup():
        launcher = start_run(etcd_settings | SETTINGS, environment=ENVIRONMENT, is_gated=True)
        launcher.wait_for_middle_epoch()
        wait_until(lambda: read_commits(launcher.directory)[-1].epoch == GATE_EPOCH - 1)
        launcher.stop(signal.SIGKILL)
        assert read_commits(launcher.directory)[-1].epoch == GATE_EPOCH - 1
    return launcher.directory


@mark_known_issue("status reads only progress.json while the log is in etcd")
def test_status_names_the_newest_model_in_etcd(stopped_run, read_commits, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    with guard_setup():
        status = run_json_command("status", stopped_run)
    assert status["model_version"] == read_commits(stopped_run)[-1].model.version


@mark_known_issue("open_run reads only a SQLite log")
def test_open_run_reads_a_log_in_etcd(stopped_run, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    assert capture_error(orbital.InputError, orbital.open_run, stopped_run) is None


@mark_known_issue("the handover through etcd ends after 512 MiB")
def test_late_host_zero_gets_every_tensor_file(monkeypatch):
    names, received_names, data = [f"{index}-model-0" for index in range(600)], [], bytes(2**20)
    log = mock.Mock(**{"get_leadership.return_value.term": 0})
    log.append = lambda term, index, payload: received_names.append(
        msgspec.msgpack.decode(payload)[0]
    )
    monkeypatch.setattr(tensor_replication, "open_handover_log", lambda *_: log)
    replicator = mock.Mock(**{"_store.read_file.return_value": data})
    tensor_replication.TensorReplicator._write_handover(replicator, names)
    with guard_setup():
        assert received_names[:500] == names[:500]
    assert len(received_names) == len(names)


@mark_known_issue("a lost start that skipped no epoch and no term looks like removed events")
def test_start_of_host_0_that_is_lost_within_one_epoch_is_no_violation(run):
    with guard_setup():
        split_hosts(run)
        events = run.files[0]
        stop, start = (events.index(EpochStarted(1, epoch)) for epoch in (4, 5))
        later_start = replace(events[0], checksum_sums=None)
        run.files[:1] = [
            [*events[: stop + 1], HostStopped()],
            [later_start, *events[stop:start], HostStopped()],
            [later_start, *events[start:]],
        ]
        assert not get_codes(run.check())
        del run.files[1]  # Host 0 is restored from a backup that precedes its second start.
        codes = get_codes(run.check())
    assert not codes


@mark_known_issue("only the last satellite port of each host is probed")
def test_host_with_a_filtered_satellite_port_gets_no_heartbeat(monkeypatch):
    def count_heartbeats(filtered_satellite):
        host = mock.MagicMock(**{"topology.host_count": 2, "topology.host_index": 0})
        host.counters.launcher_ticks, host.job.scenario.cluster.failure_timeout_s = [0, 0], 2**-10
        host.read_coordinators.return_value = {}
        host.topology.get_satellites.return_value = range(3, 6)
        host.topology.routes = [SimpleNamespace(address=index) for index in range(6)]
        clock = mock.Mock(measure_tick_s=iter([0.0] * 3).__next__)
        connection = mock.Mock(is_connecting=False, is_closed=False)
        connection.get_segment_bytes.return_value = 1448
        monkeypatch.setattr(heartbeats, "ObserverClock", lambda: clock)
        monkeypatch.setattr(heartbeats, "EpollPoller", mock.Mock)
        monkeypatch.setattr(heartbeats, "Connection", lambda *_: connection)
        monkeypatch.setattr(heartbeats, "read_process_state", lambda _: ProcessState.SLEEPING)
        monkeypatch.setattr(
            heartbeats,
            "PortProbe",
            lambda address, _: mock.Mock(is_filtered=address == filtered_satellite),
        )
        with pytest.raises(StopIteration):
            heartbeats.send_heartbeats_forever(host, 0)
        return connection.send_frame.call_count

    with guard_setup():
        assert (count_heartbeats(None), count_heartbeats(5)) == (3, 0)
    assert count_heartbeats(3) == 0
