"""What the report shows of a run, read from the run directory alone."""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.run_files import read_contacts, read_world
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.runs.account.tile_account import compute_tile_flows
from orbital_rebalancer.runs.batteries import BatterySeries
from orbital_rebalancer.runs.epoch_costs import find_emptied_satellites, find_missed_updates
from orbital_rebalancer.runs.fault_history import read_injected_faults
from orbital_rebalancer.runs.forks import UncommittedEpoch, list_uncommitted_epochs
from orbital_rebalancer.runs.log_reader import LoggedEpoch, LogReader
from orbital_rebalancer.runs.log_summary import LogSummary
from orbital_rebalancer.runs.log_tables import RoundRow
from orbital_rebalancer.runs.outputs import read_json
from orbital_rebalancer.runs.time_series import (
    LinkColumns,
    LinkSeries,
    SatelliteColumns,
    compute_satellite_columns,
    sum_link_columns,
)
from orbital_rebalancer.scenario.faults import OLD_COPY_FAULT_KINDS
from orbital_rebalancer.scenario.schema import Scenario

PHASE_NAMES = ("distribution", "training", "collection", "recovery", "uncommitted")
NO_LINKS = LinkColumns._make([np.empty(0, np.int64)] * 3 + [np.empty(0)] * 4)


class EpochData(NamedTuple):
    """One committed epoch."""

    start_s: float
    end_s: float
    leader: int | None
    """The satellite that planned the epoch, or None for the ground."""
    phases_s: FloatArray
    """The epoch's duration, split by PHASE_NAMES."""
    levels_wh: FloatArray
    min_levels_wh: FloatArray
    reported: BoolArray
    silent: BoolArray
    is_unavailable: BoolArray
    """Satellites that are silent, or have lost all of their tiles."""
    trainer_count: int
    """Satellites that were planned to train."""
    contributor_count: int
    """0 if the epoch completed no round."""
    missed_update_count: int
    lost_tile_counts: IntArray
    """The losses that each satellite reported for the first time."""
    moved_tile_count: int
    """Since the start of the run."""
    flows: LinkColumns
    """The links that delivered tiles crossed."""
    busy_s: FloatArray
    """Scheduled link time: tiles between satellites, models between satellites, ground links."""
    outage_s: float = 0.0
    """See LoggedEpoch."""


@dataclass(frozen=True, kw_only=True)
class RunData:
    """A run up to its target or its last commit."""

    scenario: Scenario
    summary: dict[str, Any]
    node_names: tuple[str, ...]
    class_names: tuple[str, ...]
    world: WorldRecord
    contacts: RecordArray
    """The CONTACT rows that overlap the run."""
    link_totals: LinkColumns
    parcel_hops: RecordArray
    """In the order of their start times. Each counts for the epoch in which it starts."""
    initial_counts: IntArray
    """Tiles held, as [satellite, class]."""
    final_counts: IntArray
    """After the last commit, without the missing tiles."""
    sent_counts: IntArray
    """Tiles by satellite, including the handoffs after the target."""
    received_counts: IntArray
    receiver_count: int
    """Satellites that received tiles from another satellite."""
    later_lost_tile_counts: IntArray
    """The losses that each satellite first reported after the last of epochs, or never."""
    restoration_wh: float
    """The energy of restoring lost tiles, before and after the target."""
    lowest_levels_wh: FloatArray
    """By satellite, up to end_s. With a leader in orbit, that is after the last epoch."""
    forecast: dict[str, Any]
    """forecast.json, or {} if the run has none."""
    epochs: list[EpochData]
    uncommitted_epochs: list[UncommittedEpoch]
    rounds: list[RoundRow]
    move_reasons: list[MoveReason]
    faults: list[FaultInjected]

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
    genesis, tables, link_series = reader.genesis, LogSummary(reader), LinkSeries(directory)
    epochs, move_reasons, link_totals = [], [], NO_LINKS
    batteries = BatterySeries(reader, world)
    sent_counts, received_counts, lost_counts = np.zeros((3, len(genesis.initial_counts)), np.int64)
    for record in reader.read_records():
        tables.add_record(record)
        if not isinstance(record, LoggedEpoch):
            continue
        flows = compute_tile_flows(record)
        sent_counts += flows.sent_tile_count
        received_counts += flows.received_tile_count + flows.restored_tile_count
        if not record.is_in_results:
            lost_counts += _count_new_losses(record)
            continue
        satellites = compute_satellite_columns(record, batteries)
        links = link_series.compute_columns(record)
        link_totals = sum_link_columns([link_totals, links])
        move_reasons.append(record.plans[0].schedule.move_reason)
        epochs.append(_summarize_epoch(record, satellites, links, genesis.initial_counts))
    final_counts = tables.find_missing_tiles().ownership.counts[0]
    lost_counts += (tables.final.ownership.counts[0] - final_counts).sum(axis=1)  # never reported
    # The summary of an earlier format lacks some keys.
    summary = tables.build_summary() | stored_summary
    contacts, stations = read_contacts(directory), genesis.node_names[len(sent_counts) :]
    moves = [row for row in tables.transfers if row.source not in stations]
    return RunData(
        scenario=reader.scenario,
        summary=summary,
        node_names=genesis.node_names,
        class_names=genesis.class_names,
        world=world,
        contacts=contacts[(contacts["start_s"] < _get_end_time(summary)) & (contacts["end_s"] > 0)],
        link_totals=link_totals,
        parcel_hops=link_series.parcel_hops,
        initial_counts=genesis.initial_counts,
        final_counts=final_counts,
        sent_counts=sent_counts,
        received_counts=received_counts,
        receiver_count=len({row.target for row in moves if row.tile_count}),
        later_lost_tile_counts=lost_counts,
        restoration_wh=tables.account.energy.restoration_hop_wh
        + tables.account.energy.restoration_epoch_wh,
        lowest_levels_wh=tables.compute_lowest_levels(),
        forecast=read_json(directory.forecast) if directory.forecast.exists() else {},
        epochs=epochs,
        uncommitted_epochs=list_uncommitted_epochs(reader, world),
        rounds=tables.rounds,
        move_reasons=list(dict.fromkeys(filter(None, move_reasons))),
        faults=read_injected_faults(directory) if summary["fault_count"] else [],
    )


def get_active_duration(fault: FaultInjected) -> float:
    """Return the seconds for which fault stays active."""
    return 0.0 if fault.kind in OLD_COPY_FAULT_KINDS else fault.duration_s


def _get_end_time(summary: dict[str, Any]) -> float:
    """Return the end of time axes, which is positive even if no epoch was committed."""
    return float(summary["mission_time_s"]) or 1.0


def _summarize_epoch(
    epoch: LoggedEpoch, satellites: SatelliteColumns, links: LinkColumns, initial_counts: IntArray
) -> EpochData:
    commit, outcome = epoch.commit, epoch.commit.get_round()
    is_ground = np.maximum(links.source, links.target) >= len(commit.levels_wh)
    times_s = np.stack([links.tiles_s, links.models_s])
    return EpochData(
        start_s=epoch.previous.time_s,
        end_s=commit.time_s,
        leader=epoch.plans[0].schedule.leader,
        phases_s=_split_duration(epoch),
        levels_wh=satellites.battery_wh.copy(),  # a view would keep the whole log entry in memory
        min_levels_wh=satellites.min_battery_wh.copy(),
        reported=commit.reported.copy(),
        silent=commit.silent.copy(),
        is_unavailable=commit.silent | find_emptied_satellites(epoch.committed),
        trainer_count=len(epoch.plans[0].schedule.training),
        contributor_count=len(outcome.contributions) if outcome else 0,
        missed_update_count=int(find_missed_updates(epoch, initial_counts).sum()),
        outage_s=epoch.outage_s,
        lost_tile_counts=_count_new_losses(epoch),
        moved_tile_count=epoch.committed.moved_tile_count,
        flows=LinkColumns._make(column[links.tile_count > 0] for column in links),
        busy_s=np.append(times_s @ ~is_ground, times_s[:, is_ground].sum()),
    )


def _count_new_losses(epoch: LoggedEpoch) -> IntArray:
    """A satellite repeats a loss in every report until the tile is restored."""
    before, lost = epoch.previous.ownership, epoch.commit.lost
    after = before.assign_ranges(lost, lost["satellite"], True)
    return np.asarray((after.counts[1] - before.counts[1]).sum(axis=1))


def _split_duration(epoch: LoggedEpoch) -> FloatArray:
    """Split the epoch at the mean training start and end, and at the first deadline."""
    start_s, end_s, schedule = epoch.previous.time_s, epoch.commit.time_s, epoch.plans[0].schedule
    if epoch.commit.get_round() is None:
        return np.array([0, 0, 0, 0, end_s - start_s])
    training_s = schedule.training["start_s"].mean(), schedule.training["end_s"].mean()
    return np.diff([start_s, *training_s, schedule.deadline_s, end_s, end_s])
