"""The checker's result as a JSON object."""

from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.runs.outputs import RESULT_FILE
from orbital_rebalancer.runs.status import require_run_directory


@enter_stage("Checking the history and the stores")
def build_check_report(directory: Path, observed_path: Path | None = None) -> dict[str, Any]:
    run_directory = require_run_directory(directory)
    if (directory / RESULT_FILE).exists() and not run_directory.history.exists():
        raise InputError(
            f"{directory}: the grid checked this run and then deleted its history. {RESULT_FILE} "
            "has the verdict, and --keep-runs keeps the history."
        )
    report: dict[str, Any] = msgspec.to_builtins(check_run(directory, observed_path))
    return report
