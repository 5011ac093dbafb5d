"""What `plan`, `validate` and a forecast's cell say about a FedBuff job."""

import time
from typing import Any

from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.planning.fedbuff.forecast import (
    MAX_EPOCH_COUNT,
    FedBuffForecast,
    forecast_fedbuff,
)
from orbital_rebalancer.planning.fedbuff.planner import FedBuffPlanner

NO_PREDICTION = "the predictor has no model of FedBuff, so only its schedule is predicted"


def forecast_schedule(inputs: Inputs, max_epoch_count: int = MAX_EPOCH_COUNT) -> FedBuffForecast:
    job = inputs.scenario, inputs.world, inputs.label_counts, inputs.class_names, inputs.profile
    return forecast_fedbuff(FedBuffPlanner(*job), inputs.profile.imaging, max_epoch_count)


def describe_fedbuff_forecast(inputs: Inputs) -> dict[str, Any]:
    """Return the keys of another job's forecast. reaches_target is None, since it is unknown."""
    forecast, tile_count = forecast_schedule(inputs), int(inputs.label_counts.sum())
    return {
        "satellite_count": inputs.world.satellite_count,
        "tile_count": tile_count,
        "policy": inputs.scenario.planner.policy,
        "reaches_target": None,
        **dict.fromkeys(f"predicted_mission_time{part}_s" for part in ("", "_low", "_high")),
        "forecast_end_s": forecast.end_s,
        "predicted_round_count": forecast.step_count,
        "samples_per_round": forecast.samples_per_update,
        "trainers_per_round": forecast.buffer_size,
        "algorithm": "fedbuff",
        "aggregator": "ground",
        "moved_tile_count": forecast.moved_tile_count,
        "moved_share": forecast.moved_tile_count / tile_count,
        "energy_wh": forecast.energy_wh,
        "reason": forecast.stop_reason or NO_PREDICTION,
        "scheduled_s": forecast.scheduled_s,
        "update_count": forecast.update_count,
        "mean_staleness": forecast.mean_staleness,
    }


def build_fedbuff_plan_report(inputs: Inputs) -> dict[str, Any]:
    started_s, forecast = time.perf_counter(), describe_fedbuff_forecast(inputs)
    tables = (
        "alternatives",
        "phases",
        "algorithms",
        "curve",
        "energy_curve",
        "move_reasons",
        "moves",
    )
    return (
        forecast
        | dict.fromkeys(tables, ())
        | {
            "planning_wall_s": time.perf_counter() - started_s,
            "notices": inputs.notices,
            "forecasts": [forecast],
            "moves_file": None,
        }
    )
