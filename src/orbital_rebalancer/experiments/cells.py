"""Execution of one cell of a grid: run, check and record the result."""

import shutil
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.runs.check import build_check_report
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.runs.outputs import (
    FORMAT_VERSION,
    RESULT_FILE,
    read_json,
    write_json,
)
from orbital_rebalancer.runs.run import run_scenario
from orbital_rebalancer.runs.status import get_cell_lock_path
from orbital_rebalancer.scenario.schema import Scenario

KEPT_SUFFIXES = (".csv", ".json", ".toml", ".safetensors")


def execute_cell(scenario: Scenario, directory: Path, keep_run: bool) -> dict[str, Any]:
    """Return the cell's result. Whatever an interrupted attempt left in directory is deleted."""
    # The run's processes inherit the lock, so it also outlasts those of a killed attempt.
    with lock_file(get_cell_lock_path(directory)):
        if not (directory / RESULT_FILE).exists():
            if directory.exists():
                shutil.rmtree(directory)
            directory.mkdir()
            result = _run_and_check(scenario, directory)
            if not keep_run and result["status"] != "violated":
                _prune_run(directory)
            write_json(directory / RESULT_FILE, result)
        return read_json(directory / RESULT_FILE)


def _run_and_check(scenario: Scenario, directory: Path) -> dict[str, Any]:
    try:
        summary = run_scenario(load_inputs(scenario), directory)
    except InfeasibleError as error:
        summary = {"reached_target": False, "reason": str(error)}
        return {"format_version": FORMAT_VERSION, "status": "infeasible", "summary": summary}
    check = build_check_report(directory)
    status = "reached" if summary["reached_target"] else "missed"
    return {
        "format_version": FORMAT_VERSION,
        "status": "violated" if check["violations"] else status,
        "summary": summary,
        "check": check,
    }


def _prune_run(directory: Path) -> None:
    """Delete the stores, the history and the commit log."""
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.suffix not in KEPT_SUFFIXES:
            path.unlink()
