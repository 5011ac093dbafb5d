"""Hosts compare the user's code, files and libraries before the job executes them."""

import json
import shutil

import pytest
from support.commands import wait_until
from support.host_projects import (
    SETTINGS,
    start_hosts_with_file,
    wait_for_exit_statuses,
    write_project,
)
from support.launchers import HOST_COUNT
from support.user_projects import ALGORITHM, LATE_IMPORT, UNTRIED_IMPORT

PATH_DERIVED_NAME = """
import importlib.util, sys
path = __file__.replace("entry.py", "constants.py")
spec = importlib.util.spec_from_file_location("constants_" + path.encode().hex(), path)
sys.modules[spec.name] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules[spec.name])
"""
IMPORT_STATEMENT = 'importlib.import_module("library." + "optimizer")'
LATE_IMPORT_BY_NAME = LATE_IMPORT.replace('"library." + "optimizer"', '"late_" + "module"')
RUN_PATH = '__import__("runpy").run_path(os.environ["PYTHONPATH"].split(":")[1] + "/late.py")'


def test_hosts_refuse_different_modules_that_only_a_fork_imports(start_host, tmp_path):
    launchers = [
        start_host(index, SETTINGS, write_project(tmp_path / f"code-{index}", index))
        for index in range(2)
    ]
    assert wait_for_exit_statuses(launchers) == [2, 2]
    assert "have different settings, inputs or user modules" in launchers[1].read_stderr()
    assert not any(tmp_path.glob("host-*/progress.json"))


def test_refused_host_accepts_corrected_modules(start_host, tmp_path):
    environments = [
        write_project(tmp_path / f"code-{index}", scale) for index, scale in enumerate([1, 2, 1])
    ]
    launchers = [start_host(index, SETTINGS, environments[index]) for index in range(2)]
    assert wait_for_exit_statuses(launchers) == [2, 2]
    shutil.copy(tmp_path / "code-0/library/optimizer.py", tmp_path / "code-1/library")
    launchers = [start_host(index, SETTINGS, environments[index]) for index in range(HOST_COUNT)]
    assert wait_for_exit_statuses(launchers) == [3, 0, 0]


def test_no_host_executes_a_module_that_the_hosts_have_not_compared(start_host, tmp_path):
    launchers = [
        start_host(
            index, SETTINGS, write_project(tmp_path / f"code-{index}", index, UNTRIED_IMPORT)
        )
        for index in range(HOST_COUNT)
    ]
    wait_until(lambda: sum(launcher.process.poll() == 2 for launcher in launchers) >= 2)
    assert not any(tmp_path.glob("code-*/library/*.used"))
    assert sum("List it in input_files" in launcher.read_stderr() for launcher in launchers) >= 2


def test_hosts_execute_a_declared_module(start_host, tmp_path):
    launchers = []
    for index in range(HOST_COUNT):
        environment = write_project(directory := tmp_path / f"code-{index}", 1, UNTRIED_IMPORT)
        settings = SETTINGS | {"input_files": json.dumps([str(directory / "library/optimizer.py")])}
        launchers.append(start_host(index, settings, environment))
    assert wait_for_exit_statuses(launchers) == [3, 0, 0]
    assert len(list(tmp_path.glob("code-*/library/*.used"))) == HOST_COUNT


def test_hosts_accept_equal_modules_in_different_directories(start_host, tmp_path):
    source = LATE_IMPORT + PATH_DERIVED_NAME
    launchers = [
        start_host(index, SETTINGS, write_project(tmp_path / f"code-{index}", 1, source))
        for index in range(HOST_COUNT)
    ]
    assert wait_for_exit_statuses(launchers)[1:] == [0] * (HOST_COUNT - 1)
    assert len(list(tmp_path.glob("code-*/library/*.used"))) == HOST_COUNT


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


def test_handshake_refuses_modules_that_are_swapped_between_packages(start_host, tmp_path):
    source, launchers = ALGORITHM + "for name in 'ab': __import__(f'package_{name}.settings')", []
    for index, names in enumerate(["ab", "ba"]):
        environment = write_project(directory := tmp_path / f"code-{index}", 1, source)
        for scale, name in enumerate(names):
            (directory / f"package_{name}").mkdir()
            (directory / f"package_{name}/settings.py").write_text(f"SCALE = {scale}")
        launchers.append(start_host(index, SETTINGS, environment))
    assert wait_for_exit_statuses(launchers) == [2, 2]
    assert not any(tmp_path.glob("host-*/progress.json"))


def test_hosts_refuse_different_declared_files(start_host, tmp_path):
    launchers = []
    for index in range(2):
        environment = write_project(directory := tmp_path / f"code-{index}", 1)
        (path := directory / "settings.json").write_text(str(index))
        settings = SETTINGS | {"input_files": json.dumps([str(path)])}
        launchers.append(start_host(index, settings, environment))
    assert wait_for_exit_statuses(launchers) == [2, 2]
    assert "have different settings, inputs or user modules" in launchers[1].read_stderr()


@pytest.mark.parametrize(
    "source",
    [
        ALGORITHM + "import dependency",
        ALGORITHM + "try: __import__('depend' + 'ency')\nexcept ImportError: pass",
        UNTRIED_IMPORT.replace(IMPORT_STATEMENT, "import dependency"),
    ],
    ids=["statement", "computed_name", "in_function"],
)
def test_hosts_refuse_different_library_versions(start_host, tmp_path, source):
    launchers = start_hosts_with_file(
        start_host, tmp_path, source, "site-packages/dependency.py", ["0", "1"]
    )
    wait_until(lambda: any(tmp_path.glob("host-*/progress.json")) or launchers[1].process.poll())
    assert not any(tmp_path.glob("host-*/progress.json"))
    assert wait_for_exit_statuses(launchers) == [2, 2]
    assert "different library versions (dependency 1 and 0)" in launchers[1].read_stderr()


@pytest.mark.parametrize(
    ("source", "relative_path"),
    [
        (LATE_IMPORT_BY_NAME, "modules-{index}/late_module.py"),
        (LATE_IMPORT.replace(IMPORT_STATEMENT, RUN_PATH), "modules-{index}/late.py"),
    ],
    ids=["by_name", "by_path"],
)
def test_hosts_compare_a_module_whose_paths_differ(start_host, tmp_path, source, relative_path):
    launchers = start_hosts_with_file(start_host, tmp_path, source, relative_path, ["0", "1"])
    wait_until(lambda: any(tmp_path.glob("host-*/progress.json")) or launchers[1].process.poll())
    assert not any(tmp_path.glob("host-*/progress.json"))
    assert wait_for_exit_statuses(launchers) == [2, 2]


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


def test_hosts_do_not_compare_a_file_that_input_files_omits(start_host, tmp_path):
    """A documented limit: such a file may belong to one machine, as a cache does."""
    project = ALGORITHM + "open(__file__ + '.txt').read()", "entry.py.txt"
    launchers = start_hosts_with_file(start_host, tmp_path, *project, ["0", "1", "2"])
    assert wait_for_exit_statuses(launchers) == [3, 0, 0]
