"""Open bugs in what a comparison varies and holds fixed."""

import numpy as np
from support.known_issues import guard_setup, mark_known_issue

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.experiments.seeds import apply_seed
from orbital_rebalancer.scenario.loader import load_scenario


@mark_known_issue("the phase of a Walker pattern at mission time 0 ignores the start time")
def test_seeds_vary_the_orbital_phase_of_a_walker_pattern():
    with guard_setup():
        scenarios = [apply_seed(load_scenario(), seed, vary_start_time=True) for seed in (1, 2)]
        assert len({scenario.constellation.start_time for scenario in scenarios}) == 2
        first, second = (build_world(scenario).get_subpoints([0])[0] for scenario in scenarios)
    assert not np.allclose(first, second, atol=0.1)
