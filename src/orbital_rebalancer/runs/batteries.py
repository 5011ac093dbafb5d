"""The batteries' true levels, from the debits in a run's history.

A host of an unfinished run lacks debits of the other hosts. For a satellite with missing debits,
the replay is only an upper bound, so the log's estimate is used where it is lower. That estimate
is raised to the level that remains if the satellite executed every plan without a recorded debit.
"""

from collections.abc import Mapping
from dataclasses import fields
from functools import cached_property

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, RecordArray
from orbital_rebalancer.checker.replicated_debits import (
    build_unrecorded_loads,
    read_replicated_debits,
)
from orbital_rebalancer.constellation.energy import EnergyModel, Trajectory
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.runs.fault_history import build_load_rows, read_debits, read_loads
from orbital_rebalancer.runs.log_guard import read_stored_payloads
from orbital_rebalancer.runs.log_reader import LogReader


class _LoadReplay:
    """Integrates LOAD rows over consecutive intervals from time 0."""

    def __init__(self, world: WorldRecord, loads: RecordArray) -> None:
        names = {field.name for field in fields(EnergyModel)}.intersection(world.__struct_fields__)
        self._energy = EnergyModel(
            **{name: getattr(world, name) for name in names},
            period_s=np.full(len(world.idle_w), np.inf),
            end_s=float(world.sunlight["end_s"].max(initial=1.0)),
        )
        self._later_loads, self._active_loads = loads[loads["start_s"].argsort()], loads[:0]
        self._starts_s = self._later_loads["start_s"].copy()
        self.time_s, self._levels_wh = 0.0, world.initial_wh

    def integrate_until(self, end_s: float) -> Trajectory:
        start_s, end_s = self.time_s, max(end_s, self.time_s)
        first, stop = self._starts_s.searchsorted([start_s, end_s])
        loads = np.concatenate([self._active_loads, self._later_loads[first:stop]])
        trajectory = self._energy.integrate(self._levels_wh, start_s, end_s, loads)
        self._active_loads = loads[loads["end_s"] > end_s]
        self.time_s, self._levels_wh = end_s, trajectory.end_levels_wh
        return trajectory


class _LevelEstimator:
    """Replays the loads of every fork and bundle, and allows for missing debits."""

    def __init__(self, directory: RunDirectory, world: WorldRecord, start_s: float = 0.0) -> None:
        self._directory, self._world = directory, world
        debits = read_debits(directory, Debited, LoadDebited)
        self._debit_keys: dict[int, list[tuple[int, int]]] = {}
        """By epoch, the (satellite, attempt) of each recorded debit."""
        for satellite, key in debits:
            if isinstance(key, tuple):
                self._debit_keys.setdefault(key[0], []).append((satellite, key[1]))
        self._has_missing_debits = np.zeros(len(world.idle_w), bool)
        self._recorded_replay = _LoadReplay(world, build_load_rows(debits))
        self._recorded_replay.integrate_until(start_s)

    def add_reports(self, reported_by_epoch: Mapping[int, BoolArray]) -> None:
        """Mark the satellites that reported in an epoch for which the history has no debit."""
        for epoch, reported in reported_by_epoch.items():
            is_missing = reported.copy()
            is_missing[[satellite for satellite, _ in self._debit_keys.get(epoch, [])]] = False
            self._has_missing_debits |= is_missing

    @cached_property
    def _lower_bound_replay(self) -> _LoadReplay | None:
        """None without replicated debits, because the loads of bundles are then unknown."""
        if not read_replicated_debits(self._directory):
            return None
        planned = {}
        for plan in map(decode_log_record, read_stored_payloads(self._directory)):
            if isinstance(plan, Plan):
                keys = self._debit_keys.get(plan.epoch, [])
                recorded = (satellite for satellite, attempt in keys if attempt == plan.attempt)
                loads = build_unrecorded_loads(self._world, plan.schedule, recorded)
                planned[plan.epoch, plan.attempt] = loads
        loads = read_loads(self._directory, Debited, LoadDebited)
        return _LoadReplay(self._world, np.concatenate([loads, *planned.values()]))

    def estimate_levels(
        self, end_s: float, logged_wh: FloatArray, logged_min_wh: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return each satellite's level at end_s, and its lowest since the previous call."""
        caps_wh = np.array([logged_wh, logged_min_wh])
        if self._has_missing_debits.any() and (replay := self._lower_bound_replay):
            replay.integrate_until(self._recorded_replay.time_s)
            lower = replay.integrate_until(end_s)
            caps_wh = np.maximum(caps_wh, [lower.end_levels_wh, lower.min_levels_wh])
        caps_wh[:, ~self._has_missing_debits] = np.inf
        upper = self._recorded_replay.integrate_until(end_s)
        levels_wh, min_levels_wh = np.minimum(caps_wh, [upper.end_levels_wh, upper.min_levels_wh])
        return levels_wh, min_levels_wh


def compute_min_levels(
    directory: RunDirectory,
    world: WorldRecord,
    end_s: float,
    reported_by_epoch: Mapping[int, BoolArray],
    logged_min_wh: FloatArray,
) -> FloatArray:
    """Return each satellite's lowest level up to end_s, with the loads of every fork and bundle."""
    estimator = _LevelEstimator(directory, world)
    estimator.add_reports(reported_by_epoch)
    return estimator.estimate_levels(end_s, logged_min_wh, logged_min_wh)[1]


class BatterySeries:
    """Computes the levels of the commits of reader, which must be passed as it yields them."""

    def __init__(self, reader: LogReader, world: WorldRecord) -> None:
        self._reader, self._world, self._logged_end_s = reader, world, 0.0
        self._pending_reports: dict[int, BoolArray] = {}

    @cached_property
    def _replay(self) -> _LevelEstimator:
        return _LevelEstimator(self._reader.directory, self._world, self._logged_end_s)

    def compute_levels(self, commit: Commit) -> tuple[FloatArray, FloatArray]:
        """Return each satellite's level at commit, and its lowest since the previous commit."""
        self._pending_reports[commit.epoch] = commit.reported.copy()
        if self._reader.has_exact_levels:
            self._logged_end_s = commit.time_s
            return commit.levels_wh, commit.min_levels_wh
        self._replay.add_reports(self._pending_reports)
        self._pending_reports.clear()
        return self._replay.estimate_levels(commit.time_s, commit.levels_wh, commit.min_levels_wh)
