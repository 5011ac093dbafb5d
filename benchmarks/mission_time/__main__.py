"""The mission-time benchmark of docs/benchmarks.md.

    python benchmarks/mission_time run DATA_DIRECTORY OUTPUT_DIRECTORY
    python benchmarks/mission_time tables benchmarks/mission_time/results

DATA_DIRECTORY holds eurosat_rgb.zip and landcover_igbp.npz. `run` skips the runs that already have
a checked row in OUTPUT_DIRECTORY/*.csv, so repeating it resumes.

On N machines, pass --shard I/N. Then copy every machine's OUTPUT_DIRECTORY/shards/*.csv into one
OUTPUT_DIRECTORY/shards, and call `merge`. The shards are balanced by costs.csv, which `costs`
rewrites from the wall-clock times in OUTPUT_DIRECTORY.
"""

import argparse
from pathlib import Path

from design import DOVE, LAB_TIMES_S, REFERENCE_TIMES_S, Run
from execution import execute_runs
from markdown_tables import format_ground_training, format_readme_scenarios, format_tables
from result_tables import is_counted, read_results, write_results
from sharding import split_shards, update_costs
from speedups import format_speedups
from stages import STAGES

from orbital_rebalancer.base.parallel import get_core_count
from orbital_rebalancer.experiments.seeds import parse_seeds


def merge_shards(output_directory: Path) -> None:
    paths = [*output_directory.glob("*.csv"), *sorted(output_directory.glob("shards/*.csv"))]
    write_results(output_directory / "runs.csv", read_results(paths))


def select_runs(arguments: argparse.Namespace, stages: list[str]) -> list[Run]:
    runs = {run for stage in stages for run in STAGES[stage]}
    if arguments.seeds:
        runs = {run._replace(seed=seed) for run in runs for seed in arguments.seeds}
    return sorted(run for run in runs if run.scenario in (arguments.scenario or [run.scenario]))


def run_stages(arguments: argparse.Namespace) -> None:
    output_directory = arguments.output_directory
    shard_index, shard_count = map(int, arguments.shard.split("/"))
    if not 0 <= shard_index < shard_count:
        raise SystemExit(f"--shard {arguments.shard}: expected 0 <= I < N.")
    if arguments.cores < 1:
        raise SystemExit(f"--cores {arguments.cores}: expected at least 1.")
    (output_directory / "shards").mkdir(parents=True, exist_ok=True)
    results = read_results(output_directory.glob("*.csv"))
    runs = select_runs(arguments, arguments.stage or list(STAGES))
    pending = [run for run in runs if not is_counted(run, results)]
    if shard := split_shards(pending, shard_count)[shard_index]:
        path = output_directory / "shards" / f"shard{shard_index}.csv"
        execute_runs(shard, arguments.data_directory.absolute(), path, arguments.cores)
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
    run_parser.add_argument(
        "--scenario",
        action="append",
        choices=[*REFERENCE_TIMES_S, *LAB_TIMES_S, DOVE],
        help="default: all",
    )
    run_parser.add_argument("--seeds", type=parse_seeds, help="replaces the measurement seeds")
    run_parser.add_argument("--cores", type=int, default=get_core_count(), help="default: all")
    run_parser.add_argument("--stage", action="append", choices=STAGES, help="default: all")
    run_parser.add_argument("--shard", default="0/1", metavar="I/N")
    for name, description in [
        ("merge", "add shards/*.csv"),
        ("costs", "rewrite costs.csv"),
        ("tables", "print the tables"),
    ]:
        commands.add_parser(name, help=description).add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run":
        run_stages(arguments)
    elif arguments.command == "merge":
        merge_shards(arguments.output_directory)
    elif arguments.command == "costs":
        update_costs(read_results(arguments.output_directory.glob("*.csv")))
    else:
        results = read_results(arguments.output_directory.glob("*.csv"))
        for title, table in format_tables(results):
            print(f"## {title}\n\n{table}\n")
        for path in sorted(arguments.output_directory.glob("*/runs.csv")):
            table = format_readme_scenarios(read_results([path]))
            print(f"## The README's scenarios at {path.parent.name}\n\n{table}\n")
        for path in sorted(arguments.output_directory.glob("*/ground.csv")):
            table = format_ground_training(read_results([path]))
            print(f"## Ground training at {path.parent.name}\n\n{table}\n")
        for path in sorted(arguments.output_directory.glob("*/pairs.csv")):
            print(f"## The nine scenarios at {path.parent.name}\n\n{format_speedups(path)}")


if __name__ == "__main__":
    main()
