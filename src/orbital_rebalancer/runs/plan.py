"""The planner's proposal for a scenario, as a JSON object."""

from pathlib import Path
from typing import Any

from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.planning.explain import explain_plan
from orbital_rebalancer.planning.forecast import Forecast
from orbital_rebalancer.planning.policies.table import write_move_table
from orbital_rebalancer.runs.inputs import Inputs
from orbital_rebalancer.runs.output_files import require_replaceable, write_output
from orbital_rebalancer.scenario.validation import get_input_paths


@enter_stage("Forecasting the run")
def build_plan_report(inputs: Inputs, moves_path: Path | None = None) -> dict[str, Any]:
    """Forecast the scenario's policy, moving nothing and moving everything. Starts no cluster."""
    if moves_path is not None:
        moves_path = moves_path / "moves.csv" if moves_path.is_dir() else moves_path
        require_replaceable(moves_path, get_input_paths(inputs.scenario).values())
    explanation = explain_plan(
        inputs.scenario, inputs.world, inputs.label_counts, inputs.class_names
    )
    if moves_path is not None:
        with write_output(moves_path) as temporary_path:
            write_move_table(
                temporary_path, explanation.chosen.moves, inputs.satellite_names, inputs.class_names
            )
    policy, node_names = inputs.scenario.planner.policy, inputs.world.node_names
    forecasts = {policy: explanation.chosen, "none": explanation.none, "full": explanation.full}
    return {
        "satellite_count": inputs.world.satellite_count,
        "tile_count": int(inputs.label_counts.sum()),
        **_describe_forecast(policy, explanation.chosen),
        "reason": _describe_end(inputs, explanation.chosen),
        "limit": explanation.limit,
        "planning_wall_s": explanation.planning_wall_s,
        "notices": inputs.notices,
        "forecasts": [_describe_forecast(name, forecast) for name, forecast in forecasts.items()],
        "curve": explanation.curve,
        "moves_file": moves_path,
        "moves": [
            {
                "source": node_names[source],
                "target": node_names[target],
                "class": inputs.class_names[class_index],
                "tile_count": tile_count,
            }
            for source, target, class_index, tile_count in explanation.chosen.moves.tolist()
        ],
    }


def _describe_end(inputs: Inputs, forecast: Forecast) -> str:
    horizon_s = inputs.scenario.training.horizon_s
    if forecast.reaches_target:
        return "the target is predicted"
    if min(forecast.mission_time_s, inputs.world.contacts.end_s) < horizon_s:
        return (
            "the target is not predicted before the contact or sunlight table is exhausted, at "
            f"{forecast.mission_time_s:.0f} s"
        )
    return f"the target is not predicted within training.horizon_s = {horizon_s:g}"


def _describe_forecast(policy: str, forecast: Forecast) -> dict[str, Any]:
    return {
        "policy": policy,
        "reaches_target": forecast.reaches_target,
        "predicted_mission_time_s": forecast.mission_time_s,
        "predicted_mission_time_low_s": forecast.interval_s[0],
        "predicted_mission_time_high_s": forecast.interval_s[1],
        "predicted_round_count": forecast.round_count,
        "samples_per_round": forecast.samples_per_round,
        "moved_tile_count": forecast.moved_tile_count,
        "moved_share": forecast.moved_share,
        "moved_bits": forecast.moved_bits,
        "energy_wh": forecast.energy_wh,
        "transfer_energy_wh": forecast.transfer_energy_wh,
    }
