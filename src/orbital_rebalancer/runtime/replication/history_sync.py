"""Gathers every host's history on host 0, during the run, so that a lost host loses little."""

import asyncio
import contextlib
import os
import re
import time
from pathlib import Path

import msgspec

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.files.history_writer import get_start_id
from orbital_rebalancer.runtime.hosts.control import FetchHistory, HistoryChunks, StopRun
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.transport.connection import Connection

FETCH_INTERVAL_S = 0.25
MAX_CHUNK_BYTES = 2**22

_DECODER = msgspec.msgpack.Decoder(HistoryChunks)


def is_host_file(name: str, host_index: int) -> bool:
    return re.fullmatch(rf"host-{host_index}(-\d+\.jsonl|\.inventory\.json)", name) is not None


def remove_inventory(directory: RunDirectory, host_index: int) -> None:
    """An inventory describes the stores only until their host starts its satellites again."""
    with contextlib.suppress(FileNotFoundError):
        directory.get_inventory_path(host_index).unlink()
        sync_path(directory.history)


def get_file_sizes(directory: Path, host_index: int) -> dict[str, int]:
    """Return the sizes of a host's history files in directory."""
    paths = directory.glob(f"host-{host_index}[-.]*")
    return {path.name: path.stat().st_size for path in paths if is_host_file(path.name, host_index)}


def read_chunks(host: Host, request: FetchHistory, has_stopped: bool) -> HistoryChunks:
    """Answer request. The reply is complete if this host has stopped and nothing is left."""
    chunks = []
    for name, size in get_file_sizes(host.directory.history, host.topology.host_index).items():
        if (offset := request.sizes.get(name, 0)) < size:
            with (host.directory.history / name).open("rb") as file:
                chunks.append((name, offset, os.pread(file.fileno(), MAX_CHUNK_BYTES, offset)))
    return HistoryChunks(chunks, has_stopped and not chunks)


class HistoryFetcher:
    """Copies one other host's files into this host's history directory."""

    def __init__(self, host: Host, host_index: int) -> None:
        self._host = host
        self._host_index = host_index
        self.stop: StopRun | None = None

    async def fetch_until_complete(self) -> None:
        """Return when the host has sent everything, or is unreachable after the run's end."""
        settings, failed_since_s = self._host.job.scenario.cluster, None
        while True:
            with contextlib.suppress(ConnectionError, TimeoutError):
                return await self._fetch_over_one_connection()
            if self.stop is not None:
                failed_since_s = failed_since_s or time.monotonic()
                if time.monotonic() - failed_since_s > 5 * settings.failure_timeout_s:
                    return None
            await asyncio.sleep(FETCH_INTERVAL_S)

    async def _fetch_over_one_connection(self) -> None:
        directory = self._host.directory.history
        route = self._host.topology.launcher_routes[self._host_index]
        replies: asyncio.Queue[HistoryChunks | None] = asyncio.Queue()
        connection = Connection(
            asyncio.get_running_loop(),
            *route,
            lambda _, frame: replies.put_nowait(_DECODER.decode(frame)),
            lambda _: replies.put_nowait(None),
        )
        start_id = get_start_id(self._host.history_path)
        is_first_request = True  # The peer may have restarted, and so replaced its inventory.
        try:
            while True:
                sizes = get_file_sizes(directory, self._host_index)
                if is_first_request:
                    sizes.pop(self._host.directory.get_inventory_path(self._host_index).name, None)
                connection.send_frame(encode(FetchHistory(sizes, self.stop, start_id)))
                reply = await asyncio.wait_for(replies.get(), route.security.link_timeout_s)
                if reply is None:
                    raise ConnectionError
                if is_first_request:
                    is_first_request = False
                    remove_inventory(self._host.directory, self._host_index)
                for name, offset, data in reply.chunks:
                    if is_host_file(name, self._host_index) and offset == sizes.get(name, 0):
                        with (directory / name).open("ab") as file:
                            file.write(data)
                if reply.is_complete:
                    return
                if self.stop is None or not reply.chunks:
                    await asyncio.sleep(FETCH_INTERVAL_S / (1 if self.stop is None else 10))
        finally:
            connection.close()
