"""Runs on one host without injected faults."""

import contextlib
import os
import signal
import socket
import sqlite3
import struct
from unittest import mock

import pytest
from support.commands import run_json_command
from support.launchers import SATELLITE_COUNT, SCENARIO, get_outcome
from support.processes import list_listening_addresses

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.run import HostOptions, launch_host
from orbital_rebalancer.scenario.loader import load_scenario


def test_run_reaches_the_target_and_passes_check(reference):
    assert reference["reached_target"]
    assert reference["validation_accuracy"] >= load_scenario(SCENARIO).training.target_accuracy
    assert reference["moved_after_first_round_tile_count"] > 0
    report = run_json_command("check", reference["directory"])
    assert (report["violations"], report["unverified_count"]) == ([], 0)
    assert report["counts"]["verified_tile_count"] == reference["tile_count"]


def test_result_does_not_depend_on_the_core_count(start_run, reference):
    summary = start_run(prefix=["taskset", "-c", str(min(os.sched_getaffinity(0)))]).wait()
    assert get_outcome(summary) == get_outcome(reference)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["int", "kill"])
def test_signal_leaves_no_process_and_resume_gives_the_same_result(
    start_run, start_launcher, reference, signal_number
):
    launcher = start_run(is_gated=True)
    launcher.wait_for_middle_epoch()
    assert len(launcher.list_children()) > SATELLITE_COUNT
    launcher.stop(signal_number)
    assert launcher.process.returncode != 0
    assert "Traceback" not in launcher.read_stderr()
    summary = start_launcher(launcher.directory, "resume", launcher.directory).wait()
    assert summary["term_count"] == 2
    assert get_outcome(summary) == get_outcome(reference)


def test_resume_on_a_rolled_back_log_exits_with_status_1(start_run, start_launcher):
    launcher = start_run(is_gated=True)
    launcher.wait_for_middle_epoch()
    launcher.stop(signal.SIGKILL)
    path = RunDirectory(launcher.directory).commit_log
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("DELETE FROM entries WHERE entry_index >= 3")  # keeps epoch 1
    resumed = start_launcher(launcher.directory, "resume", launcher.directory)
    resumed.wait(exit_status=1)
    assert "the commit log lost data" in resumed.read_stderr()


def test_stray_connections_do_not_disturb_a_run(start_run, reference):
    launcher = start_run(is_gated=True)
    launcher.wait_for_middle_epoch()
    addresses = list_listening_addresses(launcher.list_processes()[0])
    assert len(addresses) == SATELLITE_COUNT + 2
    assert {address.ip for address in addresses} == {"127.0.0.1"}
    payloads = [b"", b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 10_000, struct.pack("<I", 60) + bytes(60)]
    with contextlib.ExitStack() as stack:
        for address in addresses:
            socket.create_connection(address).close()
            for payload in payloads:
                stack.enter_context(socket.create_connection(address)).sendall(payload)
        summary = launcher.wait()
    assert (get_outcome(summary), summary["term_count"]) == (get_outcome(reference), 1)


def test_non_empty_output_directory_is_left_alone(start_run, tmp_path):
    (directory := tmp_path / "run").mkdir()
    (directory / "notes.txt").write_text("unchanged")
    launcher = start_run()
    launcher.wait(exit_status=2)
    assert "not empty" in launcher.read_stderr()
    assert [path.read_text() for path in directory.iterdir()] == ["unchanged"]


def test_listening_beyond_loopback_without_a_secret_is_refused_before_any_bind(tmp_path):
    inputs = load_inputs(load_scenario(SCENARIO))
    options = HostOptions("test", ("127.0.0.1",), 0, bind_address="0.0.0.0")
    with (
        mock.patch.object(socket.socket, "bind", side_effect=AssertionError("bind was called")),
        pytest.raises(InputError, match="secret"),
    ):
        launch_host(inputs, tmp_path / "run", options, None)
    assert not (tmp_path / "run").exists()
