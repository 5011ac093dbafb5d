"""Turns the contacts of a file into nodes and non-overlapping CONTACT rows."""

import heapq
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.segments import (
    build_keys,
    expand_ranges,
    find_interval_runs,
    merge_intervals,
)
from orbital_rebalancer.constellation.contacts import mirror_rows
from orbital_rebalancer.constellation.formats.contact_list import ContactList, read_contacts_csv
from orbital_rebalancer.constellation.formats.hdtn import read_hdtn
from orbital_rebalancer.constellation.formats.ion import read_ion
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.scenario.keys import suggest_name
from orbital_rebalancer.scenario.schema import MAX_SATELLITE_COUNT
from orbital_rebalancer.scenario.tables import fold_name, read_text
from orbital_rebalancer.scenario.workbook import WORKBOOK_SUFFIXES

FORMATS_BY_SUFFIX = {".json": "hdtn", ".ionrc": "ion", ".rc": "ion"}
"""Any other suffix is exported as CSV."""
_STATION_PATTERN = re.compile(r"gs(?!(at|tar|sap)(?![a-z]))")
"""Folded ids that start with gs, except those of the satellite series GSAT, GStar and GSSAP."""


def get_contact_format(path: Path) -> str:
    return FORMATS_BY_SUFFIX.get(path.suffix.lower(), "csv")


def detect_contact_format(path: Path) -> str:
    """Return the format of an existing file: by its suffix if that is known, else by content."""
    if path.suffix.lower() in (*FORMATS_BY_SUFFIX, ".csv", *WORKBOOK_SUFFIXES):
        return get_contact_format(path)
    text = read_text(path)
    if re.search(r"(?m)^[ \t]*a[a-z]*[ \t]+contact[ \t]+[+\d]", text):
        return "ion"
    return "hdtn" if text.lstrip().startswith("{") else "csv"


def read_contact_list(
    path: Path, origin: datetime | None, ground_nodes: Sequence[str] = ()
) -> ContactList:
    """Read a contact plan. origin is mission time 0, if known."""
    file_format = detect_contact_format(path)
    if file_format == "ion":
        return read_ion(path, origin)
    return read_hdtn(path) if file_format == "hdtn" else read_contacts_csv(path, ground_nodes)


@dataclass(frozen=True)
class TableNodes:
    """The ids of a contact file, in natural order (sat2 before sat10)."""

    satellites: list[str]
    stations: list[str]


def classify_nodes(
    contacts: ContactList,
    ground_nodes: Sequence[str],
    known_satellites: Sequence[str],
    notices: list[str],
) -> TableNodes:
    """Split the file's ids. An id in known_satellites is a station only if in ground_nodes."""
    path = contacts.path
    spellings = {fold_name(name): name for name in sorted({*contacts.sources, *contacts.targets})}
    listed = set(map(fold_name, ground_nodes))
    for name in ground_nodes:
        if fold_name(name) not in spellings:
            suggestion = suggest_name(name, list(spellings.values()))
            raise InputError(f"ground.nodes has {name!r}, which is not in {path}.{suggestion}")
    known = set(map(fold_name, known_satellites))
    nodes = TableNodes([], [])
    for key in sorted(spellings, key=_build_sort_key):
        is_station = key in listed or (_STATION_PATTERN.match(key) and key not in known)
        (nodes.stations if is_station else nodes.satellites).append(spellings[key])
    if not 0 < len(nodes.satellites) <= MAX_SATELLITE_COUNT:
        raise InputError(
            f"{path}: {len(nodes.satellites)} satellites; expected 1 to {MAX_SATELLITE_COUNT}."
        )
    if not nodes.stations:
        raise InputError(
            f"{path}: no ground station. Start their ids with 'gs', or list them in ground.nodes. "
            f"The ids include {', '.join(nodes.satellites[:20])}."
        )
    notices += format_notice(
        f"{path}: ids that are not in ground.nodes, but are stations because they start with 'gs'",
        [n for n in nodes.stations if re.match("(?i)gs[a-z]{2}", n) and fold_name(n) not in listed],
    )
    return nodes


def _build_sort_key(name: str) -> tuple[str, str]:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(20), name), name


def build_contact_rows(contacts: ContactList, nodes: TableNodes, notices: list[str]) -> RecordArray:
    """Return the CONTACT rows that carry data, and add a notice for the contacts that do not."""
    indices = {
        fold_name(name): index for index, name in enumerate(nodes.satellites + nodes.stations)
    }
    rows = np.empty(len(contacts.sources), CONTACT)
    for column, names in (("source", contacts.sources), ("target", contacts.targets)):
        found = {name: indices[fold_name(name)] for name in set(names)}
        rows[column] = [found[name] for name in names]
    rows["start_s"] = np.maximum(contacts.starts_s, 0)
    rows["end_s"], rows["rate_bps"] = contacts.ends_s, contacts.rates_bps
    rows["light_s"] = contacts.light_times_s

    notices += contacts.notices
    is_kept = np.ones(len(rows), bool)
    for cause, is_skipped in {
        "carry no data": (rows["rate_bps"] == 0) | (rows["source"] == rows["target"]),
        "do not end after they start": contacts.ends_s <= contacts.starts_s,
        "end before mission time 0": contacts.ends_s <= 0,
        "join two stations": np.minimum(rows["source"], rows["target"]) >= len(nodes.satellites),
    }.items():
        skipped = map(contacts.describe_contact, np.flatnonzero(is_skipped & is_kept).tolist())
        notices += format_notice(f"{contacts.path}: skipped contacts that {cause}", list(skipped))
        is_kept &= ~is_skipped
    rows = rows[is_kept]
    if not np.any(np.maximum(rows["source"], rows["target"]) >= len(nodes.satellites)):
        raise InputError(f"{contacts.path}: no contact with a ground station carries data.")

    if contacts.is_duplex:
        rows["source"], rows["target"] = np.sort([rows["source"], rows["target"]], axis=0)
    resolved, conflicts = resolve_overlaps(rows)
    if contacts.are_separate is not None:
        resolved = _split_at_starts(resolved, rows[contacts.are_separate[is_kept]])
    names = nodes.satellites + nodes.stations
    for rule, affected in {
        "the highest rate applies where contacts of one pair overlap": conflicts,
        "the largest light time applies to merged contacts": _assign_light_times(resolved, rows),
    }.items():
        notices += format_notice(
            f"{contacts.path}: {rule}",
            [f"{names[row[0]]} to {names[row[1]]} from {row[2]:g} s" for row in affected.tolist()],
        )
    return mirror_rows(resolved) if contacts.is_duplex else resolved


def _split_at_starts(resolved: RecordArray, separate: RecordArray) -> RecordArray:
    """Split the disjoint rows in resolved where a row of the same pair in separate starts."""
    rows = np.concatenate((resolved, separate))
    order = np.lexsort((rows["start_s"], _get_pair_keys(rows)))  # stable, so resolved comes first
    # Each separate row starts inside the last resolved row before it, and becomes a piece of that.
    positions = np.maximum.accumulate(np.where(order < len(resolved), np.arange(len(rows)), 0))
    pieces = rows[order[positions]]
    pieces["start_s"] = rows["start_s"][order]
    is_continued = positions[:-1] == positions[1:]
    pieces["end_s"][:-1][is_continued] = pieces["start_s"][1:][is_continued]
    split: RecordArray = pieces[pieces["start_s"] < pieces["end_s"]]
    return split


def _assign_light_times(resolved: RecordArray, listed: RecordArray) -> RecordArray:
    """Give each resolved row the largest light_s of the listed rows that overlap it.

    Return the resolved rows in which a listed row had a smaller one.
    """
    if not listed["light_s"].any():
        return resolved[:0]
    order = np.lexsort((resolved["start_s"], _get_pair_keys(resolved)))

    def build_time_keys(rows: RecordArray, column: str) -> RecordArray:
        return build_keys(_get_pair_keys(rows), rows[column])

    ends, starts = (build_time_keys(resolved[order], column) for column in ("end_s", "start_s"))
    firsts = ends.searchsorted(build_time_keys(listed, "start_s"), "right")
    counts = starts.searchsorted(build_time_keys(listed, "end_s")) - firsts
    indices, light_times_s = order[expand_ranges(firsts, counts)], listed["light_s"].repeat(counts)
    resolved["light_s"] = 0
    np.maximum.at(resolved["light_s"], indices, light_times_s)
    raised: RecordArray = resolved[np.unique(indices[light_times_s < resolved["light_s"][indices]])]
    return raised


def resolve_overlaps(rows: RecordArray) -> tuple[RecordArray, RecordArray]:
    """Return disjoint rows with each pair's highest rate, and the first row of each conflict."""
    rows = _merge_equal_rates(rows)
    rows = rows[np.lexsort((rows["start_s"], _get_pair_keys(rows)))]
    pair_ranks = np.unique(_get_pair_keys(rows), return_inverse=True)[1]
    firsts = find_interval_runs(pair_ranks, rows, join_adjacent=False)
    run_lengths = np.diff(firsts, append=len(rows))
    is_conflict = run_lengths > 1
    pieces = [
        piece
        for first, length in zip(firsts[is_conflict], run_lengths[is_conflict], strict=True)
        for piece in _split_by_highest_rate(rows[first : first + length].tolist())
    ]
    resolved = _merge_equal_rates(np.array(pieces, CONTACT))
    return np.concatenate((rows[firsts[~is_conflict]], resolved)), rows[firsts[is_conflict]]


def _get_pair_keys(rows: RecordArray) -> IntArray:
    keys: IntArray = rows["source"].astype(np.int64) << 32 | rows["target"]
    return keys


def _merge_equal_rates(rows: RecordArray) -> RecordArray:
    pair_ranks = np.unique(_get_pair_keys(rows), return_inverse=True)[1]
    rate_ranks = np.unique(rows["rate_bps"], return_inverse=True)[1]
    return merge_intervals(pair_ranks * len(rows) + rate_ranks, rows)


def _split_by_highest_rate(rows: list[tuple[Any, ...]]) -> list[tuple[Any, ...]]:
    """Sweep one run of overlapping rows, which is ordered by start_s."""
    pieces = []
    open_rows: list[tuple[float, float]] = []
    next_index = 0
    for start_s, end_s in pairwise(sorted({time_s for row in rows for time_s in row[2:4]})):
        while next_index < len(rows) and rows[next_index][2] <= start_s:
            heapq.heappush(open_rows, (-rows[next_index][4], rows[next_index][3]))
            next_index += 1
        while open_rows[0][1] <= start_s:
            heapq.heappop(open_rows)
        pieces.append((*rows[0][:2], start_s, end_s, -open_rows[0][0], 0.0))
    return pieces
