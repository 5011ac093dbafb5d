"""Fixtures that start runs and hosts on real processes."""

import contextlib
import json
import shutil

import pytest
from support.etcd import SECRET, require_etcd
from support.launchers import (
    HOST_COUNT,
    ORBIT_SETTINGS,
    SCENARIO,
    Launcher,
    build_options,
    find_free_hosts,
)

from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.transport.credentials import derive_credentials


@pytest.fixture
def start_launcher():
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            contextlib.closing(Launcher(*arguments, **options))
        )


@pytest.fixture
def start_run(start_launcher, tmp_path):
    def start_run(settings=None, **options):
        directory = tmp_path / "run"
        arguments = ["run", SCENARIO, "--output", directory, *build_options(settings or {})]
        return start_launcher(directory, *arguments, **options)

    return start_run


@pytest.fixture(scope="module")
def etcd_settings(tmp_path_factory):
    require_etcd()
    with run_local_etcd(directory := tmp_path_factory.mktemp("etcd"), SECRET) as cluster:
        yield {"cluster.etcd_endpoints": json.dumps(list(cluster.endpoints))}
    shutil.rmtree(directory)  # It has 370 MB of preallocated files.


@pytest.fixture
def host_addresses():
    return find_free_hosts(HOST_COUNT)


@pytest.fixture
def start_host(start_launcher, etcd_settings, host_addresses, tmp_path):
    def start_host(index, settings, environment=None, **options):
        directory = tmp_path / f"host-{index}"
        arguments = ["launch", SCENARIO, "--hosts", host_addresses, "--bind", "localhost"]
        arguments += ["--index", index, "--output", directory, "--run-name", tmp_path.name]
        arguments += build_options(etcd_settings | settings)
        environment = {"ORBITAL_REBALANCER_SECRET": SECRET} | (environment or {})
        return start_launcher(directory, *arguments, environment=environment, **options)

    return start_host


def run_reference(tmp_path_factory, worker_id, name, settings):
    """Return the summary of a run without faults, shared by all pytest-xdist workers."""
    root = tmp_path_factory.getbasetemp()
    directory = (root if worker_id == "master" else root.parent) / name
    path = directory.with_suffix(".json")
    with lock_file(directory.with_suffix(".lock")):
        if not path.exists():
            shutil.rmtree(directory, ignore_errors=True)  # Another worker's attempt has failed.
            options = build_options(settings | {"cluster.failure_timeout_s": 30})
            launcher = Launcher(directory, "run", SCENARIO, "--output", directory, *options)
            with contextlib.closing(launcher):
                summary = launcher.wait()
            assert summary["unscheduled_fault_count"] == 0
            path.write_text(json.dumps(summary))
    return json.loads(path.read_text())


@pytest.fixture(scope="session")
def reference(tmp_path_factory, worker_id):
    return run_reference(tmp_path_factory, worker_id, "cluster-reference", {})


@pytest.fixture(scope="session")
def orbit_reference(tmp_path_factory, worker_id):
    return run_reference(tmp_path_factory, worker_id, "orbit-reference", ORBIT_SETTINGS)


@pytest.fixture
def resume_host(start_launcher):
    return lambda directory, *options: start_launcher(
        directory, "resume", directory, *options, environment={"ORBITAL_REBALANCER_SECRET": SECRET}
    )


@pytest.fixture
def reopen_alone(start_launcher, tmp_path):
    """Like resume_host on host 0, if the other hosts answer its query and then fail."""
    (hook_directory := tmp_path / "reopening-hook").mkdir()
    (hook_directory / "sitecustomize.py").write_text(
        "from orbital_rebalancer.runs import reopening\n"
        "reopening.has_waiting_majority = lambda *arguments: True\n"
    )
    environment = {"ORBITAL_REBALANCER_SECRET": SECRET, "PYTHONPATH": str(hook_directory)}
    return lambda directory, *options: start_launcher(
        directory, "resume", directory, *options, environment=environment
    )


@pytest.fixture
def etcd_access(etcd_settings, tmp_path):
    """The endpoints and credentials."""
    endpoints = json.loads(etcd_settings["cluster.etcd_endpoints"])
    return endpoints, derive_credentials(SECRET, tmp_path / "tls")
