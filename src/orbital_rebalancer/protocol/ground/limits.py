"""Validates new stopping limits against the energy that a run has spent (P4). It does no I/O."""

import bisect
import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.protocol.ground.energy_meter import compute_charged_wh
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.log import Commit, Lease, Plan, decode_log_record
from orbital_rebalancer.records.store import Gauge

TOLERANCE_WH = 1e-7


class Levels(NamedTuple):
    """Per satellite, a battery level after all known debits. inf stands for no knowledge."""

    times_s: FloatArray
    levels_wh: FloatArray


def _apply_loads(
    energy: EnergyModel, levels_wh: FloatArray, start_s: float, loads: RecordArray
) -> Levels:
    end_s = float(loads["end_s"].max(initial=start_s))
    levels_wh = energy.integrate(levels_wh, start_s, end_s, loads).end_levels_wh
    return Levels(np.full(len(levels_wh), end_s), levels_wh)


def _replay_ground_levels(energy: EnergyModel, payloads: Iterable[bytes]) -> tuple[Levels, bool]:
    """Return the levels after the last plan before any lease, and whether a lease follows.

    Later levels in the log are only estimates.
    """
    time_s, levels_wh, open_loads, has_lease = 0.0, energy.initial_wh, np.empty(0, LOAD), False
    for record in map(decode_log_record, payloads):
        if has_lease := isinstance(record, Lease):
            break
        if isinstance(record, Plan):
            schedule = record.schedule
            loads = energy.build_loads(schedule.hops, schedule.build_compute_rows())
            open_loads = np.concatenate((open_loads, loads), dtype=LOAD)
        elif isinstance(record, Commit):
            time_s, levels_wh, open_loads = record.time_s, record.levels_wh, open_loads[:0]
    return _apply_loads(energy, levels_wh, time_s, open_loads), has_lease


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


def _read_gauge_levels(gauges: Mapping[int, Gauge], satellite_count: int) -> Levels:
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
    world: World, bounds: list[Levels], horizon_s: float, previous_horizon_s: float
) -> None:
    """The satellites have kept the energy for their idle load only for previous_horizon_s."""
    energy = world.energy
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


def find_required_gauges(
    world: World, limits: StoppingLimits, previous: StoppingLimits, payloads: Iterable[bytes]
) -> set[int]:
    """Return the satellites whose gauges validate_limits needs, unless it gets all their debits.

    The gauges must be read while their satellites are stopped. world is the one for limits.
    """
    if limits.horizon_s <= previous.horizon_s:
        return set()
    satellites = find_horizon_dependent_satellites(world.energy, limits.horizon_s)
    records = map(decode_log_record, payloads if satellites else ())
    return satellites if any(isinstance(record, Lease) for record in records) else set()


def validate_limits(
    world: World,
    limits: StoppingLimits,
    previous: StoppingLimits,
    read_payloads: Callable[[], Iterable[bytes]],
    gauges: Mapping[int, Gauge],
    read_debits: Callable[[], RecordArray] = lambda: np.empty(0, LOAD),
) -> None:
    """Raise InputError if limits, in place of previous, would break P4 or the budget.

    world is the one for limits. read_debits returns LOAD rows that satellites are known to have
    debited. Neither they nor gauges need to be complete.
    """
    energy = world.energy
    if limits.horizon_s > previous.horizon_s:
        ground_levels, has_lease = _replay_ground_levels(energy, read_payloads())
        bounds = [ground_levels]
        if has_lease:
            bounds.append(_apply_loads(energy, energy.initial_wh, 0.0, read_debits()))
            bounds.append(_read_gauge_levels(gauges, world.satellite_count))
        _require_reserves(world, bounds, limits.horizon_s, previous.horizon_s)
    budget_wh, previous_wh = limits.energy_budget_wh, previous.energy_budget_wh
    if budget_wh is None or (previous_wh is not None and budget_wh >= previous_wh):
        return
    if budget_wh < (charged_wh := compute_charged_wh(energy, read_payloads())):
        raise InputError(
            f"training.energy_budget_wh cannot be lowered to {budget_wh:g}: the run's log already "
            f"charges {charged_wh:.6g} Wh. `resume --finish` ends the run."
        )
