"""The table that compares the reference scenarios with the baseline commit, seed by seed."""

from pathlib import Path
from statistics import geometric_mean

import pandas as pd

HEADER = (
    "| Scenario | At 329698b (s) | Now (s) | Ratio | Wh: before / now | Test accuracy "
    "| Forecast over time |\n|---|---|---|---|---|---|---|\n"
)


def format_speedups(path: Path) -> str:
    """path has one row for each scenario and seed, with the results of both commits."""
    table = HEADER
    for scenario, runs in pd.read_csv(path).groupby("scenario", sort=False):
        means = runs.drop(columns="scenario").apply(geometric_mean)
        ratios = runs["baseline_time_s"] / runs["mission_time_s"]
        cells = (
            f"`{scenario}`",
            f"{means['baseline_time_s']:,.0f}",
            f"{means['mission_time_s']:,.0f}",
            f"{geometric_mean(ratios):.2f} ({ratios.min():.2f}-{ratios.max():.2f})",
            f"{means['baseline_energy_wh']:,.0f} / {means['energy_wh']:,.0f}",
            f"{runs['test_accuracy'].mean():.3f}",
            f"{means['predicted_time_s'] / means['mission_time_s']:.2f}",
        )
        table += f"| {' | '.join(cells)} |\n"
    return table
