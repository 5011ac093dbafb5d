"""A grid's seeds sample the position of a Walker pattern in its orbits."""

import numpy as np

from orbital_rebalancer.constellation.topology import build_pattern_orbits
from orbital_rebalancer.experiments.seeds import apply_seed
from orbital_rebalancer.scenario.loader import load_scenario


def build_orbits(seed, vary_start_time=True):
    return build_pattern_orbits(apply_seed(load_scenario(), seed, vary_start_time), 0.0)


def test_each_seed_starts_the_same_pattern_at_another_time_of_its_orbit():
    fixed, starts_s = build_orbits(1, vary_start_time=False), set()
    assert np.array_equal(fixed.initial_positions_km, build_orbits(2, False).initial_positions_km)
    for seed in range(20):
        phase_deg = apply_seed(load_scenario(), seed, True).constellation.phase_deg
        starts_s.add(start_s := fixed.period_s[0] * phase_deg / 360)
        expected_km = fixed.compute_tracks(np.array([start_s]))[:, 0]
        assert np.allclose(build_orbits(seed).initial_positions_km, expected_km, atol=1e-6)
    assert np.ptp(list(starts_s)) > fixed.period_s[0] / 2
