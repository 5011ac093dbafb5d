"""Fit the default constants, and report their errors on trials that the fit did not see.

python benchmarks/predictor/fit.py curves.jsonl [--write]
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from study import FIRST_HOLDOUT_SEED, FIRST_TUNING_SEED, TARGETS, TERMS, Study, read_fitting_curves

from orbital_rebalancer.prediction.defaults import COEFFICIENTS_PATH

HOLDOUT_SEED_STOP = 4_000


def print_holdout_errors(study):
    seeds = study.get_column("seed")
    is_held_out = (seeds >= FIRST_HOLDOUT_SEED) & (seeds < HOLDOUT_SEED_STOP)
    _, residuals = study.fit_residuals(~is_held_out)
    sources, models = study.get_column("source"), study.get_column("model")
    selections = {
        f"{model}, {source}, all targets": (sources == source) & (models == model)
        for source, model in TARGETS
    }
    is_main = selections["patch_cnn, images, all targets"]
    selections |= {f"target {t}": is_main & (study.targets == t) for t in (0.75, 0.80, 0.83)}
    is_main = is_main & (study.targets == 0.80)
    has_defaults = (
        (study.get_column("sampler") == "quota")
        & study.get_column("logit_adjustment")
        & (study.get_column("learning_rate") == 0.25)
        & (study.get_column("satellite_count") >= 60)
        & (study.get_column("batch_size") == 32)
    )
    selections["default trainer, any momentum, 60+ satellites"] = is_main & has_defaults
    for key in ("family", "satellite_count", "sampler", "logit_adjustment"):
        column = study.get_column(key)
        selections |= {f"{key} {value}": is_main & (column == value) for value in np.unique(column)}
    print("| Held-out trials | Reached | Median | p90 | Worst | Censored misses | 90% half-width |")
    print("|---" * 7 + "|")
    for name, selection in selections.items():
        selection = selection & is_held_out
        reached = np.abs(residuals[selection & ~study.observations.is_censored])
        half_width = np.quantile(reached, 0.9) if len(reached) else np.nan
        print(f"| {name} | {study.format_errors(residuals, selection)} | {half_width:.2f} |")


def print_decision_errors(study):
    """Score the planner's two decisions on the tuning trials, which this fit does not see."""
    is_tuning = study.get_column("seed") >= FIRST_TUNING_SEED
    _, residuals = study.fit_residuals(~is_tuning)
    groups = defaultdict(list)
    for index in np.flatnonzero(is_tuning & (study.targets == 0.80)):
        groups[replace(study.trials[index], seed=0, sample_budget=0)].append(index)
    log_rounds = {}  # (measured, predicted) of the settings whose seeds all reached the target
    for trial, indices in groups.items():
        if not study.observations.is_censored[indices].any():
            measured = np.log(study.observations.round_counts[indices]).mean()
            log_rounds[trial] = np.array([measured, measured - residuals[indices].mean()])
    log_times = defaultdict(list)
    for trial, values in log_rounds.items():
        log_times[replace(trial, samples=0)].append(values + np.log(6 + trial.samples / 50))
    choices = [np.array(rows) for rows in log_times.values() if len(rows) >= 3]
    regrets = [rows[rows[:, 1].argmin(), 0] - rows[:, 0].min() for rows in choices]
    speedups = [
        values - log_rounds[replace(trial, floor=100)]
        for trial, values in log_rounds.items()
        if trial.floor == 0 and replace(trial, floor=100) in log_rounds
    ]
    for name, errors in (
        ("Time lost to the predicted best samples a round", regrets),
        ("Error of the predicted speedup of floor 100", np.abs(np.diff(speedups))),
    ):
        quantiles = np.expm1(np.quantile(errors, [0.5, 0.9, 1]))
        print(
            f"{name}, {len(errors)} settings:",
            "median {:.1%}, p90 {:.1%}, worst {:.1%}".format(*quantiles),
        )


def write_coefficients(study):
    coefficients, _ = study.fit_residuals(True)
    table = {
        name: dict(zip(TERMS[name][1], values.round(4).tolist(), strict=True))
        for name, values in coefficients.items()
    }
    COEFFICIENTS_PATH.write_text(json.dumps(table, indent=2) + "\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("curves", type=Path, nargs="+")
    parser.add_argument("--write", action="store_true", help="refit to all trials and save")
    arguments = parser.parse_args()
    study = Study(read_fitting_curves(arguments.curves))
    print(len(set(study.trials)), "trials,", len(study.targets), "observations,", end=" ")
    print(study.observations.is_censored.sum(), "censored")
    print_holdout_errors(study)
    print_decision_errors(study)
    if arguments.write:
        write_coefficients(study)


if __name__ == "__main__":
    main()
