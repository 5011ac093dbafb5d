"""The settings of each stage. journal/mission-time-benchmark.md says how they were chosen."""

from design import LAB_SCENARIOS, REFERENCE_TIMES_S, Run

FIXED_POLICIES = ("none", "full")
REDISTRIBUTION_SCENARIOS = ("water_only", "mixed_incomes", "pairwise", "rings")
"""Chosen because moving tiles should pay in them."""

FEDADAM_KEYS = (
    "training.aggregator=orbit training.sampler=pooled training.algorithm=published:ORBIT_FEDADAM"
)
FEDADAM_HORIZONS_S = {"ocean": 7500, "water_only": 8000, "pairwise": 50000}
FEDADAM_SETTINGS = [
    Run(name, overrides=f"{FEDADAM_KEYS} training.horizon_s={horizon_s}")
    for name, horizon_s in FEDADAM_HORIZONS_S.items()
]

GROUND_TRAINING_SETTINGS = [
    Run(name, overrides=f"ground.tiles_per_s={rate}")
    for rate, names in {
        200: ("ocean", "water_only", "pairwise", "rings", "lab/ocean"),
        5000: ("lab/ocean",),
    }.items()
    for name in names
]

STAGES = {
    "planned": [Run(name) for name in REFERENCE_TIMES_S],
    "policies": [Run(name, policy) for name in REFERENCE_TIMES_S for policy in FIXED_POLICIES],
    "fedadam": FEDADAM_SETTINGS,
    "ground-training": [
        run
        for setting in GROUND_TRAINING_SETTINGS
        for run in (Run(setting.scenario), setting._replace(policy="downlink"), setting)
    ],
    "lab": [Run(name) for name in LAB_SCENARIOS],
}
