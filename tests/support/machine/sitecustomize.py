"""On PYTHONPATH, this gives a launcher its own name resolution and a disk that can be slow."""

import os
import socket
import time

SLOW_SYNC_S = 1.0
_fdatasync, _getaddrinfo = os.fdatasync, socket.getaddrinfo


def sync_slowly(descriptor):
    if os.path.exists(os.environ["SLOW_DISK_FILE"]):
        time.sleep(SLOW_SYNC_S)
    _fdatasync(descriptor)


def resolve_through_proxy(host, port, *arguments, **options):
    """The tests name their --hosts by address, and --bind as localhost."""
    host = os.environ["PROXY_ADDRESS"] if (host, port) == ("127.0.0.1", None) else host
    return _getaddrinfo(host, port, *arguments, **options)


if "SLOW_DISK_FILE" in os.environ:
    os.fdatasync = sync_slowly
if "PROXY_ADDRESS" in os.environ:
    socket.getaddrinfo = resolve_through_proxy
