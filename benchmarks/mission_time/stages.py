"""The runs of each stage."""

from design import LAB_TIMES_S, REFERENCE_TIMES_S, Run, expand_seeds

FIXED_POLICIES = ("full", "floor:100")
REDISTRIBUTION_SCENARIOS = ("water_only", "mixed_incomes", "pairwise", "rings")
"""Chosen because moving tiles should pay in them."""
UNMOVED_SEARCH = (
    "training.aggregator=orbit",
    "training.update_bits=20",
    "training.algorithm=kfac training.update_bits=20",
    "training.algorithm=shampoo training.aggregator=orbit training.samples_per_round=8",
)
"""The manual search of the policy none."""
SHORT_SEED_COUNT = 3

BASELINE_KEYS = (
    "algorithm", "samples_per_round", "batch_size", "learning_rate", "gradient_clip",
    "logit_adjustment", "server_learning_rate", "server_momentum", "average_decay", "weight_decay",
)  # fmt: skip
BASELINES = {
    "ground": [
        ("fedavgm", 50, 2, 0.12, 1.5, "true", 1.7, 0.91, 0.9, 0.0003),
        ("fedadam", 30, 2, 0.07, 2, "true", 0.05, 0.82, 0.9, 0.01),
    ],
    "orbit": [
        ("fedavgm", 2, 4096, 1, 1000, "false", 0.05, 0.96, 0.95, 0.002),
        ("fedadam", 2, 4096, 1, 1000, "false", 0.015, 0.8, 0.95, 0.006),
        ("fedadam", 1, 4096, 1, 1000, "false", 0.015, 0.9, 0.95, 0.01),
    ],
}
"""By aggregator, the tuned values of BASELINE_KEYS. journal/mission-time-benchmark.md says how."""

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


def list_baselines(scenario: str, aggregator: str) -> list[Run]:
    """Return the published algorithms, which move no tiles."""
    settings = []
    for values in BASELINES[aggregator]:
        keys = {"aggregator": aggregator, **dict(zip(BASELINE_KEYS, values, strict=True))}
        if aggregator == "ground":  # Its rounds are few, so a long horizon is affordable.
            keys["horizon_s"] = 86400
        overrides = " ".join(f"training.{key}={value}" for key, value in keys.items())
        settings.append(Run(scenario, "none", overrides))
    return settings


def list_unmoved_settings(scenario: str) -> list[Run]:
    """Return `none` under the defaults, and then the candidates of its manual search."""
    search = UNMOVED_SEARCH if scenario in REDISTRIBUTION_SCENARIOS else ()
    return [Run(scenario, "none", overrides) for overrides in ("", *search)]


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
STAGES = {
    "planned": expand_settings(REFERENCE_SETTINGS, ("planned",), None),
    "none": expand_settings(REFERENCE_SETTINGS, ("none",), None),
    "policies": expand_settings(REFERENCE_SETTINGS, (*FIXED_POLICIES, "free"), None),
    "none-search": expand_settings(
        [run for name in REDISTRIBUTION_SCENARIOS for run in list_unmoved_settings(name)]
    ),
    "baselines": expand_settings(
        [
            run
            for name in REFERENCE_TIMES_S
            for key in BASELINES
            for run in list_baselines(name, key)
        ]
    ),
    "map": expand_settings(MAP_POINTS, ("planned", "none")),
    "small": expand_settings(SMALL_FLEET_SETTINGS),
    "lab": expand_settings(list(map(Run, LAB_TIMES_S)), ("planned", "none")),
}
