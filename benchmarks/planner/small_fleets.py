"""A seeded generator of small, uneven fleets, and of the same fleets with more of one resource."""

import random
from pathlib import Path
from typing import Any, NamedTuple

from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import write_table

CLASS_NAMES = (
    "AnnualCrop", "Forest", "HerbaceousVegetation", "Highway", "Industrial", "Pasture",
    "PermanentCrop", "Residential", "River", "SeaLake",
)  # fmt: skip
RESOURCES = "stations", "energy", "processor", "storage"
TOPOLOGIES = (
    (2, 4, 6000, 20_000, "nearest"),
    (1, 4, 8000, 30_000, "nearest"),
    (1, 6, 4000, 16_000, "nearest"),
    (1, 12, 1200, 6000, "rings"),
    (2, 3, 6000, 20_000, "nearest"),
    (2, 4, 2500, 9000, "nearest"),
)
"""Planes, satellites per plane, altitude_km, max_range_km and pattern. The last mesh is split."""
TOPOLOGY_KEYS = (
    "constellation.planes",
    "constellation.satellites_per_plane",
    "constellation.altitude_km",
    "links.max_range_km",
    "links.pattern",
)
HORIZON_S = 20_000


class Satellite(NamedTuple):
    """A row of constellation.overrides."""

    tiles_per_s: float
    initial_wh: float
    allowance_wh_per_orbit: float
    storage_bytes: float


class SmallFleet(NamedTuple):
    settings: dict[str, Any]
    """Scenario keys, except those that name files."""
    satellites: list[Satellite]
    label_counts: list[list[int]]


def draw_small_fleet(index: int, resource: str | None = None) -> SmallFleet:
    """Return the fleet of index, with more of resource if that is one of RESOURCES."""
    generator = random.Random(f"small fleet {index}")
    settings: dict[str, Any] = dict(zip(TOPOLOGY_KEYS, generator.choice(TOPOLOGIES), strict=True))
    count = settings["constellation.planes"] * settings["constellation.satellites_per_plane"]
    stations = generator.sample([list(item) for item in Scenario().ground.stations], 8)
    link_bps, tile_bytes = generator.choice([5e7, 1e9, 1e9]), generator.choice([1e6, 2.7e7])
    ground_bps, uplink_bps = generator.choice([(1e9, 1e9), (1e8, 1e6), (5e6, 1e5)])
    settings |= {
        "links.min_rate_bps": link_bps,
        "links.max_rate_bps": 2.5 * link_bps,
        "ground.stations": stations[: generator.randint(1, 3)],
        "ground.rate_bps": ground_bps,
        "ground.uplink_rate_bps": uplink_bps,
        "energy.idle_w": 5,
        "data.tile_bytes": tile_bytes,
        "training.model_bytes": generator.choice([1e7, 1e7, 1e8]),
        "training.target_accuracy": 0.7,
        "training.horizon_s": HORIZON_S,
    }
    tiles_per_s = settings["training.tiles_per_s"] = generator.choice([0.2, 1, 10])
    label_counts = _draw_label_counts(generator, count)
    satellites = [
        Satellite(
            tiles_per_s * generator.choice([0.3, 1, 1, 1, 3]),
            generator.choice([49, 54, 66, 66]),
            generator.choice([60, 96, 96]),
            sum(counts) * tile_bytes * generator.choice([1, 1.5, 10]),
        )
        for counts in label_counts
    ]
    fast_index, speed_ratio = generator.randrange(count), generator.choice([10, 100, 500])
    if resource == "stations":
        settings["ground.stations"] = stations
    for row, item in enumerate(satellites):
        if resource == "energy":
            allowance_wh = 2 * item.allowance_wh_per_orbit
            item = item._replace(
                initial_wh=item.initial_wh + 20, allowance_wh_per_orbit=allowance_wh
            )
        elif resource == "processor" and row == fast_index:
            item = item._replace(tiles_per_s=speed_ratio * item.tiles_per_s)
        elif resource == "storage":
            item = item._replace(storage_bytes=10 * item.storage_bytes)
        satellites[row] = item
    return SmallFleet(settings, satellites, label_counts)


def _draw_label_counts(generator: random.Random, count: int) -> list[list[int]]:
    """Satellites take the classes in turn, so that each class has a holder with many tiles."""
    class_count = len(CLASS_NAMES)
    held_count = generator.choice([3, 5, class_count])
    small_count = generator.choice([0, 1, 2]) if count * held_count >= 3 * class_count else 0
    rows = []
    for index in range(count):
        tile_count = generator.choice([10, 25] if index < small_count else [150, 400])
        first = index * held_count
        rows.append(
            [tile_count * ((c - first) % class_count < held_count) for c in range(class_count)]
        )
    generator.shuffle(rows)
    return rows


def write_small_scenario(fleet: SmallFleet, directory: Path) -> Scenario:
    """Write the tables of fleet into directory, and return its scenario."""
    directory.mkdir(parents=True, exist_ok=True)
    settings = dict(fleet.settings)
    for key, columns, rows in (
        ("constellation.overrides", Satellite._fields, fleet.satellites),
        ("data.label_counts", CLASS_NAMES, fleet.label_counts),
    ):
        settings[key] = str(path := directory / f"{key}.csv")
        named_rows = [(f"sat{index}", *row) for index, row in enumerate(rows)]
        write_table(path, ["satellite", *columns], named_rows)
    return apply_overrides(Scenario(), settings)
