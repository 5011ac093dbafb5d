import contextlib
import dataclasses
import socket
import ssl
import struct
import time
from unittest import mock

import msgspec
import pytest

from orbital_rebalancer.transport import connection as connection_module
from orbital_rebalancer.transport.connection import (
    Connection,
    Listener,
    Security,
    serve_connections,
)
from orbital_rebalancer.transport.credentials import derive_credentials
from orbital_rebalancer.transport.poller import EpollPoller

TOKEN = bytes(range(32))
PLAIN = Security(TOKEN)
FRAMES = [b"first", b"", bytes(range(256)) * 3, b"last"]
LARGE_FRAME = bytes(range(251)) * 80_000  # more than the socket buffers hold
TIMEOUT_S = 60


class Server:
    """A listener and its clients, on one poller."""

    def __init__(self, stack, security, decode_frame):
        self._stack = stack
        self.poller = stack.enter_context(contextlib.closing(EpollPoller()))
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**20)  # far below LARGE_FRAME
        self.address, self.security = listener.getsockname(), security
        self.frames, self.closed, self.connections = [], [], []
        stack.callback(lambda: [connection.abort() for connection in self.connections])
        serve_connections(
            self.poller,
            Listener(listener, security),
            lambda _, frame: self.frames.append(decode_frame(frame)),
            self.closed.append,
        )

    def wait_until(self, condition):
        deadline_s = time.monotonic() + TIMEOUT_S
        while not condition():
            assert time.monotonic() < deadline_s
            self.poller.dispatch_events(0.1)

    def connect_client(self, security=None, address=None):
        on_close = mock.Mock()
        endpoint = address or self.address
        client = Connection(self.poller, endpoint, security or self.security, mock.Mock(), on_close)
        return client, on_close

    def connect_socket(self):
        client = self._stack.enter_context(socket.create_connection(self.address, TIMEOUT_S))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.poller.dispatch_events(TIMEOUT_S)
        return client

    def feed_bytes(self, data, chunk_size):
        """Send data in separate reads, and return the frames that arrive before the end."""
        client = self.connect_socket()
        for start in range(0, len(data), chunk_size):
            if not self.closed:
                client.sendall(data[start : start + chunk_size])
                self.poller.dispatch_events(TIMEOUT_S)
        return self.frames, len(self.closed)

    def assert_member_is_served(self):
        client, _ = self.connect_client()
        for frame in FRAMES:
            client.send_frame(frame)
        self.wait_until(lambda: len(self.frames) >= len(FRAMES))
        assert self.frames == FRAMES


@pytest.fixture
def start_server(monkeypatch):
    servers, initialize = [], Connection.__init__

    def record_connection(connection, *arguments):
        initialize(connection, *arguments)
        servers[-1].connections.append(connection)

    def start_test_server(security=PLAIN, decode_frame=bytes):
        servers.append(Server(stack, security, decode_frame))
        return servers[-1]

    monkeypatch.setattr(Connection, "__init__", record_connection)
    with contextlib.ExitStack() as stack:
        yield start_test_server


def build_tls_security(secret, directory):
    directory.mkdir()
    credentials = derive_credentials(secret, directory)
    return Security(TOKEN, credentials.server_context(), credentials.client_context(), 10.0)


@pytest.fixture(params=["tcp", "tls"])
def server(request, start_server, tmp_path):
    if request.param == "tcp":
        return start_server()
    return start_server(build_tls_security("the secret of this test", tmp_path / "member"))


def pack_frames(frames):
    return b"".join(struct.pack("<I", len(frame)) + frame for frame in frames)


@pytest.mark.parametrize("chunk_size", [1, 2, 3, 4, 5, 9, 31, 32, 33, 41, 500, 10_000])
def test_frames_do_not_depend_on_segmentation(start_server, chunk_size):
    data = TOKEN + pack_frames(FRAMES)
    assert start_server().feed_bytes(data, chunk_size) == (FRAMES, 0)
    assert start_server().feed_bytes(data[:-1], chunk_size) == (FRAMES[:-1], 0)


@pytest.mark.parametrize("chunk_size", [1, 10_000])
def test_wrong_token_delivers_nothing(start_server, chunk_size):
    for prefix in (b"", TOKEN[:-1] + b"x", b"x" * 32 + TOKEN):
        assert start_server().feed_bytes(prefix + pack_frames(FRAMES), chunk_size) == ([], 1)


@pytest.mark.parametrize("chunk_size", [1, 10_000])
def test_oversized_frame_is_refused_at_its_header(start_server, chunk_size):
    data = TOKEN + pack_frames([b"first"]) + struct.pack("<I", connection_module.MAX_FRAME_BYTES)
    assert start_server().feed_bytes(data, chunk_size) == ([b"first"], 1)


def test_undecodable_frame_closes_the_connection(start_server):
    data = TOKEN + pack_frames([b"\x01", b"\xc1", b"\x02"])
    assert start_server(PLAIN, msgspec.msgpack.decode).feed_bytes(data, len(data)) == ([1], 1)


def test_sender_enforces_the_frame_limit(server, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_FRAME_BYTES", 100)
    client, _ = server.connect_client()
    with pytest.raises(ValueError, match="limit"):
        client.send_frame(bytes(97))
    client.send_frame(bytes(96))
    server.wait_until(lambda: server.frames)
    assert server.frames == [bytes(96)]


def test_unread_frames_beyond_the_queue_limit_fail_the_connection(server, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_QUEUE_BYTES", 2 * len(LARGE_FRAME))
    client, on_close = server.connect_client()
    for expected_count in (1, 2, 3):  # what the peer has read does not count
        client.send_frame(LARGE_FRAME)
        server.wait_until(lambda count=expected_count: len(server.frames) == count)
    for _ in range(3):
        client.send_frame(LARGE_FRAME)
    assert not on_close.called
    server.wait_until(lambda: on_close.called and server.closed)
    assert (len(server.frames), on_close.call_count) == (3, 1)


@pytest.mark.parametrize(("frame_bytes", "is_refused"), [(164, False), (165, True)])
def test_queue_limit_holds_during_the_handshake(
    start_server, tmp_path, monkeypatch, frame_bytes, is_refused
):
    monkeypatch.setattr(connection_module, "MAX_QUEUE_BYTES", len(TOKEN) + 4 + 164)
    server = start_server(build_tls_security("the secret of this test", tmp_path / "member"))
    client, on_close = server.connect_client()
    assert client.is_connecting
    client.send_frame(bytes(frame_bytes))
    server.wait_until(lambda: on_close.called or server.frames)
    assert (on_close.called, len(server.frames)) == (is_refused, 0 if is_refused else 1)


def test_end_of_stream_before_the_token_closes_the_connection(server):
    client = server.connect_socket()
    client.shutdown(socket.SHUT_WR)
    server.wait_until(lambda: server.closed)
    assert (server.frames, len(server.closed)) == ([], 1)


def test_queued_frame_waits_for_the_flush(server):
    client, _ = server.connect_client()
    client.send_frame(LARGE_FRAME)
    client.queue_frame(b"queued")
    server.wait_until(lambda: server.frames)
    server.poller.dispatch_events(0)
    assert server.frames == [LARGE_FRAME]
    client.flush()
    server.wait_until(lambda: len(server.frames) == 2)
    assert server.frames[1] == b"queued"


def test_close_delivers_the_flushed_frames(server):
    client, on_close = server.connect_client()
    server.wait_until(lambda: not client.is_connecting)
    client.send_frame(LARGE_FRAME)
    client.send_frame(b"last")
    client.close()
    client.send_frame(b"late")
    server.wait_until(lambda: server.closed)
    assert (server.frames, on_close.call_count) == ([LARGE_FRAME, b"last"], 0)


def test_refused_connection_is_reported_once_by_the_poller(server):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        client, on_close = server.connect_client(address=unused.getsockname())
        client.send_frame(b"lost")
        assert not on_close.called
        server.wait_until(lambda: on_close.called)
    client.send_frame(b"lost")
    client.abort()
    assert (client.is_closed, client.is_connecting, on_close.call_count) == (True, False, 1)


def test_write_to_a_closed_peer_is_reported_by_the_poller(server):
    client, on_close = server.connect_client()
    client.send_frame(b"first")
    server.wait_until(lambda: server.frames)
    server.connections[-1].abort()
    for _ in range(3):
        client.send_frame(b"lost")
    assert not on_close.called
    server.wait_until(lambda: on_close.called)
    assert (server.frames, on_close.call_count) == ([b"first"], 1)


def test_connection_waits_for_a_full_backlog(start_server):
    server, frames = start_server(), []
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        client, _ = server.connect_client(address=listener.getsockname())
        client.send_frame(b"delayed")
        assert client.is_connecting
        serve_connections(
            server.poller, Listener(listener, PLAIN), lambda _, frame: frames.append(frame)
        )
        server.wait_until(lambda: frames)
    assert frames == [b"delayed"]


def test_tls_server_refuses_every_client_but_a_member(start_server, tmp_path):
    member = build_tls_security("the secret of this test", tmp_path / "member")
    other = build_tls_security("the secret of another run", tmp_path / "other")
    anonymous_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    for context in (anonymous_context, other.client_context):  # only the server may refuse
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    server = start_server(member)
    for security in (
        PLAIN,
        other,
        dataclasses.replace(member, client_context=anonymous_context),
        dataclasses.replace(member, token=bytes(32)),
    ):
        client, on_close = server.connect_client(security)
        client.send_frame(b"refused")
        server.wait_until(lambda on_close=on_close: on_close.called)
    server.assert_member_is_served()


def test_tls_client_refuses_a_server_of_another_run(start_server, tmp_path):
    member = build_tls_security("the secret of this test", tmp_path / "member")
    other = build_tls_security("the secret of another run", tmp_path / "other")
    other.server_context.verify_mode = ssl.CERT_NONE  # only the client may refuse
    server = start_server(other)
    client, on_close = server.connect_client(member)
    client.send_frame(b"secret")
    server.wait_until(lambda: on_close.called and server.closed)
    assert server.frames == []


def test_idle_connections_cannot_exclude_a_member(server, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_PENDING_HANDSHAKE_COUNT", 4)
    clients = [server.connect_socket() for _ in range(6)]
    assert [client.recv(1) for client in clients[:2]] == [b"", b""]
    assert len(server.closed) == 2
    server.assert_member_is_served()


def test_large_frame_between_hosts_grows_the_receive_buffer(tmp_path):
    security, frames = build_tls_security("the secret of this test", tmp_path / "member"), []
    with contextlib.ExitStack() as stack:
        poller = stack.enter_context(contextlib.closing(EpollPoller()))
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        serve_connections(poller, Listener(listener, security), lambda *item: frames.append(item))
        client = Connection(poller, listener.getsockname(), security, mock.Mock(), mock.Mock())
        stack.callback(client.abort)
        for frame in bytes(connection_module.READ_BYTES + 1), b"small":
            client.send_frame(frame)
            while not frames or frames[-1][1] != frame:
                poller.dispatch_events(TIMEOUT_S)
        stack.callback((server := frames[0][0]).abort)
        assert server._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) >= 2**21
