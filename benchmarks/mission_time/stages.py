"""The runs of each stage."""

from design import (
    DEEP_SCENARIOS,
    REDISTRIBUTION_SCENARIOS,
    SCENARIOS,
    STANDARD_SCENARIOS,
    Run,
    expand_seeds,
)

FIXED_POLICIES = ("full", "fraction:0.02", "fraction:0.5", "floor:10", "floor:100", "floor:400")
FEWER_POLICIES = ("planned", "free", "full", "floor:100")
BASELINE_KEYS = (
    "samples_per_round", "batch_size", "learning_rate", "gradient_clip", "server_learning_rate",
    "server_momentum",
)  # fmt: skip
BASELINE_ALGORITHMS = {
    "fedavg": [(100, 5, 0.2, 1.5, 2, 0)],
    "fedavgm": [(50, 2, 0.12, 1.5, 1.7, 0.91), (103, 5, 0.21, 1.44, 1.47, 0.91)],
    "fedprox": [(100, 5, 0.2, 1.5, 2, 0)],
    "fedadam": [(30, 2, 0.07, 2, 0.05, 0.82), (67, 5, 0.11, 2, 0.034, 0.82)],
    "scaffold": [(123, 11, 0.124, 2, 0.86, 0.83)],
}
"""The finalists of each baseline's tuning, as values of BASELINE_KEYS."""
OWN_ALGORITHMS = ("kfac", "soap")
HIGH_TARGET = "training.target_accuracy=0.85"
SHORT_SEED_COUNT = 3

SMALL_FLEET = "constellation.planes=6 constellation.satellites_per_plane=10 links.max_range_km=5000"
UNSEEN_JOBS = {
    "`mlp` to 0.65": Run("shards", overrides="training.model=mlp training.target_accuracy=0.65"),
    "8-pixel tiles, to 0.72": Run(
        "ocean", overrides="data.tile_size=8 training.target_accuracy=0.72"
    ),
    "24-pixel tiles": Run("dirichlet", overrides="data.tile_size=24 data.tiles_per_satellite=5000"),
    "60 satellites": Run("shards", overrides=SMALL_FLEET),
    "`plane_images`": Run("shards", overrides="data.plane_images=true"),
}

MAP_POINTS = [
    *(
        Run(scenario, overrides=f"data.skew={skew} ground.uplink_rate_bps={rate}")
        for scenario in ("slow_uplink", "deep_slow_uplink")
        for skew in ("shards", "ocean")
        for rate in ("100e3", "250e3", "1e6", "10e6")
    ),
    *(
        Run(scenario, overrides=f"data.tile_bytes={size} data.storage_bytes=1e15")
        for scenario in ("slow_uplink", "deep_slow_uplink")
        for size in ("1e6", "270e6", "2.7e9")
    ),
]


def list_baselines(setting: Run, algorithm: str) -> list[Run]:
    """Return setting with each finalist of algorithm."""
    horizon_s = 2000 if setting.scenario == "low_energy" else 1000
    settings = []
    for values in BASELINE_ALGORITHMS[algorithm]:
        keys = {"algorithm": algorithm, "horizon_s": horizon_s}
        keys.update(zip(BASELINE_KEYS, values, strict=True))
        overrides = " ".join(f"training.{key}={value}" for key, value in keys.items())
        settings.append(setting._replace(overrides=f"{setting.overrides} {overrides}".strip()))
    return settings


def list_unmoved_settings(scenario: str) -> list[Run]:
    """Return `none` under the defaults, and then the candidates of its manual search."""
    algorithms = OWN_ALGORITHMS if scenario in REDISTRIBUTION_SCENARIOS else ()
    overrides = ["", *(f"training.algorithm={algorithm}" for algorithm in algorithms)]
    return [Run(scenario, "none", override) for override in overrides]


def expand_settings(settings: list[Run], seed_count: int | None = None) -> list[Run]:
    return [run for setting in settings for run in expand_seeds(setting, seed_count)]


def list_policy_runs(scenarios: list[str]) -> list[Run]:
    settings = [
        Run(scenario, policy)
        for scenario in scenarios
        for policy in ("planned", "free", *FIXED_POLICIES)
        if scenario not in ("deep", "batch_norm") or policy in FEWER_POLICIES
    ]
    settings += [run for scenario in scenarios for run in list_unmoved_settings(scenario)]
    return expand_settings(settings)


def list_map_runs(scenario: str) -> list[Run]:
    points = [point for point in MAP_POINTS if point.scenario == scenario]
    settings = [point._replace(policy=name) for point in points for name in ("planned", "none")]
    return expand_settings(settings, SHORT_SEED_COUNT)


STAGES = {
    "policies": list_policy_runs([name for name in SCENARIOS if name not in DEEP_SCENARIOS]),
    "deep": list_policy_runs(list(DEEP_SCENARIOS)),
    "high-target": expand_settings(
        [Run(name, overrides=HIGH_TARGET) for name in STANDARD_SCENARIOS]
    ),
    "baselines": expand_settings(
        [
            run
            for scenario in STANDARD_SCENARIOS
            for algorithm in BASELINE_ALGORITHMS
            for run in list_baselines(Run(scenario), algorithm)
        ],
        SHORT_SEED_COUNT,
    ),
    "unseen": expand_settings(
        [
            run
            for job in UNSEEN_JOBS.values()
            for run in (job, job._replace(policy="none"), *list_baselines(job, "fedavgm"))
        ],
        SHORT_SEED_COUNT,
    ),
    "map": list_map_runs("slow_uplink"),
    "deep-map": list_map_runs("deep_slow_uplink"),
}
