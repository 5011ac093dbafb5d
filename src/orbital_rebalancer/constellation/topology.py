"""Decides which nodes exist and where their orbits and contacts come from."""

import math
import re
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import numpy as np
from sgp4.alpha5 import from_alpha5

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading, is_legacy_reading
from orbital_rebalancer.constellation.contact_table import (
    build_contact_rows,
    classify_nodes,
    detect_contact_format,
    read_contact_list,
)
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.constellation.elements import (
    Sgp4Orbits,
    build_sgp4_orbits,
    find_newest_epoch,
    read_element_sets,
)
from orbital_rebalancer.constellation.formats.contact_list import ContactList
from orbital_rebalancer.constellation.geometry import convert_to_days
from orbital_rebalancer.constellation.links import (
    MAX_ROW_S,
    UPDATE_SIZE_MARGIN,
    LinkSimulator,
    compute_max_row_s,
)
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.constellation.orbits import Orbits, WalkerOrbits, build_walker_orbits
from orbital_rebalancer.constellation.rings import CrossPlaneRule, InPlaneRule, find_plane_neighbors
from orbital_rebalancer.constellation.visibility import GroundRule, InterSatelliteRule, LinkRule
from orbital_rebalancer.records.recipe import FLOAT_BITS
from orbital_rebalancer.scenario.keys import suggest_name
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import find_names

DEFAULT_START_TIME = datetime(2027, 3, 20, tzinfo=UTC)


@dataclass(frozen=True)
class Topology:
    """The nodes of a scenario. It has orbits, contact rows, or both."""

    satellite_names: tuple[str, ...]
    station_names: tuple[str, ...]
    orbits: Orbits | None
    contact_rows: RecordArray | None


def get_start_time(scenario: Scenario) -> datetime:
    """Return the UTC time at mission time 0."""
    settings = scenario.constellation
    if settings.start_time is not None:
        return settings.start_time
    if settings.elements is not None:
        return find_newest_epoch(read_element_sets(Path(settings.elements)))
    if settings.contacts is not None and detect_contact_format(Path(settings.contacts)) == "ion":
        return read_contact_list(Path(settings.contacts), None).origin or DEFAULT_START_TIME
    return DEFAULT_START_TIME


def build_pattern_orbits(scenario: Scenario, start_day: float) -> WalkerOrbits:
    """Return the scenario's Walker pattern."""
    settings = scenario.constellation
    return build_walker_orbits(
        plane_count=settings.planes,
        satellites_per_plane=settings.satellites_per_plane,
        altitude_km=settings.altitude_km,
        inclination_deg=settings.inclination_deg,
        phasing=settings.phasing,
        phase_deg=settings.phase_deg,
        start_day=start_day,
    )


def load_topology(scenario: Scenario, notices: list[str]) -> Topology:
    """Read the scenario's orbits and contact table. A table decides which satellites exist."""
    settings = scenario.constellation
    start_time = settings.start_time
    orbits: Orbits | None
    if settings.elements is not None:
        element_sets = read_element_sets(Path(settings.elements), notices)
        start_time = start_time or find_newest_epoch(element_sets)
        orbits = build_sgp4_orbits(Path(settings.elements), element_sets, start_time, notices)
    else:
        orbits = build_pattern_orbits(scenario, convert_to_days(start_time or DEFAULT_START_TIME))
    if settings.contacts is None:
        if scenario.ground.nodes:
            raise InputError("ground.nodes is set, but constellation.contacts is not.")
        return Topology(orbits.names, _name_stations(scenario), orbits, None)

    contacts = read_contact_list(Path(settings.contacts), start_time, scenario.ground.nodes)
    nodes = classify_nodes(contacts, scenario.ground.nodes, orbits.names, notices)
    indices = _match_orbits(contacts, nodes.satellites, orbits)
    ignores_pattern = settings.sunlight is not None and is_format_8_reading()
    if settings.elements is None and (ignores_pattern or np.any(indices < 0)):
        orbits = None
        if not ignores_pattern and np.any(indices >= 0):
            notices += format_notice(
                f"{contacts.path}: no orbit is used, as some ids are not in the Walker pattern",
                [nodes.satellites[index] for index in np.flatnonzero(indices < 0)],
            )
    else:
        unused = np.setdiff1d(np.arange(len(orbits.names)), indices)
        notices += format_notice(
            f"{contacts.path}: skipped satellites that have an orbit but are not in this file",
            [orbits.names[index] for index in unused],
        )
        nodes = replace(nodes, satellites=[nodes.satellites[index] for index in indices.argsort()])
        orbits = orbits.select(np.sort(indices))
    rows = build_contact_rows(contacts, nodes, notices)
    if len(rows) and (first_s := rows["start_s"].min()) >= scenario.training.horizon_s:
        notices.append(
            f"{contacts.path}: no contact starts before training.horizon_s = "
            f"{scenario.training.horizon_s:g}; the first starts at {first_s:,.0f} s. Numeric times "
            "are seconds since the start of the mission, not Unix times."
        )
    return Topology(tuple(nodes.satellites), tuple(nodes.stations), orbits, rows)


def _normalize_number(name: str) -> str:
    """Return a catalogue number without padding or Alpha-5, and "" for any other name."""
    name = name.strip().upper()
    if re.fullmatch(r"[A-HJ-NP-Z][0-9]{4}", name):
        return str(from_alpha5(name))
    return name.lstrip("0") if name.isdecimal() else ""


def _match_orbits(contacts: ContactList, names: list[str], orbits: Orbits) -> IntArray:
    """Return each name's index in orbits, or -1. With elements, every name must match."""
    indices = find_names(names, orbits.names)
    if not isinstance(orbits, Sgp4Orbits):
        return indices
    numbers = [str(elements.norad_cat_id) for elements in orbits.element_sets]
    indices = np.where(indices >= 0, indices, find_names(names, numbers, _normalize_number))
    seen = set()
    for name, index in zip(names, indices.tolist(), strict=True):
        if index < 0 or index in seen:
            pairs = zip(contacts.sources, contacts.targets, strict=True)
            location = contacts.describe_contact([name in pair for pair in pairs].index(True))
            cause = "also appears under another id."
            if index < 0:
                cause = f"is not in constellation.elements.{suggest_name(name, orbits.names)}"
            raise InputError(f"{contacts.path}, {location}: satellite {name!r} {cause}")
        seen.add(index)
    return indices


def _name_stations(scenario: Scenario) -> tuple[str, ...]:
    return tuple(f"gs{index}" for index in range(len(scenario.ground.stations)))


def get_station_coordinates(scenario: Scenario, topology: Topology) -> FloatArray:
    """Return [station, (latitude_deg, longitude_deg)], with NaN where the location is unknown."""
    coordinates_deg = np.array([*scenario.ground.stations, (math.nan, math.nan)], np.float64)
    indices = find_names(topology.station_names, _name_stations(scenario))
    return coordinates_deg[np.where(topology.orbits is None, -1, indices)]


def build_contact_plan(scenario: Scenario, topology: Topology, end_s: float) -> ContactPlan:
    """Return the table's contacts, or else those computed from the orbits, up to end_s."""
    if topology.contact_rows is not None:
        return ContactPlan(topology.contact_rows, end_s=end_s)
    assert topology.orbits is not None
    ground = scenario.ground
    node_counts = len(topology.satellite_names), len(topology.station_names)
    rules = (
        *_build_inter_satellite_rules(scenario, topology.orbits, node_counts),
        GroundRule(
            terminal_counts=np.repeat([len(ground.stations), ground.terminal_count], node_counts),
            min_elevation_deg=ground.min_elevation_deg,
            rate_bps=ground.rate_bps,
        ),
    )
    coordinates_deg = get_station_coordinates(scenario, topology)
    uplink_rate_bps = ground.uplink_rate_bps or ground.rate_bps
    links, hop_bytes = scenario.links, scenario.training.model_bytes
    if (update_bits := scenario.training.update_bits) != "auto":
        hop_bytes *= max(1.0, UPDATE_SIZE_MARGIN * update_bits / FLOAT_BITS)
    link_row_s = ground_row_s = MAX_ROW_S
    if not is_legacy_reading():
        ground_row_s = compute_max_row_s(hop_bytes, ground.rate_bps)
        if links.min_rate_bps == links.max_rate_bps:
            link_row_s = compute_max_row_s(hop_bytes, links.max_rate_bps)
    max_rows_s = [link_row_s] * (len(rules) - 1) + [ground_row_s]
    simulator = LinkSimulator(topology.orbits, coordinates_deg, rules, uplink_rate_bps, max_rows_s)
    return ContactPlan(source=simulator, end_s=end_s)


def _build_inter_satellite_rules(
    scenario: Scenario, orbits: Orbits, node_counts: tuple[int, int]
) -> list[LinkRule]:
    links = scenario.links
    limits: dict[str, Any] = {
        "setup_s": links.setup_s,
        "max_contact_s": links.max_contact_s or math.inf,
        "max_range_km": links.max_range_km,
        "min_rate_bps": links.min_rate_bps,
        "max_rate_bps": links.max_rate_bps,
    }
    is_satellite = np.repeat([1, 0], node_counts)
    if links.pattern == "nearest":
        return [InterSatelliteRule(**limits, terminal_counts=links.terminal_count * is_satellite)]
    return [
        InPlaneRule(
            **limits, terminal_counts=2 * is_satellite, neighbor_pairs=find_plane_neighbors(orbits)
        ),
        CrossPlaneRule(
            **limits,
            terminal_counts=is_satellite,
            plane_indices=orbits.plane_indices,
            share=links.cross_plane_share,
            rng=np.random.default_rng([scenario.seed, *b"rings"]),
        ),
    ]
