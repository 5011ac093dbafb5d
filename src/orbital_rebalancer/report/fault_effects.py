"""Ties each scheduled fault to the rounds that it overlapped, and to what those rounds lost."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.report.run_data import PHASE_NAMES, EpochData, RunData, get_active_duration


class FaultEffect(NamedTuple):
    """The first four fields are a row of a fault schedule.

    Faults that overlap one epoch have equal shares of its costs, so the columns can be summed.
    """

    time_s: float
    kind: str
    target: str
    duration_s: float
    first_round: int | None
    last_round: int | None
    added_s: float
    """Repeated collection, coordinator outage, and rounds that committed no model."""
    missed_update_count: float
    """A share of the column of the same name in rounds.csv."""
    lost_tile_count: float
    shares_cost: bool
    restoration_wh: float
    """The energy of restoring the lost tiles, before and after the target."""
    restoration_s: float
    """The time of restoring them after the target."""


def list_fault_effects(run: RunData) -> list[FaultEffect]:
    """Return one row per fault, in time order."""
    times_s = run.times_s
    spans = [_find_epochs(run, times_s, fault) for fault in run.faults]
    # Only a disk fault has a share of the lost tiles.
    weights = [np.array([1, 1, fault.kind.endswith("_disk")]) for fault in run.faults]
    # The last row is for the time after the last epoch.
    weight_sums = np.zeros((len(run.epochs) + 1, 3))
    for span, weight in zip(spans, weights, strict=True):
        weight_sums[span] += weight
    costs = np.array([*map(_get_costs, run.epochs), (0, 0, run.later_lost_tile_counts.sum())])
    shares = costs / np.maximum(weight_sums, 1)
    round_numbers = np.cumsum([1, *(epoch.contributor_count > 0 for epoch in run.epochs)])[:-1]
    summary, effects = run.summary, []
    for fault, span, weight in zip(run.faults, spans, weights, strict=True):
        numbers = round_numbers[span].tolist() or [None]
        added_s, update_count, tile_count = (weight * shares[span].sum(axis=0)).tolist()
        schedule_row = fault.time_s, fault.kind, _format_target(run, fault), fault.duration_s
        is_shared = bool((weight * (shares[span] < costs[span])).any())
        lost_share = tile_count / max(float(costs[:, 2].sum()), summary["restored_tile_count"], 1)
        restoration = lost_share * run.restoration_wh, lost_share * summary["restoration_s"]
        effects.append(
            FaultEffect(
                *schedule_row,
                numbers[0],
                numbers[-1],
                added_s,
                update_count,
                tile_count,
                is_shared,
                *restoration,
            )
        )
    return effects


def _find_epochs(run: RunData, times_s: FloatArray, fault: FaultInjected) -> slice:
    """Return the epochs from the fault's start until it has ended and its targets can train."""
    bounds_s = fault.time_s, fault.time_s + get_active_duration(fault)
    first, last = (np.searchsorted(times_s, bounds_s, "right") - 1).tolist()
    satellites = [target for target in fault.targets if target < run.satellite_count]
    if fault.kind.endswith("_disk"):
        last = max([last, *(_find_loss_epoch(run, first, index) for index in satellites)])
    for epoch in run.epochs[last:]:
        # The log has a disk fault's lost tiles only after the satellite's next report.
        is_affected = epoch.is_unavailable | (~epoch.reported & fault.kind.endswith("_disk"))
        if not (satellites := [index for index in satellites if is_affected[index]]):
            break
        last += 1
    return slice(first, last + 1)


def _find_loss_epoch(run: RunData, first: int, satellite: int) -> int:
    """Return the index of the satellite's next report after epoch first, if it has new losses.

    Otherwise return first. The report in that epoch can precede the fault.
    """
    for index in range(first + 1, len(run.epochs)):
        if run.epochs[index].reported[satellite]:
            return index if run.epochs[index].lost_tile_counts[satellite] else first
    return len(run.epochs) if run.later_lost_tile_counts[satellite] else first


def _get_costs(epoch: EpochData) -> tuple[float, int, int]:
    has_failed = not epoch.contributor_count and epoch.trainer_count > 0
    added_s = epoch.phases_s[PHASE_NAMES.index("uncommitted" if has_failed else "recovery")]
    return added_s + epoch.outage_s, epoch.missed_update_count, int(epoch.lost_tile_counts.sum())


def _format_target(run: RunData, fault: FaultInjected) -> str:
    if fault.includes_coordinator and len(fault.targets) == run.satellite_count:
        return "all"
    names = [run.node_names[target] for target in fault.targets]
    return ";".join(names + ["coordinator"] * fault.includes_coordinator)
