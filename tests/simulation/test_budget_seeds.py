from collections import Counter

import pytest

from orbital_rebalancer.protocol.orbit.time_service import TimeService
from orbital_rebalancer.simulation.budget_simulator import FIRST_BUDGET_SEED
from orbital_rebalancer.simulation.orbit_jobs import BUDGET_OVERRIDES
from orbital_rebalancer.simulation.results import run_seed

pytestmark = pytest.mark.simulated

SEEDS = range(FIRST_BUDGET_SEED, FIRST_BUDGET_SEED + 8 * len(BUDGET_OVERRIDES))
EXPECTED_COVERAGE = {
    *(f"fault.{kind}" for kind in ("role_kill", "coordinator_kill", "relay_rollback", "extension")),
    *(
        f"seeds.{feature}"
        for feature in ("finish_infeasible", "finish_reached", "lost_round", "fork")
    ),
}


def test_budget_seeds_pass_and_cover_their_faults():
    coverage = Counter()
    for index, seed in enumerate(SEEDS):
        result = run_seed(seed)
        assert result.failures == [], f"seed {seed}"
        coverage += result.coverage
        if coverage.keys() >= EXPECTED_COVERAGE and index + 1 >= 2 * len(BUDGET_OVERRIDES):
            break
    assert EXPECTED_COVERAGE - coverage.keys() == set()


def test_hop_without_a_charge_fails_a_seed(monkeypatch):
    monkeypatch.setattr(TimeService, "_list_hop_loads", lambda *_: [])
    assert "exceeds meter.charged_wh" in run_seed(FIRST_BUDGET_SEED).error
