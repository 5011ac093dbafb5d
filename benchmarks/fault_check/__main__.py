"""Apply real faults to running jobs, and audit each against the promises, also without `check`.

    python -m benchmarks.fault_check OUTPUT_DIRECTORY all [-- SCENARIO [OPTIONS OF run]]

`all` is `modes,cases,pairs`. The modes are quick jobs with captures, FedBuff, ground training and a
fixed duration, on one host and on three.

Each of the cases applies one kind of fault to SCENARIO, or to a job of 24
satellites. That job may schedule faults, except ones that destroy tiles. The pairs are small jobs
that cover every two features. Each run prints one JSON line, and keeps its files if it has a
violation. The exit status is then 1. journal/promise-audit.md describes the method.
"""

import argparse
import json
import multiprocessing
import os
import resource
import signal
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from .cases import CASES, UNCHANGED_CASES
from .features import build_covering_array
from .job import PORTS_VARIABLE, open_job
from .modes import MODES, run_mode
from .pairs import run_features
from .runner import compare_summaries, describe_job, run_job
from .storage_faults import enable_read_faults

DEFAULT_OPTIONS = [
    Path(__file__).parents[2] / "examples/orbit.toml", "--variant=fast", "--policy=full",
    "--set=constellation.planes=4", "--set=constellation.satellites_per_plane=6",
    "--set=constellation.altitude_km=3000", "--set=links.max_range_km=12000",
    "--set=data.source=synthetic", "--set=data.tiles_per_satellite=1000",
    "--set=training.aggregator=orbit", "--set=training.target_accuracy=0.85",
]  # fmt: skip


def run_case(arguments: argparse.Namespace, name: str, reference: Any = None) -> Any:
    """Print the results of a case, mode or pair. Return its summary, or None after a violation."""
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.
    directory, summary, is_valid = arguments.output.resolve() / name, {}, True
    try:
        if name in CASES:
            with ExitStack() as stack:
                if name.startswith("read_"):
                    stack.enter_context(enable_read_faults(directory / "bad-extents"))
                options = arguments.options or DEFAULT_OPTIONS
                job = stack.enter_context(open_job(directory, options, name.startswith("hosts")))
                summary = run_job(job, CASES[name])
            if reference and name in UNCHANGED_CASES:
                compare_summaries(job, summary, reference)
            results = [describe_job(job, summary)]
        elif name in MODES:
            results = run_mode(directory, MODES[name], arguments.seed)
        else:
            index = int(name.removeprefix("pair-"))
            results = run_features(directory, arguments.array[index], 100 * arguments.seed + index)
        for result in results:
            print(json.dumps(result), flush=True)
            is_valid &= not result["violations"]
    except Exception:
        print(json.dumps({"case": name, "violations": [traceback.format_exc()]}), flush=True)
        return None
    return summary if is_valid else None


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("output", type=Path)
    choices = ",".join(["modes", "cases", "pairs", "pair-INDEX", *MODES, *CASES])
    parser.add_argument("names", help=f"all, or some of {choices}")
    parser.add_argument("options", nargs="*", help="passed to `run` in the cases")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    parser.add_argument("--seed", type=int, default=0, help="of the covering array and its jobs")
    parser.add_argument("--ports", default="2000-12000", help="for the launchers of several hosts")
    arguments = parser.parse_intermixed_args()
    arguments.array = build_covering_array(arguments.seed)
    os.environ[PORTS_VARIABLE] = arguments.ports
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    groups = {
        "modes": list(MODES),
        "cases": [name for name in CASES if name != "snapshots"],
        "pairs": [f"pair-{index}" for index in range(len(arguments.array))],
    }
    groups["all"] = groups["modes"] + groups["cases"] + groups["pairs"]
    names = [name for key in arguments.names.split(",") for name in groups.get(key, [key])]
    if unknown_names := set(names).difference(CASES, MODES, groups["pairs"]):
        parser.error(f"unknown names: {', '.join(sorted(unknown_names))}")
    needs_reference = not set(names).isdisjoint(UNCHANGED_CASES)
    results = [run_case(arguments, "none") if needs_reference else {}]
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(arguments.jobs, context) as pool:
        names = [name for name in names if name != "none"]
        results += pool.map(partial(run_case, arguments, reference=results[0]), names)
    sys.exit(None in results)


if __name__ == "__main__":
    main()
