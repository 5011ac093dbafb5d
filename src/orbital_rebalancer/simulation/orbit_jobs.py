"""The simulator's jobs that a satellite leads."""

import math
from dataclasses import replace as replace_fields
from functools import cache, lru_cache
from random import Random
from typing import Any

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.simulation.jobs import ShuttlePolicy, build_custom_job, build_planner

FIRST_ORBIT_SEED = 3_000_000

_COMMON: dict[str, Any] = {
    "training.aggregator": "orbit",
    "training.min_participation": 0.3,
    "training.samples_per_round": 16,
    "training.tiles_per_s": 2,
    "training.stop_on_plateau": False,
    "training.max_contact_wait_s": 30,
    "training.horizon_s": 1200,
    "faults.random_max_duration_s": 40,
    "data.tiles_per_satellite": 40,
    "planner.policy": f"{__name__}:FiniteShuttlePolicy",
    "energy.allowance_wh_per_orbit": 1000,
}
_LARGE = {"constellation.satellites_per_plane": 3}
_NO_ARCHIVE = {"ground.archive": False}
_LONG_TRANSFERS = {"data.tile_bytes": 2e9, "data.tiles_per_satellite": 16}
_SHORT_CONTACTS = {
    "links.max_contact_s": 50,
    "links.setup_s": 20,
    "training.max_contact_wait_s": 5,
}
_SLOW_GROUND = {
    "ground.rate_bps": 2e7,
    "ground.uplink_rate_bps": 2e7,
    "data.tile_bytes": 1e5,
    "training.horizon_s": 2400,
}
"""A model is cut into several parcels, and tiles change hands again before they are committed."""
_SHORT_LEASE = {"constellation.period_s": 10, "energy.allowance_wh_per_orbit": 0.6}
ORBIT_OVERRIDES: tuple[dict[str, Any], ...] = (
    {},
    _NO_ARCHIVE,
    _LARGE | _NO_ARCHIVE,
    _LONG_TRANSFERS,
    _LONG_TRANSFERS | _SHORT_CONTACTS | _NO_ARCHIVE,
    {"energy.initial_wh": 48.6, "energy.allowance_wh_per_orbit": 230},
    {"training.energy_budget_wh": 8},
    _SLOW_GROUND | _NO_ARCHIVE | {"ground.rate_bps": 6e6},
    _SLOW_GROUND | {"is_pretrained": True},
    _SHORT_LEASE,
    {"training.algorithm": "scaffold"},
)
AMPLE_BUDGET_WH = 1e6
_BUDGET, _HORIZON = "training.energy_budget_wh", "training.horizon_s"
_SLOW_STEP = {"training.flops": 4e7}
BUDGET_OVERRIDES: tuple[tuple[dict[str, Any], dict[str, Any]], ...] = (
    ({_BUDGET: 12} | _SLOW_STEP, {}),
    ({_BUDGET: 12} | _SLOW_GROUND, {}),
    ({_BUDGET: 12}, {_HORIZON: 45}),
    ({_BUDGET: 16} | _SLOW_GROUND | _SLOW_STEP, {_HORIZON: 150}),
    ({_BUDGET: 12} | _SHORT_LEASE, {_BUDGET: 4}),
    ({_BUDGET: AMPLE_BUDGET_WH}, {}),
    ({_BUDGET: AMPLE_BUDGET_WH} | _SLOW_GROUND, {_HORIZON: 150}),
    ({_BUDGET: AMPLE_BUDGET_WH} | ORBIT_OVERRIDES[5], {}),
)
"""Each job's settings, and those that differ until it is extended."""
_ALL_OVERRIDES = (*ORBIT_OVERRIDES, *(overrides for overrides, _ in BUDGET_OVERRIDES))

Settings = tuple[tuple[str, Any], ...]


class FiniteShuttlePolicy(ShuttlePolicy):
    """Stops at about the time that the faults do, so that all surplus copies can be freed."""

    def compute_demand(self, context: PolicyContext) -> Demand:
        if context.round_count < 7 and context.time_s < 200:
            return super().compute_demand(context)
        return Demand.from_targets(context.held_counts, context.held_counts)


@cache
def build_orbit_job(index: int, settings: Settings = ()) -> Job:
    overrides = _COMMON | {"seed": index} | _ALL_OVERRIDES[index] | dict(settings)
    is_pretrained = bool(overrides.pop("is_pretrained", False))
    job = build_custom_job(overrides)
    job.trainer.model.layout = replace_fields(job.trainer.model.layout, is_pretrained=is_pretrained)
    return job


@cache
def _build_variant_planner(index: int, settings: Settings, is_in_orbit: bool) -> EpochPlanner:
    job = build_orbit_job(index, settings)
    scenario = job.scenario
    if not is_in_orbit:
        scenario = replace(scenario, training=replace(scenario.training, aggregator="ground"))
    return build_planner(scenario, job.world, job.dataset, job.initial_counts, job.trainer)


_SNAPSHOT_DECODER = build_decoder(PlannerInput)


@lru_cache(maxsize=4096)
def _schedule_epoch(index: int, settings: Settings, is_in_orbit: bool, snapshot: bytes) -> Schedule:
    """Many seeds share their first epochs, which are the slowest to plan."""
    return _build_variant_planner(index, settings, is_in_orbit).schedule_epoch(
        _SNAPSHOT_DECODER.decode(snapshot)
    )


def _skip_searches(snapshot: PlannerInput, leader: int) -> PlannerInput:
    """Keep the strategy and the leader. The searches take a fifth of a seed's time."""
    state = decode_state(snapshot)
    state.path = replace(state.path, starts_s=(0.0,), leaders=(leader,), expiry_s=math.inf)
    state.path = replace(state.path, search_s=None)  # No search has returned this path.
    if state.pending_decision is None:
        state.review_s = state.review_progress = math.inf
    return replace(snapshot, planner_state=state.to_bytes())


class RotatingPlanner:
    """Adds standbys, leadership transfers and ground-led epochs to the planner's schedules."""

    def __init__(
        self,
        job_index: int,
        rng: Random,
        is_led_by_ground: bool = False,
        review_probability: float = 0.2,
    ) -> None:
        self._job_index, self._seed = job_index, rng.getrandbits(32)
        self._leadership_transfer_probability = rng.choice([0, 0.15, 0.4])
        self._ground_probability = 1 if is_led_by_ground else rng.choice([0, 0.5])
        self._reviews_strategy = rng.random() < review_probability
        self.settings: Settings = ()
        self.min_loss_share = 0.0
        """A lower bound on PlannerInput.loss_share, so that rounds get a repair window."""
        self.is_settling = False
        """Once set, the leader changes only when it has to."""

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        rng = Random(self._seed + snapshot.epoch)
        is_in_orbit = snapshot.leader is not None or rng.random() >= self._ground_probability
        if snapshot.leader is not None and not self._reviews_strategy:
            snapshot = _skip_searches(snapshot, snapshot.leader)
        snapshot = replace(snapshot, loss_share=max(snapshot.loss_share, self.min_loss_share))
        schedule = _schedule_epoch(self._job_index, self.settings, is_in_orbit, encode(snapshot))
        if schedule.successor is not None or not is_in_orbit:
            return schedule
        if snapshot.leader is None:
            return replace(schedule, successor=rng.randrange(len(snapshot.silent)))
        if rng.random() < self._leadership_transfer_probability and not self.is_settling:
            nodes = set(range(len(snapshot.silent) + 1)) - {snapshot.leader}
            return replace(schedule, standbys=(), successor=rng.choice(sorted(nodes)))
        members = schedule.hops["target"][schedule.hops["kind"] == HopKind.BROADCAST].tolist()
        members = [
            node for node in members if node != snapshot.leader and not snapshot.silent[node]
        ]
        members.sort(key=lambda node: rng.random() - 0.8 * (node in snapshot.standbys))
        return replace(schedule, standbys=tuple(members[:2]))

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        planner = _build_variant_planner(self._job_index, self.settings, False)
        return planner.schedule_amendment(snapshot, targets)
