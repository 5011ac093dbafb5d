"""Length-prefixed frames over TCP or mutual TLS, with a handshake and size limits."""

import asyncio
import hmac
import socket
import ssl
import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

import msgspec

Address = tuple[str, int]

MAX_FRAME_BYTES = 2**29
MAX_QUEUE_BYTES = 2**30
"""A connection whose peer leaves more than this unread fails."""
MAX_PENDING_HANDSHAKE_COUNT = 128
"""Beyond this, the oldest accepted connection that has not sent its token is closed."""

KEEPALIVE_INTERVAL_S = 2

_LENGTH = struct.Struct("<I")


@dataclass(frozen=True)
class Security:
    """How peers prove that they belong to the run. Every connection starts with token."""

    token: bytes
    server_context: ssl.SSLContext | None
    client_context: ssl.SSLContext | None
    link_timeout_s: float | None
    """Time after which unacknowledged data fails a connection. None on a single host."""
    handshake_timeout_s: float


class Connection(asyncio.Protocol):
    """One connection. Frames sent before it is established wait in order."""

    def __init__(
        self,
        on_frame: Callable[["Connection", memoryview], None],
        on_close: Callable[["Connection"], None],
        expected_token: bytes = b"",
    ) -> None:
        self._on_frame = on_frame
        self._on_close = on_close
        self.expected_token = expected_token
        """Empty once the peer has sent it."""
        self._transport: asyncio.Transport | None = None
        self._incoming = bytearray()
        self._outgoing: list[bytes] = []
        self._connecting: asyncio.Task[None] | None = None
        self.is_closed = False

    def connect(self, address: Address, security: Security) -> asyncio.Task[None]:
        """Start connecting to address. The task ends when that has succeeded or failed."""
        self._outgoing.insert(0, security.token)
        self._connecting = asyncio.ensure_future(self._connect(address, security))
        return self._connecting

    async def _connect(self, address: Address, security: Security) -> None:
        loop = asyncio.get_running_loop()
        connection = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if security.link_timeout_s is not None:
                timeout_ms = int(1000 * security.link_timeout_s)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
                # Probes end a connection, or its handshake, whose peer has lost power.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                    connection.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_S)
            await loop.sock_connect(connection, address)
            if security.client_context is None:
                await loop.create_connection(lambda: self, sock=connection)
            else:
                await loop.create_connection(
                    lambda: self,
                    sock=connection,
                    ssl=security.client_context,
                    server_hostname="localhost",
                    ssl_handshake_timeout=security.handshake_timeout_s,
                )
        except OSError:
            connection.close()
            self.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed:
            self._transport.abort()
        self.flush()

    def connection_lost(self, error: Exception | None) -> None:
        self.abort()

    def data_received(self, data: bytes) -> None:
        if self._incoming:
            self._incoming += data
        view = memoryview(self._incoming or data)
        if self.expected_token and not self.is_closed:
            token_size = len(self.expected_token)
            if len(view) >= token_size:
                if not hmac.compare_digest(view[:token_size], self.expected_token):
                    self.abort()
                self.expected_token, view = b"", view[token_size:]
        while len(view) >= _LENGTH.size and not self.is_closed and not self.expected_token:
            stop = _LENGTH.size + _LENGTH.unpack_from(view)[0]
            if stop > MAX_FRAME_BYTES:
                self.abort()
            elif stop > len(view):
                break
            else:
                frame, view = view[_LENGTH.size : stop], view[stop:]
                try:
                    self._on_frame(self, frame)
                except msgspec.DecodeError:
                    self.abort()
        if len(view) != len(self._incoming) or not self._incoming:
            self._incoming = bytearray(view)

    def queue_frame(self, frame: bytes) -> None:
        """Queue frame until the next flush."""
        if len(frame) + _LENGTH.size > MAX_FRAME_BYTES:
            raise ValueError(f"a message has {len(frame)} bytes; the limit is {MAX_FRAME_BYTES}")
        self._outgoing += (_LENGTH.pack(len(frame)), frame)

    def send_frame(self, frame: bytes) -> None:
        """Queue frame and flush."""
        self.queue_frame(frame)
        self.flush()

    def flush(self) -> None:
        """Hand the queued frames to the event loop."""
        if self._transport is None:
            queued_bytes = sum(map(len, self._outgoing))
        else:
            frames, self._outgoing = self._outgoing, []
            if self.is_closed or self._transport.is_closing():
                return
            self._transport.writelines(frames)
            queued_bytes = self._transport.get_write_buffer_size()
        if queued_bytes > MAX_QUEUE_BYTES:
            self.abort()

    def close(self) -> None:
        """Close after the queued frames, without calling on_close."""
        self.is_closed = True
        if self._transport is not None:
            self._transport.close()

    def abort(self) -> None:
        """Close at once and call on_close."""
        if not self.is_closed:
            self.is_closed = True
            if self._transport is not None:
                self._transport.abort()
            self._on_close(self)


async def serve_connections(
    listener: socket.socket,
    security: Security,
    on_frame: Callable[[Connection, memoryview], None],
    on_close: Callable[[Connection], None] = lambda connection: None,
) -> asyncio.Server:
    """Accept connections, and pass on the frames of those that prove their membership."""
    pending: list[Connection] = []

    def accept_connection() -> Connection:
        pending[:] = [item for item in pending if item.expected_token and not item.is_closed]
        if len(pending) >= MAX_PENDING_HANDSHAKE_COUNT:
            pending.pop(0).abort()
        pending.append(Connection(on_frame, on_close, security.token))
        return pending[-1]

    return await asyncio.get_running_loop().create_server(
        accept_connection,
        sock=listener,
        backlog=MAX_PENDING_HANDSHAKE_COUNT,
        ssl=security.server_context,
        ssl_handshake_timeout=security.handshake_timeout_s if security.server_context else None,
    )
