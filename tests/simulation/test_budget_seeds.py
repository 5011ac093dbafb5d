from collections import Counter

import pytest

from orbital_rebalancer.protocol.orbit.budget_ledger import BudgetLedger
from orbital_rebalancer.protocol.orbit.orbit_leader import OrbitLeader
from orbital_rebalancer.simulation.budget_simulator import FIRST_BUDGET_SEED
from orbital_rebalancer.simulation.orbit_jobs import BUDGET_OVERRIDES
from orbital_rebalancer.simulation.results import run_seed

SEEDS = range(FIRST_BUDGET_SEED, FIRST_BUDGET_SEED + 8 * len(BUDGET_OVERRIDES))
EXPECTED_COVERAGE = {
    *(f"fault.{kind}" for kind in ("role_kill", "coordinator_kill", "relay_rollback", "extension")),
    *(f"seeds.{feature}" for feature in ("finish_infeasible", "finish_reached", "lost_round")),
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


@pytest.mark.parametrize(
    ("owner", "name", "replacement", "expected"),
    [
        (BudgetLedger, "reserved_wh", 0.0, "exceeds counted_wh"),
        (OrbitLeader, "_charge_lost_plans", lambda *args, **kwargs: None, "exceeds counted_wh"),
    ],
)
def test_uncounted_energy_fails_a_seed(monkeypatch, owner, name, replacement, expected):
    monkeypatch.setattr(owner, name, replacement)
    assert any(expected in (run_seed(seed).error or "") for seed in SEEDS)
