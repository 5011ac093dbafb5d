"""The fleets and faults of the failure benchmark, and the scenario of one run."""

import csv
import math
import random
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.execution.bursts import SatelliteOutages
from orbital_rebalancer.experiments.seeds import apply_seed
from orbital_rebalancer.scenario.faults import FACTOR_COLUMN, FAULT_COLUMNS
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import write_table

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "examples" / "orbit.toml"
MESHES, CHAINS = ("ocean", "water_only"), ("rings", "sparse")
TILES_PER_SATELLITE = 1000
HORIZONS_S = {"ocean": 6000, "water_only": 6000, "rings": 30_000, "sparse": 15_000}
BASELINE_EPOCHS_S = {"ocean": 12.4, "water_only": 12.4, "rings": 6.0, "sparse": 6.4}
"""The mean length of a plan at the baseline. It converts faults per epoch into faults per hour."""
SMALL_TARGET_ACCURACY = 0.7
SMALL_MESH = {
    "constellation.planes": 10,
    "constellation.satellites_per_plane": 12,
    "links.max_range_km": 4500,
}
LOSS_TIME_S = 20.0
PERMANENT_S = 1e9
OUTAGE_SHARE = 0.15
NO_FAULTS = "none"
CONTACT_COLUMNS = "source", "target", "start_s", "end_s", "rate_bps", "light_s", "reverse_rate_bps"

Settings = dict[str, object]


class Run(NamedTuple):
    """Everything that determines a result, besides the command's options."""

    case: str
    fleet: str
    seed: int


class Case(NamedTuple):
    """One row of the table. limit and goal bound the geometric mean of the slowdowns."""

    description: str
    fleets: Sequence[str]
    limit: float
    goal: float
    build_settings: Callable[[Run, Scenario, Path], Settings]
    """Its arguments are the run, its scenario without faults, and a path for a table."""
    reference: str = NO_FAULTS
    """The case whose mission time divides this one's."""


def set_faults(**values: object) -> Callable[[Run, Scenario, Path], Settings]:
    return lambda *_: {f"faults.{key}": value for key, value in values.items()}


def compute_random_rate(fleet: str, count_per_epoch: int) -> int:
    """Return faults.random_per_hour."""
    return round(3600 * count_per_epoch / BASELINE_EPOCHS_S[fleet])


def set_random_faults(count_per_epoch: int) -> Callable[[Run, Scenario, Path], Settings]:
    return lambda run, *_: {
        "faults.random_per_hour": compute_random_rate(run.fleet, count_per_epoch),
        "faults.random_kinds": ["crash", "pause", "partition", "link_drop"],
    }


def count_satellites(scenario: Scenario) -> int:
    return scenario.constellation.planes * scenario.constellation.satellites_per_plane


def sample_satellites(scenario: Scenario, share: float) -> str:
    """Return the target cell of a seeded sample."""
    count = count_satellites(scenario)
    satellites = random.Random(scenario.seed).sample(range(count), round(share * count))
    return ";".join(f"sat{index}" for index in satellites)


def write_lost_third(_: Run, scenario: Scenario, path: Path) -> Settings:
    row = LOSS_TIME_S, "crash", sample_satellites(scenario, 1 / 3), PERMANENT_S
    write_table(path, FAULT_COLUMNS, [row])
    return {"faults.schedule": str(path)}


def write_slow_tenth(_: Run, scenario: Scenario, path: Path) -> Settings:
    """Halve the speed of a tenth of the processors, and of a tenth of the linked pairs."""
    world = build_world(scenario)
    indices = world.contacts.get_overlapping(0, scenario.training.horizon_s)
    contacts = world.contacts.rows[indices][["source", "target", "start_s"]].tolist()
    starts_s: dict[tuple[int, int], float] = {}
    for source, target, start_s in contacts:
        if source < target:
            starts_s.setdefault((source, target), start_s)
    rows = [(0.0, "slow_processor", sample_satellites(scenario, 0.1), PERMANENT_S, 0.5)]
    for pair in random.Random(scenario.seed).sample(sorted(starts_s), len(starts_s) // 10):
        target_cell = ";".join(world.node_names[node] for node in pair)
        rows.append((starts_s[pair], "slow_link", target_cell, PERMANENT_S, 0.5))
    write_table(path, (*FAULT_COLUMNS, FACTOR_COLUMN), rows)
    return {"faults.schedule": str(path)}


def write_announced_outages(_: Run, scenario: Scenario, path: Path) -> Settings:
    """Remove the outages that OUTAGE_SHARE would draw from the contact plan."""
    world, horizon_s = build_world(scenario), scenario.training.horizon_s
    faulty = apply_overrides(scenario, {"faults.satellite_outage_share": OUTAGE_SHARE})
    outages: dict[int, list[tuple[float, float]]] = {}
    for _id, fault in SatelliteOutages(faulty, world.satellite_count).iterate_faults(0, horizon_s):
        for satellite in fault.targets:
            outages.setdefault(satellite, []).append((fault.time_s, fault.end_s))
    indices, rows = world.contacts.get_overlapping(0, horizon_s), []
    contacts = world.contacts.rows[indices]
    contacts = contacts[contacts["source"] < contacts["target"]]  # a CSV row has both directions
    for source, target, start_s, end_s, rate_bps, light_s in contacts.tolist():
        reverse_bps = rate_bps if target < world.satellite_count else world.uplink_rate_bps
        names, time_s = (world.node_names[source], world.node_names[target]), start_s
        both = [*outages.get(source, ()), *outages.get(target, ())]
        overlapping = sorted(item for item in both if item[0] < end_s and item[1] > start_s)
        for down_s, up_s in [*overlapping, (end_s, end_s)]:
            if time_s < down_s:
                rows.append((*names, time_s, down_s, rate_bps, light_s, reverse_bps))
            time_s = max(time_s, up_s)
    write_table(path, CONTACT_COLUMNS, rows)
    return {"constellation.contacts": str(path)}


set_outages = set_faults(satellite_outage_share=OUTAGE_SHARE)

CASES = {
    "contacts_10": Case(
        "10% of the contacts fail", MESHES, 1.15, 1.05, set_faults(contact_failure_share=0.1)
    ),
    "contacts_20": Case(
        "20% of the contacts fail", MESHES, 1.3, 1.1, set_faults(contact_failure_share=0.2)
    ),
    "outages": Case("15% of the satellites are down", MESHES, 1.4, 1.2, set_outages),
    "random_3": Case(
        "Three random faults a baseline epoch", MESHES, 1.7, 1.3, set_random_faults(3)
    ),
    "lost_third": Case("A third of the fleet never returns", MESHES, 1.9, 1.5, write_lost_third),
    "slow_tenth": Case(
        "A tenth of the links and processors run at half speed", MESHES, 1.2, 1.1, write_slow_tenth
    ),
    "bit_flips": Case(
        "One bit flips in 1% of the updates", MESHES, 1.15, 1.02, set_faults(bit_flip_share=0.01)
    ),
    "mixed": Case(
        "1% of the contacts, 35% of the ground passes and 15% of the satellites fail",
        MESHES,
        1.6,
        1.3,
        set_faults(
            contact_failure_share=0.01,
            ground_contact_failure_share=0.35,
            satellite_outage_share=0.15,
        ),
    ),
    "contacts_5": Case(
        "5% of the contacts fail", CHAINS, 2.8, 1.5, set_faults(contact_failure_share=0.05)
    ),
    "random_1": Case("One random fault a baseline epoch", CHAINS, 3.0, 1.5, set_random_faults(1)),
    "sparse_outages": Case("15% of the satellites are down", ["sparse"], 3.0, 1.5, set_outages),
    "announced": Case(
        "15% are absent from the contact plan", CHAINS, math.inf, math.inf, write_announced_outages
    ),
    "rings_outages": Case(
        "15% are down, over the same announced", ["rings"], 1.5, 1.2, set_outages, "announced"
    ),
}


def write_label_counts(scenario: Scenario, path: Path) -> None:
    """Scale the scenario's table of label counts to its satellites and TILES_PER_SATELLITE."""
    with Path(scenario.data.label_counts).open(newline="") as file:
        header, *rows = csv.reader(file)
    rows = rows[: count_satellites(scenario)]
    divisor = sum(map(int, rows[0][1:])) // TILES_PER_SATELLITE
    write_table(
        path, header, [[row[0], *(int(cell) // divisor for cell in row[1:])] for row in rows]
    )


def build_scenario(
    run: Run, data_directory: Path, input_directory: Path, is_small: bool, overrides: Sequence[str]
) -> Scenario:
    """Write the run's tables into input_directory. overrides are KEY=VALUE, and apply last."""
    settings: Settings = {
        "data.source": str(data_directory / "eurosat_rgb.zip"),
        "training.horizon_s": HORIZONS_S[run.fleet],
    }
    if is_small:
        settings |= SMALL_MESH if run.fleet in MESHES else {}
        settings["training.target_accuracy"] = SMALL_TARGET_ACCURACY
    scenario = load_scenario(SCENARIO_PATH, settings, [] if run.fleet == "ocean" else [run.fleet])
    scenario = apply_seed(scenario, run.seed, vary_start_time=True)
    settings = {"data.tiles_per_satellite": TILES_PER_SATELLITE}
    if scenario.data.label_counts:
        write_label_counts(scenario, path := input_directory / "labels.csv")
        settings = {"data.label_counts": str(path)}
    if run.case != NO_FAULTS:
        settings |= CASES[run.case].build_settings(run, scenario, input_directory / "faults.csv")
    return apply_overrides(apply_overrides(scenario, settings), overrides)
