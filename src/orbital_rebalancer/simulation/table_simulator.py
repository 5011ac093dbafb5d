"""Seeds with a generated contact table: separate groups, rare passes and faults that last.

The production planner decides everything, and only scheduled faults occur.
"""

from dataclasses import replace
from itertools import combinations, pairwise
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.scenario.faults import read_faults
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

TABLE_SEEDS = range(15_000_000, 16_000_000)
HORIZON_S, TABLE_END_S = 4000, 20_000
LAST_FAULT_S = 900
CROSSLINK_RATE_BPS, GROUND_RATE_BPS = 2e9, 1e8

_COMMON: dict[str, Any] = {
    "constellation.period_s": 5730,
    "data.skew": "iid",
    "data.tiles_per_satellite": 400,
    "energy.allowance_wh_per_orbit": 400,
    "planner.policy": "none",
    "training.flops": 1e12,
    "training.horizon_s": HORIZON_S,
    "training.min_participation": "auto",
    "training.samples_per_round": 16,
    "training.stop_on_plateau": False,
    "training.target_accuracy": 0.6,
    "training.tiles_per_s": 0.4,
}
"""A round takes 40 s, and model_bytes take 8 s on a ground link.

The predictor expects each group's own tiles to support the target, so no round is useless.
"""
_ORBIT = {"training.aggregator": "orbit"}
_FEDBUFF = {"training.algorithm": "fedbuff", "training.batch_size": 8, "training.tiles_per_s": 1}
MODE_OVERRIDES: tuple[dict[str, Any], ...] = (
    _ORBIT,
    {"training.aggregator": "ground"},
    _ORBIT,
    _FEDBUFF | {"training.buffer_size": 1, "training.same_pass_return": True},
    _ORBIT | {"training.aggregator": "auto"},
    _FEDBUFF | {"training.buffer_size": 2},
)


Row = tuple[str | float, ...]


class TableCase(NamedTuple):
    """The rows of constellation.contacts and faults.schedule, and the other settings."""

    contact_rows: list[Row]
    fault_rows: list[Row]
    overrides: dict[str, Any]


def _draw_windows(rng: Random) -> list[tuple[int, int]]:
    """Return a permanent contact, which may open late, a single one, or periodic ones."""
    start_s, duration_s = rng.randrange(LAST_FAULT_S), rng.choice([5, 60, 300, 600])
    period_s = rng.choice([1000, 3000])
    return rng.choice(
        [
            [(0, TABLE_END_S)],
            [(0, TABLE_END_S)],
            [(rng.choice([start_s, start_s + 2500]), TABLE_END_S)],
            [(0, start_s + 1), (start_s + 2500, TABLE_END_S)],
            [(time_s, time_s + duration_s) for time_s in range(start_s, TABLE_END_S, period_s)],
        ]
    )


def _draw_links(rng: Random) -> dict[tuple[str, str], tuple[list[tuple[int, int]], float]]:
    """Return the windows and the rate of each pair of nodes that has contacts."""
    links: dict[tuple[str, str], tuple[list[tuple[int, int]], float]] = {}
    groups: list[list[str]] = []
    for _ in range(rng.choice([1, 2, 2, 3])):
        first = sum(map(len, groups))
        groups.append(group := [f"sat{first + index}" for index in range(rng.randint(2, 5))])
        for pair in combinations(group, 2) if rng.random() < 0.7 else pairwise(group):
            links[pair] = [(0, TABLE_END_S)], CROSSLINK_RATE_BPS
        for _ in range(rng.randint(1, 3)):
            rate_bps = GROUND_RATE_BPS * rng.choice([1, 1, 1, 0.25])
            links[f"gs{rng.randrange(3)}", rng.choice(group)] = _draw_windows(rng), rate_bps
    for left, right in combinations(groups, 2):
        if rng.random() < 0.5:
            start_s, period_s = rng.randrange(LAST_FAULT_S), rng.choice([3000, TABLE_END_S])
            windows = [(time_s, time_s + 60) for time_s in range(start_s, TABLE_END_S, period_s)]
            links[rng.choice(left), rng.choice(right)] = windows, CROSSLINK_RATE_BPS
    return links


def _draw_fault_row(rng: Random, pairs: list[tuple[str, str]], has_leader: bool) -> Row:
    pair, factor = rng.choice(pairs), rng.choice([0.05, 0.3])
    station_pair = rng.choice([pair for pair in pairs if pair[0].startswith("gs")])
    templates: list[Row] = [
        ("crash", pair[1], ""),
        ("crash", rng.choice(station_pair), ""),
        ("link_drop", ";".join(rng.choice([pair, station_pair])), ""),
        ("partition", ";".join(station_pair), ""),
        ("slow_link", rng.choice(["all", *station_pair]), factor),
    ]
    if has_leader:
        templates += [("crash", "leader", ""), ("crash", "leader;standbys", "")] * 2
    kind, target, factor_cell = rng.choice(templates)
    duration_s = rng.choice([3, 100, 300, TABLE_END_S, TABLE_END_S])
    return rng.randrange(LAST_FAULT_S), kind, target, duration_s, factor_cell


def draw_table_case(seed: int) -> TableCase:
    rng, overrides = Random(seed), MODE_OVERRIDES[seed % len(MODE_OVERRIDES)]
    links = _draw_links(rng)
    contact_rows: list[Row] = [
        (source, target, start_s, end_s, rate_bps)
        for (source, target), (windows, rate_bps) in links.items()
        for start_s, end_s in windows
    ]
    has_leader = overrides == _ORBIT
    fault_rows = [_draw_fault_row(rng, list(links), has_leader) for _ in range(rng.randint(1, 3))]
    return TableCase(contact_rows, fault_rows, overrides | {"seed": seed})


def build_table_cluster(case: TableCase) -> InProcessCluster:
    """The accuracy stays below the target, and the wall clock stands still."""
    with TemporaryDirectory() as directory:
        contacts_path, faults_path = Path(directory, "contacts.csv"), Path(directory, "faults.csv")
        for path, header, rows in (
            (contacts_path, "source,target,start_s,end_s,rate_bps", case.contact_rows),
            (faults_path, "time_s,kind,target,duration_s,factor", case.fault_rows),
        ):
            path.write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]))
        settings = _COMMON | case.overrides | {"constellation.contacts": str(contacts_path)}
        job = build_custom_job(settings)
        faults = read_faults(faults_path, job.world.node_names, job.world.satellite_count)
    recalls = np.full(job.dataset.spec.class_count, job.scenario.training.target_accuracy - 0.1)
    job = replace(job, faults=faults)
    return InProcessCluster(job, read_clock_s=lambda: 0.0, evaluate=lambda _: recalls)
