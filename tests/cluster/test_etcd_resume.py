"""Stopped and finished runs whose commit log is in etcd."""

import signal

import pytest
from cli_runner import wait_until
from cluster_support import HOST_COUNT, get_outcome
from etcd_support import SECRET

import orbital_rebalancer as orbital

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}
SETTINGS = {"cluster.failure_timeout_s": 30}  # a stall of the test machine is not a fault


@pytest.fixture
def resume_host(start_launcher):
    return lambda directory, *options: start_launcher(
        directory, "resume", directory, *options, environment=ENVIRONMENT
    )


def test_finished_run_continues_with_a_later_horizon(start_host, resume_host):
    settings = SETTINGS | {"training.horizon_s": 150}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    launchers[0].wait(exit_status=3)
    for launcher in launchers[1:]:
        launcher.wait()
    directory = launchers[0].directory
    assert orbital.open_run(directory).summary["outcome"] == "horizon"
    earlier_rows = (directory / "rounds.csv").read_text()
    options = "--set", "training.horizon_s=10000"
    leader = resume_host(directory, *options)
    wait_until(lambda: "Waiting for 3 hosts" in leader.read_stderr() or leader.process.poll())
    for launcher in launchers[1:]:
        resume_host(launcher.directory, *options)
    assert leader.wait()["verdict"] == "passed"
    assert earlier_rows.count("\n") > 2
    assert (directory / "rounds.csv").read_text().startswith(earlier_rows)


def test_interrupted_run_has_tables_and_continues(start_host, resume_host, reference):
    launchers = [start_host(index, SETTINGS, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    for launcher in launchers:
        launcher.stop(signal.SIGINT)
    directory = launchers[0].directory
    assert len((directory / "rounds.csv").read_text().splitlines()) > 1
    assert (directory / "model.safetensors").exists()
    assert not orbital.check(directory).violations
    launchers = [resume_host(launcher.directory) for launcher in launchers]
    assert get_outcome(launchers[0].wait()) == get_outcome(reference)
