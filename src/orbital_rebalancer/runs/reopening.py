"""Decides whether a start reopens a finished job, and validates its new stopping limits."""

import time
from functools import partial
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.log import StoppingLimits, get_stopping_limits
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runs.fingerprint import describe_settings
from orbital_rebalancer.runs.identity import STOPPING_KEYS
from orbital_rebalancer.runs.log_reader import LogReader
from orbital_rebalancer.runs.log_summary import summarize_log
from orbital_rebalancer.runs.stopped_log import POLL_INTERVAL_S, StoppedLog
from orbital_rebalancer.runs.stopping_limits import (
    contains_lease,
    find_horizon_dependent_satellites,
    require_feasible_limits,
)
from orbital_rebalancer.runs.stored_settings import read_accepted_settings
from orbital_rebalancer.runtime.election import build_empty_hosts_error
from orbital_rebalancer.runtime.gauge_file import read_gauges


def has_changed_limits(job: Job, log: StoppedLog) -> bool:
    """Return whether the limits of job differ from those of run.json and of the log's Finish."""
    settings, accepted = describe_settings(job.scenario), read_accepted_settings(log.directory)
    is_changed = any(settings[key] != accepted[key] for key in STOPPING_KEYS)
    return is_changed and log.read_finish_limits() != get_stopping_limits(job.scenario.training)


def validate_limits(job: Job, log: StoppedLog, previous: dict[str, Any]) -> None:
    """Raise InputError if the limits of job, in place of those in previous, would break P4."""
    host_index, training = log.deployment.host_index, job.scenario.training
    gauges = read_gauges(log.directory.root)
    if host_index == 0 and len(log.deployment.hosts) > 1:
        if log.has_approved_limits(get_stopping_limits(training)):
            return
        if training.horizon_s > previous["training.horizon_s"]:
            gauges = _wait_for_gauges(job, log, gauges)
    arguments = job, log.directory, host_index, previous, gauges
    log.inspect_payloads(partial(require_feasible_limits, *arguments))


def validate_against_leader_limits(job: Job, log: StoppedLog) -> bool:
    """On host 0, validate job against the limits of the newest term. False if those are unknown.

    They supersede run.json: the job may have gone on without this host, or before it was replaced.
    """
    if log.deployment.host_index > 0 or (limits := log.read_leader_limits()) is None:
        return False
    if limits != get_stopping_limits(job.scenario.training):
        validate_limits(job, log, _convert_limits_to_settings(limits))
    return True


def _wait_for_gauges(job: Job, log: StoppedLog, local: dict[int, Gauge]) -> dict[int, Gauge]:
    """Return local with the gauge of every satellite that the horizon may take below its reserve.

    After a lease, the log lacks some debits, and host 0's copy of another host's history may too.
    """
    horizon_s = job.scenario.training.horizon_s
    required = find_horizon_dependent_satellites(job.world.energy, horizon_s) - local.keys()
    if not (required and log.inspect_payloads(contains_lease)):
        return local
    deadline_s = time.monotonic() + job.scenario.cluster.stall_timeout_s
    with enter_stage("Waiting for the battery gauges of the other hosts"):
        while missing := required - (published := log.read_published_gauges()).keys():
            if min(missing) in log.satellites or time.monotonic() > deadline_s:
                raise InputError(
                    f"training.horizon_s cannot be {horizon_s:g} without the battery gauge of "
                    f"{job.world.node_names[min(missing)]}, whose idle load exceeds its income. "
                    "Run the same `resume` on every host within cluster.stall_timeout_s. A "
                    "replaced host must first run under the earlier horizon."
                )
            time.sleep(POLL_INTERVAL_S)
    return published | local


def wait_for_approval(job: Job, log: StoppedLog, previous: dict[str, Any]) -> None:
    """On a host other than 0, wait until host 0 has validated the limits that only it can.

    It alone collects every host's debits. Without the wait, a majority would apply what it refuses.
    """
    training, previous_wh = job.scenario.training, previous["training.energy_budget_wh"]
    has_lower_budget = training.energy_budget_wh is not None and (
        previous_wh is None or training.energy_budget_wh < previous_wh
    )
    # Under a leader on the ground, the log has every debit, so all hosts decide alike.
    needs_history = training.aggregator != "ground"
    needs_history &= training.horizon_s > previous["training.horizon_s"]
    if log.deployment.host_index == 0 or not (has_lower_budget or needs_history) or log.is_empty():
        return
    deadline_s = time.monotonic() + job.scenario.cluster.stall_timeout_s
    with enter_stage("Waiting for host 0 to accept the new limits"):
        while not log.has_approved_limits(get_stopping_limits(training)):
            if time.monotonic() > deadline_s:
                raise InfeasibleError(
                    "host 0 did not accept the same training.horizon_s and "
                    "training.energy_budget_wh within cluster.stall_timeout_s. Nothing was changed."
                )
            time.sleep(POLL_INTERVAL_S)


def approve_limits(job: Job, log: StoppedLog, is_reopened: bool) -> None:
    """On host 0, approve the limits of job, unless a replacement had none to compare them with."""
    if is_reopened or log.directory.progress.exists() or log.read_leader_limits():
        log.write_approved_limits(get_stopping_limits(job.scenario.training))


def prepare_replacement(job: Job, log: StoppedLog) -> bool:
    """Return whether this is an empty host 0 of a job that has finished under other limits.

    Such a host has no earlier run.json, so the log's Finish or newest term supplies the previous
    limits. Raise InputError if job cannot replace them.
    """
    if log.deployment.host_index > 0 or log.directory.world.exists():
        return False
    limits = log.read_finish_limits()
    if limits is None and len(log.deployment.hosts) > 1 and log.read_state().has_finished:
        limits = log.read_leader_limits()  # The Finish of --finish has none.
    if limits is None:
        validate_against_leader_limits(job, log)
        return False
    if limits == get_stopping_limits(job.scenario.training):
        return False
    _validate_extension(job, log, limits)
    _wait_for_job_files(job, log)
    return True


@enter_stage("Waiting for a host that has the files of the finished job")
def _wait_for_job_files(job: Job, log: StoppedLog) -> None:
    """Raise InputError unless such a host publishes its gauges. Empty hosts may mean a new job."""
    deadline_s = time.monotonic() + job.scenario.cluster.stall_timeout_s
    while not log.read_published_gauges():
        if time.monotonic() > deadline_s:
            raise build_empty_hosts_error(log.deployment.run_name)
        time.sleep(POLL_INTERVAL_S)


def must_fetch_result(job: Job, log: StoppedLog) -> bool:
    """Return whether host 0 can get the model of a finished job only by reopening it.

    The last leader leaves no model in etcd if host 0 has confirmed it, but that host may be lost.
    """
    if log.deployment.host_index > 0 or log.directory.summary.exists():
        return False
    limits = get_stopping_limits(job.scenario.training)
    if not log.directory.world.exists() or log.read_finish_limits() != limits:
        return False
    log.copy_from_etcd()
    return not log.has_resulting_model(summarize_log(LogReader(log.directory)))


def has_reached_target(log: StoppedLog) -> bool:
    """Return whether the directory's copy of the log ends with a Finish of status "reached"."""
    summarize_log(reader := LogReader(log.directory))
    return reader.finish is not None and reader.finish.status == "reached"


def validate_late_host_zero(job: Job, log: StoppedLog, can_reopen: bool) -> None:
    """Raise InputError if host 0 missed a change of limits, and neither repeats nor extends it."""
    if log.deployment.host_index > 0 or log.directory.summary.exists():
        return
    limits, verb = log.read_finish_limits(), "finished"
    if limits is None and not can_reopen:
        limits, verb = log.read_leader_limits(), "continued"
    if limits is None or limits == get_stopping_limits(job.scenario.training):
        return
    finished, accepted = _convert_limits_to_settings(limits), read_accepted_settings(log.directory)
    if all(finished[key] == accepted[key] for key in STOPPING_KEYS):
        return
    if not (can_reopen and has_changed_limits(job, log)):
        settings = describe_settings(job.scenario)
        differences = ", ".join(
            f"{key} = {value} (here: {settings[key]})"
            for key, value in finished.items()
            if value != settings[key]
        )
        raise InputError(
            f"the job {log.deployment.run_name!r} has {verb} under {differences}. Run `resume` "
            "with the --set options of the other hosts."
        )
    _validate_extension(job, log, limits)


def _validate_extension(job: Job, log: StoppedLog, limits: StoppingLimits) -> None:
    """Raise InputError unless job can continue a log that has finished under limits."""
    if job.scenario.training.horizon_s < limits.horizon_s:
        raise InputError(
            f"the job {log.deployment.run_name!r} has finished under training.horizon_s = "
            f"{limits.horizon_s:g}, which cannot be lowered to {job.scenario.training.horizon_s:g}."
        )
    log.copy_histories()  # They hold the energy debits of the other hosts.
    validate_limits(job, log, _convert_limits_to_settings(limits))


def _convert_limits_to_settings(limits: StoppingLimits) -> dict[str, Any]:
    return {f"training.{key}": value for key, value in msgspec.structs.asdict(limits).items()}
