"""A factor that cannot be inverted is divergence."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from support.rounds import Fleet

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe


@pytest.mark.parametrize("algorithm", ["local_muon", "local_kfac"])
def test_singular_factor_is_divergence(monkeypatch, algorithm):
    fleet, recipe = Fleet(), build_recipe(algorithm, TrainingSettings())
    monkeypatch.setattr(np.linalg, "inv", mock.Mock(side_effect=np.linalg.LinAlgError))
    with pytest.raises(DivergenceError, match="local training diverged"):
        fleet.run_round(replace(recipe, has_recovery=False))
    assert fleet.run_round(replace(recipe, has_recovery=True)).is_recovery
