import pytest

from orbital_rebalancer.simulation import strict_simulator
from orbital_rebalancer.simulation.orbit_jobs import ORBIT_OVERRIDES
from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.simulation.strict_simulator import FIRST_STRICT_SEED

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("index", [*range(len(ORBIT_OVERRIDES)), 19, 107])
def test_strict_seed_passes(index):
    assert run_seed(FIRST_STRICT_SEED + index).failures == []


def test_late_recovery_fails_the_seed(monkeypatch):
    monkeypatch.setattr(strict_simulator, "RECOVERY_EPOCH_COUNT", 1)
    assert "no recovery by epoch" in run_seed(FIRST_STRICT_SEED).error
