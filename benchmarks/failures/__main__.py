"""The failure benchmark: mission time with faults, over that of the same seed without.

    python benchmarks/failures DATA_DIRECTORY OUTPUT_DIRECTORY
    python benchmarks/failures DATA_DIRECTORY OUTPUT_DIRECTORY --small --case outages --seeds 0-2

DATA_DIRECTORY holds eurosat_rgb.zip. Each run uses the in-process engine and is checked. Runs that
have a row in OUTPUT_DIRECTORY/runs.csv are skipped, so use a new directory after changing the code,
--small or --set. The exit status is 1 if a run fails or `check` finds a violation.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from cases import CASES, CHAINS, MESHES, NO_FAULTS, SMALL_TARGET_ACCURACY, Run
from measurement import Options, execute_run, read_results, write_results
from slowdowns import format_table

from orbital_rebalancer.base.processes.parallel import get_core_count
from orbital_rebalancer.experiments.seeds import parse_seeds


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--case", action="append", choices=[NO_FAULTS, *CASES], help="default: all")
    parser.add_argument("--fleet", action="append", choices=MESHES + CHAINS, help="default: all")
    parser.add_argument("--seeds", type=parse_seeds, default="200-209", help="default: 200-209")
    parser.add_argument(
        "--small",
        action="store_true",
        help=f"meshes of 120 satellites, and a target accuracy of {SMALL_TARGET_ACCURACY}",
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--keep", action="store_true", help="keep the run directories")
    parser.add_argument("--jobs", type=int, default=get_core_count(), help="default: one a core")
    return parser.parse_args()


def list_runs(arguments: argparse.Namespace) -> list[Run]:
    """Return the selected runs and those of their references, seed by seed."""
    runs = []
    for seed in arguments.seeds:
        for fleet in arguments.fleet or MESHES + CHAINS:
            names = arguments.case or CASES
            if names := [
                name for name in names if name == NO_FAULTS or fleet in CASES[name].fleets
            ]:
                references = [CASES[name].reference for name in names if name != NO_FAULTS]
                runs += [Run(name, fleet, seed) for name in dict.fromkeys([*references, *names])]
    return runs


def main() -> int:
    arguments = parse_arguments()
    directories = arguments.data_directory.absolute(), arguments.output_directory.absolute()
    options = Options(*directories, arguments.small, arguments.set, arguments.keep)
    path = options.output_directory / "runs.csv"
    results, has_failed = read_results(path), False
    pending = [run for run in list_runs(arguments) if run not in results]
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as executor:
        runs = {executor.submit(execute_run, run, options): run for run in pending}
        for future in as_completed(runs):
            if error := future.exception():
                has_failed = True
                print(*runs[future], f"failed: {error!r}", error.__cause__, file=sys.stderr)
                continue
            results[runs[future]] = future.result()
            write_results(path, results)
            print(*runs[future], *future.result(), file=sys.stderr)
    print(format_table(results))
    return int(has_failed or any(outcome.status == "violated" for outcome in results.values()))


if __name__ == "__main__":
    sys.exit(main())
