from known_issues.support import mark_known_issue

from orbital_rebalancer.simulation.results import run_seed


@mark_known_issue("four forks and checkpoints that are 43 s apart need 67 epochs")
def test_job_with_slow_downlinks_ends_within_60_epochs_of_its_last_fault():
    assert run_seed(7000107).failures == []
