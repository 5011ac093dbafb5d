"""Replay the curves through the online correction, and report its error and coverage.

python benchmarks/predictor/online.py curves.jsonl
"""

import argparse
from pathlib import Path

import numpy as np
from study import FIRST_TUNING_SEED, build_record, build_training, read_fitting_curves

from orbital_rebalancer.prediction import progress
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.prediction.trials import count_rounds_to_target
from orbital_rebalancer.scenario.schema import DataSettings, Scenario

CHECKPOINTS = (0.0, 0.1, 0.25, 0.5, 0.75, 0.9)
"""Shares of a run's rounds."""
CASES = {
    # name: (source, model, target, the source that the predictor assumes)
    "patch_cnn, EuroSAT, 0.75": ("images", "patch_cnn", 0.75, "images"),
    "patch_cnn, EuroSAT, 0.80": ("images", "patch_cnn", 0.80, "images"),
    "patch_cnn, EuroSAT, 0.83": ("images", "patch_cnn", 0.83, "images"),
    "mlp, EuroSAT, 0.65": ("images", "mlp", 0.65, "images"),
    "patch_cnn, synthetic, 0.80": ("synthetic", "patch_cnn", 0.80, "synthetic"),
    "mlp, synthetic, 0.80": ("synthetic", "mlp", 0.80, "synthetic"),
    "synthetic with EuroSAT's constants": ("synthetic", "patch_cnn", 0.80, "images"),
    "EuroSAT with the synthetic constants": ("images", "patch_cnn", 0.80, "synthetic"),
}


def replay_curve(curve, target, assumed_source):
    """Return the predictor, the states at the checkpoints and the final progress, or None."""
    round_count = count_rounds_to_target(curve.accuracies, target)
    if round_count is None:
        return None
    training = build_training(curve.trial, target)
    scenario = Scenario(data=DataSettings(source=assumed_source), training=training)
    predictor = build_predictor(scenario, 10)
    rounds = [predictor.predict_rounds(counts) for counts in build_record(curve).sample_counts]
    states = [progress.ProgressState()]
    for index in range(round_count):
        state = progress.record_progress(states[-1], rounds[curve.phase_indices[index]])
        states.append(progress.record_accuracy(predictor, state, curve.accuracies[index], target))
    selected = [states[int(share * round_count)] for share in CHECKPOINTS]
    return predictor, selected, states[-1].progress


def replay_case(curves, case):
    source, model, target, assumed_source = case
    replays = (
        replay_curve(curve, target, assumed_source)
        for curve in curves
        if (curve.trial.source, curve.trial.model) == (source, model)
        and curve.trial.seed < FIRST_TUNING_SEED
    )
    return [replay for replay in replays if replay]


def compute_ratios(replays):
    """Return estimated over actual final progress, as [run, checkpoint, median/low/high]."""
    return np.array(
        [
            [
                np.add(progress.estimate_remaining_progress(predictor, state), state.progress)
                / final_progress
                for state in states
            ]
            for predictor, states, final_progress in replays
        ]
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("curves", type=Path, nargs="+")
    curves = read_fitting_curves(parser.parse_args().curves)
    print("Median error of the total rounds / coverage of the 90% interval")
    print("| Case | Runs |", " | ".join(f"{share:.0%} done" for share in CHECKPOINTS), "|")
    print("|---" * (len(CHECKPOINTS) + 2) + "|")
    for name, case in CASES.items():
        ratios = compute_ratios(replay_case(curves, case))
        errors = np.median(np.abs(ratios[..., 0] - 1), axis=0)
        is_covered = (ratios[..., 1] <= 1 + 1e-9) & (ratios[..., 2] >= 1 - 1e-9)
        cells = map("{:.1%} / {:.0%}".format, errors, is_covered.mean(axis=0))
        print(f"| {name} | {len(ratios)} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
