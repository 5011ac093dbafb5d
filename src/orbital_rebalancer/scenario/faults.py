"""The fault schedule."""

import typing
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.legacy_readers import is_resuming
from orbital_rebalancer.scenario.keys import suggest_name
from orbital_rebalancer.scenario.schema import FaultKind
from orbital_rebalancer.scenario.tables import (
    CsvTable,
    find_names,
    fold_name,
    normalize_name,
    read_table,
)

FAULT_KINDS: tuple[str, ...] = typing.get_args(FaultKind)
"""Kinds that can also be random, or aimed at a role."""
RATE_FAULT_KINDS = ("slow_link", "slow_processor", "low_income")
"""Kinds that multiply a rate by their factor, for exactly their duration."""
DEGRADING_FAULT_KINDS = (*RATE_FAULT_KINDS, "bit_flip")
"""Kinds whose targets keep running. Only a schedule has them, and it names their targets."""
FAULT_COLUMNS = ("time_s", "kind", "target", "duration_s")
FACTOR_COLUMN = "factor"
LIVE_DISK_FAULT_KINDS = ("wipe_live_disk", "stale_live_disk")
"""Kinds that replace the directory of a satellite whose process runs on."""
DISK_FAULT_KINDS = ("wipe_disk", "stale_disk", "corrupt_disk", "full_disk", *LIVE_DISK_FAULT_KINDS)
DAMAGING_FAULT_KINDS = tuple(kind for kind in DISK_FAULT_KINDS if kind != "full_disk")
PROCESS_FAULT_KINDS = ("crash", "pause", "wipe_disk", "stale_disk", "corrupt_disk")
"""Kinds that stop their targets."""
OLD_COPY_FAULT_KINDS = ("stale_disk", "stale_live_disk")
INSTANT_FAULT_KINDS = ("crash", "wipe_disk", "corrupt_disk", "wipe_live_disk", "bit_flip")
"""Kinds for which an empty duration_s means 0."""
_ROW_KINDS = (*FAULT_KINDS, *DEGRADING_FAULT_KINDS)
_SATELLITE_KINDS = (*DISK_FAULT_KINDS, "slow_processor", "low_income", "bit_flip")

ROLES = ("leader", "standbys")


class Fault(msgspec.Struct, frozen=True):
    """One row of faults.csv. Times are mission times."""

    time_s: float
    kind: str
    targets: tuple[int, ...]
    """Node indices, sorted. A disk fault names no ground station."""
    includes_coordinator: bool
    duration_s: float
    """For OLD_COPY_FAULT_KINDS, the age of the restored copy."""
    roles: tuple[str, ...] = ()
    """Further targets from ROLES, which stand for the nodes that have them at time_s."""
    factor: float = 1.0
    """For RATE_FAULT_KINDS."""

    @property
    def end_s(self) -> float:
        """The time after which the next boundary between attempts ends the fault."""
        return self.time_s + (0.0 if self.kind in OLD_COPY_FAULT_KINDS else self.duration_s)


def list_unknown_fault_columns(path: Path | str) -> list[str]:
    return read_table(path, FAULT_COLUMNS, [FACTOR_COLUMN]).list_unknown_columns()


def read_faults(path: Path | str, node_names: Sequence[str], satellite_count: int) -> list[Fault]:
    """Read faults.csv and return its faults in time order."""
    table = read_table(path, FAULT_COLUMNS, [FACTOR_COLUMN])
    kinds = table.get_indices("kind", _ROW_KINDS, normalize=normalize_name)
    times_s = table.get_numbers("time_s", minimum=0)
    durations_s = table.get_numbers("duration_s", minimum=0, allow_empty=True)
    is_instant = np.isin(kinds, [_ROW_KINDS.index(kind) for kind in INSTANT_FAULT_KINDS])
    table.require_valid(
        is_instant | ~np.isnan(durations_s), "duration_s", "this kind needs a duration."
    )
    cells = table.get_text("target")
    target_names = {
        cell: [name.strip() for name in cell.split(";") if name.strip()] for cell in set(cells)
    }
    names = (*node_names, "coordinator", "all", *ROLES)
    all_names = sorted({name for row in target_names.values() for name in row})
    indices = dict(zip(all_names, find_names(all_names, names).tolist(), strict=True))
    coordinator_index, all_index = len(node_names), len(node_names) + 1

    def build_template(row_index: int, kind: str, cell: str) -> Fault:
        for name in target_names[cell]:
            if indices[name] < 0:
                table.reject_row(row_index, f"unknown target {name!r}.{suggest_name(name, names)}")
            is_keyword = indices[name] >= coordinator_index
            if is_keyword and fold_name(name) in map(fold_name, node_names) and not is_resuming():
                table.reject_row(
                    row_index,
                    f"target {name!r} is both a keyword and a node's name. Rename the node.",
                )
        targets = {indices[name] for name in target_names[cell]}
        if all_index in targets:
            targets |= set(range(satellite_count))
            if kind not in _SATELLITE_KINDS:
                targets.add(coordinator_index)
        nodes = tuple(sorted(target for target in targets if target < coordinator_index))
        roles = tuple(names[target] for target in sorted(targets) if target > all_index)
        template = Fault(0.0, kind, nodes, coordinator_index in targets, 0.0, roles)
        _validate_targets(table, row_index, template, satellite_count)
        return template

    faults = []
    templates: dict[tuple[int, str], Fault] = {}
    rows = zip(
        times_s.tolist(), kinds.tolist(), cells, np.nan_to_num(durations_s).tolist(), strict=True
    )
    factors = _read_factors(table, kinds)
    for row_index, (time_s, kind_index, cell, duration_s) in enumerate(rows):
        if (key := (kind_index, cell)) not in templates:
            templates[key] = build_template(row_index, _ROW_KINDS[kind_index], cell)
        faults.append(
            msgspec.structs.replace(
                templates[key], time_s=time_s, duration_s=duration_s, factor=factors[row_index]
            )
        )
    return sorted(faults, key=lambda fault: fault.time_s)


def _read_factors(table: CsvTable, kinds: IntArray) -> list[float]:
    """Return each row's factor. The kinds without one ignore the column."""
    needs_factor = np.isin(kinds, [_ROW_KINDS.index(kind) for kind in RATE_FAULT_KINDS])
    if not needs_factor.any():
        return [1.0] * len(kinds)
    if not table.has_column(FACTOR_COLUMN):
        kind = _ROW_KINDS[kinds[row_index := int(needs_factor.argmax())]]
        table.reject_row(row_index, f"{kind} needs the column {FACTOR_COLUMN!r}, such as 0.5.")
    values = table.get_numbers(FACTOR_COLUMN, allow_empty=True)
    is_valid = ~needs_factor | ((values >= 0) & (values <= 1))
    table.require_valid(is_valid, FACTOR_COLUMN, "this kind needs a factor from 0 to 1.")
    factors: list[float] = np.where(needs_factor, values, 1.0).tolist()
    return factors


def _validate_targets(table: CsvTable, row_index: int, fault: Fault, satellite_count: int) -> None:
    target_count = len(fault.targets) + fault.includes_coordinator
    if target_count == 0 and not fault.roles:
        table.reject_row(row_index, "target is empty.")
    if fault.kind == "link_drop" and (target_count != 2 or fault.roles):
        table.reject_row(row_index, "link_drop needs the two ends of a link, such as sat0;sat1.")
    if fault.kind in DEGRADING_FAULT_KINDS and fault.roles:
        table.reject_row(
            row_index, f"{fault.kind} cannot target {fault.roles[0]!r}. Name the nodes, or use all."
        )
    if fault.kind in _SATELLITE_KINDS and fault.includes_coordinator:
        table.reject_row(row_index, f"{fault.kind} applies to satellites, not to the coordinator.")
    has_station = any(target >= satellite_count for target in fault.targets)
    if has_station and fault.kind in _SATELLITE_KINDS:
        table.reject_row(row_index, f"{fault.kind} does not apply to a ground station.")
    has_satellite = any(target < satellite_count for target in fault.targets)
    if fault.kind == "slow_link" and target_count > 1 and not has_satellite:
        table.reject_row(row_index, "no link joins these stations. Use one row for each station.")
