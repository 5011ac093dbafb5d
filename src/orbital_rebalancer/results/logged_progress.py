"""Adds to progress.json what the log has committed since the latest epoch began."""

import contextlib
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.log import Commit, Delivery, ModelVersion, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import has_started_log, open_log
from orbital_rebalancer.scenario.stored import read_stored_scenario


def update_progress(
    directory: RunDirectory, progress: dict[str, Any], is_running: bool
) -> dict[str, Any]:
    """Return progress with the newest model version and, unless is_running, the newest epoch."""
    if not is_running:
        if has_started_log(directory, read_stored_scenario(directory.scenario)):
            return _replay_progress(directory, progress)
        return progress
    # A live log can be unreadable for an instant, and replaying it would take too long.
    with contextlib.suppress(InputError, msgspec.DecodeError):
        model = _read_newest_model(directory)
        if progress and model is not None and model.version > progress.get("model_version", 0):
            return progress | {
                "model_version": model.version,
                "accuracy": model.accuracy,
                "round_count": max(progress["round_count"], model.version),
            }
    return progress


def _read_newest_model(directory: RunDirectory) -> ModelVersion | None:
    with open_log(directory, is_reversed=True) as (entries, _):
        for _, _, payload in entries:
            record = decode_log_record(payload)
            if isinstance(record, Commit) and record.model is not None:
                return record.model
            if isinstance(record, Delivery) and record.checkpoints:
                return record.checkpoints[-1].model
    return None


def _replay_progress(directory: RunDirectory, progress: dict[str, Any]) -> dict[str, Any]:
    from orbital_rebalancer.results.log_reader import LogReader  # which loads the protocol

    state = None
    for record in LogReader(directory).read_records():
        state = record.committed
    if state is None:
        return progress
    if state.epoch > progress.get("epoch", -1):  # A leader in orbit can be ahead of the ground.
        progress = {"warnings": [], "leader": None, **progress} | {
            "epoch": state.epoch,
            "mission_time_s": state.time_s,
            "round_count": state.round_count,
            "moved_tile_count": state.moved_tile_count,
            "silent_count": int(state.silent.sum()),
            "missing_tile_count": int(state.ownership.counts[1].sum()),
        }
    accuracy = state.accuracies[-1] if state.accuracies else None
    return progress | {"model_version": state.model_version, "accuracy": accuracy}
