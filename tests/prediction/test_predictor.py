import json

import numpy as np
import pytest
from support.scheduling_worlds import build_profile, build_sgd_predictor

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.prediction.defaults import GENERIC_ERROR_MODEL
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.predictor import bind_held_counts, build_predictor
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.schema import DataSettings, Scenario, TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe


def build_image_predictor(class_count=10, **settings):
    scenario = Scenario(data=DataSettings(source="images"), training=TrainingSettings(**settings))
    return build_sgd_predictor(scenario, class_count)


def build_shards(satellite_count=60, class_count=10):
    """Give each satellite two classes, such that every pair of classes occurs in turn."""
    pairs = np.random.default_rng(0).permutation(np.transpose(np.triu_indices(class_count, 1)))
    counts = np.zeros((satellite_count, class_count))
    np.put_along_axis(counts, pairs[np.arange(satellite_count) % len(pairs)], 10000, axis=1)
    return counts


def predict_shampoo_rounds(held_counts, sample_total=1, **settings):
    training = TrainingSettings(algorithm="shampoo", **{"target_accuracy": 0.88} | settings)
    scenario = Scenario(data=DataSettings(source="images"), training=training)
    recipe = build_recipe("shampoo", training)
    predictor = build_predictor(scenario, build_profile(scenario), recipe)
    return predict_held_rounds(predictor, held_counts, sample_total, "pooled")


@pytest.mark.parametrize(("batch_size", "measured_rounds"), [(100, 300), (600, 80), (4800, 40)])
def test_defaults_agree_with_measured_rounds(batch_size, measured_rounds):
    rounds = predict_shampoo_rounds(build_shards(100), batch_size / 100)
    assert rounds == pytest.approx(measured_rounds, rel=0.2)


def test_a_class_recall_target_counts_only_if_it_is_the_harder_one():
    rounds = [
        predict_shampoo_rounds(build_shards(), target_accuracy=0.75, target_class_recall=recall)
        for recall in (None, 0.3, 0.7)
    ]
    assert rounds[0] == rounds[1] < rounds[2] / 2


def test_one_scarce_class_costs_more_with_a_class_recall_target():
    held = np.array([[1] + [500] * 9] * 4)
    mean_rounds = predict_shampoo_rounds(held, 50, target_accuracy=0.8)
    recall_rounds = predict_shampoo_rounds(held, 50, target_accuracy=0.75, target_class_recall=0.6)
    assert recall_rounds > 2 * mean_rounds


def test_a_job_that_overruns_its_prediction_needs_more_distinct_tiles():
    predictor, samples = build_image_predictor(), np.full((20, 10), 4.0)
    few, many = (
        [bind_held_counts(predictor, held, overrun).predict_rounds(samples) for overrun in (1, 3)]
        for held in (samples, 1000 * samples)
    )
    assert few[1] > 2 * few[0]
    assert many[1] == pytest.approx(many[0], rel=0.01)


def test_absent_classes_and_satellites_with_one_class_cost_rounds():
    held = np.full((600, 10), 2000)
    water_only = held * ((np.arange(600) < 180)[:, None] | (np.arange(10) == 9))
    for counts in water_only, held * (np.arange(10) < 6):
        assert 1.4 < predict_shampoo_rounds(counts) / predict_shampoo_rounds(held) < 10


@pytest.mark.parametrize("model", ["patch_cnn", "mlp"])
@pytest.mark.parametrize("sampler", ["quota", "uniform"])
@pytest.mark.parametrize("logit_adjustment", [True, False])
@pytest.mark.parametrize("class_count", [3, 10, 40])
def test_floors_save_rounds_with_diminishing_returns(model, sampler, logit_adjustment, class_count):
    predictor = build_image_predictor(class_count, model=model, logit_adjustment=logit_adjustment)
    floors = np.array([0, 5, 25, 100])
    held = build_shards(60, class_count)
    rounds = [predict_held_rounds(predictor, np.maximum(held, f), 4096, sampler) for f in floors]
    savings_per_tile = -np.diff(rounds) / np.diff(floors)
    assert (savings_per_tile > 0).all()
    assert (np.diff(savings_per_tile) < 0).all()


@pytest.mark.parametrize("source", ["images", "synthetic"])
@pytest.mark.parametrize("model", ["patch_cnn", "mlp"])
@pytest.mark.parametrize("momentum", [0, 0.7, 0.9])
def test_a_higher_target_never_takes_fewer_rounds(source, model, momentum):
    rounds = []
    for target in np.linspace(0.05, 1, 39):
        training = TrainingSettings(model=model, server_momentum=momentum, target_accuracy=target)
        predictor = build_sgd_predictor(
            Scenario(data=DataSettings(source=source), training=training), 10
        )
        rounds.append(predictor.predict_rounds(np.full((60, 10), 50.0)))
    assert rounds[0] >= 3
    assert (np.diff(rounds) >= 0).all()


def test_the_best_samples_per_round_grow_with_the_overhead_of_a_round():
    totals = 2 ** np.arange(5, 15)
    predictor = build_image_predictor()
    rounds = np.array([predictor.predict_rounds(np.full((60, 10), t / 10)) for t in totals])
    assert totals[np.argmin(rounds * (6 + totals / 50))] in (512, 1024)
    assert totals[np.argmin(rounds * (200 + totals / 50))] >= 2048


def test_pairs_that_no_satellite_holds_cost_rounds():
    ring = 10000 * (np.eye(10) + np.roll(np.eye(10), 1, axis=1))
    predictor = build_image_predictor()
    ring_rounds = predict_held_rounds(predictor, np.tile(ring, (9, 1)), 512, "quota")
    assert ring_rounds > 2 * predict_held_rounds(predictor, build_shards(90), 512, "quota")


def test_absent_satellites_are_ignored_and_few_participants_cost_rounds():
    predictor = build_image_predictor()
    samples = np.full((60, 10), 50.0)
    full_rounds = predictor.predict_rounds(samples)
    samples[4:] = 0
    assert predictor.predict_rounds(samples) == pytest.approx(predictor.predict_rounds(samples[:4]))
    assert predictor.predict_rounds(samples) > 1.3 * full_rounds


@pytest.mark.parametrize(
    "samples",
    [
        np.zeros((3, 10)),
        np.eye(10)[:1],
        np.full((2, 1), 64.0),
        np.full((5, 2), 1e8),
        np.eye(10) * 1e8,
    ],
)
@pytest.mark.parametrize("settings", [{}, {"learning_rate": 50, "server_momentum": 0.999}])
def test_degenerate_samples_give_finite_results(samples, settings):
    predictor = build_image_predictor(samples.shape[1], **settings)
    assert 3 <= predictor.predict_rounds(samples) < np.inf


def test_sampling_the_same_few_tiles_costs_rounds():
    few, many = (
        predict_shampoo_rounds(np.full((20, 10), count), 10, target_accuracy=0.85)
        for count in (10, 1000)
    )
    assert few > 1.3 * many


def test_repeated_tiles_cost_some_rounds_even_if_they_suffice_for_the_target():
    few, many = (predict_shampoo_rounds(np.full((600, 10), count)) for count in (2, 2000))
    assert 1.04 * many < few < 1.25 * many


def test_unmeasured_jobs_get_the_wide_interval():
    assert build_image_predictor().error_model.log_half_width < 0.75
    assert build_image_predictor(class_count=7).error_model == GENERIC_ERROR_MODEL
    assert (
        build_image_predictor(model="mlp").error_model == GENERIC_ERROR_MODEL
    )  # above its ceiling


@pytest.mark.parametrize(
    ("name", "source", "message"),
    [
        ("not_callable", "build = 3", "must be a callable"),
        ("wrong_arguments", "def build(): pass", "must be a callable"),
        ("no_method", "def build(scenario, class_count): return 1", "must be a callable"),
        *(
            (
                f"bad_result_{index}",
                "class build:\n def __init__(self, scenario, class_count): pass\n"
                f" def predict_rounds(self, counts): return {result}",
                "expected a finite, positive number",
            )
            for index, result in enumerate(["0", "float('nan')", "None", "counts"])
        ),
    ],
)
def test_a_bad_custom_predictor_is_an_input_error(name, source, message, tmp_path, monkeypatch):
    (tmp_path / f"{name}.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    scenario = load_scenario(None, {"planner.predictor": f"{name}:build"})
    with pytest.raises(InputError, match=f"planner.predictor.*{message}"):
        build_sgd_predictor(scenario, 10).predict_rounds(np.ones((2, 10)))


def write_calibration(path, **changes):
    content = {
        "format_version": 2,
        "model": "patch_cnn",
        "class_count": 10,
        "target_accuracy": 0.7,
        "offsets": {"level": 1.0},
        "error_model": {"log_half_width": 0.2, "curve_slope": 10},
    }
    path.write_text(json.dumps(content | changes))
    return load_scenario(None, {"planner.calibration": str(path), "training.target_accuracy": 0.7})


@pytest.mark.parametrize(
    "changes", [{}, {"format_version": 1, "offsets": {"level": 1.0, "floor": 1.0}}]
)
def test_calibration_offsets_scale_the_default_prediction(tmp_path, changes):
    samples = np.full((60, 10), 50.0)
    default = build_sgd_predictor(load_scenario(None, {"training.target_accuracy": 0.7}), 10)
    calibrated = build_sgd_predictor(
        write_calibration(tmp_path / "calibration.json", **changes), 10
    )
    expected = 3 + np.e * (default.predict_rounds(samples) - 3)
    assert calibrated.predict_rounds(samples) == pytest.approx(expected)
    assert calibrated.error_model.log_half_width == 0.2


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"format_version": 3}, "format_version"),
        ({"model": "mlp"}, "training.model"),
        ({"class_count": 4}, "class count"),
        ({"target_accuracy": 0.8}, "training.target_accuracy"),
        ({"offsets": {"levle": 1}}, "levle"),
        ({"offsets": {"level": 1e9}}, "offsets"),
    ],
)
def test_an_unusable_calibration_file_is_refused(changes, message, tmp_path):
    scenario = write_calibration(tmp_path / "calibration.json", **changes)
    with pytest.raises(InputError, match=f"calibration.json.*{message}"):
        build_sgd_predictor(scenario, 10)


def test_scarce_tiles_slow_only_the_end_of_a_job():
    training = TrainingSettings(algorithm="shampoo", target_accuracy=0.85)
    scenario = Scenario(data=DataSettings(source="images"), training=training)
    predictor = build_predictor(
        scenario, build_profile(scenario), build_recipe("shampoo", training)
    )
    samples, held = np.full((4, 10), 5.0), np.full((4, 10), 20)
    rounds = [
        bind_held_counts(predictor, held, progress=progress).predict_rounds(samples)
        for progress in np.arange(0.05, 1, 0.1)
    ]
    assert rounds[0] < 1.3 * predictor.predict_rounds(samples) < rounds[-1] / 3
    assert np.mean(rounds) == pytest.approx(
        bind_held_counts(predictor, held).predict_rounds(samples)
    )
