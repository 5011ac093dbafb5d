"""Tests the planner on small fleets with uneven processors, batteries, stores and stations.

    python -m benchmarks.planner.monotonicity OUTPUT_DIRECTORY --fleets 0-199

A fleet fails if more of one resource makes its job over MAX_TIME_RATIO times later, as the mean of
SEEDS, or if `planned` misses a target that `none` or `full` reaches. A run that misses its target
counts with the horizon. A fleet takes about a minute of CPU time. The exit status is 1 if a
fleet fails.

OUTPUT_DIRECTORY/INDEX/RESOURCE gets the scenario and the time of each run. A repeated command skips
the runs that exist, so use a new directory for a changed planner.
"""

import argparse
import multiprocessing
import os
import shutil
import sys
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean

from benchmarks.planner.small_fleets import (
    HORIZON_S,
    RESOURCES,
    draw_small_fleet,
    write_small_scenario,
)
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.processes.parallel import get_core_count
from orbital_rebalancer.experiments.seeds import parse_seeds
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.outputs import read_json, write_json
from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
from orbital_rebalancer.runs.run import run_scenario
from orbital_rebalancer.scenario.loader import apply_overrides, format_scenario

SEEDS = 0, 1, 2
MAX_TIME_RATIO = 1.5
FIXED_POLICIES = "none", "full"
BASELINE = "baseline"


def measure_time(root: Path, index: int, resource: str, policy: str, seed: int) -> float | None:
    """Return the mission time to the target, or None if the run misses it."""
    directory = root / str(index) / resource
    if not (path := directory / f"{policy}-{seed}.json").exists():
        scenario = write_small_scenario(draw_small_fleet(index, resource), directory)
        scenario = apply_overrides(scenario, {"planner.policy": policy, "seed": seed})
        path.with_suffix(".toml").write_text(format_scenario(scenario))
        shutil.rmtree(run_directory := path.with_suffix(""), ignore_errors=True)
        try:
            summary = run_scenario(load_inputs(scenario), run_directory, engine="in-process")
        except InfeasibleError as error:
            summary = {"reached_target": False, "error": str(error)}
        write_json(path, summary)
        shutil.rmtree(run_directory, ignore_errors=True)
    summary = read_json(path)
    return float(summary["mission_time_s"]) if summary["reached_target"] else None


def check_fleet(root: Path, resources: Sequence[str] | None, index: int) -> list[str]:
    """Print the mean times of fleet index, and return a message for each rule that it breaks."""
    failures, means_s = [], {}
    for resource in BASELINE, *(resources or [RESOURCES[index % len(RESOURCES)]]):
        measure = partial(measure_time, root, index, resource)
        times_s = {seed: measure("planned", seed) for seed in SEEDS}
        means_s[resource] = mean(time_s or HORIZON_S for time_s in times_s.values())
        if (ratio := means_s[resource] / means_s[BASELINE]) > MAX_TIME_RATIO:
            failures.append(f"more {resource} makes the job {ratio:.2f} times later")
        failures += [
            f"{resource}, seed {seed}: planned misses the target, and {policy} reaches it"
            for seed, time_s in times_s.items()
            for policy in FIXED_POLICIES
            if time_s is None and measure(policy, seed) is not None
        ]
    cells = (f"{resource} {time_s:.1f} s" for resource, time_s in means_s.items())
    print(f"fleet {index}: {', '.join(cells)}", *failures, sep="\n  FAILED: ", flush=True)
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--fleets", type=parse_seeds, default="0-29", help="default: 0-29")
    parser.add_argument(
        "--resources", nargs="+", choices=RESOURCES, help="default: one for each fleet, in turn"
    )
    parser.add_argument("--jobs", type=int, default=get_core_count(), help="default: all cores")
    arguments = parser.parse_args()
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    check = partial(check_fleet, arguments.output_directory.absolute(), arguments.resources)
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as executor:
        failed_count = sum(map(bool, executor.map(check, arguments.fleets)))
    print(f"{failed_count} of {len(arguments.fleets)} fleets failed")
    sys.exit(bool(failed_count))


if __name__ == "__main__":
    main()
