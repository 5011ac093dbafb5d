"""The files in which the injector keeps what a satellite holds only in memory."""

from pathlib import Path

from orbital_rebalancer.execution.volatile_state import VolatileState
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.faults.state_files import read_state_file


def get_volatile_path(directory: RunDirectory, satellite: int) -> Path:
    return directory.injector / f"volatile-{satellite}"


def read_volatile_state(directory: RunDirectory, satellite: int) -> VolatileState | None:
    """Return what the injector has kept of the satellite's memory, if anything."""
    return read_state_file(get_volatile_path(directory, satellite), VolatileState)
