"""Open bugs of runs whose log is in etcd."""

from cli_runner import wait_until
from cluster.test_log_identity import restore_host_zero
from etcd_support import SECRET
from known_issues.support import guard_setup, mark_known_issue

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError


@mark_known_issue("only the deleted copy of the log records the length of a backup's log")
def test_second_resume_of_a_restored_host_zero_alone_is_no_violation(
    start_host, start_launcher, tmp_path, monkeypatch
):
    def has_recovered():
        paths = set(directory.glob("history/host-0-*.jsonl")) - earlier_paths
        return any(b"Recovered" in path.read_bytes() for path in paths)

    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    with guard_setup():
        directory = restore_host_zero(start_host, tmp_path)[0].directory
        earlier_paths = set(directory.glob("history/*"))
        # This is the state after a resume that is killed before it creates its history file.
        (directory / "commit-log.sqlite").unlink()
        launcher = start_launcher(directory, "resume", directory)
        wait_until(has_recovered)
        launcher.process.terminate()
        launcher.wait(exit_status=130)
    try:
        assert orbital.check(directory).violations == []
    except InputError as error:
        if "Resume the run first" not in str(error):  # That refusal is also correct.
            raise
