"""A user of a running job, who records every request and response, and the audit of that record."""

import hashlib
import json
import subprocess
import time
import tomllib
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import safetensors.numpy

from .audit import Audit
from .commands import COMMAND, read_rows
from .files import decode_events, read_file

POLL_INTERVAL_S = 8.0
REQUEST_TIMEOUT_S = 600
Response = dict[str, Any]
"""The `command`, its `exit_status`, the JSON values of its `output`, and its `errors`."""


class Client:
    """Keeps one `status` and one `events --follow` in flight. The record is client.jsonl."""

    def __init__(self, run: Path) -> None:
        self.responses: list[Response] = []
        self._run = run
        self._requests: dict[str, subprocess.Popen[bytes]] = {}
        self._next_poll_s = 0.0

    def _start_request(self, command: str, *options: object) -> None:
        arguments = [*COMMAND, command, self._run, *map(str, options)]
        path = self._run.with_name(command)
        with path.with_suffix(".out").open("wb") as out, path.with_suffix(".err").open("wb") as err:
            self._requests[command] = subprocess.Popen(arguments, stdout=out, stderr=err)

    def _finish_request(self, command: str) -> Response:
        process, path = self._requests.pop(command), self._run.with_name(command)
        response = {"command": command, "options": process.args[len(COMMAND) + 2 :]}
        response |= {"exit_status": process.wait(REQUEST_TIMEOUT_S), "wall_s": time.time()}
        data = read_file(path.with_suffix(".out"))
        response["output"] = decode_events(
            data if command == "events" else data.replace(b"\n", b"")
        )
        response["errors"] = path.with_suffix(".err").read_text()[-2000:]
        self.responses.append(response)
        with self._run.with_name("client.jsonl").open("a") as record:
            print(json.dumps(response), file=record)
        return response

    def send_request(self, command: str, *options: object) -> Response:
        if command in self._requests:
            self._finish_request(command)
        self._start_request(command, *options)
        return self._finish_request(command)

    def poll_job(self) -> None:
        if time.monotonic() < self._next_poll_s:
            return
        self._next_poll_s = time.monotonic() + POLL_INTERVAL_S
        for command in [key for key, item in self._requests.items() if item.poll() is not None]:
            self._finish_request(command)
        if "status" not in self._requests:
            self._start_request("status", "--json")
        if "events" not in self._requests:
            self._start_request("events", "--follow", "--after", len(list_events(self.responses)))

    def finish_requests(self) -> None:
        for command in list(self._requests):
            self._finish_request(command)

    def read_results(self) -> None:
        """Once the job has ended, complete the requests, and fetch the remaining events."""
        self.finish_requests()
        self.send_request("status", "--json")
        self.send_request("events", "--after", len(list_events(self.responses)))

    def cancel_requests(self) -> None:
        for process in self._requests.values():
            process.kill()
            process.wait()


def list_events(responses: list[Response]) -> list[dict[str, Any]]:
    return [item for row in responses if row["command"] == "events" for item in row["output"]]


def list_lost_files(audit: Audit, is_final: bool = False) -> list[str]:
    """Return the files that the driver has damaged, and that no archive can rebuild.

    With is_final, omit those that are intact again, since a second corruption undoes the first.
    """
    names = () if audit.genesis.has_archive else audit.destroyed_file_names
    return sorted(
        f"tensors/{name}" for name in names if not (is_final and audit.has_intact_file(name))
    )


def has_lost_file_verdict(audit: Audit, response: Response, is_final: bool) -> bool:
    """Whether `check` reports only destroyed files, and all of them if it is_final."""
    if len(response["output"]) != 1 or "Traceback" in response["errors"]:
        return False
    (result,), names = response["output"], list_lost_files(audit, is_final)
    reported = sorted(
        item["message"].partition(" ")[0] if item["code"] == "tensor-file-lost" else ""
        for item in result["violations"]
    )
    if response["exit_status"] not in ((1,) if reported else (0, 4)):
        return False
    if len(audit.directories) > 1:  # `check` cannot know that no other host has a copy.
        count = result["unverified"].get("tensor-file-lost", 0)
        return not reported and (not is_final or count == len(names))
    return reported == names if is_final else set(reported) <= set(names)


def audit_responses(audit: Audit, responses: list[Response]) -> None:
    """No answer that a client got while nodes failed may differ from the final log."""
    accuracies = {model.version: model.accuracy for model in audit.versions}
    checks = [response for response in responses if response["command"] == "check"]
    for response in responses:
        is_valid = response["exit_status"] in (0, 4) and "Traceback" not in response["errors"]
        if response["command"] == "check" and list_lost_files(audit):
            is_valid = has_lost_file_verdict(audit, response, is_final=response is checks[-1])
        detail = [item.get("violations", item) for item in response["output"]], response["errors"]
        audit.require_valid(is_valid, f"client {response['command']} succeeds", detail)
    statuses = [item for row in responses if row["command"] == "status" for item in row["output"]]
    statuses = [item for item in statuses if item.get("state") in ("running", "stopped")]
    numbers = [item.get("model_version", 0) for item in statuses]
    audit.require_valid(numbers == sorted(numbers), "P2 status never rolls back", numbers)
    for item in statuses:
        if item.get("accuracy") is not None and item["model_version"]:
            is_final = accuracies.get(item["model_version"]) == item["accuracy"]
            audit.require_valid(is_final, "P2 status is final", item)
    events = list_events(responses)
    received = [(event["model_version"], event["validation_accuracy"]) for event in events]
    audit.require_valid(received == list(accuracies.items()), "P2 one event per version", received)
    for event, row in zip(events, read_rows(audit.directories[0] / "rounds.csv"), strict=False):
        keys = "round", "mission_time_s", "sample_count", "energy_wh", "moved_tile_count"
        changes = {
            key: (event[key], row[key]) for key in keys if abs(event[key] - float(row[key])) > 1e-6
        }
        audit.require_valid(not changes, "P2 event is final", (event["model_version"], changes))
    is_ordered = all(a["mission_time_s"] <= b["mission_time_s"] for a, b in pairwise(events))
    audit.require_valid(is_ordered, "P2 event times", len(events))


def audit_result(audit: Audit, summary: dict[str, Any], responses: list[Response]) -> None:
    """The published model, time, limits and identity follow from the log."""
    run, versions = audit.directories[0], audit.versions
    training = tomllib.loads((run / "scenario.toml").read_text())["training"]
    limits = msgspec.structs.asdict(audit.limits[-1])
    audit.require_valid(all(training.get(key) == limits[key] for key in limits), "limits", limits)
    run_ids = {json.loads((host / "run.json").read_text())["run_id"] for host in audit.directories}
    audit.require_valid(run_ids == {audit.genesis.run_id}, "run id", run_ids)
    audit.require_valid(summary["mission_time_s"] <= limits["horizon_s"], "horizon", limits)
    if not versions:
        return
    expected = versions[-1]
    if summary["objective"] == "accuracy" or summary["outcome"] in ("plateau", "diverged"):
        expected = max(versions, key=lambda model: model.accuracy)
    data = read_file(run / "model.safetensors")
    digest, stated = hashlib.sha256(data).hexdigest(), summary["model_version"]
    is_expected = digest in expected.files.model and digest == summary["model_sha256"]
    audit.require_valid(is_expected, "P2 final model", (expected.version, stated))
    paths = [run / "models" / f"version-{model.version:05d}.safetensors" for model in versions]
    shapes = {
        str(sorted((name, value.shape) for name, value in safetensors.numpy.load(data).items()))
        for data in map(read_file, paths)
    }
    audit.require_valid(len(shapes) == 1, "stages have the model's shapes", shapes)
    if summary["objective"] == "time":
        is_met = "".join(
            str(int(item.accuracy >= training["target_accuracy"])) for item in versions
        )
        is_reached = is_met.endswith("111") and "111" not in is_met[:-1]
        audit.require_valid(is_reached == summary["reached_target"], "target", is_met)
        if is_reached:
            times_s = summary["mission_time_s"], list_events(responses)[-1]["mission_time_s"]
            audit.require_valid(times_s[0] == times_s[1], "time to target", times_s)
