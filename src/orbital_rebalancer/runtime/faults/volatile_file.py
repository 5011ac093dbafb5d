"""The files in which the injector keeps what a satellite holds only in memory."""

import contextlib
from pathlib import Path

import msgspec

from orbital_rebalancer.execution.volatile_state import VolatileState
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.run_directory import RunDirectory


def get_volatile_path(directory: RunDirectory, satellite: int) -> Path:
    return directory.injector / f"volatile-{satellite}"


def read_volatile_state(directory: RunDirectory, satellite: int) -> VolatileState | None:
    """Return what the injector has kept of the satellite's memory, if anything."""
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        data = get_volatile_path(directory, satellite).read_bytes()
        state: VolatileState = build_decoder(VolatileState).decode(data)
        return state
    return None
