"""Copies the files in inputs/ between hosts. Every launcher serves its own."""

import asyncio
import contextlib
import os
from collections.abc import Iterator

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.hosts.control import ReadInputChunk
from orbital_rebalancer.runtime.replication.tensor_transfer import CHUNK_BYTES, LauncherClient
from orbital_rebalancer.transport.connection import PeerRoute


def read_input_chunk(directory: RunDirectory, request: ReadInputChunk) -> bytes:
    """Return no bytes for an absent or unreadable file."""
    with contextlib.suppress(OSError, ValueError):
        if os.sep not in request.name:
            with (directory.inputs / request.name).open("rb") as file:
                return os.pread(file.fileno(), CHUNK_BYTES, request.offset)
    return b""


def fetch_input_chunks(route: PeerRoute, name: str) -> Iterator[bytes]:
    """Yield the unverified content of a peer's file. Raise ConnectionError or TimeoutError."""

    async def connect_launcher() -> LauncherClient:
        return LauncherClient(route)

    with asyncio.Runner() as runner, contextlib.closing(runner.run(connect_launcher())) as client:
        offset, is_complete = 0, False
        while not is_complete:
            request = ReadInputChunk(name, offset)
            chunk = runner.run(client.send_request(request, route.security.link_timeout_s))
            yield bytes(chunk)
            offset, is_complete = offset + len(chunk), len(chunk) < CHUNK_BYTES
