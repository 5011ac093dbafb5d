"""Tests whether a leader would find its tensor files, before a command changes the log."""

import contextlib
import secrets
import time
from functools import partial
from typing import TYPE_CHECKING

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.effects import Effect, LoadTensors, run_effects
from orbital_rebalancer.protocol.ground.leader import Leader
from orbital_rebalancer.runs.stopped_log import (
    POLL_INTERVAL_S,
    REOPENING_TIMEOUT_FACTOR,
    StoppedLog,
)
from orbital_rebalancer.runtime.hosts.cluster import wait_for_result
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.storage.tensor_store import TensorStore

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

_QUERY = "tensors/query"
"""Its id, and the names of the files that host 0 lacks."""
_ANSWERS = "tensors/answers/"
"""By QUERY_ID/HOST_INDEX, whether that host has any of them."""


def answer_file_query(log: "EtcdLog", store: TensorStore, host_index: int) -> None:
    """Tell a host 0 that is about to reopen the job whether store has a file that it lacks."""
    if host_index and (query := log.read_metadata(_QUERY)):
        query_id, names = msgspec.json.decode(query, type=tuple[str, list[str]])
        if log.read_metadata(key := f"{_ANSWERS}{query_id}/{host_index}") is None:
            log.write_stored_metadata(key, b"%d" % any(map(store.read_file, names)))


def _may_other_host_have(log: "EtcdLog", stopped_log: StoppedLog, names: list[str]) -> bool:
    """Return False if every other host answers in time that it has none of names."""
    settings, query_id = stopped_log.scenario.cluster, secrets.token_hex(8)
    timeout_s = REOPENING_TIMEOUT_FACTOR * settings.failure_timeout_s
    deadline_s = time.monotonic() + min(timeout_s, settings.stall_timeout_s / 2)
    log.write_stored_metadata(_QUERY, msgspec.json.encode((query_id, names)))
    try:
        while time.monotonic() < deadline_s:
            answers = log.list_metadata(f"{_ANSWERS}{query_id}/").values()
            if (has_file := b"1" in answers) or len(answers) == stopped_log.host_count - 1:
                return has_file
            time.sleep(POLL_INTERVAL_S)
        return True
    finally:
        log.write_metadata(_QUERY, None)


def _recover_leader(job: Job, log: StoppedLog) -> None:
    leader = Leader(job.build_leader_config(0, log.directory.root), 0)
    store = TensorStore(log.directory.tensors)
    absent_names: list[str] = []

    def load_file(effect: Effect) -> bytes | None:
        if not isinstance(effect, LoadTensors):
            return None
        if (data := store.read_file(effect.name)) is None:
            absent_names.append(effect.name)
        return data

    with contextlib.closing(log.open_log()) as commit_log:
        leader.log.add_payloads(entry.payload for entry in commit_log.read_entries())
    try:
        run_effects(leader.recover_files(), load_file)
    except InputError:
        if log.host_count == 1:
            raise
        with contextlib.closing(log.open_etcd_log()) as etcd_log:
            if not _may_other_host_have(etcd_log, log, absent_names):
                raise


@enter_stage("Verifying the files in tensors/")
def require_leader_files(job: Job, log: StoppedLog) -> None:
    """On host 0, raise InputError if no leader could recover the job. No file changes."""
    settings = job.scenario.cluster
    function = partial(_recover_leader, job, log)
    timeouts_s = settings.failure_timeout_s, settings.stall_timeout_s
    wait_for_result(Task("the verification of tensors/", function, *timeouts_s))
