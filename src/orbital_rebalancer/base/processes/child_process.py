"""Starts children that cannot outlive their parent."""

import os
import subprocess
import sys
from collections.abc import Sequence
from typing import Any

# A wrapper process, since preexec_fn is unsafe in a parent with threads.
_WRAPPER = """
import ctypes, os, signal, sys
PR_SET_PDEATHSIG = 1
if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL) == 0:
    if os.getppid() == int(sys.argv[1]):
        os.execv(sys.argv[2], sys.argv[2:])
sys.exit(1)
"""


def start_child(command: Sequence[str], **options: Any) -> subprocess.Popen[bytes]:
    """Start `command`; the kernel kills it when the calling thread exits."""
    wrapper = [sys.executable, "-I", "-S", "-c", _WRAPPER, str(os.getpid())]
    return subprocess.Popen(
        [*wrapper, *command], stdin=subprocess.DEVNULL, start_new_session=True, **options
    )
