"""Forwards the connections between launchers on loopback, and can partition two of them."""

import asyncio
import contextlib
import threading
from functools import partial


def get_proxy_address(host_index):
    """Return the address on which the host with host_index reaches all others."""
    return f"127.0.1.{host_index + 1}"


@contextlib.contextmanager
def run_proxy(ports_by_host):
    """Yield a set. Data between the hosts in it is held back, as a partition would.

    A frozenset in it cuts that pair of hosts. Their satellites' connections then never deliver
    again, as in an unbounded TCP back-off.
    """
    partitioned, started, stopped = set(), threading.Event(), threading.Event()

    async def copy_stream(is_held, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(2**16):
                while is_held():
                    await asyncio.sleep(0.05)
                writer.write(data)

    async def wait_for_cut(hosts):
        while hosts not in partitioned:
            await asyncio.sleep(0.05)

    async def forward_connection(hosts, port, reader, writer):
        cut = asyncio.ensure_future(wait_for_cut(hosts))
        is_launcher = any(port == ports[0] for ports in ports_by_host)

        def is_held():
            return hosts <= partitioned or hosts in partitioned or (cut.done() and not is_launcher)

        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(peer_writer):  # A cancelled copy may never have started.
                await asyncio.gather(
                    copy_stream(is_held, reader, peer_writer),
                    copy_stream(is_held, peer_reader, writer),
                )
        cut.cancel()

    async def serve_connections():
        with contextlib.ExitStack() as stack:
            for source in range(len(ports_by_host)):
                for target, ports in enumerate(ports_by_host):
                    for port in ports:
                        handler = partial(forward_connection, frozenset({source, target}), port)
                        server = await asyncio.start_server(
                            handler, get_proxy_address(source), port
                        )
                        stack.callback(server.close)
            started.set()
            await asyncio.to_thread(stopped.wait)

    thread = threading.Thread(target=lambda: asyncio.run(serve_connections()))
    thread.start()
    try:
        assert started.wait(60), "the proxy did not start"
        yield partitioned
    finally:
        stopped.set()
        thread.join()
