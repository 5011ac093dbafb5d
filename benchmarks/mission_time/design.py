"""The scenarios of the benchmark, and the description of one run."""

from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.experiments.seeds import apply_seed
from orbital_rebalancer.scenario.loader import load_scenario, parse_value
from orbital_rebalancer.scenario.schema import Scenario

LAB_PATH = Path(__file__).resolve().parents[2] / "examples" / "lab.toml"
RELEASED_RESULTS = {
    "ocean": (945, 5900),
    "dirichlet": (978, 6700),
    "shards": (977, 9000),
    "sparse": (3769, 16400),
    "low_energy": (3657, 9900),
    "hot_spot": (1050, 9500),
    "ground_track": (1340, 6000),
}
"""Seconds and watt-hours of commit 4d6373f with its defaults and unlimited contacts, 3 seeds."""

STANDARD_SCENARIOS = tuple(RELEASED_RESULTS)
REDISTRIBUTION_SCENARIOS = ("slow_uplink", "deep_slow_uplink", "one_station")
OTHER_SCENARIOS = ("iid", "deep", "batch_norm", "fixed_trainer")
SCENARIOS = (*STANDARD_SCENARIOS, *REDISTRIBUTION_SCENARIOS, *OTHER_SCENARIOS)
DEEP_SCENARIOS = ("deep_slow_uplink", "deep", "batch_norm")


class Run(NamedTuple):
    """Everything that determines a result. These are the leading columns of the result tables."""

    scenario: str
    policy: str = "planned"
    overrides: str = ""
    """Further KEY=VALUE settings, separated by spaces."""
    seed: int = 200


def expand_seeds(setting: Run, seed_count: int | None = None) -> list[Run]:
    """Return setting's runs on the measurement seeds. Tuning uses seeds below 200."""
    seed_count = seed_count or (5 if setting.scenario in DEEP_SCENARIOS else 10)
    return [setting._replace(seed=200 + index) for index in range(seed_count)]


def build_scenario(run: Run, data_directory: Path) -> Scenario:
    overrides = {
        "data.source": str(data_directory / "eurosat_rgb.zip"),
        "planner.policy": run.policy,
        "import_directories": [str(LAB_PATH.parent), str(Path(__file__).resolve().parents[1])],
    }
    if run.scenario == "ground_track":
        overrides["data.landcover"] = str(data_directory / "landcover_igbp.npz")
    for setting in run.overrides.split():
        key, value = setting.split("=")
        overrides[key] = parse_value(value)
    variants = [] if run.scenario == "ocean" else [run.scenario]
    return apply_seed(load_scenario(LAB_PATH, overrides, variants), run.seed, True)


def estimate_cost(run: Run) -> float:
    """Return the run's approximate cost relative to a short run, to balance the shards."""
    if run.scenario in DEEP_SCENARIOS:
        return 15.0
    if run.scenario == "fixed_trainer" or "training.batch_size" in run.overrides:
        return 5.0
    return {"one_station": 2.2, "slow_uplink": 1.5}.get(run.scenario, 1.0)
