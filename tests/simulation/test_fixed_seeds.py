"""Seeds that have shown a bug."""

import pytest

from orbital_rebalancer.simulation.results import run_seed

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("seed", [401025, 4401204, 7400101, 7400947])
def test_seed_passes(seed):
    assert run_seed(seed).failures == []
