"""Converts one of several hosts that was still waiting for the others when it was upgraded.

Each release computes another job id, and an empty host uses the current one. A directory whose
job has not begun holds only what its inputs give, so it is written again as for a new job.
"""

from pathlib import Path

from msgspec.structs import replace

from orbital_rebalancer.compat.conversion.etcd_keys import is_older_genesis
from orbital_rebalancer.compat.reading.run_ids import derive_run_id
from orbital_rebalancer.jobs.identity import HostOptions, read_identity
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import prepare_job, store_job
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import JOURNAL_NAME
from orbital_rebalancer.runs.host_directory import discard_unstarted_state, store_settings
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import CommitLog


def is_unstarted_host(log: StoppedLog) -> bool:
    """Return whether neither the directory nor etcd has an entry of the directory's job."""
    directory, identity = log.directory, read_identity(log.directory)

    def begins_job(commit_log: CommitLog) -> bool:
        has_entry = commit_log.get_length() > 0
        return has_entry and is_older_genesis(commit_log.read_entry(0).payload, identity)

    return not (
        log.host_count == 1
        or any(map(Path.exists, (directory.summary, directory.progress, directory.commit_log)))
        or any(directory.satellites.glob(f"*/{JOURNAL_NAME}"))
        or derive_run_id(directory)
        or log.use_log(begins_job)
    )


def convert_unstarted_host(
    scenario: Scenario, directory: RunDirectory, options: HostOptions
) -> None:
    """This imports the user's code."""
    inputs = load_inputs(scenario)
    discard_unstarted_state(directory)
    for path in directory.profile, directory.forecast, directory.contacts_v1:
        path.unlink(missing_ok=True)
    prepared = prepare_job(inputs, directory.root, options, has_started=False)
    format_version = read_identity(directory).format_version  # The caller raises it last.
    with store_job(prepared, directory):
        store_settings(
            directory, replace(prepared.identity, format_version=format_version), prepared
        )
