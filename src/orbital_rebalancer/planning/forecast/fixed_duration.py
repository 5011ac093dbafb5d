"""The forecast of a job without a target, whose roll-out ends where the accuracy levels off."""

from msgspec.structs import replace

from orbital_rebalancer.planning.forecast.run_forecast import Forecast
from orbital_rebalancer.records.time_use import TimeUse
from orbital_rebalancer.scenario.schema import TrainingSettings


def extend_forecast(forecast: Forecast, training: TrainingSettings) -> Forecast:
    """With a fixed duration, continue the rounds at their pace up to the horizon or the budget."""
    time_s, end_s = forecast.mission_time_s, training.horizon_s
    if not training.has_fixed_duration or not (forecast.reaches_target or time_s >= end_s):
        return forecast
    reason = f"the job trains until training.horizon_s = {end_s:g}"
    rounds_wh, budget_wh = (
        forecast.energy_wh - forecast.transfer_energy_wh,
        training.energy_budget_wh,
    )
    if budget_wh and forecast.transfer_energy_wh + rounds_wh * end_s / time_s > budget_wh:
        end_s = time_s * max(budget_wh - forecast.transfer_energy_wh, 0) / max(rounds_wh, 1e-12)
        reason = f"training.energy_budget_wh = {budget_wh:g} is predicted to last {end_s:.0f} s"
    ratio = end_s / time_s
    return replace(
        forecast,
        mission_time_s=end_s,
        interval_s=(end_s, end_s),
        reaches_target=False,
        stop_reason=reason,
        round_count=round(ratio * forecast.round_count),
        energy_wh=forecast.transfer_energy_wh + ratio * rounds_wh,
        time_use=TimeUse(*(ratio * part_s for part_s in forecast.time_use)),
    )
