"""An open bug of the relays, which drop the second copy of a bundle."""

import pytest
from support.known_issues import mark_known_issue

from orbital_rebalancer.simulation.results import run_seed


@pytest.mark.simulated
@mark_known_issue("a relay takes a Grant that the ground sends again for a copy of the first")
def test_rescuer_that_has_lost_its_model_gets_it_again():
    assert run_seed(4_041_000).error is None
