"""The first screen of the report of a comparison or sweep, as sentences."""

from collections.abc import Sequence
from statistics import fmean, geometric_mean

from orbital_rebalancer.experiments.grid_table import Row, count_statuses
from orbital_rebalancer.experiments.ranking import (
    DIFFERENT_HORIZONS_RANKING,
    DIFFERENT_TARGETS_RANKING,
    Ranking,
    rank_comparison,
    rank_settings,
    rank_sweep,
)
from orbital_rebalancer.report.content import (
    SYNTHETIC_CAVEAT,
    Badge,
    Finding,
    State,
    format_count,
    format_duration,
    format_number,
    format_share,
)
from orbital_rebalancer.report.grid_data import PLOTTED_STATUSES, GridRun, group_runs, list_axes
from orbital_rebalancer.report.scenario_text import list_job_properties
from orbital_rebalancer.results.class_recalls import list_grid_recall_warnings
from orbital_rebalancer.results.objective import has_fixed_duration

MAX_DESCRIBED_SETTING_COUNT = 6
STATUS_CAVEATS = {
    "violated": "Runs that failed the check are left out.",
    "missed": "The time of a run that missed its target is only a lower bound.",
    "infeasible": "Some runs could not start. The table of runs has the reasons.",
    "pending": "Some runs are unfinished. Repeat the grid's command to continue it.",
    "failed": "Some runs are unfinished. Repeat the grid's command to continue it.",
}


def build_badge(runs: Sequence[GridRun]) -> Badge:
    counts = count_statuses([run.row for run in runs])
    if failed_count := counts.get("violated"):
        return Badge("failed", f"Check failed on {failed_count:,} of {len(runs):,} runs")
    problems = [f"{count:,} {status}" for status, count in counts.items() if status != "reached"]
    verdicts = [run.row["verdict"] for run in runs]
    if incomplete_count := verdicts.count("incomplete"):
        problems.append(f"{incomplete_count:,} incomplete")
    if count := sum(
        run.row["status"] == "reached" and bool(run.row.get("zero_recall_classes")) for run in runs
    ):
        problems.append(f"{count:,} with a recall of 0")
    # Release 0.1.0 recorded no verdict: a run without a violation had passed.
    passed_count = counts.get("reached", 0) + counts.get("missed", 0) - incomplete_count
    text = f"Check passed on {passed_count:,} of {len(runs):,} runs"
    state: State = "warning" if problems else "passed"
    return Badge(
        state, " · ".join([*problems, text if passed_count or incomplete_count else "Not checked"])
    )


def list_findings(runs: Sequence[GridRun], kind: str) -> list[Finding]:
    """Return the winners, each setting's results, and what the runs have in common."""
    axes = list_axes(runs)
    groups = group_runs(runs, axes)
    rows = [run.row for run in runs]
    trainings = [run.scenario.training for run in runs if run.scenario]
    if kind == "comparison":
        rankings = {"": rank_comparison(rows, trainings)}
    else:
        settings = {name: [run.row for run in group] for name, group in groups.items()}
        targets = {
            (each.planned_accuracy, each.has_recall_target and each.target_class_recall)
            for each in trainings
        }
        ranking = DIFFERENT_TARGETS_RANKING if len(targets) > 1 else rank_settings(settings)
        if len(targets) == 1 and len({run.horizon_s for run in runs if run.horizon_s}) > 1:
            ranking = DIFFERENT_HORIZONS_RANKING
        rankings = rank_sweep(rows, axes) or {f"Best {', '.join(axes)}": ranking}
    goal = "Best final model" if any(map(has_fixed_duration, rows)) else "Soonest to target"
    findings = [
        Finding(label or goal, ranking.headline, ranking.explanation)
        for label, ranking in rankings.items()
        if len(groups) > 1
    ]
    if len(groups) > MAX_DESCRIBED_SETTING_COUNT:
        winners = (name for ranking in rankings.values() for name in ranking.winners[:1])
        groups = {name: groups[name] for name in winners if name in groups}
    findings += [_describe_setting(name, group) for name, group in groups.items()]
    return findings + _describe_scenario(runs)


def list_accuracy_findings(
    runs: Sequence[GridRun], rows: Sequence[Row], ranking: Ranking
) -> list[Finding]:
    """Return the findings of a comparison at fixed times, from its last rows and their ranking."""
    groups, findings = group_runs(runs, ["policy"]), []
    time_text = format_duration(rows[0]["mission_time_s"])
    if len(rows) > 1:
        findings.append(
            Finding(f"Best model at {time_text}", ranking.headline, ranking.explanation)
        )
    if len(rows) > MAX_DESCRIBED_SETTING_COUNT:
        rows = [row for row in rows if row["policy"] in ranking.winners[:1]]
    findings += [
        _describe_model(row["policy"], groups[row["policy"]], row["test_accuracy"], time_text)
        for row in rows
    ]
    return findings + _describe_scenario(runs)


def _describe_scenario(runs: Sequence[GridRun]) -> list[Finding]:
    properties = [
        [
            *list_job_properties(run.scenario, run.row),
            f"target accuracy {run.target_accuracy:g}"
            if run.target_accuracy
            else f"a duration of {format_duration(run.scenario.training.horizon_s)}",
        ]
        for run in runs
        if run.scenario
    ]
    if not properties:
        return []
    shared = [text for text in properties[0] if all(text in other for other in properties)]
    return [Finding("Scenario", "", f"{', '.join(shared)}.")]


def _describe_setting(name: str, runs: Sequence[GridRun]) -> Finding:
    if accuracies := [run.row["test_accuracy"] for run in runs if run.horizon_s]:
        return _describe_model(name, runs, fmean(accuracies), "the horizon")
    if not (rows := [run.row for run in runs if run.row["status"] == "reached"]):
        return Finding(name, "No valid run reached the target.", "", "warning")
    time_s = geometric_mean(row["mission_time_s"] for row in rows)
    energy_text, moved_text = _format_costs(rows)
    accuracy = fmean(row["test_accuracy"] for row in rows)
    detail = f"{energy_text}, test accuracy {accuracy:.1%}, {moved_text}"
    if len(rows) < len(runs):
        detail += (
            f", over the {len(rows)} of {format_count(len(runs), 'run')} that reached the target"
        )
    return Finding(name, f"{format_duration(time_s)},", f"{detail}.")


def _describe_model(
    name: str, runs: Sequence[GridRun], accuracy: float | None, time_text: str
) -> Finding:
    """Describe runs with a fixed duration, whose mean test accuracy at time_text is accuracy."""
    if accuracy is None:
        return Finding(name, "No valid run.", "", "warning")
    rows = [run.row for run in runs if run.row["status"] in PLOTTED_STATUSES]
    detail = f"at {time_text}"
    if len(rows) < len(runs):
        detail += f", over the {len(rows)} valid of {format_count(len(runs), 'run')}"
    detail += f". A whole run has {' and '.join(_format_costs(rows))}."
    return Finding(name, f"{accuracy:.1%} test accuracy", detail)


def _format_costs(rows: Sequence[Row]) -> tuple[str, str]:
    """Return the mean energy and the mean share of moved tiles."""
    energy_wh, moved_count, tile_count = (
        fmean(row[key] for row in rows) for key in ("energy_wh", "moved_tile_count", "tile_count")
    )
    return (
        f"{format_number(energy_wh)} Wh",
        f"{format_share(moved_count, tile_count)} of the tiles moved",
    )


def list_caveats(runs: Sequence[GridRun], times_s: Sequence[float] = ()) -> list[str]:
    """times_s holds the times of a comparison at fixed times."""
    statuses = {run.row["status"] for run in runs}
    if not any(run.row["status"] == "missed" and run.target_accuracy for run in runs):
        statuses.discard("missed")
    caveats = [text for status, text in STATUS_CAVEATS.items() if status in statuses]
    if count := sum(bool(run.horizon_s) and run.row["outcome"] != "horizon" for run in runs):
        caveats.append(f"{format_count(count, 'run')} stopped before the horizon.")
    if times_s and any((run.horizon_s or 0) > times_s[-1] for run in runs):
        caveats.append(
            f"Some runs continue after {format_duration(times_s[-1])}, the last compared time. "
            "The sections Accuracy, Costs and Runs show them until their own horizon."
        )
    caveats += list_grid_recall_warnings((run.labels, run.summary) for run in runs)
    if count := sum(run.row["verdict"] == "incomplete" for run in runs):
        caveats.append(f"Tiles or evidence are missing in {format_count(count, 'plotted run')}.")
    if count := sum(bool(run.row.get("unscheduled_fault_count")) for run in runs):
        caveats.append(f"Unscheduled faults of the machines touched {format_count(count, 'run')}.")
    if any(run.scenario and run.scenario.data.source == "synthetic" for run in runs):
        caveats.append(SYNTHETIC_CAVEAT)
    return list(dict.fromkeys(caveats))
