"""Hosts compare the modules that no import statement names."""

import json
import shutil
import time

import psutil
import pytest
from cli_runner import wait_until
from cluster_support import HOST_COUNT
from etcd_support import SECRET
from runs.test_indirect_imports import ALGORITHM, LATE_IMPORT

from orbital_rebalancer.runtime.etcd_cluster import run_local_etcd

SETTINGS = {"training.algorithm": "entry:algorithm", "training.horizon_s": 50}
PATH_DERIVED_NAME = """
import importlib.util, sys
path = __file__.replace("entry.py", "constants.py")
spec = importlib.util.spec_from_file_location("constants_" + path.encode().hex(), path)
sys.modules[spec.name] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules[spec.name])
"""
IMPORT_STATEMENT = 'importlib.import_module("library." + "optimizer")'
LATE_IMPORT_BY_NAME = LATE_IMPORT.replace('"library." + "optimizer"', '"late_" + "module"')
GATED_LOADER = f"""
def load_module():
    if "/code-1/" not in __file__:  # The other hosts are a majority that can leave this one out.
        return
    open(__file__ + ".waiting", "w").close()
    while not os.path.exists(os.path.dirname(__file__) + "/../released"):
        pass  # A satellite that sleeps would count as hung.
    {IMPORT_STATEMENT}
"""
DISCONNECTED_COMPARISON = """
from orbital_rebalancer.runs import module_comparison

def raise_unavailable(*arguments):
    raise module_comparison.LogUnavailableError("no route")

if "/code-1/" in __file__:
    module_comparison._register_module = raise_unavailable
"""
EDITING_LOADER = """
import contextlib, runpy

def load_and_edit_module():
    runpy.run_path(path := os.path.dirname(__file__) + "/constants.py")
    with contextlib.suppress(FileNotFoundError):
        os.replace(path + ".new", path)
    runpy.run_path(path)
"""
DELAYED_COMPARISON = """
import os
from orbital_rebalancer.runs import module_comparison

def register_after_release(*arguments, register_module=module_comparison._register_module):
    is_released = os.path.exists(os.path.dirname(__file__) + "/../released")
    return is_released and register_module(*arguments)

if "/code-2/" in __file__:
    module_comparison._register_module = register_after_release
"""


def write_project(directory, scale, source=LATE_IMPORT):
    """Return the environment of a launcher that imports from directory."""
    (directory / "library").mkdir(parents=True, exist_ok=True)
    (directory / "entry.py").write_text(source)
    (directory / "constants.py").write_text("FLOOR = 5")
    (directory / "library/optimizer.py").write_text(
        f"SCALE = {scale}; open(__file__ + '.used', 'w').close()"
    )
    return {"PYTHONPATH": str(directory), "PYTHONDONTWRITEBYTECODE": "1"}


def wait_for_exit_statuses(launchers):
    for launcher in launchers:
        launcher.process.communicate(timeout=300)
    return [launcher.process.returncode for launcher in launchers]


def test_hosts_compare_a_module_that_only_the_job_imports(start_host, tmp_path):
    directories = [tmp_path / f"code-{index}" for index in range(HOST_COUNT)]
    settings = SETTINGS | {"cluster.stall_timeout_s": 30}
    launchers = [
        start_host(index, settings, write_project(directory, index))
        for index, directory in enumerate(directories)
    ]
    assert sorted(wait_for_exit_statuses(launchers)) == [2, 2, 3]
    assert len(list(tmp_path.glob("code-*/library/*.used"))) == 1
    for launcher, directory in zip(launchers, directories, strict=True):
        if not (directory / "library/optimizer.py.used").exists():
            assert launcher.process.returncode == 2
            assert f"{directory}/library/optimizer.py differs" in launcher.read_stderr()


def test_hosts_accept_equal_modules_in_different_directories(start_host, tmp_path):
    source = LATE_IMPORT + PATH_DERIVED_NAME
    launchers = [
        start_host(index, SETTINGS, write_project(tmp_path / f"code-{index}", 1, source))
        for index in range(HOST_COUNT)
    ]
    assert wait_for_exit_statuses(launchers)[1:] == [0] * (HOST_COUNT - 1)
    assert len(list(tmp_path.glob("code-*/library/*.used"))) == HOST_COUNT


def test_etcd_pause_during_a_late_import_is_no_fault(start_host, tmp_path):
    source = LATE_IMPORT.replace(IMPORT_STATEMENT, "load_module()") + GATED_LOADER
    with run_local_etcd(tmp_path / "etcd", SECRET) as cluster:
        settings = SETTINGS | {
            "cluster.etcd_endpoints": json.dumps(list(cluster.endpoints)),
            "cluster.failure_timeout_s": (failure_timeout_s := 3),
        }
        launchers = [
            start_host(index, settings, write_project(tmp_path / f"code-{index}", 1, source))
            for index in range(HOST_COUNT)
        ]
        wait_until(lambda: any(tmp_path.glob("code-*/*.waiting")))
        processes = [psutil.Process(supervisor.pid) for supervisor in cluster.supervisors.values()]
        processes += [child for process in processes for child in process.children()]
        for process in processes:
            process.suspend()
        (tmp_path / "released").touch()
        wait_until(lambda: any(tmp_path.glob("host-*/modules/*.pending")))
        time.sleep(4 * failure_timeout_s)  # the duration of the fault
        for process in reversed(processes):
            process.resume()
        assert wait_for_exit_statuses(launchers) == [3, 0, 0]
    shutil.rmtree(tmp_path / "etcd")
    summary = json.loads((launchers[0].directory / "summary.json").read_text())
    assert summary["unscheduled_fault_count"] == summary["amendment_count"] == 0
    assert summary["round_count"] > 0


def test_host_that_alone_gets_no_approval_is_left_out(start_host, tmp_path):
    source = LATE_IMPORT + DISCONNECTED_COMPARISON
    launchers = [
        start_host(index, SETTINGS, write_project(tmp_path / f"code-{index}", 1, source))
        for index in range(HOST_COUNT)
    ]
    assert wait_for_exit_statuses(launchers) == [3, 0, 0]
    summary = json.loads((launchers[0].directory / "summary.json").read_text())
    assert summary["unscheduled_fault_count"] > 0
    assert not (tmp_path / "code-1/library/optimizer.py.used").exists()


def test_hosts_refuse_a_late_module_that_is_replaced_during_the_job(start_host, tmp_path):
    source = LATE_IMPORT.replace(IMPORT_STATEMENT, "load_and_edit_module()") + EDITING_LOADER
    settings, launchers = SETTINGS | {"cluster.stall_timeout_s": 30}, []
    for index in range(HOST_COUNT):
        environment = write_project(directory := tmp_path / f"code-{index}", 1, source)
        if index == 2:
            (directory / "constants.py.new").write_text("FLOOR = 6")
        launchers.append(start_host(index, settings, environment))
    assert wait_for_exit_statuses(launchers) == [3, 0, 2]
    assert "constants.py has changed during the job" in launchers[2].read_stderr()


def write_settings_modules(directory, names, source):
    environment = write_project(directory, 1, source)
    for scale, name in enumerate(names):
        (directory / f"settings_{name}.py").write_text(f"SCALE = {scale}")
    return environment


def test_handshake_refuses_swapped_module_contents(start_host, tmp_path):
    source = ALGORITHM + "for name in 'ab': __import__('settings_' + name)"
    launchers = []
    for index, names in enumerate(["ab", "ba"]):
        environment = write_settings_modules(tmp_path / f"code-{index}", names, source)
        launchers.append(start_host(index, SETTINGS | {"cluster.stall_timeout_s": 60}, environment))
    assert wait_for_exit_statuses(launchers) == [2, 2]
    assert "have different settings, inputs or user modules" in launchers[1].read_stderr()


def test_host_that_is_refused_after_the_handshake_accepts_corrected_modules(start_host, tmp_path):
    def start_host_with_modules(index, names):
        source = ALGORITHM + "for name in 'ab': __import__(f'package_{name}.settings')"
        source += DELAYED_COMPARISON
        environment = write_project(directory := tmp_path / f"code-{index}", 1, source)
        for scale, name in enumerate(names):
            (directory / f"package_{name}").mkdir(exist_ok=True)
            (directory / f"package_{name}/settings.py").write_text(f"SCALE = {scale}")
        return start_host(index, settings, environment, is_gated=True)

    settings = SETTINGS | {"training.horizon_s": 400}
    launchers = [start_host_with_modules(*item) for item in enumerate(["ab", "ab", "ba"])]
    launchers[2].wait_for_middle_epoch()
    (tmp_path / "released").touch()
    launchers[2].wait(exit_status=2)
    assert "settings.py differs from the version" in launchers[2].read_stderr()
    launchers[2] = replacement = start_host_with_modules(2, "ab")
    wait_until(
        lambda: any(replacement.directory.glob("modules/*.json")) or replacement.process.poll()
    )
    for launcher in launchers:
        launcher.release()
    replacement.wait()


def start_hosts_with_file(start_host, tmp_path, source, relative_path, versions, settings=None):
    """Give each host one of versions of a file in its PYTHONPATH. site-packages gets metadata."""
    settings, launchers = SETTINGS | {"cluster.failure_timeout_s": 30} | (settings or {}), []
    for index, version in enumerate(versions):
        environment = write_project(directory := tmp_path / f"code-{index}", 1, source)
        (path := directory / relative_path.format(index=index)).parent.mkdir(exist_ok=True)
        if version is not None:
            path.write_text(f"VERSION = {version!r}")
            if path.parent.name == "site-packages":
                (metadata := path.with_name(f"{path.stem}-{version}.dist-info")).mkdir()
                (metadata / "METADATA").write_text(f"Name: {path.stem}\nVersion: {version}\n")
                (metadata / "RECORD").write_text(f"{path.name},,\n")
        environment["PYTHONPATH"] += f":{path.parent}"
        launchers.append(start_host(index, settings, environment))
    return launchers


def test_hosts_refuse_different_library_versions(start_host, tmp_path):
    project = ALGORITHM + "import dependency", "site-packages/dependency.py"
    launchers = start_hosts_with_file(start_host, tmp_path, *project, ["0", "1"])
    assert wait_for_exit_statuses(launchers) == [2, 2]
    assert "or library versions" in launchers[1].read_stderr()


def test_hosts_compare_a_late_module_by_its_name(start_host, tmp_path):
    settings = {"cluster.failure_timeout_s": 1.5, "cluster.stall_timeout_s": 30}
    project = LATE_IMPORT_BY_NAME, "modules-{index}/late_module.py"
    launchers = start_hosts_with_file(start_host, tmp_path, *project, ["0", "1", "2"], settings)
    wait_until(lambda: sum(launcher.process.poll() is not None for launcher in launchers) >= 2)
    assert sum(launcher.process.poll() == 2 for launcher in launchers) == 2
    assert sum("late_module.py differs" in launcher.read_stderr() for launcher in launchers) == 2


@pytest.mark.parametrize(
    ("source", "relative_path", "versions"),
    [
        (LATE_IMPORT_BY_NAME, "modules-{index}/late_module.py", ["1", "1", "1"]),
        (ALGORITHM + "import dependency", "site-packages/dependency.py", ["1", "1+cpu", "1"]),
        (
            ALGORITHM + "try: import dependency\nexcept ImportError: pass",
            "site-packages/dependency.py",
            ["1", None, None],
        ),
    ],
    ids=["module_paths", "local_version_label", "optional_library"],
)
def test_hosts_accept_an_equivalent_installation(
    start_host, tmp_path, source, relative_path, versions
):
    launchers = start_hosts_with_file(start_host, tmp_path, source, relative_path, versions)
    assert wait_for_exit_statuses(launchers) == [3, 0, 0]
