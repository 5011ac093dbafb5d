"""A coordinator's connections to the launchers, which are its failure detector."""

import asyncio
import signal
from collections.abc import Callable
from dataclasses import dataclass

from orbital_rebalancer.protocol.messages import Conflict, DeliveryFailure, NodeDown
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.control import HOST_DECODER, EpochReady, HostStatus, Subscribe
from orbital_rebalancer.runtime.topology import Topology
from orbital_rebalancer.transport.connection import Connection

TICK_S = 0.1


@dataclass
class HostLink:
    """The connection to one launcher. status is None until its first heartbeat."""

    connection: Connection
    status: HostStatus | None = None
    contact_count: int = 0
    silent_tick_count: int = 0
    ready: EpochReady | None = None


class HostLinks:
    """Keeps a connection to every launcher, and declares a silent one's satellites down.

    Silence is counted in ticks of this event loop, so a stall of this process fails nobody. The
    local launcher is never timed out: this process dies with it.
    """

    def __init__(
        self,
        topology: Topology,
        failure_timeout_s: float,
        on_event: Callable[[DeliveryFailure | Conflict | NodeDown], None],
    ) -> None:
        self._topology = topology
        self._max_silent_tick_count = failure_timeout_s / TICK_S
        self._on_event = on_event
        self.changed = asyncio.Event()
        self.links = [self._connect(index) for index in range(topology.host_count)]

    def list_statuses(self) -> list[HostStatus]:
        """Return the last heartbeat of each reachable host."""
        return [link.status for link in self.links if link.status is not None]

    def has_half_of_hosts(self) -> bool:
        """Whether at least half of the hosts are reachable, which leading requires."""
        return 2 * len(self.list_statuses()) >= self._topology.host_count

    async def wait_until(self, condition: Callable[[], bool], timeout_s: float | None) -> bool:
        """Wait until condition holds, or for timeout_s. Return whether it holds."""
        try:
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self.changed.clear()
                    await self.changed.wait()
        except TimeoutError:
            return False
        return True

    async def monitor(self) -> None:
        """Time out silent launchers, and reconnect."""
        while True:
            await asyncio.sleep(TICK_S)
            for index, link in enumerate(self.links):
                link.silent_tick_count += index != self._topology.host_index
                if link.connection.is_closed:
                    self.links[index] = self._connect(index)
                elif link.silent_tick_count > self._max_silent_tick_count:
                    link.connection.abort()

    def _connect(self, index: int) -> HostLink:
        def handle_frame(connection: Connection, frame: bytearray) -> None:
            message = HOST_DECODER.decode(frame)
            link.silent_tick_count = 0
            if isinstance(message, HostStatus):
                if link.status is None:
                    link.contact_count = message.contact_count
                link.status = message
            elif isinstance(message, EpochReady):
                link.ready = message
            elif isinstance(message, NodeDown) and link.ready is None:
                return  # the awaited EpochReady supersedes it
            else:
                self._on_event(message)
            self.changed.set()

        def handle_close(connection: Connection) -> None:
            if link.status is not None:
                if index == self._topology.host_index:
                    # A dying launcher's sockets close before the kernel kills its children, which
                    # leaves time to commit an epoch in which every satellite has failed.
                    signal.raise_signal(signal.SIGKILL)
                link.status = None
                self._on_event(NodeDown(list(self._topology.get_satellites(index)), True))
                self.changed.set()

        loop, route = asyncio.get_running_loop(), self._topology.launcher_routes[index]
        link = HostLink(Connection(loop, *route, handle_frame, handle_close))
        link.connection.send_frame(encode(Subscribe()))
        return link
