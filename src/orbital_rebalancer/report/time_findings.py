"""The sentences about where a run's mission time went, and how that differs from its forecast."""

from orbital_rebalancer.report.content import Finding, format_count, format_duration, format_number
from orbital_rebalancer.report.run_data import RunData

TIME_CAUSES = {
    "arithmetic_s": "arithmetic",
    "link_s": "links",
    "contact_wait_s": "waiting for contacts",
    "energy_wait_s": "waiting for energy",
    "store_and_forward_s": "leases, handovers and the last checkpoint",
    "recovery_s": "fault recovery",
}
MIN_LISTED_SHARE = 0.005


def describe_time_use(run: RunData) -> Finding:
    """List the parts of the mission time, the largest first."""
    parts = [
        f"{TIME_CAUSES[key]} {run.summary[key] / run.end_s:.0%}"
        for key in sorted(TIME_CAUSES, key=lambda key: -run.summary[key])
        if run.summary[key] >= MIN_LISTED_SHARE * run.end_s
    ]
    text = "; ".join(parts).capitalize() or "No epoch was committed"
    return Finding("Time spent on", "", f"{text}.")


def compare_ground_training(run: RunData) -> list[str]:
    """Return a caveat if training on the ground is estimated to be sooner than the run."""
    ground_s = run.forecast.get("ground_training_s")
    if ground_s is None or ground_s >= run.summary["mission_time_s"]:
        return []
    return [
        "Downlinking a sample and training on the ground may be sooner. It would take an estimated "
        f"{format_duration(ground_s)} if every downlink were always full."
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
    text = (
        f"The run {outcome} its own predicted 90% interval of {format_number(low_s)} to "
        f"{format_number(high_s)} s, so the other predictions may be as far off."
    )
    if (round_count := summary["round_count"]) and (predicted_count := forecast["round_count"]):
        predicted_round_s = forecast["mission_time_s"] / predicted_count
        text += (
            f" It took {format_count(round_count, 'round')} of "
            f"{format_duration(time_s / round_count)} on average; the forecast had "
            f"{predicted_count:,.0f} of {format_duration(predicted_round_s)}."
        )
    if predicted_s := forecast.get("time_use"):
        key = max(TIME_CAUSES, key=lambda key: abs(summary[key] - predicted_s.get(key, 0)))
        text += f" The part that differs most is {TIME_CAUSES[key]}."
    return [text + " Forecasts assume no faults." * bool(run.faults)]
