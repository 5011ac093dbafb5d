"""The planner's proposal for a scenario, as a JSON object."""

import gc
import sys
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.base.scratch import retain_heap
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.output_files import has_columns, require_replaceable, write_output
from orbital_rebalancer.jobs.outputs import format_json, parse_json
from orbital_rebalancer.jobs.preview.fedbuff_plan import (
    build_fedbuff_plan_report,
    describe_fedbuff_forecast,
)
from orbital_rebalancer.jobs.preview.forecasts import (
    ForecastJob,
    load_forecast_values,
    predict_ground_training,
)
from orbital_rebalancer.planning.forecast.explain import PlanExplanation
from orbital_rebalancer.planning.forecast.fixed_duration import extend_forecast
from orbital_rebalancer.planning.forecast.run_forecast import Forecast
from orbital_rebalancer.planning.ground.choice import explain_job
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.policies.table import COLUMN_NAMES, write_move_table
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.validation import get_input_paths

UNREACHABLE_FORECAST = {
    "reaches_target": False,
    "predicted_mission_time_s": None,
    "predicted_mission_time_low_s": None,
    "predicted_mission_time_high_s": None,
    "predicted_round_count": None,
    "energy_wh": None,
}


@enter_stage("Forecasting the run")
def build_plan_report(inputs: Inputs, moves_path: Path | None = None) -> dict[str, Any]:
    """Forecast the scenario's policy, moving nothing and moving everything. Starts no cluster."""
    if inputs.scenario.training.is_asynchronous:
        if moves_path is not None:
            raise InputError(
                "training.algorithm = fedbuff has no table of moves to save, because the planner "
                "proposes none for it. Omit the output file."
            )
        return build_fedbuff_plan_report(inputs)
    if moves_path is not None:
        moves_path = moves_path / "moves.csv" if moves_path.is_dir() else moves_path
        input_paths = get_input_paths(inputs.scenario).values()
        require_replaceable(moves_path, "plan", input_paths, has_columns(moves_path, COLUMN_NAMES))
    retain_heap()
    gc.freeze()  # Collections would scan all imported modules, for up to 15% of the time.
    planner = Planner(
        inputs.scenario, inputs.world, inputs.label_counts, inputs.class_names, inputs.profile
    )
    explanation = _explain_with_timeouts(planner)
    training = inputs.scenario.training
    extended = {
        name: extend_forecast(item, training) for name, item in explanation.forecasts.items()
    }
    explanation = replace(explanation, forecasts=extended)
    obstacle = inputs.profile.unreachable_reason
    policy = inputs.scenario.planner.policy
    chosen = explanation.forecasts.get("none") if obstacle else None
    chosen = chosen or explanation.forecasts[policy]
    if moves_path is not None:
        if (chosen.moves["target"] >= inputs.world.satellite_count).any():
            raise InputError(
                "the plan sends its tiles to the ground, and a table of moves holds only moves "
                "between satellites. Execute it with: run --policy downlink"
            )
        with write_output(moves_path, "plan") as temporary_path:
            write_move_table(
                temporary_path, chosen.moves, inputs.satellite_names, inputs.class_names
            )
    forecasts = [
        _describe_forecast(name, forecast) | (UNREACHABLE_FORECAST if obstacle else {})
        for name in dict.fromkeys((policy, "none", "full", "downlink"))
        if (forecast := chosen if name == policy else explanation.forecasts.get(name))
    ]
    has_times = not (obstacle or training.has_fixed_duration)
    return {
        **_describe_chosen_forecast(inputs, chosen),
        "planning_wall_s": explanation.planning_wall_s,
        "notices": inputs.notices,
        "forecasts": forecasts,
        "alternatives": () if obstacle else explanation.alternatives,
        "phases": chosen.phases,
        "algorithms": explanation.algorithms if has_times else (),
        "curve": _describe_curve(explanation.forecasts) if has_times else (),
        "energy_curve": explanation.energy_curve if has_times else (),
        "move_reasons": chosen.move_reasons,
        "moves_file": moves_path,
        "moves": _describe_moves(inputs, chosen),
    }


def load_policy_forecast(inputs: Inputs) -> dict[str, Any]:
    """Return the part of build_plan_report that needs only one forecast. Call it in a worker."""
    scenario, profile = inputs.scenario, inputs.profile
    if scenario.training.is_asynchronous:
        return describe_fedbuff_forecast(inputs)
    if profile.unreachable_reason:
        scenario = apply_overrides(scenario, {"planner.policy": "none"}, validate=False)

    def describe_policy_forecast(forecast: Forecast) -> dict[str, Any]:
        return parse_json(format_json(_describe_chosen_forecast(inputs, forecast)).encode())

    job = ForecastJob(scenario, inputs.world, inputs.label_counts, inputs.class_names, profile)
    values = load_forecast_values(describe_policy_forecast, dict[str, Any], job)
    return values | {"policy": inputs.scenario.planner.policy}


def _describe_chosen_forecast(inputs: Inputs, forecast: Forecast) -> dict[str, Any]:
    obstacle = inputs.profile.unreachable_reason
    return {
        "satellite_count": inputs.world.satellite_count,
        "tile_count": int(inputs.label_counts.sum()),
        **_describe_forecast(inputs.scenario.planner.policy, forecast),
        **(UNREACHABLE_FORECAST if obstacle else {}),
        "reason": obstacle or forecast.stop_reason,
        "limit": "target" if obstacle else forecast.limit,
        "ground_training_s": predict_ground_training(inputs, inputs.profile),
    }


def _explain_with_timeouts(planner: Planner) -> PlanExplanation:
    """Run a custom policy or predictor in a worker, which is ended if a call does not return."""
    settings = planner.scenario.planner
    if not any(map(is_import_path, (settings.policy, settings.predictor))):
        return explain_job(planner)

    def explain_and_flush() -> PlanExplanation:
        try:
            return explain_job(planner)
        finally:
            sys.stdout.flush()  # The user's code may print, and a worker exits without a flush.

    sys.stdout.flush()
    return call_in_worker(explain_and_flush)


def _describe_curve(forecasts: dict[str, Forecast]) -> list[dict[str, Any]]:
    """Order the policies by moved_share. Unless reaches_target, the time is a lower bound."""
    return [
        {
            "moved_share": forecast.moved_share,
            "mission_time_s": forecast.mission_time_s,
            "energy_wh": forecast.energy_wh,
            "policy": policy,
            "reaches_target": forecast.reaches_target,
        }
        for policy, forecast in sorted(forecasts.items(), key=lambda item: item[1].moved_share)
    ]


def _describe_moves(inputs: Inputs, forecast: Forecast) -> list[dict[str, Any]]:
    node_names, class_names = inputs.world.node_names, inputs.class_names
    return [
        {
            "source": node_names[source],
            "target": node_names[target],
            "class": class_names[class_index],
            "tile_count": tile_count,
            **detail._asdict(),
            "route": [node_names[node] for node in detail.route],
        }
        for (source, target, class_index, tile_count), detail in zip(
            forecast.moves.tolist(), forecast.move_details, strict=True
        )
    ]


def _describe_forecast(policy: str, forecast: Forecast) -> dict[str, Any]:
    times_s = (forecast.mission_time_s, *forecast.interval_s)
    time_s, low_s, high_s = times_s if forecast.reaches_target else (None, None, None)
    return {
        "policy": policy,
        "reaches_target": forecast.reaches_target,
        "predicted_mission_time_s": time_s,
        "predicted_mission_time_low_s": low_s,
        "predicted_mission_time_high_s": high_s,
        "forecast_end_s": forecast.mission_time_s,
        "predicted_round_count": forecast.round_count,
        "samples_per_round": forecast.samples_per_round,
        "trainers_per_round": forecast.trainers_per_round,
        "algorithm": ", then ".join(phase.algorithm for phase in forecast.phases) or None,
        "aggregator": forecast.aggregator,
        "time_use": forecast.time_use._asdict(),
        "moved_tile_count": forecast.moved_tile_count,
        "moved_share": forecast.moved_share,
        "moved_bits": forecast.moved_bits,
        "energy_wh": forecast.energy_wh,
        "transfer_energy_wh": forecast.transfer_energy_wh,
    }
