"""Open bugs that simulator seeds show."""

import pytest
from known_issues.support import mark_known_issue

from orbital_rebalancer.simulation.results import run_seed


@mark_known_issue("recovery takes over 60 epochs")
@pytest.mark.parametrize("seed", [7400101, 7400947])
def test_job_recovers_within_60_epochs(seed):
    assert run_seed(seed).failures == []


@mark_known_issue("63 tiles are still missing at the simulator's recovery bound")
def test_ground_restores_lost_tiles_within_the_recovery_bound():
    assert run_seed(401025).failures == []
