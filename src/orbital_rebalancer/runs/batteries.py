"""The batteries' true levels, from the debits in a run's history.

A host of an unfinished run lacks debits of the other hosts. For a satellite with missing debits,
the replay is only an upper bound, so the log's estimate is used where it is lower.
"""

from collections.abc import Mapping
from dataclasses import fields
from functools import cached_property

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.constellation.energy import EnergyModel, Trajectory
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.runs.fault_history import build_load_rows, read_debits
from orbital_rebalancer.runs.log_reader import LogReader


class _LoadReplay:
    """Integrates the loads of every fork and bundle over consecutive intervals from time 0."""

    def __init__(self, directory: RunDirectory, world: WorldRecord) -> None:
        names = {field.name for field in fields(EnergyModel)}.intersection(world.__struct_fields__)
        self._energy = EnergyModel(
            **{name: getattr(world, name) for name in names},
            period_s=np.full(len(world.idle_w), np.inf),
            end_s=float(world.sunlight["end_s"].max(initial=1.0)),
        )
        debits = read_debits(directory, Debited, LoadDebited)
        self._debited_satellites: dict[int, list[int]] = {}
        for satellite, key in debits:
            if isinstance(key, tuple):
                self._debited_satellites.setdefault(key[0], []).append(satellite)
        self._has_missing_debits = np.zeros(len(world.idle_w), bool)
        loads = build_load_rows(debits)
        self._later_loads, self._active_loads = loads[loads["start_s"].argsort()], loads[:0]
        self._starts_s = self._later_loads["start_s"].copy()
        self._time_s, self._levels_wh = 0.0, world.initial_wh

    def add_reports(self, reported_by_epoch: Mapping[int, BoolArray]) -> None:
        """Mark the satellites that reported in an epoch for which the history has no debit."""
        for epoch, reported in reported_by_epoch.items():
            is_missing = reported.copy()
            is_missing[self._debited_satellites.get(epoch, [])] = False
            self._has_missing_debits |= is_missing

    def limit_levels(self, levels_wh: FloatArray, logged_wh: FloatArray) -> FloatArray:
        """Return levels_wh, capped at logged_wh for the satellites with missing debits."""
        return np.where(self._has_missing_debits, np.minimum(levels_wh, logged_wh), levels_wh)

    def integrate_until(self, end_s: float) -> Trajectory:
        start_s, end_s = self._time_s, max(end_s, self._time_s)
        first, stop = self._starts_s.searchsorted([start_s, end_s])
        loads = np.concatenate([self._active_loads, self._later_loads[first:stop]])
        trajectory = self._energy.integrate(self._levels_wh, start_s, end_s, loads)
        self._active_loads = loads[loads["end_s"] > end_s]
        self._time_s, self._levels_wh = end_s, trajectory.end_levels_wh
        return trajectory


def compute_min_levels(
    directory: RunDirectory,
    world: WorldRecord,
    end_s: float,
    reported_by_epoch: Mapping[int, BoolArray],
    logged_min_wh: FloatArray,
) -> FloatArray:
    """Return each satellite's lowest level up to end_s, with the loads of every fork and bundle."""
    replay = _LoadReplay(directory, world)
    replay.add_reports(reported_by_epoch)
    return replay.limit_levels(replay.integrate_until(end_s).min_levels_wh, logged_min_wh)


class BatterySeries:
    """Computes the levels of the commits of reader, which must be passed as it yields them."""

    def __init__(self, reader: LogReader, world: WorldRecord) -> None:
        self._reader, self._world, self._logged_end_s = reader, world, 0.0
        self._pending_reports: dict[int, BoolArray] = {}

    @cached_property
    def _replay(self) -> _LoadReplay:
        replay = _LoadReplay(self._reader.directory, self._world)
        replay.integrate_until(self._logged_end_s)
        return replay

    def compute_levels(self, commit: Commit) -> tuple[FloatArray, FloatArray]:
        """Return each satellite's level at commit, and its lowest since the previous commit."""
        self._pending_reports[commit.epoch] = commit.reported.copy()
        if not self._reader.orbit_head_hash:  # After the first lease, the log has only estimates.
            self._logged_end_s = commit.time_s
            return commit.levels_wh, commit.min_levels_wh
        self._replay.add_reports(self._pending_reports)
        self._pending_reports.clear()
        trajectory = self._replay.integrate_until(commit.time_s)
        return (
            self._replay.limit_levels(trajectory.end_levels_wh, commit.levels_wh),
            self._replay.limit_levels(trajectory.min_levels_wh, commit.min_levels_wh),
        )
