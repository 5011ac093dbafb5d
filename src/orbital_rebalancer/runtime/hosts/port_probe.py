"""Tests whether a port of another host accepts TCP connections."""

import select
import socket

from orbital_rebalancer.transport.addresses import Address
from orbital_rebalancer.transport.connection import KEEPALIVE_INTERVAL_S, create_client_socket

MAX_KEEPALIVES_PER_S = 500
"""Of all probes of a host. In a larger fleet, a new filter is found later."""


class PortProbe:
    """Keeps one idle connection. The peer's kernel answers for it, even if the process is stopped.

    A process that closes the connection is no failure: only a failed attempt to connect is.
    """

    def __init__(self, address: Address, timeout_s: float, probe_count: int = 1) -> None:
        """probe_count is the number of this host's probes."""
        self._address, self._timeout_s = address, timeout_s
        self._idle_s = max(probe_count // MAX_KEEPALIVES_PER_S, KEEPALIVE_INTERVAL_S)
        self._delay_s = 0.0
        """Until the next inspection of an established connection."""
        self._socket: socket.socket | None = None
        self._connecting_s: float | None = None
        """The age of an unanswered attempt. None once it has succeeded."""
        self.is_filtered = False
        """Whether the last attempt to connect was refused or timed out."""

    def poll_connection(self, elapsed_s: float) -> None:
        """Update is_filtered without blocking, elapsed_s after the previous call."""
        if self._socket is None:
            self._socket = create_client_socket(self._address, self._timeout_s, self._idle_s)
            self._connecting_s = self._delay_s = 0.0
            self._socket.setblocking(False)
            self._socket.connect_ex(self._address)
            return
        if self._delay_s > 0:
            self._delay_s -= elapsed_s
            return
        poller = select.poll()
        poller.register(self._socket, select.POLLIN | select.POLLOUT)
        events = next((events for _, events in poller.poll(0)), 0)
        if self._connecting_s is not None:
            self._connecting_s += elapsed_s
            if not events and self._connecting_s <= self._timeout_s:
                return
            self.is_filtered = not events or bool(events & select.POLLHUP)
            self._connecting_s = None
        if events != select.POLLOUT:
            self._close_socket()
        self._delay_s = (self._idle_s - KEEPALIVE_INTERVAL_S) / 8

    def reset_connection(self) -> None:
        """Close the connection and discard the result. The next poll opens another one."""
        self._close_socket()
        self.is_filtered = False

    def _close_socket(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None
