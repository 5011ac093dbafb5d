"""A node's outbound connections. Each carries messages in one direction."""

from collections.abc import Callable, Sequence

from orbital_rebalancer.transport.connection import Connection, PeerRoute
from orbital_rebalancer.transport.poller import Poller

MAX_IDLE_LINK_COUNT = 16
WINDOW_BYTES = 2**25
"""While more than this is unsent to a running peer, its sender waits."""
TILE_WINDOW_BYTES = 2**20
"""The same for a satellite's tiles, which can fill every link of a fleet at once."""


class OutboundLinks:
    """Connects on first use, and calls on_failure(endpoint) when a connection breaks.

    get_exclusion_count(endpoint) is odd while the endpoint is left out, and its frames are dropped.
    A connection from before an exclusion is not reused: TCP may be deep in its back-off.
    """

    def __init__(
        self,
        poller: Poller,
        routes: Sequence[PeerRoute],
        on_failure: Callable[[int], None],
        get_exclusion_count: Callable[[int], int] = lambda endpoint: 0,
    ) -> None:
        self._poller = poller
        self._routes = routes
        self._on_failure = on_failure
        self._get_exclusion_count = get_exclusion_count
        self._exclusion_counts: dict[int, int] = {}
        self._connections: dict[int, Connection] = {}
        """In order of last use."""
        self._unflushed: dict[int, Connection] = {}

    def is_connecting(self) -> bool:
        """Whether a connection is in its handshake."""
        return any(connection.is_connecting for connection in self._connections.values())

    def has_link(self, endpoint: int) -> bool:
        return endpoint in self._connections

    def has_unsent_bytes(self) -> bool:
        return any(connection.unsent_byte_count for connection in self._connections.values())

    def is_congested(self, endpoint: int, has_tiles: bool = False) -> bool:
        """Whether the sender should wait before it queues another frame for endpoint."""
        connection = self._connections.get(endpoint)
        window_bytes = min(WINDOW_BYTES, TILE_WINDOW_BYTES) if has_tiles else WINDOW_BYTES
        if connection is None or connection.unsent_byte_count <= window_bytes:
            return False
        return self._get_exclusion_count(endpoint) == self._exclusion_counts.get(endpoint, 0)

    def queue_frame(self, endpoint: int, frame: bytes) -> None:
        """Queue frame for endpoint until the next flush."""
        if (exclusion_count := self._get_exclusion_count(endpoint)) % 2:
            return
        if exclusion_count != self._exclusion_counts.get(endpoint, 0):
            self._exclusion_counts[endpoint] = exclusion_count
            self.cut_link(endpoint)
        connection = self._connections.pop(endpoint, None)
        if connection is None:
            connection = Connection(
                self._poller,
                *self._routes[endpoint],
                lambda *_: None,
                lambda _: self._handle_close(endpoint),
            )
        self._connections[endpoint] = self._unflushed[endpoint] = connection
        connection.queue_frame(frame)

    def flush(self) -> None:
        """Write the queued frames."""
        connections, self._unflushed = self._unflushed, {}
        for connection in connections.values():
            connection.flush()

    def cut_link(self, endpoint: int) -> None:
        """Close the socket to endpoint after what was sent before the cut."""
        if connection := self._connections.get(endpoint):
            connection.flush()
            self._connections.pop(endpoint, connection).close()

    def close_idle(self, max_count: int = MAX_IDLE_LINK_COUNT) -> None:
        """Close the least recently used connections. Call this between attempts."""
        while len(self._connections) > max_count:
            self._connections.pop(next(iter(self._connections))).close()

    def _handle_close(self, endpoint: int) -> None:
        del self._connections[endpoint]
        self._on_failure(endpoint)
