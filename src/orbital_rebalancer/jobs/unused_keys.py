"""Finds the keys that cannot affect a run, because of the scenario's other settings."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.contact_table import detect_contact_format
from orbital_rebalancer.constellation.satellite_tables import PARAMETER_KEYS, list_replaced_keys
from orbital_rebalancer.constellation.topology import load_topology
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.image_manifest import has_placement_columns
from orbital_rebalancer.datasets.sources import read_source_manifest
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.keys import get_keys, get_values
from orbital_rebalancer.scenario.schema import ONE_GRADIENT_ALGORITHMS, Scenario

_WALKER_KEYS = [
    f"constellation.{name}"
    for name in (
        "planes", "satellites_per_plane", "altitude_km", "inclination_deg", "phasing", "phase_deg"
    )
]  # fmt: skip
_LINK_KEYS = [name for name in get_keys() if name.startswith("links.")]
_COMPUTED_CONTACT_KEYS = [
    *_LINK_KEYS,
    "ground.rate_bps", "ground.uplink_rate_bps", "ground.terminal_count",
    "ground.min_elevation_deg", "ground.stations",
]  # fmt: skip
_FLEET_KEYS = {*_WALKER_KEYS, *PARAMETER_KEYS.values(), "constellation.start_time"}
"""Whether these have an effect depends on the content of the scenario's tables."""
_SKEWS_BY_KEY = {
    "data.alpha": ("dirichlet",),
    "data.classes_per_satellite": ("shards", "plane_shards"),
    "data.water_class": ("ocean", "hot_spot"),
    "data.landcover": ("ground_track",),
    "data.landcover_classes": ("ground_track",),
    "data.track_duration_s": ("ground_track",),
}
_SPLIT_KEYS = ["data.split_seed", "data.split_by_tile"]
_PLACEMENT_KEYS = ["data.skew", "data.label_counts", *_SKEWS_BY_KEY]


def require_used_keys(names: Iterable[str], scenarios: Iterable[Scenario]) -> None:
    """Raise InputError if one of the keys in names has an effect in none of the scenarios."""
    causes = dict.fromkeys((name for name in names if name in get_keys()), "")
    for scenario in scenarios:
        rules = list(_apply_setting_rules(scenario))
        settings = scenario.constellation
        if causes.keys() & _FLEET_KEYS and (settings.contacts or settings.overrides):
            fleet = load_topology(scenario, [])
            rules += _apply_fleet_rules(scenario, fleet.satellite_names, fleet.orbits is not None)
        if scenario.data.manifest and causes.keys() & {*_SPLIT_KEYS, *_PLACEMENT_KEYS}:
            manifest = read_source_manifest(Path(scenario.data.source), scenario.data.manifest)
            rules += _apply_manifest_rules(manifest.columns)
        values = get_values(scenario)
        causes = {
            name: cause
            for keys, cause in rules
            for name in keys
            if name in causes and values[name] is not None
        }
    for name, cause in causes.items():
        raise InputError(f"{name} has no effect on the run, because {cause}.")


def list_unused_key_notices(
    scenario: Scenario, world: World, manifest_columns: Sequence[str] = ()
) -> list[str]:
    """Return a notice for the keys that differ from their defaults, but have no effect."""
    values, satellite_names = get_values(scenario), world.node_names[: world.satellite_count]
    rules = (
        *_apply_setting_rules(scenario),
        *_apply_manifest_rules(manifest_columns),
        *_apply_fleet_rules(scenario, satellite_names, world.orbits is not None),
    )
    return [
        f"These keys have no effect on the run, because {cause}: {', '.join(changed)}."
        for keys, cause in rules
        if (changed := [name for name in keys if values[name] != get_keys()[name].default])
    ]


def _apply_setting_rules(scenario: Scenario) -> Iterator[tuple[list[str], str]]:
    """Yield groups of keys that have no effect, each with the cause."""
    links, data, training = scenario.links, scenario.data, scenario.training
    if scenario.constellation.elements:
        yield _WALKER_KEYS, "constellation.elements supplies the orbits"
    elif scenario.constellation.planes == 1:
        yield ["constellation.phasing"], "constellation.planes is 1"
    if scenario.constellation.contacts:
        yield _COMPUTED_CONTACT_KEYS, "constellation.contacts supplies every contact and its rate"
    elif links.pattern == "nearest" and links.terminal_count == 0:
        keys = [key for key in _LINK_KEYS if key not in ("links.pattern", "links.terminal_count")]
        yield keys, "links.terminal_count is 0"
    else:
        key = "links.terminal_count" if links.pattern == "rings" else "links.cross_plane_share"
        yield [key], f'links.pattern is "{links.pattern}"'
    if data.has_manifest:
        keys = ["data.tiles_per_satellite", "data.plane_images", "data.class_depth"]
        yield keys, "each training row of the manifest is one tile"
    if data.label_counts:
        keys = [
            "data.skew",
            *["data.tiles_per_satellite"] * (not data.has_manifest),
            *_SKEWS_BY_KEY,
        ]
        yield keys, "data.label_counts supplies the tiles of every satellite"
    else:
        keys = [key for key, skews in _SKEWS_BY_KEY.items() if data.skew not in skews]
        yield keys, f'data.skew is "{data.skew}"'
    if data.source == "synthetic":
        yield ["data.class_depth"], 'data.source is "synthetic"'
    if training.algorithm != "fedprox" and not is_import_path(training.algorithm):
        yield ["training.proximal_weight"], 'training.algorithm is not "fedprox"'
    if training.is_asynchronous:
        keys = ["training.min_participation", "training.stop_on_plateau", "planner.pilot"]
        yield keys, 'training.algorithm is "fedbuff"'
    else:
        keys = ["training.buffer_size", "training.staleness_exponent", "training.same_pass_return"]
        yield keys, 'training.algorithm is not "fedbuff"'
    if training.algorithm in ONE_GRADIENT_ALGORITHMS:
        keys = ["training.learning_rate", "training.gradient_clip"]
        yield keys, f"{training.algorithm} takes no local steps"
    if training.algorithm == "local_muon":
        yield ["training.gradient_clip"], "local_muon normalizes every step"
    keys = ["training.solve_head", "training.tie_updates"]
    if not training.preinstalled:
        yield keys, "training.preinstalled is false"
    elif training.get_named_algorithm() or training.describes_local_sgd:
        yield keys, "the scenario prescribes the algorithm"
    if training.samples_per_round != "auto":
        yield ["training.max_samples_per_round"], 'training.samples_per_round is not "auto"'
    if training.has_fixed_duration:
        keys = [
            "training.target_accuracy",
            "training.target_class_recall",
            "training.stop_on_plateau",
        ]
        yield keys, 'training.objective is "accuracy"'
    if scenario.planner.policy == "downlink":
        yield ["training.aggregator", "training.min_participation"], "no satellite trains"
    if scenario.planner.calibration or scenario.planner.predictor != "builtin":
        yield ["planner.pilot"], "planner.calibration or planner.predictor replaces the pilot"
    if not scenario.faults.has_random_faults:
        keys = ["faults.random_kinds", "faults.random_max_duration_s"]
        yield keys, "faults.random_per_epoch is 0, and so is faults.random_per_hour"
    if not scenario.faults.has_bursts:
        yield ["faults.burst_s"], "the three shares in [faults] are 0"


def _apply_manifest_rules(columns: Sequence[str]) -> Iterator[tuple[list[str], str]]:
    if "split" in columns:
        yield _SPLIT_KEYS, "the manifest has the column split"
    if has_placement_columns(columns):
        yield _PLACEMENT_KEYS, "the manifest places the tiles"


def _apply_fleet_rules(
    scenario: Scenario, satellite_names: Sequence[str], has_orbits: bool
) -> Iterator[tuple[list[str], str]]:
    settings = scenario.constellation
    if settings.overrides:
        keys = list_replaced_keys(settings.overrides, satellite_names)
        yield keys, "constellation.overrides has a value for every satellite"
    if settings.contacts and not has_orbits:
        cause = "the satellites of constellation.contacts have no orbits"
        yield _WALKER_KEYS, cause
        if detect_contact_format(Path(settings.contacts)) != "ion":
            yield ["constellation.start_time"], cause
        if not settings.sunlight:
            yield ["energy.eclipse_factor"], "the satellites are always sunlit"
