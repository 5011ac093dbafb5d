"""Orbits from TLE and OMM files, propagated with SGP4."""

import math
import re
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from functools import cached_property, partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from sgp4.api import WGS72, Satrec, SatrecArray

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.formats.element_set import ElementSet
from orbital_rebalancer.constellation.formats.omm import (
    read_omm_csv,
    read_omm_json,
    read_omm_kvn,
    read_omm_xml,
)
from orbital_rebalancer.constellation.formats.tle import read_tle
from orbital_rebalancer.constellation.geometry import (
    DAY_S,
    GRAVITATIONAL_PARAMETER_KM3_S2,
    J2000_JULIAN_DATE,
    compute_dot_products,
    convert_to_days,
)
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.scenario.schema import MAX_SATELLITE_COUNT
from orbital_rebalancer.scenario.tables import fold_name, read_text
from orbital_rebalancer.scenario.workbook import WORKBOOK_SUFFIXES

PLANE_TOLERANCE_DEG = 2.5
STALE_AGE_DAYS = 30
_SGP4_EPOCH_JULIAN_DATE = 2433281.5  # 1949-12-31T00:00
_Reader = Callable[[Path], list[ElementSet]]


@dataclass(frozen=True, eq=False)
class Sgp4Orbits:
    """Positions are NaN where SGP4 reports an error or diverges."""

    names: tuple[str, ...]
    start_day: float
    element_sets: tuple[ElementSet, ...]

    def __getstate__(self) -> dict[str, Any]:
        return {key: value for key, value in vars(self).items() if key != "_records"}

    @cached_property
    def _records(self) -> list[Satrec]:
        return [_initialize_record(elements) for elements in self.element_sets]

    @cached_property
    def period_s(self) -> FloatArray:
        return np.array([DAY_S / elements.mean_motion for elements in self.element_sets])

    @cached_property
    def plane_indices(self) -> IntArray:
        """Each unassigned satellite in turn starts a plane, joined by those with a near normal."""
        tracks_km = self.compute_tracks(np.array([0.0, 60.0]))
        normals = np.cross(tracks_km[:, 0], tracks_km[:, 1])
        normals /= np.sqrt(compute_dot_products(normals, normals))[:, None]
        indices = np.zeros(len(normals), np.int64)
        unassigned = np.arange(len(normals))
        while len(unassigned):
            cosines = compute_dot_products(normals[unassigned], normals[unassigned[0]])
            unassigned = unassigned[cosines < np.cos(np.radians(PLANE_TOLERANCE_DEG))]
            indices[unassigned] += 1
        return indices

    def compute_tracks(self, times_s: FloatArray) -> FloatArray:
        errors, tracks_km, _ = SatrecArray(self._records).sgp4(*self._convert_times(times_s))
        # Long after a decay, the drag polynomial grows again and SGP4 reports no error.
        axes_km = np.cbrt(GRAVITATIONAL_PARAMETER_KM3_S2 * (self.period_s / (2 * np.pi)) ** 2)
        has_diverged = compute_dot_products(tracks_km, tracks_km) > (2 * axes_km[:, None]) ** 2
        tracks_km[(errors != 0) | has_diverged] = np.nan
        return np.asarray(tracks_km)

    def compute_positions(self, satellites: IntArray, times_s: FloatArray) -> FloatArray:
        whole_days, fractions = self._convert_times(times_s)
        positions_km = np.empty((len(times_s), 3))
        bounds = satellites.searchsorted(np.arange(len(self.names) + 1)).tolist()
        for record, (first, stop) in zip(self._records, pairwise(bounds), strict=True):
            if first < stop:
                result = record.sgp4_array(whole_days[first:stop], fractions[first:stop])
                positions_km[first:stop] = result[1]
        return positions_km

    def select(self, satellites: IntArray) -> "Sgp4Orbits":
        return replace(
            self,
            names=tuple(self.names[index] for index in satellites),
            element_sets=tuple(self.element_sets[index] for index in satellites),
        )

    def _convert_times(self, times_s: FloatArray) -> tuple[FloatArray, FloatArray]:
        return np.full(len(times_s), J2000_JULIAN_DATE), self.start_day + times_s / DAY_S


def _initialize_record(elements: ElementSet) -> Satrec:
    record = Satrec()
    record.sgp4init(
        WGS72,
        "i",
        0,  # sgp4 refuses catalogue numbers above 339,999
        convert_to_days(elements.epoch) + (J2000_JULIAN_DATE - _SGP4_EPOCH_JULIAN_DATE),
        elements.bstar,
        0.0,  # SGP4 does not use the derivatives of the mean motion
        0.0,
        elements.eccentricity,
        math.radians(elements.arg_of_pericenter),
        math.radians(elements.inclination),
        math.radians(elements.mean_anomaly),
        elements.mean_motion * math.pi / 720,
        math.radians(elements.ra_of_asc_node),
    )
    return record


def _select_reader(path: Path, notices: list[str]) -> _Reader:
    """Select by content, since a download is often named gp.php or elements.txt."""
    read_csv = partial(read_omm_csv, notices=notices)
    if path.suffix.lower() in WORKBOOK_SUFFIXES:
        return read_csv
    start = read_text(path).lstrip()[: 2**16]
    readers: tuple[tuple[str, _Reader], ...] = (
        (r"\A<[?!A-Za-z]", read_omm_xml),
        (r"\A(\[\s*)?{", read_omm_json),
        (r"(?m)^[ \t]*((?i:CCSDS_OMM_VERS)|MEAN_MOTION)[ \t]*=", read_omm_kvn),
        (r"(?m)^\s*2 .{5} .{8} .{8} \d{7} ", read_tle),
        (r"(?im)^(?=.*mean.?motion)(?=.*eccentricity)", read_csv),
    )
    for pattern, read in readers:
        if re.search(pattern, start):
            return read
    by_suffix: dict[str, _Reader] = {".json": read_omm_json, ".csv": read_csv}
    return by_suffix.get(path.suffix.lower(), read_tle)


def read_element_sets(path: Path, notices: list[str] | None = None) -> list[ElementSet]:
    """Read TLE, or OMM as JSON, CSV, XML or KVN."""
    element_sets = _select_reader(path, [] if notices is None else notices)(path)
    if not 0 < len(element_sets) <= MAX_SATELLITE_COUNT:
        raise InputError(
            f"{path}: {len(element_sets)} element sets; expected 1 to {MAX_SATELLITE_COUNT}."
        )
    return element_sets


def find_newest_epoch(element_sets: list[ElementSet]) -> datetime:
    """Return the latest epoch in UTC."""
    epoch = max((elements.epoch for elements in element_sets), key=convert_to_days)
    return epoch.replace(tzinfo=epoch.tzinfo or UTC).astimezone(UTC)


def build_sgp4_orbits(
    path: Path, element_sets: list[ElementSet], start_time: datetime, notices: list[str]
) -> Sgp4Orbits:
    """Return one orbit per catalogue number, from the epoch nearest to start_time."""
    start_day = convert_to_days(start_time)

    def compute_age_days(elements: ElementSet) -> float:
        return abs(convert_to_days(elements.epoch) - start_day)

    nearest: dict[int, ElementSet] = {}
    superseded = []
    for index, elements in enumerate(element_sets):
        number = elements.norad_cat_id or -1 - index
        if number in nearest:
            superseded.append(elements.object_name or str(number))
            elements = min(nearest[number], elements, key=compute_age_days)
        nearest[number] = elements
    identifiers = [str(number) if number > 0 else f"sat{-1 - number}" for number in nearest]
    names = [
        (elements.object_name or "").strip() or identifier
        for elements, identifier in zip(nearest.values(), identifiers, strict=True)
    ]
    name_counts = Counter(map(fold_name, names))
    names = [
        name if name_counts[fold_name(name)] == 1 else f"{name} ({identifier})"
        for name, identifier in zip(names, identifiers, strict=True)
    ]
    stale = [
        name
        for name, elements in zip(names, nearest.values(), strict=True)
        if compute_age_days(elements) > STALE_AGE_DAYS
    ]
    notices += format_notice(
        f"{path}: skipped element sets other than a satellite's nearest to the start", superseded
    )
    notices += format_notice(
        f"{path}: positions are unreliable where the epoch is over {STALE_AGE_DAYS} days from "
        "constellation.start_time",
        stale,
    )
    return Sgp4Orbits(tuple(names), start_day, tuple(nearest.values()))
