"""Run link-free trials and append their accuracy curves to a JSON Lines file.

python benchmarks/predictor/collect.py eurosat_rgb.zip curves.jsonl --seeds 0 3000
python benchmarks/predictor/collect.py eurosat_rgb.zip curves.jsonl --trials trials.jsonl
"""

import argparse
import itertools
import multiprocessing
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
from designs import TRAINING_KEYS, Curve, Trial, build_placements, draw_trial
from threadpoolctl import threadpool_limits

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.prediction.trials import generate_recalls, render_tile_pool
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.aggregation import DivergenceError

MAX_ROUND_COUNT = 1500
tile_sources = {}
"""(dataset, pool) by Trial.source. The workers inherit it."""


def build_scenario(trial):
    overrides = {f"training.{key}": getattr(trial, key) for key in TRAINING_KEYS}
    overrides |= {
        f"data.{key}": getattr(trial, key) for key in ("skew", "alpha", "classes_per_satellite")
    }
    return load_scenario(None, {"seed": trial.seed, "data.tiles_per_satellite": 20000, **overrides})


@cache
def get_world(satellite_count):
    shape = {"constellation.planes": 6, "constellation.satellites_per_plane": satellite_count // 6}
    return build_world(load_scenario(None, shape))


def run_trial(trial):
    dataset, pool = tile_sources[trial.source]
    scenario = build_scenario(trial)
    world = get_world(trial.satellite_count)
    label_counts = build_label_counts(scenario, dataset.spec.class_names, world)
    placements, get_phase = build_placements(trial, label_counts)
    held_counts = [placement.held_counts.tolist() for placement in placements]
    totals = [placement.totals.tolist() for placement in placements]
    curve = Curve(trial, held_counts, totals, [], [], [])
    sequence = (placements[get_phase(index)] for index in range(MAX_ROUND_COUNT))
    sample_count = 0
    try:
        for index, recalls in enumerate(generate_recalls(scenario, dataset, pool, sequence)):
            held, drawn = placements[get_phase(index)]
            sample_count += np.minimum(held.sum(1), drawn).sum()
            curve.phase_indices.append(get_phase(index))
            curve.accuracies.append(round(float(recalls.mean()), 4))
            curve.min_recalls.append(round(float(recalls.min()), 3))
            has_reached = index >= 2 and min(curve.accuracies[-3:]) >= trial.stop_accuracy
            if has_reached or sample_count >= trial.sample_budget:
                break
    except DivergenceError:
        pass  # the curve ends here, and counts as censored
    return curve


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("images", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--trials", type=Path, help="JSON Lines of Trial, from tune.py")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 0), metavar=("FIRST", "STOP"))
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    listed = arguments.trials.read_bytes() if arguments.trials else b""
    trials = itertools.chain(
        msgspec.json.Decoder(Trial).decode_lines(listed), map(draw_trial, range(*arguments.seeds))
    )
    shard = list(trials)[arguments.shard[0] :: arguments.shard[1]]
    threadpool_limits(1)
    for name, source in (("images", str(arguments.images.resolve())), ("synthetic", "synthetic")):
        scenario = load_scenario(None, {"data.source": source})
        dataset = load_dataset(scenario)
        tile_sources[name] = dataset, render_tile_pool(scenario, dataset, get_world(6))
    context = multiprocessing.get_context("fork")
    with context.Pool(arguments.workers) as workers, arguments.output.open("ab", 0) as file:
        for curve in workers.imap_unordered(run_trial, shard):
            file.write(msgspec.json.encode(curve) + b"\n")


if __name__ == "__main__":
    main()
