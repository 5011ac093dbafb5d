"""A deep model behind a slow uplink has more candidate algorithms on the ground than in orbit."""

import pytest

from orbital_rebalancer.planning.search.actions import Action, Decision
from orbital_rebalancer.simulation.jobs import build_custom_job

OVERRIDES = {
    "data.tile_size": 16,
    "ground.uplink_rate_bps": 1e6,
    "planner.policy": "planned",
    "training.aggregator": "auto",
    "training.algorithm": "auto",
    "training.model": "conv_net",
}


@pytest.mark.parametrize(("index", "algorithm"), list(enumerate(["shampoo", "kfac", "local_muon"])))
def test_an_option_index_names_one_algorithm_for_both_aggregators(index, algorithm):
    planner = build_custom_job(OVERRIDES).planner
    snapshot, strategy = planner.build_initial_snapshot(), planner.strategy
    state = planner.restore_state(snapshot)
    state.decision = Decision(Action(option_index=index))
    search = strategy.build_search(snapshot, state, 0.0)
    for is_in_orbit in False, True:
        assert strategy.get_option(Action(is_in_orbit, index)).recipe.algorithm == algorithm
    orbit_actions = [action for action in search.ideal_actions if action.is_in_orbit]
    assert "kfac" not in {strategy.get_option(action).recipe.algorithm for action in orbit_actions}
