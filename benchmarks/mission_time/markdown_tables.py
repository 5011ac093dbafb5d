"""The tables of docs/benchmarks.md."""

from collections.abc import Iterator
from statistics import fmean, median

import stages
from design import DOVE, LAB_PREFIX, LAB_TIMES_S, REFERENCE_TIMES_S, Run
from result_tables import Results
from summaries import Sample, collect_sample, find_fastest, format_ratio, format_table, format_time


def format_name(scenario: str) -> str:
    """A dagger marks the scenarios that were chosen because moving should pay."""
    mark = " †" * (scenario in stages.REDISTRIBUTION_SCENARIOS)
    return f"`{scenario.removeprefix(LAB_PREFIX)}`{mark}"


def format_energy(sample: Sample) -> str:
    return f"{sample.compute_geometric_mean('energy_wh'):,.0f}" if sample.outcomes else "not run"


def list_competitors(scenario: str, results: Results, is_published: bool) -> list[Run]:
    """Return the settings of scenario in results, with or without a published algorithm."""
    return sorted({
        Run(*run[:-1])
        for run in results
        if run.scenario == scenario
        if Run(scenario, overrides=run.overrides) not in stages.MAP_POINTS
        if any(name in run.overrides.lower() for name in ("fedadam", "fedavgm")) == is_published
    })  # fmt: skip


def format_defaults(results: Results) -> str:
    rows = []
    for setting in (*stages.REFERENCE_SETTINGS, *stages.SMALL_FLEET_SETTINGS):
        if (sample := collect_sample(setting, results)).outcomes:
            rows.append([
                format_name(setting.scenario) + ", 60 satellites" * bool(setting.overrides),
                len(sample.outcomes), format_time(sample), format_energy(sample),
                f"{sample.compute_mean('round_count'):,.0f}",
                f"{sample.compute_mean('moved_share'):.2%}",
                f"{sample.compute_mean('test_accuracy'):.3f}",
            ])  # fmt: skip
    names = "Scenario,Seeds,Time (s),Energy (Wh),Rounds,Moved,Test accuracy"
    return format_table(names.split(","), rows)


def format_policies(results: Results) -> str:
    rows, policies = [], (*stages.FIXED_POLICIES, "free")
    for scenario in REFERENCE_TIMES_S:
        planned = collect_sample(Run(scenario), results)
        settings = list_competitors(scenario, results, False)
        best_unmoved = find_fastest([run for run in settings if run.policy == "none"], results)
        others = [collect_sample(Run(scenario, policy), results) for policy in policies]
        rows.append([
            format_name(scenario), format_time(planned),
            *(format_ratio([(other, planned)]) for other in (best_unmoved, *others)),
            " / ".join(map(format_energy, [planned, *others[:2]])),
        ])  # fmt: skip
    names = ["Scenario", "`planned` (s)", "Best `none`", *(f"`{name}`" for name in policies)]
    return format_table([*names, "Wh: `planned` / `none` / `full`"], rows)


def format_fixed_policies(results: Results) -> str:
    """Compare planned with each scenario's fastest fixed policy, and over the reference set."""
    pairs, rows = [], []
    for scenario in (*REFERENCE_TIMES_S, DOVE):
        best = find_fastest([Run(scenario, name) for name in stages.FIXED_POLICIES], results)
        pairs.append((best, planned := collect_sample(Run(scenario), results)))
        energies_wh = (sample.compute_mean("transfer_energy_wh") for sample in (planned, best))
        rows.append([
            format_name(scenario), format_time(planned), f"`{best.setting.policy}`",
            format_ratio(pairs[-1:]), " / ".join(f"{energy:,.0f}" for energy in energies_wh),
        ])  # fmt: skip
    rows.insert(-1, ["All of `orbit.toml`", "", "", format_ratio(pairs[:-1]), ""])
    names = "Scenario,`planned` (s),Best fixed policy,Its ratio,Transfer Wh: `planned` / best"
    return format_table(names.split(","), rows)


def format_readme_scenarios(results: Results) -> str:
    rows = []
    for scenario in ("ocean", "water_only", "pairwise"):
        planned, *others = (
            collect_sample(Run(scenario, policy), results) for policy in ("planned", "none", "full")
        )
        rows.append([
            format_name(scenario), format_time(planned),
            *(format_ratio([(other, planned)]) for other in others),
            " / ".join(map(format_energy, [planned, *others])),
        ])  # fmt: skip
    names = "Scenario,`planned` (s),`none`,`full`,Wh: `planned` / `none` / `full`"
    return format_table(names.split(","), rows)


def format_ground_training(results: Results) -> str:
    """Compare both sites, and planned when it may choose between them."""
    rows = []
    for setting in stages.GROUND_TRAINING_SETTINGS:
        orbit = collect_sample(Run(setting.scenario), results)
        ground = collect_sample(setting._replace(policy="downlink"), results)
        chosen = collect_sample(setting, results)
        worst_ratio = max(
            chosen.get_time(seed) / min(orbit.get_time(seed), ground.get_time(seed))
            for seed in chosen.outcomes
        )
        rows.append([
            format_name(setting.scenario) + " (lab)" * setting.scenario.startswith(LAB_PREFIX),
            setting.overrides.partition("=")[2], format_time(orbit, False),
            format_time(ground, False), format_ratio([(ground, orbit)]),
            " / ".join(map(format_energy, [orbit, ground])),
            format_time(chosen, False), f"{worst_ratio:.2f}",
        ])  # fmt: skip
    names = "Scenario,Rate,Orbit (s),`downlink` (s),Ratio,Wh: orbit / `downlink`,`planned` (s)"
    return format_table([*names.split(","), "Worst seed"], rows)


def format_baselines(results: Results) -> str:
    rows = []
    for scenario in REFERENCE_TIMES_S:
        settings = list_competitors(scenario, results, True)
        groups = [
            [run for run in settings if f"aggregator={name}" in run.overrides]
            for name in ("ground", "orbit")
        ]
        times = [format_time(find_fastest(group, results), False) for group in groups]
        best = find_fastest(settings, results)
        if best.outcomes:
            ratio = format_ratio([(best, collect_sample(Run(scenario), results))], False)
            rows.append([format_name(scenario), *times, ratio, format_energy(best)])
    names = "Scenario,Through the ground (s),Led from orbit (s),Best over `planned`,Its energy (Wh)"
    return format_table(names.split(","), rows)


def compare_with_none(setting: Run, results: Results) -> list[str]:
    """Return the cells `planned` (s), `none` and Moved."""
    planned = collect_sample(setting, results)
    ratio = format_ratio(
        [(collect_sample(setting._replace(policy="none"), results), planned)], False
    )
    moved = f"{planned.compute_mean('moved_share'):.2%}" if planned.outcomes else "not run"
    return [format_time(planned, False), ratio, moved]


def format_map(results: Results) -> str:
    rows = [
        [format_name(point.scenario), f"`{point.overrides}`", *compare_with_none(point, results)]
        for point in stages.MAP_POINTS
    ]
    return format_table(["Scenario", "Change", "`planned` (s)", "`none`", "Moved"], rows)


def format_lab(results: Results) -> str:
    rows = [
        [format_name(scenario), f"{released_s:,}", *compare_with_none(Run(scenario), results)]
        for scenario, released_s in LAB_TIMES_S.items()
    ]
    return format_table(["Scenario", "Version 0.2.0 (s)", "`planned` (s)", "`none`", "Moved"], rows)


def format_predictions(results: Results) -> str:
    rows = []
    for title, scenarios in (("orbit.toml", REFERENCE_TIMES_S), ("lab.toml", LAB_TIMES_S)):
        for policy in ("planned", "none"):
            samples = [collect_sample(Run(scenario, policy), results) for scenario in scenarios]
            rows.append([f"`{title}`, `{policy}`", *summarize_errors(samples)])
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
    yield "The best fixed policy", format_fixed_policies(results)
    yield "When moving pays", format_map(results)
    yield "Published algorithms", format_baselines(results)
    yield "Fast ground links", format_lab(results)
    yield "Prediction", format_predictions(results)
