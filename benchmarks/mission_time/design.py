"""The scenarios of the benchmark, and the description of one run."""

from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.experiments.seeds import apply_seed
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario, parse_value
from orbital_rebalancer.scenario.schema import Scenario

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
CALIBRATION_DIRECTORY = Path(__file__).resolve().with_name("calibrations")
ORBIT_ALGORITHM_PREFIX = "published:ORBIT_"
REFERENCE_TIMES_S = {
    "ocean": 1500, "low_energy": 2500, "water_only": 1500, "mixed_incomes": 6000, "fast": 450,
    "deep": 900, "sparse": 2500, "pairwise": 14000, "rings": 3300,
}  # fmt: skip
"""The scenarios of orbit.toml, with the mission time within which the defaults should finish."""
LAB_PREFIX = "lab/"
LAB_SCENARIOS = [
    LAB_PREFIX + name
    for name in (
        "ocean", "dirichlet", "shards", "sparse", "low_energy", "hot_spot", "ground_track", "iid",
        "slow_uplink", "one_station", "fixed_trainer", "deep", "deep_slow_uplink", "batch_norm",
    )
]  # fmt: skip
"""The scenarios of lab.toml."""
SEEDS = range(200, 210)
"""For measurement. Tuning uses seeds below 200."""
COMPETITOR_HORIZON_RATIO = 10
"""A competitor stops at this multiple of REFERENCE_TIMES_S, and then gives a lower bound."""


class Run(NamedTuple):
    """Everything that determines a result. These are the leading columns of the result tables."""

    scenario: str
    policy: str = "planned"
    overrides: str = ""
    """Further KEY=VALUE settings, separated by spaces."""
    seed: int = 200


def build_scenario(run: Run, data_directory: Path) -> Scenario:
    name = run.scenario.removeprefix(LAB_PREFIX)
    overrides: dict[str, object] = {
        "data.source": str(data_directory / "eurosat_rgb.zip"),
        "planner.policy": run.policy,
    }
    if name == "ground_track":
        overrides["data.landcover"] = str(data_directory / "landcover_igbp.npz")
    if run.policy != "planned" and run.scenario in REFERENCE_TIMES_S:
        overrides["training.horizon_s"] = COMPETITOR_HORIZON_RATIO * REFERENCE_TIMES_S[name]
    for setting in run.overrides.split():
        key, value = setting.split("=")
        overrides[key] = parse_value(value)
    stem = "orbit" if name == run.scenario else "lab"
    path, variants = EXAMPLES_DIRECTORY / f"{stem}.toml", [] if name == "ocean" else [name]
    scenario = load_scenario(path, overrides, variants)
    if scenario.training.algorithm.startswith(ORBIT_ALGORITHM_PREFIX):
        # The default constants predict 25 times their rounds, and the planner moves too much.
        path = CALIBRATION_DIRECTORY / f"{scenario.training.target_accuracy}.json"
        scenario = apply_overrides(scenario, {"planner.calibration": str(path)}, validate=False)
    return apply_seed(scenario, run.seed, True)
