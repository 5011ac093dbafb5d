"""The seeds without an archive, which lose tiles on both sides of their handoffs."""

from collections import Counter

import pytest

from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.simulation.custody_simulator import CUSTODY_FAULT_RATES, FIRST_CUSTODY_SEED
from orbital_rebalancer.simulation.results import run_seed

pytestmark = pytest.mark.simulated

SEEDS = range(FIRST_CUSTODY_SEED, FIRST_CUSTODY_SEED + 16)


def test_custody_seeds_pass_and_cover_every_fault():
    coverage = Counter()
    for result in map(run_seed, SEEDS):
        assert result.failures == [], f"seed {result.seed}"
        coverage += result.coverage
    assert coverage.keys() >= {
        "seeds.tile_return",
        *(f"fault.{kind}" for kind in CUSTODY_FAULT_RATES),
    }


def test_release_that_rests_on_an_unread_tile_fails_the_seed(monkeypatch):
    """The history does not show latent corruption, so only the simulator can see this bug."""
    monkeypatch.setattr(SatelliteMachine, "_verify_tiles", lambda *args: iter(()))
    seeds = range(FIRST_CUSTODY_SEED, FIRST_CUSTODY_SEED + 100)  # about one in nine shows it
    assert any("deleted the last copy" in (run_seed(seed).error or "") for seed in seeds)


@pytest.mark.parametrize(
    "seed",
    [
        5_500_005,
        pytest.param(5700419, id="aborted segment with the number of a lost one"),
        pytest.param(6700697, id="disk that returns between the debit and the report"),
        pytest.param(5044048, id="training that is deferred until after a scheduled pause"),
    ],
)
def test_regression_seed_passes(seed):
    assert run_seed(seed).failures == []
