"""Plan every epoch of a run, with the predictor standing in for training.

usage: python benchmarks/scheduling.py SCENARIO [section.key=value ...]

Prints the predicted mission time, the quick forecast beside it, and the CPU time per epoch.
"""

import argparse
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.search.actions import Action
from orbital_rebalancer.scenario.loader import load_scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("overrides", nargs="*")
    arguments = parser.parse_args()
    inputs = load_inputs(load_scenario(arguments.scenario, arguments.overrides))
    scenario, world = inputs.scenario, inputs.world
    planner = Planner(scenario, world, inputs.label_counts, inputs.class_names, inputs.profile)
    snapshot = planner.build_initial_snapshot()
    progress, moved_count, plan_age_s, epoch_times_s = 0.0, 0, 0.0, []
    predictor = planner.strategy.get_option(Action()).predictor
    while progress < 1 and snapshot.time_s < scenario.training.horizon_s:
        start_s = time.process_time()
        schedule = planner.schedule_epoch(snapshot)
        epoch_times_s.append(time.process_time() - start_s)
        if len(schedule.training):
            progress += 1 / predictor.predict_rounds(schedule.sample_counts.astype(float))
        moved_count += int(schedule.transfers["tile_count"].sum())
        plan_age_s = max(plan_age_s, schedule.plan_age_s)
        snapshot = advance_snapshot(snapshot, schedule, world)

    start_s = time.process_time()
    forecast = forecast_run(planner)
    forecast_s = time.process_time() - start_s
    median_ms, max_ms = 1000 * np.percentile(epoch_times_s, [50, 100])
    moved_share = moved_count / inputs.label_counts.sum()
    print(f"mission time {snapshot.time_s:.0f} s in {snapshot.round_count} rounds")
    print(f"moved {moved_share:.2%} of the tiles, plan age at most {plan_age_s:.0f} s")
    print(f"CPU time per epoch: median {median_ms:.1f} ms, maximum {max_ms:.0f} ms")
    print(f"forecast {forecast.mission_time_s:.0f} s, in {forecast_s:.2f} s of CPU time")


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
