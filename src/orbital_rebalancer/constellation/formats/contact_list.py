"""Contacts as a file lists them, and the CSV format."""

from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.scenario.tables import fold_name, read_table

CSV_COLUMNS = ("source", "target", "start_s", "end_s", "rate_bps")


@dataclass(frozen=True, kw_only=True)
class ContactList:
    """Parallel columns, one element per contact, in mission seconds and bits per second."""

    path: Path
    sources: list[str]
    targets: list[str]
    starts_s: FloatArray
    ends_s: FloatArray
    rates_bps: FloatArray
    location_unit: str
    """What location_numbers counts: "row", "line" or "entry"."""
    location_numbers: list[int]
    is_duplex: bool = False
    origin: datetime | None = None
    """The time that was taken as mission time 0, if the file has absolute times."""
    notices: list[str] = field(default_factory=list)

    def describe_contact(self, index: int) -> str:
        return (
            f"{self.location_unit} {self.location_numbers[index]} "
            f"({self.sources[index]} to {self.targets[index]})"
        )


def read_contacts_csv(path: Path) -> ContactList:
    """Read a table of full-duplex contacts."""
    table = read_table(path, CSV_COLUMNS)
    sources, targets = table.get_text("source"), table.get_text("target")
    starts_s, ends_s = table.get_numbers("start_s"), table.get_numbers("end_s")
    for column, names in (("source", sources), ("target", targets)):
        table.require(np.fromiter(map(bool, names), bool), column, "expected a node id.")
    folded = {name: fold_name(name) for name in {*sources, *targets}}
    is_distinct = [folded[a] != folded[b] for a, b in zip(sources, targets, strict=True)]
    table.require(np.array(is_distinct, bool), "target", "the same node as source.")
    table.require(ends_s >= starts_s, "end_s", "before start_s.")
    return ContactList(
        path=path,
        sources=sources,
        targets=targets,
        starts_s=starts_s,
        ends_s=ends_s,
        rates_bps=table.get_numbers("rate_bps", minimum=0),
        location_unit="row",
        location_numbers=table.row_numbers,
        is_duplex=True,
    )
