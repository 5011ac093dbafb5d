"""The files of examples/deployment, on loopback addresses that share one directory."""

import contextlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from support.commands import COMMAND, TIMEOUT_S, run_json_command
from support.etcd import SECRET, require_etcd
from support.launchers import HOST_COUNT, SCENARIO, get_outcome
from support.paths import REPOSITORY_ROOT

from orbital_rebalancer.runtime.hosts.etcd_cluster import find_free_addresses

RECIPE_DIRECTORY = REPOSITORY_ROOT / "examples" / "deployment"
TIMEOUT_OPTIONS = "--set", "cluster.failure_timeout_s=30"
SLURM_COMMANDS = {
    "scontrol": 'tr , "\\n" <<< "$3"',
    "srun": """
while [[ $1 == --* ]]; do [[ $1 == --ntasks=* ]] && task_count=${1#*=}; shift; done
trap 'kill "${tasks[@]}"' TERM
for ((index = 0; index < task_count; index++)); do SLURM_PROCID=$index "$@" & tasks+=($!); done
for task in "${tasks[@]}"; do wait "$task" || status=$?; done
wait
exit "${status:-0}"
""",
}


def assert_result_of_one_host(directory, reference):
    summary = json.loads((directory / "summary.json").read_text())
    assert get_outcome(summary) == get_outcome(reference)
    assert run_json_command("check", directory)["verdict"] == "passed"


def test_slurm_script_runs_a_job_in_a_shared_directory(host_addresses, reference, tmp_path):
    require_etcd()
    for name, script in SLURM_COMMANDS.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{script}\n")
        (tmp_path / name).chmod(0o755)
    ports = [address.partition(":")[2] for address in host_addresses.split(",")]
    environment = os.environ | {
        "PATH": f"{tmp_path}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "SLURM_JOB_NODELIST": "127.0.0.11,127.0.0.12,127.0.0.13",
        "LAUNCH_PORT": ports[0],
        "ETCD_PORT": ports[1],
        "GATE_FILE": str(tmp_path / "absent"),
    }
    command = RECIPE_DIRECTORY / "slurm_job.sh", tmp_path / "runs", SCENARIO, *TIMEOUT_OPTIONS
    subprocess.run(["bash", *command], env=environment, check=True, timeout=TIMEOUT_S)
    assert_result_of_one_host(tmp_path / "runs" / "host-0", reference)


@pytest.fixture
def compose_commands(host_addresses):
    """The arguments of each service, with loopback addresses in place of the services' names."""
    text = (RECIPE_DIRECTORY / "compose.yaml").read_text()
    members = find_free_addresses()
    text = text.replace("host-0,host-1,host-2", host_addresses)
    text = text.replace("etcd-0,etcd-1,etcd-2", ",".join(map(str, members)))
    for index, member in enumerate(members):
        text = text.replace(f"etcd-{index}:12379", str(member))
    return list(map(shlex.split, re.findall(r"command:(?: >-)?(.*(?:\n {6}.*)*)", text)))


def test_commands_of_the_compose_file_run_a_job(compose_commands, reference, tmp_path):
    require_etcd()
    shutil.copy(SCENARIO, tmp_path)
    shutil.copy(SCENARIO.with_name("gated_policy.py"), tmp_path)
    environment = os.environ | {"ORBITAL_REBALANCER_SECRET": SECRET, "GATE_FILE": "absent"}
    with contextlib.ExitStack() as stack:
        launchers = []
        for arguments in compose_commands:
            is_launcher = arguments[0] == "launch"
            command = *COMMAND, *arguments, *(TIMEOUT_OPTIONS if is_launcher else ())
            process = stack.enter_context(subprocess.Popen(command, cwd=tmp_path, env=environment))
            stack.callback(process.terminate)
            launchers += [process] * is_launcher
        assert [launcher.wait(TIMEOUT_S) for launcher in launchers] == [0] * HOST_COUNT
    assert_result_of_one_host(tmp_path / "runs" / "host-0", reference)
