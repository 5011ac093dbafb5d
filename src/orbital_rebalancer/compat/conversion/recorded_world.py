"""Builds the world of an unconverted run from its original inputs. It changes no file."""

from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.conversion.relocation import read_relocated_scenario
from orbital_rebalancer.compat.conversion.stored_readers import select_stored_readers
from orbital_rebalancer.constellation.world import World, build_world
from orbital_rebalancer.jobs.fingerprint import has_input_hash
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import read_contacts, read_world
from orbital_rebalancer.results.log_reader import read_genesis
from orbital_rebalancer.scenario.validation import get_input_paths

HASHED_KEYS = ("constellation.elements", "constellation.overrides")
"""The inputs of a world whose edits need not change its sunlight or its table of contacts."""


def rebuild_older_world(directory: RunDirectory) -> World:
    """Return the run's world. Raise InputError if its input files are absent or have changed."""
    scenario = read_relocated_scenario(directory)
    with select_stored_readers(directory):
        world = build_world(scenario)
    rows = world.contacts.rows  # a whole table, or no rows if contacts are computed on demand
    if not (
        world.node_names == read_genesis(directory).node_names
        and _are_close(world.energy.sunlight, read_world(directory).sunlight)
        and _are_close(rows, read_contacts(directory)[: len(rows)])
    ):
        raise InputError("the constellation's input files have changed since the run.")
    hashes = read_identity(directory).description.input_hashes
    for key, path in get_input_paths(scenario).items():
        if (
            key in HASHED_KEYS
            and key in hashes
            and not has_input_hash(key, Path(path), hashes[key])
        ):
            raise InputError(f"{key} has changed since the run.")
    return world


def _are_close(first: RecordArray, second: RecordArray) -> bool:
    return len(first) == len(second) and all(
        np.allclose(first[name], second[name], rtol=1e-6, atol=0.1)
        for name in first.dtype.names or ()
        if name != "light_s" or second[name].any()  # runs of format 1 recorded no light times
    )
