"""Before format version 8, etcd held a run's log under the run's name. This moves it to its id."""

import contextlib
from urllib.parse import quote

from msgspec.structs import replace

from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.jobs.identity import RunIdentity, read_identity, write_identity
from orbital_rebalancer.records.log import Genesis, decode_log_record
from orbital_rebalancer.records.run_files import read_log_head
from orbital_rebalancer.results.log_guard import build_violation
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.replication.history_upload import (
    delete_result_uploads,
    list_result_uploads,
)
from orbital_rebalancer.runtime.replication.tensor_replication import open_result_upload_log
from orbital_rebalancer.storage.commit_log import LogCorruptError

_LOGS_PREFIX = "/orbital-rebalancer/1/"
_ARCHIVED_PREFIX = "/orbital-rebalancer/archived/"


def convert_etcd_keys(log: StoppedLog) -> None:
    """Give run.json its log_id. All hosts may do this at once, and repeat it after a crash.

    A host that cannot know its run_id keeps none, and adopts the one that another host finds.
    """
    identity = read_identity(log.directory)
    if identity.log_id or not log.is_on_etcd:
        return
    with enter_stage("Moving the commit log to its run id in etcd"):
        run_id = log.query_log(
            lambda _: _move_logs(log, identity) or _find_moved_run(log, identity), str
        )
    write_identity(log.directory, replace(identity, run_id=run_id, log_id=run_id))
    sync_path(log.directory.root)


def _move_logs(log: StoppedLog, identity: RunIdentity) -> str:
    """Return the run_id."""
    from orbital_rebalancer.storage.run_registry import restore_run

    old = log.select_log(run_name := identity.options.run_name)
    with contextlib.closing(old.open_etcd_log()) as old_log:
        try:
            run_id = old_log.read_first_leader_id()
            if not old_log.get_length() or identity.run_id not in ("", run_id):
                _refuse_outdated_copy(log, identity)
                return identity.run_id
            if not is_older_genesis(old_log.read_entry(0).payload, identity):
                return identity.run_id
            _save_debits(log, run_name)
            _copy_result_uploads(old, new := log.select_log(run_id))
            with contextlib.closing(new.open_etcd_log()) as new_log:
                restore_run(new_log, run_name, old_log)
        except LogCorruptError:
            if old_log.get_length():  # Otherwise another host has moved it meanwhile.
                raise
            return identity.run_id
        old_log.delete_log()
    delete_result_uploads(old.deployment, log.scenario)
    return run_id


def _find_moved_run(log: StoppedLog, identity: RunIdentity) -> str:
    """Return the run_id of the job's log if another host has moved it, or else an empty string."""
    with contextlib.closing(log.open_etcd_log()) as named_log, contextlib.suppress(LogCorruptError):
        if named_log.get_length() and is_older_genesis(named_log.read_entry(0).payload, identity):
            return named_log.read_first_leader_id()
    return ""


def is_older_genesis(payload: bytes, identity: RunIdentity) -> bool:
    """Return whether payload begins a log of identity's job under a format without run ids."""
    genesis = decode_log_record(payload)
    return isinstance(genesis, Genesis) and genesis.job_id == identity.job_id and not genesis.run_id


def _read_values(log: StoppedLog, key: str, range_end: str = "") -> list[bytes]:
    from orbital_rebalancer.storage.etcd_client import EtcdClient, rpc

    endpoints, credentials = log.scenario.cluster.etcd_endpoints, log.deployment.credentials
    request = rpc.RangeRequest(key=key.encode(), range_end=range_end.encode())
    timeout_s = log.scenario.cluster.stall_timeout_s
    with contextlib.closing(EtcdClient(endpoints, credentials, timeout_s)) as client:
        return [item.value for item in client.call("Range", request).kvs]


def _save_debits(log: StoppedLog, run_name: str) -> None:
    """Format version 7 kept each LoadDebited event in etcd. A lost host's has no other copy."""
    prefix = f"{_LOGS_PREFIX}{quote(run_name, safe='')}/debits"
    path = log.directory.replicated_debits
    if lines := set(_read_values(log, f"{prefix}/", f"{prefix}0")):
        lines.update(path.read_bytes().splitlines() if path.exists() else ())
        publish_file(path, [b"\n".join(sorted(lines)), b"\n"])
        sync_path(log.directory.root)


def _copy_result_uploads(old: StoppedLog, new: StoppedLog) -> None:
    for name in list_result_uploads(old.deployment):
        with (
            contextlib.closing(
                open_result_upload_log(old.deployment, old.scenario, name)
            ) as source,
            contextlib.closing(
                open_result_upload_log(new.deployment, new.scenario, name)
            ) as target,
        ):
            if source.get_length():
                target.restore_log(source, b"")


def _refuse_outdated_copy(log: StoppedLog, identity: RunIdentity) -> None:
    """Format version 7 recorded the length at which each job of several hosts finished."""
    if log.host_count == 1 or identity.options.host_index or not identity.run_id:
        return
    key = f"{_ARCHIVED_PREFIX}{quote(identity.options.run_name, safe='')}/{identity.run_id}"
    markers = _read_values(log, key)
    if markers and (length := read_log_head(log.directory).length) < int(markers[0]):
        raise build_violation(
            f"{log.directory.commit_log} has {length} entries, but the job finished with "
            f"{int(markers[0])} in another directory of host 0"
        )
