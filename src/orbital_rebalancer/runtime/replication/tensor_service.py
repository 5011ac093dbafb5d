"""A launcher serves its tensor files, and fetches those of other hosts on request."""

import asyncio
import os
from collections.abc import Sequence
from functools import partial

from orbital_rebalancer.runtime.hosts.control import FetchTensors, ReadTensorChunk, StopRun
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.processes.process_health import DISK_TIMEOUT_FACTOR
from orbital_rebalancer.runtime.processes.supervisor import Supervisor
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.runtime.replication.tensor_transfer import (
    CHUNK_BYTES,
    CONFIRMATION,
    fetch_file,
)
from orbital_rebalancer.storage.tensor_store import TensorStore
from orbital_rebalancer.transport.connection import Connection


async def _copy_files(host: Host, names: Sequence[str], sources: list[int]) -> bool:
    """Store each of names that sources have, and return whether that was all of them."""
    store, is_complete = TensorStore(host.directory.tensors), True
    for name in names:
        if (data := await fetch_file(host, name, sources)) is None:
            is_complete = False
        else:
            store.write_files({name: data})
    return is_complete


def _serve_fetch(host: Host, request: FetchTensors) -> bytes:
    """A host that has missed versions catches up before it confirms the new one."""
    store = TensorStore(host.directory.tensors)
    sources = [index for index in request.sources if index != host.topology.host_index]
    required = [name for name in request.required if store.read_file(name) is None]
    is_complete = asyncio.run(_copy_files(host, required, sources))
    present = set(store.list_files())
    absent = [
        name
        for name in request.retained
        if name not in present or (request.must_verify and store.read_file(name) is None)
    ]
    asyncio.run(_copy_files(host, absent, sources))
    store.write_files({})  # syncs names that an interrupted writer left
    if not is_complete:
        return b""
    store.remove_obsolete_files(request.retained)
    return CONFIRMATION


class TensorService:
    """A launcher's side. A child process writes and syncs, so that heartbeats go on."""

    def __init__(self, host: Host, supervisor: "Supervisor") -> None:
        self._host = host
        self._store = TensorStore(host.directory.tensors)
        self._supervisor = supervisor
        self._active: tuple[Connection, FetchTensors, Task] | None = None
        self._pending: tuple[Connection, FetchTensors] | None = None

    def handle_request(
        self, connection: Connection, request: ReadTensorChunk | FetchTensors
    ) -> None:
        """Answer request. A FetchTensors supersedes one that has not started.

        It also ends a fetch for the leader on another host, which may be unreachable by now.
        """
        if isinstance(request, ReadTensorChunk):
            connection.send_frame(self._read_chunk(request))
            return
        if self._pending is not None:
            self._pending[0].abort()
        self._pending = connection, request
        if self._active is not None and self._active[1].sources[0] != request.sources[0]:
            self.close()
        self._start_worker()

    def close(self) -> None:
        """End the fetch that is in progress."""
        if self._active is not None:
            (connection, _, task), self._active = self._active, None
            self._supervisor.cancel_task(task)
            connection.abort()

    def _read_chunk(self, request: ReadTensorChunk) -> bytes:
        try:
            with self._store.get_path(request.name).open("rb") as file:
                return os.pread(file.fileno(), CHUNK_BYTES, request.offset)
        except (OSError, ValueError):
            return b""

    def _start_worker(self) -> None:
        if self._active is None and self._pending is not None:
            (connection, request), self._pending = self._pending, None
            timeout_s = self._host.job.scenario.cluster.failure_timeout_s
            fetch_files = partial(_serve_fetch, self._host, request)
            task = Task(
                "the tensor worker", fetch_files, timeout_s, DISK_TIMEOUT_FACTOR * timeout_s
            )
            self._active = connection, request, task
            self._supervisor.watch_task(task, partial(self._send_reply, connection))

    def _send_reply(self, connection: Connection, outcome: bytes | StopRun) -> None:
        """The leader repeats a request whose reply is not CONFIRMATION."""
        connection.send_frame(outcome if isinstance(outcome, bytes) else b"")
        self._active = None
        self._start_worker()
