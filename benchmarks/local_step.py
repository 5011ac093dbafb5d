"""Print the CPU time per satellite and round of link-free training, and the validation accuracy.

Example: python benchmarks/local_step.py eurosat_rgb.zip --satellites 600 --samples 1 --seeds 0 1
"""

import argparse
import json
import os
import time
from pathlib import Path

from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import numpy as np

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.trainer import build_trainer
from orbital_rebalancer.training.trial import Trial, render_tile_pool

SCENARIO_PATH = Path(__file__).parents[1] / "examples" / "orbit.toml"


def run_trial(arguments, seed):
    keys = {
        "seed": seed,
        "data.source": arguments.source,
        "training.algorithm": arguments.algorithm,
    }
    scenario = load_scenario(SCENARIO_PATH, keys)
    dataset, world = load_dataset(scenario), build_world(scenario)
    held_counts = build_label_counts(scenario, dataset.spec.class_names, world)
    trainer = build_trainer(scenario, dataset.spec)
    (recipe,) = list_recipes(scenario, trainer.model.layout, world, is_led_from_orbit=True)
    trial = Trial(scenario, dataset, render_tile_pool(scenario, dataset, world), trainer)
    totals = np.zeros(len(held_counts), np.int64)
    totals[:: len(totals) // arguments.satellites] = arguments.samples
    start_s = time.process_time()
    rounds = [trial.run_round(recipe, held_counts, totals) for _ in range(arguments.rounds)]
    step_us = 1e6 * (time.process_time() - start_s) / (len(rounds) * np.count_nonzero(totals))
    middle, last = (float(rounds[index].recalls.mean()) for index in (len(rounds) // 2, -1))
    return {"seed": seed, "step_us": round(step_us), "middle_accuracy": middle, "accuracy": last}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", help="The value of data.source.")
    parser.add_argument("--algorithm", default="shampoo")
    parser.add_argument("--satellites", type=int, default=600, help="A divisor of 600.")
    parser.add_argument("--samples", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        print(json.dumps(run_trial(arguments, seed)), flush=True)


if __name__ == "__main__":
    main()
