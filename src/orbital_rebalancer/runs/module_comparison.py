"""Compares between hosts, through etcd, the modules that are first executed during the job."""

import os
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, cast

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.runs.fingerprint import hash_value
from orbital_rebalancer.runs.module_records import (
    MODULE_RECORD_DIRECTORY,
    REFUSED_SUFFIX,
    ModuleRecord,
    read_module_record,
    record_executed_modules,
)
from orbital_rebalancer.runs.outputs import write_json
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runs.user_code import list_root_modules
from orbital_rebalancer.runtime.activity import SharedCounters
from orbital_rebalancer.runtime.tasks import Task
from orbital_rebalancer.storage.commit_log import LogUnavailableError

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

PENDING_SUFFIX = ".pending"
APPROVAL_POLL_INTERVAL_S = 0.02
MIN_BLOCKED_TIMEOUT_S = 60.0
"""Exceeds the timeout of a request to etcd."""


@contextmanager
def monitor_executed_modules(
    log: StoppedLog, module_hashes: dict[str, str], counters: SharedCounters
) -> Iterator[list[Task]]:
    """Record the executed modules. On several hosts, a fork executes only the job's versions.

    Yield the tasks that the launcher must supervise.
    """
    scenario, directory, settings = log.scenario, log.directory, log.scenario.cluster
    if len(log.deployment.hosts) <= 1 or not list_root_modules(scenario):
        with record_executed_modules(scenario, directory, module_hashes):
            yield []
        return
    record_directory = directory.root / MODULE_RECORD_DIRECTORY
    earlier_stems = {path.stem for path in record_directory.glob("*.json")}
    for path in record_directory.glob(f"*{PENDING_SUFFIX}"):
        path.unlink()
    exempt_ids = {os.getpid()}  # The task and its supervisor would deadlock on an approval.

    def run_service() -> None:
        exempt_ids.add(os.getpid())
        _approve_records_forever(log, earlier_stems)

    def write_approved_record(record_path: Path, record: ModuleRecord) -> None:
        if os.getpid() in exempt_ids:
            write_json(record_path, record)
            return
        write_json(record_path.with_suffix(PENDING_SUFFIX), record)
        while not record_path.exists():
            counters.approval_poll_count[0] += 1
            time.sleep(APPROVAL_POLL_INTERVAL_S)

    timeouts_s = settings.failure_timeout_s, max(settings.stall_timeout_s, MIN_BLOCKED_TIMEOUT_S)
    try:
        with (
            record_executed_modules(scenario, directory, module_hashes, write_approved_record),
            closing(
                Task("the module comparison", run_service, *timeouts_s, is_required=True)
            ) as task,
        ):
            yield [task]
    except InputError:
        if not counters.leader_endpoint[0]:  # No attempt has begun, as after a refused handshake.
            _refuse_records(record_directory, earlier_stems)
        raise


def _refuse_records(record_directory: Path, accepted_stems: set[str]) -> None:
    for path in record_directory.glob("*.json"):
        if path.stem not in accepted_stems:
            with suppress(OSError):  # The caller reports the refusal.
                path.rename(path.with_suffix(REFUSED_SUFFIX))


def _approve_records_forever(log: StoppedLog, earlier_stems: set[str]) -> None:
    """Before the first term, a record is approved at once, and registered when the term exists.

    earlier_stems are the records of earlier launches, which outlast a refusal.
    """
    record_directory, registered_stems = log.directory.root / MODULE_RECORD_DIRECTORY, set[str]()
    etcd_log = cast("EtcdLog", log.deployment.open_log(log.scenario, log.directory.commit_log))
    while True:
        with suppress(LogUnavailableError, OSError):  # Other processes report these failures.
            has_term = True
            # If hosts registered in different orders, each could win for another module.
            for path in sorted(record_directory.glob("[!.]*")):
                if path.stem in registered_stems or path.suffix not in (".json", PENDING_SUFFIX):
                    continue
                try:
                    has_term = has_term and _register_module(etcd_log, read_module_record(path))
                except InputError:
                    _refuse_records(record_directory, earlier_stems | registered_stems)
                    raise
                if has_term:
                    registered_stems.add(path.stem)
                if path.suffix == PENDING_SUFFIX:
                    path.rename(path.with_suffix(".json"))
        time.sleep(APPROVAL_POLL_INTERVAL_S)


def _register_module(etcd_log: "EtcdLog", record: ModuleRecord) -> bool:
    """Return False if etcd_log has no term. Raise InputError if it has another code_hash."""
    paths = record.relative_path, record.absolute_path
    digests = [hash_value(ascii(path)) for path in paths]
    if record.import_name:
        digests.append(hash_value([ascii(record.import_name)]))  # cannot equal a path's digest
    names, code_hash = {f"modules/{digest}" for digest in digests}, record.code_hash.encode()
    if (expected := etcd_log.write_metadata_if_absent(names, code_hash)) not in (None, code_hash):
        raise InputError(
            f"the code in {record.absolute_path} differs from the version that another host "
            "has executed in this job. Copy that version here, and start this launcher again."
        )
    return expected is not None
