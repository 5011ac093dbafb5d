"""Time data set loading, rendering and provisioning, beside a bare write of as many bytes.

Usage: python benchmarks/provisioning.py SCENARIO SCRATCH_DIRECTORY [KEY=VALUE ...]
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.files import publish_file
from orbital_rebalancer.base.processes.parallel import get_core_count, map_in_workers
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.cache import DIRECTORY_VARIABLE
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.provisioning import provision_segments
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.records.references import REFERENCE_BYTES
from orbital_rebalancer.records.tiles import verify_records
from orbital_rebalancer.scenario.loader import load_scenario


def time_call(label, function, *arguments):
    start_s = time.perf_counter()
    result = function(*arguments)
    print(f"{label:28}{time.perf_counter() - start_s:8.4f} s", flush=True)
    return result


def main():
    scenario_path, scratch_directory, *overrides = sys.argv[1:]
    os.makedirs(scratch_directory, exist_ok=True)
    scenario = load_scenario(scenario_path, overrides)
    world = build_world(scenario)
    satellites = range(world.satellite_count)
    print(f"{len(satellites)} satellites, {get_core_count()} cores")
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        os.environ[DIRECTORY_VARIABLE] = directory
        time_call("load_dataset, cold", load_dataset, scenario)
        dataset = time_call("load_dataset, cached", load_dataset, scenario)
        counts = build_label_counts(scenario, dataset.spec.class_names, world)
        archive = TileArchive(dataset, counts, scenario, world)
        tile_count = int(counts[0].sum())
        records = time_call(f"render {tile_count} tiles", archive.render_records, 0, tile_count)
        time_call(f"verify {tile_count} tiles", verify_records, records, np.arange(tile_count))
        paths = [Path(directory, "satellites", str(index), "tiles") for index in satellites]
        time_call("provision_segments", provision_segments, archive, satellites, paths)
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        time_call(
            "bare write and fsync",
            map_in_workers,
            lambda index: publish_file(
                Path(directory, str(index)), [bytes(REFERENCE_BYTES * tile_count)]
            ),
            satellites,
            len(satellites),
        )


if __name__ == "__main__":
    main()
