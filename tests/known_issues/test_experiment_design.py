"""Open bugs in what a comparison varies and holds fixed."""

import numpy as np
from support.known_issues import guard_setup, mark_known_issue
from support.scheduling_worlds import build_table_world, connect_pairs, run_epochs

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


@mark_known_issue("a satellite's quota of samples is scaled by its speed over the median")
def test_slow_satellite_trains_the_fixed_sample_count(tmp_path):
    (path := tmp_path / "overrides.csv").write_text("satellite,tiles_per_s\nsat0,5\n")
    overrides = {"constellation.overrides": str(path), "training.tiles_per_s": 100}
    overrides |= {"planner.policy": "none", "training.algorithm": "fedavgm"}
    overrides |= {"training.samples_per_round": 32, "training.min_participation": 1.0}
    with guard_setup():
        scenario, world = build_table_world(3, connect_pairs([(3, 0), (3, 1), (3, 2)]), overrides)
        [schedule], _ = run_epochs(scenario, world, np.full((3, 2), 500), 1)
        sample_totals = schedule.sample_counts.sum(axis=1).tolist()
        assert sample_totals[1:] == [32, 32]
    assert sample_totals[0] == 32
