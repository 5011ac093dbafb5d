"""The commands of docs/guides/several-hosts.md as they are written, on loopback addresses."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys

import pytest
from support.commands import COMMAND, TIMEOUT_S, run_command, run_json_command, wait_until
from support.etcd import require_etcd
from support.launchers import HOST_COUNT, SCENARIO, get_outcome, stop_launchers
from support.paths import REPOSITORY_ROOT
from support.processes import list_descendants, wait_for_process_exits

from orbital_rebalancer.runtime.hosts.etcd_cluster import find_free_addresses

OBSERVER_PATH = REPOSITORY_ROOT / "benchmarks" / "fault_observer.py"
SECRET_COMMAND = "(umask 077; openssl rand -hex 32 > secret)"


@pytest.fixture
def start_process():
    with contextlib.ExitStack() as stack:

        def start_process(*command, **options):
            process = stack.enter_context(subprocess.Popen(list(map(str, command)), **options))
            stack.callback(process.kill)
            return process

        yield start_process


def stop_members(members, signal_number):
    """Return the exit statuses of the `etcd` commands, once all their processes have ended."""
    children = [child for member in members for child in list_descendants(member.pid)]
    for member in members:
        member.send_signal(signal_number)
    exit_statuses = [member.wait(TIMEOUT_S) for member in members]
    wait_for_process_exits(children)
    return exit_statuses


def test_observed_job_survives_a_power_loss_an_empty_etcd_disk_and_a_new_secret(
    start_process, start_launcher, host_addresses, tmp_path, reference
):
    require_etcd()
    secret_path, addresses = tmp_path / "secret", find_free_addresses()
    endpoints = [f"https://{address}" for address in addresses]
    roots = [tmp_path / f"host-{index}" for index in range(HOST_COUNT)]

    def start_members():
        options = "--members", ",".join(map(str, addresses)), "--secret-file", secret_path
        commands = [
            (*COMMAND, "etcd", root / "etcd-data", "--index", index, "--quota-gib=1", *options)
            for index, root in enumerate(roots)
        ]
        members = [start_process(*command, stdout=subprocess.PIPE) for command in commands]
        for member in members:
            assert json.loads(member.stdout.readline().partition(b"=")[2]) == endpoints
        return members

    def start_host(index, **options):
        directory = roots[index] / "first"
        arguments = ["launch", SCENARIO, "--hosts", host_addresses, "--index", index]
        arguments += ["--output", directory, "--secret-file", secret_path]
        arguments += ["--set", "cluster.standby_count=2", "--set", "cluster.failure_timeout_s=30"]
        arguments += ["--set", f"cluster.etcd_endpoints={json.dumps(endpoints)}"]
        return start_launcher(directory, *arguments, **options)

    def start_observer(path):
        environment = os.environ | {"ORBITAL_REBALANCER_SECRET": secret_path.read_text()}
        with path.open("w") as file:
            command = sys.executable, OBSERVER_PATH, "first", *endpoints
            return start_process(*command, stdout=file, env=environment)

    subprocess.run(SECRET_COMMAND, shell=True, cwd=tmp_path, check=True)
    members = start_members()
    observed_paths = [tmp_path / f"observed-{index}.jsonl" for index in range(2)]
    observer = start_observer(observed_paths[0])
    launchers = [start_host(index, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    wait_until(lambda: '"Commit"' in observed_paths[0].read_text())
    stop_launchers(launchers, signal.SIGKILL)
    stop_members(members, signal.SIGKILL)
    observer.kill()

    shutil.rmtree(roots[2] / "etcd-data" / "member2")
    subprocess.run(SECRET_COMMAND, shell=True, cwd=tmp_path, check=True)
    members = start_members()
    free_command = "free-etcd", ",".join(endpoints), "--secret-file", secret_path
    assert "first" in run_command(*free_command).stdout
    observer = start_observer(observed_paths[1])
    wait_until(lambda: '"Commit"' in observed_paths[1].read_text())
    launchers = [start_host(index) for index in range(HOST_COUNT)]
    summary, *_ = (launcher.wait() for launcher in launchers)
    assert get_outcome(summary)[0] == get_outcome(reference)[0]
    assert observer.wait(TIMEOUT_S) == 0
    assert "first" not in run_command(*free_command).stdout
    assert stop_members(members, signal.SIGTERM) == [0, 0, 0]
    for path in observed_paths:
        report = run_json_command("check", launchers[0].directory, "--observed", path)
        assert report["verdict"] == "passed"
    run_command("report", launchers[0].directory)
    assert (launchers[0].directory / "report.html").exists()
