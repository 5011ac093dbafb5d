"""On PYTHONPATH, this gives a launcher its own name resolution and a disk that can be slow."""

import ctypes
import os
import socket

SLOW_SYNC_S = 1
CLONE_FLAGS = 0x100 | 0x200 | 0x400 | 0x800 | 0x4000 | 0x10000
"""CLONE_VM, CLONE_FS, CLONE_FILES, CLONE_SIGHAND, CLONE_VFORK and CLONE_THREAD."""
STACK_BYTES = 2**16
_fdatasync, _getaddrinfo = os.fdatasync, socket.getaddrinfo


def wait_uninterruptibly(duration_s):
    """Wait in state D, like a real sync. After time.sleep, the watchdog would see a hung process.

    CLONE_VFORK suspends the caller in that state until the new thread has left sleep(3).
    """
    libc, stack = ctypes.CDLL(None), ctypes.create_string_buffer(STACK_BYTES)
    stack_top = ctypes.byref(stack, STACK_BYTES)
    assert libc.clone(libc.sleep, stack_top, CLONE_FLAGS, ctypes.c_void_p(duration_s)) > 0


def sync_slowly(descriptor):
    if os.path.exists(os.environ["SLOW_DISK_FILE"]):
        wait_uninterruptibly(SLOW_SYNC_S)
    _fdatasync(descriptor)


def resolve_through_proxy(host, port, *arguments, **options):
    """The tests name their --hosts by address, and --bind as localhost."""
    host = os.environ["PROXY_ADDRESS"] if (host, port) == ("127.0.0.1", None) else host
    return _getaddrinfo(host, port, *arguments, **options)


if "SLOW_DISK_FILE" in os.environ:
    os.fdatasync = sync_slowly
if "PROXY_ADDRESS" in os.environ:
    socket.getaddrinfo = resolve_through_proxy
