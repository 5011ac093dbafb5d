"""Faults in tensor streams and tensor files, with an optimizer that has state."""

import contextlib
import shutil
import signal
from pathlib import Path

import pytest
from support.launchers import (
    SATELLITE_COUNT,
    SCENARIO,
    Launcher,
    build_options,
    get_outcome,
    read_epochs,
    stop_launchers,
    write_faults,
)

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Sent, read_events
from orbital_rebalancer.runtime.replication.tensor_transfer import CHUNK_BYTES

SOAP = {"training.algorithm": "soap"}
LARGE_MODEL = {
    "training.algorithm": "fedadam",
    "training.model": "mlp",
    "training.broadcast_bits": 8,
    "training.update_bits": 8,
    "data.tile_size": 48,
    "data.tiles_per_satellite": 200,
    "training.target_accuracy": 0.05,
    "planner.policy": "none",
}
"""About 450,000 parameters, which take two messages on each hop."""
FOUR_PIECES = {"training.broadcast_bits": 16, "training.update_bits": 16}
SLOW_UPLINK = {"ground.uplink_rate_bps": 1e7}
STANDBYS = {"cluster.failure_timeout_s": 30, "cluster.standby_count": 2}


@pytest.fixture(scope="module")
def soap_reference(tmp_path_factory):
    directory = tmp_path_factory.mktemp("soap") / "run"
    launcher = Launcher(directory, "run", SCENARIO, "--output", directory, *build_options(SOAP))
    with contextlib.closing(launcher):
        return launcher.wait()


def damage_file(path):
    data = bytearray(path.read_bytes())
    data[-1] ^= 1
    path.unlink()
    path.write_bytes(data)


@pytest.mark.parametrize("kind", [HopKind.BROADCAST, HopKind.MODEL, HopKind.REDUCE])
def test_relay_that_dies_in_mid_stream(start_run, tmp_path, kind):
    settings = LARGE_MODEL | FOUR_PIECES | (SLOW_UPLINK if kind == HopKind.MODEL else {})
    directory = Path(start_run(settings).wait()["directory"])
    hops = read_epochs(directory)[1].plans[0].schedule.hops
    hops = hops[(hops["kind"] == kind) & (hops["transfer"] < 0) & hops["has_model"]]
    hop = next(
        hop for hop in hops if hop["source"] in hops["target"] and hop["target"] < SATELLITE_COUNT
    )
    shutil.rmtree(directory)
    time_s = 0.4 * hop["start_s"] + 0.6 * hop["end_s"]
    rows = [
        f"{time_s},crash,sat{hop['source']},20",
        "9000,wipe_disk,sat4,0",  # without a disk fault, the job ends before the relay reports
    ]
    faults = write_faults(tmp_path / "faults.csv", rows)
    assert start_run(settings | faults).wait()["silent_satellites"] == []
    sent = [
        event
        for path in directory.glob("history/*.jsonl")
        for event in read_events(path)
        if isinstance(event, Sent) and (event.epoch, event.attempt, event.kind) == (2, 0, kind)
        if (event.source, event.target, event.transfer) == (hop["source"], hop["target"], -1)
    ]
    assert sum(event.tensor_byte_count > 0 for event in sent) == 2
    assert sum(event.bits for event in sent) <= 0.6 * hop["bits"]
    model = read_epochs(directory)[1].commit.model
    assert model is None or hop["source"] not in model.contributions["satellite"]


def stop_in_middle_epoch(*launchers):
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)


@pytest.mark.parametrize("spoil_file", [Path.unlink, damage_file])
def test_lost_state_and_model_are_recomputed(start_run, start_launcher, soap_reference, spoil_file):
    stop_in_middle_epoch(launcher := start_run(SOAP, is_gated=True))
    directory = launcher.directory
    files = read_epochs(directory)[-1].committed.files
    for name in (files.state, files.model):
        spoil_file(directory / "tensors" / name)
    summary = start_launcher(directory, "resume", directory).wait()
    assert get_outcome(summary) == get_outcome(soap_reference)
    assert len(list(directory.glob("tensors/*"))) == summary["round_count"] + 4
    assert {path.stat().st_nlink for path in directory.glob("models/*")} == {2}


def test_state_that_is_lost_for_good_is_named(start_run, start_launcher, tmp_path, soap_reference):
    stop_in_middle_epoch(launcher := start_run(SOAP, is_gated=True))
    directory = launcher.directory
    (directory / "tensors").rename(tmp_path / "backup")
    launcher = start_launcher(directory, "resume", directory)
    launcher.wait(exit_status=2)
    assert read_epochs(directory)[-1].committed.files.state in launcher.read_stderr()
    (tmp_path / "backup").rename(directory / "tensors")
    summary = start_launcher(directory, "resume", directory).wait()
    assert get_outcome(summary) == get_outcome(soap_reference)


def test_standby_continues_with_the_optimizer_state(start_run, tmp_path):
    settings = SOAP | {"planner.policy": "none", "training.target_accuracy": 0.4}
    expected = start_run(settings).wait()
    training = read_epochs(expected["directory"])[2].plans[0].schedule.training
    time_s = (training["start_s"].max() + training["end_s"].min()) / 2
    shutil.rmtree(expected["directory"])
    faults = write_faults(tmp_path / "faults.csv", [f"{time_s},crash,coordinator,0"])
    summary = start_run(settings | faults | {"cluster.standby_count": 1}).wait()
    assert summary["term_count"] >= 2
    assert summary["model_sha256"] == expected["model_sha256"]


def test_standby_equals_a_restarted_leader_after_a_crash_at_a_fixed_time(start_run, tmp_path):
    settings = SOAP | {"planner.policy": "none", "training.target_accuracy": 0.4}
    settings |= write_faults(tmp_path / "faults.csv", ["100,crash,coordinator,0"])
    expected = start_run(settings).wait()
    shutil.rmtree(expected["directory"])
    summary = start_run(settings | {"cluster.standby_count": 1}).wait()
    assert summary["term_count"] >= 2
    assert get_outcome(summary) == get_outcome(expected)


def test_leader_without_tensor_files_gets_them_from_other_hosts(start_host, soap_reference):
    launchers = [start_host(index, SOAP | STANDBYS, is_gated=True) for index in range(3)]
    stop_in_middle_epoch(*launchers)
    shutil.rmtree(launchers[0].directory / "tensors")
    launchers = [start_host(index, SOAP | STANDBYS) for index in range(3)]
    summaries = [launcher.wait() for launcher in launchers]
    assert summaries[0]["model_sha256"] == soap_reference["model_sha256"]
    names = [{path.name for path in host.directory.glob("tensors/*")} for host in launchers]
    assert names[0] == names[1] == names[2]


def test_version_is_not_committed_until_most_hosts_store_it(start_host):
    settings = SOAP | {"cluster.failure_timeout_s": 30, "cluster.stall_timeout_s": 10}
    launchers = [start_host(index, settings, is_gated=True) for index in range(3)]
    launchers[0].wait_for_middle_epoch()
    for launcher in launchers[1:]:
        path = launcher.directory / "tensors"
        while not path.is_file():  # a fetch in progress may create the directory again
            shutil.rmtree(path, ignore_errors=True)
            path.touch()
    launchers[0].wait(exit_status=3)
    assert "hosts [1, 2] did not store it" in launchers[0].read_stderr()


def test_files_of_several_chunks_are_replicated(start_host):
    launchers = [start_host(index, LARGE_MODEL | STANDBYS) for index in range(3)]
    for launcher in launchers:
        launcher.wait()
    name = read_epochs(launchers[0].directory)[-1].committed.files.state
    (content,) = {(launcher.directory / "tensors" / name).read_bytes() for launcher in launchers}
    assert len(content) > CHUNK_BYTES
