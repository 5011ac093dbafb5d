"""Builds the simulated world of a scenario: nodes, contact plan and energy model."""

import math
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import ArrayLike

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.constellation.eclipses import compute_sunlight
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.geometry import DAY_S, compute_subpoints
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.constellation.orbits import Orbits
from orbital_rebalancer.constellation.satellite_tables import load_parameters, read_sunlight
from orbital_rebalancer.constellation.topology import (
    Topology,
    build_contact_plan,
    get_station_coordinates,
    load_topology,
)
from orbital_rebalancer.records.arrays import LOAD, SUNLIGHT
from orbital_rebalancer.scenario.schema import Scenario

MAX_SATELLITE_SECONDS = 2e10
"""Limit on satellite count x simulated time, where eclipses are computed."""
MAX_POWER_W = 1e6


@dataclass(frozen=True, eq=False)
class ConstellationTables:
    """What the constellation's input files say. A run stores it, and builds its world from it."""

    topology: Topology
    """Without the satellites that SGP4 could not propagate when the files were read."""
    sunlight: RecordArray | None
    """The SUNLIGHT rows of constellation.sunlight."""
    parameters: dict[str, FloatArray]
    """The result of load_parameters."""
    max_period_s: float
    """Including the omitted satellites."""


@dataclass(frozen=True, kw_only=True, eq=False)
class World:
    """Everything about the constellation that does not depend on what the satellites do."""

    node_names: tuple[str, ...]
    """Satellites, then ground stations."""
    satellite_count: int
    contacts: ContactPlan
    uplink_rate_bps: float
    """The rate of every uplink, if contacts.is_computed."""
    energy: EnergyModel
    tiles_per_s: FloatArray
    storage_bytes: FloatArray
    plane_indices: IntArray
    station_coordinates_deg: FloatArray
    """[station, (latitude, longitude)]. NaN where a contact table names an unlocated station."""
    orbits: Orbits | None
    tables: ConstellationTables
    notices: tuple[str, ...]
    """What was skipped or assumed, for the user."""

    @property
    def median_tiles_per_s(self) -> float:
        return float(np.median(self.tiles_per_s))

    def get_subpoints(self, times_s: ArrayLike) -> tuple[FloatArray, FloatArray] | None:
        """Return latitudes and longitudes in degrees as [satellite, time]; None without orbits."""
        if self.orbits is None:
            return None
        times_s = np.atleast_1d(np.asarray(times_s, np.float64))
        days = self.orbits.start_day + times_s / DAY_S
        return compute_subpoints(self.orbits.compute_tracks(times_s), days)


def build_world(scenario: Scenario) -> World:
    """Return the scenario's world. Raise InputError if its inputs are unusable."""
    settings = scenario.constellation
    notices: list[str] = []
    topology = load_topology(scenario, notices)
    max_period_s, sunlight = float(_get_periods(scenario, topology).max()), None
    if topology.orbits is not None:
        end_s = _get_end_s(scenario, max_period_s)
        topology, sunlight = _propagate_orbits(scenario, topology, end_s, notices)
    elif settings.sunlight is None:
        notices.append(
            f"{settings.contacts}: the satellites have no orbits and constellation.sunlight is "
            "not set, so they are always sunlit."
        )
    names, path = topology.satellite_names, settings.sunlight
    table = None if path is None else read_sunlight(path, names, notices)
    tables = ConstellationTables(topology, table, load_parameters(scenario, names), max_period_s)
    return _assemble_world(scenario, tables, sunlight, notices)


def rebuild_world(scenario: Scenario, tables: ConstellationTables) -> World:
    """Return the world of a started run, whose horizon may have changed. No file is read."""
    orbits, sunlight = tables.topology.orbits, None
    if orbits is not None:
        sunlight, is_valid = _compute_sunlight(orbits, _get_end_s(scenario, tables.max_period_s))
        if names := [orbits.names[index] for index in np.flatnonzero(~is_valid)]:
            subject = (
                f"a run keeps its satellites, so choose an earlier training.horizon_s than "
                f"{scenario.training.horizon_s:g}. SGP4 cannot propagate these to that time plus "
                "two periods"
            )
            raise InputError(*format_notice(f"{scenario.constellation.elements}: {subject}", names))
    return _assemble_world(scenario, tables, sunlight, [])


def _get_end_s(scenario: Scenario, max_period_s: float) -> float:
    return scenario.training.horizon_s + 2 * max_period_s


def _assemble_world(
    scenario: Scenario,
    tables: ConstellationTables,
    sunlight: RecordArray | None,
    notices: list[str],
) -> World:
    """sunlight has the SUNLIGHT rows that follow from the orbits, if there are any."""
    topology, names = tables.topology, tables.topology.satellite_names
    end_s, table_end_s = _get_end_s(scenario, tables.max_period_s), math.inf
    if tables.sunlight is not None:
        table_end_s = float(tables.sunlight["end_s"].max())
        end_s = min(end_s, table_end_s)
        sunlight = tables.sunlight[tables.sunlight["start_s"] < end_s]
        sunlight["end_s"] = np.minimum(sunlight["end_s"], end_s)
    elif sunlight is None:
        sunlight = np.array([(index, 0, end_s) for index in range(len(names))], SUNLIGHT)
    parameters = dict(tables.parameters)
    tiles_per_s, storage_bytes = parameters.pop("tiles_per_s"), parameters.pop("storage_bytes")
    energy = _build_energy_model(parameters, _get_periods(scenario, topology), sunlight, end_s)
    with ThreadPoolExecutor(1) as executor:  # Both steps take about 1 s for 10,000 satellites.
        contacts = executor.submit(
            copy_context().run, build_contact_plan, scenario, topology, table_end_s
        )
        last_s = table_end_s if topology.contact_rows is None else contacts.result().end_s
        _check_idle_load(energy, names, min(scenario.training.horizon_s, last_s), notices)
    return World(
        node_names=names + topology.station_names,
        satellite_count=len(names),
        contacts=contacts.result(),
        uplink_rate_bps=scenario.ground.uplink_rate_bps or scenario.ground.rate_bps,
        energy=energy,
        tiles_per_s=tiles_per_s,
        storage_bytes=storage_bytes,
        plane_indices=topology.orbits.plane_indices if topology.orbits else np.arange(len(names)),
        station_coordinates_deg=get_station_coordinates(scenario, topology),
        orbits=topology.orbits,
        tables=tables,
        notices=tuple(notices),
    )


def _get_periods(scenario: Scenario, topology: Topology) -> FloatArray:
    if scenario.constellation.period_s is not None:
        return np.full(len(topology.satellite_names), float(scenario.constellation.period_s))
    if topology.orbits is None:
        raise InputError(
            f"constellation.period_s is required: the satellites of "
            f"{scenario.constellation.contacts} have no orbits."
        )
    return topology.orbits.period_s


def _compute_sunlight(orbits: Orbits, end_s: float) -> tuple[RecordArray, BoolArray]:
    if len(orbits.names) * end_s > MAX_SATELLITE_SECONDS:
        raise InputError(
            f"{len(orbits.names)} satellites x {end_s:g} s (training.horizon_s plus two periods) "
            f"is above the limit of {MAX_SATELLITE_SECONDS:g}."
        )
    return compute_sunlight(orbits, end_s)


def _propagate_orbits(
    scenario: Scenario, topology: Topology, end_s: float, notices: list[str]
) -> tuple[Topology, RecordArray]:
    """Return the topology without the satellites that do not propagate, and its SUNLIGHT rows."""
    orbits = topology.orbits
    assert orbits is not None
    sunlight, is_valid = _compute_sunlight(orbits, end_s)
    if is_valid.all():
        return topology, sunlight
    subject = (
        f"satellites that SGP4 cannot propagate from constellation.start_time to {end_s:.0f} s"
    )
    failed = [orbits.names[index] for index in np.flatnonzero(~is_valid)]
    if topology.contact_rows is not None or not is_valid.any():
        raise InputError(*format_notice(f"{scenario.constellation.elements}: {subject}", failed))
    notices += format_notice(f"{scenario.constellation.elements}: skipped {subject}", failed)
    sunlight["satellite"] = (is_valid.cumsum() - 1)[sunlight["satellite"]]
    orbits = orbits.select(np.flatnonzero(is_valid))
    return replace(topology, satellite_names=orbits.names, orbits=orbits), sunlight


def _build_energy_model(
    parameters: dict[str, FloatArray], period_s: FloatArray, sunlight: RecordArray, end_s: float
) -> EnergyModel:
    income_w = parameters.pop("allowance_wh_per_orbit") * HOUR_S / period_s
    powers_w = {key: values for key, values in parameters.items() if key.endswith("_w")}
    for key, values in (powers_w | {"allowance_wh_per_orbit": income_w}).items():
        if values.max() > MAX_POWER_W:
            raise InputError(
                f"energy.{key} gives {values.max():g} W, above the limit of {MAX_POWER_W:g} W."
            )
    eclipse_income_w = income_w * parameters.pop("eclipse_factor")
    return EnergyModel(
        **parameters,
        sunlit_income_w=income_w,
        eclipse_income_w=eclipse_income_w,
        period_s=period_s,
        sunlight=sunlight,
        end_s=end_s,
        income_factors=None,
    )


def _check_idle_load(
    energy: EnergyModel, names: tuple[str, ...], end_s: float, notices: list[str]
) -> None:
    trajectory = energy.integrate(energy.initial_wh, 0, end_s, np.empty(0, LOAD))
    deficits_wh = energy.reserve_wh - trajectory.min_levels_wh
    worst = int(deficits_wh.argmax())
    if deficits_wh[worst] > 0:
        raise InputError(
            f"the idle load alone takes {np.count_nonzero(deficits_wh > 0)} satellites below "
            f"energy.reserve_wh within {end_s:g} s: {names[worst]}, with a period of "
            f"{energy.period_s[worst]:.0f} s, falls to "
            f"{trajectory.min_levels_wh[worst]:.4g} Wh. Raise energy.initial_wh or "
            "energy.allowance_wh_per_orbit, or lower energy.idle_w."
        )
    notices += format_notice(
        "Satellites that must save all their energy for the idle load after training.horizon_s",
        [names[index] for index in np.flatnonzero(trajectory.margins_wh < 0)],
    )
