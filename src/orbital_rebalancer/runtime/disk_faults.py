"""Damage to a satellite's directory."""

import os
import shutil
import zlib
from pathlib import Path

import numpy as np

from orbital_rebalancer.records.store import get_segment_name
from orbital_rebalancer.scenario.faults import OLD_COPY_FAULT_KINDS

CORRUPT_BYTE_COUNT = 8
"""Bytes that corrupt_disk inverts in each file."""


def copy_directory(directory: Path, destination: Path) -> None:
    """Copy directory as it is now. The initial segment never changes, so it is linked."""
    shutil.rmtree(destination, ignore_errors=True)
    destination.mkdir(parents=True)
    for path in directory.iterdir():
        try:
            copy_file = os.link if path.name == get_segment_name(0) else shutil.copyfile
            copy_file(path, destination / path.name)
        except FileNotFoundError:
            continue  # the running satellite has just deleted it


def damage_directory(kind: str, directory: Path, old_copy: Path, fault_id: str) -> None:
    """Apply a fault that empties directory, replaces it with old_copy or corrupts it."""
    if kind != "corrupt_disk":
        shutil.rmtree(directory)
        if kind in OLD_COPY_FAULT_KINDS:
            old_copy.rename(directory)
        else:
            directory.mkdir()
        return
    rng = np.random.default_rng(zlib.crc32(fault_id.encode()))
    for path in sorted(directory.iterdir()):
        data = np.fromfile(path, np.uint8)
        if len(data):
            data[rng.integers(len(data), size=CORRUPT_BYTE_COUNT)] ^= 0xFF
            path.unlink()  # never write through a hard link into the cache
            data.tofile(path)
