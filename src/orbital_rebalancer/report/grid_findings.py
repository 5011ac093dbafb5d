"""The first screen of the report of a comparison or sweep, as sentences."""

from collections.abc import Sequence
from statistics import fmean, geometric_mean

from orbital_rebalancer.experiments.grid_table import count_statuses
from orbital_rebalancer.experiments.ranking import (
    DIFFERENT_TARGETS_RANKING,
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
from orbital_rebalancer.report.grid_data import GridRun, group_runs, list_axes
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
    if properties:
        shared = [text for text in properties[0] if all(text in other for other in properties)]
        findings.append(Finding("Scenario", "", f"{', '.join(shared)}."))
    return findings


def _describe_setting(name: str, runs: Sequence[GridRun]) -> Finding:
    rows = [run.row for run in runs if run.row["status"] == "reached"]
    goal = "horizon" if any(has_fixed_duration(run.row) for run in runs) else "target"
    if not rows:
        return Finding(name, f"No valid run reached the {goal}.", "", "warning")
    time_s = geometric_mean(row["mission_time_s"] for row in rows)
    energy_wh, accuracy, moved_count, tile_count = (
        fmean(row[key] for row in rows)
        for key in ("energy_wh", "test_accuracy", "moved_tile_count", "tile_count")
    )
    detail = (
        f"{format_number(energy_wh)} Wh, test accuracy {accuracy:.1%}, "
        f"{format_share(moved_count, tile_count)} of the tiles moved"
    )
    if len(rows) < len(runs):
        detail += (
            f", over the {len(rows)} of {format_count(len(runs), 'run')} that reached the {goal}"
        )
    return Finding(name, f"{format_duration(time_s)},", f"{detail}.")


def list_caveats(runs: Sequence[GridRun]) -> list[str]:
    statuses = {run.row["status"] for run in runs}
    caveats = [text for status, text in STATUS_CAVEATS.items() if status in statuses]
    caveats += list_grid_recall_warnings((run.labels, run.summary) for run in runs)
    if count := sum(run.row["verdict"] == "incomplete" for run in runs):
        caveats.append(f"Tiles or evidence are missing in {format_count(count, 'plotted run')}.")
    if count := sum(bool(run.row.get("unscheduled_fault_count")) for run in runs):
        caveats.append(f"Unscheduled faults of the machines touched {format_count(count, 'run')}.")
    if any(run.scenario and run.scenario.data.source == "synthetic" for run in runs):
        caveats.append(SYNTHETIC_CAVEAT)
    return list(dict.fromkeys(caveats))
