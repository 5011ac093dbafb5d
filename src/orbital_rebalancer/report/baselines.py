"""The parts of a run's report that need its input files: orbits and predicted baselines."""

from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.checker.run_files import read_contacts, read_world
from orbital_rebalancer.constellation.world import World, build_world
from orbital_rebalancer.prediction.calibration import read_profile
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import has_input_hash
from orbital_rebalancer.runs.forecasts import load_forecast
from orbital_rebalancer.runs.identity import read_identity
from orbital_rebalancer.runs.log_reader import read_genesis
from orbital_rebalancer.runs.outputs import IDENTITY_FILE
from orbital_rebalancer.runs.relocation import read_relocated_scenario
from orbital_rebalancer.runs.stored_readers import select_stored_readers
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.validation import get_input_paths

BASELINE_POLICIES = ("none", "full")
HASHED_KEYS = ("constellation.elements", "constellation.overrides")
"""The inputs of a world whose edits need not change its sunlight or its table of contacts."""


class TimeToTarget(NamedTuple):
    """A measured or predicted mission time. Unless reaches_target, it is a lower bound."""

    policy: str
    source: str
    """Either "measured" or "predicted"."""
    mission_time_s: float
    low_s: float | None
    high_s: float | None
    reaches_target: bool


def rebuild_world(directory: RunDirectory) -> World:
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
    has_identity = (directory.root / IDENTITY_FILE).exists()
    hashes = read_identity(directory).description.input_hashes if has_identity else {}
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


def predict_baseline(directory: RunDirectory, world: World, policy: str) -> TimeToTarget:
    """Forecast policy from the run's initial state. Raise InputError or InfeasibleError."""
    scenario, genesis = read_relocated_scenario(directory), read_genesis(directory)
    for key in ("planner.predictor", "training.algorithm"):
        if is_import_path(get_values(scenario)[key]):
            raise InputError(f"{key} is an import path, and a report imports no user code.")
    if scenario.planner.policy == "free":
        raise InputError("a run of the policy free does not record the skewed label counts.")
    # apply_overrides would add the run's import_directories to sys.path.
    planner = msgspec.structs.replace(scenario.planner, policy=policy)
    forecast = load_forecast(
        msgspec.structs.replace(scenario, planner=planner),
        world,
        genesis.initial_counts,
        genesis.class_names,
        read_profile(directory),
    )
    return TimeToTarget(
        policy, "predicted", forecast.mission_time_s, *forecast.interval_s, forecast.reaches_target
    )
