"""Open bug: hosts do not compare a data file that input_files omits."""

from cluster.test_module_comparison import start_hosts_with_file, wait_for_exit_statuses
from known_issues.support import guard_setup, mark_known_issue
from runs.test_indirect_imports import ALGORITHM


@mark_known_issue("hosts cannot tell whether the file belongs to the job or to one machine")
def test_hosts_refuse_a_different_undeclared_file(start_host, tmp_path):
    project = ALGORITHM + "open(__file__ + '.txt').read()", "entry.py.txt"
    with guard_setup():
        launchers = start_hosts_with_file(start_host, tmp_path, *project, ["0", "1", "2"])
        exit_statuses = wait_for_exit_statuses(launchers)
        assert 2 in exit_statuses or exit_statuses == [3, 0, 0], exit_statuses
    assert 2 in exit_statuses
