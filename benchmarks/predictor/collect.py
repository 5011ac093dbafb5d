"""Train link-free trials of random designs, and append their accuracy curves to a JSONL file."""

import argparse
import json
import time
from functools import cache
from pathlib import Path

import msgspec
from designs import KINDS, build_held_counts, build_scenario, draw_design, remove_absent_classes
from threadpoolctl import threadpool_limits

from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.trainer import build_trainer
from orbital_rebalancer.training.trial import Trial, render_tile_pool

FINAL_ACCURACIES = {"eurosat": (0.89, 0.75, 0.92), "synthetic": (0.93, 0.90, 0.95)}
"""A trial ends here, for patch_cnn, mlp and the PyTorch models."""
EVALUATION_SHARE = 0.03
"""Share of the rounds so far after which the model is evaluated again."""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("eurosat", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--seeds", type=int, nargs=2, required=True, metavar=("FIRST", "STOP"))
    parser.add_argument("--sources", nargs="+", default=["eurosat"] * 4 + ["synthetic"])
    parser.add_argument("--models", nargs="+", default=["patch_cnn"] * 5 + ["mlp"])
    parser.add_argument("--algorithms", nargs="+", required=True)
    parser.add_argument("--kinds", nargs="+", choices=sorted(set(KINDS)), default=KINDS)
    parser.add_argument("--max-cpu-s", type=float, default=20, help="per trial")
    parser.add_argument("--jobs", type=int, default=5)
    arguments = parser.parse_args()
    threadpool_limits(1)
    paths = {"eurosat": str(arguments.eurosat.absolute()), "synthetic": "synthetic"}

    @cache
    def load_source(source):
        inputs = load_inputs(load_scenario(None, {"data.source": paths[source]}))
        return inputs.dataset, render_tile_pool(inputs.scenario, inputs.dataset, inputs.world)

    def run_trial(seed):
        design = draw_design(
            seed, arguments.sources, arguments.models, arguments.algorithms, arguments.kinds
        )
        dataset, pool = load_source(design.source)
        scenario = build_scenario(design, paths[design.source])
        trainer = build_trainer(scenario, dataset.spec)
        held_counts = build_held_counts(design)
        recipe = list_recipes(scenario, trainer.model.layout, None, held_counts)[-1]
        recipe = msgspec.structs.replace(recipe, has_recovery=True, has_tally=True)  # as in "auto"
        trial = Trial(scenario, dataset, pool, trainer)
        final = FINAL_ACCURACIES[design.source][{"patch_cnn": 0, "mlp": 1}.get(design.model, 2)]
        row = {"design": design._asdict(), "rounds": [], "accuracies": []}
        deadline_s = time.process_time() + arguments.max_cpu_s
        while time.process_time() < deadline_s and min(row["accuracies"][-3:], default=0) < final:
            for _ in range(max(int(EVALUATION_SHARE * trial.round_count), 1)):
                counts = remove_absent_classes(design, held_counts, trial.round_count)
                result = trial.run_round(recipe, counts, design.sample_total)
            row["rounds"].append(trial.round_count)
            row["accuracies"].append(round(float(result.recalls.mean()), 3))
        row["min_recall"] = round(float(result.recalls.min()), 2)
        with arguments.output.open("a") as file:
            file.write(json.dumps(row, separators=(",", ":")) + "\n")

    for source in arguments.sources:
        load_source(source)
    map_in_workers(run_trial, range(*arguments.seeds), arguments.jobs)


if __name__ == "__main__":
    main()
