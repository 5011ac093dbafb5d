"""On PYTHONPATH, this gives a launcher its own name resolution and a disk that can be slow."""

import os
import socket
import time

SLOW_SYNC_S = 1.0
_fdatasync = os.fdatasync


def sync_slowly(descriptor):
    if os.path.exists(os.environ["SLOW_DISK_FILE"]):
        time.sleep(SLOW_SYNC_S)
    _fdatasync(descriptor)


if "SLOW_DISK_FILE" in os.environ:
    os.fdatasync = sync_slowly
if "PROXY_ADDRESS" in os.environ:
    socket.gethostbyname = lambda name: os.environ["PROXY_ADDRESS"]
