"""Applies the faults of a job's last epoch, which no boundary between attempts follows."""

import math
from collections.abc import Callable
from contextlib import AbstractContextManager

import msgspec

from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.faults.disk_injector import (
    FINAL_COPY_KEY,
    DiskInjector,
    read_fault_checkpoint,
)
from orbital_rebalancer.runtime.faults.state_files import write_durably
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS, PROCESS_FAULT_KINDS


def apply_final_faults(
    job: Job,
    directory: RunDirectory,
    satellites: range,
    end_s: float,
    open_history: Callable[[], AbstractContextManager[HistoryWriter]],
) -> None:
    """Damage the disks that a fault has struck before end_s. No satellite may be running.

    The checkpoint keeps its time. An extension of the job therefore passes the same boundary as an
    uninterrupted one, and skips only the faults in applied.
    """
    checkpoint = read_fault_checkpoint(directory)
    if checkpoint.start_s == math.inf or end_s <= checkpoint.start_s:
        return
    schedule = FaultSchedule(job.faults, satellites, checkpoint)
    boundary = schedule.begin_attempt(0, end_s, end_s, {}, is_led_by_ground=False)
    if not any(fault.kind in DISK_FAULT_KINDS for _, fault, _ in boundary.fired):
        return
    with open_history() as history:
        disks, dead = DiskInjector(job, directory, history), set(checkpoint.dead)
        for event in boundary.begun:
            history.write(event)
        for key, satellite in boundary.snapshots:
            disks.copy_store(key, satellite)
        for key, fault, satellite in boundary.fired:
            if fault.kind in PROCESS_FAULT_KINDS:
                dead.add(satellite)
            if fault.kind in DISK_FAULT_KINDS:  # The next boundary's snapshots precede its damage.
                disks.copy_store(FINAL_COPY_KEY, satellite)
            disks.apply_fault(key, fault, satellite, satellite not in dead)
            applied = checkpoint.applied | {(key, satellite)}
            checkpoint = msgspec.structs.replace(checkpoint, applied=applied)
            write_durably(directory.fault_checkpoint, checkpoint)
            disks.discard_copy(key, satellite)
