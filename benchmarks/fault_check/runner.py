"""Applies faults to a job until it ends, and audits it."""

import json
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Any

from .client import audit_responses, audit_result
from .commands import read_last_message
from .files import read_file, read_history
from .history import audit_history, group_events
from .job import Job, JobEndedError
from .losses import TRANSFER_MARGIN, compute_uplink_s, find_missing_with_copy

Fault = Callable[[Job], None]
AMPLE_BUDGET_WH = 1e6
SUMMARY_KEYS = (
    "outcome", "mission_time_s", "round_count", "epoch_count", "moved_tile_count",
    "restored_tile_count", "term_count", "unscheduled_fault_count", "abandoned_round_count",
    "verdict", "unverified",
)  # fmt: skip
VOLATILE_KEYS = ("engine", "term_count", "unscheduled_fault_count", "event_count", "counts")
"""Besides the wall-clock times, only these may differ between two runs of one seed."""


def run_job(job: Job, faults: Iterable[Fault], extension: Sequence[str] = ()) -> dict[str, Any]:
    """Return the summary with the keys of `check`, or nothing if the job has no result.

    Once the job has ended, `resume` with the options in extension continues it.
    """
    faults = iter(faults)
    summary = run_until_end(job, faults, ())
    if summary and extension and not summary["reached_target"]:
        summary = run_until_end(job, faults, extension)
    if summary and summary["outcome"] != "diverged" and find_missing_with_copy(job.audit).any():
        summary = resume_for_missing_tiles(job, summary)
    return summary


def resume_for_missing_tiles(job: Job, summary: dict[str, Any]) -> dict[str, Any]:
    """`resume` must bring back every missing tile that has a copy, once the limits allow it.

    A job that has ended below its target continues only with a new limit.
    """
    audit, limits = job.audit, job.audit.limits[-1]
    was_missing, settings = find_missing_with_copy(audit), {}
    horizon_s = 2 * audit.get_planned_time_s() + TRANSFER_MARGIN * compute_uplink_s(audit)
    if horizon_s > limits.horizon_s or summary["outcome"] in ("horizon", "stopped"):
        settings["horizon_s"] = max(horizon_s, 2 * limits.horizon_s)
    if limits.energy_budget_wh:
        settings["energy_budget_wh"] = AMPLE_BUDGET_WH
    if summary["outcome"] == "plateau":
        settings["stop_on_plateau"] = "false"
    options = [f"--set=training.{key}={value}" for key, value in settings.items()]
    audit.counts["resumed_tile_count"] = int(was_missing.sum())
    if summary := run_until_end(job, (), [*options, "--json"]):
        is_missing = was_missing & (audit.is_absent | audit.links[audit.head_hash].is_missing)
        detail = f"{is_missing.sum()} of {was_missing.sum()} are missing after resume {options}"
        audit.require_valid(not is_missing.any(), "P1 resume returns tiles", detail)
    return summary


def run_until_end(job: Job, faults: Iterable[Fault], extension: Sequence[str]) -> dict[str, Any]:
    audit, run = job.audit, job.directories[0]
    for index in range(len(job.directories)):
        job.start_host(index, extension)
    job.end_host_outages()
    try:
        with suppress(JobEndedError):
            for apply_fault in faults:
                job.wait_for_commits(random.randint(1, 2))
                apply_fault(job)
                job.fault_count += 1
            job.wait_until(lambda: time.sleep(0.2))
        if json.loads(read_file(run / "summary.json") or "{}").get("unverified_tile_count"):
            for index in job.launchers:  # A host has returned after the end.
                job.start_host(index, ["--json"])
            with suppress(JobEndedError):
                job.wait_until(lambda: time.sleep(0.2))
    except TimeoutError as error:
        audit.require_valid(False, "progress", error)
        return {}
    messages = [
        (item.returncode, read_last_message(job.directories[key]))
        for key, item in job.launchers.items()
    ]
    for host in job.directories:
        audit.require_valid(
            "Traceback" not in host.with_suffix(".log").read_text(), "no traceback", host
        )
    audit.require_valid(has_result := (run / "summary.json").exists(), "result", messages)
    if not has_result:
        return {}
    job.client.read_results()
    (check,) = job.client.send_request("check", "--json")["output"]
    summary = {"verdict": None} | check | json.loads((run / "summary.json").read_text())
    is_success = summary["outcome"] == ("reached" if summary["objective"] == "time" else "horizon")
    expected = 3 if not is_success else 4 if summary["missing_tile_counts"] else 0
    is_expected = all(status in (None, 0, expected, -signal.SIGKILL) for status, _ in messages)
    is_expected &= messages[0][0] in (expected, -signal.SIGKILL)
    audit.require_valid(is_expected, "exit status", (expected, messages))
    audit.audit_final_stores(summary)
    audit_history(audit, group_events(read_history(job.history_directories)), summary)
    audit_responses(audit, job.client.responses)
    audit_result(audit, summary, job.client.responses)
    return summary


def compare_summaries(job: Job, summary: dict[str, Any], reference: dict[str, Any]) -> None:
    changes = {
        key: (value, reference.get(key))
        for key, value in summary.items()
        if value != reference.get(key) and "wall" not in key and key not in VOLATILE_KEYS
    }
    margins_wh = changes.get("min_reserve_margin_wh")
    if margins_wh and margins_wh[0] < margins_wh[1] and summary["silenced_count"]:
        del changes["min_reserve_margin_wh"]  # A lower bound, if a kill hit a silent satellite.
    job.audit.require_valid(not changes, "same result", changes)


def describe_job(job: Job, summary: dict[str, Any]) -> dict[str, Any]:
    """Return a run's line of output, and delete its files unless it has a violation."""
    directory, violations = job.directories[0].parent, job.audit.violations
    if not violations:
        shutil.rmtree(directory)
    result = {"case": str(directory), "fault_count": job.fault_count}
    result |= {key: summary.get(key) for key in SUMMARY_KEYS}
    result |= {"max_commit_gap_s": round(job.max_commit_gap_s, 1)}
    first_violations = {text.partition(":")[0]: text[:1200] for text in reversed(violations)}
    return result | {"violations": [*first_violations.values()], "comparisons": job.audit.counts}
