"""Continues a stopped or incomplete run, or finishes it early."""

from pathlib import Path
from typing import Any, NamedTuple

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.identity import STOPPING_KEYS, is_resumable_key, read_identity
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.protocol.start.decision import decide_start
from orbital_rebalancer.protocol.start.state import Command, Exit
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.check import build_check_report
from orbital_rebalancer.results.status import require_run_directory
from orbital_rebalancer.runs.host_directory import open_deployment
from orbital_rebalancer.runs.host_start import read_published_summary
from orbital_rebalancer.runs.launch_inputs import open_inputs
from orbital_rebalancer.runs.mirror_repair import has_damaged_mirror
from orbital_rebalancer.runs.run import ProgressCallback, execute_steps, open_start
from orbital_rebalancer.runs.start_reader import StartReader
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.scenario.loader import Overrides, apply_overrides, parse_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.transport.credentials import read_secret


class ResumeRequest(NamedTuple):
    """The arguments of one `resume`, with its overrides applied."""

    scenario: Scenario
    command: Command
    reader: StartReader


def resume_run(
    run_directory: Path,
    on_progress: ProgressCallback = None,
    overrides: Overrides = (),
    finish: bool = False,
    secret_file: Path | None = None,
) -> dict[str, Any]:
    """Continue a run from its commit log, and return its summary.

    overrides may change when the run stops, and where its inputs are. If finish, the run ends at
    its last commit.
    """
    directory = require_run_directory(run_directory)
    request = build_request(read_stored_scenario(directory.scenario), directory, overrides, finish)
    options, secret = read_identity(directory).options, read_secret(secret_file)
    if summary := find_final_summary(request, directory, secret):
        return summary
    scenario, command, reader = request
    with (
        open_inputs(scenario, directory, options, secret) as inputs,
        open_start(inputs, run_directory, options, secret, command, reader) as start,
    ):
        return execute_steps(start, on_progress)


def build_request(
    scenario: Scenario, directory: RunDirectory, overrides: Overrides, finish: bool
) -> ResumeRequest:
    """scenario is that of the run. Raise InputError if overrides names a key that is fixed."""
    values = parse_overrides(overrides)
    path_keys = {"import_directories", *get_input_paths(scenario)}
    if fixed_keys := [key for key in values if not (key in path_keys or is_resumable_key(key))]:
        raise InputError(
            f"{fixed_keys[0]} cannot change in a resumed run. These can: "
            f"{', '.join(STOPPING_KEYS)}, the timeouts of [cluster] and the paths of the inputs."
        )
    scenario = apply_overrides(scenario, values)
    names = (key.removeprefix("training.") for key in STOPPING_KEYS if key in values)
    limits = {name: getattr(scenario.training, name) for name in names}
    command = Command("finish" if finish else "resume", limits)
    reader = StartReader(not finish and _has_damaged_stores(directory))
    return ResumeRequest(scenario, command, reader)


def _has_damaged_stores(directory: RunDirectory) -> bool:
    """Return whether a run that reached its target has lost tiles since its summary."""
    if not all(map(Path.exists, (directory.summary, directory.commit_log, directory.satellites))):
        return False
    summary = read_json(directory.summary)
    if not summary["reached_target"] or summary["missing_tile_counts"]:
        return False
    return bool(build_check_report(directory.root)["counts"].get("missing_tile_count"))


def find_final_summary(
    request: ResumeRequest, directory: RunDirectory, secret: str | None
) -> dict[str, Any] | None:
    """Return the summary if nothing is left to do. That needs no inputs, and no write access."""
    if not directory.summary.exists():
        return None
    scenario, command, reader = request
    identity = read_identity(directory)
    if identity.options.host_index == 0 and not directory.commit_log.exists():  # as in a grid
        summary = read_json(directory.summary)
        if command.kind == "resume" and command.limits and not summary["reached_target"]:
            raise InputError(f"{directory.commit_log} is absent, so the run cannot continue.")
        return summary
    with open_deployment(scenario, identity.options, secret, identity.log_id) as deployment:
        log = StoppedLog(scenario, deployment, directory, range(0))
        if has_damaged_mirror(log):
            return None
        position, state = reader.read_state(log, identity, command)
        step = decide_start(position, state, command)
        if isinstance(step, Exit) and not (step.deletes_log and log.is_on_etcd):
            return read_published_summary(log, identity.job_id)
    return None
