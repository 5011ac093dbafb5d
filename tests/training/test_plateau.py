"""The plateau detector on a flat accuracy, while satellites come into reach."""

import numpy as np

from orbital_rebalancer.training.plateau import REACH_TIMEOUT_S, PlateauDetector, VersionResult

COUNTS = np.stack([np.full((10, 2), 100), np.zeros((10, 2), int)])


def find_plateau_round(count_eligible, round_s=1.0, rounds_per_version=1, get_classes=None):
    detector = PlateauDetector(10, 2)
    for number in range(1, 5001):
        eligible = np.arange(10) < count_eligible(number)
        samples = np.outer(eligible, get_classes(number) if get_classes else [1, 1])
        detector.add_round(COUNTS, np.zeros(10, bool), eligible, samples)
        version = VersionResult(0.7, 0.0, -0.1, 1.0, 0, number * round_s)
        if number % rounds_per_version == 0 and detector.add_version(version):
            return number
    return None


def test_no_plateau_until_half_of_the_rounds_had_most_of_the_data():
    assert find_plateau_round(lambda _: 10) == 200
    assert 2000 <= find_plateau_round(lambda number: 2 if number < 1000 else 10) <= 2200


def test_satellites_that_never_come_into_reach_are_awaited_for_a_day():
    assert find_plateau_round(lambda _: 2) is None
    assert 1000 <= find_plateau_round(lambda _: 2, round_s=REACH_TIMEOUT_S / 1000) <= 1100


def test_version_may_span_many_rounds():
    assert find_plateau_round(lambda _: 10, rounds_per_version=5) == 200
    assert find_plateau_round(lambda _: 10, rounds_per_version=100) == 2000


def find_checkpoint_plateau(get_accuracy, count_eligible=lambda _: 10):
    """Return the round of the plateau, if a version is due whenever the rounds grow by 2%."""
    detector, due_number = PlateauDetector(10, 2), 1
    for number in range(1, 5001):
        eligible = np.arange(10) < count_eligible(number)
        detector.add_round(COUNTS, np.zeros(10, bool), eligible, np.outer(eligible, [1, 1]))
        if number >= due_number:
            due_number = 1.02 * number
            if detector.add_version(VersionResult(get_accuracy(number), 0, -0.1, 1, 0, number)):
                return number
    return None


def test_windows_of_sparse_versions_are_measured_in_rounds():
    assert 200 <= find_checkpoint_plateau(lambda number: 0.7 * min(number / 80, 1)) <= 360
    assert find_checkpoint_plateau(lambda number: 0.3 + 0.01 * np.log2(number)) is None


def test_growth_of_the_reach_is_measured_in_rounds():
    assert 1000 <= find_checkpoint_plateau(lambda _: 0.7, lambda n: 7 if n < 500 else 10) <= 1150


def test_every_class_must_be_sampled_but_not_in_every_round():
    assert find_plateau_round(lambda _: 10, get_classes=lambda _: [1, 0]) is None
    assert find_plateau_round(lambda _: 10, get_classes=lambda n: [n % 2, 1 - n % 2]) == 200


def find_plateau_with_outages(is_silent, get_accuracy=lambda _: 0.7):
    """Three of ten satellites are silent, and the accuracy is low, in the rounds of is_silent."""
    detector = PlateauDetector(10, 2)
    for number in range(1, 3001):
        silent = (np.arange(10) < 3) & is_silent(number)
        detector.add_round(COUNTS, silent, ~silent, np.outer(~silent, [1, 1]))
        accuracy = 0.1 if silent.any() else get_accuracy(number)
        if plateau := detector.add_version(VersionResult(accuracy, 0, -0.1, 1, 0, number)):
            return number, round(plateau.accuracy, 6)
    return None


def test_rounds_of_short_outages_are_skipped():
    def is_silent(number):
        return number % 100 >= 95

    assert find_plateau_with_outages(is_silent) == (210, 0.7)
    assert find_plateau_with_outages(is_silent, lambda n: 0.3 + 0.01 * np.log2(n)) is None


def test_long_or_frequent_outages_restart_the_window():
    assert find_plateau_with_outages(lambda number: 180 < number <= 191) == (391, 0.7)
    assert find_plateau_with_outages(lambda number: number % 10 >= 5) is None
