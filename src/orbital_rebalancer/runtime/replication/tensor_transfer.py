"""Fetches tensor files from the launchers of other hosts."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.tensor_files import is_intact
from orbital_rebalancer.runtime.hosts.control import ReadTensorChunk
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.transport.connection import Connection, PeerRoute

CHUNK_BYTES = 2**22
CONFIRMATION = msgspec.msgpack.encode(True)
"""The reply to FetchTensors once all of its required files are durable."""


class LauncherClient:
    """Sends one request at a time to a launcher. It connects again after a failure."""

    def __init__(self, route: PeerRoute) -> None:
        self._route = route
        self._connect_route()

    def _connect_route(self) -> None:
        self._replies = replies = asyncio.Queue[bytearray | None]()
        self._connection = Connection(
            asyncio.get_running_loop(),
            *self._route,
            lambda _, frame: replies.put_nowait(frame),
            lambda _: replies.put_nowait(None),
        )

    async def send_request(self, request: object, timeout_s: float | None) -> bytearray:
        """Return the reply, or raise ConnectionError or TimeoutError."""
        if self._connection.is_closed:
            self._connect_route()
        connection, reply = self._connection, None
        connection.send_frame(encode(request))
        try:
            if (reply := await asyncio.wait_for(self._replies.get(), timeout_s)) is None:
                raise ConnectionError
            return reply
        finally:
            if reply is None:  # A late reply must not answer the next request.
                connection.abort()

    def close(self) -> None:
        self._connection.close()


async def fetch_file(
    host: Host,
    name: str,
    sources: list[int],
    on_chunk: Callable[[int, int], None] = lambda source, offset: None,
) -> bytes | None:
    """Return an intact copy of name from the first of the hosts in sources that has one.

    A host that does not answer is removed from sources.
    """
    for source in list(sources):
        route, chunks = host.topology.launcher_routes[source], list[bytearray]()
        try:
            with contextlib.closing(LauncherClient(route)) as client:
                while not chunks or len(chunks[-1]) == CHUNK_BYTES:
                    request = ReadTensorChunk(name, len(chunks) * CHUNK_BYTES)
                    chunks.append(await client.send_request(request, route.security.link_timeout_s))
                    on_chunk(source, request.offset)
        except (ConnectionError, TimeoutError):
            sources.remove(source)
        else:
            if is_intact(name, data := b"".join(chunks)):
                return data
    return None
