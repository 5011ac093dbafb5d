"""Rebuilds injector/checkpoint from the history. Releases up to 0.3.0 deleted it at a run's end."""

from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.execution.fault_schedule import FaultCheckpoint
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import read_disk_damage, read_injected_faults
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS, Fault


def _find_pending_faults(directory: RunDirectory, host_index: int) -> dict[str, Fault]:
    """Return by id the disk faults that began on this host, and whose damage was not applied.

    Faults are applied in time order, so none that precedes an applied one is pending.
    """
    faults = {
        event.fault_id: Fault(
            event.time_s, event.kind, event.targets, event.includes_coordinator, event.duration_s
        )
        for event in read_injected_faults(directory, str(host_index))
        if event.kind in DISK_FAULT_KINDS
        and event.kind != "full_disk"  # It leaves no damage.
        and any(directory.get_satellite_directory(node).exists() for node in event.targets)
    }
    applied_times_s = [-1.0]
    for damage, begun_faults in read_disk_damage(directory, host_index) if faults else ():
        applied_times_s += (
            fault.time_s
            for fault in begun_faults
            if fault.kind == damage.kind and damage.satellite in fault.targets
        )
    applied_s = max(applied_times_s)
    return {key: fault for key, fault in faults.items() if fault.time_s > applied_s}


def restore_fault_checkpoint(directory: RunDirectory, host_index: int) -> None:
    """Without a checkpoint, a continued run would take every earlier fault for applied."""
    path = directory.fault_checkpoint
    if not path.exists() and (faults := _find_pending_faults(directory, host_index)):
        start_s = min(fault.time_s for fault in faults.values())
        directory.injector.mkdir(exist_ok=True)
        publish_file(path, [encode(FaultCheckpoint(start_s, faults))])
        sync_path(directory.injector)
        sync_path(directory.root)
