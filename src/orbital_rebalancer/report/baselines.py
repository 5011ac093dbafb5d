"""The parts of a run's report that need its inputs: orbits and predicted baselines."""

from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.conversion.directory import needs_original_inputs
from orbital_rebalancer.compat.conversion.recorded_world import rebuild_older_world
from orbital_rebalancer.compat.conversion.relocation import (
    read_run_scenario,
)
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.capture import divide_by_shares
from orbital_rebalancer.jobs.preview.forecasts import ForecastJob, load_forecast
from orbital_rebalancer.jobs.stored_inputs import read_stored_world
from orbital_rebalancer.prediction.calibration import read_profile
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import read_genesis
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.stored import read_stored_scenario

BASELINE_POLICIES = ("none", "full")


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
    """Return the run's world. Raise InputError if the inputs that define it are lost."""
    if needs_original_inputs(directory):
        return rebuild_older_world(directory)
    return read_stored_world(read_stored_scenario(directory.scenario), directory)


def predict_baseline(directory: RunDirectory, world: World, policy: str) -> TimeToTarget:
    """Forecast policy from the run's initial state. Raise InputError or InfeasibleError."""
    scenario, genesis = read_run_scenario(directory), read_genesis(directory)
    for key in ("planner.predictor", "training.algorithm"):
        if is_import_path(get_values(scenario)[key]):
            raise InputError(f"{key} is an import path, and a report imports no user code.")
    if scenario.training.is_asynchronous:
        raise InputError("the predictor has no model of FedBuff.")
    if scenario.planner.policy == "free":
        raise InputError("a run of the policy free does not record the skewed label counts.")
    # apply_overrides would add the run's import_directories to sys.path.
    planner = msgspec.structs.replace(scenario.planner, policy=policy)
    profile, counts = read_profile(directory), genesis.initial_counts
    if profile.imaging:
        counts = divide_by_shares(np.array(profile.imaging.counts[-1]), np.ones(counts.shape))
    baseline = msgspec.structs.replace(scenario, planner=planner)
    forecast = load_forecast(ForecastJob(baseline, world, counts, genesis.class_names, profile))
    return TimeToTarget(
        policy, "predicted", forecast.mission_time_s, *forecast.interval_s, forecast.reaches_target
    )
