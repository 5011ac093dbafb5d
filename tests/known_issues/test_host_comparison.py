"""Open bugs in comparing the user's code and files between hosts."""

import pytest
from cluster.test_module_comparison import (
    IMPORT_STATEMENT,
    start_hosts_with_file,
    wait_for_exit_statuses,
)
from known_issues.support import guard_setup, mark_known_issue
from runs.test_indirect_imports import ALGORITHM, LATE_IMPORT

RUN_PATH = '__import__("runpy").run_path(os.environ["PYTHONPATH"].split(":")[1] + "/late.py")'
PROJECTS = {
    "data_file": (ALGORITHM + "open(__file__ + '.txt').read()", "entry.py.txt"),
    "late_library_version": (
        LATE_IMPORT.replace(IMPORT_STATEMENT, "import dependency"),
        "site-packages/dependency.py",
    ),
    "late_file_paths": (LATE_IMPORT.replace(IMPORT_STATEMENT, RUN_PATH), "modules-{index}/late.py"),
}
"""The source of entry.py, and the relative path of the file that differs between hosts."""


@mark_known_issue("hosts cannot tell whether the file belongs to the job or to one machine")
@pytest.mark.parametrize("kind", PROJECTS)
def test_hosts_refuse_a_different_file(start_host, tmp_path, kind):
    with guard_setup():
        launchers = start_hosts_with_file(start_host, tmp_path, *PROJECTS[kind], ["0", "1", "2"])
        exit_statuses = wait_for_exit_statuses(launchers)
        assert 2 in exit_statuses or exit_statuses == [3, 0, 0], exit_statuses
    assert 2 in exit_statuses
