"""Open bugs in comparing the user's code and files between hosts."""

import pytest
from cluster.test_module_comparison import SETTINGS, wait_for_exit_statuses, write_project
from cluster_support import HOST_COUNT
from known_issues.support import guard_setup, mark_known_issue
from runs.test_indirect_imports import ALGORITHM, LATE_IMPORT

PROJECTS = {
    "data_file": (ALGORITHM + "open(__file__ + '.txt').read()", "entry.py.txt"),
    "library_version": (
        ALGORITHM + "import dependency",
        "site-packages/dependency.py",
    ),
    "late_module_paths": (
        LATE_IMPORT.replace('"library." + "optimizer"', '"late_" + "module"'),
        "modules-{index}/late_module.py",
    ),
}
"""The source of entry.py, and the relative path of the file that differs between hosts."""


@mark_known_issue("hosts compare only the user's modules, by path, at their first execution")
@pytest.mark.parametrize("kind", PROJECTS)
def test_hosts_refuse_a_different_file(start_host, tmp_path, kind):
    source, relative_path = PROJECTS[kind]
    settings, launchers = SETTINGS | {"cluster.failure_timeout_s": 30}, []
    with guard_setup():
        for index in range(HOST_COUNT):
            environment = write_project(directory := tmp_path / f"code-{index}", 1, source)
            (path := directory / relative_path.format(index=index)).parent.mkdir(exist_ok=True)
            path.write_text(f"SCALE = {index}")
            if kind == "library_version":
                (metadata := path.with_name(f"dependency-{index}.dist-info")).mkdir()
                (metadata / "METADATA").write_text(f"Name: dependency\nVersion: {index}\n")
                (metadata / "RECORD").write_text("dependency.py,,\n")
            environment["PYTHONPATH"] += f":{path.parent}"
            launchers.append(start_host(index, settings, environment))
        exit_statuses = wait_for_exit_statuses(launchers)
        assert 2 in exit_statuses or exit_statuses == [3, 0, 0], exit_statuses
    assert 2 in exit_statuses
