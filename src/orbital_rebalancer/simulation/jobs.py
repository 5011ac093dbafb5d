"""The small jobs that the simulator runs, with the production planner and trainer."""

from collections.abc import Container
from functools import cache
from typing import Any

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.constellation.world import World, build_world
from orbital_rebalancer.datasets.capture import build_imaging_plan, hide_labels
from orbital_rebalancer.datasets.dataset import Dataset, load_dataset
from orbital_rebalancer.datasets.placement import place_tiles
from orbital_rebalancer.datasets.provisioning import InitialSegments
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.planning.fedbuff.planner import FedBuffPlanner
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.trainer import Trainer, build_trainer

OVERESTIMATE_WH = 1.0
"""The energy of about ten rounds, which is more than the planner keeps in reserve."""

_COMMON: dict[str, Any] = {
    "constellation.planes": 3,
    "constellation.satellites_per_plane": 2,
    "constellation.altitude_km": 8000,
    "links.max_range_km": 26000,
    "links.terminal_count": 3,
    "ground.stations": [[46.0, -119.0], [26.0, 50.5], [-33.9, 151.2]],
    "ground.terminal_count": 1,
    "ground.rate_bps": 1e9,
    "ground.uplink_rate_bps": 1e9,
    "data.tile_size": 4,
    "data.tiles_per_satellite": 300,
    "data.tile_bytes": 2e6,
    "training.model": "mlp",
    "training.aggregator": "ground",
    "training.algorithm": "fedavgm",
    "training.samples_per_round": 64,
    "training.tiles_per_s": 8,
    "training.min_participation": 0.5,
    "training.target_accuracy": 0.999,
    "training.horizon_s": 20000,
    "planner.policy": f"{__name__}:ShuttlePolicy",
}
_LARGE = {"constellation.satellites_per_plane": 3}
_STRICT = {"training.min_participation": 0.8}
_LONG_ROUNDS = {"training.tiles_per_s": 2}
"""Flows are solved fewer epochs apart, so more epochs have transfers."""
_FULL = {"planner.policy": "full"}
_LOW_ENERGY = {
    "energy.initial_wh": 48.15,
    "energy.allowance_wh_per_orbit": 190,
    "energy.eclipse_factor": 0.5,
}
_SPARSE = {
    "constellation.altitude_km": 4000,
    "links.max_range_km": 11000,
    "ground.stations": [[46.0, -119.0], [26.0, 50.5], [-33.9, 151.2], [-33.9, 18.5], [0, -60]],
    "training.max_contact_wait_s": 2000,
    "training.horizon_s": 200000,
}
JOB_OVERRIDES: tuple[dict[str, Any], ...] = (
    _FULL,
    _LARGE,
    _LONG_ROUNDS,
    _LARGE | _LONG_ROUNDS,
    _FULL | _STRICT,
    _LARGE | _STRICT | _LONG_ROUNDS,
    _STRICT | _LONG_ROUNDS,
    _LARGE | _STRICT,
    _LOW_ENERGY,
    _LOW_ENERGY | _LARGE | _STRICT,
    _SPARSE | _LARGE,
    _SPARSE | _LARGE | _STRICT | _FULL,
)
JOB_COUNT = len(JOB_OVERRIDES)

LARGE_TILES = {
    "data.tile_bytes": 1e9,
    "data.tiles_per_satellite": 16,
    "training.samples_per_round": 16,
    "training.tiles_per_s": 4,
    "energy.allowance_wh_per_orbit": 1000,
}
"""A tile takes longer on a link than a round does."""
_SHORT_CONTACTS = {
    "ground.stations": [[46.0, -119.0]],
    "links.terminal_count": 2,
    "links.max_contact_s": 50,
    "links.setup_s": 20,
    "data.tile_bytes": 40e6,
    "data.tiles_per_satellite": 60,
    "training.max_contact_wait_s": 5,
}
LONG_TRANSFER_OVERRIDES: tuple[dict[str, Any], ...] = (
    LARGE_TILES,
    LARGE_TILES | _LARGE | _STRICT | _FULL,
    _LARGE | _SHORT_CONTACTS,
    _LARGE | _SHORT_CONTACTS | _FULL | {"energy.initial_wh": 51},
    _LARGE | _SHORT_CONTACTS | LARGE_TILES | {"energy.initial_wh": 120},
)
FIRST_LONG_TRANSFER_SEED = 1_000_000
"""Seeds from here on run the jobs whose transfers outlive their epochs."""

_PLANNED = {"planner.policy": "planned", "planner.pilot": False}
_AUTOMATIC = _PLANNED | {"training.min_participation": "auto", "training.samples_per_round": "auto"}
_SLOW_UPLINK = {"ground.uplink_rate_bps": 5e6, "data.tile_bytes": 1e4}
"""The model is striped over the uplinks."""
ALGORITHM_OVERRIDES: tuple[dict[str, Any], ...] = (
    _LARGE | _PLANNED | {"data.skew": "shards"},
    _LARGE | _AUTOMATIC | {"training.algorithm": "auto"},
    _LARGE | _STRICT | {"training.algorithm": "kfac"},
    _STRICT | {"training.algorithm": "soap"},
    _LARGE | {"training.algorithm": "scaffold"},
    _LARGE | _LOW_ENERGY | {"training.algorithm": "fedadam"},
    _LARGE | _SLOW_UPLINK | {"training.algorithm": "local_kfac"},
    _LARGE | _SLOW_UPLINK | _AUTOMATIC | {"training.algorithm": "auto"},
)
"""The policy "planned", the other algorithms and striped models."""
ALL_OVERRIDES = JOB_OVERRIDES + LONG_TRANSFER_OVERRIDES + ALGORITHM_OVERRIDES
FIRST_EXTENDED_SEED = 2_000_000
"""Seeds from here on run all jobs, and add live disk faults, scheduled faults and rewinds."""


def get_job_index(seed: int) -> int:
    if seed < FIRST_LONG_TRANSFER_SEED:
        return seed % JOB_COUNT
    if seed < FIRST_EXTENDED_SEED:
        return JOB_COUNT + seed % len(LONG_TRANSFER_OVERRIDES)
    return seed % len(ALL_OVERRIDES)


class ShuttlePolicy:
    """Swaps classes between even and odd satellites every few rounds, so tiles come back."""

    def compute_demand(self, context: PolicyContext) -> Demand:
        held = context.held_counts
        satellites, classes = np.indices(held.shape)
        is_receiver = (satellites + classes + int(context.time_s // 20)) % 2 == 0
        shares = np.ceil(2 * held.sum(axis=0) / len(held))
        return Demand.from_targets(held, np.where(is_receiver, shares, 0))


class DeliveryPolicy:
    """Moves three tiles of one class from satellite 1 to satellite 3."""

    def compute_demand(self, context: PolicyContext) -> Demand:
        targets = context.initial_counts.copy()
        targets[[1, 3], targets[1].argmax()] += (-3, 3)
        return Demand.from_targets(context.held_counts, targets)


class OverestimatingPlanner:
    """Plans some epochs for fuller batteries than there are, so satellites must refuse."""

    def __init__(self, planner: EpochPlanner, epochs: Container[int]) -> None:
        self._planner = planner
        self._epochs = epochs

    def _raise_levels(self, snapshot: PlannerInput) -> PlannerInput:
        if snapshot.epoch not in self._epochs:
            return snapshot
        return msgspec.structs.replace(snapshot, levels_wh=snapshot.levels_wh + OVERESTIMATE_WH)

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        return self._planner.schedule_epoch(self._raise_levels(snapshot))

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        return self._planner.schedule_amendment(self._raise_levels(snapshot), targets)


@cache
def build_small_job(index: int) -> Job:
    """Return a job of 6 or 9 satellites with relays. Its target is out of reach."""
    return build_custom_job({"seed": index} | ALL_OVERRIDES[index])


def build_custom_job(overrides: dict[str, Any]) -> Job:
    """Return the job of 6 satellites, with overrides by dotted scenario key."""
    scenario = load_scenario(overrides=_COMMON | overrides)
    world = build_world(scenario)
    dataset, counts = place_tiles(scenario, load_dataset(scenario), world)
    counts = dataset.captures.initial_counts if dataset.captures else counts
    trainer = build_trainer(scenario, dataset.spec)
    planner = build_planner(scenario, world, dataset, counts, trainer)
    job_id = f"simulation-{scenario.seed}"
    return Job(job_id, scenario, world, dataset, counts, trainer, planner, [])


def build_planner(
    scenario: Scenario, world: World, dataset: Dataset, counts: IntArray, trainer: Trainer
) -> EpochPlanner:
    profile = JobProfile(trainer.model.layout)
    if captures := dataset.captures:
        profile = msgspec.structs.replace(profile, imaging=build_imaging_plan(captures))
        counts = hide_labels(captures.label_counts)
    planner_type = FedBuffPlanner if scenario.training.is_asynchronous else Planner
    return planner_type(scenario, world, counts, dataset.spec.class_names, profile)


def render_initial_segments(job: Job) -> tuple[list[bytes], list[int]]:
    """Return each satellite's initial segment, and each class's sum of references."""
    satellites = range(job.world.satellite_count)
    results = map(InitialSegments(job.archive, satellites).build_segment, satellites)
    segments, sums = zip(*results, strict=True)
    return [references.tobytes() for references in segments], np.sum(sums, axis=0).tolist()
