"""The mission-time tables of docs/benchmarks.md. Each has a row for every setting that has run."""

from collections.abc import Iterable, Iterator
from statistics import fmean, median

import stages
from design import LAB_PREFIX, LAB_SCENARIOS, REFERENCE_TIMES_S, Run
from result_tables import Results
from summaries import MISSING, Sample, collect_sample, format_ratio, format_table, format_time


def format_name(scenario: str) -> str:
    """A dagger marks the scenarios that were chosen because moving should pay."""
    mark = " †" * (scenario in stages.REDISTRIBUTION_SCENARIOS)
    return f"`{scenario.removeprefix(LAB_PREFIX)}`{mark}"


def format_energy(sample: Sample) -> str:
    return f"{sample.compute_geometric_mean('energy_wh'):,.0f}" if sample.outcomes else MISSING


def format_speedups(scenarios: Iterable[str], results: Results, baseline: Results) -> str:
    rows, pairs = [], []
    for scenario in scenarios:
        before, now = (collect_sample(Run(scenario), runs) for runs in (baseline, results))
        if now.outcomes:
            pairs.append((before, now))
            rows.append([
                format_name(scenario), format_time(now), format_time(before, False),
                format_ratio(pairs[-1:]), f"{format_energy(now)} / {format_energy(before)}",
                f"{now.compute_mean('test_accuracy'):.3f}",
            ])  # fmt: skip
    if pairs and all(before.outcomes for before, _ in pairs):
        rows.append(["All", "", "", format_ratio(pairs), "", ""])
    names = "Scenario,Time (s),Baseline (s),Speed-up,Wh: now / baseline,Test accuracy"
    return format_table(names.split(","), rows)


def format_policies(results: Results) -> str:
    rows = []
    for scenario in REFERENCE_TIMES_S:
        planned = collect_sample(Run(scenario), results)
        others = [collect_sample(Run(scenario, name), results) for name in stages.FIXED_POLICIES]
        if all(sample.outcomes for sample in others):
            rows.append([
                format_name(scenario), f"{planned.compute_mean('moved_share'):.2%}",
                *(format_ratio([(other, planned)]) for other in others),
                " / ".join(map(format_energy, [planned, *others])),
            ])  # fmt: skip
    names = [f"`{name}`" for name in stages.FIXED_POLICIES]
    energy_name = f"Wh: `planned` / {' / '.join(names)}"
    return format_table(["Scenario", "Tiles that `planned` moves", *names, energy_name], rows)


def format_ground_training(results: Results) -> str:
    """Compare both sites, and planned when it may choose between them."""
    rows = []
    for setting in stages.GROUND_TRAINING_SETTINGS:
        orbit = collect_sample(Run(setting.scenario), results)
        ground = collect_sample(setting._replace(policy="downlink"), results)
        chosen = collect_sample(setting, results)
        if seeds := chosen.outcomes.keys() & orbit.outcomes.keys() & ground.outcomes.keys():
            worst_ratio = max(
                chosen.get_time(seed) / min(orbit.get_time(seed), ground.get_time(seed))
                for seed in seeds
            )
            rows.append([
                format_name(setting.scenario) + " (lab)" * setting.scenario.startswith(LAB_PREFIX),
                setting.overrides.partition("=")[2], format_time(ground, False),
                format_ratio([(ground, orbit)]), " / ".join(map(format_energy, [orbit, ground])),
                f"{worst_ratio:.2f}",
            ])  # fmt: skip
    names = "Scenario,Rate,`downlink` (s),Ratio,Wh: orbit / `downlink`,Automatic choice"
    return format_table(names.split(","), rows)


def format_fedadam(results: Results) -> str:
    rows = []
    for setting in stages.FEDADAM_SETTINGS:
        if (sample := collect_sample(setting, results)).outcomes:
            ratio = format_ratio([(sample, collect_sample(Run(setting.scenario), results))])
            name = format_name(setting.scenario)
            rows.append([name, format_time(sample, False), ratio, format_energy(sample)])
    return format_table(["Scenario", "FedAdam (s)", "Ratio", "Energy (Wh)"], rows)


def format_forecasts(results: Results) -> str:
    rows = []
    for title, scenarios in (("orbit.toml", REFERENCE_TIMES_S), ("lab.toml", LAB_SCENARIOS)):
        samples = [collect_sample(Run(scenario), results) for scenario in scenarios]
        runs = [run for sample in samples for run in sample.outcomes.values()]
        if runs:
            errors = [abs(run.predicted_time_s / run.mission_time_s - 1) for run in runs]
            coverage = fmean(
                run.predicted_low_s <= run.mission_time_s <= run.predicted_high_s for run in runs
            )
            shares = (f"{share:.0%}" for share in (median(errors), max(errors), coverage))
            rows.append([f"`{title}`", len(runs), *shares])
    return format_table(["File", "Runs", "Median error", "Worst", "In the 90% interval"], rows)


def format_tables(results: Results, baseline: Results) -> Iterator[tuple[str, str]]:
    yield "The nine scenarios", format_speedups(REFERENCE_TIMES_S, results, baseline)
    yield "What moving gains", format_policies(results)
    yield "What the optimizer gains", format_fedadam(results)
    yield "Training on the ground", format_ground_training(results)
    yield "Fast ground links", format_speedups(LAB_SCENARIOS, results, baseline)
    yield "Forecasts", format_forecasts(results)
