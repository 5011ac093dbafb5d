"""Open bug: a host is refused after it has reopened the job."""

import subprocess
import sys

from known_issues.support import guard_setup, mark_known_issue


@mark_known_issue("another host's Limits can come between host 0's Continuation and its own")
def test_refused_command_appends_nothing():
    """The seed needs the product's built-in scenario, which conftest.py replaces."""
    command = [sys.executable, "-m", "orbital_rebalancer.simulation", "--seeds", "8008031"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    with guard_setup():
        assert "of 1 seeds passed" in process.stdout, process.stderr
    assert "a refused command has appended" not in process.stdout
