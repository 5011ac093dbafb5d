"""Time and peak memory of loading a manifest: python benchmarks/manifest_scale.py ROWS DIRECTORY.

The images are distinct 8 x 8 PPM files, placed by coordinates on the 600 default satellites.
"""

import resource
import sys
import time
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.placement import place_tiles
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario

SPLITS = ["train"] * 8 + ["validation", "test"]


def write_source(row_count: int, directory: Path) -> None:
    rng = np.random.default_rng(0)
    (directory / "images").mkdir(parents=True)
    with (directory / "manifest.csv").open("w") as file:
        print("path,label,split,latitude_deg,longitude_deg,region", file=file)
        for row, point in enumerate(rng.uniform([-50, -180], [50, 180], (row_count, 2))):
            (directory / f"images/{row}.ppm").write_bytes(b"P6 8 8 255\n" + rng.bytes(192))
            cells = f"{row}.ppm", row // 10 % 10, SPLITS[row % 10], *point.round(4), row % 7
            print(*cells, sep=",", file=file)


def measure_load(directory: Path) -> str:
    paths = {"data.source": directory / "images", "data.manifest": directory / "manifest.csv"}
    world = build_world(scenario := apply_overrides(Scenario(), paths))
    start_s = time.perf_counter()
    dataset = load_dataset(scenario)
    loaded_s = time.perf_counter()
    _, counts = place_tiles(scenario, dataset, world)
    peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9
    return (
        f"{counts.sum():,} tiles, load {loaded_s - start_s:.1f} s, "
        f"placement {time.perf_counter() - loaded_s:.1f} s, peak {peak_gb:.2f} GB"
    )


if __name__ == "__main__":
    write_source(int(sys.argv[1]), source_directory := Path(sys.argv[2]))
    for name in ("first", "cached"):
        print(name, call_in_worker(lambda: measure_load(source_directory)), flush=True)
