"""Shows that the audit can fail: each change of a correct record must give its violation."""

import copy
import pickle
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.records.codec import encode

from .audit import Audit
from .batteries import audit_batteries
from .client import Response, audit_responses, audit_result, list_events
from .files import Events, read_history
from .history import audit_links, audit_rounds, audit_steps, group_events
from .job import Job


def select_committed_updates(audit: Audit, events: Events) -> list[dict[str, Any]]:
    """Return the events of the updates in the round that has the most."""
    rounds = (commit.get_round().contributions for commit in audit.commits if commit.get_round())
    checksums = set(max(rounds, key=len)["checksum"].tolist())
    return [
        item
        for item in events["Trained"] + events["GroundTrained"]
        if item["checksum"] in checksums
    ]


def tamper_with_history(code: str, audit: Audit, events: Events) -> None:
    update, *_ = select_committed_updates(audit, events)
    message = next(item for item in events["Sent"] if item["source"] < audit.ground_index)
    if code == "P3 training is recorded":
        update["checksum"] ^= 1
    elif code == "P3 once":
        update["ranges"] = 2 * update["ranges"]
    elif code == "P3 trained by the owner":
        owners = audit.links[audit.head_hash].owners
        count = sum(stop - first for first, stop in update["ranges"])
        first = 0 if update["ranges"][0][0] > len(owners) / 2 else len(owners) - count
        update["ranges"] = [(first, first + count)]
    elif code == "P3 step is recorded":
        events["Stepped"].clear()
    elif code == "links within a contact":
        message["bits"] *= 1e3
    elif code == "links of a stopped node":
        fault = {"kind": "crash", "targets": [message["source"]], "time_s": 0, "duration_s": 1e9}
        events["FaultInjected"].append(fault)
    elif code == "P4 charged":
        events["Sent"].append(message | {"start_s": 0, "end_s": 60, "term": 10**6})
    elif code in ("P4 reserve", "energy is stated"):
        events["Sent"] += 100 * [message | {"start_s": 0, "end_s": 600, "term": 10**6}]


def tamper_with_responses(code: str, responses: list[Response]) -> None:
    events = list_events(responses)
    if code == "P2 one event per version":
        responses.append(responses[0] | {"command": "events", "output": events[-1:]})
    elif code == "P2 event is final":
        events[0]["energy_wh"] += 1
    elif code == "P2 status never rolls back":
        output = [{"state": "running", "model_version": version} for version in (2, 1)]
        responses.append(responses[0] | {"command": "status", "output": output})


@contextmanager
def corrupt_files(paths: list[Path]) -> Iterator[None]:
    """Invert the last byte of each file for the duration of the context."""
    contents = {path: path.read_bytes() for path in paths}
    for path, data in contents.items():
        path.unlink()
        path.write_bytes(data[:-1] + bytes(byte ^ 0xFF for byte in data[-1:]))
    yield
    for path, data in contents.items():
        path.write_bytes(data)


def repeat_handoffs(audit: Audit) -> None:
    commit = next(commit for commit in reversed(audit.commits) if len(commit.handoffs))
    digest = next(key for key, link in audit.links.items() if link.record is commit)
    audit.add_entry(encode(msgspec.structs.replace(commit, previous_hash=digest)))


def audit_tampered_records(job: Job, summary: dict[str, Any]) -> None:
    if not job.audit.versions:
        return
    run, history = job.directories[0], pickle.dumps(group_events(read_history(job.directories)))

    def require_violation(code: str, audit_record: Callable[[Audit], object]) -> None:
        audit = copy.copy(job.audit)
        vars(audit).update((key, copy.copy(value)) for key, value in vars(job.audit).items())
        audit.violations = []
        audit_record(audit)
        is_found = any(text.startswith(f"{code}:") for text in audit.violations)
        job.audit.require_valid(is_found, "tampering is found", code)

    for audit_events, *codes in [
        (audit_rounds, "P3 training is recorded", "P3 once", "P3 trained by the owner"),
        (audit_steps, "P3 step is recorded"),
        (audit_links, "links within a contact", "links of a stopped node"),
        (partial(audit_batteries, summary=summary), "P4 charged", "P4 reserve", "energy is stated"),
    ]:
        for code in codes:
            tamper_with_history(code, job.audit, events := pickle.loads(history))
            require_violation(code, partial(audit_events, events=events))
    for code in "P2 one event per version", "P2 event is final", "P2 status never rolls back":
        tamper_with_responses(code, responses := copy.deepcopy(job.client.responses))
        require_violation(code, partial(audit_responses, responses=responses))
    with corrupt_files([*run.glob("satellites/*/segment-*"), *run.glob("tensors/*")]):
        require_violation("P1 owner holds its tiles", Audit.audit_stopped_job)
        require_violation("P2 file is intact", Audit.audit_stopped_job)
    with corrupt_files([run / "model.safetensors"]):
        require_violation(
            "P2 final model", lambda audit: audit_result(audit, summary, job.client.responses)
        )
    require_violation(
        "P2 confirmed entries are final",
        lambda audit: (audit.payloads.append(b""), audit.audit_final_stores(summary)),
    )
    if any(len(commit.handoffs) for commit in job.audit.commits):
        require_violation("P1 handoff", repeat_handoffs)
