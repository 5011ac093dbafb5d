"""Continues a stopped or incomplete run, or finishes it early."""

from pathlib import Path
from typing import Any

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.checker.run_files import open_log
from orbital_rebalancer.jobs.manifest import has_snapshot
from orbital_rebalancer.records.log import find_finish, get_stopping_limits
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.tensor_files import is_intact
from orbital_rebalancer.runs.check import build_check_report
from orbital_rebalancer.runs.identity import STOPPING_KEYS, is_resumable_key, read_identity
from orbital_rebalancer.runs.launch_inputs import open_inputs
from orbital_rebalancer.runs.log_guard import verify_finished_run
from orbital_rebalancer.runs.log_reader import LoggedVersion, LogReader
from orbital_rebalancer.runs.outputs import read_json
from orbital_rebalancer.runs.relocation import read_relocated_scenario
from orbital_rebalancer.runs.results import restore_deleted_models
from orbital_rebalancer.runs.run import (
    LaunchMode,
    ProgressCallback,
    delete_finished_log,
    launch_host,
    open_deployment,
    repeat_handovers,
)
from orbital_rebalancer.runs.status import require_run_directory
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runs.stored_settings import read_accepted_settings
from orbital_rebalancer.scenario.loader import Overrides, apply_overrides, parse_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.storage.tensor_store import TensorStore
from orbital_rebalancer.transport.credentials import read_secret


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
    directory, values = require_run_directory(run_directory), parse_overrides(overrides)
    scenario = read_stored_scenario(directory.scenario)
    if not has_snapshot(directory):
        scenario = read_relocated_scenario(directory)
    path_keys = {"import_directories", *get_input_paths(scenario)}
    if fixed_keys := [key for key in values if not (key in path_keys or is_resumable_key(key))]:
        raise InputError(
            f"{fixed_keys[0]} cannot change in a resumed run. These can: "
            f"{', '.join(STOPPING_KEYS)}, the timeouts of [cluster] and the paths of the inputs."
        )
    has_work = True
    if directory.summary.exists():
        summary = read_json(directory.summary)
        has_work = not finish and _has_remaining_work(directory, summary, scenario, values)
        if finish or not (has_work or _can_fetch_models(directory, scenario)):
            verify_finished_run(directory, read_identity(directory).job_id)
            if not summary.get("host_index"):
                restore_deleted_models(directory)
                delete_finished_log(scenario, directory, lambda: read_secret(secret_file))
            else:
                repeat_handovers(scenario, directory, lambda: read_secret(secret_file))
            return summary
    if not finish and values.keys().isdisjoint(STOPPING_KEYS):
        scenario = _revert_unused_limits(scenario, directory, secret_file)
    scenario = apply_overrides(scenario, values)
    mode: LaunchMode = "finish" if finish else "reopen"
    options, secret = read_identity(directory).options, read_secret(secret_file)
    with open_inputs(scenario, directory, options, secret) as inputs:
        return launch_host(
            inputs, run_directory, options, secret, on_progress, mode, polls_satellites=has_work
        )


def _revert_unused_limits(
    scenario: Scenario, directory: RunDirectory, secret_file: Path | None
) -> Scenario:
    """Undo an interrupted --set on one of several hosts, unless a leader has applied it.

    The other hosts may have been interrupted before they stored it.
    """
    options = read_identity(directory).options
    if len(options.hosts) <= 1:
        return scenario
    accepted, limits = read_accepted_settings(directory), get_stopping_limits(scenario.training)
    values = {key.removeprefix("training."): accepted[key] for key in STOPPING_KEYS}
    if (training := replace(scenario.training, **values)) == scenario.training:
        return scenario
    with open_deployment(scenario, options, read_secret(secret_file)) as deployment:
        if StoppedLog(scenario, deployment, directory, range(0)).read_leader_limits() == limits:
            return scenario
    return replace(scenario, training=training)


def _has_finished_under_limits(directory: RunDirectory, scenario: Scenario) -> bool:
    """Return whether a leader has ended the job under the stopping settings of scenario."""
    limits = get_stopping_limits(scenario.training)
    if not directory.commit_log.exists():
        return False
    with open_log(directory, is_reversed=True) as (entries, _):
        finish = find_finish(payload for _, _, payload in entries)
    return finish is not None and finish.limits == limits


def _can_fetch_models(directory: RunDirectory, scenario: Scenario) -> bool:
    """Return whether host 0 lacks both copies of a model, which a reopened job would fetch."""
    if len(read_identity(directory).options.hosts) <= 1:
        return False
    if not _has_finished_under_limits(directory, scenario):  # After --finish, it would train.
        return False
    stored_names = {"", *TensorStore(directory.tensors).list_files()}
    for record in LogReader(directory).read_records():
        if isinstance(record, LoggedVersion) and record.model.files.model not in stored_names:
            path = directory.get_model_path(record.model.version)
            if not (path.is_file() and is_intact(record.model.files.model, path.read_bytes())):
                return True
    return False


def _has_remaining_work(
    directory: RunDirectory, summary: dict[str, Any], scenario: Scenario, overrides: dict[str, Any]
) -> bool:
    if summary.get("host_index"):
        return True  # The log tells this host whether host 0 has reopened the job.
    if not summary["reached_target"] and overrides.keys().isdisjoint(STOPPING_KEYS):
        return False
    if not directory.commit_log.exists():
        if summary["reached_target"]:
            return False
        raise InputError(f"{directory.commit_log} is absent, so the run cannot continue.")
    if not summary["reached_target"]:
        return not _has_finished_under_limits(directory, apply_overrides(scenario, overrides))
    if summary["missing_tile_counts"]:
        return True
    return directory.satellites.exists() and bool(
        build_check_report(directory.root)["counts"].get("missing_tile_count")
    )
