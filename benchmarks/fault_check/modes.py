"""One small job for each mode and deployment, with kills and disk faults of every owner."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from . import cases
from .features import Features, Scale, write_project
from .job import Job, open_job
from .runner import Fault, describe_job, run_job

MODE_FEATURES = {
    "captures": ("ground", "function", "rotating", "time", "captured"),
    "fedbuff": ("fedbuff", "function", "planned", "accuracy"),
    "ground": ("downlink", "function", "accuracy", "slow_downlinks"),
    "duration": ("orbit", "function", "full", "accuracy"),
}
MODES: dict[str, Features] = {
    **{
        f"mode-{name}{suffix}": (*features, deployment, "whole", "small_tiles")
        for suffix, deployment in (("", "processes"), ("-hosts", "hosts"))
        for name, features in MODE_FEATURES.items()
    },
    **{
        f"mode-{name}-no-archive": (*MODE_FEATURES[name], "processes", "whole", "no_archive")
        for name in ("captures", "ground")
    },
}
"""Without an archive the losses are final, so the summary must state them."""
SCALES = {
    "ground": Scale(duration_s=490, accuracy=0.98),
    "fedbuff": Scale(duration_s=200),
    "downlink": Scale(duration_s=70),
    "orbit": Scale(duration_s=400),
}
"""By the first feature. Each job lasts about 30 to 80 epochs."""
LATE_FAULT_SHARE = 0.9
"""Of the horizon. A loss after it is usually left to `resume`."""


def erase_stores_late(job: Job) -> None:
    late_s = LATE_FAULT_SHARE * job.audit.limits[-1].horizon_s
    job.wait_until(lambda: job.audit.get_planned_time_s() >= late_s)
    cases.damage_stopped_stores(job, "empty")


def list_faults(features: Features) -> list[Fault]:
    """The disk faults come first, so that the job has the time to restore their tiles."""
    faults: list[Fault] = [partial(cases.damage_stopped_stores, kind="empty")]
    faults.append(partial(cases.damage_stores, kind="delete", role="any"))
    if "hosts" in features:
        faults.append(partial(cases.restart_host, offset=1, lost_name="satellites"))
    else:
        faults.append(cases.signal_coordinator)
    faults.append(cases.kill_satellites)
    if "downlink" in features and "no_archive" in features:
        faults += [cases.damage_copied_ground_tiles, cases.damage_stopped_ground]
        return [*faults, cases.finish_without_ground_tiles]
    faults.append(partial(cases.damage_stores, kind="corrupt"))
    if "downlink" in features:
        faults += [cases.damage_stopped_ground, cases.damage_live_ground]
    return faults


def run_mode(directory: Path, features: Features, seed: int) -> Iterator[dict[str, Any]]:
    write_project(directory / "project", features, SCALES[features[0]], seed)
    faults = list_faults(features)
    has_late_fault = "accuracy" in features and not {"downlink", "no_archive"} & set(features)
    with open_job(directory, [directory / "project/scenario.toml"], "hosts" in features) as job:
        summary = run_job(job, faults + [erase_stores_late] * has_late_fault)
    counts = job.fault_count, len(faults), job.audit.counts["lost_tile_count"]
    detail = f"(applied faults, faults, lost tiles) is {counts}"
    job.audit.require_valid(counts[0] >= counts[1] and counts[2], "faults are applied", detail)
    yield {"features": features} | describe_job(job, summary)
