"""Tune the trainer for moving nothing and for floor 100, with the same budget for both.

python benchmarks/predictor/tune.py grid > trials.jsonl
python benchmarks/predictor/tune.py confirm grid_curves.jsonl > trials.jsonl
python benchmarks/predictor/tune.py report confirm_curves.jsonl
"""

import argparse
import itertools
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from designs import SKEWS, Trial, read_curves
from scipy.stats import gmean

from orbital_rebalancer.prediction.trials import count_rounds_to_target

FLOORS = (0, 100)
GRID_SEEDS = (100_000, 100_001)
CONFIRMATION_SEEDS = range(200_000, 200_006)
FINALIST_COUNT = 6
TARGET_ACCURACY = 0.80


def list_grid_trials():
    """List every setting. Large samples get fewer settings, as they cost more."""
    modes = [("quota", True), ("quota", False)]
    small = itertools.product((32, 128), modes, (0.125, 0.25, 0.5), (0.7, 0.9, 0.95))
    medium = itertools.product((256, 512), modes, (0.125, 0.25, 0.5), (0.8, 0.9))
    large = itertools.product((2048,), modes[:1], (0.125, 0.25, 0.5), (0.7, 0.85))
    uniform = itertools.product((128, 512), [("uniform", True)], (0.25,), (0.9,))
    # The first results put the optimum for moving nothing at the edge of the grid above.
    beyond = itertools.product((64, 128, 256), modes[1:], (0.5, 1.0), (0.9, 0.95, 0.97))
    unadjusted = itertools.product((2048,), modes[1:], (0.125, 0.25, 0.5), (0.85,))
    settings = dict.fromkeys([*large, *unadjusted, *medium, *uniform, *small, *beyond])
    for setting, skew, floor, seed in itertools.product(settings, SKEWS, FLOORS, GRID_SEEDS):
        samples, (sampler, logit_adjustment), learning_rate, server_momentum = setting
        max_round_count = 6000 / (6 + samples / 50)  # 6,000 s of mission time
        yield Trial(
            family=skew,
            seed=seed,
            skew=skew,
            floor=floor,
            samples=samples,
            sampler=sampler,
            logit_adjustment=logit_adjustment,
            learning_rate=learning_rate,
            server_momentum=server_momentum,
            stop_accuracy=TARGET_ACCURACY,
            sample_budget=min(8e6, 60 * samples * max_round_count),
        )


def list_long_round_trials():
    """List the settings for a sparse mesh, where a round takes minutes besides training."""
    settings = itertools.product((True, False), (0.125, 0.25, 0.5), (0.7, 0.85), FLOORS, GRID_SEEDS)
    for logit_adjustment, learning_rate, server_momentum, floor, seed in settings:
        yield Trial(
            family="shards",
            seed=seed,
            skew="shards",
            floor=floor,
            samples=4096,
            logit_adjustment=logit_adjustment,
            learning_rate=learning_rate,
            server_momentum=server_momentum,
            stop_accuracy=TARGET_ACCURACY,
            sample_budget=25e6,
        )


class Score(NamedTuple):
    """One setting over its seeds. A trial that missed the target counts as twice its length."""

    trial: Trial
    time_s: float  # geometric mean
    rounds: float
    missed_count: int
    seed_count: int
    best_accuracy: float

    def get_sort_key(self):
        always_missed = self.missed_count == self.seed_count
        return (always_missed, -self.best_accuracy if always_missed else self.time_s)


def rank_settings(curves, overhead_s):
    """Return the scores of each (skew, floor), best first."""
    groups = defaultdict(list)
    for curve in curves:
        groups[msgspec.structs.replace(curve.trial, seed=0)].append(curve.accuracies)
    rankings = defaultdict(list)
    for trial, runs in groups.items():
        counts = [count_rounds_to_target(run, TARGET_ACCURACY) for run in runs]
        rounds = gmean([count or 2 * len(run) for count, run in zip(counts, runs, strict=True)])
        time_s = rounds * (overhead_s + trial.samples / 50)
        best_accuracy = np.mean([max(run) for run in runs])
        score = Score(trial, time_s, rounds, counts.count(None), len(runs), best_accuracy)
        rankings[trial.skew, trial.floor].append(score)
    return {key: sorted(rankings[key], key=Score.get_sort_key) for key in sorted(rankings)}


def list_confirmation_trials(rankings):
    for scores in rankings.values():
        for score, seed in itertools.product(scores[:FINALIST_COUNT], CONFIRMATION_SEEDS):
            yield msgspec.structs.replace(score.trial, seed=seed, sample_budget=12e6)


def print_report(rankings, row_count):
    print("| Skew | Floor | Samples | Sampler | Logit | Rate | Momentum | Rounds | Time | Missed |")
    print("|---" * 10 + "|")
    for scores in rankings.values():
        for trial, time_s, rounds, missed_count, seed_count, _ in scores[:row_count]:
            cells = (
                *(trial.skew, trial.floor, trial.samples, trial.sampler, trial.logit_adjustment),
                *(trial.learning_rate, trial.server_momentum, round(rounds), round(time_s)),
                f"{missed_count}/{seed_count}",
            )
            print("|", " | ".join(map(str, cells)), "|")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stage", choices=["grid", "confirm", "report"])
    parser.add_argument("curves", type=Path, nargs="*")
    parser.add_argument("--overhead-s", type=float, default=6, help="of a round, besides training")
    parser.add_argument("--rows", type=int, default=FINALIST_COUNT)
    arguments = parser.parse_args()
    rankings = rank_settings(read_curves(arguments.curves), arguments.overhead_s)
    if arguments.stage == "report":
        print_report(rankings, arguments.rows)
        return
    grid = itertools.chain(list_long_round_trials(), list_grid_trials())
    for trial in grid if arguments.stage == "grid" else list_confirmation_trials(rankings):
        print(msgspec.json.encode(trial).decode())


if __name__ == "__main__":
    main()
