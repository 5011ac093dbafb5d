"""The orbit seeds with longer faults, scarce ground links, every search and a bound in epochs."""

from typing import Any

from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.simulation.orbit_jobs import ORBIT_OVERRIDES, RotatingPlanner
from orbital_rebalancer.simulation.orbit_simulator import OrbitSimulation

FIRST_STRICT_SEED = 7_000_000
RECOVERY_EPOCH_COUNT = 60
"""Fault-free epochs, over all forks, in which the cluster must recover and the job may end."""

_LONG_FAULTS: dict[str, Any] = {"training.horizon_s": 4000, "faults.random_max_duration_s": 45}
_ONE_STATION = {"ground.stations": ((46.0, -119.0),), "training.horizon_s": 20000}
_SLOW_DOWNLINK = {"ground.rate_bps": 5e6}


class StrictOrbitSimulation(OrbitSimulation):
    """The job with short contacts has one station. Every other seed has slow downlinks."""

    fault_epoch_count, fault_phase_s, idle_copy_probability = 10, 500.0, 1.0

    def __init__(self, seed: int) -> None:
        overrides = ORBIT_OVERRIDES[seed % len(ORBIT_OVERRIDES)]
        settings = dict(_LONG_FAULTS)
        if "links.max_contact_s" in overrides:
            settings |= _ONE_STATION
        if seed % 2 and "ground.rate_bps" not in overrides:
            settings |= _SLOW_DOWNLINK
        self._settings = tuple(settings.items())
        self._last_fault_epoch = 0
        super().__init__(seed, settings=self._settings)

    def _build_planner(self) -> EpochPlanner:
        self._rotating_planner = RotatingPlanner(self._job_index, self.rng, review_probability=1)
        self._rotating_planner.settings = self._settings
        return self._rotating_planner

    def _update_phase(self, step: int) -> bool:
        epoch = self._armed_tag.epoch
        if self._recovery is None:
            self._last_fault_epoch = epoch
        else:
            assert epoch < self._last_fault_epoch + RECOVERY_EPOCH_COUNT, (
                f"no recovery by epoch {epoch}: {self._recovery.pending or 'the job does not end'}"
            )
        return super()._update_phase(step)
