"""A seeded generator of realistic fleets. A fleet depends only on the seed and its index.

The ranges surround a fleet like Planet's: 207 satellites in sun-synchronous orbits with one
terminal of 100 Mbit/s each, 12 stations, tiles of 100 MB and batteries of 77 Wh.
"""

import math
import random
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.data_sets import DATA_SETS, prepare_source
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import write_table

STATIONS = (
    (78.2, 15.4), (53.1, 8.8), (64.8, -147.7), (48.1, -119.7), (47.1, -98.8), (64.0, -22.6),
    (-46.5, 168.4), (-53.0, -70.8), (-72.0, 2.5), (20.8, -156.3), (-29.0, 115.3), (-25.9, 27.7),
)  # fmt: skip
MAX_STATION_LATITUDE_MARGIN_DEG = 5
SKEWS = ("dirichlet", "shards", "ground_track", "plane_shards", "ocean", "hot_spot", "iid")
PRETRAINED_MODEL = "pretrained_models:build_truncated_resnet18"
MODELS = (
    "patch_cnn", "conv_net", "patch_cnn", "patch_cnn", "conv_net",
    "patch_cnn", "patch_cnn", "conv_net", "patch_cnn", PRETRAINED_MODEL,
)  # fmt: skip
"""By the fleet's index, so that 30 fleets have three pretrained models."""
DATA_SET_WEIGHTS = {"eurosat": 10, "eurosat20": 3, "merced": 2, "eurosat30": 2, "mixed45": 3}
TRAINED_ACCURACIES = {
    "patch_cnn": {
        "eurosat": 0.92, "eurosat20": 0.84, "merced": 0.82, "eurosat30": 0.79, "mixed45": 0.78,
    },
    "conv_net": {
        "eurosat": 0.91, "eurosat20": 0.82, "merced": 0.79, "eurosat30": 0.75, "mixed45": 0.74,
    },
    PRETRAINED_MODEL: {"eurosat": 0.93, "eurosat20": 0.82, "merced": 0.9},
}  # fmt: skip
"""Validation accuracies of shampoo on unlimited and balanced tiles, after 240,000 samples for
patch_cnn, 104,000 for conv_net and 15,000 for the pretrained model."""
TARGET_GAP_RANGE = (0.04, 0.11)
GROUND_TRACK_TARGET_GAP = 0.05
"""Is added, because real ground tracks leave a fleet only about 100 tiles of some classes."""


class Fleet(NamedTuple):
    index: int
    data_set: str
    settings: dict[str, Any]
    """Scenario keys, except those that name files."""
    speed_ratios: list[float]
    """Each satellite's tiles_per_s over training.tiles_per_s."""


class _Generator(random.Random):
    def draw_log_uniform(self, low: float, high: float, exponent: float = 1.0) -> float:
        """Round to two digits. An exponent above 1 favors low values."""
        return float(f"{low * (high / low) ** self.random() ** exponent:.2g}")


def draw_fleet(seed: int, index: int) -> Fleet:
    generator = _Generator(f"fleet {seed} {index}")
    model, skew = MODELS[index % len(MODELS)], SKEWS[(seed + index) % len(SKEWS)]
    # A ground track has no aerial classes, and too few urban tiles to divide into subclasses.
    names = ["eurosat"] if skew == "ground_track" else list(TRAINED_ACCURACIES[model])
    data_set = generator.choices(names, [DATA_SET_WEIGHTS[name] for name in names])[0]
    settings = _draw_network(generator) | _draw_energy(generator)
    settings |= _draw_data(generator, data_set, skew, settings["constellation.planes"])
    gap = generator.uniform(*TARGET_GAP_RANGE) + GROUND_TRACK_TARGET_GAP * (skew == "ground_track")
    settings |= {
        "training.model": model,
        "training.model_bytes": generator.draw_log_uniform(15e6, 100e6),
        "training.tiles_per_s": generator.draw_log_uniform(0.25, 5),
        "training.target_accuracy": round(TRAINED_ACCURACIES[model][data_set] - gap, 2),
        "training.horizon_s": 2 * 86400,
    }
    if model == PRETRAINED_MODEL:
        settings["data.tile_size"] = 32
    count = settings["constellation.planes"] * settings["constellation.satellites_per_plane"]
    generations = generator.choice([[1], [1], [0.5, 1, 2], [0.2, 1, 1, 4]])
    return Fleet(index, data_set, settings, generator.choices(generations, k=count))


def build_scenario(fleet: Fleet, data_directory: Path, output_directory: Path) -> Scenario:
    """Write the files that the fleet needs into output_directory, and return its scenario."""
    source = prepare_source(fleet.data_set, data_directory, output_directory / "data")
    settings = fleet.settings | {"data.source": str(source)}
    if settings["data.skew"] == "ground_track":
        settings["data.landcover"] = str(data_directory / "landcover_igbp.npz")
    if settings["training.model"] == PRETRAINED_MODEL:
        settings["import_directories"] = [str(Path(__file__).resolve().parents[1])]
    if set(fleet.speed_ratios) != {1}:
        path = output_directory / "data" / f"processors{fleet.index:02}.csv"
        path.parent.mkdir(parents=True, exist_ok=True)
        rates = [round(ratio * settings["training.tiles_per_s"], 4) for ratio in fleet.speed_ratios]
        rows = [(f"sat{index}", rate) for index, rate in enumerate(rates)]
        write_table(path, ["satellite", "tiles_per_s"], rows)
        settings["constellation.overrides"] = str(path)
    return apply_overrides(Scenario(), settings)


def describe_fleet(fleet: Fleet) -> str:
    settings = fleet.settings
    return (
        f"{len(fleet.speed_ratios)} satellites, {settings['links.terminal_count']} x "
        f"{settings['links.min_rate_bps'] / 1e6:g} Mbit/s, "
        f"{len(settings['ground.stations'])} stations, {settings['data.skew']}, {fleet.data_set}, "
        f"{settings['training.model'].rpartition('build_')[2]}"
    )


def _draw_network(generator: _Generator) -> dict[str, Any]:
    plane_count = generator.randint(5, 16)
    inclination_deg = generator.choice([97.4, 97.4, 70.0, 53.0])
    max_latitude_deg = inclination_deg + MAX_STATION_LATITUDE_MARGIN_DEG
    stations = [list(station) for station in STATIONS if abs(station[0]) < max_latitude_deg]
    station_count = min(generator.choice([1, 2, 3, 4, 6, 8, 10, 12, 12]), len(stations))
    rate_bps = generator.draw_log_uniform(50e6, 10e9, exponent=2)
    return {
        "constellation.planes": plane_count,
        "constellation.satellites_per_plane": generator.randint(
            math.ceil(100 / plane_count), 300 // plane_count
        ),
        "constellation.altitude_km": generator.randrange(450, 701, 25),
        "constellation.inclination_deg": inclination_deg,
        "links.terminal_count": generator.choice([1, 1, 2, 2, 3, 4]),
        "links.max_range_km": generator.choice([1500, 2000, 2000, 3000, 4000, 5000]),
        "links.min_rate_bps": rate_bps,
        "links.max_rate_bps": min(rate_bps * generator.choice([1, 1, 2.5]), 10e9),
        "ground.stations": generator.sample(stations, station_count),
        "ground.terminal_count": generator.choice([1, 1, 2]),
        "ground.rate_bps": generator.draw_log_uniform(20e6, 1.2e9),
        "ground.uplink_rate_bps": generator.draw_log_uniform(100e3, 10e6, exponent=2),
        "ground.archive": False,
    }


def _draw_energy(generator: _Generator) -> dict[str, Any]:
    battery_wh, idle_w = generator.randint(40, 130), generator.randint(5, 10)
    transmit_w = generator.draw_log_uniform(10, 40)
    return {
        "energy.battery_wh": battery_wh,
        "energy.reserve_wh": round(0.39 * battery_wh, 1),
        "energy.initial_wh": round(generator.uniform(0.55, 0.7) * battery_wh, 1),
        "energy.allowance_wh_per_orbit": round(generator.uniform(3.2, 5.5) * idle_w, 1),
        "energy.eclipse_factor": 0,
        "energy.idle_w": idle_w,
        "energy.compute_w": generator.draw_log_uniform(4, 20),
        "energy.transmit_w": transmit_w,
        "energy.receive_w": transmit_w / 2,
    }


def _draw_data(generator: _Generator, data_set: str, skew: str, plane_count: int) -> dict[str, Any]:
    tile_count = int(generator.draw_log_uniform(500, 2000))
    tile_bytes = generator.draw_log_uniform(5e6, 300e6, exponent=0.6)
    settings = {
        "data.skew": skew,
        "data.tiles_per_satellite": tile_count,
        "data.tile_bytes": tile_bytes,
        "data.storage_bytes": tile_count * tile_bytes * generator.choice([1.5, 3.6, 10]),
    }
    class_count = DATA_SETS[data_set].class_count
    if skew == "dirichlet":
        settings["data.alpha"] = generator.draw_log_uniform(0.03, 0.3)
    elif skew.endswith("shards"):
        min_count = math.ceil(class_count / plane_count) if skew == "plane_shards" else 1
        share = generator.uniform(0.1, 0.3)
        settings["data.classes_per_satellite"] = max(round(share * class_count), min_count)
    elif skew in ("ocean", "hot_spot") and data_set == "merced":
        settings["data.water_class"] = "beach"
    return settings
