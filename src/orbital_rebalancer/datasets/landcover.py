"""Class mixes from the land cover under each satellite's recent ground track."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.image_manifest import has_placement_columns
from orbital_rebalancer.datasets.sources import list_unused_array_notices, read_npz
from orbital_rebalancer.scenario.keys import suggest_name
from orbital_rebalancer.scenario.schema import DataSettings
from orbital_rebalancer.scenario.tables import find_names, normalize_name

ARRAY_NAMES = ("percent", "class_names")
TRACK_POINT_COUNT = 720  # 0.5 degrees apart over one orbit
_Weights = dict[str, Annotated[float, msgspec.Meta(ge=0, le=1e9)]]

DEFAULT_MAPPING: Mapping[str, str | _Weights] = {
    "Water Bodies": "SeaLake",
    "Evergreen Needleleaf Forests": "Forest",
    "Evergreen Broadleaf Forests": "Forest",
    "Deciduous Needleleaf Forests": "Forest",
    "Deciduous Broadleaf Forests": "Forest",
    "Mixed Forests": "Forest",
    "Closed Shrublands": "HerbaceousVegetation",
    "Open Shrublands": "HerbaceousVegetation",
    "Woody Savannas": {"Forest": 1, "HerbaceousVegetation": 1},
    "Savannas": {"HerbaceousVegetation": 1, "Pasture": 1},
    "Grasslands": {"HerbaceousVegetation": 1, "Pasture": 1},
    "Permanent Wetlands": "River",
    "Croplands": {"AnnualCrop": 3, "PermanentCrop": 1},
    "Urban and Built-up Lands": {"Residential": 2, "Industrial": 1, "Highway": 1},
    "Cropland/Natural Vegetation Mosaics": {"PermanentCrop": 1, "Pasture": 1},
    "Permanent Snow and Ice": {},
    "Barren": {},
}
"""IGBP class to EuroSAT classes, by relative weight. A modelling assumption, not a measurement."""


def list_landcover_notices(data: DataSettings, manifest_columns: Sequence[str] = ()) -> list[str]:
    """Name the unused arrays of data.landcover, if the label counts were derived from it."""
    if data.skew != "ground_track" or data.label_counts is not None or data.landcover is None:
        return []
    if has_placement_columns(manifest_columns):
        return []
    return list_unused_array_notices(Path(data.landcover), ARRAY_NAMES)


def compute_track_mixes(data: DataSettings, class_names: Sequence[str], world: World) -> FloatArray:
    """Return class shares over the data.track_duration_s before mission time 0."""
    times_s = np.linspace(-data.track_duration_s, 0, TRACK_POINT_COUNT)
    percent, weights = _read_landcover(data, class_names)
    covers, is_propagated = _look_up_covers(percent, world, times_s)
    cover_totals = covers.sum(1, np.float64, where=is_propagated[..., np.newaxis])
    class_totals = np.einsum("sk,kc->sc", cover_totals, weights)
    totals = class_totals.sum(axis=1, keepdims=True)
    _require_cover(totals, world, "data.track_duration_s")
    return np.asarray(class_totals / totals)


def draw_track_labels(
    data: DataSettings,
    class_names: Sequence[str],
    world: World,
    times_s: FloatArray,
    rng: np.random.Generator,
) -> IntArray:
    """Return [satellite, time]: a class drawn from the land cover below the satellite.

    Over land cover without a class, it is drawn from the satellite's other images.
    """
    percent, weights = _read_landcover(data, class_names)
    labels = np.empty((world.satellite_count, len(times_s)), np.int64)
    for first in range(0, len(times_s), TRACK_POINT_COUNT):
        points = slice(first, first + TRACK_POINT_COUNT)
        covers, is_propagated = _look_up_covers(percent, world, times_s[points])
        bounds = (covers @ weights).cumsum(axis=2)
        draws = rng.random(is_propagated.shape) * bounds[..., -1]
        has_class = is_propagated & (bounds[..., -1] > 0)
        labels[:, points] = np.where(has_class, (bounds > draws[..., None]).argmax(axis=2), -1)
    _require_cover((labels >= 0).sum(axis=1), world, "data.capture_duration_s")
    for row in labels:
        row[row < 0] = rng.choice(row[row >= 0], np.count_nonzero(row < 0))
    return labels


def _require_cover(totals: FloatArray | IntArray, world: World, duration_key: str) -> None:
    if not totals.all():
        raise InputError(
            f"the ground track of {world.node_names[totals.argmin()]} has no land cover that maps "
            f"to a class. Raise {duration_key} or extend data.landcover_classes"
        )


def _read_landcover(
    data: DataSettings, class_names: Sequence[str]
) -> tuple[FloatArray, FloatArray]:
    """Return percent[row, column, land-cover class], and the result of _build_weights."""
    if data.landcover is None:
        raise InputError('data.skew = "ground_track" needs a grid file in data.landcover')
    arrays = read_npz(Path(data.landcover), ARRAY_NAMES)
    percent, cover_names = arrays["percent"], arrays["class_names"].astype(str).ravel().tolist()
    if percent.shape[2:] != (len(cover_names),) or not percent.size:
        raise InputError(
            f"{data.landcover}: percent has shape {percent.shape}; "
            f"expected (row, column, {len(cover_names)} class_names)"
        )
    if percent.dtype.kind not in "iuf" or not ((percent >= 0) & (percent <= 100)).all():
        raise InputError(f"{data.landcover}: percent must hold numbers from 0 to 100")
    return percent, _build_weights(data.landcover_classes or {}, cover_names, class_names)


def _look_up_covers(
    percent: FloatArray, world: World, times_s: FloatArray
) -> tuple[FloatArray, BoolArray]:
    """Return the cell of percent below each [satellite, time], and whether it is valid."""
    if (subpoints := world.get_subpoints(times_s)) is None:
        raise InputError(
            'data.skew = "ground_track" needs orbits, but the scenario has only tables'
        )
    is_propagated = np.isfinite(subpoints[0] + subpoints[1])  # SGP4 can fail before mission time 0
    latitudes_deg, longitudes_deg = np.nan_to_num(subpoints)
    row_count, column_count, _ = percent.shape
    rows = np.minimum(((90 - latitudes_deg) / 180 * row_count).astype(int), row_count - 1)
    columns = ((longitudes_deg + 180) / 360 * column_count).astype(int) % column_count
    return percent[rows, columns], is_propagated


def _build_weights(
    overrides: Mapping[str, object], cover_names: Sequence[str], class_names: Sequence[str]
) -> FloatArray:
    """Return weights[land-cover class, data set class], whose rows sum to 1 or 0."""
    mapping: dict[str, object] = {name: DEFAULT_MAPPING.get(name) for name in cover_names}
    for name, override in overrides.items():
        mapping[cover_names[_find_name(name, cover_names, "data.landcover_classes")]] = override
    weights = np.zeros((len(cover_names), len(class_names)))
    for row, name in zip(weights, cover_names, strict=True):
        key = f'data.landcover_classes."{name}"'
        try:
            targets = msgspec.convert(mapping[name], str | _Weights)
        except msgspec.ValidationError as error:
            raise InputError(
                f"{key}: expected a class name, or a table of class names and weights >= 0"
            ) from error
        for target, weight in ({targets: 1} if isinstance(targets, str) else targets).items():
            row[_find_name(target, class_names, key)] += weight
        row /= row.sum() or 1
    return weights


def _find_name(name: str, names: Sequence[str], key: str) -> int:
    index = int(find_names([name], names, normalize_name)[0])
    if index < 0:
        suggestion = suggest_name(name, names) or f" Expected one of: {', '.join(names)}."
        raise InputError(f"{key}: unknown class {name!r}.{suggestion}")
    return index
