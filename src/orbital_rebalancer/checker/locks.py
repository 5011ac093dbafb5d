"""Probes the lock files of running commands."""

import fcntl
from pathlib import Path

RUN_LOCK_FILE = "run.lock"


def is_locked(path: Path) -> bool:
    """Whether a process holds an exclusive lock on path. False if path is absent."""
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except FileNotFoundError:
        return False
    except BlockingIOError:
        return True
    return False
