"""The planner benchmark of docs/benchmarks.md: `planned` against fixed policies on random fleets.

    python -m benchmarks.planner compare DATA_DIRECTORY OUTPUT_DIRECTORY

compare   selects the best alternative on one training seed, and runs it and `planned` on another
planned   runs only `planned`, which suffices for the forecast's error
forecast  forecasts `planned` and every alternative, and trains nothing
report    prints the runs that have finished
variants  compares `planned` with --settings in the split meshes of examples/orbit.toml, on --seeds

DATA_DIRECTORY holds eurosat_rgb.zip, uc_merced_64.npz and landcover_igbp.npz. The pretrained models
need huggingface_hub. OUTPUT_DIRECTORY/SUITE/NN gets the scenario and the result of each run of
fleet NN. A repeated command skips the results that exist, so delete those of a changed planner,
such as */planned-*.json. Several machines can each take some --fleets, and their directories can
then be copied together.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from benchmarks.planner.execution import SETTINGS, FleetBenchmark, Options
from benchmarks.planner.fleets import build_scenario, draw_fleet
from benchmarks.planner.measures import format_comparisons, format_forecasts, read_comparison
from benchmarks.planner.scenarios import COMPETITORS, compare_variant, format_variants
from orbital_rebalancer.base.processes.parallel import get_core_count
from orbital_rebalancer.experiments.seeds import parse_seeds

SUITES = {"development": (1, 100, 101), "measurement": (2, 200, 201)}
"""The seeds of the generator, the selection and the comparison. Never tune on the second suite."""
COMMANDS = {
    "compare": FleetBenchmark.compare_settings,
    "planned": FleetBenchmark.run_planned,
    "forecast": FleetBenchmark.forecast_settings,
    "report": None,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=[*COMMANDS, "variants"])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--suite", choices=SUITES, default="development")
    parser.add_argument("--fleets", type=parse_seeds, default="0-29", help="default: 0-29")
    parser.add_argument("--variants", nargs="+", choices=COMPETITORS, default=[*COMPETITORS])
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=[*SETTINGS])
    parser.add_argument("--seeds", type=parse_seeds, default="200-202", help="default: 200-202")
    parser.add_argument("--jobs", type=int, default=get_core_count(), help="default: all cores")
    parser.add_argument("--max-cpu-s", type=float, default=600, help="of a run; default: 600")
    parser.add_argument(
        "--select-by-forecast",
        action="store_true",
        help="take the alternative with the best forecast, which saves up to six runs a fleet",
    )
    return parser.parse_args()


def compare_variants(arguments: argparse.Namespace) -> None:
    root = arguments.output_directory.absolute() / "variants"
    options = arguments.data_directory.absolute(), root, arguments.max_cpu_s, arguments.settings
    cases = product(arguments.seeds, arguments.variants)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        list(executor.map(lambda case: compare_variant(case[1], case[0], *options), cases))
    print(format_variants(root, arguments.seeds))


def main() -> None:
    if (arguments := parse_arguments()).command == "variants":
        compare_variants(arguments)
        return
    generator_seed, selection_seed, seed = SUITES[arguments.suite]
    options = Options(selection_seed, seed, arguments.max_cpu_s, arguments.select_by_forecast)
    root = arguments.output_directory.absolute() / arguments.suite
    fleets = [draw_fleet(generator_seed, index) for index in arguments.fleets]
    directories = {fleet.index: root / f"{fleet.index:02}" for fleet in fleets}
    if command := COMMANDS[arguments.command]:
        benchmarks = [
            FleetBenchmark(
                build_scenario(fleet, arguments.data_directory.absolute(), root),
                directories[fleet.index],
                options,
            )
            for fleet in fleets
        ]
        with ThreadPoolExecutor(arguments.jobs) as executor:
            list(executor.map(command, benchmarks))
    if arguments.command == "forecast":
        print(format_forecasts(directories, seed))
    else:
        comparisons = [read_comparison(fleet, directories[fleet.index], seed) for fleet in fleets]
        print(format_comparisons(comparisons))


if __name__ == "__main__":
    main()
