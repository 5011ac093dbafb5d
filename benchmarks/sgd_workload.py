"""The training work of a run without its links, disks or planner.

bare_sgd.py and flower_peer.py share it. Prepare it once, as a run's provisioning is cached:

    python benchmarks/sgd_workload.py SCENARIO WORKLOAD_DIRECTORY [KEY=VALUE ...]

Each satellite keeps the scenario's initial class counts, but draws its tiles from one shared
memory-mapped pool, which is cheaper than reading a store of its own.
"""

import argparse
import json
import os
import sys
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.loader import format_scenario, load_scenario
from orbital_rebalancer.training.client_round import ClientInput
from orbital_rebalancer.training.round import build_broadcast, compute_update, get_components
from orbital_rebalancer.training.sampler import compute_sample_counts
from orbital_rebalancer.training.server_state import initialize_state
from orbital_rebalancer.training.trainer import build_trainer


class Workload:
    """A prepared directory, with the scenario's trainer."""

    def __init__(self, directory):
        self.scenario = load_scenario(directory / "scenario.toml")
        spec = msgspec.json.decode((directory / "spec.json").read_bytes(), type=TileSpec)
        self.trainer = build_trainer(self.scenario, spec)
        with np.load(directory / "arrays.npz") as arrays:
            self.label_counts = arrays["label_counts"]
            self.validation = (arrays["validation_tiles"], arrays["validation_labels"])
        self._pool = np.asarray(np.load(directory / "pool.npy", mmap_mode="r"))
        self._pool_counts = self.label_counts.max(axis=0)

    def draw_samples(self, satellite, sample_count, rng):
        """Return tiles and labels: for each class, a random window of the pool."""
        held_counts = self.label_counts[satellite : satellite + 1]
        sampler = self.scenario.training.get_sampler()
        counts = compute_sample_counts(held_counts, sample_count, sampler, rng)[0]
        starts = self._pool_counts.cumsum() - self._pool_counts
        starts += rng.integers(self._pool_counts - counts, endpoint=True)
        windows = zip(starts, starts + counts, strict=True)
        tiles = np.concatenate([self._pool[start:stop] for start, stop in windows])
        return tiles, np.repeat(np.arange(len(counts)), counts)


def run_local_sgd(trainer, parameters, tiles, labels, rng):
    """Return the change of parameters in one satellite's round of unquantized FedAvgM."""
    layout, recipe = trainer.model.layout, Recipe()
    sample_counts = np.bincount(labels, minlength=layout.class_count)[None]
    broadcast = build_broadcast(layout, initialize_state(parameters), recipe, sample_counts)
    inputs = ClientInput(tiles, labels, rng, {})
    update = compute_update(trainer.model, recipe, broadcast, inputs).update
    return get_components(layout, recipe).update_codec.decode(update)[0].change


@cache
def load_workload(directory):
    """Load a workload once per process, and limit BLAS to one thread."""
    threadpool_limits(1)
    return Workload(Path(directory))


def parse_arguments(description):
    """Parse the options that both benchmarks take. Use taskset to choose the cores."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("workload", type=Path, help="the output of sgd_workload.py")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--samples", type=int, default=2048, help="per satellite and round")
    parser.add_argument(
        "--run", type=Path, help="take the rounds and mean samples from this run directory"
    )
    arguments = parser.parse_args()
    arguments.workload = str(arguments.workload.resolve())
    arguments.core_count = len(os.sched_getaffinity(0))
    if arguments.run:
        summary = json.loads((arguments.run / "summary.json").read_text())
        arguments.rounds = summary["round_count"]
        update_count = arguments.rounds * summary["satellite_count"]
        arguments.samples = round(summary["trained_sample_count"] / update_count)
    return arguments


def prepare_workload(scenario, directory):
    # Imported here so that they do not add to Flower's start-up time.
    from orbital_rebalancer.constellation.world import build_world
    from orbital_rebalancer.datasets.archive import TileArchive
    from orbital_rebalancer.datasets.dataset import load_dataset
    from orbital_rebalancer.datasets.skew import build_label_counts

    dataset, world = load_dataset(scenario), build_world(scenario)
    label_counts = build_label_counts(scenario, dataset.spec.class_names, world)
    archive = TileArchive(dataset, label_counts, scenario, world)
    id_ranges = zip(archive.class_offsets[:-1], label_counts.max(axis=0), strict=True)
    records = [archive.render_records(first_id, first_id + count) for first_id, count in id_ranges]
    directory.mkdir(parents=True)
    np.save(directory / "pool.npy", np.concatenate(records)[:, : dataset.spec.pixel_byte_count])
    np.savez(
        directory / "arrays.npz",
        label_counts=label_counts,
        validation_tiles=dataset.validation.tiles,
        validation_labels=dataset.validation.labels,
    )
    (directory / "spec.json").write_bytes(msgspec.json.encode(dataset.spec))
    (directory / "scenario.toml").write_text(format_scenario(scenario))


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    prepare_workload(load_scenario(sys.argv[1], sys.argv[3:]), Path(sys.argv[2]))
