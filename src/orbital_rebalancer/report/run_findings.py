"""The first screen of a run's report, as sentences."""

from collections.abc import Sequence
from typing import Any

from orbital_rebalancer.report.baselines import TimeToTarget
from orbital_rebalancer.report.content import (
    SYNTHETIC_CAVEAT,
    Badge,
    Finding,
    State,
    format_bytes,
    format_count,
    format_duration,
    format_number,
    format_share,
)
from orbital_rebalancer.report.run_data import RunData
from orbital_rebalancer.report.time_findings import compare_ground_training, explain_forecast_error
from orbital_rebalancer.results.class_recalls import list_recall_warnings, list_zero_recall_classes
from orbital_rebalancer.results.objective import has_fixed_duration, is_successful
from orbital_rebalancer.training.convergence import TARGET_STREAK

PROMISES = {
    "P1": ("Tile ownership", "Every tile has exactly one owner, and none is lost or duplicated."),
    "P2": ("Durable models", "Committed model versions are durable and never roll back."),
    "P3": ("Single counting", "A round counts each tile at most once, from its owner."),
    "P4": ("Energy reserve", "No satellite spends below its reserve."),
}
PROMISE_ANSWERS: dict[str, tuple[str, State]] = {
    "passed": ("Held.", "passed"),
    "incomplete": ("Not fully verified.", "warning"),
    "violated": ("Violated.", "failed"),
    "unchecked": ("Not checked.", "warning"),
}
UNMOVED_DETAILS = {
    "free": "The policy free starts from balanced data, at no cost.",
    "planned": "The planner moves tiles only if it predicts that they save more than they cost.",
}
MIN_PREDICTED_RATIO = 1.1


def build_badge(run: RunData, check: dict[str, Any] | None) -> Badge:
    """check is None if the checker could not run."""
    summary, problems = run.summary, []
    if not is_successful(summary):
        problem = "Stopped early" if has_fixed_duration(summary) else "Target missed"
        problems.append(problem if _is_finished(run) else "Unfinished")
    if missing_count := _count_missing_tiles(run, check):
        problems.append(f"{format_count(missing_count, 'tile')} missing")
    if class_count := len(list_zero_recall_classes(summary)):
        problems.append(f"Recall 0 in {class_count:,} {'class' if class_count == 1 else 'classes'}")
    state: State = "warning"
    if check is None:
        text = "Not checked"
    elif check["verdict"] == "violated":
        state = "failed"
        text = f"Check failed: {format_count(check['violation_count'], 'violation')}"
    else:
        text = f"Check {check['verdict']}"
        state = "passed" if check["verdict"] == "passed" and not problems else "warning"
    return Badge(state, " · ".join([*problems, text]))


def list_metrics(summary: dict[str, Any]) -> list[tuple[str, str]]:
    time_label = "Time to target" if summary["reached_target"] else "Mission time"
    accuracies = [
        (f"{split.capitalize()} accuracy", f"{accuracy:.1%}")
        for split in ("validation", "test")
        if (accuracy := summary[f"{split}_accuracy"]) is not None
    ]
    if (recall := summary["min_class_recall"]) is not None:
        accuracies.append(("Worst class in the test", f"{recall:.1%}"))
    return [
        (time_label, format_duration(summary["mission_time_s"])),
        ("Rounds", f"{summary['round_count']:,}"),
        *accuracies,
        ("Tiles moved", format_share(summary["moved_tile_count"], summary["tile_count"])),
        ("Energy above idle", f"{format_number(summary['energy_wh'])} Wh"),
    ]


def describe_target(run: RunData) -> Finding:
    """Say whether the target was reached, by which rule, and why the test accuracy can differ."""
    summary, training = run.summary, run.scenario.training
    if training.has_fixed_duration:
        return _describe_best_model(run)
    rule = (
        f"The rule is {TARGET_STREAK} consecutive model versions with a class-balanced validation "
        f"accuracy of at least {100 * training.target_accuracy:g}%"
    )
    if training.target_class_recall:
        rule += f" and a recall of at least {100 * training.target_class_recall:g}% in every class"
    test = ""
    if summary["test_accuracy"] is not None:
        test = (
            " On the test images, which the rule does not use, the exported model scores "
            f"{summary['test_accuracy']:.1%}."
        )
    time = format_duration(summary["mission_time_s"])
    if summary["reached_target"]:
        scores = ", ".join(
            f"{row.validation_accuracy:.1%}" for row in run.versions[-TARGET_STREAK:]
        )
        detail = f"{rule}; the last ones scored {scores}.{test}"
        return Finding("Target", f"Reached after {time} of mission time.", detail, "passed")
    if not _is_finished(run):
        detail = f"The run has not finished; if it is stopped, resume continues it. {rule}."
        return Finding("Target", f"Not reached in the first {time}.", detail, "warning")
    detail = f"The run ended at {time}: {summary['reason']}. {rule}.{test}"
    return Finding("Target", "Missed.", detail, "warning")


def _describe_best_model(run: RunData) -> Finding:
    summary, horizon = run.summary, format_duration(run.scenario.training.horizon_s)
    if not _is_finished(run):
        detail = f"The run trains for {horizon}; if it is stopped, resume continues it."
        return Finding("Best model", "Not known yet.", detail, "warning")
    headline = f"Test accuracy {summary['test_accuracy']:.1%}."
    detail = f"Version {summary['model_version']:,} had the best validation accuracy"
    if not run.versions:
        detail = "No version reached the ground, so the initial model is the result"
    if not is_successful(summary):
        detail += f". The run stopped before {horizon}: {summary['reason']}."
        return Finding("Best model", headline, detail, "warning")
    state: State = "passed" if run.versions else "warning"
    return Finding("Best model", headline, f"{detail} after {horizon}.", state)


def describe_moves(run: RunData) -> Finding:
    summary = run.summary
    tile_count, energy_wh = summary["moved_tile_count"], summary["move_energy_wh"]
    if not tile_count:
        return Finding("Moved", "No tiles.", UNMOVED_DETAILS.get(summary["policy"], ""))
    reason = " The table move-reasons lists what the planner requested." * bool(run.move_reasons)
    receiver_count = int((run.tiles.received_tile_count > 0).sum())
    receivers = (
        "the ground"
        if summary.get("ground_tile_count")
        else format_count(receiver_count, "satellite")
    )
    size = format_bytes(tile_count * run.scenario.data.tile_bytes)
    return Finding(
        "Moved",
        f"{format_count(tile_count, 'tile')} ({size}),",
        f"{format_share(tile_count, summary['tile_count'])} of all tiles, to "
        f"{receivers}. Counting every hop, "
        f"they put {format_bytes(summary['moved_bits'] / 8)} on the links and took "
        f"{format_number(energy_wh)} Wh, {format_share(energy_wh, summary['energy_wh'])} of the "
        f"job's energy.{reason}",
    )


def describe_move_benefit(run: RunData, times: Sequence[TimeToTarget]) -> Finding:
    """Compare the run with the forecast of moving nothing or, if it moved nothing, everything.

    The run's own forecast must point the same way, or the difference may be the predictor's error.
    """
    has_moved = run.summary["moved_tile_count"] > 0
    label = "Did moving pay?" if has_moved else "Would moving pay?"
    policy, subject = ("none", "Moving nothing") if has_moved else ("full", "Balancing all data")
    forecasts = {time.policy: time for time in times if time.source == "predicted"}
    other, own = forecasts.get(policy), forecasts.get(run.summary["policy"])
    policies = _select_compared_policies(run.summary["policy"], has_moved)
    advice = f"To measure it, use compare --policies {policies}."
    if other is None or own is None or has_fixed_duration(run.summary):
        return Finding(label, "Not known.", f"There is no forecast to compare with. {advice}")
    time_s, low_s, high_s = run.summary["mission_time_s"], other.low_s or 0, other.high_s or 0
    if other.reaches_target:
        forecast = (
            f"{subject} is predicted to take {format_duration(other.mission_time_s)}, with a "
            f"90% interval of {format_number(low_s)} to {format_number(high_s)} s"
        )
    else:
        forecast = f"{subject} is predicted to miss the target"
    has_faults = bool(run.faults or run.summary.get("unscheduled_fault_count"))
    has_faults |= run.scenario.faults.has_seeded_faults
    forecast += " without faults" * has_faults
    if not run.summary["reached_target"]:
        return Finding(label, "Not known.", f"{forecast}. {advice}")
    predicted_gain = other.mission_time_s / max(own.mission_time_s, 1e-9)
    is_sooner = time_s < low_s and (
        predicted_gain > MIN_PREDICTED_RATIO or not other.reaches_target
    )
    if (
        own.reaches_target
        and time_s < (own.low_s or 0)
        and predicted_gain < own.mission_time_s / time_s
    ):
        answer = "One run cannot tell."  # The forecast's error exceeds the gain that it predicts.
    elif own.reaches_target and is_sooner:
        answer = "Probably yes." if has_moved else "Moving everything would not."
    elif time_s > high_s and predicted_gain < 1 / MIN_PREDICTED_RATIO and not has_faults:
        answer = "Probably not." if has_moved else "Probably yes."
    else:
        answer = "One run cannot tell."
    outcome = f"this run took {format_number(time_s)} s"
    if own.reaches_target:
        outcome += f", against {format_number(own.mission_time_s)} s predicted"
    return Finding(label, answer, f"{forecast}; {outcome}. {advice}")


def _select_compared_policies(policy: str, has_moved: bool) -> str:
    """Return policies that give different jobs. One that moved nothing is the same as none."""
    if has_moved or policy == "free":
        return f"{policy},none"
    return "none,planned,full" if policy in ("none", "full") else f"{policy},full"


def describe_promises(run: RunData, check: dict[str, Any] | None) -> list[Finding]:
    margin_wh = format_number(run.summary["min_reserve_margin_wh"])
    margin = f"The smallest margin within the mission time was {margin_wh} Wh."
    findings = []
    for key, (name, statement) in PROMISES.items():
        answer, state = PROMISE_ANSWERS[check["promises"][key] if check else "unchecked"]
        if state != "passed":
            statement = f"The promise: {statement[0].lower()}{statement[1:]}"
        detail = f"{statement} {margin}" if key == "P4" and state == "passed" else statement
        if key == "P1" and run.summary["lost_tile_count"]:
            detail += f" {_describe_lost_tiles(run)}"
        if key == "P1" and check and check["promises"][key] == "incomplete":
            answer = _describe_incomplete_ownership(_count_missing_tiles(run, check))
        findings.append(Finding(f"{key} {name}", answer, detail, state))
    return findings


def _describe_incomplete_ownership(missing_count: int) -> str:
    if not missing_count:
        return PROMISE_ANSWERS["incomplete"][0]
    return f"No violation, but {format_count(missing_count, 'tile')} missing."


def _describe_lost_tiles(run: RunData) -> str:
    summary = run.summary
    return (
        f"Of {format_count(summary['lost_tile_count'], 'lost tile')}, "
        f"{summary['returned_tile_count']:,} returned from intact copies, "
        f"{summary['restored_tile_count']:,} were restored from the ground and "
        f"{run.missing_counts.sum() + run.ground_tiles.missing_tile_count:,} are missing."
    )


def describe_faults(run: RunData) -> str:
    """Return the totals of the table fault-effects."""
    summary, settings = run.summary, run.scenario.faults
    text = f"The run had {format_count(len(run.faults), 'scheduled fault')}"
    if settings.has_link_bursts:
        text += (
            f", and {100 * settings.contact_failure_share:g}% of the crosslinks and "
            f"{100 * settings.ground_contact_failure_share:g}% of the ground passes were down"
        )
    text += (
        ". Recovery took "
        f"{format_number(summary['recovery_s'])} s, and the rounds lack "
        f"{format_count(summary['missed_update_count'], 'update')}."
    )
    if energy_wh := summary["failed_energy_wh"] + summary["abandoned_energy_wh"]:
        text += (
            f" {format_count(summary['failed_round_count'], 'failed round')} and "
            f"{format_count(summary['abandoned_round_count'], 'abandoned round')} took "
            f"{format_number(energy_wh)} Wh."
        )
    return text


def list_caveats(run: RunData, check: dict[str, Any] | None) -> list[str]:
    """Return everything that qualifies the result, the most serious first."""
    summary, scenario, caveats = run.summary, run.scenario, []
    for key, subject in (("links", "the link schedule"), ("records", "the run's own records")):
        if check and check["promises"][key] == "violated":
            caveats.append(f"The checker found violations in {subject}. Do not use this result.")
    if missing_count := _count_missing_tiles(run, check):
        advice = "Use resume to restore them."
        if not scenario.ground.archive:
            advice = "They cannot be restored, because ground.archive is false."
        tiles = format_count(missing_count, "tile")
        if unverified_count := summary["unverified_tile_count"]:
            advice = (
                f"{unverified_count:,} of them may be intact, but their host gave no final "
                "inventory. Use resume on every host to verify them."
            )
        caveats.append(f"No verified store holds {tiles}. {advice}")
    caveats += list_recall_warnings(summary)
    if scenario.cluster.etcd_endpoints and scenario.cluster.standby_count and not _is_finished(run):
        caveats.append(
            "A standby on another host may have committed later rounds. Use status to read them."
        )
    if check and check["unverified_count"]:
        caveats.append(f"Evidence for {format_count(check['unverified_count'], 'check')} is lost.")
    if fault_count := summary.get("unscheduled_fault_count"):
        caveats.append(
            f"The machines had {format_count(fault_count, 'unscheduled fault')}, so the same seed "
            "may give another result."
        )
    if run.faults or scenario.faults.has_link_bursts:
        caveats.append(describe_faults(run))
    if update_count := summary.get("corrupted_update_count"):
        caveats.append(
            f"The satellites repaired {summary['repaired_update_count']:,} of "
            f"{format_count(update_count, 'corrupted update')}. Other errors were too small."
        )
    caveats += explain_forecast_error(run) + compare_ground_training(run)
    if silent_count := len(summary["silent_satellites"]):
        caveats.append(f"{format_count(silent_count, 'satellite')} did not answer at the end.")
    if run.outdated_keys:
        caveats.append(
            f"summary.json has other values for {', '.join(run.outdated_keys)}. This page shows "
            "those that the run's records give today."
        )
    if scenario.data.source == "synthetic":
        caveats.append(SYNTHETIC_CAVEAT)
    if scenario.training.initial_model:
        caveats.append(
            "The run started from training.initial_model, whose training is not counted."
        )
    if scenario.planner.planning_s == "measured":
        caveats.append("Planning was charged its measured time, which depends on the machine.")
    return caveats


def _is_finished(run: RunData) -> bool:
    return run.summary["test_accuracy"] is not None


def _count_missing_tiles(run: RunData, check: dict[str, Any] | None) -> int:
    reported_count: int = sum(run.summary["missing_tile_counts"].values())
    return max(reported_count, int(check["counts"].get("missing_tile_count", 0)) if check else 0)
