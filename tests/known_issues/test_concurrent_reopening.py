"""Open bug: a host is refused after it has reopened the job."""

from known_issues.support import mark_known_issue

from orbital_rebalancer.simulation.results import run_seed


@mark_known_issue("another host's Limits can come between host 0's Continuation and its own")
def test_refused_command_appends_nothing():
    assert not run_seed(8008031).failures
