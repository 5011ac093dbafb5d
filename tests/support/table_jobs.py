"""Writes a scenario with its tables, and runs it on the in-process engine."""

import json
from itertools import combinations

from support.known_issues import guard_setup

import orbital_rebalancer as orbital

TABLE_END_S = 50_000
CLASS_COLUMNS = (
    "AnnualCrop,Forest,HerbaceousVegetation,Highway,Industrial,Pasture,PermanentCrop,Residential,"
    "River,SeaLake"
)
TABLES = {
    "contacts": ("constellation.contacts", "source,target,start_s,end_s,rate_bps,reverse_rate_bps"),
    "faults": ("faults.schedule", "time_s,kind,target,duration_s,factor"),
    "label_counts": ("data.label_counts", f"satellite,{CLASS_COLUMNS}"),
    "overrides": ("constellation.overrides", "satellite,tiles_per_s,storage_bytes"),
}
"""The scenario key and the header of each table."""
SMALL_JOB = {"data.tile_size": 4, "training.model": "mlp", "planner.pilot": False}
ORBIT_JOB = {
    "data.tiles_per_satellite": 200,
    "data.skew": "iid",
    "training.aggregator": "orbit",
    "training.samples_per_round": 32,
    "training.tiles_per_s": 0.3,
    "training.flops": 1e12,
    "training.target_accuracy": 0.7,
    "planner.policy": "none",
    "planner.pilot": False,
}
"""A satellite leads, and a round takes about 15 s."""
RING_JOB = SMALL_JOB | {
    "constellation.planes": 1,
    "constellation.satellites_per_plane": 6,
    "constellation.altitude_km": 8000,
    "links.max_range_km": 30_000,
    "data.tiles_per_satellite": 200,
    "data.tile_bytes": 49_152,
    "data.skew": "shards",
    "training.algorithm": "fedavgm",
    "training.aggregator": "ground",
    "training.samples_per_round": 32,
    "training.tiles_per_s": 12.5,
    "training.objective": "accuracy",
    "training.horizon_s": 30,
    "planner.policy": "full",
}
"""The ground leads a few rounds, and tiles move."""


def build_crosslink(first, second, start_s=0, end_s=TABLE_END_S, rate_bps=2e9):
    return f"sat{first}", f"sat{second}", start_s, end_s, rate_bps


def build_pass(station, satellite, start_s=0, end_s=TABLE_END_S, rates_bps=(1e8,)):
    """rates_bps is the uplink's rate, and then the downlink's if that differs."""
    return f"gs{station}", f"sat{satellite}", start_s, end_s, *rates_bps


def build_mesh(satellites, start_s=0, end_s=TABLE_END_S):
    return [build_crosslink(*pair, start_s, end_s) for pair in combinations(satellites, 2)]


def write_scenario(directory, settings, **tables):
    """Return the path of the scenario. tables maps keys of TABLES to rows, which may be short."""
    directory.mkdir(exist_ok=True)
    for name, rows in tables.items():
        key, header = TABLES[name]
        lines = [",".join(map(str, row)) + "," * (header.count(",") + 1 - len(row)) for row in rows]
        (directory / f"{name}.csv").write_text("\n".join([header, *lines]))
        settings = settings | {key: f"{name}.csv"}
    path = directory / "scenario.toml"
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return path


@guard_setup()
def run_scenario(directory, settings, **tables):
    """Return the result of a run in directory/run. Each row of faults must have struck."""
    path = write_scenario(directory, settings, **tables)
    result = orbital.run(path, directory / "run", engine="in-process")
    assert result.summary["fault_count"] == len(tables.get("faults", ()))
    return result


@guard_setup()
def plan_scenario(directory, settings, **tables):
    return orbital.plan(write_scenario(directory, settings, **tables))
