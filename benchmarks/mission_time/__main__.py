"""The mission-time benchmark of docs/benchmarks.md.

    python benchmarks/mission_time run DATA_DIRECTORY OUTPUT_DIRECTORY
    python benchmarks/mission_time tables benchmarks/mission_time/results

DATA_DIRECTORY holds eurosat_rgb.zip and landcover_igbp.npz. `run` skips the runs that already have
a checked row in OUTPUT_DIRECTORY/*.csv, so repeating it resumes.

On N machines, pass --shard I/N. Then copy every machine's OUTPUT_DIRECTORY/shards/*.csv into one
OUTPUT_DIRECTORY/shards, and call `merge`.
"""

import argparse
from pathlib import Path

from execution import execute_runs, select_shard
from markdown_tables import format_tables
from result_tables import is_counted, read_results, write_results
from stages import STAGES

from orbital_rebalancer.experiments.seeds import parse_seeds


def merge_shards(output_directory: Path) -> None:
    paths = [*output_directory.glob("*.csv"), *sorted(output_directory.glob("shards/*.csv"))]
    write_results(output_directory / "runs.csv", read_results(paths))


def run_stages(arguments: argparse.Namespace) -> None:
    output_directory = arguments.output_directory
    shard_index, shard_count = map(int, arguments.shard.split("/"))
    if not 0 <= shard_index < shard_count:
        raise SystemExit(f"--shard {arguments.shard}: expected 0 <= I < N.")
    (output_directory / "shards").mkdir(parents=True, exist_ok=True)
    results = read_results(output_directory.glob("*.csv"))
    runs = {run for stage in arguments.stage or STAGES for run in STAGES[stage]}
    if arguments.seeds:
        runs = {run._replace(seed=seed) for run in runs for seed in arguments.seeds}
    pending = [run for run in runs if not is_counted(run, results)]
    if shard := select_shard(pending, shard_index, shard_count):
        path = output_directory / "shards" / f"shard{shard_index}.csv"
        execute_runs(shard, arguments.data_directory.absolute(), path, arguments.jobs)
    if shard_count == 1:
        merge_shards(output_directory)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run_parser = commands.add_parser("run", help="execute the runs that have no result")
    run_parser.add_argument("data_directory", type=Path)
    run_parser.add_argument("output_directory", type=Path)
    run_parser.add_argument("--stage", action="append", choices=STAGES, help="default: all")
    run_parser.add_argument("--seeds", type=parse_seeds, help="replaces the measurement seeds")
    run_parser.add_argument("--shard", default="0/1", metavar="I/N")
    run_parser.add_argument("--jobs", type=int, help="simultaneous runs; default: half the cores")
    for name, description in [("merge", "add shards/*.csv"), ("tables", "print the tables")]:
        commands.add_parser(name, help=description).add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run":
        run_stages(arguments)
    elif arguments.command == "merge":
        merge_shards(arguments.output_directory)
    else:
        for title, table in format_tables(read_results(arguments.output_directory.glob("*.csv"))):
            print(f"## {title}\n\n{table}\n")


if __name__ == "__main__":
    main()
