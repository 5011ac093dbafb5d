"""data.manifest: the class, split, placement and region of each image."""

import posixpath
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, NoReturn

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.constellation.notices import format_column_notice
from orbital_rebalancer.datasets.labels import find_unlabelled_marker, unify_spellings
from orbital_rebalancer.datasets.source_image import SourceImage
from orbital_rebalancer.scenario.table_headers import MISSING_VALUES, names_column
from orbital_rebalancer.scenario.tables import read_table

REQUIRED_COLUMNS = ("path", "label")
TEXT_COLUMNS = ("label", "split", "satellite", "region")
COORDINATE_LIMITS_DEG = {"latitude_deg": 90, "longitude_deg": 180}
CAPTURE_TIME_COLUMN = "capture_time_s"
MAX_CAPTURE_TIME_S = 1e8
"""About three years. A larger value is probably a Unix time."""
NUMBER_COLUMNS = (*COORDINATE_LIMITS_DEG, CAPTURE_TIME_COLUMN)
OPTIONAL_COLUMNS = (*TEXT_COLUMNS[1:], *NUMBER_COLUMNS)
SPLIT_NAMES = ("train", "validation", "test")
_SPLIT_ALIASES = {
    "training": "train",
    "val": "validation",
    "valid": "validation",
    "testing": "test",
}


@dataclass(frozen=True)
class ImageManifest:
    """One row per image. A field is None if its column is absent, and "" or NaN is no value."""

    origin: str
    """The file or function, for messages."""
    describe_row: Callable[[int], str]
    paths: list[str]
    """For a function's items, the hashes of the images instead."""
    labels: list[str]
    splits: IntArray | None
    """Indices into SPLIT_NAMES."""
    satellites: list[str] | None
    coordinates_deg: FloatArray | None
    """[row, (latitude, longitude)]."""
    regions: list[str] | None
    notices: tuple[str, ...]
    columns: tuple[str, ...]
    read_image: Callable[[int], SourceImage] | None = None
    """Returns the image of a function's item."""
    capture_times_s: FloatArray | None = None

    def sort_rows(self, rows: IntArray, groups: IntArray) -> IntArray:
        """Return rows in the order of groups, and within a group by their placement and region."""
        texts = filter(None, (self.satellites, self.regions))
        keys: list[IntArray | FloatArray] = [np.unique(c, return_inverse=True)[1] for c in texts]
        keys += [] if self.coordinates_deg is None else list(self.coordinates_deg.T)
        keys += [] if self.capture_times_s is None else [self.capture_times_s]
        return rows[np.lexsort([*(key[rows] for key in keys), groups])]

    def reject_row(self, row_index: int, cause: str) -> NoReturn:
        raise InputError(f"{self.describe_row(row_index)}: {cause}")


class ManifestColumns(NamedTuple):
    """The columns as they were read, before any validation."""

    paths: list[str]
    texts: dict[str, list[str]]
    coordinates: dict[str, FloatArray]
    """Has both keys of COORDINATE_LIMITS_DEG, or is empty."""
    capture_times_s: FloatArray | None


def has_placement_columns(columns: Container[str]) -> bool:
    return "satellite" in columns or "latitude_deg" in columns


def _normalize_path(cell: str) -> str:
    return posixpath.normpath(cell.replace("\\", "/"))


def read_image_manifest(path: str, has_file: Callable[[str], bool]) -> ImageManifest:
    """has_file tells whether data.source has a path. Such a row is no comment, despite a #."""

    def is_data_row(cells: Mapping[str, str]) -> bool:
        paths = (cell for name, cell in cells.items() if names_column(name, "path"))
        return not is_format_8_reading() and any(map(has_file, map(_normalize_path, paths)))

    table = read_table(path, REQUIRED_COLUMNS, OPTIONAL_COLUMNS, is_data_row)
    texts = {name: table.get_text(name) for name in TEXT_COLUMNS if table.has_column(name)}
    coordinates = {}
    if any(map(table.has_column, COORDINATE_LIMITS_DEG)):
        coordinates = {
            name: table.get_numbers(name, allow_empty=True) for name in COORDINATE_LIMITS_DEG
        }
    capture_times_s = None
    if table.has_column(CAPTURE_TIME_COLUMN):
        capture_times_s = table.get_numbers(CAPTURE_TIME_COLUMN, allow_empty=True)
    paths = list(map(_normalize_path, table.get_text("path")))
    return build_image_manifest(
        path,
        partial(_describe_table_row, path, table.row_numbers),
        ManifestColumns(paths, texts, coordinates, capture_times_s),
        tuple(format_column_notice(path, table.list_unknown_columns())),
    )


def _describe_table_row(path: str, row_numbers: Sequence[int], row_index: int) -> str:
    return f"{path}, row {row_numbers[row_index]}"


def build_image_manifest(
    origin: str,
    describe_row: Callable[[int], str],
    columns: ManifestColumns,
    notices: tuple[str, ...],
) -> ImageManifest:
    """Validate columns."""
    paths, texts, coordinates, capture_times_s = columns
    label_cells = texts["label"]
    texts = {
        name: ["" if _is_empty_cell(name, cell) else cell for cell in cells]
        for name, cells in texts.items()
    }
    splits = _parse_splits(texts["split"]) if "split" in texts else None
    coordinates_deg = np.column_stack(list(coordinates.values())) if coordinates else None
    manifest = ImageManifest(
        origin,
        describe_row,
        paths,
        unify_spellings(texts["label"]),
        splits,
        texts.get("satellite"),
        coordinates_deg,
        unify_spellings(texts["region"]) if "region" in texts else None,
        notices,
        (*texts, *coordinates, *[CAPTURE_TIME_COLUMN] * (capture_times_s is not None)),
        capture_times_s=capture_times_s,
    )
    if capture_times_s is not None:
        for row in np.flatnonzero(abs(capture_times_s) > MAX_CAPTURE_TIME_S)[:1]:
            cause = f"capture_time_s = {capture_times_s[row]:g}: expected seconds of mission time"
            manifest.reject_row(row, f"{cause}, up to {MAX_CAPTURE_TIME_S:g}.")
    if "" in manifest.labels:
        cell = label_cells[row_index := manifest.labels.index("")]
        cause = f", since {cell!r} stands for an empty cell" if cell else ""
        manifest.reject_row(row_index, f"label has no value{cause}: expected a class name.")
    if not is_format_8_reading() and (marker := find_unlabelled_marker(set(manifest.labels))):
        manifest.reject_row(
            manifest.labels.index(marker),
            f"label = {marker}: ambiguous: it may be a class or mark an unlabelled image. Remove "
            "such images, or give the class a name.",
        )
    for row in np.flatnonzero(splits < 0)[:1] if splits is not None else ():
        cause = f"split = {texts['split'][row]!r}: expected train, validation or test."
        manifest.reject_row(row, cause)
    for name, values in coordinates.items():
        limit = COORDINATE_LIMITS_DEG[name]
        for row in np.flatnonzero(abs(values) > limit)[:1]:
            manifest.reject_row(row, f"{name} = {values[row]}: expected -{limit} to {limit}.")
    if coordinates_deg is not None:
        for row in np.flatnonzero(np.isnan(coordinates_deg).sum(axis=1) == 1)[:1]:
            manifest.reject_row(row, "expected both latitude_deg and longitude_deg, or neither.")
    return manifest


def _is_empty_cell(column: str, cell: str) -> bool:
    """A class can be named none. Only Python's spelling, None, may mark an unlabelled image."""
    return cell.lower() in MISSING_VALUES and not (column == "label" and cell in ("none", "NONE"))


def _parse_splits(cells: Sequence[str]) -> IntArray:
    """Return each cell's index in SPLIT_NAMES, or -1."""
    indices = {name: index for index, name in enumerate(SPLIT_NAMES)}
    indices |= {alias: indices[name] for alias, name in _SPLIT_ALIASES.items()}
    return np.array([indices.get(cell.lower(), -1) for cell in cells], np.int64)
