"""Keeps the side effects of the user's code from a command's result."""

import atexit
import ctypes
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stdout, suppress
from pathlib import Path

from orbital_rebalancer.base.processes.descriptors import preserve_working_directory

_OUTPUT_PATHS = ("/dev/stdout", "/dev/fd/1", "/proc/self/fd/1")


def _redirect_output(descriptor: int) -> None:
    with suppress(BrokenPipeError):
        sys.stdout.flush()
    ctypes.CDLL(None).fflush(None)
    os.dup2(descriptor, 1)


@contextmanager
def isolate_user_code() -> Iterator[Callable[[Path], Path]]:
    """Send standard output to standard error, and afterwards restore the working directory.

    That includes the output of native libraries, subprocesses and exit handlers. Yield a function
    that converts a path of the command line for use inside the block.
    """
    working_directory, output_descriptor = Path.cwd(), os.dup(1)

    def convert_path(path: Path) -> Path:
        is_output = str(path) in _OUTPUT_PATHS
        return Path(f"/dev/fd/{output_descriptor}") if is_output else working_directory / path

    _redirect_output(2)
    try:
        with redirect_stdout(sys.stderr), preserve_working_directory():
            yield convert_path
    finally:
        _redirect_output(output_descriptor)
        os.close(output_descriptor)
        atexit.register(_redirect_output, 2)  # Handlers run in reverse order.
