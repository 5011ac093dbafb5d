"""The scheduled faults in which a satellite misses captures.

A satellite stores its captures only at its next plan, so it must then learn which it has missed.
"""

import msgspec

from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.faults import Fault


def read_camera_faults(directory: RunDirectory, satellite: int) -> list[Fault]:
    try:
        content = directory.get_camera_faults_path(satellite).read_bytes()
    except FileNotFoundError:
        return []
    return msgspec.msgpack.decode(content, type=list[Fault])


def add_camera_fault(directory: RunDirectory, satellite: int, fault: Fault) -> None:
    """Durably add fault, unless an earlier start has done so."""
    if fault not in (faults := read_camera_faults(directory, satellite)):
        path = directory.get_camera_faults_path(satellite)
        publish_file(path, [msgspec.msgpack.encode([*faults, fault])])
        sync_path(path.parent)
