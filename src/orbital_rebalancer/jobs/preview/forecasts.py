"""Caches the outline of a forecast, and stores a run's in forecast.json.

`run` and `report` pass no options, so they show the forecast of `plan`. `validate` limits
max_epoch_count for a large fleet, since it only estimates the resources.
"""

import gc
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import msgspec
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.scratch import retain_heap
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.cache import lock_entry, read_record, write_record
from orbital_rebalancer.jobs.fingerprint import describe_settings, hash_product_code
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.outputs import read_json, write_json
from orbital_rebalancer.jobs.snapshot.encoding import hash_constellation
from orbital_rebalancer.planning.forecast.tile_load import TileLoad
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.policies.registry import read_table_counts
from orbital_rebalancer.planning.search.selection import select_first_decision
from orbital_rebalancer.prediction.calibration import JobProfile, read_profile
from orbital_rebalancer.prediction.ground_training import estimate_ground_training
from orbital_rebalancer.records.log import get_stopping_limits
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario

if TYPE_CHECKING:
    from orbital_rebalancer.planning.forecast.run_forecast import Forecast

_Values = TypeVar("_Values")


class ForecastSummary(msgspec.Struct, frozen=True):
    """The fields of planning.forecast.Forecast that are needed outside `plan`."""

    mission_time_s: float
    interval_s: tuple[float, float]
    reaches_target: bool
    stop_reason: str | None
    round_count: int
    moved_tile_count: int
    algorithms: tuple[str, ...]
    time_use: dict[str, float]
    idle_satellite_count: int = 0
    aggregator: str = "ground"
    tile_load: TileLoad = TileLoad()


class ForecastJob(NamedTuple):
    """Everything that a forecast depends on. These are the arguments of its Planner."""

    scenario: Scenario
    world: World
    label_counts: IntArray
    class_names: Sequence[str]
    profile: JobProfile


def load_forecast(job: ForecastJob, **options: Any) -> ForecastSummary:
    """Return the cached forecast, or compute it.

    options are those of forecast_run.
    Call it in a worker process, because the heap keeps its peak size afterwards.
    """

    def summarize_forecast(forecast: "Forecast") -> ForecastSummary:
        return ForecastSummary(
            forecast.mission_time_s,
            forecast.interval_s,
            forecast.reaches_target,
            None if forecast.reaches_target else forecast.stop_reason,
            forecast.round_count,
            forecast.moved_tile_count,
            tuple(phase.algorithm for phase in forecast.phases),
            forecast.time_use._asdict(),
            forecast.idle_satellite_count,
            forecast.aggregator,
            forecast.tile_load,
        )

    return load_forecast_values(summarize_forecast, ForecastSummary, job, **options)


def load_forecast_values(
    select_values: Callable[["Forecast"], _Values],
    values_type: type[_Values],
    job: ForecastJob,
    prepared: Planner | None = None,
    **options: Any,
) -> _Values:
    """Like load_forecast, for the result of select_values, whose name is part of the cache key.

    prepared is the result of prepare_first_decision.
    """
    scenario, world, label_counts, class_names, profile = job

    def compute_summary() -> _Values:
        from orbital_rebalancer.planning.forecast.fixed_duration import extend_forecast
        from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
        from orbital_rebalancer.planning.ground.choice import forecast_ground_run

        retain_heap()
        gc.freeze()  # Collections would scan all imported modules, for up to 15% of the time.
        planner = prepared or Planner(*job)
        forecast = forecast_ground_run(planner) or forecast_run(planner, **options)
        return select_values(extend_forecast(forecast, scenario.training))

    if _has_user_code(scenario):
        return compute_summary()  # The user's code may read anything.
    satellite_names = world.node_names[: world.satellite_count]
    table_counts = read_table_counts(
        scenario, satellite_names, class_names, label_counts, profile.table_counts
    )
    table_hashes = (
        hash_constellation(world),
        None if table_counts is None else table_counts.tolist(),
    )
    settings = describe_settings(scenario) | {"planner.pilot": None}  # profile has its result
    inputs = settings, table_hashes, label_counts.tolist(), list(map(ascii, class_names)), profile
    key = xxh3_128_hexdigest(
        msgspec.json.encode((select_values.__name__, inputs, options, hash_product_code()))
    )
    with lock_entry(key) as entry:
        path = entry / "forecast.json"
        if cached := read_record(path, values_type):
            return cached
    summary = compute_summary()  # Without the lock, a stopped process blocks no other.
    with lock_entry(key):
        write_record(path, summary)
    return summary


def prepare_first_decision(planner: object) -> Planner | None:
    """Search once before the engine and the forecast are forked, unless that calls user code."""
    if not isinstance(planner, Planner) or _has_user_code(planner.scenario):
        return None
    with suppress(InfeasibleError):  # The first epoch raises it again.
        select_first_decision(planner)
    return planner


def _has_user_code(scenario: Scenario) -> bool:
    names = scenario.planner.policy, scenario.planner.predictor, scenario.training.algorithm
    return any(map(is_import_path, names))


def predict_ground_training(inputs: Inputs, profile: JobProfile) -> float | None:
    """Return the mission time of the policy downlink, or without its rate a rough estimate."""
    scenario, job = inputs.scenario, (inputs.world, inputs.label_counts)
    if scenario.training.has_fixed_duration:
        return None
    if scenario.ground.tiles_per_s is None:
        return estimate_ground_training(scenario, *job, profile)
    scenario = apply_overrides(scenario, {"planner.policy": "downlink"}, validate=False)
    with suppress(InfeasibleError):
        forecast = load_forecast(ForecastJob(scenario, *job, inputs.class_names, profile))
        return forecast.mission_time_s if forecast.reaches_target else None
    return None


def write_forecast(
    inputs: Inputs, directory: RunDirectory, prepared: Planner | None = None
) -> None:
    """Predict the run from its initial state and present limits. Call it in a worker process."""
    scenario, world, label_counts = inputs.scenario, inputs.world, inputs.label_counts
    profile = read_profile(directory)
    job = ForecastJob(scenario, world, label_counts, inputs.class_names, profile)
    forecast = load_forecast(job, prepared=prepared)
    values = {
        "ground_training_s": predict_ground_training(inputs, profile),
        "limits": get_stopping_limits(scenario.training),
    }
    fields = msgspec.structs.asdict(forecast)
    del fields["tile_load"]  # Only the resource estimates use it.
    write_json(directory.forecast, fields | values)


def discard_outdated_forecast(scenario: Scenario, directory: RunDirectory) -> None:
    """Delete forecast.json unless it was made for the stopping limits of scenario."""
    limits = msgspec.to_builtins(get_stopping_limits(scenario.training))
    if directory.forecast.exists() and read_json(directory.forecast).get("limits") != limits:
        directory.forecast.unlink()
