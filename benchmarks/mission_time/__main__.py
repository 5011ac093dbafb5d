"""The mission-time benchmark of docs/benchmarks.md.

    python benchmarks/mission_time run DATA_DIRECTORY RESULTS_CSV
    python benchmarks/mission_time tables RESULTS_CSV

DATA_DIRECTORY holds eurosat_rgb.zip and landcover_igbp.npz. `run` skips the runs that already have
a checked row in RESULTS_CSV, so repeating it resumes.
"""

import argparse
from pathlib import Path

from design import LAB_SCENARIOS, REFERENCE_TIMES_S, SEEDS, Run
from execution import execute_runs
from markdown_tables import format_tables
from result_tables import read_results
from stages import STAGES

from orbital_rebalancer.base.processes.parallel import get_core_count
from orbital_rebalancer.experiments.seeds import parse_seeds

BASELINE_PATH = Path(__file__).with_name("results") / "baseline.csv"
"""The runs of commit 329698b (journal/corrected-baseline.md)."""


def select_runs(arguments: argparse.Namespace) -> list[Run]:
    runs = (
        setting._replace(seed=seed)
        for stage in arguments.stage or STAGES
        for seed in arguments.seeds
        for setting in STAGES[stage]
        if not arguments.scenario or setting.scenario in arguments.scenario
    )
    return list(dict.fromkeys(runs))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run_parser = commands.add_parser("run", help="execute the runs that have no result")
    run_parser.add_argument("data_directory", type=Path)
    run_parser.add_argument("results_path", type=Path)
    scenarios = [*REFERENCE_TIMES_S, *LAB_SCENARIOS]
    run_parser.add_argument("--scenario", action="append", choices=scenarios, help="default: all")
    run_parser.add_argument("--stage", action="append", choices=STAGES, help="default: all")
    run_parser.add_argument("--seeds", type=parse_seeds, default=SEEDS, help="default: 200-209")
    run_parser.add_argument("--jobs", type=int, default=get_core_count(), help="default: the cores")
    commands.add_parser("tables", help="print the tables").add_argument("results_path", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run":
        data_directory = arguments.data_directory.absolute()
        execute_runs(select_runs(arguments), data_directory, arguments.results_path, arguments.jobs)
    else:
        results, baseline = map(read_results, (arguments.results_path, BASELINE_PATH))
        for title, table in format_tables(results, baseline):
            print(f"## {title}\n\n{table}\n")


if __name__ == "__main__":
    main()
