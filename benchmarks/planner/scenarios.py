"""The planner's measures on the split meshes of examples/orbit.toml."""

from pathlib import Path

from benchmarks.planner.execution import PLANNED, REPOSITORY_DIRECTORY, FleetBenchmark, Options
from benchmarks.planner.measures import Result, format_time, read_optional
from orbital_rebalancer.experiments.statistics import compute_geometric_mean
from orbital_rebalancer.scenario.loader import load_scenario

COMPETITORS = {
    "sparse": {"none": 10.0, "clustered": 30.0},
    "pairwise": {"none": 2.0, "floor100": 2.0, "full": 2.0},
    "rings": {"none": 2.0, "floor100": 2.0, "full": 2.0},
}
"""By variant and setting: the multiple of the time of `planned` at which a run is stopped."""


def compare_variant(
    variant: str, seed: int, data_directory: Path, root: Path, max_cpu_s: float, names: list[str]
) -> None:
    """Run `planned`, and then the variant's competitors that are among names."""
    overrides = {"data.source": str(data_directory / "eurosat_rgb.zip")}
    scenario = load_scenario(REPOSITORY_DIRECTORY / "examples/orbit.toml", overrides, [variant])
    benchmark = FleetBenchmark(scenario, root / variant, Options(seed, seed, max_cpu_s, False))
    planned_s = benchmark.load_run(PLANNED, seed)["mission_time_s"]
    for name, ratio in COMPETITORS[variant].items():
        if name in names:
            benchmark.load_run(name, seed, ratio * planned_s)


def format_variants(root: Path, seeds: list[int]) -> str:
    """Return a Markdown table. > marks a lower bound, which also bounds its row's ratio."""
    lines = ["| Variant | Setting | Time (s) | Over `planned` | Its energy |", "|---" * 5 + "|"]
    for variant, competitors in COMPETITORS.items():
        for name in PLANNED, *competitors:
            pairs = [
                [read_optional(root / variant / f"{key}-{seed}.json") for key in (name, PLANNED)]
                for seed in seeds
            ]
            if pairs := [pair for pair in pairs if all(pair)]:
                times = "; ".join(format_time(result) for result, _ in pairs)
                ratios = (_format_ratio(pairs, key) for key in ("mission_time_s", "energy_wh"))
                lines.append(f"| {' | '.join((variant, name, times, *ratios))} |")
    return "\n".join(lines)


def _format_ratio(pairs: list[list[Result]], key: str) -> str:
    if not all(result.get(key) for pair in pairs for result in pair):
        return ""
    mean = compute_geometric_mean([result[key] / planned[key] for result, planned in pairs])
    return f"{mean.value:.2f}" + (f" ({mean.low:.2f}-{mean.high:.2f})" if mean.low else "")
