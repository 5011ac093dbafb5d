"""The scheduled faults in which a satellite misses captures.

A satellite stores its captures only at its next plan, so it must then learn which it has missed.
"""

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.faults.state_files import read_state_file, write_durably
from orbital_rebalancer.scenario.faults import Fault


def read_camera_faults(directory: RunDirectory, satellite: int) -> list[Fault]:
    return read_state_file(directory.get_camera_faults_path(satellite), list[Fault]) or []


def add_camera_fault(directory: RunDirectory, satellite: int, fault: Fault) -> None:
    """Durably add fault, unless an earlier start has done so."""
    if fault not in (faults := read_camera_faults(directory, satellite)):
        write_durably(directory.get_camera_faults_path(satellite), [*faults, fault])
