"""What the report shows of a run, read from the run directory alone."""

from dataclasses import dataclass
from itertools import islice
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.run_files import read_contacts, read_world
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.runs.fault_history import read_injected_faults
from orbital_rebalancer.runs.log_reader import LogReader
from orbital_rebalancer.runs.log_summary import read_summary
from orbital_rebalancer.scenario.schema import Scenario

PHASE_NAMES = ("distribution", "training", "collection", "recovery", "uncommitted")


class EpochData(NamedTuple):
    """One committed epoch."""

    end_s: float
    accuracy: float | None
    """None if the epoch committed no model."""
    min_class_recall: float | None
    phases_s: FloatArray
    """The epoch's duration, split by PHASE_NAMES."""
    levels_wh: FloatArray
    min_levels_wh: FloatArray
    silent: BoolArray
    moved_tile_count: int
    """Since the start of the run."""
    flow_contacts: IntArray
    flow_tile_counts: IntArray
    """Delivered tiles that crossed each of flow_contacts."""
    busy_s: FloatArray
    """Scheduled link time: tiles between satellites, models between satellites, ground links."""


@dataclass(frozen=True, kw_only=True)
class RunData:
    """A run up to its target. Count arrays have the shape (satellite_count, class_count)."""

    scenario: Scenario
    summary: dict[str, Any]
    node_names: tuple[str, ...]
    class_names: tuple[str, ...]
    world: WorldRecord
    contacts: RecordArray
    contact_busy_s: FloatArray
    """Scheduled time on each contact as [(tiles, models and control), contact]."""
    initial_counts: IntArray
    final_counts: IntArray
    epochs: list[EpochData]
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
        """The end of time axes. Positive even if no epoch was committed."""
        return self.epochs[-1].end_s if self.epochs else 1.0


def read_run(directory: RunDirectory) -> RunData:
    """Replay the commit log, one epoch at a time."""
    reader, summary = LogReader(directory), read_summary(directory)
    genesis = reader.genesis
    contacts = read_contacts(directory)
    contact_busy_s = np.zeros((2, len(contacts)))
    committed, epochs = CommittedState.from_genesis(genesis), []
    for plans, commit, previous, committed, _ in islice(
        reader.read_epochs(), summary["epoch_count"]
    ):
        hops = np.concatenate([plan.schedule.hops for plan in plans])
        durations_s = hops["end_s"] - hops["start_s"]
        is_model = (hops["kind"] != HopKind.TILES).astype(np.int64)
        is_ground = np.maximum(hops["source"], hops["target"]) >= len(genesis.levels_wh)
        np.add.at(contact_busy_s, (is_model, hops["contact"]), durations_s)
        phases_s = _split_duration(plans[0], commit, previous.time_s)
        epochs.append(
            EpochData(
                commit.time_s,
                commit.model.accuracy if commit.model else None,
                float(commit.model.recalls.min()) if commit.model else None,
                phases_s,
                commit.levels_wh,
                commit.min_levels_wh,
                commit.silent,
                committed.moved_tile_count,
                *_sum_flows(plans[0], commit),
                np.bincount(np.where(is_ground, 2, is_model), durations_s, 3).astype(np.float64),
            )
        )
    return RunData(
        scenario=reader.scenario,
        summary=summary,
        node_names=genesis.node_names,
        class_names=genesis.class_names,
        world=read_world(directory),
        contacts=contacts,
        contact_busy_s=contact_busy_s,
        initial_counts=genesis.initial_counts,
        final_counts=committed.ownership.counts[0],
        epochs=epochs,
        faults=read_injected_faults(directory) if summary["fault_count"] else [],
    )


def get_active_duration(fault: FaultInjected) -> float:
    """Return the seconds for which fault stays active."""
    return 0.0 if fault.kind == "stale_disk" else fault.duration_s  # the age of the restored copy


def _split_duration(plan: Plan, commit: Commit, start_s: float) -> FloatArray:
    """Split [start_s, commit.time_s] at the mean training start and end, and the first deadline."""
    if commit.model is None:
        return np.array([0, 0, 0, 0, commit.time_s - start_s])
    training, deadline_s = plan.schedule.training, plan.schedule.deadline_s
    boundaries_s = training["start_s"].mean(), training["end_s"].mean(), deadline_s, commit.time_s
    return np.diff([start_s, *boundaries_s, commit.time_s])


def _sum_flows(plan: Plan, commit: Commit) -> tuple[IntArray, IntArray]:
    handoffs, hops = commit.handoffs, plan.schedule.hops
    hops = hops[hops["kind"] == HopKind.TILES]
    sizes = handoffs["stop"] - handoffs["first"]
    delivered_counts = np.bincount(handoffs["transfer"], sizes, len(plan.schedule.transfers))
    tile_counts = np.bincount(hops["contact"], delivered_counts[hops["transfer"]])
    contacts = np.flatnonzero(tile_counts)
    return contacts, tile_counts[contacts].astype(np.int64)
