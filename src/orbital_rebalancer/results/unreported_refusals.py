"""Finds in the history what satellites did not debit of plans on which they gave no report."""

from collections.abc import Iterator, Mapping
from pathlib import Path

from orbital_rebalancer.records.facts import NOT_DEBITED, Refusal
from orbital_rebalancer.records.history import Debited, EpochStarted, HostStarted
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import list_history_files
from orbital_rebalancer.runtime.faults.history_scanner import find_events

Unreported = Mapping[tuple[int, int], set[int]]
"""By (epoch, attempt), the satellites that have a part in the plan and have not reported on it."""


def _list_completed_parts(
    path: Path, unreported: Unreported, closed_epoch: int
) -> Iterator[tuple[int, int, int]]:
    """Yield (epoch, attempt, satellite) of the epochs that a host began and left in one start.

    No later start executes those plans again, so the absence of a debit is evidence. Nor does
    one execute closed_epoch again, which may be the last.
    """
    satellites, epochs = range(0), set()
    for event in find_events(path, (HostStarted, EpochStarted))[0]:
        if isinstance(event, HostStarted):
            satellites = range(event.first_satellite, event.stop_satellite)
        else:
            epochs.add(event.epoch)
    epochs -= {max(epochs, default=0)} - {closed_epoch}
    for (epoch, attempt), candidates in unreported.items():
        if epoch in epochs:
            yield from ((epoch, attempt, node) for node in candidates if node in satellites)


def find_unreported_refusals(
    directory: RunDirectory, unreported: Unreported, closed_epoch: int
) -> list[Refusal]:
    """Return the parts of plans that were debited only in part, or not at all.

    closed_epoch is the last one whose attempts had ended when the job finished, or 0.
    """
    paths = list(list_history_files(directory)) if unreported else []
    admissions = {
        key: NOT_DEBITED
        for path in paths
        for key in _list_completed_parts(path, unreported, closed_epoch)
    }
    for path in paths if admissions else ():
        for event in find_events(path, [Debited])[0]:
            if (key := (event.epoch, event.attempt, event.satellite)) in admissions:
                admissions[key] = min(admissions[key], int(event.admission))
    return sorted((*key, admission) for key, admission in admissions.items() if admission)
