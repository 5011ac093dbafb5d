"""An empty host joins a job whose inputs an earlier release read differently."""

import shutil
import tarfile
from pathlib import Path

import pytest
from cli_runner import run_json_command, wait_until
from cluster_support import HOST_COUNT, build_options
from etcd_support import SECRET

OLD_RELEASE_PATCH = """
from orbital_rebalancer.base import legacy_readers
legacy_readers.is_legacy_reading = legacy_readers.is_resuming = lambda: True
from orbital_rebalancer.records import codec
codec.FORMAT_VERSION = 3
"""


@pytest.fixture
def start_host(start_launcher, etcd_settings, host_addresses, tmp_path, monkeypatch):
    with tarfile.open(Path(__file__).parents[1] / "compatibility/version-3-misread.tar.xz") as file:
        file.extractall(tmp_path, filter="data")
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)

    def start_host(index, settings, **options):
        directory = tmp_path / f"host-{index}"
        arguments = ["launch", tmp_path / "project/scenario.toml", "--hosts", host_addresses]
        arguments += ["--index", index, "--output", directory, "--run-name", tmp_path.name]
        arguments += build_options(etcd_settings | {"cluster.failure_timeout_s": 30} | settings)
        return start_launcher(directory, *arguments, **options)

    return start_host


def test_empty_replacement_reads_the_inputs_as_the_other_hosts_do(
    start_host, start_launcher, tmp_path
):
    def resume_host(index, horizon_s):
        path = tmp_path / f"host-{index}"
        return start_launcher(path, "resume", path, f"--set=training.horizon_s={horizon_s}")

    def wait_for_round_count(launchers):
        for launcher, exit_status in zip(reversed(launchers), (0, 0, 3), strict=True):
            launcher.wait(exit_status)
        return run_json_command("status", launchers[0].directory)["round_count"]

    (tmp_path / "sitecustomize.py").write_text(OLD_RELEASE_PATCH)
    settings, environment = {"data.split_by_tile": "true"}, {"PYTHONPATH": str(tmp_path)}
    first_count = wait_for_round_count(
        [start_host(index, settings, environment=environment) for index in range(HOST_COUNT)]
    )
    shutil.rmtree(tmp_path / "host-2")
    others = [resume_host(index, 6) for index in (0, 1)]
    wait_until(lambda: "Waiting for 3 hosts" in others[0].read_stderr() or others[0].process.poll())
    second_count = wait_for_round_count([*others, start_host(2, {"training.horizon_s": 6})])
    third_count = wait_for_round_count([resume_host(index, 12) for index in range(HOST_COUNT)])
    assert first_count < second_count < third_count
    assert run_json_command("check", tmp_path / "host-0")["verdict"] == "passed"
