"""F1: wall-clock time from snapshot to executable plan, over the epochs of fault-free runs.

The runs train nothing: each ends when the predictor's progress reaches the target.

Usage: python benchmarks/routing_planning_time.py SCENARIO [--seeds 0 1 2] [--set KEY=VALUE ...]
"""

import argparse
import time

import numpy as np
from routing_instances import CLASS_NAMES

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.snapshots import advance_snapshot
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import load_scenario


def measure_epochs(scenario, max_epoch_count):
    """Yield each epoch's planning wall-clock time, plan age, transfer count and hop count."""
    world = build_world(scenario)
    label_counts = build_label_counts(scenario, CLASS_NAMES, world)
    planner = Planner(scenario, world, label_counts, CLASS_NAMES, load_inputs(scenario).profile)
    snapshot, progress = planner.build_initial_snapshot(), 0.0
    while progress < 1 and snapshot.epoch <= max_epoch_count:
        start_s = time.perf_counter()
        schedule = planner.schedule_epoch(snapshot)
        wall_s = time.perf_counter() - start_s
        yield wall_s, schedule.plan_age_s, len(schedule.transfers), len(schedule.hops)
        if len(schedule.training):
            progress += 1 / planner.predictor.predict_rounds(schedule.sample_counts.astype(float))
        snapshot = advance_snapshot(snapshot, schedule, world)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--epochs", type=int, default=200, help="upper bound per run")
    arguments = parser.parse_args()
    rows = []
    for seed in arguments.seeds:
        scenario = load_scenario(arguments.scenario, [f"seed={seed}", *arguments.overrides])
        rows += measure_epochs(scenario, arguments.epochs)
    wall_s, ages_s, transfer_counts, hop_counts = np.array(rows).T
    print(
        f"{len(rows)} epochs: median {np.median(wall_s):.3f} s, "
        f"p99 {np.percentile(wall_s, 99):.2f} s, max {wall_s.max():.2f} s, "
        f"{wall_s.sum() / len(arguments.seeds):.1f} s a run; max plan age {ages_s.max():.0f} s; "
        f"at most {transfer_counts.max():.0f} transfers and {hop_counts.max():.0f} hops an epoch"
    )


if __name__ == "__main__":
    main()
