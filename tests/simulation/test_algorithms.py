"""P1 to P4 under the simulator's faults, for every algorithm, with and without stripes."""

import pytest

from orbital_rebalancer.simulation import simulator
from orbital_rebalancer.simulation.jobs import JOB_COUNT, JOB_OVERRIDES, build_custom_job
from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS

pytestmark = pytest.mark.simulated

JOB_INDEX = 1
STRIPES = {"ground.uplink_rate_bps": 2e7, "data.tile_bytes": 2e4}


@pytest.mark.parametrize("overrides", [{}, STRIPES], ids=["direct", "stripes"])
@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_promises_hold_under_faults(monkeypatch, algorithm, overrides):
    settings = {"seed": JOB_INDEX, "training.algorithm": algorithm, "training.model": "patch_cnn"}
    job = build_custom_job(JOB_OVERRIDES[JOB_INDEX] | settings | overrides)
    monkeypatch.setattr(simulator, "build_small_job", lambda index: job)
    seed = JOB_INDEX + JOB_COUNT * (list(ALGORITHMS).index(algorithm) + 11 * bool(overrides))
    result = run_seed(seed)
    assert result.failures == []
    assert result.coverage["rounds"] > 0
