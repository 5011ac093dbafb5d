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
LAB_TIMES_S = {
    "lab/ocean": 22, "lab/dirichlet": 22, "lab/shards": 21, "lab/sparse": 25, "lab/low_energy": 28,
    "lab/hot_spot": 21, "lab/ground_track": 21, "lab/iid": 21, "lab/slow_uplink": 277,
    "lab/deep_slow_uplink": 1039, "lab/one_station": 271, "lab/deep": 180, "lab/batch_norm": 152,
    "lab/fixed_trainer": 724,
}  # fmt: skip
"""The scenarios of lab.toml, with the mission times of version 0.2.0."""
DOVE = "dove"
"""The scenario of dove.toml."""
SPLIT_MESHES = ("sparse", "pairwise", "rings", "lab/sparse", "lab/one_station", DOVE)
"""Few satellites take part in a round, so a run uses few cores, and varies much by seed."""
DEEP_SCENARIOS = ("deep", "lab/deep_slow_uplink", "lab/deep", "lab/batch_norm")
COMPETITOR_HORIZON_RATIO = 10
"""A competitor stops at this multiple of REFERENCE_TIMES_S, and then gives a lower bound."""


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
    stem = DOVE if name == DOVE else "orbit" if name == run.scenario else "lab"
    path, variants = EXAMPLES_DIRECTORY / f"{stem}.toml", [] if name in ("ocean", DOVE) else [name]
    scenario = load_scenario(path, overrides, variants)
    if scenario.training.algorithm.startswith(ORBIT_ALGORITHM_PREFIX):
        # The default constants predict 25 times their rounds, and the planner moves too much.
        path = CALIBRATION_DIRECTORY / f"{scenario.training.target_accuracy}.json"
        scenario = apply_overrides(scenario, {"planner.calibration": str(path)}, validate=False)
    return apply_seed(scenario, run.seed, True)
