"""Writes scenario.toml and run.json, so that a stop or a refusal leaves a usable directory."""

import contextlib
import functools
import shutil
from collections.abc import Callable, Iterator
from typing import Any

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import describe_settings
from orbital_rebalancer.runs.identity import RunIdentity, read_identity, write_identity
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.gauge_file import GAUGE_FILE_NAME
from orbital_rebalancer.scenario.loader import format_scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario


def read_accepted_settings(directory: RunDirectory) -> dict[str, Any]:
    """Return the settings of run.json. scenario.toml supplies the keys that it lacks."""
    settings = describe_settings(read_stored_scenario(directory.scenario))
    return settings | read_identity(directory).description.settings


@contextlib.contextmanager
def store_settings(
    log: StoppedLog, identity: RunIdentity
) -> Iterator[tuple[Callable[[], None], list[Callable[[], None]]]]:
    """Store log.scenario. Yield the function to call once the log and all hosts accept it.

    Also yield a list for the callbacks that undo the caller's own changes after a refusal.

    In a run that has started, scenario.toml changes first, since `check` and `resume` must read
    the settings under which an entry may have been appended. run.json bounds the settings of
    later commands, so it changes only on acceptance. An InputError before that undoes the change.
    """
    directory = log.directory
    previous_content = directory.scenario.read_bytes() if directory.scenario.exists() else None

    @functools.cache
    def accept_settings() -> None:
        write_identity(directory, identity)
        sync_path(directory.root)

    def publish_scenario(content: bytes) -> None:
        publish_file(directory.scenario, [content])
        sync_path(directory.root)

    if previous_content is None:  # scenario.toml marks the start of the run
        write_identity(directory, identity)
    publish_scenario(format_scenario(log.scenario).encode())
    refusal_callbacks: list[Callable[[], None]] = []
    try:
        yield accept_settings, refusal_callbacks
    except InputError:
        if accept_settings.cache_info().currsize == 0:
            if previous_content is not None:
                publish_scenario(previous_content)
            for callback in refusal_callbacks:
                callback()
            if previous_content is None and (
                not any(directory.satellites.glob("*/segment-*")) or log.is_empty()
            ):
                _remove_unstarted_run(directory)
        raise
    accept_settings()


def _remove_unstarted_run(directory: RunDirectory) -> None:
    """Remove what a refused launcher wrote to its empty directory."""
    for path in directory.satellites, directory.history, directory.models, directory.injector:
        shutil.rmtree(path, ignore_errors=True)
    shutil.rmtree(directory.inputs, ignore_errors=True)
    for path in (
        directory.root / GAUGE_FILE_NAME,
        directory.log_id,
        directory.world,
        directory.contacts,
        directory.profile,
        directory.forecast,
        directory.scenario,
    ):
        path.unlink(missing_ok=True)
