"""Turn the collected curves into the observations and regressions that fit.py and others use."""

import numpy as np
from designs import TRAINING_KEYS, read_curves

from orbital_rebalancer.prediction import defaults
from orbital_rebalancer.prediction.fitting import (
    Observations,
    Regression,
    TrialRecord,
    evaluate_regressions,
    fit_coefficients,
)
from orbital_rebalancer.prediction.formula import summarize_samples
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.sampler import compute_expected_samples

TARGETS = {
    ("images", "patch_cnn"): (0.65, 0.75, 0.78, 0.80, 0.83),
    ("images", "mlp"): (0.55, 0.60, 0.65, 0.70),
    ("synthetic", "patch_cnn"): (0.70, 0.75, 0.80, 0.85, 0.88),
    ("synthetic", "mlp"): (0.70, 0.75, 0.80, 0.85),
}
FIRST_TUNING_SEED = 100_000
FIRST_HOLDOUT_SEED = 2_000
"""Trials from this seed up to 4,000 finished after the formula was chosen."""

SETTINGS = ["1", "unadjusted", "momentum", "rate", "mlp", "synthetic"]
LINEAR = [*SETTINGS, "target", "batch"]
QUADRATIC = [
    *LINEAR,
    *("momentum*momentum", "rate*rate", "momentum*rate", "batch*rate"),
    *("target*target", "momentum*target", "rate*target"),
    *("mlp*synthetic", "mlp*target", "mlp*rate", "mlp*momentum"),
    *("synthetic*target", "synthetic*rate", "synthetic*momentum"),
]
TERMS = {
    # name: (prior mean of the intercept, terms)
    "pair_exponent": (0.5, SETTINGS),
    "sharing": (-2.0, SETTINGS),
    "sharing_decay": (0.0, SETTINGS),
    "step_power": (0.5, ["1", "momentum", "rate"]),
    "pair_floor": (-3.0, ["1", "unadjusted"]),
    "level": (3.5, QUADRATIC),
    "step_gain": (0.0, QUADRATIC),
    "floor": (1.5, QUADRATIC),
    "floor_penalty": (0.0, [*SETTINGS, "target"]),
    "deficit": (-1.0, LINEAR),
    "deficit_slope": (0.0, LINEAR),
    "squared_deficit": (-1.5, LINEAR),
    "squared_deficit_slope": (0.0, SETTINGS),
    "drift": (-1.0, [*LINEAR, "unadjusted*momentum", "unadjusted*rate"]),
    "drift_slope": (0.0, SETTINGS),
    "imbalance": (-2.0, LINEAR),
    "imbalance_slope": (0.0, ["1", "unadjusted"]),
    "satellite_noise": (-1.0, LINEAR),
    "satellite_noise_slope": (0.0, ["1", "momentum", "rate"]),
    "sample_noise": (-2.5, ["1", "momentum", "rate", "mlp", "target"]),
}
TARGET_WEIGHT = 0.36
"""The observations of one trial are correlated, so each counts as a fraction of one."""


def build_training(trial, target):
    settings = {key: getattr(trial, key) for key in TRAINING_KEYS}
    return TrainingSettings(target_accuracy=target, **settings)


def build_record(curve):
    trial = curve.trial
    samples = compute_expected_samples(
        np.array(curve.held_counts), np.array(curve.totals), trial.sampler
    )
    targets = [
        value for value in TARGETS[trial.source, trial.model] if value <= trial.stop_accuracy
    ]
    return TrialRecord(samples, curve.phase_indices, curve.accuracies, trial.batch_size, targets)


def read_fitting_curves(paths):
    """Read the curves whose settings are within the ranges that the defaults cover."""
    return [
        curve
        for curve in read_curves(paths)
        if curve.accuracies
        and curve.trial.learning_rate <= defaults.LEARNING_RATE_RANGE[1]
        and curve.trial.server_momentum <= defaults.MOMENTUM_RANGE[1]
    ]


def get_prior_deviation(name, term):
    if term == "1":
        return 2.0
    is_wide = name == "level" or term in ("unadjusted", "mlp", "synthetic", "target")
    return (1.0 if is_wide else 0.3) * (0.3 if name.endswith("_slope") else 1.0)


class Study:
    """Observations, with one trial and one target for each."""

    def __init__(self, curves, summarize=summarize_samples):
        records = [build_record(curve) for curve in curves]
        self.observations = Observations(records, summarize)
        rows = [
            (curve.trial, target)
            for curve, record in zip(curves, records, strict=True)
            for target in record.targets
        ]
        self.trials = [trial for trial, _ in rows]
        self.targets = np.array([target for _, target in rows])
        covariates = [
            defaults.compute_covariates(build_training(trial, target), trial.source == "synthetic")
            for trial, target in rows
        ]
        columns = {
            term: np.array([defaults.evaluate_term(term, row) for row in covariates])
            for term in {term for _, terms in TERMS.values() for term in terms}
        }
        self.regressions = {
            name: Regression(
                np.column_stack([columns[term] for term in terms]),
                np.array([mean] + [0.0] * (len(terms) - 1)),
                np.array([get_prior_deviation(name, term) for term in terms]),
            )
            for name, (mean, terms) in TERMS.items()
        }

    def get_column(self, key):
        return np.array([getattr(trial, key) for trial in self.trials])

    def fit_residuals(self, is_fitted):
        """Fit to the selected observations. Return the coefficients and all residuals."""
        # Tuning trials share a few seeds, so they count less.
        weights = np.where(self.get_column("seed") < FIRST_TUNING_SEED, 1, 0.5) * TARGET_WEIGHT
        coefficients = fit_coefficients(self.observations, self.regressions, weights * is_fitted)
        constants = evaluate_regressions(self.regressions, coefficients)
        return coefficients, self.observations.compute_residuals(constants)

    def format_errors(self, residuals, selection):
        """Return table cells: the count, the errors of the rounds, and the censored misses.

        A censored miss is a trial that never reached the target although it ran for 1.35 times
        the predicted rounds.
        """
        censored = self.observations.is_censored
        errors = np.abs(np.expm1(-residuals[selection & ~censored]))
        missed = residuals[selection & censored] > np.log(1.35)
        quantiles = np.quantile(errors, [0.5, 0.9, 1]) if len(errors) else [np.nan] * 3
        cells = [len(errors), *(f"{value:.1%}" for value in quantiles)]
        return " | ".join(map(str, [*cells, f"{missed.sum()}/{len(missed)}"]))
