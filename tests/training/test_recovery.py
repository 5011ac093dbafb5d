"""Recovery on scripted losses. The parameters are the number of the round that produced them."""

import math

import numpy as np
import pytest

from orbital_rebalancer.training.codecs.tally import Tally
from orbital_rebalancer.training.recovery import (
    MIN_BACKOFF,
    MIN_FINITE_BACKOFF,
    get_backoff,
    supervise_round,
)
from orbital_rebalancer.training.server_state import build_scalars

ALL_CLASSES = np.full(10, 20)
CHANCE_LOSS = math.log(10)


def run_rounds(losses, class_counts=None):
    """Return the last state and the numbers of the rounds that were recoveries."""
    state, recoveries = build_scalars(parameters=0), []
    for number, loss in enumerate(losses, 1):
        counts = ALL_CLASSES if class_counts is None else class_counts[number - 1]
        tally = Tally(counts, counts.sum() * math.log(np.count_nonzero(counts)))
        stepped = build_scalars(parameters=number, round_count=number, momentum=1)
        state, is_recovery = supervise_round(state, stepped, loss, tally)
        recoveries += [number] * is_recovery
    return state, recoveries


@pytest.mark.parametrize(
    "losses", [[math.inf], [30], [3.0, 3.2, 3.1], [CHANCE_LOSS] * 20], ids=lambda item: item[0]
)
def test_divergence_returns_to_the_last_healthy_model(losses):
    state, recoveries = run_rounds([2.3, 1.5, 1.0, *losses])
    assert recoveries == [3 + len(losses)]
    assert state["parameters"] == 2  # Round 3 measured the loss of round 2's parameters.
    assert "momentum" not in state
    assert get_backoff(state) == 0.5


def test_new_classes_may_raise_the_loss():
    cohorts = [np.roll([50, 50, 0, 0, 0, 0, 0, 0, 0, 0], 2 * index) for index in range(40)]
    losses = [0.7, 0.5, 0.2, 0.1, 0.1, 0.1] + [25, 18, 12, 6, 3, 0.3] * 39
    assert run_rounds(losses, np.repeat(cohorts, 6, axis=0))[1] == []


@pytest.mark.parametrize(
    ("losses", "recoveries"),
    [([0.5] + [60] * 25, [21]), ([0.5] + [0.7] * 25, [21]), ([0.7] * 60, [])],
)
def test_divergence_is_detected_while_every_round_has_new_classes(losses, recoveries):
    cohorts = [np.roll([50, 50, 0, 0, 0, 0, 0, 0, 0, 0], 2 * index) for index in range(60)]
    assert run_rounds(losses, cohorts)[1] == recoveries


def test_slow_start_and_noisy_small_rounds_are_no_divergence():
    assert run_rounds(np.linspace(2.31, 2.29, 300))[1] == []
    losses = np.random.default_rng(0).exponential(1.2, 3000)
    assert losses.max() > 4 * CHANCE_LOSS
    assert run_rounds(losses, np.ones((3000, 10), int))[1] == []


def test_backoff_is_bounded():
    assert get_backoff(run_rounds([math.inf] * 500)[0]) == MIN_BACKOFF
    state, recoveries = run_rounds([2.3] + [30] * 500)
    assert (get_backoff(state), len(recoveries)) == (MIN_FINITE_BACKOFF, 4)


def test_healthy_rounds_undo_the_backoff_later_after_each_relapse():
    relapse = [30] + [1.0] * 4
    assert get_backoff(run_rounds([2.3, *relapse])[0]) == 1
    assert get_backoff(run_rounds([2.3, *relapse, *relapse])[0]) == 0.5
    assert get_backoff(run_rounds([2.3, *relapse, *relapse, 1, 1, 1, 1])[0]) == 1
