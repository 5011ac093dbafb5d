"""Rebuilds injector/checkpoint from the history. Releases up to 0.3.0 deleted it at a run's end."""

from collections.abc import Callable

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.execution.fault_schedule import FaultCheckpoint
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.identity import HostOptions
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.records.log import Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.fault_history import read_disk_damage, read_injected_faults
from orbital_rebalancer.results.log_guard import read_stored_payloads
from orbital_rebalancer.runtime.faults.disk_injector import read_fault_checkpoint
from orbital_rebalancer.runtime.faults.state_files import write_durably
from orbital_rebalancer.runtime.hosts.topology import ClusterTopology
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS, OLD_COPY_FAULT_KINDS, Fault


def _find_pending_faults(
    directory: RunDirectory, host_index: int, is_on_host: Callable[[int], bool]
) -> dict[str, Fault]:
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
        and any(map(is_on_host, event.targets))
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

    def has_store(node: int) -> bool:
        return directory.get_satellite_directory(node).exists()

    path = directory.fault_checkpoint
    try:
        read_fault_checkpoint(directory)
    except InputError:  # Format version 3 did not sync it.
        path.unlink()
    if not path.exists() and (faults := _find_pending_faults(directory, host_index, has_store)):
        start_s = min(fault.time_s for fault in faults.values())
        directory.injector.mkdir(exist_ok=True)
        write_durably(path, FaultCheckpoint(start_s, faults))
        sync_path(directory.root)


def require_old_disks(
    job: Job, directory: RunDirectory, options: HostOptions, horizon_s: float
) -> None:
    """Raise InputError if a finished run's extension to horizon_s needs a deleted old disk."""
    if options.host_index or not job.has_faults or directory.injector.exists():
        return
    if not directory.summary.exists() or read_json(directory.summary)["reached_target"]:
        return
    rows = {
        f"row-{index}": fault
        for index, fault in enumerate(job.faults)
        if fault.kind in OLD_COPY_FAULT_KINDS and not fault.roles
    }
    records = map(decode_log_record, read_stored_payloads(directory))
    end_s = max(
        (item.schedule.deadline_s for item in records if isinstance(item, Plan)), default=-1
    )
    begun_ids = {event.fault_id for event in read_injected_faults(directory)}
    faults = [
        fault
        for key, fault in rows.items()
        if key not in begun_ids
        and max(fault.time_s - fault.duration_s, 0) <= end_s < fault.time_s
        and fault.time_s < horizon_s
    ]
    topology = ClusterTopology(job.world.satellite_count, 0, max(len(options.hosts), 1), 0)
    for index in range(topology.host_count):
        is_on_host = topology.get_satellites(index).__contains__
        faults += _find_pending_faults(directory, index, is_on_host).values()
    if faults := [fault for fault in faults if fault.kind in OLD_COPY_FAULT_KINDS]:
        fault = min(faults, key=lambda item: item.time_s)
        raise InputError(
            f"{directory.root} cannot continue beyond the {fault.kind} fault at "
            f"{fault.time_s:g} s: its old disk was in {directory.injector}, which release 0.3.0 "
            "deleted when the run finished. Nothing was changed. Start a new run."
        )
