"""`resume` for a run of any released format."""

from pathlib import Path
from typing import Any

from orbital_rebalancer.compat.conversion.directory import convert_run, needs_conversion
from orbital_rebalancer.compat.conversion.relocation import read_run_scenario
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.results.status import require_run_directory
from orbital_rebalancer.runs.resume import build_request, find_final_summary, resume_run
from orbital_rebalancer.runs.run import ProgressCallback
from orbital_rebalancer.scenario.loader import Overrides
from orbital_rebalancer.transport.credentials import read_secret


def convert_and_resume(
    run_directory: Path,
    on_progress: ProgressCallback = None,
    overrides: Overrides = (),
    finish: bool = False,
    secret_file: Path | None = None,
) -> dict[str, Any]:
    """Like resume_run. A finished run that the command does not continue keeps its format."""
    if needs_conversion(directory := require_run_directory(run_directory)):
        request = build_request(read_run_scenario(directory), directory, overrides, finish)
        secret = read_secret(secret_file)
        if summary := find_final_summary(request, directory, secret):
            return summary
        convert_run(request.scenario, directory, read_identity(directory).options, secret)
    return resume_run(run_directory, on_progress, overrides, finish, secret_file)
