"""Creates version-N-hosts.tar.xz: runs of format version N that use etcd, and what etcd held.

Usage: python create_host_fixtures.py N SOURCE_DIRECTORY_OF_THE_RELEASE [-replaced]

On three hosts, runs/killed/host-I was killed, and runs/stopped/host-I ended at its horizon.
runs/single is a killed run of one host. etcd.msgpack maps each key to its value, and
deployment.json has the addresses that a test must replace.

With -replaced, version-N-replaced-hosts.tar.xz has runs that an empty host will join. runs/misread
ended at its horizon, on inputs that later releases read differently. In runs/waiting, hosts 1 and 2
were killed while they waited for host 0.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
from create_fixtures import (
    MISREAD_CONTACTS,
    MISREAD_SCENARIO,
    kill_at_epoch,
    replace_paths,
    write_archive,
    write_misread_images,
    write_scenario,
)

sys.path.append(str(Path(__file__).parents[1]))
from support.etcd import SECRET, wait_until
from support.launchers import HOST_COUNT, find_free_hosts

from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.etcd_client import EtcdClient, rpc

FAULTS = "time_s,kind,target,duration_s\n30,crash,sat4,10\n100,crash,sat7,10\n"


def create_runs(project, format_version, source_directory, endpoints, hosts, variant):
    environment = os.environ | {"PYTHONPATH": source_directory, "ORBITAL_REBALANCER_SECRET": SECRET}

    def start_command(command, output, settings, *arguments):
        settings = [f"cluster.etcd_endpoints={json.dumps(endpoints)}", *settings]
        arguments = [*arguments, f"--output={output}", *(f"--set={item}" for item in settings)]
        return subprocess.Popen(
            [sys.executable, "-m", "orbital_rebalancer", command, "scenario.toml", *arguments],
            cwd=project,
            env=environment,
            start_new_session=True,
        )

    def start_hosts(name, settings, indices=(0, 1, 2)):
        arguments = f"--hosts={hosts}", f"--run-name={name}"
        settings = [*settings, "cluster.failure_timeout_s=10"]
        return [
            start_command("launch", f"runs/{name}/host-{i}", settings, f"--index={i}", *arguments)
            for i in indices
        ]

    if variant == "-replaced":
        processes = start_hosts("waiting", [], (1, 2))
        wait_until(lambda: len(list(project.glob("runs/waiting/*/satellites/*/segment-*"))) == 6)
        for process in processes:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        (project / "scenario.toml").write_text(MISREAD_SCENARIO)
        (project / "contacts.csv").write_text(MISREAD_CONTACTS)
        write_misread_images(project / "images.zip")
        assert [process.wait() for process in start_hosts("misread", [])] == [3, 0, 0]
        return
    ground, orbit = [], []
    if format_version >= 3:
        ground = ["training.aggregator=ground"]
        orbit = ["training.aggregator=orbit", "training.energy_budget_wh=5000"]
    processes = start_hosts("stopped", [*ground, "training.horizon_s=70"])
    assert [process.wait() for process in processes] == [3, 0, 0]
    processes = start_hosts("killed", orbit)
    kill_at_epoch(processes, project / "runs/killed/host-0", 2)
    processes.append(start_command("run", "runs/single", ground))
    kill_at_epoch(processes[-1:], project / "runs/single", 2)
    for process in processes:
        process.wait()


def create_project(project, format_version, source_directory, etcd, variant):
    write_scenario(project, format_version)
    (project / "faults.csv").write_text(FAULTS)
    endpoints, hosts = list(etcd.endpoints), find_free_hosts(HOST_COUNT)
    create_runs(project, format_version, source_directory, endpoints, hosts, variant)
    with contextlib.closing(EtcdClient(endpoints, etcd.credentials, 30)) as client:
        request = rpc.RangeRequest(key=b"/orbital-rebalancer/", range_end=b"/orbital-rebalancer0")
        values = {item.key: item.value for item in client.call("Range", request).kvs}
    (project / "etcd.msgpack").write_bytes(msgspec.msgpack.encode(values))
    deployment = {"endpoints": endpoints, "hosts": hosts.split(",")}
    (project / "deployment.json").write_text(json.dumps(deployment))
    replace_paths(project)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory() as etcd_directory,
        run_local_etcd(Path(etcd_directory), SECRET) as cluster,
    ):
        variant, source_directory = "".join(sys.argv[3:]), os.path.abspath(sys.argv[2])
        create_project(Path(directory), int(sys.argv[1]), source_directory, cluster, variant)
        write_archive(directory, f"version-{sys.argv[1]}{variant}-hosts")
