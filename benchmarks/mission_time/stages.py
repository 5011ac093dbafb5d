"""The runs of each stage. journal/mission-time-benchmark.md says how the settings were chosen."""

from design import (
    DEEP_SCENARIOS,
    DOVE,
    LAB_TIMES_S,
    REFERENCE_TIMES_S,
    SPLIT_MESHES,
    Run,
    expand_seeds,
)

FIXED_POLICIES = ("none", "full", "floor:100")
REDISTRIBUTION_SCENARIOS = ("water_only", "mixed_incomes", "pairwise", "rings")
"""Chosen because moving tiles should pay in them."""
ENERGY_SCENARIOS = ("low_energy", "mixed_incomes")
"""In these, a fixed policy would spend the energy that training needs."""
SHORT_SEED_COUNT = 3
LONG_LAB_SCENARIOS = (*DEEP_SCENARIOS, "lab/fixed_trainer")


def build_setting(scenario: str, policy: str, training_keys: str) -> Run:
    return Run(scenario, policy, " ".join(f"training.{pair}" for pair in training_keys.split()))


UNMOVED_SEARCH = [
    build_setting("water_only", "none", "update_bits=20"),
    build_setting("mixed_incomes", "none", "samples_per_round=3"),
    build_setting("pairwise", "none", "aggregator=orbit"),
    build_setting("rings", "none", "aggregator=orbit samples_per_round=16"),
    build_setting("rings", "none", "aggregator=orbit samples_per_round=16 update_bits=20"),
]
"""The finalists of the manual search of the policy none."""

ORBIT_KEYS = "aggregator=orbit sampler=pooled"
ORBIT_ALGORITHM = "algorithm=published:ORBIT_FEDADAM"
ORBIT_BASELINES = [
    build_setting(name, policy, f"{ORBIT_KEYS} {keys}")
    for name, keys in {
        "ocean": f"{ORBIT_ALGORITHM} horizon_s=7500",
        "low_energy": f"{ORBIT_ALGORITHM} horizon_s=11000",
        "water_only": f"{ORBIT_ALGORITHM} horizon_s=8000",
        "mixed_incomes": f"{ORBIT_ALGORITHM} horizon_s=21000",
        "fast": f"{ORBIT_ALGORITHM} horizon_s=850",
        "deep": "algorithm=published:ORBIT_DEEP_FEDADAM samples_per_round=2 horizon_s=1400",
        "sparse": f"{ORBIT_ALGORITHM} horizon_s=10000",
        "pairwise": f"{ORBIT_ALGORITHM} horizon_s=50000",
        "rings": f"{ORBIT_ALGORITHM} horizon_s=20000",
    }.items()
    for policy in (("planned", "full") if name in ("sparse", "rings") else ("planned",))
]
"""Each horizon bounds the wall-clock time of a run to about 12 minutes."""

GROUND_KEYS = "aggregator=ground algorithm=published:GROUND_FEDADAM"
FAST_PROCESSOR_KEYS = "samples_per_round=128 batch_size=6 learning_rate=0.06"
GROUND_BASELINES = [
    build_setting(
        name, "planned" if name in ENERGY_SCENARIOS else "floor:200", f"{GROUND_KEYS} {keys}"
    )
    for name, keys in {
        "ocean": "samples_per_round=60 horizon_s=300000",
        "low_energy": "samples_per_round=60 horizon_s=150000",
        "water_only": "samples_per_round=60 horizon_s=300000",
        "mixed_incomes": "samples_per_round=60 horizon_s=150000",
        "fast": f"{FAST_PROCESSOR_KEYS} horizon_s=60000",
        "deep": f"{FAST_PROCESSOR_KEYS} server_learning_rate=0.008 horizon_s=10000",
        "sparse": f"{FAST_PROCESSOR_KEYS} horizon_s=170000",
        "pairwise": "samples_per_round=320 batch_size=8 learning_rate=0.07 horizon_s=400000",
        "rings": "samples_per_round=320 batch_size=8 learning_rate=0.07 horizon_s=400000",
    }.items()
]

GROUND_TRAINING_SETTINGS = [
    Run(name, overrides=f"ground.tiles_per_s={rate}")
    for rate, names in {
        200: ("ocean", "water_only", "pairwise", "rings", "lab/ocean"),
        5000: ("lab/ocean",),
    }.items()
    for name in names
]

MAP_POINTS = [
    *(Run("rings", overrides=f"links.cross_plane_share={share}") for share in (0.1, 0.5)),
    *(Run("sparse", overrides=f"links.max_range_km={km}") for km in (1000, 1800)),
    *(Run("water_only", overrides=f"training.tiles_per_s={rate}") for rate in (0.5, 2)),
    *(
        Run(scenario, overrides=f"links.min_rate_bps={rate:g} links.max_rate_bps={2.5 * rate:g}")
        for scenario in ("water_only", "rings")
        for rate in (2e8, 5e9)
    ),
]
SMALL_FLEET = "constellation.planes=6 constellation.satellites_per_plane=10 links.max_range_km=5000"
SMALL_FLEET_SETTINGS = [Run(scenario, overrides=SMALL_FLEET) for scenario in ("ocean", "fast")]


def expand_settings(
    settings: list[Run], policies: tuple[str, ...] = (), seed_count: int | None = SHORT_SEED_COUNT
) -> list[Run]:
    """Return the runs of each setting with each of policies, or else with its own policy."""
    return [
        run
        for setting in settings
        for policy in policies or (setting.policy,)
        for run in expand_seeds(setting._replace(policy=policy), seed_count)
    ]


REFERENCE_SETTINGS = list(map(Run, REFERENCE_TIMES_S))
SHORT_LAB_SETTINGS = [Run(name) for name in LAB_TIMES_S if name not in LONG_LAB_SCENARIOS]
STAGES = {
    "planned": expand_settings(REFERENCE_SETTINGS, ("planned",), None),
    "policies": expand_settings(REFERENCE_SETTINGS, FIXED_POLICIES, None),
    "free": expand_settings(REFERENCE_SETTINGS, ("free",), 5),
    "none-search": expand_settings(UNMOVED_SEARCH, (), None),
    "orbit-baselines": expand_settings(ORBIT_BASELINES, (), 2)
    + expand_settings([run for run in ORBIT_BASELINES if run.scenario in SPLIT_MESHES], (), 4),
    "ground-baselines": expand_settings(GROUND_BASELINES, (), 1),
    "ground-training": expand_settings(GROUND_TRAINING_SETTINGS, ("planned", "downlink"))
    + expand_settings([Run(run.scenario) for run in GROUND_TRAINING_SETTINGS]),
    "dove": expand_settings([Run(DOVE)], ("planned", *FIXED_POLICIES), None),
    "map": expand_settings(MAP_POINTS, ("planned", "none")),
    "small": expand_settings(SMALL_FLEET_SETTINGS, (), None),
    "lab": expand_settings(list(map(Run, LAB_TIMES_S)), ("planned", "none"))
    + expand_settings(SHORT_LAB_SETTINGS, ("planned",), None),
}
