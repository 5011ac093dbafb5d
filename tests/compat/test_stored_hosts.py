"""Runs that earlier releases left on three hosts and in etcd continue after an upgrade in place."""

import contextlib
import json
import re
import shutil
import sqlite3

import msgspec
import pytest
from support.commands import run_command, run_json_command
from support.etcd import SECRET, require_etcd, wait_until
from support.launchers import HOST_COUNT, Launcher, find_free_hosts
from support.stored_projects import read_files, read_payloads, unpack_project

from orbital_rebalancer.jobs.location import read_machine_hash
from orbital_rebalancer.records.store import JOURNAL_NAME
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.etcd_client import EtcdClient, rpc

pytestmark = pytest.mark.processes

ALL_KEYS = {"key": b"/orbital-rebalancer/", "range_end": b"/orbital-rebalancer0"}


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    require_etcd()
    with run_local_etcd(directory := tmp_path_factory.mktemp("etcd"), SECRET) as cluster:
        yield cluster
    shutil.rmtree(directory)  # It has 370 MB of preallocated files.


@pytest.fixture
def client(etcd):
    with contextlib.closing(EtcdClient(etcd.endpoints, etcd.credentials, 30)) as client:
        yield client


@pytest.fixture(params=[1, 2, 3, 7, 8])
def format_version(request):
    return request.param


@pytest.fixture
def project(tmp_path, format_version, etcd, client, monkeypatch):
    """The project as if it had been recorded at this path, on this machine and with this etcd."""
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    project = unpack_project(f"{format_version}-hosts", tmp_path)
    recorded = json.loads((project / "deployment.json").read_text())
    new_addresses = *etcd.endpoints, *find_free_hosts(HOST_COUNT).split(",")
    texts = dict(zip((*recorded["endpoints"], *recorded["hosts"]), new_addresses, strict=True))
    texts |= {"/original/project": str(project), "original-machine": read_machine_hash()}
    pattern = re.compile("|".join(map(re.escape, texts)))
    for path in (*project.glob("runs/**/scenario.toml"), *project.glob("runs/**/run.json")):
        path.write_text(pattern.sub(lambda match: texts[match[0]], path.read_text()))
    client.call("DeleteRange", rpc.DeleteRangeRequest(**ALL_KEYS))
    for key, value in read_recorded_keys(project).items():
        client.call("Put", rpc.PutRequest(key=key, value=value))
    return project


@pytest.fixture
def start_launcher():
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(contextlib.closing(Launcher(*arguments)))


def read_recorded_keys(project):
    return msgspec.msgpack.decode((project / "etcd.msgpack").read_bytes())


def read_keys(client):
    return {item.key: item.value for item in client.call("Range", rpc.RangeRequest(**ALL_KEYS)).kvs}


def get_chunk_prefix(run_directory):
    identity = json.loads((run_directory / "run.json").read_text())
    name = identity.get("log_id") or identity["options"]["run_name"]
    return f"/orbital-rebalancer/1/{name}/chunks/".encode()


def read_recorded_payloads(project, run_directory):
    """The chunks' keys sort by entry and offset."""
    prefix, payloads = get_chunk_prefix(run_directory), {}
    for key, value in sorted(read_recorded_keys(project).items()):
        if key.startswith(prefix):
            index = key.removeprefix(prefix).partition(b"/")[0]
            payloads[index] = payloads.get(index, b"") + value
    assert len(payloads) > 3
    return list(payloads.values())


def list_hosts(project, name):
    return [project / f"runs/{name}/host-{index}" for index in range(HOST_COUNT)]


def list_launch_commands(directories):
    """Return the arguments of a Launcher that repeats the first command, for each host."""
    options = json.loads((directories[1] / "run.json").read_text())["options"]
    path = shutil.copy(directories[1] / "scenario.toml", directories[1].parent)
    arguments = "launch", path, "--hosts", ",".join(options["hosts"])
    arguments += "--run-name", options["run_name"]
    return [
        (directory, *arguments, "--output", directory, "--index", index)
        for index, directory in enumerate(directories)
    ]


def wait_for_target(launchers, old_payloads):
    summary, *_ = (launcher.wait() for launcher in launchers)
    assert summary["reached_target"]
    assert not summary["missing_tile_counts"]
    assert read_payloads(launchers[0].directory)[: len(old_payloads)] == old_payloads
    return summary


def test_runs_are_read_without_a_change(project, client, tmp_path):
    files, keys = read_files(project), read_keys(client)
    for name, state in ("killed/host-0", "stopped"), ("stopped/host-0", "finished"):
        directory = project / "runs" / name
        assert run_json_command("status", directory)["state"] == state
        run_command("report", directory, "--output", tmp_path / f"{state}.html")
    report = run_json_command("check", project / "runs/stopped/host-0")
    assert report["counts"]["verified_tile_count"] == 900
    report = run_json_command("check", project / "runs/killed/host-0", exit_status=4)
    assert report["violations"] == []
    assert (read_files(project), read_keys(client)) == (files, keys)


def test_killed_hosts_resume_from_the_log_in_etcd(project, format_version, client, start_launcher):
    directories = list_hosts(project, "killed")
    old_payloads = read_recorded_payloads(project, directories[0])
    prefix = get_chunk_prefix(directories[0])
    launchers = [start_launcher(path, "resume", path) for path in directories]
    assert wait_for_target(launchers, old_payloads)["fault_count"] == 2
    other_keys = {key for key in read_recorded_keys(project) if not key.startswith(prefix)}
    has_log = any(b"/chunks/" in key for key in read_keys(client).keys() - other_keys)
    assert has_log == (format_version == 1)  # It recorded no location, so it may be a copy.


def test_finished_hosts_are_extended(project, start_launcher):
    directories = list_hosts(project, "stopped")
    old_payloads = read_payloads(directories[0])
    extension = "--set=training.horizon_s=10000"
    launchers = [start_launcher(path, "resume", path, extension) for path in directories]
    summary = wait_for_target(launchers, old_payloads)
    assert (summary["fault_count"], summary["restored_tile_count"]) == (2, 0)


@pytest.mark.parametrize(
    ("format_version", "expected"), [(3, "may lack entries"), (7, "in another directory of host 0")]
)
def test_stopped_backup_of_a_finished_job_is_refused(project, client, expected):
    directory = list_hosts(project, "stopped")[0]
    with contextlib.closing(sqlite3.connect(directory / "commit-log.sqlite")) as log, log:
        log.execute("DELETE FROM entries WHERE rowid = (SELECT max(rowid) FROM entries)")  # Finish
    (directory / "summary.json").unlink()
    payloads, keys = read_payloads(directory), read_keys(client)
    assert expected in run_command("resume", directory, "--finish", exit_status=1).stderr
    assert (read_payloads(directory), read_keys(client)) == (payloads, keys)


@pytest.mark.parametrize("format_version", [7])
def test_finished_backup_of_a_job_that_was_extended_is_refused(project, client):
    directory = list_hosts(project, "stopped")[0]
    payloads = read_payloads(directory)
    (key,) = (key for key in read_keys(client) if b"/archived/stopped/" in key)
    client.call("Put", rpc.PutRequest(key=key, value=b"%d" % (len(payloads) + 4)))
    options = "--set=training.horizon_s=10000", "--set=cluster.stall_timeout_s=3"
    process = run_command("resume", directory, *options, exit_status=1)
    assert "in another directory of host 0" in process.stderr
    assert read_payloads(directory) == payloads


@pytest.mark.parametrize("format_version", [3])
def test_killed_hosts_are_finished_one_after_another(project, start_launcher):
    """Host 1 has no evidence of the run, and finds the log only after host 2 has moved it."""
    directories = list_hosts(project, "killed")
    for path in (
        *directories[1].glob(f"satellites/*/{JOURNAL_NAME}"),
        directories[1] / "progress.json",
    ):
        path.unlink()
    options = "--finish", "--set=cluster.stall_timeout_s=20"
    for path in directories[:0:-1]:
        run_command("resume", path, *options)
    summary = run_json_command("resume", directories[0], *options, exit_status=3)
    assert summary["outcome"] == "stopped"
    identities = [json.loads((path / "run.json").read_text()) for path in directories]
    assert len({identity["run_id"] for identity in identities}) == 1


def test_killed_run_of_one_host_resumes_from_the_log_in_etcd(project, start_launcher):
    directory = project / "runs/single"
    old_payloads = read_recorded_payloads(project, directory)
    wait_for_target([start_launcher(directory, "resume", directory)], old_payloads)


@pytest.mark.parametrize("format_version", [3, 7, 8])
def test_repeated_launch_continues_with_an_empty_replacement(project, start_launcher):
    directories = list_hosts(project, "killed")
    old_payloads = read_recorded_payloads(project, directories[0])
    commands = list_launch_commands(directories)
    shutil.rmtree(directories[2])
    launchers = [start_launcher(*command) for command in reversed(commands)][::-1]
    assert wait_for_target(launchers, old_payloads)["restored_tile_count"] > 0


@pytest.mark.parametrize("format_version", ["3-replaced"])
def test_empty_replacement_gets_the_inputs_as_the_other_hosts_read_them(
    project, client, start_launcher
):
    """This release refuses the images and the contact table in a new run."""
    directories = list_hosts(project, "misread")
    commands = list_launch_commands(directories)
    round_count = run_json_command("status", directories[0])["round_count"]
    shutil.rmtree(directories[2])
    for horizon_s in (6, 12):
        extension = f"--set=training.horizon_s={horizon_s}"
        launchers = [start_launcher(path, "resume", path, extension) for path in directories[:2]]
        # An empty host finds a finished job of an earlier format once host 0 has restored its log.
        wait_until(lambda: b"/orbital-rebalancer/names/misread" in read_keys(client))
        command = (directories[2], "resume", directories[2]) if horizon_s == 12 else commands[2]
        launchers.append(start_launcher(*command, extension))
        for launcher, exit_status in zip(reversed(launchers), (0, 0, 3), strict=True):
            launcher.wait(exit_status)
        previous_count = round_count
        round_count = run_json_command("status", directories[0])["round_count"]
        assert round_count > previous_count
    assert run_json_command("check", directories[0])["verdict"] == "passed"


@pytest.mark.parametrize("format_version", ["3-replaced"])
def test_hosts_that_were_upgraded_before_the_first_entry_use_one_job_id(project, start_launcher):
    directories = list_hosts(project, "waiting")
    commands = list_launch_commands(directories)
    commands[2] = directories[2], "resume", directories[2]
    wait_for_target([start_launcher(*command) for command in commands], [])
