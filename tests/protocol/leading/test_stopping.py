"""The stopping rule on given accuracy curves."""

from copy import copy
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from orbital_rebalancer.protocol.leading.stopping import StoppingRule
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.protocol.state.retention import build_retained
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.loader import load_scenario

ROUNDS = np.arange(1, 3001)
FLAT = np.minimum(0.02 * ROUNDS, 0.7)


def find_stop(
    accuracies,
    overrides=(),
    moved_per_round=0,
    is_silent=False,
    min_recalls=None,
    loss_slope=0,
    standbys=(),
):
    """Return the status and round at which the rule stops, or None."""
    counts = np.stack([np.full((2, 10), 100), np.zeros((2, 10), int)])
    silent = np.array([is_silent, False])
    state = SimpleNamespace(silent=silent, ownership=Ownership.from_counts(counts[0]))
    state.retained, state.captures = build_retained([]), None
    state.restorable_counts, state.has_archive, state.suspects = counts[1], True, silent
    eligible = ~silent & ~np.isin(np.arange(2), standbys)
    schedule = SimpleNamespace(sample_counts=counts[0], eligible=eligible, standbys=standbys)
    schedule.get_recipe, schedule.ground_round, schedule.start_s = Recipe, None, 0.0
    schedule.get_trainer_counts = counts[0].copy
    plan = SimpleNamespace(schedule=schedule)
    rule = StoppingRule(load_scenario(None, overrides), state)
    for number in range(1, len(accuracies) + 1):
        state.accuracies = accuracies[:number]
        state.min_recalls = (accuracies if min_recalls is None else min_recalls)[:number]
        state.time_s, state.moved_tile_count = number, moved_per_round * number
        model = SimpleNamespace(loss=2.3 + loss_slope * number)
        commit = SimpleNamespace(
            epoch=number, model=model, silent=silent, reported=~silent, lost=(), leader=None
        )
        commit.find_complete_reports = commit.reported.copy
        state.epoch, state.version_s, commit.get_round = number, number, partial(copy, model)
        rule.add_commit(plan, commit, state)
        if stop := rule.find_stop(lambda: 0.0):
            return stop[0], number
    return None


def test_target_needs_three_consecutive_versions_within_the_horizon():
    accuracies = [0.8, 0.8, 0.79, 0.8, 0.8, 0.8]
    assert find_stop(accuracies) == ("reached", 6)
    assert find_stop(accuracies, {"training.horizon_s": 5.5}) == ("horizon", 6)


def test_flat_curve_is_a_plateau_and_at_chance_a_divergence():
    assert find_stop(FLAT) == ("plateau", 200)
    assert find_stop([0.6] * 10 + [0.1] * 500) == ("diverged", 200)
    assert find_stop(FLAT, {"training.stop_on_plateau": False}) is None


def test_standby_that_never_trains_does_not_postpone_the_plateau():
    assert find_stop(FLAT, standbys=(1,)) == ("plateau", 200)


def test_plateau_near_the_target_runs_longer():
    status, round_count = find_stop(FLAT, {"training.target_accuracy": 0.705})
    assert (status, round_count >= 2000) == ("plateau", True)


@pytest.mark.parametrize("noise", [0.0, 0.01, 0.03])
@pytest.mark.parametrize("seed", range(5))
def test_slow_noisy_improvement_is_not_stopped(noise, seed):
    accuracies = 0.3 + 0.02 * np.log2(ROUNDS)
    assert find_stop(np.random.default_rng(seed).normal(accuracies, noise)) is None


def test_flat_curve_goes_on_while_something_else_can_still_change():
    assert find_stop(FLAT, moved_per_round=1) is None
    assert find_stop(FLAT, loss_slope=-1e-4) is None
    assert find_stop(FLAT, is_silent=True) is None
    assert find_stop(FLAT, {"training.target_class_recall": 0.9}, min_recalls=ROUNDS / 5e3) is None
