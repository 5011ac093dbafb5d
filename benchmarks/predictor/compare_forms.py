"""Compare measures of skew, leaving one family of trials out of each fit.

python benchmarks/predictor/compare_forms.py eurosat_rgb.zip curves.jsonl

Every form shares the terms for local steps, trainer settings and participants. Only patch_cnn on
the images is used, because the gradient-based form needs a pilot model for each model and data set.
"""

import argparse
import multiprocessing
from functools import partial
from pathlib import Path

import numpy as np
from designs import FAMILIES
from study import FIRST_TUNING_SEED, Study, read_fitting_curves
from threadpoolctl import threadpool_limits

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.prediction.formula import compute_contributions, summarize_samples
from orbital_rebalancer.prediction.trials import render_tile_pool
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario
from orbital_rebalancer.training.trainer import build_trainer

PILOT_ROUND_COUNT = 20
PROBE_SAMPLE_COUNT = 2048
shared = {}
"""The curves and the forms. The workers inherit it."""


def measure_gradient_products(images):
    """Return the Gram matrix[C, C] of the classes' mean gradients at a pilot model."""
    scenario = load_scenario(None, {"data.source": str(images.resolve())})
    dataset = load_dataset(scenario)
    pool = render_tile_pool(scenario, dataset, build_world(scenario))
    trainer, rng = build_trainer(scenario, dataset.spec), np.random.default_rng(0)
    parameters = trainer.initialize(0)
    for _ in range(PILOT_ROUND_COUNT):
        labels = rng.integers(len(pool), size=PROBE_SAMPLE_COUNT)
        tiles = pool[labels, rng.integers(pool.shape[1], size=len(labels))]
        parameters += trainer.train(parameters, tiles, labels, rng)
    overrides = {"learning_rate": 1e-4, "gradient_clip": 1e9, "logit_adjustment": False}
    overrides = {f"training.{key}": value for key, value in overrides.items()}
    prober = build_trainer(apply_overrides(scenario, overrides), dataset.spec)
    gradients = np.array(
        [
            prober.train(parameters, tiles, np.full(len(tiles), label), rng)
            for label, tiles in enumerate(pool[:, :PROBE_SAMPLE_COUNT])
        ]
    )
    products = gradients @ gradients.T
    return products / products.diagonal().mean()


def measure_nothing(counts, mixes):
    return np.zeros(counts.shape[:-1])


def measure_l1(counts, mixes):
    return np.abs(mixes - 1 / mixes.shape[-1]).sum(-1)


def measure_kl(counts, mixes):
    return (mixes * np.log(np.maximum(mixes * mixes.shape[-1], 1e-12))).sum(-1)


def measure_absence(counts, mixes):
    return np.exp(-counts / 72).mean(-1)


def measure_gradient_dissimilarity(products, counts, mixes):
    """Return |g_n - g|^2, where g_n mixes the class gradients and g is the balanced gradient."""
    deviations = mixes - 1 / mixes.shape[-1]
    return 4 * ((deviations @ products) * deviations).sum(-1)


def summarize_with_measures(measure, drift_measure, counts, batch_sizes, constants):
    """Replace the deficit and the drift by weighted means of per-satellite measures."""
    totals = counts.sum(-1)
    mixes = counts / np.maximum(totals, 1e-9)[..., None]
    weights = totals / np.maximum(totals.sum(-1, keepdims=True), 1e-9)
    deficit = (weights * measure(counts, mixes)).sum(-1)
    local_shares = 1 - 1 / np.maximum(totals / batch_sizes[:, None], 1)
    drift = (weights * local_shares * (drift_measure or measure)(counts, mixes)).sum(-1)
    if drift_measure is measure_absence:
        drift = drift**6.4
    return summarize_samples(counts, batch_sizes, constants)._replace(deficit=deficit, drift=drift)


def summarize_by_class(counts, batch_sizes, constants):
    """Average the coverage over a class's pairs before the logarithm."""
    per_row = {name: values[:, None] for name, values in constants.items()}
    sums, factors, terms = compute_contributions(counts, batch_sizes[:, None], per_row)
    others = [part.sum(-1, keepdims=True) - part for part in (factors, terms)]
    coverage = ((factors * others[0] + others[1]) / (counts.shape[-1] - 1) + terms).sum(-2)
    floors = np.exp(per_row["pair_floor"])
    shares = (coverage / np.maximum(sums[..., :1].sum(-2), 1e-9) + floors) / (1 + floors)
    deficit = np.maximum(-np.log(shares).mean(-1), 0)
    return summarize_samples(counts, batch_sizes, constants)._replace(deficit=deficit)


def summarize_without(field, counts, batch_sizes, constants):
    summary = summarize_samples(counts, batch_sizes, constants)
    return summary._replace(**{field: np.zeros(len(counts))})


def list_forms(products):
    gradient_measure = partial(measure_gradient_dissimilarity, products)
    return {
        "Steps and pooled mix only": partial(summarize_with_measures, measure_nothing, None),
        "L1 distance": partial(summarize_with_measures, measure_l1, None),
        "KL divergence": partial(summarize_with_measures, measure_kl, None),
        "KL + absence": partial(summarize_with_measures, measure_kl, measure_absence),
        "Gradient dissimilarity": partial(summarize_with_measures, gradient_measure, None),
        "Coverage by class": summarize_by_class,
        "Coverage by pair": summarize_samples,
        **{
            f"Coverage by pair, no {field}": partial(summarize_without, field)
            for field in ("drift", "imbalance", "concentration")
        },
    }


def evaluate_form(name):
    study = Study(shared["curves"], shared["forms"][name])
    families = study.get_column("family")
    residuals = np.empty(len(families))
    for family in FAMILIES:
        residuals[families == family] = study.fit_residuals(families != family)[1][
            families == family
        ]
    is_scored = (study.targets >= 0.75) & (study.get_column("seed") < FIRST_TUNING_SEED)
    loss = np.mean(study.observations.compute_deviances(residuals)[is_scored] ** 2)
    errors = np.abs(np.expm1(-residuals))
    is_reached = is_scored & ~study.observations.is_censored
    medians = [np.median(errors[is_reached & (families == family)]) for family in FAMILIES]
    cells = " | ".join(f"{median:.0%}" for median in medians)
    return f"| {name} | {loss:.2f} | {study.format_errors(residuals, is_scored)} | {cells} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("images", type=Path)
    parser.add_argument("curves", type=Path, nargs="+")
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    threadpool_limits(1)
    shared["forms"] = list_forms(measure_gradient_products(arguments.images))
    shared["curves"] = [
        curve
        for curve in read_fitting_curves(arguments.curves)
        if (curve.trial.source, curve.trial.model) == ("images", "patch_cnn")
    ]
    columns = ["Form", "Loss", "Reached", "Median", "p90", "Worst", "Censored misses", *FAMILIES]
    print("|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    with multiprocessing.get_context("fork").Pool(arguments.workers) as workers:
        for row in workers.imap(evaluate_form, shared["forms"]):
            print(row, flush=True)


if __name__ == "__main__":
    main()
