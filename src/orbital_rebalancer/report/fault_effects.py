"""Divides the costs in a run's summary among its scheduled faults.

Invariant: in a run with faults, each column of costs sums to its key of the summary.
A cost goes in equal shares to its most specific causes, such as the faults that hit the satellite
that bore it.
"""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.records.facts import ScheduledFault
from orbital_rebalancer.report.run_data import EpochData, RunData, get_active_duration
from orbital_rebalancer.scenario.faults import (
    DEGRADING_FAULT_KINDS,
    FACTOR_COLUMN,
    FAULT_COLUMNS,
    RATE_FAULT_KINDS,
)

UNATTRIBUTED_KIND = "unattributed"
REJOIN_PERIOD_COUNT = 3


class FaultEffect(NamedTuple):
    """The first four fields are a row of a fault schedule, unless kind is UNATTRIBUTED_KIND."""

    time_s: float | None
    kind: str
    target: str | None
    duration_s: float | None
    first_round: int | None
    last_round: int | None
    added_s: float
    """A share of the summary's recovery_s."""
    missed_update_count: float
    lost_tile_count: float
    shares_cost: bool
    restoration_wh: float
    """The energy of restoring the lost tiles, before and after the target."""
    restoration_s: float
    failed_round_count: float
    failed_energy_wh: float
    abandoned_round_count: float
    abandoned_energy_wh: float
    returned_tile_count: float
    restored_tile_count: float
    missing_tile_count: float


COST_NAMES = tuple(name for name in FaultEffect._fields[6:] if name != "shares_cost")


class _CostTable:
    """Has one row per fault, and a last one for the costs without a scheduled cause."""

    def __init__(self, fault_count: int) -> None:
        self.columns = {name: np.zeros(fault_count + 1) for name in COST_NAMES}
        self._is_shared = np.zeros(fault_count + 1, bool)

    def add_costs(self, *candidates: BoolArray, **costs: float) -> None:
        """Divide costs equally among the first non-empty set of faults in candidates."""
        is_cause = next((mask for mask in candidates if mask.any()), candidates[0])
        shares = np.append(is_cause, not is_cause.any()) / max(int(is_cause.sum()), 1)
        self.add_shares(shares, **costs)

    def add_shares(self, shares: FloatArray, **costs: float) -> None:
        for name, cost in costs.items():
            self.columns[name] += cost * shares
            self._is_shared |= (shares > 0) & (shares < 1) & (cost > 0)

    def get_row(self, index: int) -> dict[str, Any]:
        costs = {name: float(column[index]) for name, column in self.columns.items()}
        return costs | {"shares_cost": bool(self._is_shared[index])}


class _FaultCoverage:
    """Which faults concern which period. The periods are the epochs, and the time after them."""

    def __init__(self, run: RunData) -> None:
        self._run, self._times_s = run, run.times_s
        self.starts_s = np.array([fault.time_s for fault in run.faults])
        self.is_disk = np.array([fault.kind.endswith("_disk") for fault in run.faults], bool)
        self.is_stopping = ~np.isin([fault.kind for fault in run.faults], DEGRADING_FAULT_KINDS)
        """A fault whose targets keep running may have no effect, so it is the less likely cause."""
        self.is_target = np.zeros((len(run.faults), run.satellite_count + 1), bool)
        """As [fault, satellite]. The last column is the coordinator."""
        self.is_active, self.is_affecting = np.zeros(
            (2, len(run.faults), len(run.epochs) + 1), bool
        )
        """As [fault, period]. A fault affects the periods until its targets can train again."""
        for index, fault in enumerate(run.faults):
            satellites = [target for target in fault.targets if target < run.satellite_count]
            self.is_target[index, satellites] = True
            self.is_target[index, -1] = fault.includes_coordinator
            bounds_s = fault.time_s, fault.time_s + get_active_duration(fault)
            first, last = (np.searchsorted(self._times_s, bounds_s, "right") - 1).tolist()
            self.is_active[index, first : last + 1] = True
            last = self._find_last_affected_period(first, last, satellites, self.is_disk[index])
            self.is_affecting[index, first : last + 1] = True

    def _find_last_affected_period(
        self, first: int, last: int, satellites: list[int], is_disk: bool
    ) -> int:
        if is_disk:
            last = max([last, *(self._find_loss_period(first, index) for index in satellites)])
        for epoch in self._run.epochs[last:]:
            # The log has a disk fault's lost tiles only after the satellite's next report.
            is_affected = epoch.is_unavailable | (~epoch.reported & is_disk)
            if not (satellites := [index for index in satellites if is_affected[index]]):
                break
            last += 1
        return last

    def _find_loss_period(self, first: int, satellite: int) -> int:
        """Return the period of the satellite's next report after first, if it has new losses.

        Otherwise return first. The report in that period can precede the fault.
        """
        epochs = self._run.epochs
        for index in range(first + 1, len(epochs)):
            if epochs[index].reported[satellite]:
                return index if epochs[index].lost_tile_counts[satellite] else first
        return len(epochs) if self._run.later_lost_tile_counts[satellite] else first

    def list_disruptions(self, period: int) -> Iterator[BoolArray]:
        """Yield the possible causes of a recovery or a fork in period, the most specific first."""
        recent = slice(max(period - 1, 0), period + 1)
        leaders = [-1 if row.leader is None else row.leader for row in self._run.epochs[recent]]
        is_on_leader = self.is_target[:, leaders].any(axis=1)
        # A standby learns of a commit from the next plan. A fault of the leader just after an
        # epoch's deadline therefore still costs that epoch.
        is_imminent = self.is_active[:, period + 1 : period + 2].any(axis=1)
        is_recent = np.any(self.is_active[:, recent], axis=1)
        masks = is_recent & is_on_leader, self.is_active[:, period], self.is_affecting[:, period]
        stopping_masks = *masks[:2], is_recent & masks[2], is_imminent & is_on_leader
        yield from (mask & self.is_stopping for mask in stopping_masks)
        yield from masks
        yield np.asarray(is_imminent & is_on_leader)


def list_fault_effects(run: RunData) -> list[FaultEffect]:
    """Return one row per fault in time order, and one for the costs that no fault explains."""
    coverage, table = _FaultCoverage(run), _CostTable(len(run.faults))
    _add_epoch_costs(run, coverage, table)
    _add_fork_costs(run, coverage, table)
    _add_tile_costs(run, coverage, table)
    round_numbers = np.cumsum([1, *(epoch.contributor_count > 0 for epoch in run.epochs)])
    is_in_round = round_numbers < round_numbers[-1]
    effects = []
    for index, fault in enumerate(run.faults):
        numbers = round_numbers[coverage.is_affecting[index] & is_in_round].tolist() or [None]
        schedule_row = fault.time_s, fault.kind, _format_target(run, fault), fault.duration_s
        effects.append(FaultEffect(*schedule_row, numbers[0], numbers[-1], **table.get_row(index)))
    if max((costs := table.get_row(-1)).values()) > 1e-9:
        effects.append(FaultEffect(None, UNATTRIBUTED_KIND, None, None, None, None, **costs))
    return effects


def build_schedule(
    run: RunData, effects: Sequence[FaultEffect]
) -> tuple[tuple[str, ...], list[tuple[object, ...]]]:
    """Return the columns and rows of a fault schedule with the run's faults."""
    columns: tuple[str, ...] = FAULT_COLUMNS
    if any(fault.kind in RATE_FAULT_KINDS for fault in run.faults):
        columns += (FACTOR_COLUMN,)
    rows = [
        (*effect[: len(FAULT_COLUMNS)], fault.factor if fault.kind in RATE_FAULT_KINDS else None)
        for fault, effect in zip(run.faults, effects, strict=False)
    ]
    return columns, [row[: len(columns)] for row in rows]


def _add_epoch_costs(run: RunData, coverage: _FaultCoverage, table: _CostTable) -> None:
    is_income = np.array([fault.kind == "low_income" for fault in run.faults], bool)
    for period, epoch in enumerate(run.epochs):
        table.add_costs(
            *coverage.list_disruptions(period),
            added_s=epoch.recovery_s,
            failed_round_count=epoch.has_failed,
            failed_energy_wh=epoch.failed_energy_wh,
        )
        is_active, is_affecting = coverage.is_active[:, period], coverage.is_affecting[:, period]
        is_direct = coverage.is_target[:, :-1][:, epoch.is_missed] & is_affecting[:, None]
        if is_income.any():
            is_direct[is_income] &= _find_drained_satellites(run, epoch)[epoch.is_missed]
        # A fault that has ended is no cause while another one keeps the satellite from training.
        is_emptying = coverage.is_disk[:, None] & epoch.was_emptied[epoch.is_missed]
        is_current = is_direct & (is_active[:, None] | is_emptying)
        is_cause = np.where(is_current.any(axis=0), is_current, is_direct)
        # A satellite misses a few more rounds after its restart, until the leader hears it.
        recent = slice(max(period - REJOIN_PERIOD_COUNT, 0), period)
        is_recent = np.any(coverage.is_active[:, recent], axis=1, keepdims=True)
        for is_possible in is_direct & is_recent, is_current:  # The last takes precedence.
            is_likely = is_possible & coverage.is_stopping[:, None]
            is_cause = np.where(is_likely.any(axis=0), is_likely, is_cause)
        for mask, count in zip(*np.unique(is_cause.T, axis=0, return_counts=True), strict=True):
            stopping_masks = (item & coverage.is_stopping for item in (is_active, is_affecting))
            table.add_costs(
                mask, *stopping_masks, is_active, is_affecting, missed_update_count=count
            )


def _find_drained_satellites(run: RunData, epoch: EpochData) -> BoolArray:
    """Return which satellites were too close to their reserve to afford an epoch at full load."""
    world = run.world
    power_w = world.idle_w + world.compute_w + world.transmit_w + world.receive_w
    load_wh = power_w * (epoch.end_s - epoch.start_s) / 3600
    return np.asarray(epoch.min_levels_wh - world.reserve_wh <= load_wh)


def _add_fork_costs(run: RunData, coverage: _FaultCoverage, table: _CostTable) -> None:
    """An abandoned epoch counts for the period in which its fork left the committed chain."""
    numbers = [epoch.number for epoch in run.epochs]
    for row in run.uncommitted_epochs:
        if row.is_abandoned:
            period = int(np.searchsorted(numbers, row.base_epoch, "right"))
            table.add_costs(
                *coverage.list_disruptions(period),
                coverage.is_active[:, period:].any(axis=1) & (coverage.starts_s <= row.end_s),
                abandoned_round_count=row.has_round,
                abandoned_energy_wh=row.energy_wh - row.energy_after_target_wh,
            )


def _add_tile_costs(run: RunData, coverage: _FaultCoverage, table: _CostTable) -> None:
    """What became of a satellite's lost tiles is divided like those losses."""
    tiles, summary = run.tiles, run.summary
    losses = np.array([*(row.lost_tile_counts for row in run.epochs), run.later_lost_tile_counts])
    ends_s = np.append(run.times_s[1:], np.inf)
    for period, satellite in np.argwhere(losses).tolist():
        is_damaging = coverage.is_disk & coverage.is_target[:, satellite]
        share = losses[period, satellite] / tiles.lost_tile_count[satellite]
        table.add_costs(
            is_damaging & coverage.is_affecting[:, period],
            is_damaging & (coverage.starts_s <= ends_s[period]),  # A read can find it much later.
            lost_tile_count=losses[period, satellite],
            returned_tile_count=share * tiles.returned_tile_count[satellite],
            restored_tile_count=share * tiles.restored_tile_count[satellite],
            missing_tile_count=share * run.missing_counts[satellite],
        )
    costs = {"restoration_wh": run.restoration_wh, "restoration_s": summary["restoration_s"]}
    weight_name = "restored_tile_count" if summary["restored_tile_count"] else "lost_tile_count"
    weights = table.columns[weight_name]
    if weights.any():
        table.add_shares(weights / weights.sum(), **costs)
    elif run.faults:  # The epochs after the target only polled, as they also do without faults.
        table.add_costs(coverage.is_affecting[:, -1], **costs)
    table.add_costs(
        np.zeros(len(run.faults), bool),  # No scheduled fault damages the files of the ground.
        lost_tile_count=run.ground_tiles.lost_tile_count,
        returned_tile_count=run.ground_tiles.returned_tile_count,
        missing_tile_count=run.ground_tiles.missing_tile_count,
    )


def _format_target(run: RunData, fault: ScheduledFault) -> str:
    if fault.includes_coordinator and len(fault.targets) == run.satellite_count:
        return "all"
    names = [run.node_names[target] for target in fault.targets]
    return ";".join(names + ["coordinator"] * fault.includes_coordinator)
