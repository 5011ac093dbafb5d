"""Starts, checks and summarizes runs for the other fault_*.py scripts."""

import argparse
import csv
import json
import statistics
import subprocess
import sys
from collections.abc import Collection
from pathlib import Path
from typing import Any

COMMAND = [sys.executable, "-m", "orbital_rebalancer"]
SUMMARY_KEYS = (
    "reached_target", "mission_time_s", "round_count", "epoch_count", "failed_round_count",
    "amendment_count", "fault_count", "term_count", "moved_tile_count", "restored_tile_count",
    "silenced_count", "refused_action_count", "test_accuracy", "wall_time_s", "model_sha256",
)  # fmt: skip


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


def start_command(run: Path, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
    """Start orbital-rebalancer. Its output is appended to a log file beside run."""
    with run.with_suffix(".log").open("ab") as log:
        command = [*COMMAND, *map(str, arguments)]
        return subprocess.Popen(command, stdout=log, stderr=log, **options)


def read_last_message(run: Path) -> str:
    """Return the last line that the commands for run printed."""
    return run.with_suffix(".log").read_text().splitlines()[-1][-300:]


def read_rows(path: Path) -> list[dict[str, str]]:
    """Return the rows of a CSV file."""
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def check_run(run: Path) -> dict[str, Any]:
    """Return the output of `check --json`, whatever its verdict."""
    output = subprocess.run([*COMMAND, "check", run, "--json"], capture_output=True, check=False)
    return json.loads(output.stdout)


def summarize_run(run: Path) -> dict[str, Any]:
    """Return the figures of a finished run, and the verdict of `check`."""
    if not (run / "summary.json").exists():
        return {"error": read_last_message(run)}
    summary = json.loads((run / "summary.json").read_text())
    check = check_run(run)
    rounds = read_rows(run / "rounds.csv")
    durations_s = sorted(round(float(row["duration_s"]), 1) for row in rounds) or [0.0]
    walls_s = sorted(round(float(row["epoch_wall_s"]), 2) for row in rounds[1:]) or [0.0]
    return {key: summary[key] for key in SUMMARY_KEYS} | {
        "median_round_s": statistics.median(durations_s),
        "slowest_rounds_s": durations_s[-3:],
        "median_round_wall_s": statistics.median(walls_s),
        "slowest_rounds_wall_s": walls_s[-3:],
        "silent_count": len(summary["silent_satellites"]),
        "missing_tile_count": sum(summary["missing_tile_counts"].values()),
        "min_margin_wh": summary["min_reserve_margin_wh"],
        "check_violations": check.get("violations", [check])[:3],
        "check_event_count": check.get("event_count"),
        "check_unverified_count": check.get("unverified_count"),
    }
