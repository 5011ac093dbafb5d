from collections import Counter

import pytest

from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.simulation.world_simulator import FIRST_WORLD_SEED

pytestmark = pytest.mark.simulated


def test_world_seeds_pass_and_cover_every_kind():
    coverage = Counter()
    for seed in range(FIRST_WORLD_SEED, FIRST_WORLD_SEED + 6):
        result = run_seed(seed)
        assert result.failures == []
        coverage.update(result.coverage)
    kinds = "slow_link", "slow_processor", "low_income", "bit_flip", "bursts"
    assert all(coverage[f"fault.{kind}"] for kind in kinds)
