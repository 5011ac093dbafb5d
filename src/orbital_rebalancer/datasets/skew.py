"""How many tiles of each class every satellite starts with."""

from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.landcover import compute_track_mixes
from orbital_rebalancer.datasets.layout import summarize_names
from orbital_rebalancer.scenario.schema import DataSettings, Scenario
from orbital_rebalancer.scenario.tables import find_names, normalize_name, read_table

MAX_TILE_COUNT = 2**31 - 1
OCEAN_SATELLITE_SHARE = 0.4
OCEAN_LAND_ALPHA = 0.2
BALANCED_SATELLITE_SHARE = 0.05
HIGH_WATER_SHARE = 0.9
LOW_WATER_SHARE = 0.1
_RANDOM_PURPOSE = int.from_bytes(b"skew")


def build_label_counts(scenario: Scenario, class_names: Sequence[str], world: World) -> IntArray:
    """Return int64[satellite, class] from data.label_counts, or else from data.skew."""
    data = scenario.data
    satellite_names = world.node_names[: world.satellite_count]
    if data.label_counts is not None:
        counts = _read_label_counts(data.label_counts, satellite_names, class_names)
    else:
        rng = np.random.default_rng([scenario.seed, _RANDOM_PURPOSE])
        mixes = _draw_mixes(data, class_names, world, rng)
        counts = _round_mixes(mixes, data.tiles_per_satellite, rng)
    origin = data.label_counts or "data.tiles_per_satellite"
    require_storable_counts(counts, origin, data, world, bool(data.capture_duration_s))
    return counts


def divide_classes(
    scenario: Scenario, class_names: Sequence[str], class_sizes: IntArray, world: World
) -> IntArray:
    """Return int64[satellite, class] with the column sums class_sizes.

    A class is divided in proportion to data.label_counts or data.skew, or evenly if it has no
    share there.
    """
    data, rng = scenario.data, np.random.default_rng([scenario.seed, _RANDOM_PURPOSE])
    if data.label_counts is not None:
        names = world.node_names[: world.satellite_count]
        weights = _read_label_counts(data.label_counts, names, class_names).astype(np.float64)
    else:
        weights = _draw_mixes(data, class_names, world, rng)
    weights = np.where(weights.any(axis=0), weights, 1.0)
    shares = (weights / weights.sum(axis=0)).T[:, np.newaxis]
    columns = [_round_mixes(row, size, rng) for row, size in zip(shares, class_sizes, strict=True)]
    return np.ascontiguousarray(np.concatenate(columns).T)


def require_storable_counts(
    counts: IntArray, origin: str, data: DataSettings, world: World, is_captured: bool
) -> None:
    """Raise InputError, which names origin, if the tiles exceed a store or the range of ids.

    If is_captured, they may exceed a store, since a full one skips its captures.
    """
    totals = counts.sum(axis=1, dtype=np.float64)
    if not 0 < totals.sum() <= MAX_TILE_COUNT:
        raise InputError(
            f"{origin}: {totals.sum():,.0f} tiles in all; expected 1 to {MAX_TILE_COUNT:,}"
        )
    overfull = np.flatnonzero(totals * data.tile_bytes > world.storage_bytes)
    if len(overfull) and not is_captured:
        index = overfull[0]
        raise InputError(
            f"{origin}: {world.node_names[index]} holds {totals[index]:,.0f} tiles of "
            f"data.tile_bytes = {data.tile_bytes:g}, above its "
            f"storage_bytes = {world.storage_bytes[index]:g}"
        )


def _read_label_counts(
    path: str, satellite_names: Sequence[str], class_names: Sequence[str]
) -> IntArray:
    table = read_table(path, ["satellite"])
    columns = table.match_columns(["satellite", *class_names])
    if missing := [name for name in class_names if name not in columns]:
        raise InputError(f"{path}: no column for the classes {summarize_names(missing)}")
    indices = table.get_indices("satellite", satellite_names, unique=True)
    if missing := np.delete(satellite_names, indices).tolist():
        raise InputError(
            f"{path}: no row for {summarize_names(missing)}. An empty satellite has a row of zeros"
        )
    counts = np.zeros((len(satellite_names), len(class_names)), np.int64)
    counts[indices] = np.column_stack([table.get_integers(name, default=0) for name in class_names])
    return counts


def _draw_mixes(
    data: DataSettings, class_names: Sequence[str], world: World, rng: np.random.Generator
) -> FloatArray:
    """Return each satellite's class shares."""
    count, class_count = world.satellite_count, len(class_names)
    match data.skew:
        case "iid":
            return np.full((count, class_count), 1 / class_count)
        case "dirichlet":
            return rng.dirichlet(np.full(class_count, data.alpha), count)
        case "shards":
            return _draw_shards(count, class_count, data.classes_per_satellite, rng)
        case "plane_shards":
            planes, plane_ranks = np.unique(world.plane_indices, return_inverse=True)
            plane_mixes = _draw_shards(len(planes), class_count, data.classes_per_satellite, rng)
            return plane_mixes[plane_ranks]
        case "ground_track":
            return compute_track_mixes(data, class_names, world)
        case "ocean":
            is_ocean = rng.permutation(count) < round(OCEAN_SATELLITE_SHARE * count)
            water_shares = np.where(is_ocean, HIGH_WATER_SHARE, LOW_WATER_SHARE)
            land_mixes = rng.dirichlet(np.full(class_count - 1, OCEAN_LAND_ALPHA), count)
            land_shares = land_mixes * (1 - water_shares[:, np.newaxis])
            mixes: FloatArray = np.insert(
                land_shares, _find_water(data, class_names), water_shares, axis=1
            )
            return mixes
        case "hot_spot":
            land_mixes = np.eye(class_count - 1)[rng.integers(class_count - 1, size=count)]
            land_shares = land_mixes * (1 - HIGH_WATER_SHARE)
            mixes = np.insert(land_shares, _find_water(data, class_names), HIGH_WATER_SHARE, axis=1)
            is_balanced = rng.permutation(count) < max(1, round(BALANCED_SATELLITE_SHARE * count))
            mixes[is_balanced] = 1 / class_count
            return mixes


def _find_water(data: DataSettings, class_names: Sequence[str]) -> int:
    index = int(find_names([data.water_class], class_names, normalize_name)[0])
    if index < 0:
        raise InputError(
            f"data.water_class = {data.water_class!r}, which data.skew = {data.skew!r} needs, "
            f"is not one of the classes: {', '.join(class_names)}"
        )
    return index


def _draw_shards(
    satellite_count: int, class_count: int, shard_count: int, rng: np.random.Generator
) -> FloatArray:
    """Give each satellite shard_count random classes, such that all classes are equally common."""
    if shard_count > class_count:
        raise InputError(
            f"data.classes_per_satellite = {shard_count} exceeds the {class_count} classes"
        )
    mixes = np.zeros((satellite_count, class_count))
    holder_counts = np.zeros(class_count)
    for satellite in rng.permutation(satellite_count):
        classes = np.argsort(holder_counts + rng.random(class_count))[:shard_count]
        holder_counts[classes] += 1
        mixes[satellite, classes] = 1 / shard_count
    return mixes


def _round_mixes(mixes: FloatArray, tile_count: int, rng: np.random.Generator) -> IntArray:
    """Round by systematic sampling: rows sum to tile_count, and no class is favored."""
    bounds = np.round(mixes.cumsum(axis=1) * tile_count, 6) + rng.random((len(mixes), 1))
    bounds[:, -1] = tile_count
    return np.asarray(np.diff(bounds.astype(np.int64).clip(max=tile_count), axis=1, prepend=0))
