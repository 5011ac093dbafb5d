"""The rule that releases a stage, on accuracy curves of known shape."""

import numpy as np
import pytest

from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.training.stage_release import StageProgress

CLASS_COUNTS = np.full(10, 60)
MAX_ROUND_COUNT = 2000


def find_release_round(ceiling, target, time_ratio=2.4, interval=1, class_counts=CLASS_COUNTS):
    """Return the round of the release, or None if the curve reaches target first."""
    progress = StageProgress(Stage.TIED)
    for number in range(1, MAX_ROUND_COUNT):
        progress = progress.add_rounds(class_counts, range(number, number + 1), time_ratio)
        accuracy = ceiling - (ceiling - 0.1) * np.exp(-progress.training / 5)
        if number % interval == 0:
            if accuracy >= target:
                return None
            progress = progress.add_accuracy(accuracy, number)
        if progress.is_exhausted(target):
            return number
    pytest.fail("the stage neither reached the target nor was released")


@pytest.mark.parametrize("interval", [1, 7, 100])
def test_stage_is_kept_only_if_its_ceiling_is_above_the_target(interval):
    assert find_release_round(0.93, 0.9, interval=interval) is None
    assert find_release_round(0.8, 0.9, interval=interval) <= max(30, interval)


def test_stage_is_released_sooner_the_further_its_ceiling_is_from_the_target():
    rounds = [find_release_round(ceiling, 0.9) for ceiling in (0.8, 0.87, 0.89, 0.899)]
    assert rounds == sorted(set(rounds))


def test_stage_that_saves_less_time_is_released_sooner():
    rounds = [find_release_round(0.88, 0.9, ratio) for ratio in (1.05, 1.5, 2.4, 6)]
    assert rounds[0] == 1
    assert rounds == sorted(set(rounds))


def test_small_rounds_count_by_their_samples():
    usual, small = (find_release_round(0.8, 0.9, class_counts=np.full(10, n)) for n in (60, 6))
    assert small > 5 * usual


@pytest.mark.parametrize("accuracy", [0.1, 0.899, 0.95])
def test_constant_accuracy_releases_each_stage_after_its_own_training(accuracy):
    """Above the target, the job goes on only for training.target_class_recall."""
    progress, rounds = StageProgress(Stage.TIED), []
    noise = np.random.default_rng(0).normal(0, 0.003, MAX_ROUND_COUNT)
    for number in range(1, MAX_ROUND_COUNT):
        progress = progress.add_rounds(CLASS_COUNTS, range(number, number + 1), 2.4)
        progress = progress.add_accuracy(accuracy + noise[number], number)
        if progress.is_exhausted(0.9):
            progress = progress.start_stage(Stage.WHOLE if rounds else Stage.DERIVATIVES)
            rounds.append(number)
    first, second = rounds
    assert 20 < first < second - 20
