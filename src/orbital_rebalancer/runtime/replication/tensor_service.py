"""A launcher serves its tensor files, and fetches those of other hosts on request."""

import asyncio
import contextlib
import os
import secrets
from collections.abc import Callable, Sequence
from functools import partial

from orbital_rebalancer.base.scratch import trim_heap
from orbital_rebalancer.records.tensor_files import is_intact
from orbital_rebalancer.runtime.hosts.control import LAUNCHER_DECODER, FetchTensors, ReadTensorChunk
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.topology import LOOPBACK_ADDRESS
from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.runtime.processes.process_health import DISK_TIMEOUT_FACTOR
from orbital_rebalancer.runtime.processes.supervisor import Supervisor
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.runtime.replication.tensor_transfer import (
    CHUNK_BYTES,
    CONFIRMATION,
    LauncherClient,
    fetch_file,
)
from orbital_rebalancer.storage.tensor_store import TensorStore
from orbital_rebalancer.transport.addresses import create_listener
from orbital_rebalancer.transport.connection import (
    Connection,
    Listener,
    PeerRoute,
    Security,
    serve_connections,
)
from orbital_rebalancer.transport.poller import EpollPoller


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
    attached = {
        name: data
        for name in required
        if (data := request.contents.get(name)) is not None and is_intact(name, data)
    }
    store.write_files(attached)  # also syncs names that an interrupted writer left
    remaining = [name for name in required if name not in attached]
    is_complete = not remaining or asyncio.run(_copy_files(host, remaining, sources))
    present = set(store.list_files())
    absent = [
        name
        for name in request.retained
        if name not in present or (request.must_verify and store.read_file(name) is None)
    ]
    if absent:
        asyncio.run(_copy_files(host, absent, sources))
    if not is_complete:
        return b""
    store.remove_obsolete_files(request.retained)
    return CONFIRMATION


def _serve_fetches_forever(host: Host, listener: Listener) -> None:
    """The worker's main function. It wakes while idle, since Task restarts a sleeping process."""

    def handle_frame(connection: Connection, frame: bytearray) -> None:
        connection.send_frame(_serve_fetch(host, LAUNCHER_DECODER.decode(frame)))
        trim_heap()

    poller = EpollPoller()
    serve_connections(poller, listener, handle_frame)
    while True:
        poller.dispatch_events(host.job.scenario.cluster.failure_timeout_s)


class _TensorWorker:
    """A child process that writes and syncs. A fork for each request would delay the leader."""

    def __init__(self, host: Host, supervisor: Supervisor, on_failure: Callable[[], None]) -> None:
        self._supervisor, self._reply_count = supervisor, 0
        listener = Listener(create_listener(LOOPBACK_ADDRESS), Security(secrets.token_bytes(32)))
        self._socket = listener.socket
        self._client = LauncherClient(PeerRoute(self._socket.getsockname(), listener.security))
        timeout_s = host.job.scenario.cluster.failure_timeout_s
        self._task = Task(
            "the tensor worker",
            partial(_serve_fetches_forever, host, listener),
            timeout_s,
            DISK_TIMEOUT_FACTOR * timeout_s,
            [self._socket],
            lambda: self._reply_count,
        )
        supervisor.watch_task(self._task, lambda outcome: on_failure())

    async def send_request(self, request: FetchTensors) -> bytes:
        """Return the result of _serve_fetch. A restarted process gets request again."""
        while True:
            with contextlib.suppress(ConnectionError):
                reply = await self._client.send_request(request, None)
                self._reply_count += 1
                return bytes(reply)
            await asyncio.sleep(TICK_S)

    def close(self) -> None:
        self._supervisor.cancel_task(self._task)
        self._client.close()
        self._socket.close()


class TensorService:
    """A launcher's side. Its worker starts with the first FetchTensors."""

    def __init__(self, host: Host, supervisor: Supervisor) -> None:
        self._host = host
        self._store = TensorStore(host.directory.tensors)
        self._supervisor = supervisor
        self._worker: _TensorWorker | None = None
        self._active: tuple[Connection, FetchTensors, asyncio.Task[None]] | None = None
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
        self._start_request()

    def close(self) -> None:
        """End the worker, and the fetch that is in progress. Its leader repeats the request."""
        if self._active is not None:
            (connection, _, task), self._active = self._active, None
            task.cancel()
            connection.abort()
        if self._worker is not None:
            self._worker.close()
            self._worker = None

    def _read_chunk(self, request: ReadTensorChunk) -> bytes:
        try:
            with self._store.get_path(request.name).open("rb") as file:
                return os.pread(file.fileno(), CHUNK_BYTES, request.offset)
        except (OSError, ValueError):
            return b""

    def _handle_worker_failure(self) -> None:
        self.close()
        self._start_request()

    def _start_request(self) -> None:
        if self._active is None and self._pending is not None:
            (connection, request), self._pending = self._pending, None
            if self._worker is None:
                on_failure = self._handle_worker_failure
                self._worker = _TensorWorker(self._host, self._supervisor, on_failure)
            task = asyncio.create_task(self._answer_request(self._worker, connection, request))
            self._active = connection, request, task

    async def _answer_request(
        self, worker: _TensorWorker, connection: Connection, request: FetchTensors
    ) -> None:
        """The leader repeats a request whose reply is not CONFIRMATION."""
        connection.send_frame(await worker.send_request(request))
        self._active = None
        self._start_request()
