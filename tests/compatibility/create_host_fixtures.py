"""Creates version-N-hosts.tar.xz: runs of format version N that use etcd, and what etcd held.

Usage: python create_host_fixtures.py N SOURCE_DIRECTORY_OF_THE_RELEASE

On three hosts, runs/killed/host-I was killed, and runs/stopped/host-I ended at its horizon.
runs/single is a killed run of one host. etcd.msgpack maps each key to its value, and
deployment.json has the addresses that a test must replace.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
from create_fixtures import kill_at_epoch, replace_paths, write_archive, write_scenario

sys.path.append(str(Path(__file__).parents[1]))
from cluster_support import HOST_COUNT, find_free_hosts
from etcd_support import SECRET

from orbital_rebalancer.runtime.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.etcd_client import EtcdClient, rpc

FAULTS = "time_s,kind,target,duration_s\n30,crash,sat4,10\n100,crash,sat7,10\n"


def create_runs(project, format_version, source_directory, endpoints, hosts):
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

    def start_hosts(name, settings):
        arguments = f"--hosts={hosts}", f"--run-name={name}"
        settings = [*settings, "cluster.failure_timeout_s=10"]
        return [
            start_command("launch", f"runs/{name}/host-{i}", settings, f"--index={i}", *arguments)
            for i in range(HOST_COUNT)
        ]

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


def create_project(project, format_version, source_directory, etcd):
    write_scenario(project, format_version)
    (project / "faults.csv").write_text(FAULTS)
    endpoints, hosts = list(etcd.endpoints), find_free_hosts(HOST_COUNT)
    create_runs(project, format_version, source_directory, endpoints, hosts)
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
        create_project(Path(directory), int(sys.argv[1]), os.path.abspath(sys.argv[2]), cluster)
        write_archive(directory, f"version-{sys.argv[1]}-hosts")
