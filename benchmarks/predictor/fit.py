"""Fit defaults.json to collected trials, and print each algorithm's held-out errors."""

import argparse
import copy
import json
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
from designs import Design, build_held_counts, build_scenario, remove_absent_classes

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES
from orbital_rebalancer.prediction import defaults
from orbital_rebalancer.prediction.builtin import build_builtin_predictor
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.fitting import Effect, Observation, fit_effects
from orbital_rebalancer.prediction.trials import count_rounds_to_target, extrapolate_curve
from orbital_rebalancer.scenario.schema import DataSettings, Scenario, TrainingSettings
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.sampler import compute_expected_samples
from orbital_rebalancer.training.trainer import build_trainer

TARGET_GAPS = (0.25, 0.16, 0.115, 0.085, 0.065, 0.05, 0.04, 0.03)
"""Each trial is observed at these distances below its model's ceiling."""
FOLD_COUNT = 4
JOB_TERMS = {"mlp": (0, 1), "synthetic": (0, 1), "deep": (0, 1)}
SHARED_PRIORS = {
    "level": {"1": (3, 1), "mlp*synthetic": (0, 0.5), "deep*target": (0, 0.3)}
    | {"target*target": (0, 0.1), "synthetic*target": (0, 0.3)}
    | JOB_TERMS
    | {"batch_norm": (-0.4, 0), "pretrained": (-0.8, 0), "narrow": (0.1, 0.1)},
    "level_power": {"1": (1, 0.3)},
    "batch": {"1": (6, 1)} | JOB_TERMS,
    "batch_power": {"1": (1, 0.3)},
    "imbalance": {"1": (0, 0.3)},
    "absence": {"1": (-2, 0.5)},
    "reuse": {"1": (-1, 1)} | JOB_TERMS,
    "serial": {"1": (-2, 1)},
    "step_gain": {"1": (-0.2, 0.3)},
    "skew": {"1": (0, 1), "target": (0, 0.3), "batch_norm": (0.5, 0)},
    "skew_power": {"1": (0.2, 0.1)},
    "concentration": {"1": (1, 1)},
}
"""The prior mean and deviation of each term of each constant. A deviation of 0 fixes the term."""
ALGORITHM_PRIORS = {
    "level": {"1": (0, 1.5), "deep": (0, 0.3), "mlp": (0, 0.3), "synthetic": (0, 0.3)},
    "level_power": {"1": (0, 0.3)},
    "batch": {"1": (0, 1)},
}
ONE_GRADIENT_PRIORS = {"batch_power": {"1": (0, 0.3)}, "reuse": {"1": (0, 0.5)}}
LOCAL_STEP_PRIORS = {
    "skew_power": {"1": (0, 0.2)},
    "reuse": {"1": (0.3, 0.3)},
    "serial": {"1": (0, 1.5)},
    "skew": {"1": (0, 1), "target": (0, 0.3)},
}
SGD_TERMS = {
    "level": {"momentum": -0.8, "rate": -0.44, "batch": -0.33},
    "skew": {"unadjusted": 0.2},
}
"""From sweeps over the settings of local SGD (journal/predictor-form.md). Trials vary none."""


@cache
def build_layout(model):
    spec = TileSpec(CLASS_NAMES, defaults.MEASURED_TILE_SIZE, 3, (0.0,) * 3, (1.0,) * 3)
    return build_trainer(Scenario(training=TrainingSettings(model=model)), spec).model.layout


def list_observations(trial):
    """Yield an Observation and its covariates for each target."""
    design, accuracies = Design(**trial["design"]), trial["accuracies"]
    rounds, layout = trial.get("rounds", range(1, len(accuracies) + 1)), build_layout(design.model)
    held_counts = remove_absent_classes(design, build_held_counts(design), 0).astype(float)
    recipe = list_recipes(build_scenario(design, "synthetic"), layout)[-1]
    data, training = DataSettings(source=design.source), TrainingSettings(model=design.model)
    samples = compute_expected_samples(
        held_counts, design.sample_total, training.get_sampler(recipe.algorithm)
    )
    ceiling = defaults.get_profile(Scenario(data=data, training=training)).ceiling
    for target in (ceiling - gap for gap in TARGET_GAPS):
        training = TrainingSettings(model=design.model, target_accuracy=target)
        scenario = Scenario(data=data, training=training)
        predictor = build_builtin_predictor(scenario, JobProfile(layout), recipe)
        summary = msgspec.structs.replace(predictor, held_counts=held_counts).summarize(samples)
        count = count_rounds_to_target(accuracies, target)
        round_count = rounds[(count or 0) - 1]
        if not count:  # A curve that is flat below the target would stay there for longer.
            curve = np.interp(np.arange(1, round_count + 1), rounds, accuracies).tolist()
            round_count = np.clip(
                extrapolate_curve(curve, target)[1] / 2, round_count, 3 * round_count
            )
        yield (
            Observation(summary, predictor.constants, round_count, not count, 0.3),
            defaults.compute_covariates(scenario, recipe, layout),
        )


def fit_tables(trials):
    """Replace the loaded coefficients by fitted ones, and print the held-out errors."""
    algorithms = np.array([trial["design"]["algorithm"] for trial in trials])
    priors = {defaults.SHARED_TABLE: SHARED_PRIORS}
    for name in sorted(set(algorithms.tolist())):
        is_local = not sends_one_gradient(name)
        priors[name] = copy.deepcopy(
            ALGORITHM_PRIORS | (LOCAL_STEP_PRIORS if is_local else ONE_GRADIENT_PRIORS)
        )
    for name, terms in SGD_TERMS.items():
        priors[defaults.SGD_TABLE][name] |= {term: (value, 0) for term, value in terms.items()}
    tables, fitted_terms = defaults.load_coefficients(), []
    tables.clear()
    for table, constants in priors.items():
        for name, terms in constants.items():
            tables.setdefault(table, {})[name] = {term: mean for term, (mean, _) in terms.items()}
            fitted_terms += [(table, name, term) for term in terms if terms[term][1]]
    rows = [(index, *row) for index, trial in enumerate(trials) for row in list_observations(trial)]
    trial_indices, observations, covariates = zip(*rows, strict=True)
    algorithms, folds = algorithms[list(trial_indices)], np.array(trial_indices) % FOLD_COUNT
    effects = []
    for table, name, term in fitted_terms:
        values = np.array([defaults.evaluate_term(term, row) for row in covariates])
        values *= (algorithms == table) | (table == defaults.SHARED_TABLE)
        effects.append(Effect((name,), values, priors[table][name][term][1]))

    residuals = np.zeros(len(rows))
    for fold in range(FOLD_COUNT):
        weighted = [
            observation._replace(weight=observation.weight * (other_fold != fold))
            for observation, other_fold in zip(observations, folds, strict=True)
        ]
        residuals[folds == fold] = fit_effects(weighted, effects)[1][folds == fold]
    print_errors(algorithms, residuals, np.array([entry.is_censored for entry in observations]))
    coefficients = fit_effects(observations, effects)[0].tolist()
    for (table, name, term), coefficient in zip(fitted_terms, coefficients, strict=True):
        tables[table][name][term] = round(tables[table][name][term] + coefficient, 2)


def print_errors(algorithms, residuals, is_censored):
    print("| Algorithm | Targets reached | Median error | 90th percentile | Missed |")
    for algorithm in np.unique(algorithms):
        errors = np.expm1(np.abs(residuals[(algorithms == algorithm) & ~is_censored]))
        median, high = np.percentile(errors, [50, 90])
        missed_count = (residuals[(algorithms == algorithm) & is_censored] > np.log(1.35)).sum()
        print(f"| `{algorithm}` | {len(errors)} | {median:.0%} | {high:.0%} | {missed_count} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", type=Path, nargs="+")
    parser.add_argument("--write", action="store_true", help="replace defaults.json")
    arguments = parser.parse_args()
    lines = [line for path in arguments.trials for line in path.read_text().splitlines()]
    fit_tables([json.loads(line) for line in lines])
    if arguments.write:
        tables = (
            f'  "{algorithm}": {{\n'
            + ",\n".join(f'    "{name}": {json.dumps(terms)}' for name, terms in table.items())
            for algorithm, table in defaults.load_coefficients().items()
        )
        defaults.COEFFICIENTS_PATH.write_text("{\n" + "\n  },\n".join(tables) + "\n  }\n}\n")


if __name__ == "__main__":
    main()
