"""Starts the commands of runs."""

import argparse
import csv
import os
import subprocess
import sys
from collections.abc import Collection
from pathlib import Path
from typing import Any

COMMAND = [sys.executable, "-m", "orbital_rebalancer"]


def parse_case_arguments(
    description: str, case_names: Collection[str], command: str
) -> argparse.Namespace:
    """Parse OUTPUT, the cases and the options of command. "all" stands for case_names."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("output", type=Path)
    parser.add_argument(
        "cases",
        type=lambda text: list(case_names) if text == "all" else text.split(","),
        help=f"all, or some of {','.join(case_names)}",
    )
    parser.add_argument("options", nargs="*", help=f"passed to `{command}`")
    return parser.parse_args()


def build_startup_environment(**variables: str) -> dict[str, str]:
    """Return variables, and a PYTHONPATH that makes startup/sitecustomize.py obey them."""
    paths = [str(Path(__file__).with_name("startup")), os.environ.get("PYTHONPATH")]
    return variables | {"PYTHONPATH": os.pathsep.join(filter(None, paths))}


def start_command(run: Path, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
    """Start orbital-rebalancer. Its output is appended to a log file beside run."""
    with run.with_suffix(".log").open("ab") as log:
        command = [*COMMAND, *map(str, arguments)]
        return subprocess.Popen(command, stdout=log, stderr=log, **options)


def read_last_message(run: Path) -> str:
    """Return the last line that the commands for run printed."""
    return run.with_suffix(".log").read_text().rstrip().rpartition("\n")[2][-300:]


def read_rows(path: Path) -> list[dict[str, str]]:
    """Return the rows of a CSV file."""
    with path.open(newline="") as file:
        return list(csv.DictReader(file))
