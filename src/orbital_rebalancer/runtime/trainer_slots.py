"""Limits how many of a host's satellites train at once, which bounds the host's memory."""

import fcntl
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from orbital_rebalancer.base.parallel import get_core_count

LOCK_FILE = "training.lock"
TRAINER_BYTES_PER_PARAMETER = 64
"""The model, its gradient, the optimizer's state and the update while it is encoded."""
TRAINER_MEMORY_BYTES = 6 * 2**30
MAX_UNLIMITED_PARAMETER_COUNT = 2**17
"""A smaller NumPy model trains within a time slice. PyTorch needs the limit at any size."""
POLL_INTERVAL_S = 0.002


def count_trainer_slots(parameter_count: int) -> int | None:
    """Return the most satellites that train at once on this host, or None for no limit."""
    if parameter_count <= MAX_UNLIMITED_PARAMETER_COUNT and "torch" not in sys.modules:
        return None
    affordable_count = TRAINER_MEMORY_BYTES // (TRAINER_BYTES_PER_PARAMETER * parameter_count)
    return max(min(get_core_count(), affordable_count), 1)


@contextmanager
def hold_trainer_slot(path: Path, slot_count: int) -> Iterator[None]:
    """Lock one of the bytes 1 to slot_count of path. The kernel frees it if this process dies.

    Waiting processes sleep on the lock of byte 0, whose holder alone polls the slots.
    """
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
        while not any(_try_lock(descriptor, 1 + slot) for slot in range(slot_count)):
            time.sleep(POLL_INTERVAL_S)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
        yield
    finally:
        os.close(descriptor)


def _try_lock(descriptor: int, offset: int) -> bool:
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except (BlockingIOError, PermissionError):
        return False
    return True
