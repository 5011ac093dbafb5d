from collections import Counter

import pytest

from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.simulation.storage_faults import FIRST_STORAGE_SEED, STORAGE_FAULT_RATES

pytestmark = pytest.mark.simulated


def test_seeds_with_read_outages_bad_sectors_and_truncated_journals_pass():
    results = [run_seed(FIRST_STORAGE_SEED + index) for index in range(18)]
    assert {result.seed: result.failures for result in results if result.failures} == {}
    coverage = sum((result.coverage for result in results), Counter())
    assert coverage.keys() >= {f"fault.{kind}" for kind in STORAGE_FAULT_RATES}
