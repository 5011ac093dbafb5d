"""The Markdown table of paired slowdowns."""

from statistics import fmean

from cases import CASES, MESHES, NO_FAULTS, Case
from measurement import Outcome, Results

from orbital_rebalancer.experiments.statistics import compute_geometric_mean

WORST_SEED_RATIO = 1.3
"""In a mesh, the worst seed may exceed the limit by this factor."""
COLUMNS = (
    "Fleet", "Faults", "Seeds", "Time (s)", "Slowdown", "Worst seed", "Limit", "Goal", "Verdict",
    "Energy", "Faults a minute", "Mean round (s)", "Gap, 95% (s)", "Longest gap (s)",
)  # fmt: skip


def describe_rounds(outcomes: list[Outcome]) -> list[str]:
    minutes = sum(outcome.mission_time_s for outcome in outcomes) / 60
    return [
        f"{sum(outcome.fault_count for outcome in outcomes) / minutes:.1f}",
        f"{fmean(outcome.mean_epoch_s for outcome in outcomes):.1f}",
        f"{fmean(outcome.p95_gap_s for outcome in outcomes):.0f}",
        f"{max(outcome.max_gap_s for outcome in outcomes):,.0f}",
    ]


def compare_outcomes(fleet: str, case: Case, pairs: list[tuple[Outcome, Outcome]]) -> list[str]:
    """pairs has each seed's outcome with and without faults. A missed target gives a bound."""
    statuses = [outcome.status for pair in pairs for outcome in pair]
    ratios = [faulty.mission_time_s / clean.mission_time_s for faulty, clean in pairs]
    mean = compute_geometric_mean(ratios)
    energy = compute_geometric_mean([faulty.energy_wh / clean.energy_wh for faulty, clean in pairs])
    is_worst_seed_slow = fleet in MESHES and max(ratios) > WORST_SEED_RATIO * case.limit
    verdict = "over the limit" if mean.value > case.limit else "holds"
    verdict = "worst seed over" if verdict == "holds" and is_worst_seed_slow else verdict
    for status in ("missed", "violated"):
        verdict = f"{statuses.count(status)} {status}" if status in statuses else verdict
    prefix = "≥ " if any(faulty.status == "missed" for faulty, _ in pairs) else ""
    interval = f" ({mean.low:.2f}-{mean.high:.2f})" if mean.high else ""
    slowdowns = [f"{prefix}{mean.value:.2f}{interval}", f"{prefix}{max(ratios):.2f}"]
    return [*slowdowns, f"{case.limit:g}", f"{case.goal:g}", verdict, f"{energy.value:.2f}"]


def format_table(results: Results) -> str:
    rows = []
    for fleet in sorted(
        {run.fleet for run in results}, key=lambda name: (name not in MESHES, name)
    ):
        for name, case in {NO_FAULTS: None, **CASES}.items():
            reference = case.reference if case else NO_FAULTS
            pairs = [
                (outcome, results[partner])
                for run, outcome in results.items()
                if run[:2] == (name, fleet) and (partner := run._replace(case=reference)) in results
            ]
            if outcomes := [outcome for outcome, _ in pairs]:
                time_s = compute_geometric_mean([item.mission_time_s for item in outcomes]).value
                cells = [f"`{fleet}`", case.description if case else "None", str(len(pairs))]
                comparison = compare_outcomes(fleet, case, pairs) if case else [""] * 6
                rows.append([*cells, f"{time_s:,.0f}", *comparison, *describe_rounds(outcomes)])
    lines = [f"| {' | '.join(row)} |" for row in [COLUMNS, *rows]]
    return "\n".join([lines[0], "|---" * len(COLUMNS) + "|", *lines[1:]])
