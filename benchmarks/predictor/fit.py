"""Fits defaults.json to the collected trials, and prints the held-out errors."""

import copy
import functools
import itertools
import json
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.data_sets import DATA_SETS
from benchmarks.predictor import designs
from benchmarks.predictor.designs import Design
from orbital_rebalancer.datasets.regions import TileRegions
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.prediction import defaults
from orbital_rebalancer.prediction.builtin import build_builtin_predictor
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.fitting import Effect, Observation, fit_effects
from orbital_rebalancer.prediction.formula import Summary
from orbital_rebalancer.prediction.predictor import bind_held_counts, bind_regions
from orbital_rebalancer.prediction.trials import count_rounds_to_target, extrapolate_curve
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.sampler import compute_expected_samples
from orbital_rebalancer.training.trainer import build_trainer

TARGET_GAPS = (0.25, 0.17, 0.125, 0.095, 0.075, 0.06, 0.048, 0.038, 0.028)
"""Each trial is observed at these distances below the highest accuracy of its model and data."""
HIGH_TARGET_GAPS = (0.02, 0.013, 0.007)
"""A trial with a high_target is observed at these too."""
OBSERVATION_WEIGHT = 0.3
"""The targets of one trial are far from independent."""
FOLD_COUNT = 4
TURNOVER_TRAINING = 12
"""Rounds of unlimited size over which trainers are counted: about 40% of a usual job."""
SUMMARIZED_ROUND_COUNT, ROUND_STRIDE = 6, 20
CLUSTER_CORRELATION = 0.8
"""What measure_regions finds for EuroSAT in 24 clusters."""
JOB_TERMS = {"mlp": (0, 1), "synthetic": (0, 1), "deep": (0, 1), "pretrained": (0, 1)}
SHARED_PRIORS = {
    "ceiling": {"1": (0.93, 0.02), "mlp": (-0.13, 0.03), "synthetic": (0.05, 0.03)}
    | {"mlp*synthetic": (0.1, 0.03), "deep": (0.03, 0.02), "pretrained": (0, 0.02)}
    | {"tied": (0, 0.01), "deep*tied": (0, 0.01), "synthetic*tied": (0, 0.03), "narrow": (0, 0.01)},
    "level": {"1": (3, 1), "mlp*synthetic": (0, 0.5), "tied": (0, 0.3), "deep*tied": (0, 0.3)}
    | JOB_TERMS
    | {"synthetic*tied": (0, 0.5)}
    | {"cropped": (0, 0.3), "synthetic*cropped": (0, 0.3)}
    | {"batch_norm": (-0.4, 0), "narrow": (0.1, 0.1), "classes": (0, 0.3)},
    "level_power": {"1": (1, 0.3)},
    "level_gap": {"1": (0, 0.3), "deep": (0, 0.3), "synthetic": (0, 0.3), "pretrained": (0, 0.3)}
    | {"cropped": (0, 0.3)},
    "batch": {"1": (6, 1), "classes": (0, 0.5), "tied": (0, 0.3)} | JOB_TERMS,
    "batch_power": {"1": (1, 0.3)},
    "imbalance": {"1": (0, 0.3)},
    "rarity": {"1": (0, 1), "narrow": (0, 0.5)},
    "absence": {"1": (-2, 0.5)},
    "reuse": {"1": (-1, 1), "classes": (0, 0.3), "tied": (0, 0.3)} | JOB_TERMS,
    "serial": {"1": (-2, 1)},
    "step_gain": {"1": (-0.2, 0.3)},
    "skew": {"1": (0, 1), "batch_norm": (0.5, 0)},
    "skew_gap": {"1": (0, 0.3)},
    "skew_power": {"1": (0.2, 0.1)},
    "concentration": {"1": (1, 1)},
}
"""The prior mean and deviation of each term of each constant. A deviation of 0 fixes the term."""
ALGORITHM_PRIORS = {
    "ceiling": {
        "1": (0, 0.01),
        "deep": (0, 0.01),
        "tied": (0, 0.01),
        "synthetic": (0, 0.01),
        "deep*tied": (0, 0.01),
    },
    "level": {"1": (0, 1.5), "deep": (0, 0.3), "mlp": (0, 0.3), "synthetic": (0, 0.3)}
    | {"tied": (0, 0.2), "classes": (0, 0.2)},
    "level_power": {"1": (0, 0.3)},
    "batch": {"1": (0, 1)},
}
ONE_GRADIENT_PRIORS = {"batch_power": {"1": (0, 0.3)}, "reuse": {"1": (0, 0.5)}}
LOCAL_STEP_PRIORS = {
    "skew_power": {"1": (0, 0.2)},
    "reuse": {"1": (0.3, 0.3)},
    "serial": {"1": (0, 1.5)},
    "skew": {"1": (0, 1)},
    "skew_gap": {"1": (0, 0.3)},
}
SGD_TERMS = {
    "level": {"momentum": -0.8, "rate": -0.44, "batch": -0.33},
    "skew": {"unadjusted": 0.2},
}
"""From sweeps over the settings of local SGD (journal/predictor-form.md). Trials vary none."""
JOB_DEVIATIONS = {"ceiling": 0.03, "level": 0.3}
"""Of the constants that a pilot measures on other images. They are fitted, but not stored."""


class Row(NamedTuple):
    """One trial at one target."""

    design: Design
    observation: Observation
    covariates: dict[str, float]


def fit_tables(trials: list[dict], fold_count: int = FOLD_COUNT) -> tuple[list[Row], np.ndarray]:
    """Replace the loaded coefficients by fitted ones. Return the rows and held-out residuals."""
    priors = _build_priors({trial["design"]["algorithm"] for trial in trials})
    tables, fitted_terms = defaults.load_coefficients(), []
    tables.clear()
    for table, constants in priors.items():
        for name, terms in constants.items():
            tables.setdefault(table, {})[name] = {term: mean for term, (mean, _) in terms.items()}
            fitted_terms += [(table, name, term) for term in terms if terms[term][1]]
    rows = _list_rows(trials)
    algorithms, effects = np.array([row.design.algorithm for row in rows]), []
    for table, name, term in fitted_terms:
        values = np.array([defaults.evaluate_term(term, row.covariates) for row in rows])
        values *= (algorithms == table) | (table == defaults.SHARED_TABLE)
        effects.append(Effect(name, values, priors[table][name][term][1]))
    for job in sorted({_get_job(row.design) for row in rows if _needs_pilot(row.design)}):
        values = np.array([float(_get_job(row.design) == job) for row in rows])
        effects += [Effect(name, values, deviation) for name, deviation in JOB_DEVIATIONS.items()]

    coefficients, residuals = fit_effects([row.observation for row in rows], effects)
    folds = np.array([row.design.seed // 7 for row in rows]) % max(fold_count, 1)
    for fold in range(fold_count):
        weighted = [
            row.observation._replace(weight=row.observation.weight * (other_fold != fold))
            for row, other_fold in zip(rows, folds, strict=True)
        ]
        residuals[folds == fold] = fit_effects(weighted, effects)[1][folds == fold]
    for (table, name, term), value in zip(fitted_terms, coefficients.tolist(), strict=False):
        digit_count = 3 if name == "ceiling" else 2
        tables[table][name][term] = round(tables[table][name][term] + value, digit_count)
    return rows, residuals


def print_errors(rows: list[Row], residuals: np.ndarray) -> None:
    """A missed target was predicted well before a lower bound on its rounds."""
    is_censored = np.array([row.observation.is_censored for row in rows])
    for title, get_group in (
        ("Algorithm", lambda design: design.algorithm),
        ("Images and model", lambda design: " ".join(_get_job(design))),
        ("Trainers", _describe_trainers),
    ):
        print(f"\n| {title} | Targets reached | Median error | 90th percentile | Missed |")
        groups = np.array([get_group(row.design) for row in rows])
        for group in np.unique(groups):
            errors = np.expm1(np.abs(residuals[(groups == group) & ~is_censored]))
            median, high = np.percentile(errors, [50, 90])
            missed_count = (residuals[(groups == group) & is_censored] > np.log(1.35)).sum()
            print(f"| {group} | {len(errors)} | {median:.0%} | {high:.0%} | {missed_count} |")


def write_tables() -> None:
    tables = (
        f'  "{algorithm}": {{\n'
        + ",\n".join(f'    "{name}": {json.dumps(terms)}' for name, terms in table.items())
        for algorithm, table in defaults.load_coefficients().items()
    )
    defaults.COEFFICIENTS_PATH.write_text("{\n" + "\n  },\n".join(tables) + "\n  }\n}\n")


def _build_priors(algorithms: set[str]) -> dict:
    priors = {defaults.SHARED_TABLE: SHARED_PRIORS}
    for name in sorted(algorithms):
        own_priors = ONE_GRADIENT_PRIORS if sends_one_gradient(name) else LOCAL_STEP_PRIORS
        priors[name] = copy.deepcopy(ALGORITHM_PRIORS | own_priors)
    for name, terms in SGD_TERMS.items() if defaults.SGD_TABLE in priors else ():
        priors[defaults.SGD_TABLE][name] |= {term: (value, 0) for term, value in terms.items()}
    return priors


def _list_rows(trials: list[dict]) -> list[Row]:
    pairs = [(Design(**trial["design"]), trial) for trial in trials]
    max_accuracies, rows = {}, []
    for design, trial in pairs:
        job = _get_job(design)
        max_accuracies[job] = max(max_accuracies.get(job, 0), np.mean(trial["accuracies"][-5:]))
    for design, trial in pairs:
        layout = _build_layout(design.model, design.class_count)
        scenario = designs.build_scenario(design, "synthetic")
        recipe = designs.build_recipe(scenario, layout)
        scenario = replace(scenario, data=replace(scenario.data, source=design.source))
        predictor = build_builtin_predictor(
            scenario, JobProfile(layout, regions=_build_regions(design)), recipe
        )
        if region_map := predictor.region_map:  # A design may lack regions that are validated.
            region_map.fleet_mixes[:] = 1 / designs.REGION_COUNT
        summary = _summarize_rounds(design, predictor, scenario.training.get_sampler())
        covariates = defaults.compute_covariates(scenario, recipe, layout)
        max_accuracy, constants = max_accuracies[_get_job(design)], predictor.constants
        if _needs_pilot(design):
            constants = constants | {"ceiling": max_accuracy + 0.02}
        gaps = TARGET_GAPS + HIGH_TARGET_GAPS * bool(design.high_target)
        for target in (round(max_accuracy - gap, 3) for gap in gaps):
            round_count, is_censored = _measure_rounds(trial, target)
            observation = Observation(
                summary,
                constants | {"target": target},
                round_count,
                is_censored,
                OBSERVATION_WEIGHT,
            )
            crop_share = min(trial.get("crop_round_count", 0) / round_count, 1)
            rows.append(Row(design, observation, covariates | {"cropped": crop_share}))
    return rows


def _summarize_rounds(design: Design, predictor, sampler: str) -> Summary:
    """Bind the tiles as the planner does: members that replace others bring tiles of their own."""
    turnover, summaries = 1.0, []
    if design.cohort_size:
        round_count = TURNOVER_TRAINING * (1 + 670 / design.round_sample_count)
        share = design.cohort_size / design.satellite_count
        seen_share = 1 - (1 - share) * np.exp(-share * round_count / design.dwell_round_count)
        turnover = seen_share / share
    count = SUMMARIZED_ROUND_COUNT if design.cohort_size else 1
    rounds = itertools.islice(designs.iterate_rounds(design), 0, None, ROUND_STRIDE)
    for held_counts, totals in itertools.islice(rounds, count):
        bound = bind_regions(
            bind_held_counts(predictor, turnover * held_counts), held_counts, turnover
        )
        summaries.append(bound.summarize(compute_expected_samples(held_counts, totals, sampler)))
    return Summary(*np.transpose(summaries * (SUMMARIZED_ROUND_COUNT // count)))


def _measure_rounds(trial: dict, target: float) -> tuple[float, bool]:
    """Return the rounds to target, or a lower bound and True."""
    rounds, accuracies = trial["rounds"], trial["accuracies"]
    if count := count_rounds_to_target(accuracies, target):
        return rounds[count - 2] + 1, False  # Not every round was evaluated.
    # A curve that is flat below the target would stay there for longer.
    curve = np.interp(np.arange(1, rounds[-1] + 1), rounds, accuracies).tolist()
    return np.clip(extrapolate_curve(curve, target)[1] / 2, rounds[-1], 3 * rounds[-1]), True


def _build_regions(design: Design) -> TileRegions | None:
    if not design.region_count:
        return None
    counts, regions = designs.build_held_counts(design), designs.draw_regions(design)
    cells = np.argwhere(counts).tolist()
    rows = [(*cell, int(regions[*cell]), int(counts[*cell])) for cell in cells]
    return TileRegions(CLUSTER_CORRELATION, len(counts), designs.REGION_COUNT, rows)


@functools.cache
def _build_layout(model: str, class_count: int):
    scenario = designs.build_scenario(Design(0, "", model, "shampoo", {}, 1, 1), "synthetic")
    names = tuple(map(str, range(class_count)))
    spec = TileSpec(names, scenario.data.tile_size, 3, (0.0,) * 3, (1.0,) * 3)
    return build_trainer(scenario, spec).model.layout


def _get_job(design: Design) -> tuple[str, str]:
    return design.source, design.model.removesuffix("_bn").rpartition("build_")[2]


def _needs_pilot(design: Design) -> bool:
    return design.source in DATA_SETS and design.source != "eurosat"


def _describe_trainers(design: Design) -> str:
    if design.region_count:
        return "few regions"
    if design.track_exponent:
        return "changing, on ground tracks"
    if design.rare_class_ratio > 1:
        return "changing, with rare classes"
    return "changing" if design.cohort_size else "fixed"
