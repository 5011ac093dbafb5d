"""CPU time, on one core, from snapshot to executable plan, over the epochs of fault-free runs.

The runs train nothing: each ends when the predictor's progress reaches the target.

Usage: python benchmarks/routing_planning_time.py SCENARIO [--seeds 0 1 2] [--set KEY=VALUE ...]
"""

import argparse
import time

import numpy as np

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.scenario.loader import load_scenario


def measure_epochs(scenario, max_epoch_count):
    """Yield each epoch's index, planning time, plan ages, tile hops, tiles and duration."""
    inputs = load_inputs(scenario)
    world = inputs.world
    planner = Planner(scenario, world, inputs.label_counts, inputs.class_names, inputs.profile)
    snapshot, progress = planner.build_initial_snapshot(), 0.0
    while progress < 1 and snapshot.epoch <= max_epoch_count:
        start_s = time.process_time()
        schedule = planner.schedule_epoch(snapshot)
        cpu_s = time.process_time() - start_s
        hops = schedule.hops[schedule.hops["kind"] == HopKind.TILES]
        starts_s = hops["start_s"][np.unique(hops["transfer"], return_index=True)[1]]
        yield (
            snapshot.epoch,
            cpu_s,
            schedule.plan_age_s,
            (starts_s - snapshot.time_s).max(initial=0),
            len(hops),
            schedule.transfers["tile_count"].sum(),
            schedule.deadline_s - snapshot.time_s,
        )
        snapshot = advance_snapshot(snapshot, schedule, world)
        if len(schedule.training):
            progress += 1 / decode_state(snapshot).predicted_rounds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--variant", action="append", default=[], dest="variants")
    parser.add_argument("--epochs", type=int, default=200, help="upper bound per run")
    arguments = parser.parse_args()
    rows = []
    for seed in arguments.seeds:
        scenario = load_scenario(
            arguments.scenario, [f"seed={seed}", *arguments.overrides], arguments.variants
        )
        rows += measure_epochs(scenario, arguments.epochs)
    epochs, cpu_s, solve_ages_s, packing_ages_s, hop_counts, tile_counts, durations_s = np.array(
        rows
    ).T
    first_s, cpu_s = cpu_s[epochs == 1].max(), cpu_s[epochs > 1]
    print(
        f"{len(rows)} epochs: first {first_s:.2f} s, then median {np.median(cpu_s):.3f} s, "
        f"p99 {np.percentile(cpu_s, 99):.2f} s, max {cpu_s.max():.2f} s; "
        f"transfers start at most {solve_ages_s.max():.0f} s after their solve and "
        f"{packing_ages_s.max():.0f} s after their revalidation; "
        f"at most {hop_counts.max():.0f} tile hops an epoch; "
        f"{tile_counts.sum():.0f} tiles in {durations_s.sum():.1f} s of mission time"
    )


if __name__ == "__main__":
    main()
