"""Verifies that the energy that a run has spent is compatible with new stopping settings."""

import bisect
import math
from collections.abc import Iterable
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.energy import EnergyModel, sum_energy_wh
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import (
    Commit,
    Continuation,
    Delivery,
    Finish,
    Lease,
    Plan,
    decode_log_record,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runs.fault_history import read_loads

TOLERANCE_WH = 1e-7


class Levels(NamedTuple):
    """Per satellite, a battery level after all known debits. inf stands for no knowledge."""

    times_s: FloatArray
    levels_wh: FloatArray


class LoggedEnergy(NamedTuple):
    """What the plans of all forks may have spent."""

    planned_wh: float
    ground_levels: Levels
    """After the last plan before any lease. Later levels in the log are only estimates."""
    last_lease: Lease | None
    is_at_finish: bool
    """Whether the last entry is a Finish or a Continuation. See Continuation.debited_wh."""
    reserved_wh: float
    """What the leases may spend beyond their commits. See Delivery."""


def _apply_loads(
    energy: EnergyModel, levels_wh: FloatArray, start_s: float, loads: RecordArray
) -> Levels:
    end_s = float(loads["end_s"].max(initial=start_s))
    levels_wh = energy.integrate(levels_wh, start_s, end_s, loads).end_levels_wh
    return Levels(np.full(len(levels_wh), end_s), levels_wh)


def _replay_energy(energy: EnergyModel, payloads: Iterable[bytes]) -> LoggedEnergy:
    planned_wh, time_s, levels_wh, lease = 0.0, 0.0, energy.initial_wh, None
    open_loads, is_at_finish, reserved_wh = np.empty(0, LOAD), False, 0.0
    for record in map(decode_log_record, payloads):
        is_at_finish = isinstance(record, Finish | Continuation)
        if isinstance(record, Lease):
            lease = record
        elif isinstance(record, Delivery) and record.reserved_wh is not None:
            reserved_wh = record.reserved_wh
        elif isinstance(record, Plan):
            schedule = record.schedule
            loads = energy.build_loads(schedule.hops, schedule.build_compute_rows())
            planned_wh += sum_energy_wh(loads)
            if lease is None:
                open_loads = np.concatenate((open_loads, loads), dtype=LOAD)
        elif isinstance(record, Commit) and lease is None:
            time_s, levels_wh, open_loads = record.time_s, record.levels_wh, open_loads[:0]
    levels = _apply_loads(energy, levels_wh, time_s, open_loads)
    return LoggedEnergy(planned_wh, levels, lease, is_at_finish, reserved_wh)


def contains_lease(payloads: Iterable[bytes]) -> bool:
    return any(isinstance(record, Lease) for record in map(decode_log_record, payloads))


def find_horizon_dependent_satellites(energy: EnergyModel, horizon_s: float) -> set[int]:
    """Return the satellites whose floor stays above the reserve for a period before horizon_s.

    Any other has kept enough energy for horizon_s, whatever it has spent: its floor does not
    depend on more than the two periods that follow an earlier horizon.
    """
    is_dependent = np.zeros(len(energy.period_s), bool)
    for index in range(math.ceil(horizon_s / energy.period_s.min())):
        start_s, end_s = (np.minimum(k * energy.period_s, energy.end_s) for k in (index, index + 1))
        end_floors_wh = energy.get_floors(end_s)
        carried_wh = end_floors_wh - energy.get_net_income_wh(start_s, end_s)
        is_dependent |= (
            (start_s < horizon_s)
            & (end_floors_wh > energy.reserve_wh + TOLERANCE_WH)
            & (energy.get_floors(start_s) < carried_wh + TOLERANCE_WH)
        )
    return set(np.flatnonzero(is_dependent).tolist())


def _read_gauge_levels(gauges: dict[int, Gauge], satellite_count: int) -> Levels:
    levels = Levels(np.zeros(satellite_count), np.full(satellite_count, np.inf))
    for satellite, gauge in gauges.items():
        levels.times_s[satellite], levels.levels_wh[satellite] = gauge.time_s, gauge.level_wh
    return levels


def _compute_deficits_wh(energy: EnergyModel, bounds: list[Levels], end_s: float) -> FloatArray:
    """Return by how much the idle load takes each satellite below its reserve until end_s."""
    sunlight = energy.sunlight[energy.sunlight["start_s"] < end_s]
    sunlight["end_s"] = np.minimum(sunlight["end_s"], end_s)
    model = replace(energy, sunlight=sunlight, end_s=end_s)
    deficits_wh = [model.get_floors(np.minimum(times_s, end_s)) - wh for times_s, wh in bounds]
    return np.asarray(np.max(deficits_wh, axis=0))


def _require_reserves(
    job: Job,
    directory: RunDirectory,
    logged: LoggedEnergy,
    gauges: dict[int, Gauge],
    previous_horizon_s: float,
) -> None:
    """The satellites have kept the energy for their idle load only for previous_horizon_s."""
    world, horizon_s = job.world, job.scenario.training.horizon_s
    energy, bounds = world.energy, [logged.ground_levels]
    if logged.last_lease is not None:
        loads = read_loads(directory, Debited, LoadDebited)
        bounds.append(_apply_loads(energy, energy.initial_wh, 0.0, loads))
        bounds.append(_read_gauge_levels(gauges, world.satellite_count))
    end_s = min(horizon_s, energy.end_s, world.contacts.end_s)
    deficits_wh = _compute_deficits_wh(energy, bounds, end_s)
    if end_s <= previous_horizon_s or deficits_wh.max() <= TOLERANCE_WH:
        return
    horizons_s = range(int(previous_horizon_s), int(end_s) + 1)
    index = bisect.bisect(
        horizons_s,
        False,
        lo=1,
        key=lambda time_s: bool(_compute_deficits_wh(energy, bounds, time_s).max() > TOLERANCE_WH),
    )
    raise InputError(
        f"training.horizon_s cannot be {horizon_s:g} in this run: after what they have spent, the "
        f"idle load alone takes {np.count_nonzero(deficits_wh > TOLERANCE_WH)} satellites below "
        f"energy.reserve_wh, {world.node_names[deficits_wh.argmax()]} by {deficits_wh.max():.4g} "
        f"Wh. Use at most {max(horizons_s[index - 1], previous_horizon_s):.10g}, or start a new "
        "run with this horizon."
    )


def _require_budget(directory: RunDirectory, logged: LoggedEnergy, budget_wh: float) -> None:
    subject = f"training.energy_budget_wh cannot be lowered to {budget_wh:g}"
    if logged.last_lease is not None and logged.last_lease.holder is not None:
        raise InputError(
            f"{subject}: a satellite holds lease {logged.last_lease.number}, which the ground "
            "granted under the earlier budget. `resume --finish` ends the run."
        )
    spent_wh = logged.planned_wh + sum_energy_wh(read_loads(directory, LoadDebited))
    if budget_wh < spent_wh:
        raise InputError(
            f"{subject}: the run's plans already take {spent_wh:.6g} Wh. `resume --finish` ends "
            "the run."
        )


def require_feasible_limits(
    job: Job,
    directory: RunDirectory,
    host_index: int,
    previous: dict[str, Any],
    gauges: dict[int, Gauge],
    payloads: Iterable[bytes],
) -> None:
    """Raise InputError if the job's horizon or budget, in place of previous, would break P4.

    Host 0 alone decides on the budget: another host may arrive after the job has continued.
    """
    training, logged = job.scenario.training, _replay_energy(job.world.energy, payloads)
    if training.horizon_s > previous["training.horizon_s"]:
        _require_reserves(job, directory, logged, gauges, previous["training.horizon_s"])
    budget_wh, previous_wh = training.energy_budget_wh, previous["training.energy_budget_wh"]
    if (
        host_index == 0
        and budget_wh is not None
        and (previous_wh is None or budget_wh < previous_wh)
    ):
        _require_budget(directory, logged, budget_wh)
        if previous_wh is None and logged.last_lease and not logged.is_at_finish:
            raise InputError(
                "training.energy_budget_wh cannot be added to an unfinished run that satellites "
                "have led without one. Run `resume --finish`, and then repeat this command."
            )
        if logged.reserved_wh and not logged.is_at_finish:  # only a Continuation stops its leader
            raise InputError(
                "training.energy_budget_wh cannot be lowered in an unfinished run whose ended "
                f"leases may still spend {logged.reserved_wh:.6g} Wh. Run `resume --finish`, and "
                "then repeat this command."
            )
