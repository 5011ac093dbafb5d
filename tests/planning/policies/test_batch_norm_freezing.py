"""full-first freezes BatchNorm's statistics unless its move has balanced the classes."""

import numpy as np
import pytest
from support.scheduling_worlds import build_table_world, connect_pairs, run_epochs


@pytest.mark.parametrize("has_crosslink", [False, True])
def test_statistics_are_frozen_after_an_incomplete_move(has_crosslink):
    pytest.importorskip("torch")
    contacts = connect_pairs([(2, 0), (2, 1)] + [(0, 1)] * has_crosslink)
    overrides = {"planner.policy": "full-first", "training.horizon_s": 400, "data.skew": "shards"}
    overrides |= {"training.model": "conv_net_bn", "training.algorithm": "auto"}
    scenario, world = build_table_world(2, contacts, overrides)
    schedules, _ = run_epochs(scenario, world, 100 * np.eye(2, dtype=int), 40)
    recipes = [schedule.recipe for schedule in schedules if schedule.recipe]
    assert {recipe.freezes_statistics for recipe in recipes} == {not has_crosslink}
