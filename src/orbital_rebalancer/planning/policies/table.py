"""Saved move tables: the CSV of `plan --output`, and the policy table:FILE."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InputError, UnusableFileError
from orbital_rebalancer.scenario.tables import read_table, write_table

COLUMN_NAMES = ("source", "target", "class", "tile_count")


def read_target_counts(
    path: Path, satellite_names: Sequence[str], class_names: Sequence[str], label_counts: IntArray
) -> IntArray:
    """Return the counts that the table's moves would leave each satellite with."""
    try:
        return _apply_moves(path, satellite_names, class_names, label_counts)
    except InputError as error:
        raise UnusableFileError(str(error)) from error


def _apply_moves(
    path: Path, satellite_names: Sequence[str], class_names: Sequence[str], label_counts: IntArray
) -> IntArray:
    table = read_table(path, COLUMN_NAMES)
    sources = table.get_indices("source", satellite_names)
    targets = table.get_indices("target", satellite_names)
    classes = table.get_indices("class", class_names)
    tile_counts = table.get_integers("tile_count")
    table.require_valid(sources != targets, "target", "expected a satellite other than the source.")
    table.require_valid(
        tile_counts <= label_counts.sum(0)[classes],
        "tile_count",
        "more tiles than the scenario has of this class.",
    )
    target_counts = label_counts.copy()
    np.subtract.at(target_counts, (sources, classes), tile_counts)
    np.add.at(target_counts, (targets, classes), tile_counts)
    for satellite, class_index in np.argwhere(target_counts < 0)[:1].tolist():
        raise InputError(
            f"{path}: {satellite_names[satellite]} sends "
            f"{-target_counts[satellite, class_index]} more {class_names[class_index]} "
            "tiles than it holds and receives. Was the table made for another scenario or seed?"
        )
    return target_counts


def write_move_table(
    path: Path, transfers: RecordArray, satellite_names: Sequence[str], class_names: Sequence[str]
) -> None:
    """Write one row per source, target and class of the TRANSFER rows, without restorations."""
    moves = transfers[transfers["source"] < len(satellite_names)]
    keys, indices = np.unique(moves[["source", "target", "class_index"]], return_inverse=True)
    tile_counts = np.bincount(indices, moves["tile_count"], len(keys)).astype(np.int64)
    rows = (
        (satellite_names[source], satellite_names[target], class_names[class_index], tile_count)
        for (source, target, class_index), tile_count in zip(
            keys.tolist(), tile_counts.tolist(), strict=True
        )
    )
    write_table(path, COLUMN_NAMES, rows)
