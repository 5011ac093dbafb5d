"""What the report shows of a run, read from the run directory alone.

Every total comes from the run's account, so the tables add up to RunData.summary.
"""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.records.facts import ScheduledFault
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.run_files import read_contacts, read_world
from orbital_rebalancer.results.account.energy_account import compute_failed_energy
from orbital_rebalancer.results.account.run_account import ACCOUNT_KEYS, RunAccount
from orbital_rebalancer.results.account.tile_account import (
    GroundTiles,
    TileFlows,
    compute_tile_flows,
)
from orbital_rebalancer.results.account.time_account import Period
from orbital_rebalancer.results.batteries import BatterySeries
from orbital_rebalancer.results.epoch_costs import find_emptied_satellites, find_missed_updates
from orbital_rebalancer.results.forks import UncommittedEpoch
from orbital_rebalancer.results.log_reader import LoggedEpoch, LogReader
from orbital_rebalancer.results.log_summary import LogSummary
from orbital_rebalancer.results.log_tables import EpochRow, RoundRow
from orbital_rebalancer.results.time_series import (
    LinkColumns,
    LinkSeries,
    sum_link_columns,
)
from orbital_rebalancer.scenario.faults import OLD_COPY_FAULT_KINDS
from orbital_rebalancer.scenario.schema import Scenario

NO_LINKS = LinkColumns._make([np.empty(0, np.int64)] * 3 + [np.empty(0)] * 4)
_DERIVED_KEYS = (*ACCOUNT_KEYS, "missing_tile_counts", "unverified_tile_count")
"""The report takes these from the records, even if summary.json has other values."""


class EpochData(NamedTuple):
    """One committed epoch up to the result."""

    number: int
    """As in the log. The committed chain skips the numbers of other forks."""
    start_s: float
    end_s: float
    leader: int | None
    """The satellite that planned the epoch, or None for the ground."""
    recovery_s: float
    has_failed: bool
    failed_energy_wh: float
    levels_wh: FloatArray
    min_levels_wh: FloatArray
    reported: BoolArray
    silent: BoolArray
    is_unavailable: BoolArray
    """Satellites that are silent, or have lost all of their tiles."""
    was_emptied: BoolArray
    """Satellites that had lost all of their tiles before the epoch."""
    is_missed: BoolArray
    """Satellites whose updates the round lacks."""
    trainer_count: int
    """Satellites that were planned to train."""
    contributor_count: int
    """0 if the epoch completed no round."""
    lost_tile_counts: IntArray
    """The losses that each satellite reported for the first time."""
    moved_tile_count: int
    """Since the start of the run."""
    flows: LinkColumns
    """The links that delivered tiles crossed."""
    busy_s: FloatArray
    """Scheduled link time: tiles between satellites, models between satellites, ground links."""


@dataclass(frozen=True, kw_only=True)
class RunData:
    """A run up to its target or its last commit."""

    scenario: Scenario
    summary: dict[str, Any]
    outdated_keys: list[str]
    """The keys for which summary.json has another value than summary."""
    node_names: tuple[str, ...]
    class_names: tuple[str, ...]
    world: WorldRecord
    contacts: RecordArray
    """The CONTACT rows that overlap the run."""
    link_totals: LinkColumns
    parcel_hops: RecordArray
    """In the order of their start times. Each counts for the epoch in which it starts."""
    initial_counts: IntArray
    """If the tiles are captured, those that each satellite has reported."""
    """Tiles held, as [satellite, class]."""
    final_counts: IntArray
    """After the last commit, without the missing tiles."""
    ground_counts: IntArray
    """The ground's tiles by class, after the last commit."""
    tiles: TileFlows
    """Including the epochs after the result."""
    ground_tiles: GroundTiles
    missing_counts: IntArray
    later_lost_tile_counts: IntArray
    """The losses that each satellite first reported after the last of epochs, or never."""
    restoration_wh: float
    """The energy of restoring lost tiles, before and after the target."""
    lowest_levels_wh: FloatArray
    """By satellite, up to end_s. With a leader in orbit, that is after the last epoch."""
    forecast: dict[str, Any]
    """forecast.json, or {} if the run has none."""
    epochs: list[EpochData]
    periods: list[Period]
    """One for each of epochs, and one for the rest of the mission time."""
    epoch_rows: list[EpochRow]
    uncommitted_epochs: list[UncommittedEpoch]
    rounds: list[RoundRow]
    versions: list[RoundRow]
    move_reasons: list[MoveReason]
    faults: list[ScheduledFault]

    @property
    def satellite_count(self) -> int:
        return len(self.initial_counts)

    @property
    def times_s(self) -> FloatArray:
        """Time 0, and the end of each epoch."""
        return np.array([0.0, *(epoch.end_s for epoch in self.epochs)])

    @property
    def end_s(self) -> float:
        return _get_end_time(self.summary)


def read_run(directory: RunDirectory) -> RunData:
    """Replay the commit log, one epoch at a time."""
    reader, world = LogReader(directory), read_world(directory)
    stored_summary = read_json(directory.summary) if directory.summary.exists() else {}
    genesis, log_summary, link_series = reader.genesis, LogSummary(reader), LinkSeries(directory)
    account, batteries = log_summary.account, BatterySeries(reader, world)
    epochs, move_reasons, link_totals = [], [], NO_LINKS
    for record in reader.read_records():
        log_summary.add_record(record)
        if isinstance(record, LoggedEpoch) and record.is_in_results:
            links = link_series.compute_columns(record)
            link_totals = sum_link_columns([link_totals, links])
            move_reasons.append(record.plans[0].schedule.move_reason)
            epochs.append(
                _summarize_epoch(record, account, batteries, links, genesis.initial_counts)
            )
    derived_summary = log_summary.build_summary()
    summary = (
        derived_summary | stored_summary | {key: derived_summary[key] for key in _DERIVED_KEYS}
    )
    ownership, end_s = log_summary.find_missing_tiles().ownership, _get_end_time(summary)
    tiles = account.tiles.compute_totals(log_summary.final.ownership, ownership)
    contacts = read_contacts(directory)
    captures = log_summary.final.captures
    return RunData(
        scenario=reader.scenario,
        summary=summary,
        outdated_keys=[
            key for key, value in stored_summary.items() if not _is_equal(value, summary[key])
        ],
        node_names=genesis.node_names,
        class_names=genesis.class_names,
        world=world,
        contacts=contacts[(contacts["start_s"] < end_s) & (contacts["end_s"] > 0)],
        link_totals=sum_link_columns([link_totals, link_series.compute_last_columns(end_s)]),
        parcel_hops=link_series.parcel_hops,
        initial_counts=captures.label_counts if captures else genesis.initial_counts,
        final_counts=ownership.counts[0],
        ground_counts=ownership.ground_counts,
        tiles=tiles,
        ground_tiles=account.tiles.compute_ground_totals(log_summary.final.ownership, ownership),
        missing_counts=ownership.counts[1].sum(axis=1),
        later_lost_tile_counts=tiles.lost_tile_count - sum(row.lost_tile_counts for row in epochs),
        restoration_wh=account.energy.restoration_hop_wh + account.energy.restoration_epoch_wh,
        lowest_levels_wh=log_summary.compute_lowest_levels(),
        forecast=read_json(directory.forecast) if directory.forecast.exists() else {},
        epochs=epochs,
        periods=account.periods,
        epoch_rows=account.epochs,
        uncommitted_epochs=account.uncommitted_epochs,
        rounds=account.rounds,
        versions=account.versions,
        move_reasons=list(dict.fromkeys(filter(None, move_reasons))),
        faults=reader.facts.faults.list_applied_faults(),
    )


def get_active_duration(fault: ScheduledFault) -> float:
    """Return the seconds for which fault stays active."""
    return 0.0 if fault.kind in OLD_COPY_FAULT_KINDS else fault.duration_s


def _get_end_time(summary: dict[str, Any]) -> float:
    """Return the end of time axes, which is positive even if no epoch was committed."""
    return float(summary["mission_time_s"]) or 1.0


def _is_equal(first: object, second: object) -> bool:
    if isinstance(first, int | float) and isinstance(second, int | float):
        return math.isclose(first, second, rel_tol=1e-6, abs_tol=1e-5)
    return first == second


def _summarize_epoch(
    epoch: LoggedEpoch,
    account: RunAccount,
    batteries: BatterySeries,
    links: LinkColumns,
    initial_counts: IntArray,
) -> EpochData:
    """epoch is the last one that account has taken."""
    commit, schedule, row = epoch.commit, epoch.plans[0].schedule, account.epochs[-1]
    levels_wh, min_levels_wh = batteries.compute_levels(commit)
    is_ground = np.maximum(links.source, links.target) >= len(commit.levels_wh)
    times_s = np.stack([links.tiles_s, links.models_s])
    return EpochData(
        number=row.epoch,
        start_s=row.start_s,
        end_s=row.mission_time_s,
        leader=schedule.leader,
        recovery_s=account.epoch_periods[-1].parts.recovery_s,
        has_failed=row.has_failed,
        failed_energy_wh=compute_failed_energy(epoch),
        levels_wh=levels_wh.copy(),  # a view would keep the whole log entry in memory
        min_levels_wh=min_levels_wh.copy(),
        reported=commit.reported.copy(),
        silent=commit.silent.copy(),
        is_unavailable=commit.silent | find_emptied_satellites(epoch.committed),
        was_emptied=find_emptied_satellites(epoch.previous),
        is_missed=find_missed_updates(epoch, initial_counts),
        trainer_count=len(schedule.training) + bool(schedule.ground_round),
        contributor_count=row.contributor_count,
        lost_tile_counts=compute_tile_flows(epoch).lost_tile_count,
        moved_tile_count=epoch.committed.moved_tile_count,
        flows=LinkColumns._make(column[links.tile_count > 0] for column in links),
        busy_s=np.append(times_s @ ~is_ground, times_s[:, is_ground].sum()),
    )
