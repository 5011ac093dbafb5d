"""The batteries' true levels, from the debits in a run's history."""

from dataclasses import fields
from functools import cached_property

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.energy import EnergyModel, Trajectory
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.runs.fault_history import read_loads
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
        loads = read_loads(directory, Debited, LoadDebited)
        self._later_loads, self._active_loads = loads[loads["start_s"].argsort()], loads[:0]
        self._starts_s = self._later_loads["start_s"].copy()
        self._time_s, self._levels_wh = 0.0, world.initial_wh

    def integrate_until(self, end_s: float) -> Trajectory:
        start_s, end_s = self._time_s, max(end_s, self._time_s)
        first, stop = self._starts_s.searchsorted([start_s, end_s])
        loads = np.concatenate([self._active_loads, self._later_loads[first:stop]])
        trajectory = self._energy.integrate(self._levels_wh, start_s, end_s, loads)
        self._active_loads = loads[loads["end_s"] > end_s]
        self._time_s, self._levels_wh = end_s, trajectory.end_levels_wh
        return trajectory


def compute_min_levels(directory: RunDirectory, world: WorldRecord, end_s: float) -> FloatArray:
    """Return each satellite's lowest level up to end_s, with the loads of every fork and bundle."""
    return _LoadReplay(directory, world).integrate_until(end_s).min_levels_wh


class BatterySeries:
    """Computes the levels of the commits of reader, which must be passed as it yields them."""

    def __init__(self, reader: LogReader, world: WorldRecord) -> None:
        self._reader, self._world, self._logged_end_s = reader, world, 0.0

    @cached_property
    def _replay(self) -> _LoadReplay:
        replay = _LoadReplay(self._reader.directory, self._world)
        replay.integrate_until(self._logged_end_s)
        return replay

    def compute_levels(self, commit: Commit) -> tuple[FloatArray, FloatArray]:
        """Return each satellite's level at commit, and its lowest since the previous commit."""
        if not self._reader.orbit_head_hash:  # After the first lease, the log has only estimates.
            self._logged_end_s = commit.time_s
            return commit.levels_wh, commit.min_levels_wh
        trajectory = self._replay.integrate_until(commit.time_s)
        return trajectory.end_levels_wh, trajectory.min_levels_wh
