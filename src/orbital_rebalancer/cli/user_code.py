"""Keeps the side effects of the user's code from a command's result."""

import ctypes
import os
import sys
from collections.abc import Iterator
from contextlib import chdir, contextmanager, redirect_stdout


@contextmanager
def isolate_user_code() -> Iterator[None]:
    """Send standard output to standard error, and afterwards restore the working directory.

    That includes the output of native libraries and subprocesses. A path that is used inside the
    block must have been made absolute before it.
    """
    sys.stdout.flush()
    output_descriptor = os.dup(1)
    os.dup2(2, 1)
    try:
        with redirect_stdout(sys.stderr), chdir(os.curdir):
            yield
    finally:
        sys.stdout.flush()
        ctypes.CDLL(None).fflush(None)
        os.dup2(output_descriptor, 1)
        os.close(output_descriptor)
