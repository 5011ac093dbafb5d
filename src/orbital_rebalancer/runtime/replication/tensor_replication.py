"""Executes a leader's StoreTensors and LoadTensors effects (journal/tensor-store.md)."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, cast

import msgspec

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.protocol.effects import StoreTensors
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN, is_intact
from orbital_rebalancer.runtime.hosts.control import FetchTensors
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.runtime.processes.waits import Deadline, Wait, WaitTracker
from orbital_rebalancer.runtime.replication.tensor_transfer import (
    CHUNK_BYTES,
    CONFIRMATION,
    LauncherClient,
    fetch_file,
)
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import (
    MAX_PAYLOAD_BYTES,
    CommitLog,
    FencedError,
    LogUnwritableError,
)
from orbital_rebalancer.storage.tensor_store import TensorStore

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

MAX_RESULT_UPLOAD_BYTES = 2**29
"""The most that is left in etcd for a host 0 that is absent at the end of the job."""


@lru_cache(maxsize=1)
def _find_newest_file(directory: Path, modification_time_ns: int) -> tuple[int, str]:
    """Return its version and name. A leader asks before it loads each of the ground's files."""
    matches = filter(None, map(FILE_NAME_PATTERN.match, TensorStore(directory).list_files()))
    return max(((int(match[1]), match[0]) for match in matches), default=(0, ""))


def verify_log_version(store: TensorStore, log_version: int) -> None:
    """Raise ConflictError if a stored file proves that a later version was committed."""
    with contextlib.suppress(FileNotFoundError):
        version, name = _find_newest_file(store.directory, store.directory.stat().st_mtime_ns)
        if version > log_version + 1:
            raise ConflictError(f"tensors/{name} exists, but the log is at version {log_version}")


def write_tensor_files(store: TensorStore, effect: StoreTensors) -> None:
    try:
        # The ground's tiles arrive in most epochs, and supersede no file until the next version.
        if not any("-buffer-" in name for name in effect.files):
            store.remove_obsolete_files(effect.retained)
        store.write_files(effect.files)
    except OSError as error:
        raise InfeasibleError(f"cannot write to {store.directory}: {error}") from error


class TensorReplicator:
    """Stores each file on a majority of the hosts, so every leader's quorum contains a copy."""

    def __init__(
        self, host: Host, list_reachable_hosts: Callable[[], list[int]], waits: WaitTracker
    ) -> None:
        self._host = host
        self._store = TensorStore(host.directory.tensors)
        self._list_reachable_hosts = list_reachable_hosts
        self._host_index, self._host_count = host.topology.host_index, host.topology.host_count
        self._waits = waits
        self._requests: dict[int, asyncio.Task[bool]] = {}
        self._idle_clients: dict[int, LauncherClient] = {}

    def verify_log_version(self, log_version: int) -> None:
        verify_log_version(self._store, log_version)

    async def load_file(self, name: str, awaits_absent_hosts: bool = True) -> bytes | None:
        """Return an intact copy of name, or None once all hosts have answered or timed out."""
        if (data := self._store.read_file(name)) is not None:
            return data
        received: set[tuple[int, int]] = set()

        def record_chunk(source: int, offset: int) -> None:
            if (source, offset) not in received:  # Fetching a damaged copy again is no progress.
                received.add((source, offset))
                self._waits.publish_progress()

        with self._waits.enter_wait(Wait.TENSOR_COPY) as deadline:
            while True:
                sources = sorted(set(self._list_reachable_hosts()) - {self._host_index})
                data = await fetch_file(self._host, name, sources, record_chunk)
                has_asked_all = len(sources) + 1 == self._host_count or not awaits_absent_hosts
                if data is not None or has_asked_all or deadline.has_expired():
                    return data
                await asyncio.sleep(TICK_S)

    async def store_files(self, effect: StoreTensors) -> None:
        """Return once effect.files are durable on a majority of the hosts."""
        with self._waits.enter_wait(Wait.DISK, sum(map(len, effect.files.values()))):
            write_tensor_files(self._store, effect)
        if self._host_count > 1:
            with self._waits.enter_wait(Wait.REPLICATION) as deadline:
                holders = await self._replicate_files(effect, deadline)
            if effect.is_final and 0 not in holders:
                await asyncio.to_thread(self._write_upload, effect.retained)

    async def _replicate_files(self, effect: StoreTensors, deadline: Deadline) -> set[int]:
        """Return the hosts that confirmed. The requests to slower hosts stay in progress."""
        for task in self._requests.values():
            task.cancel()
        holders, self._requests = {self._host_index}, {}
        contents = dict(effect.files) if sum(map(len, effect.files.values())) <= CHUNK_BYTES else {}
        while not deadline.has_expired():
            reachable = self._list_reachable_hosts()
            sources = [self._host_index, *(set(reachable) - {self._host_index})]
            request = FetchTensors(
                list(effect.files), effect.retained, sources, effect.is_final, contents
            )
            for index in reachable:
                task_or_none = self._requests.get(index)
                if task_or_none is None or (task_or_none.done() and index not in holders):
                    self._requests[index] = asyncio.create_task(self._request_fetch(index, request))
            if await self._collect_replies(holders, reachable if effect.is_final else []):
                return holders
        if has_majority(len(holders), self._host_count):
            return holders
        absent = sorted(set(range(self._host_count)) - holders)
        raise deadline.build_error(f"hosts {absent} did not store it")

    async def _collect_replies(self, holders: set[int], awaited: list[int]) -> bool:
        """Add to holders for one tick. Return whether they are a majority and awaited replied."""
        tick = asyncio.create_task(asyncio.sleep(TICK_S, False))
        while not tick.done():
            pending = [task for task in self._requests.values() if not task.done()]
            await asyncio.wait([tick, *pending], return_when=asyncio.FIRST_COMPLETED)
            replied = {index for index, task in self._requests.items() if task.done()}
            holders.update(index for index in replied if self._requests[index].result())
            if has_majority(len(holders), self._host_count) and replied.issuperset(awaited):
                return True
        return False

    async def _request_fetch(self, host_index: int, request: FetchTensors) -> bool:
        route = self._host.topology.launcher_routes[host_index]
        client = self._idle_clients.pop(host_index, None) or LauncherClient(route)
        try:
            reply = await client.send_request(request, None)
        except ConnectionError:
            return False
        self._idle_clients[host_index] = client
        return reply == CONFIRMATION

    def _write_upload(self, names: list[str]) -> None:
        """The other hosts exit with the job, so host 0 finds the newest files in etcd."""
        host = self._host
        with contextlib.closing(open_result_upload_log(host.deployment, host.job.scenario)) as log:
            _append_files(log, self._host_index, self._store, names, MAX_RESULT_UPLOAD_BYTES)


def _append_files(
    log: CommitLog, host_index: int, store: TensorStore, names: list[str], max_byte_count: int
) -> None:
    """Append the files that fit in max_byte_count. names has the newest first."""
    term, byte_count = log.get_leadership().term + 1, 0
    log.acquire_term(term - 1, str(host_index))
    newest_models = [name for name in names if "-model-" in name][:1]
    for name in dict.fromkeys(newest_models + names):
        if data := store.read_file(name):
            byte_count += len(payload := msgspec.msgpack.encode((name, data)))
            if byte_count <= max_byte_count and len(payload) <= MAX_PAYLOAD_BYTES:
                log.append(term, log.get_length(), payload)
            else:
                byte_count -= len(payload)


def write_host_upload(
    deployment: Deployment, scenario: Scenario, commit_log: CommitLog, store: TensorStore
) -> None:
    """Leave this host's newest files for a host 0 that ends the job without a leader."""
    if not commit_log.get_length():
        return  # Host 0 has published the results.
    names = list(filter(FILE_NAME_PATTERN.fullmatch, store.list_files()))
    names.sort(key=lambda name: -int(name.partition("-")[0]))
    index = deployment.host_index
    max_byte_count = MAX_RESULT_UPLOAD_BYTES // (len(deployment.hosts) - 1)
    with contextlib.closing(
        open_result_upload_log(deployment, scenario, f"tensors-{index}")
    ) as log:
        if log.get_length():
            log.delete_log()
        try:
            with contextlib.suppress(FencedError):  # Host 0 has deleted the result uploads.
                _append_files(log, index, store, names, max_byte_count)
        except LogUnwritableError:
            log.delete_log()  # also ends a quota alarm
            raise
        if not commit_log.get_length():
            log.delete_log()


def list_tensor_uploads(deployment: Deployment) -> list[str]:
    """Return the names of the last leader's result upload, and of those of write_host_upload."""
    return ["tensors", *(f"tensors-{index}" for index in range(1, len(deployment.hosts)))]


def open_result_upload_log(
    deployment: Deployment, scenario: Scenario, name: str = "tensors"
) -> "EtcdLog":
    """Open a log of files for host 0. The entries of `tensors` are (name, content)."""
    result_upload = replace(deployment, log_id=f"{deployment.log_id}/{name}")
    return cast("EtcdLog", result_upload.open_log(scenario, Path()))


def collect_result_upload(deployment: Deployment, scenario: Scenario, store: TensorStore) -> None:
    """Copy the files that other hosts left in etcd into store."""
    for log_name in list_tensor_uploads(deployment):
        with contextlib.closing(open_result_upload_log(deployment, scenario, log_name)) as log:
            for entry in log.read_entries():
                name, data = msgspec.msgpack.decode(entry.payload, type=tuple[str, bytes])
                if is_intact(name, data) and store.read_file(name) is None:
                    store.write_files({name: data})
