"""Runs one job of the covering array three times, and audits each run.

The reference is in-process, and has no real fault. The second run has faults that may not change
its result, and the third has kills, pauses and disk faults.
"""

import json
import os
import random
import shutil
import signal
import subprocess
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from . import cases
from .client import audit_responses
from .commands import COMMAND, build_startup_environment, read_rows
from .features import THRESHOLDS, Features, Scale, write_project
from .job import Job, open_job
from .runner import Fault, compare_summaries, describe_job, run_job
from .tampering import audit_tampered_records

SCALE_ROUND_COUNT, SCALE_EPOCH_COUNT = 36, 100


def measure_scale(directory: Path, features: Features, seed: int) -> Scale:
    omitted = {"time", "accuracy", "budget", "horizon", "captured", "shares", "rates", "partitions"}
    write_project(
        directory / "project",
        (*(key for key in features if key not in omitted), "accuracy"),
        Scale(),
        seed,
    )
    with open_job(
        directory, [directory / "project/scenario.toml", "--engine", "in-process"]
    ) as job:
        job.start_host(0)
        commits = job.audit.commits
        job.wait_until(
            lambda: (
                sum(bool(commit.get_round()) for commit in commits) >= SCALE_ROUND_COUNT
                or len(commits) >= SCALE_EPOCH_COUNT
            )
        )
    shutil.rmtree(directory)
    rounds = [index for index, commit in enumerate(commits) if commit.get_round()]
    commits = commits[: min([SCALE_EPOCH_COUNT - 1, *rounds[SCALE_ROUND_COUNT - 1 :]]) + 1]
    accuracy = max([0.3, *(model.accuracy for model in job.audit.versions[:30])])
    return Scale(commits[-1].time_s, sum(commit.energy_wh for commit in commits), accuracy)


def change_originals(job: Job) -> None:
    """Delete or overwrite every input but the scenario file."""
    for path in (job.directories[0].parent / "project").iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.name != "scenario.toml":
            random.choice([path.unlink, partial(path.write_text, "raise SystemExit(9)")])()


def restart_after_entry(job: Job) -> None:
    job.wait_for_entries(random.randint(1, 5))
    cases.kill_and_resume(job, random.choice([None, None, signal.SIGINT, signal.SIGKILL]))


def iterate_neutral_faults() -> Iterator[Fault]:
    yield change_originals
    for _ in range(2):
        yield from (restart_after_entry, lambda job: job.wait_for_commits(3), cases.damage_caches)


def iterate_destructive_faults(features: Features) -> Iterator[Fault]:
    kinds = "empty", "replace", "corrupt"
    faults: list[Fault] = [partial(cases.damage_stopped_stores, kind=kind) for kind in kinds]
    faults.append(partial(cases.damage_caches, includes_copies="hosts" in features))
    if "in_process" not in features:
        roles = ("any", "tiles", *(cases.ORBIT_ROLES if "orbit" in features else ()))
        faults = random.sample(faults, 2) + [
            partial(function, role=random.choice(roles), **options)
            for function, options in [
                (cases.kill_satellites, {}),
                (cases.kill_satellites, {"numbers": [signal.SIGSTOP]}),
                *(
                    (cases.damage_stores, {"kind": kind})
                    for kind in random.sample(cases.DAMAGE_KINDS, 3)
                ),
            ]
        ]
    if "processes" in features:
        faults += [
            cases.signal_coordinator,
            partial(cases.signal_coordinator, numbers=[signal.SIGSTOP]),
        ]
    if {"downlink", "archive"}.issubset(features):
        faults += [cases.damage_live_ground, cases.damage_stopped_ground]
    elif "downlink" in features:  # A live leader would rewrite the files that `check` must miss.
        faults.append(cases.damage_stopped_ground)
    if "hosts" in features:
        lost_name = random.choice(["tensors", "satellites", "snapshots"])
        faults += [cases.freeze_leader_host, partial(cases.restart_host, lost_name=lost_name)]
        faults.append(cases.replace_host)
    yield change_originals
    yield from random.sample(faults, len(faults))


def request_json(*arguments: object, **options: Any) -> dict[str, Any]:
    command = [*COMMAND, *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, capture_output=True, check=False, **options).stdout)


def audit_inputs(job: Job, features: Features, summary: dict[str, Any]) -> None:
    """Compare the run with its input rows, and with `predict`, `report` and `sweep`."""
    audit, project = job.audit, job.directories[0].parent / "project"
    rows = json.loads((project / "rows.json").read_text())
    if "synthetic" not in features:
        captures = audit.captures
        counts = captures.schedule.label_counts if captures else audit.genesis.initial_counts
        expected = Counter(
            (int(row["satellite"][3:]), int(row["label"])) for row in rows if "satellite" in row
        )
        audit.require_valid(
            +Counter(dict(np.ndenumerate(counts))) == expected, "one tile per row", counts
        )
    if "manifest" in features:
        factory = ["--factory", "user_code:build_pretrained"] * ("preinstalled" in features)
        request_json(
            "predict", job.directories[0], "images", "--output", "out.csv", *factory, cwd=project
        )
        labels = {
            Path(row["path"]).stem: row["class_name"] for row in read_rows(project / "out.csv")
        }
        accuracy = np.mean(
            [labels[str(row["index"])] == row["label"] for row in rows if row["split"] == "test"]
        )
        accuracies = accuracy, summary["test_accuracy"]
        audit.require_valid(np.isclose(*accuracies), "test accuracy is that of predict", accuracies)
    shutil.rmtree(job.directories[0] / "inputs")  # A published run need not have them.
    job.client.send_request("report", "--json")
    job.client.send_request("check", "--json")
    audit_responses(audit, job.client.responses)
    if "fixed_limits" in features and "fedbuff" not in features:  # Its runs store no forecast.
        output = project.with_name("forecast")
        vary = "--vary", "links.setup_s=30", "--seeds", summary["seed"], "--fixed-start"
        request_json("sweep", project / "scenario.toml", *vary, "--forecast", "--output", output)
        (row,) = read_rows(output / "results.csv")
        forecast = json.loads((job.directories[0] / "forecast.json").read_text())
        actual = [float(row[key] or 0) for key in ("forecast_end_s", "predicted_round_count")]
        expected = [forecast["mission_time_s"], forecast["round_count"]]
        is_equal = np.allclose(actual, expected) and not list(output.rglob("commit-log.sqlite"))
        audit.require_valid(is_equal, "sweep forecasts the run", (actual, expected))


def run_features(directory: Path, features: Features, seed: int) -> Iterator[dict[str, Any]]:
    thresholds = " ".join(THRESHOLDS.get(feature, "") for feature in features)
    with mock.patch.dict(os.environ, build_startup_environment(LOWERED_THRESHOLDS=thresholds)):
        scale, reference = measure_scale(directory / "scale", features, seed), {}
        for name, faults in [
            ("reference", ()),
            ("neutral", iterate_neutral_faults()),
            ("destructive", iterate_destructive_faults(features)),
        ]:
            extension = write_project(directory / name / "project", features, scale, seed)
            options: list[Any] = [directory / name / "project/scenario.toml"]
            options += ["--engine", "in-process"] * (not faults or "in_process" in features)
            if name == "neutral" and "hosts" in features:  # A host that starts late has failed.
                options += ["--set", "cluster.failure_timeout_s=6"]
            with open_job(directory / name, options, bool(faults) and "hosts" in features) as job:
                summary = run_job(job, faults, extension)
            if summary and name == "reference":
                reference = summary
                audit_inputs(job, features, summary)
                audit_tampered_records(job, summary)
            elif summary and name == "neutral":
                compare_summaries(job, summary, reference)
            yield {"features": features} | describe_job(job, summary)
