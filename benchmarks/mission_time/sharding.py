"""The division of runs among machines, by their measured wall-clock times."""

import csv
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cache
from pathlib import Path
from statistics import fmean, median

from design import SPLIT_MESHES, Run, build_scenario
from result_tables import Results

from orbital_rebalancer.scenario.tables import write_table

COSTS_PATH = Path(__file__).with_name("costs.csv")
"""Each setting's cost: the wall-clock time of a run and its check, times the reserved cores."""
PROVISIONING_COST_S = 100.0
"""Of rendering the tiles of 600 satellites."""
MAX_RUN_S = 600.0
"""A run reserves enough cores to finish in about this wall-clock time."""
MAX_BATCH_SHARE = 0.5
"""Of a shard's mean cost. Smaller batches balance better, but render the same tiles more often."""


@cache
def read_costs() -> dict[tuple[str, ...], float]:
    rows = csv.reader(COSTS_PATH.read_text().splitlines()[1:])
    return {tuple(setting): float(cost_s) for *setting, cost_s in rows}


def update_costs(results: Results) -> None:
    """Replace COSTS_PATH with the mean cost of each setting in results."""
    costs_s = defaultdict(list)
    for run, outcome in sorted(results.items()):
        if outcome.wall_time_s:
            costs_s[run[:-1]].append(outcome.wall_time_s * outcome.core_count)
    rows = [(*setting, round(fmean(values))) for setting, values in costs_s.items()]
    write_table(COSTS_PATH, [*Run._fields[:-1], "core_s"], rows)


@cache
def estimate_cost_s(run: Run) -> float:
    """Return the measured cost of run's setting, or else the median of its scenario."""
    costs = read_costs()
    scenario_costs = [cost for setting, cost in costs.items() if setting[0] == run.scenario]
    return costs.get(run[:-1]) or median(scenario_costs or costs.values())


def count_reserved_cores(run: Run, core_count: int) -> int:
    """Return the part of a machine's core_count that run is expected to keep busy."""
    usual_count = 2 if run.scenario in SPLIT_MESHES else 4
    return min(max(usual_count, math.ceil(estimate_cost_s(run) / MAX_RUN_S)), core_count)


def estimate_batch_cost_s(batch: Iterable[Run]) -> float:
    return PROVISIONING_COST_S + sum(map(estimate_cost_s, batch))


def group_by_tiles(runs: Iterable[Run]) -> list[list[Run]]:
    """Group the runs that provision the same tiles. Runs and groups are in descending cost."""
    groups = defaultdict(list)
    for run in sorted(sorted(runs), key=estimate_cost_s, reverse=True):
        scenario = build_scenario(run, Path())
        data, plane_count = scenario.data, scenario.constellation.planes
        is_balanced = run.policy == "free"
        groups[run.seed, data.label_counts or data.skew, plane_count, is_balanced].append(run)
    return list(groups.values())


def split_shards(runs: Sequence[Run], shard_count: int) -> list[list[Run]]:
    """Return shard_count parts of similar cost, each with few distinct sets of tiles."""
    max_batch_cost_s = MAX_BATCH_SHARE * estimate_batch_cost_s(runs) / shard_count
    batches: list[list[Run]] = []
    for group in group_by_tiles(runs):
        batch_count = min(1 + int(estimate_batch_cost_s(group) / max_batch_cost_s), len(group))
        batches += [group[index::batch_count] for index in range(batch_count)]
    shards: list[list[Run]] = [[] for _ in range(shard_count)]
    costs_s = [0.0] * shard_count
    for batch in sorted(batches, key=estimate_batch_cost_s, reverse=True):
        index = costs_s.index(min(costs_s))
        shards[index] += batch
        costs_s[index] += estimate_batch_cost_s(batch)
    return shards
