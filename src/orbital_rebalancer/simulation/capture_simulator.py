"""The orbit seeds with satellites that capture their tiles while the faults strike."""

from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.simulation.orbit_jobs import (
    ORBIT_OVERRIDES,
    RotatingPlanner,
    Settings,
    build_orbit_job,
)
from orbital_rebalancer.simulation.orbit_simulator import OrbitSimulation

CAPTURE_SEEDS = range(12_000_000, 13_000_000)
CAPTURE_DURATION_S = 80.0
STORED_SHARE = 0.6
"""In every other seed, a store has room for this share of its satellite's captures."""


class CaptureSimulation(OrbitSimulation):
    """The ground leads every third seed, if its links are fast."""

    def __init__(self, seed: int) -> None:
        index = seed % len(ORBIT_OVERRIDES)
        self._settings: Settings = (("data.capture_duration_s", CAPTURE_DURATION_S),)
        if seed % 2:
            data = build_orbit_job(index, self._settings).scenario.data
            storage_bytes = STORED_SHARE * data.tiles_per_satellite * data.tile_bytes
            self._settings += (("data.storage_bytes", storage_bytes),)
        self._is_led_by_ground = seed % 3 == 0 and "ground.rate_bps" not in ORBIT_OVERRIDES[index]
        super().__init__(seed, settings=self._settings)

    def run(self) -> None:
        """Also assert that the archive could restore every tile of the committed chain."""
        super().run()
        committed, data = self.coordinators[-1].leader.committed, self.job.scenario.data
        if committed.has_archive:
            tile_counts = committed.ownership.counts.sum(axis=(0, 2))
            assert tile_counts.max() * data.tile_bytes <= data.storage_bytes, f"{tile_counts=}"

    def _build_planner(self) -> EpochPlanner:
        self._rotating_planner = RotatingPlanner(self._job_index, self.rng, self._is_led_by_ground)
        self._rotating_planner.settings = self._settings
        return self._rotating_planner
