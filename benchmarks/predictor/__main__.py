"""Refit the predictor's default constants.

    python -m benchmarks.predictor DATA_DIRECTORY WORK_DIRECTORY --write

This trains the trials that trials.jsonl lacks, fits the constants to all of them, and prints the
held-out errors. After a change of a recipe, first delete the lines of its trials. DATA_DIRECTORY
holds eurosat_rgb.zip and uc_merced_64.npz. The pretrained models need huggingface_hub.
"""

import argparse
from pathlib import Path

from threadpoolctl import threadpool_limits

from benchmarks.predictor.collect import FAMILIES, Collector, read_trials
from benchmarks.predictor.fit import fit_tables, print_errors, write_tables
from orbital_rebalancer.base.processes.parallel import get_core_count


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("work_directory", type=Path, help="receives the derived data sets")
    parser.add_argument("--trials", type=Path, default=Path(__file__).with_name("trials.jsonl"))
    parser.add_argument("--families", nargs="*", choices=FAMILIES, default=FAMILIES)
    parser.add_argument("--jobs", type=int, default=get_core_count(), help="default: all cores")
    parser.add_argument("--write", action="store_true", help="replace defaults.json")
    arguments = parser.parse_args()
    threadpool_limits(1)
    directories = arguments.data_directory.absolute(), arguments.work_directory.absolute()
    for name in arguments.families:
        Collector(*directories, arguments.trials).collect_family(name, arguments.jobs)
    print_errors(*fit_tables(read_trials(arguments.trials)))
    if arguments.write:
        write_tables()


if __name__ == "__main__":
    main()
