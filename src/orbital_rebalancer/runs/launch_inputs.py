"""Loads the inputs of `launch`. An empty host reads them as the job in etcd has so far."""

import contextlib
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

import msgspec

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.records.log import Genesis, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.identity import HostOptions
from orbital_rebalancer.runs.inputs import Inputs, load_inputs
from orbital_rebalancer.runs.recorded_inputs import restore_legacy_model
from orbital_rebalancer.runs.run import open_deployment
from orbital_rebalancer.runs.stopped_log import SNAPSHOT_TIMEOUT_S
from orbital_rebalancer.runs.stored_readers import select_stored_readers
from orbital_rebalancer.runtime.cluster import call_in_child
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import LogCorruptError


def query_joined_format_version(
    scenario: Scenario, directory: RunDirectory, options: HostOptions, secret: str | None
) -> int | None:
    """Return the format version of the Genesis in etcd, if directory is an empty replacement."""

    def read_version() -> bytes:
        with contextlib.closing(deployment.open_log(scenario, Path(), SNAPSHOT_TIMEOUT_S)) as log:
            with contextlib.suppress(LogCorruptError, msgspec.DecodeError):
                for entry in islice(log.read_entries(), 1):
                    if isinstance(genesis := decode_log_record(entry.payload), Genesis):
                        return b"%d" % genesis.format_version
            return b"0"

    if (
        directory.scenario.exists()
        or len(options.hosts) <= 1
        or not scenario.cluster.etcd_endpoints
    ):
        return None
    # launch_host reports an unusable log, after the errors in the inputs and options.
    with (
        contextlib.suppress(InfeasibleError, InputError),
        open_deployment(scenario, options, secret) as deployment,
    ):
        return int(call_in_child(read_version, scenario.cluster.failure_timeout_s)) or None
    return None


@contextlib.contextmanager
def load_launch_inputs(
    scenario: Scenario, directory: RunDirectory, joined_format_version: int | None
) -> Iterator[Inputs]:
    """Yield the inputs. The readers stay selected, since launch_host reads the move table."""
    with select_stored_readers(directory, joined_format_version):
        if joined_format_version and is_legacy_reading():
            if scenario.data.has_custom_tiles:
                scenario = apply_overrides(scenario, {"data.split_by_tile": True})
            yield restore_legacy_model(load_inputs(scenario))
        else:
            yield load_inputs(scenario)
