"""Where a run's mission time went, and how that differs from its forecast."""

from typing import NamedTuple

from orbital_rebalancer.report.content import Finding, format_count, format_duration, format_number
from orbital_rebalancer.report.run_data import RunData

TIME_CAUSES = {
    "arithmetic_s": "arithmetic",
    "link_s": "links",
    "contact_wait_s": "waiting for contacts",
    "energy_wait_s": "waiting for energy",
    "store_and_forward_s": "leases, leadership transfers and the last checkpoint",
    "recovery_s": "fault recovery",
}
MIN_LISTED_SHARE = 0.005


class TimeByCause(NamedTuple):
    """A row of the table time-use. The predictions are None if the forecast lacks the cause."""

    cause: str
    """A key of the summary."""
    measured_s: float
    predicted_s: float | None
    difference_s: float | None
    measured_per_round_s: float | None
    predicted_per_round_s: float | None
    description: str


def list_times_by_cause(run: RunData) -> list[TimeByCause]:
    """Return one row for each of TIME_CAUSES. A forecast assumes no faults."""
    time_use = run.forecast.get("time_use")
    predictions_s = {"recovery_s": 0.0, **time_use} if time_use else {}
    round_count, predicted_round_count = run.summary["round_count"], run.forecast.get("round_count")
    rows = []
    for cause, description in TIME_CAUSES.items():
        measured_s, predicted_s = run.summary[cause], predictions_s.get(cause)
        rows.append(
            TimeByCause(
                cause,
                measured_s,
                predicted_s,
                None if predicted_s is None else measured_s - predicted_s,
                _divide_by_rounds(measured_s, round_count),
                _divide_by_rounds(predicted_s, predicted_round_count),
                description,
            )
        )
    return rows


def _divide_by_rounds(time_s: float | None, round_count: int | None) -> float | None:
    return time_s / round_count if time_s is not None and round_count else None


def describe_time_use(run: RunData) -> Finding:
    """List the parts of the mission time, the largest first."""
    parts = [
        f"{TIME_CAUSES[key]} {run.summary[key] / run.end_s:.0%}"
        for key in sorted(TIME_CAUSES, key=lambda key: -run.summary[key])
        if run.summary[key] >= MIN_LISTED_SHARE * run.end_s
    ]
    text = "; ".join(parts).capitalize() or "No epoch was committed"
    return Finding("Time spent on", "", f"{text}.")


def compare_with_forecast(run: RunData) -> str:
    """Return the totals of the table time-use, and what explains their difference."""
    summary, forecast = run.summary, run.forecast
    text = f"The run took {_format_pace(summary['mission_time_s'], summary['round_count'])}."
    if not forecast:
        return f"{text} It has no forecast."
    pace = _format_pace(forecast["mission_time_s"], forecast["round_count"])
    text += f" The forecast at its start was {pace}"
    if run.scenario.training.has_fixed_duration:
        return f"{text}."
    text += "." if forecast["reaches_target"] else ", without reaching the target."
    if not (summary["reached_target"] and forecast["reaches_target"]):
        return f"{text} The two do not end at the same accuracy, so compare the times per round."
    # More rounds raise every part, which says nothing about the cause.
    scale = summary["round_count"] / max(forecast["round_count"], 1)
    if scale != 1:
        difference = _format_difference((scale - 1) * forecast["mission_time_s"])
        text += f" The number of rounds alone accounts for {difference}."
    differences_s = {
        row.description: row.measured_s - scale * row.predicted_s
        for row in list_times_by_cause(run)
        if row.predicted_s is not None
    }
    if differences_s:
        cause = max(differences_s, key=lambda cause: abs(differences_s[cause]))
        text += (
            f" For the same number of rounds, the part that differs most is {cause}, with "
            f"{_format_difference(differences_s[cause])}."
        )
    return text + " Forecasts assume no faults." * bool(run.faults)


def _format_difference(difference_s: float) -> str:
    return f"{format_duration(abs(difference_s))} {'more' if difference_s >= 0 else 'less'}"


def _format_pace(time_s: float, round_count: int) -> str:
    text = f"{format_duration(time_s)} for {format_count(round_count, 'round')}"
    return text + (f" of {format_duration(time_s / round_count)} on average" if round_count else "")


def compare_ground_training(run: RunData) -> list[str]:
    """Return a caveat if training on the ground is estimated to be sooner than the run."""
    ground_s = run.forecast.get("ground_training_s")
    if ground_s is None or ground_s >= run.summary["mission_time_s"]:
        return []
    if run.summary.get("ground_tile_count"):
        return []
    return [
        "Downlinking a sample and training on the ground may be sooner. It would take an estimated "
        f"{format_duration(ground_s)}. The policy downlink does that."
    ]


def explain_forecast_error(run: RunData) -> list[str]:
    """Return a caveat if the run contradicts the forecast that it made at its start."""
    summary, forecast = run.summary, run.forecast
    time_s, has_reached = summary["mission_time_s"], summary["reached_target"]
    if not forecast.get("reaches_target"):
        text = (
            "The run was predicted to miss its target, so the other predictions may be wrong too."
        )
        return [text] if forecast and has_reached else []
    low_s, high_s = forecast["interval_s"]
    if time_s <= high_s and (time_s >= low_s if has_reached else summary["outcome"] is None):
        return []
    outcome = "is outside" if has_reached else "has missed its target, despite"
    return [
        f"The run {outcome} its own predicted 90% interval of {format_number(low_s)} to "
        f"{format_number(high_s)} s, so the other predictions may be as far off. "
        f"{compare_with_forecast(run)}"
    ]
