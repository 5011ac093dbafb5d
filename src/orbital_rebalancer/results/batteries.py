"""The batteries' levels, from the loads that a run's log has charged on every fork.

A satellite is charged each plan, less what the log knows that it did not debit. Until the run has
finished, or if its history is lost, the level of a satellite that was silent is a lower bound.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import fields
from functools import cached_property, reduce

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.base.spool import Spool, SpooledTable
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.true_battery import TrueBattery
from orbital_rebalancer.constellation.true_rates import TrueRates
from orbital_rebalancer.records.arrays import LOAD, HopKind
from orbital_rebalancer.records.facts import ScheduledFault
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.results.log_guard import read_stored_payloads
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.logged_facts import LoggedFacts
from orbital_rebalancer.scenario.faults import Fault

SLICE_LOAD_COUNT = 2**19
"""A longer interval is integrated in slices of about this many loads."""


def build_energy_model(world: WorldRecord) -> EnergyModel:
    names = {field.name for field in fields(EnergyModel)}.intersection(world.__struct_fields__)
    return EnergyModel(
        **{name: getattr(world, name) for name in names},
        period_s=np.full(len(world.idle_w), np.inf),
        end_s=float(world.sunlight["end_s"].max(initial=1.0)),
    )


def _group_loads(energy: EnergyModel, schedule: Schedule) -> list[RecordArray]:
    """Return a plan's LOAD rows, indexed by the last Admission that still includes them."""
    hops, training, is_tiles = (
        schedule.hops,
        schedule.training,
        schedule.hops["kind"] == HopKind.TILES,
    )
    return [
        energy.build_loads(hops[is_tiles], training[:0]),
        energy.build_loads(hops[:0], training),
        energy.build_loads(hops[~is_tiles], schedule.build_step_rows()),
    ]


def _list_shortfalls(energy: EnergyModel, logged: list[ScheduledFault]) -> RecordArray:
    """Return the income that the low_income faults withhold, as LOAD rows."""
    faults = [
        Fault(fault.time_s, fault.kind, fault.targets, False, fault.duration_s, (), fault.factor)
        for fault in logged
    ]
    rates, rows = TrueRates(faults, len(energy.idle_w)), []
    for satellite in sorted({target for fault in faults for target in fault.targets}):
        battery = energy.select(satellite, rates.get_income(satellite)).battery
        assert isinstance(battery, TrueBattery)
        rows += [(satellite, *load) for load in battery.list_true_shortfalls(0.0, math.inf)]
    return np.array(rows, LOAD)


def _read_charged_loads(directory: RunDirectory, energy: EnergyModel) -> Iterator[RecordArray]:
    """Yield the LOAD rows of all plans, bundles and standbys, and of the missing income."""
    facts, groups = LoggedFacts(directory), dict[tuple[int, int], list[RecordArray]]()
    spool, refused = Spool(), defaultdict(list)
    for record in map(decode_log_record, read_stored_payloads(directory)):
        facts.add_record(record)
        if isinstance(record, Plan):
            groups[record.epoch, record.attempt] = list(
                map(spool.store_array, _group_loads(energy, record.schedule))
            )
    facts.add_older_history()
    for epoch, attempt, satellite, admission in facts.refusals:
        for index in range(admission):
            refused[epoch, attempt, index].append(satellite)
    for key, group in groups.items():
        for index, loads in enumerate(group):
            satellites = refused.get((*key, index))
            yield loads[~np.isin(loads["satellite"], satellites)] if satellites else loads
            spool.count_read(loads.nbytes)
    yield facts.list_bundle_loads()
    yield _list_shortfalls(energy, facts.list_income_faults())


class LevelReplay:
    """Integrates the charged loads over consecutive intervals from time 0."""

    def __init__(self, directory: RunDirectory, world: WorldRecord) -> None:
        self._energy, self._reserve_wh = build_energy_model(world), world.reserve_wh
        self._loads, self._active_loads = SpooledTable(Spool(), LOAD), np.empty(0, LOAD)
        """The table's key is the second in which a load starts."""
        self._slice_ends_s: list[float] = []
        for loads in filter(len, _read_charged_loads(directory, self._energy)):
            self._loads.append_rows(loads, np.floor(loads["start_s"]).astype(np.int64))
            if self._loads.row_count > SLICE_LOAD_COUNT * (len(self._slice_ends_s) + 1):
                self._slice_ends_s.append(float(loads["start_s"].min()))
        self._loads.flush_rows()
        self._slice_ends_s.sort()
        self._time_s, self._levels_wh = 0.0, world.initial_wh

    def integrate_until(self, end_s: float) -> tuple[FloatArray, FloatArray]:
        """Return each satellite's level at end_s, and its lowest since the previous call.

        Neither is below the reserve, where a satellite refuses even the plans that it is charged.
        """
        end_s, ends_s = max(end_s, self._time_s), self._slice_ends_s
        ends_s = ends_s[bisect_right(ends_s, self._time_s) : bisect_left(ends_s, end_s)]
        min_levels_wh = reduce(np.minimum, map(self._integrate_slice, [*ends_s, end_s]))
        self._levels_wh = np.maximum(self._levels_wh, self._reserve_wh)
        return self._levels_wh, np.maximum(min_levels_wh, self._reserve_wh)

    def _integrate_slice(self, end_s: float) -> FloatArray:
        start_s = self._time_s
        loads = self._loads.select_rows(range(math.floor(start_s), math.floor(end_s) + 1))
        loads = loads[(start_s <= loads["start_s"]) & (loads["start_s"] < end_s)]
        loads = np.concatenate([self._active_loads, loads])
        trajectory = self._energy.integrate(self._levels_wh, start_s, end_s, loads)
        self._active_loads = loads[loads["end_s"] > end_s]
        self._time_s, self._levels_wh = end_s, trajectory.end_levels_wh
        return trajectory.min_levels_wh


class BatterySeries:
    """Computes the levels of the commits of reader, which must be passed as it yields them."""

    def __init__(self, reader: LogReader, world: WorldRecord) -> None:
        self._reader, self._world, self._logged_end_s = reader, world, 0.0

    @cached_property
    def _replay(self) -> LevelReplay:
        replay = LevelReplay(self._reader.directory, self._world)
        replay.integrate_until(self._logged_end_s)
        return replay

    def compute_levels(self, commit: Commit) -> tuple[FloatArray, FloatArray]:
        """Return each satellite's level at commit, and its lowest since the previous commit."""
        if self._reader.has_exact_levels:
            self._logged_end_s = commit.time_s
            return commit.levels_wh, commit.min_levels_wh
        return self._replay.integrate_until(commit.time_s)
