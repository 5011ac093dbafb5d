"""The supervisors' status port: it sends one MemberStatus on each connection and reads nothing."""

import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

import msgspec

from orbital_rebalancer.etcd.config import ClusterConfig
from orbital_rebalancer.etcd.restart import MemberStatus
from orbital_rebalancer.transport.addresses import create_listener

_TIMEOUT_S = 2.0
_MAX_STATUS_BYTES = 4096


class _StatusServer(socketserver.ThreadingTCPServer):
    daemon_threads = True


@contextmanager
def serve_status(
    config: ClusterConfig, index: int, get_status: Callable[[], MemberStatus]
) -> Iterator[None]:
    """Serve the status of member `index` from a background thread."""
    context = config.credentials.server_context()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            connection = self.request
            connection.settimeout(_TIMEOUT_S)
            with suppress(OSError), ExitStack() as stack:
                connection = stack.enter_context(context.wrap_socket(connection, server_side=True))
                connection.sendall(msgspec.json.encode(get_status()) + b"\n")

    address = (config.get_listen_host(index), config.addresses[index].status_port)
    with _StatusServer(address, Handler, bind_and_activate=False) as server:
        server.socket.close()
        server.socket = create_listener(address)
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def fetch_status(config: ClusterConfig, index: int) -> MemberStatus | str:
    """Return the status of member `index`, or the reason why there is none."""
    address = config.addresses[index]
    try:
        with ExitStack() as stack:
            connection = socket.create_connection((address.host, address.status_port), _TIMEOUT_S)
            stack.enter_context(connection)
            connection = config.credentials.client_context().wrap_socket(connection)
            stack.enter_context(connection)
            line = stack.enter_context(connection.makefile("rb")).readline(_MAX_STATUS_BYTES)
        status = msgspec.json.decode(line, type=MemberStatus)
    except (OSError, msgspec.DecodeError) as error:
        return str(error)
    return status if status.index == index else f"it runs as member {status.index}"
