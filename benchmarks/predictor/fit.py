"""Fit one table of defaults.json per algorithm to collected trials, and print held-out errors."""

import argparse
import json
from collections import defaultdict
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
from designs import Design, build_held_counts

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES
from orbital_rebalancer.prediction import defaults, formula
from orbital_rebalancer.prediction.builtin import build_builtin_predictor
from orbital_rebalancer.prediction.fitting import Effect, Observation, fit_effects
from orbital_rebalancer.prediction.trials import count_rounds_to_target, extrapolate_curve
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import DataSettings, Scenario, TrainingSettings
from orbital_rebalancer.training.sampler import compute_expected_samples
from orbital_rebalancer.training.trainer import build_trainer

TARGET_GAPS = (0.25, 0.16, 0.11, 0.08, 0.06, 0.05)
"""Each trial is observed at these distances below its model's ceiling."""
FOLD_COUNT = 5
MODEL_TERMS = {"mlp": 0.5, "synthetic": 0.5, "deep": 1.0}
SKEW_TERMS = {"1": 1.5, "target": 0.5, "batch_norm": 1.0} | MODEL_TERMS
SCALE_TERMS = {"1": 2, "target": 0.5, "target*target": 0.1, "mlp": 1, "synthetic": 1, "deep": 1} | {
    "batch_norm": 0.3,
    "narrow": 0.2,
    "mlp*synthetic": 0.5,
    "mlp*target": 0.2,
    "synthetic*target": 0.2,
    "deep*target": 0.3,
    "deep*narrow": 0.15,
}
SHARED_DEVIATIONS = {
    ("level", "floor"): SCALE_TERMS,
    ("imbalance",): {"1": 1.5, "target": 0.5, "deep": 0.5},
    ("sample_noise",): {"1": 1.5, "target": 0.7} | MODEL_TERMS,
    ("noise_power",): {"1": 0.3},
    ("noise_imbalance",): {"1": 0.7},
    ("reuse",): {"1": 1, "target": 0.7} | MODEL_TERMS,
    ("reuse_power",): {"1": 0.5},
}
"""The prior deviation of each fitted term, by the constants that it is added to."""
ONE_GRADIENT_DEVIATIONS = {("deficit",): {"1": 1, "batch_norm": 1}}
LOCAL_STEP_DEVIATIONS = {
    ("floor",): {"1": 1, "target": 0.3, "deep": 0.5, "synthetic": 0.3},
    ("step_gain",): {"1": 0.4, "deep": 0.2},
    ("floor_penalty",): {"1": 1.5},
    ("deficit", "squared_deficit", "drift"): SKEW_TERMS,
    ("squared_deficit",): {"1": 1},
    ("drift",): {"1": 1},
    ("deficit_slope", "squared_deficit_slope", "drift_slope"): {"1": 0.2},
    ("satellite_noise",): {"1": 1, "target": 0.5, "deep": 0.5},
    ("satellite_noise_slope",): {"1": 0.2},
}


def build_prior_table(algorithm):
    """Return the coefficients that the fit starts from."""
    table = {name: {"1": 0.0} for name in defaults.load_coefficients()[defaults.SGD_TABLE]}
    scale = {"target": 0.9, "extrapolation": 1.0, "deep": 1.0, "pretrained": -0.8}
    table |= {
        "pair_exponent": {"1": 0.6},
        "sharing": {"1": -10.0},
        "step_power": {"1": 2.0},
        "pair_floor": {"1": -3.6},
        "imbalance": {"1": -0.5},
        "sample_noise": {"1": 2.5, "target": 1.0},
        "reuse": {"1": 0.4, "target": 1.0},
    }
    if algorithm in defaults.ONE_GRADIENT_ALGORITHMS:
        unused_names = ("step_gain", "floor", "squared_deficit", "drift", "satellite_noise")
        table |= {name: {"1": -20.0} for name in unused_names}
        return table | {"level": {"1": 2.5} | scale, "deficit": {"1": -5.0, "batch_norm": 5.7}}
    return table | {
        "level": {"1": 1.5} | scale,
        "floor": {"1": 1.0} | scale,
        "step_gain": {"1": -0.3},
        "deficit": {"1": -0.5, "batch_norm": 1.0},
        "squared_deficit": {"1": -1.5, "batch_norm": 1.0},
        "drift": {"1": -1.0},
        "satellite_noise": {"1": -0.8},
    }


@cache
def build_layout(model):
    spec = TileSpec(CLASS_NAMES, defaults.MEASURED_TILE_SIZE, 3, (0.0,) * 3, (1.0,) * 3)
    return build_trainer(Scenario(training=TrainingSettings(model=model)), spec).model.layout


def list_outcomes(trial, ceiling):
    """Yield the target, the rounds, whether they are a lower bound, and the weight in the fit."""
    # The few runs that took the PyTorch models to 0.90 were recorded without their curves.
    for target, round_count in trial.get("round_counts", {}).items():
        yield float(target), round_count, False, 1.5
    accuracies = trial.get("accuracies")
    for target in (ceiling - gap for gap in TARGET_GAPS if accuracies):
        round_count = count_rounds_to_target(accuracies, target)
        # A curve that is flat below the target would stay there for longer than it was trained.
        lower_bound = extrapolate_curve(accuracies, target)[1] / 2
        lower_bound = np.clip(lower_bound, len(accuracies), 3 * len(accuracies))
        yield target, round_count or lower_bound, not round_count, 0.3


def list_observations(trial):
    """Yield an Observation and its covariates for each target."""
    design = Design(**trial["design"])
    held_counts, recipe = (
        build_held_counts(design).astype(float),
        Recipe(algorithm=design.algorithm),
    )
    samples = compute_expected_samples(held_counts, design.sample_total, "quota")
    data, layout = DataSettings(source=design.source), build_layout(design.model)
    profile = defaults.get_profile(
        Scenario(data=data, training=TrainingSettings(model=design.model))
    )
    for target, *outcome in list_outcomes(trial, profile.ceiling):
        training = TrainingSettings(model=design.model, target_accuracy=target)
        scenario = Scenario(data=data, training=training)
        predictor = build_builtin_predictor(scenario, 10, recipe, layout, None)
        summary = msgspec.structs.replace(predictor, held_counts=held_counts).summarize(samples)
        yield (
            Observation(summary, predictor.constants, *outcome),
            defaults.compute_covariates(scenario, recipe, layout),
        )


def fit_table(algorithm, trials):
    """Add the fitted coefficients to the algorithm's prior table, and print the errors."""
    table = defaults.load_coefficients()[algorithm] = build_prior_table(algorithm)
    rows = [(index, *row) for index, trial in enumerate(trials) for row in list_observations(trial)]
    trial_indices, observations, covariates = zip(*rows, strict=True)
    is_one_gradient = algorithm in defaults.ONE_GRADIENT_ALGORITHMS
    deviations = ONE_GRADIENT_DEVIATIONS if is_one_gradient else LOCAL_STEP_DEVIATIONS
    terms, effects = [], []
    for names, term_deviations in (SHARED_DEVIATIONS | deviations).items():
        assert not set(names) & set(formula.SUMMARY_CONSTANT_NAMES)
        for term, deviation in term_deviations.items():
            values = np.array([defaults.evaluate_term(term, row) for row in covariates])
            terms.append(term)
            effects.append(Effect(names, values, deviation))

    folds, residuals = np.array(trial_indices) % FOLD_COUNT, np.zeros(len(rows))
    for fold in range(FOLD_COUNT):
        weighted = [
            observation._replace(weight=observation.weight * (other_fold != fold))
            for observation, other_fold in zip(observations, folds, strict=True)
        ]
        residuals[folds == fold] = fit_effects(weighted, effects)[1][folds == fold]
    is_censored = np.array([observation.is_censored for observation in observations])
    median, high = np.percentile(np.expm1(np.abs(residuals[~is_censored])), [50, 90])
    missed_count = int((residuals[is_censored] > np.log(1.35)).sum())
    print(
        f"| `{algorithm}` | {len(trials)} | {(~is_censored).sum()} | {median:.0%} | {high:.0%} "
        f"| {missed_count} |"
    )
    coefficients = fit_effects(observations, effects)[0].tolist()
    for term, effect, coefficient in zip(terms, effects, coefficients, strict=True):
        for name in effect.constant_names:
            table[name][term] = round(table[name].get(term, 0) + coefficient, 3)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", type=Path, nargs="+")
    parser.add_argument("--write", action="store_true", help="replace the tables in defaults.json")
    arguments = parser.parse_args()
    trials = defaultdict(list)
    for path in arguments.trials:
        for row in map(json.loads, path.read_text().splitlines()):
            trials[row["design"]["algorithm"]].append(row)
    print("| Algorithm | Trials | Targets reached | Median error | 90th percentile | Missed |")
    for algorithm in sorted(trials):
        fit_table(algorithm, trials[algorithm])
    if arguments.write:
        tables = (
            f'  "{algorithm}": {{\n'
            + ",\n".join(f'    "{name}": {json.dumps(terms)}' for name, terms in table.items())
            for algorithm, table in defaults.load_coefficients().items()
        )
        defaults.COEFFICIENTS_PATH.write_text("{\n" + "\n  },\n".join(tables) + "\n  }\n}\n")


if __name__ == "__main__":
    main()
