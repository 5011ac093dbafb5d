"""Contacts as a file lists them, and the CSV format."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading, keeps_float_ids_apart
from orbital_rebalancer.constellation.notices import format_column_notice
from orbital_rebalancer.scenario.table_headers import get_empty_id_texts, names_column
from orbital_rebalancer.scenario.tables import CsvTable, fold_name, read_table

CSV_COLUMNS = ("source", "target", "start_s", "end_s", "rate_bps")
OPTIONAL_CSV_COLUMNS = ("light_s", "reverse_rate_bps")
SEPARATE_COLUMN = "is_separate"
"""1 in a row that is not joined with the row of its pair that ends when it starts."""


class IntegerContact(NamedTuple):
    """A one-way contact as ION and HDTN store it."""

    source: int
    target: int
    start_s: int
    end_s: int
    rate: int
    """Bytes per second for ION, and bits per second for HDTN."""
    light_s: int


@dataclass(frozen=True, kw_only=True)
class ContactList:
    """Parallel columns, one element per contact, in mission seconds and bits per second."""

    path: Path
    sources: list[str]
    targets: list[str]
    starts_s: FloatArray
    ends_s: FloatArray
    rates_bps: FloatArray
    light_times_s: FloatArray
    location_unit: str
    """What location_numbers counts: "row", "line" or "entry"."""
    location_numbers: list[int]
    is_duplex: bool = False
    are_separate: BoolArray | None = None
    """The values of SEPARATE_COLUMN, if the file has it."""
    origin: datetime | None = None
    """The time that was taken as mission time 0, if the file has absolute times."""
    notices: list[str] = field(default_factory=list)

    def describe_contact(self, index: int) -> str:
        return (
            f"{self.location_unit} {self.location_numbers[index]} "
            f"({self.sources[index]} to {self.targets[index]})"
        )


def _read_node_ids(table: CsvTable) -> tuple[list[str], list[str]]:
    """Return the sources and targets. A column of floats has 1.0 for the id 1."""
    sources, targets = table.get_text("source"), table.get_text("target")
    cells = {*sources, *targets}
    node_ids = {cell: cell.removesuffix(".0") for cell in cells}
    if not all(map(str.isdecimal, node_ids.values())):
        node_ids = {cell: re.sub(r"^([0-9]+)\.0+$", r"\1", cell) for cell in cells}
        has_both_spellings = len(set(node_ids.values())) < len(cells)
        # Beside 1.1, the id 1.0 is a name, such as that of a plane and a slot.
        has_fractions = any(re.fullmatch(r"[0-9]+\.[0-9]+", name) for name in node_ids.values())
        if not has_both_spellings or has_fractions or keeps_float_ids_apart():
            return sources, targets
    return [node_ids[cell] for cell in sources], [node_ids[cell] for cell in targets]


def read_contacts_csv(path: Path, ground_nodes: Sequence[str] = ()) -> ContactList:
    """Read a table of full-duplex contacts. NA or NULL is an id only if ground_nodes lists it."""
    table = read_table(path, CSV_COLUMNS, (*OPTIONAL_CSV_COLUMNS, SEPARATE_COLUMN))
    for name in table.list_unknown_columns():
        for column in OPTIONAL_CSV_COLUMNS:
            if names_column(f"{name} (unit)", column):
                raise InputError(f"{path}: the column {name!r} has no unit. Name it {column}.")
    sources, targets = _read_node_ids(table)
    starts_s, ends_s = table.get_numbers("start_s"), table.get_numbers("end_s")
    folded = {name: fold_name(name) for name in {*sources, *targets}}
    empty_keys = get_empty_id_texts() - set(filter(None, map(fold_name, ground_nodes)))
    valid_names = {
        name for name, key in folded.items() if key not in empty_keys and key.isprintable()
    }
    cause = (
        "expected a node id of visible characters. NA, NaN, NULL or None is an empty cell, "
        "unless ground.nodes lists it as a station."
    )
    for column, names in (("source", sources), ("target", targets)):
        is_valid = np.fromiter(map(valid_names.__contains__, names), bool)
        table.require_valid(is_valid, column, cause)
    is_distinct = [folded[a] != folded[b] for a, b in zip(sources, targets, strict=True)]
    table.require_valid(np.array(is_distinct, bool), "target", "the same node as source.")
    table.require_valid(ends_s >= starts_s, "end_s", "before start_s.")
    rates_bps = table.get_numbers("rate_bps", minimum=0)
    light_times_s, reverse_rates_bps = (
        table.get_numbers(column, minimum=0, allow_empty=True)
        if table.has_column(column)
        else np.full(len(table), np.nan)
        for column in OPTIONAL_CSV_COLUMNS
    )
    are_separate = None
    if table.has_column(SEPARATE_COLUMN) and not is_format_8_reading():
        flags = table.get_integers(SEPARATE_COLUMN, default=0)
        table.require_valid(flags <= 1, SEPARATE_COLUMN, "expected 0 or 1.")
        are_separate = flags == 1
    contacts = ContactList(
        path=path,
        sources=sources,
        targets=targets,
        starts_s=starts_s,
        ends_s=ends_s,
        rates_bps=rates_bps,
        light_times_s=np.nan_to_num(light_times_s),
        location_unit="row",
        location_numbers=table.row_numbers,
        is_duplex=True,
        are_separate=are_separate,
        notices=format_column_notice(path, table.list_unknown_columns()),
    )
    is_symmetric = np.isnan(reverse_rates_bps)
    if is_symmetric.all():
        return contacts
    return replace(
        contacts,
        sources=sources + targets,
        targets=targets + sources,
        starts_s=np.tile(starts_s, 2),
        ends_s=np.tile(ends_s, 2),
        rates_bps=np.append(rates_bps, np.where(is_symmetric, rates_bps, reverse_rates_bps)),
        light_times_s=np.tile(contacts.light_times_s, 2),
        location_numbers=2 * table.row_numbers,
        is_duplex=False,
        are_separate=None if are_separate is None else np.tile(are_separate, 2),
    )
