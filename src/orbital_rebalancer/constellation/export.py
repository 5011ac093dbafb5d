"""Writes a world's contact plan as CSV, ION or HDTN."""

import math
from bisect import bisect_left, bisect_right
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.contact_table import get_contact_format
from orbital_rebalancer.constellation.formats.contact_list import (
    CSV_COLUMNS,
    OPTIONAL_CSV_COLUMNS,
    SEPARATE_COLUMN,
    IntegerContact,
)
from orbital_rebalancer.constellation.formats.hdtn import UNLIMITED_RATE_BPS, write_hdtn
from orbital_rebalancer.constellation.formats.ion import write_ion
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.scenario.tables import write_table

EXPORT_FORMATS = ("csv", "ion", "hdtn")
MAX_EXPORT_SATELLITE_SECONDS = 1e9


class ExportResult(NamedTuple):
    """What export_contacts wrote."""

    contact_count: int
    ground_nodes: tuple[str, ...]
    """The stations' ids in the file: the value of ground.nodes that reads it back."""
    notices: tuple[str, ...]


def get_export_limit_s(world: World) -> float:
    is_computed = world.contacts.is_computed
    return MAX_EXPORT_SATELLITE_SECONDS / world.satellite_count if is_computed else math.inf


def export_contacts(world: World, path: Path, format: str | None, until_s: float) -> ExportResult:
    """Write the contacts in [0, until_s]. If format is None, the suffix of path selects it."""
    format = format or get_contact_format(path)
    if format not in EXPORT_FORMATS:
        raise InputError(f"format = {format!r}: expected {', '.join(EXPORT_FORMATS)}.")
    if not 0 < until_s <= (limit_s := get_export_limit_s(world)):
        raise InputError(f"until_s = {until_s:g}: expected a time above 0 and up to {limit_s:g}.")
    indices = world.contacts.get_overlapping(0, until_s)
    rows = world.contacts.rows[indices]
    rows["end_s"] = np.minimum(rows["end_s"], until_s)
    rows = rows[np.lexsort((rows["target"], rows["source"], rows["start_s"]))]
    try:
        if format == "csv":
            return _export_table(world, path, rows)
        return _export_numbered(world, path, rows, format)
    except OSError as error:
        raise InputError(f"{path}: cannot write the file: {error.strerror}.") from error


def _align_directions(contacts: list[tuple[Any, ...]]) -> list[tuple[Any, ...]]:
    """Split each contact where one in the opposite direction starts or ends."""
    time_sets: dict[frozenset[int], set[float]] = {}
    for contact in contacts:
        time_sets.setdefault(frozenset(contact[:2]), set()).update(contact[2:4])
    boundaries_s = {pair: sorted(times_s) for pair, times_s in time_sets.items()}
    pieces = []
    for source, target, start_s, end_s, *values in contacts:
        times_s = boundaries_s[frozenset((source, target))]
        inner_s = times_s[bisect_left(times_s, start_s) : bisect_right(times_s, end_s)]
        pieces += [(source, target, *interval, *values) for interval in pairwise(inner_s)]
    return pieces


def _export_table(world: World, path: Path, rows: RecordArray) -> ExportResult:
    names = world.node_names
    contacts = _align_directions(rows.tolist())
    rates_bps = {(*row[:4], row[5]): row[4] for row in contacts}
    # The reader joins adjoining rows with one rate, unless SEPARATE_COLUMN marks the later one.
    ends = set(rows[["source", "target", "end_s", "rate_bps"]].tolist())
    separate_starts = {
        (min(start[:2]), max(start[:2]), start[2])
        for start in rows[["source", "target", "start_s", "rate_bps"]].tolist()
        if start in ends
    }
    lines, flags = [], []
    for source, target, start_s, end_s, rate_bps, light_s in contacts:
        reverse_rate_bps = rates_bps.get((target, source, start_s, end_s, light_s))
        if reverse_rate_bps is None:
            raise InputError(
                f"the contact from {names[source]} to {names[target]} at {start_s:g} s is one-way, "
                "or has other times in the opposite direction, but a CSV row is full duplex. "
                "Export as ion or hdtn."
            )
        if source < target:
            values = start_s, end_s, rate_bps, light_s, reverse_rate_bps
            lines.append((names[source], names[target], *values))
            flags.append(int((source, target, start_s) in separate_starts))
    is_symmetric = all(line[4] == line[6] for line in lines)
    columns = (*CSV_COLUMNS, *OPTIONAL_CSV_COLUMNS[: 1 if is_symmetric else 2])
    lines = [line[: len(columns)] for line in lines]
    if separate_starts:
        columns = (*columns, SEPARATE_COLUMN)
        lines = [(*line, flag) for line, flag in zip(lines, flags, strict=True)]
    write_table(path, columns, lines)
    stations = sorted({row[1] for row in contacts if row[1] >= world.satellite_count})
    return ExportResult(len(lines), tuple(names[station] for station in stations), ())


def _export_numbered(world: World, path: Path, rows: RecordArray, format: str) -> ExportResult:
    """Write integer node numbers, times and rates, rounded so that no capacity is added."""
    names = world.node_names
    is_numbered = all(name.isdecimal() and name == str(int(name)) for name in names)
    numbers = [int(name) for name in names] if is_numbered else list(range(1, len(names) + 1))
    contacts, skipped = [], []
    last_ends_s: dict[tuple[int, int], int] = {}
    for source, target, start_s, end_s, rate_bps, light_s in rows.tolist():
        first_s, last_s = math.ceil(start_s), math.floor(end_s)
        # ION before 4.1.4 ignores a contact that starts in the second in which another ends.
        if format == "ion" and last_ends_s.get((source, target)) == first_s:
            first_s += 1
        rate = int(rate_bps / 8 if format == "ion" else rate_bps)
        if first_s >= last_s or rate == 0:
            skipped.append(f"{names[source]} to {names[target]} at {start_s:g} s")
            continue
        if format == "hdtn" and rate_bps == UNLIMITED_RATE_BPS:
            rate = 0
        last_ends_s[source, target] = last_s
        contacts.append(
            IntegerContact(numbers[source], numbers[target], first_s, last_s, rate, round(light_s))
        )
    if format == "ion":  # The added seconds can change the order.
        contacts.sort(key=lambda contact: contact.start_s)
    write_plan = write_ion if format == "ion" else write_hdtn
    write_plan(path, contacts, dict(zip(names, numbers, strict=True)))
    notices = format_notice("Skipped contacts whose duration or rate rounds to 0", skipped)
    if error_s := np.abs(rows["light_s"] - np.rint(rows["light_s"])).max(initial=0):
        notices.append(
            f"{format.upper()} holds whole seconds, so light times were rounded by up to "
            f"{error_s:.2g} s. A CSV export keeps them."
        )
    written = {number for contact in contacts for number in contact[:2]}
    ground_nodes = tuple(str(n) for n in numbers[world.satellite_count :] if n in written)
    return ExportResult(len(contacts), ground_nodes, tuple(notices))
