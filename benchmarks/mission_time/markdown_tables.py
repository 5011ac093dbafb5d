"""The tables of docs/benchmarks.md."""

from collections.abc import Iterator
from statistics import fmean, geometric_mean, median

import stages
from design import (
    OTHER_SCENARIOS,
    REDISTRIBUTION_SCENARIOS,
    RELEASED_RESULTS,
    SCENARIOS,
    STANDARD_SCENARIOS,
    Run,
)
from result_tables import Results
from summaries import Sample, collect_sample, find_fastest, format_ratio, format_table, format_time


def format_defaults(results: Results) -> str:
    rows, gains = [], []
    for scenario, (released_s, released_wh) in RELEASED_RESULTS.items():
        sample = collect_sample(Run(scenario), results)
        high_target = collect_sample(Run(scenario, overrides=stages.HIGH_TARGET), results)
        energy_wh = sample.compute_geometric_mean("energy_wh")
        gains.append((released_s / sample.compute_geometric_mean(), released_wh / energy_wh))
        rows.append([
            f"`{scenario}`", format_time(sample), f"{gains[-1][0]:.0f}x", f"{energy_wh:,.0f}",
            f"{gains[-1][1]:.0f}x", f"{sample.compute_mean('round_count'):.1f}",
            f"{sample.compute_mean('test_accuracy'):.3f}", format_time(high_target),
        ])  # fmt: skip
    time_gain, energy_gain = (geometric_mean(column) for column in zip(*gains, strict=True))
    rows.append(["**Mean**", "", f"**{time_gain:.0f}x**", "", f"**{energy_gain:.0f}x**", *[""] * 3])
    names = "Scenario,Time (s),Gain,Energy (Wh),Gain,Rounds,Test accuracy,Time to 0.85 (s)"
    return format_table(names.split(","), rows)


def format_policies(results: Results) -> str:
    rows = []
    for title, scenarios in [
        ("Standard", STANDARD_SCENARIOS),
        ("Redistribution", REDISTRIBUTION_SCENARIOS),
        (None, OTHER_SCENARIOS),
    ]:
        pairs = []
        for scenario in scenarios:
            planned, free = (
                collect_sample(Run(scenario, name), results) for name in ("planned", "free")
            )
            unmoved = stages.list_unmoved_settings(scenario)
            fixed = [*unmoved, *(Run(scenario, policy) for policy in stages.FIXED_POLICIES)]
            none, best = find_fastest(unmoved, results), find_fastest(fixed, results)
            pairs.append([(other, planned) for other in (none, best, free)])
            energies = (sample.compute_mean("transfer_energy_wh") for sample in (planned, best))
            rows.append([
                f"`{scenario}`", format_time(planned),
                *(format_ratio([pair]) for pair in pairs[-1]),
                f"`{best.setting.policy}`", f"{planned.compute_mean('moved_share'):.2%}",
                " / ".join(f"{energy:,.0f}" for energy in energies),
                f"{planned.compute_mean('test_accuracy'):.3f}",
            ])  # fmt: skip
        if title:
            means = map(format_ratio, zip(*pairs, strict=True))
            rows.append([f"**{title} set**", "", *means, *[""] * 4])
    names = "Scenario,`planned` (s),Best `none`,Best fixed,`free`,Best fixed is,Moved"
    return format_table(
        [*names.split(","), "Transfer Wh: `planned` / best fixed", "Test accuracy"], rows
    )


def format_baselines(results: Results) -> str:
    rows, pairs = [], []
    for scenario in STANDARD_SCENARIOS:
        groups = [stages.list_baselines(Run(scenario), name) for name in stages.BASELINE_ALGORITHMS]
        times = [format_time(find_fastest(group, results), False) for group in groups]
        settings = [setting for group in groups for setting in group]
        pairs.append((find_fastest(settings, results), collect_sample(Run(scenario), results)))
        rows.append([f"`{scenario}`", *times, format_ratio(pairs[-1:])])
    rows.append(["**Mean**", *[""] * len(stages.BASELINE_ALGORITHMS), format_ratio(pairs)])
    names = [f"`{name}` (s)" for name in stages.BASELINE_ALGORITHMS]
    return format_table(["Scenario", *names, "Best over `auto`"], rows)


def format_unseen_jobs(results: Results) -> str:
    rows = []
    for title, job in stages.UNSEEN_JOBS.items():
        auto = collect_sample(job, results)
        baseline = find_fastest(stages.list_baselines(job, "fedavgm"), results)
        times = (format_time(sample, False) for sample in (auto, baseline))
        rows.append([title, *times, format_ratio([(baseline, auto)], False)])
    return format_table(["Job", "`auto` (s)", "`fedavgm` (s)", "Ratio"], rows)


def format_map(results: Results) -> str:
    rows = []
    for point in stages.MAP_POINTS:
        planned = collect_sample(point, results)
        none = collect_sample(point._replace(policy="none"), results)
        changes = [
            text.split(".", 1)[1] for text in point.overrides.split() if "storage" not in text
        ]
        rows.append([
            f"`{point.scenario}`", f"`{' '.join(changes)}`", format_time(planned, False),
            format_ratio([(none, planned)], False), f"{planned.compute_mean('moved_share'):.2%}",
        ])  # fmt: skip
    return format_table(["Scenario", "Change", "`planned` (s)", "`none`", "Moved"], rows)


def format_predictions(results: Results) -> str:
    rows = []
    for title, settings in [
        ("Benchmark scenarios", list(map(Run, SCENARIOS))),
        ("Other jobs", list(stages.UNSEEN_JOBS.values())),
    ]:
        for policy in ("planned", "none"):
            samples = [collect_sample(run._replace(policy=policy), results) for run in settings]
            rows.append([f"{title}, `{policy}`", *summarize_errors(samples)])
    names = "Runs,Reached,No time predicted,Median error,Worst,In the 90% interval"
    return format_table(names.split(","), rows)


def summarize_errors(samples: list[Sample]) -> list[object]:
    reached = [
        run for sample in samples for run in sample.outcomes.values() if run.status == "reached"
    ]
    runs = [run for run in reached if run.predicted_time_s and run.predicted_low_s]
    if not runs:
        return ["not run"] * 5
    errors = [abs(run.predicted_time_s / run.mission_time_s - 1) for run in runs]
    coverage = fmean(
        run.predicted_low_s <= run.mission_time_s <= run.predicted_high_s for run in runs
    )
    shares = (f"{share:.0%}" for share in (median(errors), max(errors), coverage))
    return [len(reached), len(reached) - len(runs), *shares]


def format_tables(results: Results) -> Iterator[tuple[str, str]]:
    yield "Defaults", format_defaults(results)
    yield "Policies", format_policies(results)
    yield "When moving pays", format_map(results)
    yield "Baseline algorithms", format_baselines(results)
    yield "Other jobs", format_unseen_jobs(results)
    yield "Prediction", format_predictions(results)
