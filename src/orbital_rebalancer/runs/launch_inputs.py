"""Decides where `launch` and `resume` get their inputs. Only a new job reads the originals."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.identity import HostOptions
from orbital_rebalancer.jobs.inputs import Inputs, load_inputs
from orbital_rebalancer.jobs.snapshot.manifest import (
    Manifest,
    read_manifest,
)
from orbital_rebalancer.jobs.snapshot.originals import (
    Relocation,
    has_original_content,
    list_changed_originals,
    list_declared_files,
)
from orbital_rebalancer.jobs.stored_inputs import (
    load_stored_inputs,
    refuse_changes,
    require_same_settings,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.host_directory import has_run
from orbital_rebalancer.runs.snapshot_recovery import fetch_started_job, restore_snapshot
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.transport.credentials import has_credentials

MAX_LISTED_CHANGE_COUNT = 20


@contextlib.contextmanager
def open_inputs(
    scenario: Scenario, directory: RunDirectory, options: HostOptions, secret: str | None
) -> Iterator[Inputs]:
    """Yield the inputs of a host. The block holds the import hook, so it must span the launch."""
    if has_run(directory):
        manifest = restore_snapshot(scenario, directory, options, secret)
        require_same_settings(scenario, directory, manifest)
        _require_same_content(scenario, directory, manifest)
    elif fetch_started_job(scenario, directory, options, secret):
        manifest = read_manifest(directory)
    else:
        inputs = load_inputs(scenario)
        require_no_credentials(inputs, secret)
        yield inputs
        return
    relocation = Relocation(manifest, directory.root, scenario)
    _print_changes(list(list_changed_originals(manifest, scenario, relocation)), directory)
    with load_stored_inputs(scenario, directory, manifest, relocation) as inputs:
        yield inputs


def require_no_credentials(inputs: Inputs, secret: str | None) -> None:
    """Users publish run directories, and the secret gives full access to the cluster."""
    for entry in inputs.originals.declared:
        for path, _ in list_declared_files(entry):
            if secret and has_credentials(Path(path), secret):
                raise InputError(
                    f"input_files includes {path}, which is the cluster's secret or its key, and "
                    "the run would store it. Move it, or list only the files that your code reads."
                )


def _print_changes(changes: list[str], directory: RunDirectory) -> None:
    if (omitted_count := len(changes) - MAX_LISTED_CHANGE_COUNT) > 0:
        changes[MAX_LISTED_CHANGE_COUNT:] = [f"{omitted_count:,} further files differ"]
    if changes:
        heading = (
            f"Notice: The run continues with the inputs stored in {directory.inputs}, although"
        )
        print("\n  ".join([heading, *changes]), file=sys.stderr)


def _require_same_content(scenario: Scenario, directory: RunDirectory, manifest: Manifest) -> None:
    """A command that names another file for a key must not silently get the stored one."""
    stored_paths = get_input_paths(read_stored_scenario(directory.scenario))
    changes = [
        f"{key} is now {path}, whose content differs from that at the first start"
        for key, path in get_input_paths(scenario).items()
        if path != stored_paths.get(key) and key in manifest.originals
        if not has_original_content(manifest.originals[key], key, path)
    ]
    refuse_changes(directory, changes)
