import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import build_sgd_predictor

from orbital_rebalancer.prediction.progress import (
    MAX_MISSED_PROGRESS,
    Estimate,
    ProgressState,
    estimate_remaining_progress,
    limit_progress,
    record_accuracy,
    record_progress,
)
from orbital_rebalancer.scenario.schema import DataSettings, Scenario, TrainingSettings

PREDICTOR = build_sgd_predictor(Scenario(data=DataSettings(source="images")), 10)
SAMPLES = np.full((60, 10), 51.2)
ROUNDS = PREDICTOR.predict_rounds(SAMPLES)
TARGET = 0.8


def estimate_remaining_rounds(predictor, state, sample_counts):
    """Return the remaining rounds if each of them samples sample_counts[N, C]."""
    rounds = predictor.predict_rounds(sample_counts)
    return Estimate(*(share * rounds for share in estimate_remaining_progress(predictor, state)))


def replay_accuracies(accuracies):
    state = ProgressState()
    for accuracy in accuracies:
        state = record_accuracy(record_progress(state, ROUNDS), accuracy, TARGET)
    return state


def build_curve(round_count):
    """Stretch a measured curve so that it reaches the target at round_count."""
    shares = np.arange(1, round_count + 1) / round_count
    log_shares = np.log(np.array([1, 4, 7, 19, 30, 72]) / 72)
    return np.interp(np.log(shares), log_shares, [0.2, 0.5, 0.6, 0.7, 0.75, 0.8]).tolist()


def test_the_first_estimate_is_the_prediction_with_an_interval():
    estimate = estimate_remaining_rounds(PREDICTOR, ProgressState(), SAMPLES)
    assert estimate.median == pytest.approx(ROUNDS)
    assert 0.45 * ROUNDS < estimate.low < ROUNDS < estimate.high < 2.1 * ROUNDS


def test_rounds_without_predicted_progress_leave_the_whole_job_ahead():
    state = ProgressState()
    for accuracy in 0.1, 0.2, 0.3, 0.35:
        state = record_accuracy(record_progress(state, 1e10), accuracy, TARGET)
    assert estimate_remaining_progress(PREDICTOR, state).median == pytest.approx(1)


def test_a_forecast_adds_the_reciprocal_rounds_and_ends_at_zero():
    state = record_progress(record_progress(ProgressState(), 2), 4)
    assert estimate_remaining_progress(PREDICTOR, state).median == 0.25
    assert estimate_remaining_progress(PREDICTOR, record_progress(state, 3)).median == 0


@pytest.mark.parametrize("factor", [0.25, 1, 4])
def test_the_curve_corrects_a_wrong_prediction(factor):
    round_count = round(factor * ROUNDS)
    done_count = round_count * 3 // 4
    state = replay_accuracies(build_curve(round_count)[:done_count])
    estimate = estimate_remaining_rounds(PREDICTOR, state, SAMPLES)
    assert estimate.low <= round_count + 2 - done_count <= estimate.high
    assert done_count + estimate.median == pytest.approx(round_count + 2, rel=0.15)


def test_a_plateau_below_the_target_extends_the_estimate():
    early, late = (replay_accuracies([0.7] * count) for count in (100, 1000))
    assert estimate_remaining_rounds(PREDICTOR, early, SAMPLES).median > 50
    assert estimate_remaining_rounds(PREDICTOR, late, SAMPLES).median > 500


@pytest.mark.parametrize("accuracies", [[0.0], [1.0], [0.9] * 3, [0.9] * 500, [0.9, 0.9, 0.1]])
def test_an_observed_run_always_has_a_round_left(accuracies):
    estimate = estimate_remaining_rounds(PREDICTOR, replay_accuracies(accuracies), SAMPLES)
    assert 1 - 1e-9 <= estimate.low <= estimate.median <= estimate.high < np.inf


def test_lagging_accuracies_and_serialization_give_the_same_state():
    accuracies = build_curve(20)
    state = record_progress(ProgressState(), ROUNDS)
    for accuracy in accuracies[:-1]:
        state = record_accuracy(record_progress(state, ROUNDS), accuracy, TARGET)
        state = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=ProgressState)
    state = record_accuracy(state, accuracies[-1], TARGET)
    expected = replay_accuracies(accuracies)
    assert msgspec.structs.astuple(state) == pytest.approx(msgspec.structs.astuple(expected))
    with pytest.raises(ValueError, match="already have an accuracy"):
        record_accuracy(state, 0.5, TARGET)


@pytest.mark.parametrize(("class_recall", "expected"), [(0.0, 1.0), (0.5, MAX_MISSED_PROGRESS)])
def test_one_absent_class_limits_the_progress_only_under_a_recall_target(class_recall, expected):
    training = TrainingSettings(target_accuracy=0.8, target_class_recall=class_recall)
    assert limit_progress(1.0, np.zeros(1), np.arange(10) == 0, training)[0] == expected


def test_rounds_without_some_classes_count_for_more_if_they_lack_fewer():
    training = TrainingSettings(target_accuracy=0.85)
    limits = [
        limit_progress(1.0, np.zeros(1), np.arange(10) < absent_count, training)[0]
        for absent_count in (1, 2, 6)
    ]
    assert 0.6 > limits[0] > limits[1] > limits[2] == MAX_MISSED_PROGRESS
