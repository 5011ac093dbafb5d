"""The estimate of downlinking a sample and training on the ground."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import build_profile, build_table_world, connect_pairs

from orbital_rebalancer.datasets.capture import ImagingPlan
from orbital_rebalancer.prediction.ground_training import estimate_ground_training

LABEL_COUNTS = np.full((1, 10), 2000)


def estimate_time(overrides, rate_bps=1e9):
    """The satellite trains 0.1 tiles a second, whatever training.tiles_per_s says."""
    contacts = connect_pairs([(1, 0)], 0, 20_000, rate_bps)
    scenario, world = build_table_world(1, contacts, overrides)
    world = replace(world, tiles_per_s=np.array([0.1]))
    return estimate_ground_training(scenario, world, LABEL_COUNTS, build_profile(scenario))


@pytest.mark.parametrize("overrides", [{"training.tiles_per_s": 50}, {"training.flops": 1e9}])
def test_estimate_does_not_depend_on_the_processors_of_the_satellites(overrides):
    assert estimate_time(overrides) == estimate_time({"training.tiles_per_s": 0.1})


def test_downlink_waits_for_the_energy_of_its_sender():
    """Without a charge above the reserve, a net income of 20 W pays for a third of 60 W."""
    charged = {"ground.flops": 1e18, "energy.eclipse_factor": 1, "energy.initial_wh": 120}
    drained = charged | {"energy.initial_wh": 48, "energy.allowance_wh_per_orbit": 47.8}
    assert estimate_time(drained, 1e8) == pytest.approx(3 * estimate_time(charged, 1e8), rel=0.05)


def test_estimate_waits_for_the_capture_of_the_sample():
    scenario, world = build_table_world(1, connect_pairs([(1, 0)], 0, 20_000, 1e12))
    imaging = ImagingPlan([0.0, 20_000.0], [[0], [LABEL_COUNTS.sum()]])
    profile = msgspec.structs.replace(build_profile(scenario), imaging=imaging)
    stored_s = estimate_ground_training(scenario, world, LABEL_COUNTS, build_profile(scenario))
    assert estimate_ground_training(scenario, world, LABEL_COUNTS, profile) > stored_s + 300


def test_estimate_includes_the_overhead_of_the_three_versions_that_confirm_a_target():
    slow_s, fast_s = (estimate_time({"ground.round_overhead_s": time_s}) for time_s in (11, 1))
    assert slow_s - fast_s == pytest.approx(30)
