"""Length-prefixed frames over TCP or mutual TLS, with a handshake and size limits."""

import contextlib
import errno
import hmac
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from orbital_rebalancer.transport.addresses import Address, get_address_family
from orbital_rebalancer.transport.poller import Poller

MAX_FRAME_BYTES = 2**29
MAX_QUEUE_BYTES = 2**30
"""A connection whose peer leaves more than this unread fails. Senders wait for a running peer."""
MAX_COPIED_FRAME_BYTES = 2**19
"""Copying a larger frame behind the bytes before it takes longer than a second write."""
READ_BYTES = 2**16
"""One read takes several small frames. It exceeds a TLS record, so it leaves none half read."""
MAX_BURST_BYTES = 2**19
"""After this many bytes of one connection, its frames are handled before more are read."""
MIN_RECEIVE_BUFFER_BYTES = 2**21
"""Of a connection between hosts that has carried a frame of over READ_BYTES."""
MAX_PENDING_HANDSHAKE_COUNT = 128
"""Beyond this, the oldest accepted connection that has not sent its token is closed."""

KEEPALIVE_INTERVAL_S = 2
MAX_RETRANSMISSION_INTERVAL_MS = 2000

_TCP_RTO_MAX_MS = 44
_IPV4_MAPPED_PREFIX = "::ffff:"
_LENGTH = struct.Struct("<I")
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


@dataclass(frozen=True)
class Security:
    """How peers prove that they belong to the run. Every connection starts with token."""

    token: bytes
    server_context: ssl.SSLContext | None = None
    client_context: ssl.SSLContext | None = None
    link_timeout_s: float | None = None
    """Time after which unacknowledged data fails a connection. None within a host."""


class PeerRoute(NamedTuple):
    """How to reach a listener."""

    address: Address
    security: Security


class Listener(NamedTuple):
    """A listening socket, and what its peers must prove."""

    socket: socket.socket
    security: Security


class Refusal(NamedTuple):
    """A peer that passed TLS, and sent another token."""

    peer_name: str
    token: bytes


class Connection:
    """One non-blocking connection. Frames sent before it is established wait in order.

    on_frame and on_close run only in the poller's callbacks and in abort.
    """

    def __init__(
        self,
        poller: Poller,
        endpoint: Address | socket.socket,
        security: Security,
        on_frame: Callable[["Connection", bytearray], None],
        on_close: Callable[["Connection"], None],
    ) -> None:
        """endpoint is the address to connect to, or an accepted socket."""
        self._poller = poller
        self._on_frame = on_frame
        self._on_close = on_close
        self._queued: list[bytes] = []
        """What the next flush moves to _outgoing, from where it may be written."""
        self._outgoing: deque[memoryview] = deque()
        self.unsent_byte_count = 0
        self._is_established = self._is_write_blocked = False
        self.is_connecting = True
        self.is_closed = False
        self.refusal: Refusal | None = None
        if isinstance(endpoint, tuple):
            self._address: Address | None = endpoint
            self._socket = create_client_socket(endpoint, security.link_timeout_s)
            self._context, self.expected_token = security.client_context, b""
            self._queued.append(security.token)
            self.unsent_byte_count = len(security.token)
        else:
            self._address, self._socket = None, endpoint
            self._context, self.expected_token = security.server_context, security.token
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._descriptor = self._socket.fileno()
        self._expect_bytes(len(self.expected_token) or _LENGTH.size, is_frame=False)
        self._continue_handshake()

    def _continue_handshake(self) -> None:
        """Continue the TCP and TLS handshakes."""
        self._remove_callbacks()
        try:
            if self._address is not None:
                # On loopback, the second call already finds the connection established.
                error = self._socket.connect_ex(self._address)
                if error == errno.EINPROGRESS:
                    error = self._socket.connect_ex(self._address)
                if error not in (0, errno.EISCONN):
                    raise OSError(error, "cannot connect")  # BlockingIOError for EALREADY
                self._address = None
            if self._context is not None:
                self._start_tls(self._context)
            if isinstance(self._socket, ssl.SSLSocket):
                self._socket.do_handshake()
        except ssl.SSLWantReadError:
            self._poller.add_reader(self._descriptor, self._continue_handshake)
        except _WOULD_BLOCK:
            self._poller.add_writer(self._descriptor, self._continue_handshake)
        except OSError:
            self._abort_later()
        else:
            self.is_connecting, self._is_established = False, True
            self._poller.add_reader(self._descriptor, self._read_frames)
            self._write_frames()

    def _start_tls(self, context: ssl.SSLContext) -> None:
        # wrap_socket closes the socket that it is given if it fails, so it gets a duplicate.
        with self._socket.dup() as duplicate:
            wrapped = context.wrap_socket(
                duplicate, server_side=bool(self.expected_token), do_handshake_on_connect=False
            )
        self._socket.close()
        self._socket, self._descriptor, self._context = wrapped, wrapped.fileno(), None

    def _expect_bytes(self, byte_count: int, is_frame: bool) -> None:
        self._incoming, self._incoming_count, self._is_frame = bytearray(byte_count), 0, is_frame

    def _read_frames(self) -> None:
        burst_byte_count = 0
        while self._is_established:
            is_large = len(self._incoming) - self._incoming_count >= READ_BYTES
            try:
                if is_large:
                    data = b""
                    count = self._socket.recv_into(
                        memoryview(self._incoming)[self._incoming_count :]
                    )
                    self._incoming_count += count
                else:
                    count = len(data := self._socket.recv(READ_BYTES))
            except _WOULD_BLOCK:
                return
            except OSError:
                count = 0
            if count == 0:
                self.abort()
                return
            self._add_incoming(memoryview(data))
            burst_byte_count += count
            if not is_large and (count < READ_BYTES or burst_byte_count >= MAX_BURST_BYTES):
                return  # the poller calls again if more has arrived

    def _add_incoming(self, data: memoryview) -> None:
        while self._is_established:
            is_between_frames = not (self._incoming_count or self._is_frame or self.expected_token)
            if is_between_frames and len(data) >= _LENGTH.size:
                stop = _LENGTH.size + _LENGTH.unpack_from(data)[0]
                if stop <= len(data):  # A whole frame needs no reassembly.
                    frame, data = bytearray(data[_LENGTH.size : stop]), data[stop:]
                    self._deliver_frame(frame)
                    continue
            first, missing_count = self._incoming_count, len(self._incoming) - self._incoming_count
            if len(data) < missing_count:
                self._incoming_count += len(data)
                self._incoming[first : self._incoming_count] = data
                return
            self._incoming[first:], data = data[:missing_count], data[missing_count:]
            self._consume_incoming()

    def _consume_incoming(self) -> None:
        """Handle a complete token, length or frame."""
        data, is_frame = self._incoming, self._is_frame
        self._expect_bytes(_LENGTH.size, is_frame=False)
        if self.expected_token:
            if hmac.compare_digest(data, self.expected_token):
                self.expected_token = b""
            else:
                with contextlib.suppress(OSError):  # the peer has disconnected
                    peer_name = self._socket.getpeername()[0].removeprefix(_IPV4_MAPPED_PREFIX)
                    self.refusal = Refusal(peer_name, bytes(data))
                self.abort()
        elif not is_frame:
            (length,) = _LENGTH.unpack(data)
            if length + _LENGTH.size > MAX_FRAME_BYTES:
                self.abort()
            else:
                if length > READ_BYTES and isinstance(self._socket, ssl.SSLSocket):
                    self._grow_receive_buffer()
                self._expect_bytes(length, is_frame=True)
        else:
            self._deliver_frame(data)

    def _grow_receive_buffer(self) -> None:
        """A new connection's small window would stall a large frame for several delayed ACKs.

        Linux grows the buffer to hold SO_RCVLOWAT. SO_RCVBUF would also end its automatic tuning.
        """
        for byte_count in MIN_RECEIVE_BUFFER_BYTES, 1:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)

    def _deliver_frame(self, frame: bytearray) -> None:
        if not self.is_closed:
            try:
                self._on_frame(self, frame)
            except msgspec.DecodeError:
                self.abort()

    def get_segment_bytes(self) -> int:
        """Return the maximum TCP segment size, or 0 unless the connection is established."""
        if not self._is_established:
            return 0
        return self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)

    def queue_frame(self, frame: bytes) -> None:
        """Queue frame until the next flush."""
        if len(frame) + _LENGTH.size > MAX_FRAME_BYTES:
            raise ValueError(f"a message has {len(frame)} bytes; the limit is {MAX_FRAME_BYTES}")
        if self.is_closed:
            return
        self._queued += _LENGTH.pack(len(frame)), frame
        self.unsent_byte_count += _LENGTH.size + len(frame)

    def send_frame(self, frame: bytes) -> None:
        """Queue frame and flush."""
        self.queue_frame(frame)
        self.flush()

    def flush(self) -> None:
        """Write the queued frames, now or when the socket takes them."""
        if parts := self._queued:
            has_large_frame = max(map(len, parts)) > MAX_COPIED_FRAME_BYTES
            self._outgoing += map(memoryview, parts if has_large_frame else [b"".join(parts)])
            self._queued = []
        if self._is_established:
            self._write_frames()
        if self.unsent_byte_count > MAX_QUEUE_BYTES:
            self._abort_later()

    def _write_frames(self) -> None:
        try:
            while self._outgoing:
                count = self._socket.send(self._outgoing[0])
                self.unsent_byte_count -= count
                if count < len(self._outgoing[0]):
                    self._outgoing[0] = self._outgoing[0][count:]
                else:
                    self._outgoing.popleft()
        except _WOULD_BLOCK:
            self._is_write_blocked = True
            self._poller.add_writer(self._descriptor, self._write_frames)
        except OSError:
            self._abort_later()
        else:
            if self._is_write_blocked:  # asyncio is slow to find that there is no writer
                self._is_write_blocked = False
                self._poller.remove_writer(self._descriptor)
            if self.is_closed:
                self.abort()

    def close(self) -> None:
        """Close after the flushed frames, or at once if connecting, without calling on_close."""
        self.is_closed = True
        if not (self._is_established and self._outgoing):
            self.abort()

    def _remove_callbacks(self) -> None:
        self._poller.remove_reader(self._descriptor)
        self._poller.remove_writer(self._descriptor)

    def _stop_io(self) -> None:
        self._remove_callbacks()
        self._outgoing.clear()
        self._queued, self.unsent_byte_count = [], 0
        self.is_connecting = self._is_established = False

    def _abort_later(self) -> None:
        """Abort in the poller's next turn, for which a socket that is shut down is ready."""
        self._stop_io()
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._poller.add_writer(self._descriptor, self.abort)

    def abort(self) -> None:
        """Close at once, and call on_close unless close or abort was called before."""
        if self._socket.fileno() >= 0:
            self._stop_io()
            self._socket.close()
        if not self.is_closed:
            self.is_closed = True
            self._on_close(self)


def create_client_socket(
    address: Address, link_timeout_s: float | None, idle_s: int = KEEPALIVE_INTERVAL_S
) -> socket.socket:
    """Return a socket for address that fails after link_timeout_s without an acknowledgement.

    It sends a keepalive after idle_s without a packet.
    """
    client = socket.socket(get_address_family(address[0]), socket.SOCK_STREAM)
    if link_timeout_s is not None:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * link_timeout_s))
        # Probes end a connection, or its handshake, whose peer has lost power.
        client.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, idle_s)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_S)
        with contextlib.suppress(OSError):  # before Linux 6.15, the back-off can reach 120 s
            client.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, MAX_RETRANSMISSION_INTERVAL_MS)
    return client


def serve_connections(
    poller: Poller,
    listener: Listener,
    on_frame: Callable[[Connection, bytearray], None],
    on_close: Callable[[Connection], None] = lambda connection: None,
) -> None:
    """Accept connections, and pass on the frames of those that prove their membership.

    poller.remove_reader on the listener's descriptor ends the accepting.
    """
    pending: list[Connection] = []

    def accept_connection() -> None:
        try:
            accepted, _ = listener.socket.accept()
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE):
                raise
            return  # the peer has disconnected
        pending[:] = [other for other in pending if other.expected_token and not other.is_closed]
        if len(pending) >= MAX_PENDING_HANDSHAKE_COUNT:
            pending.pop(0).abort()
        pending.append(Connection(poller, accepted, listener.security, on_frame, on_close))

    listener.socket.setblocking(False)
    poller.add_reader(listener.socket.fileno(), accept_connection)
