"""A seeded run in which the satellites send their tiles to the ground, and the ground trains."""

from dataclasses import replace
from functools import cache
from typing import Any

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.planning.ground.choice import add_ground_site
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.simulation.simulator import FAULT_STEP_COUNT, Simulation

GROUND_SEEDS = range(14_000_000, 15_000_000)
FIRST_RESTORING_SEED = 14_500_000
RESTORING_OVERRIDES: dict[str, Any] = {
    "training.objective": "accuracy",
    "training.horizon_s": 20_000,
    "ground.archive": True,
    "ground.uplink_rate_bps": 1e9,
}
"""From that seed on, a job has a fixed duration, so it must restore its tiles while it trains."""
FAULT_EPOCH_COUNT = 24
"""Most epochs have no plan for the satellites, so the faults last longer than in other seeds."""
RECOVERY_S = 4000.0
"""A failed link is avoided for minutes, and the slowest job needs several passes for a tile."""

GROUND_JOB: dict[str, Any] = {
    "planner.policy": "downlink",
    "ground.tiles_per_s": 4,
    "ground.rate_bps": 8e6,
    "ground.uplink_rate_bps": 1e6,
    "ground.archive": False,
    "data.skew": "shards",
    "data.tiles_per_satellite": 400,
    "training.algorithm": "auto",
    "training.min_participation": "auto",
    "training.samples_per_round": 12,
    "energy.allowance_wh_per_orbit": 2000,
}
"""A tile takes 2 s on a downlink, and a round 3 s."""
GROUND_OVERRIDES: tuple[dict[str, Any], ...] = (
    {},
    {"ground.archive": True, "training.algorithm": "scaffold"},
    {"constellation.satellites_per_plane": 3, "ground.stations": [[46.0, -119.0]]},
    {"energy.initial_wh": 48.1, "energy.allowance_wh_per_orbit": 500},
    {"ground.rate_bps": 8e7, "data.plane_images": True, "data.tiles_per_satellite": 2000},
    {
        "links.max_contact_s": 50,
        "links.setup_s": 20,
        "data.tile_bytes": 70e6,
        "ground.tiles_per_s": 0.2,
    },
)
"""In the last job, a tile takes longer than a contact."""


@cache
def build_ground_job(index: int, restores_tiles: bool = False) -> Job:
    overrides = GROUND_OVERRIDES[index] | (RESTORING_OVERRIDES if restores_tiles else {})
    return build_custom_ground_job({"seed": index} | overrides)


def build_custom_ground_job(overrides: dict[str, Any]) -> Job:
    job = build_custom_job(GROUND_JOB | overrides)
    return replace(job, planner=add_ground_site(job.planner))


class GroundSimulation(Simulation):
    """After the faults, the ground must take over further tiles, and then train a version."""

    def __init__(self, seed: int) -> None:
        self._restores_tiles = seed >= FIRST_RESTORING_SEED
        super().__init__(seed, build_ground_job(seed % len(GROUND_OVERRIDES), self._restores_tiles))
        self._recovering: CommittedState | None = None
        self._supplied: CommittedState | None = None

    def _update_phase(self, step: int) -> bool:
        committed = self.coordinators[-1].leader.committed
        if committed.epoch >= FAULT_EPOCH_COUNT or step >= FAULT_STEP_COUNT:
            self._rates.clear()
        if committed.epoch <= FAULT_EPOCH_COUNT:
            return False
        first = self._recovering = self._recovering or committed
        if not (committed.ownership.counts[0].any() or committed.ownership.ground_counts.any()):
            return not committed.has_archive
        tile_counts = (state.ownership.ground_counts.sum() for state in (first, committed))
        if next(tile_counts) < next(tile_counts) or not committed.ownership.counts[0].any():
            self._supplied = self._supplied or committed
        assert committed.time_s < first.time_s + RECOVERY_S, (
            f"no recovery by epoch {committed.epoch}: the ground owns "
            f"{committed.ownership.ground_counts.tolist()} at version {committed.model_version}, "
            f"and {committed.restorable_counts.sum()} tiles await their restoration"
        )
        if self._restores_tiles and committed.restorable_counts.any():
            return False
        return self._supplied is not None and committed.model_version > self._supplied.model_version
