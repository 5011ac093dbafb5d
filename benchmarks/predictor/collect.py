"""Train link-free trials of random designs, and append their accuracy curves to a JSONL file."""

import argparse
import json
import time
from functools import cache
from pathlib import Path

import msgspec
from designs import build_held_counts, draw_design
from threadpoolctl import threadpool_limits

from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.trainer import build_trainer
from orbital_rebalancer.training.trial import Trial, render_tile_pool

FINAL_ACCURACIES = {"eurosat": (0.87, 0.72, 0.92), "synthetic": (0.90, 0.87, 0.92)}
"""A trial ends here, for patch_cnn, mlp and the PyTorch models."""
MAX_ROUND_COUNT = 250


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("eurosat", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--seeds", type=int, nargs=2, required=True, metavar=("FIRST", "STOP"))
    parser.add_argument("--sources", nargs="+", default=["eurosat"] * 3 + ["synthetic"])
    parser.add_argument("--models", nargs="+", default=["patch_cnn"] * 5 + ["mlp"])
    parser.add_argument(
        "--algorithms", nargs="+", default=["kfac", "soap", "local_soap", "local_kfac"]
    )
    parser.add_argument("--max-cpu-s", type=float, default=25, help="per trial")
    parser.add_argument("--jobs", type=int, default=5)
    arguments = parser.parse_args()
    threadpool_limits(1)

    @cache
    def load_source(source):
        path = str(arguments.eurosat.absolute()) if source == "eurosat" else source
        inputs = load_inputs(load_scenario(None, {"data.source": path}))
        return inputs, render_tile_pool(inputs.scenario, inputs.dataset, inputs.world)

    def run_trial(seed):
        design = draw_design(seed, arguments.sources, arguments.models, arguments.algorithms)
        inputs, pool = load_source(design.source)
        # Seeds from 200 on are kept for measurements.
        overrides = {"seed": seed % 200, "training.model": design.model}
        overrides |= {"ground.uplink_rate_bps": 250e3 if design.has_slow_uplink else 1e9}
        scenario = apply_overrides(inputs.scenario, overrides)
        trainer = build_trainer(scenario, inputs.dataset.spec)
        named = apply_overrides(scenario, {"training.algorithm": design.algorithm})
        [recipe] = list_recipes(named, trainer.model.layout)
        recipe = msgspec.structs.replace(recipe, has_recovery=True)  # as with algorithm = "auto"
        trial, held_counts = (
            Trial(scenario, inputs.dataset, pool, trainer),
            build_held_counts(design),
        )
        final = FINAL_ACCURACIES[design.source][{"patch_cnn": 0, "mlp": 1}.get(design.model, 2)]
        accuracies, deadline_s = [], time.process_time() + arguments.max_cpu_s
        while time.process_time() < deadline_s and len(accuracies) < MAX_ROUND_COUNT:
            result = trial.run_round(recipe, held_counts, design.sample_total)
            accuracies.append(round(float(result.recalls.mean()), 4))
            if min(accuracies[-3:]) >= final:
                break
        with arguments.output.open("a") as file:
            file.write(json.dumps({"design": design._asdict(), "accuracies": accuracies}) + "\n")

    for source in arguments.sources:
        load_source(source)
    map_in_workers(run_trial, range(*arguments.seeds), arguments.jobs)


if __name__ == "__main__":
    main()
