"""The orbit seeds in a world that differs from the plans: true rates, bit flips and bursts."""

from dataclasses import replace
from typing import Any

from orbital_rebalancer.execution.bit_flips import FlipSchedule
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.effects import AdvanceClock, BeginAttempt
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.scenario.faults import DEGRADING_FAULT_KINDS, Fault
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.simulation.orbit_jobs import ORBIT_OVERRIDES, RotatingPlanner
from orbital_rebalancer.simulation.orbit_simulator import OrbitSimulation

FIRST_WORLD_SEED = 9_000_000
LAST_START_S, MAX_DURATION_S = 100.0, 120.0
"""Of the faults of DEGRADING_FAULT_KINDS."""
MAX_ROW_COUNT = 3
"""Per kind."""
FACTORS = (0.0, 0.02, 0.3, 0.5, 0.9)
BURST_PROBABILITY = 0.3
BURST_END_S = 400.0
"""Bursts never end, so a seed with them ends at this time instead of recovering."""

WEAK_BATTERY: dict[str, Any] = {
    "energy.battery_wh": 49.0,
    "energy.initial_wh": 49.0,
    "energy.eclipse_factor": 1.0,
    "energy.idle_w": 40.0,
    "energy.allowance_wh_per_orbit": 1000,
    "training.horizon_s": 2400,
}
"""Without income, a satellite reaches its reserve within about a minute."""


class WorldSimulation(OrbitSimulation):
    """The ground leads every third seed, if its links are fast. The inherited faults apply too."""

    def __init__(self, seed: int) -> None:
        overrides = ORBIT_OVERRIDES[seed % len(ORBIT_OVERRIDES)]
        self._settings = () if "constellation.period_s" in overrides else (*WEAK_BATTERY.items(),)
        self._is_led_by_ground = seed % 3 == 0 and "ground.rate_bps" not in overrides
        super().__init__(seed, settings=self._settings)
        self.has_barrier, self._flips = True, FlipSchedule(self.job.faults)
        self._fault_end_s = max((fault.end_s for fault in self.job.faults), default=0.0)

    def _adapt_job(self, job: Job) -> Job:
        rng, shares = self.rng, {"faults.bit_flip_share": self.rng.choice([0, 0.2])}
        if rng.random() < BURST_PROBABILITY:
            self.fault_counts["bursts"] += 1
            keys = "contact_failure_share", "ground_contact_failure_share", "satellite_outage_share"
            shares |= {f"faults.{key}": rng.choice([0.02, 0.2]) for key in keys}
            shares["faults.burst_s"] = rng.choice([3, 30])
        kinds = (
            kind for kind in DEGRADING_FAULT_KINDS for _ in range(rng.randint(0, MAX_ROW_COUNT))
        )
        faults = sorted((self._draw_row(job, kind) for kind in kinds), key=lambda row: row.time_s)
        scenario = apply_overrides(job.scenario, shares, validate=False)
        return replace(job, scenario=scenario, faults=faults)

    def _draw_row(self, job: Job, kind: str) -> Fault:
        self.fault_counts[kind] += 1
        rng, count = self.rng, job.world.satellite_count
        nodes = range(len(job.world.node_names) if kind == "slow_link" else count)
        targets = tuple(sorted(rng.sample(nodes, rng.choice([1, 2, len(nodes)]))))
        duration_s = 0.0 if kind == "bit_flip" else rng.uniform(0, MAX_DURATION_S)
        time_s, factor = rng.uniform(0, LAST_START_S), rng.choice(FACTORS)
        return Fault(time_s, kind, targets, False, duration_s, (), factor)

    def _build_planner(self) -> EpochPlanner:
        self._rotating_planner = RotatingPlanner(self._job_index, self.rng, self._is_led_by_ground)
        self._rotating_planner.settings = self._settings
        return self._rotating_planner

    def _list_plan_faults(self, effect: BeginAttempt | AdvanceClock) -> dict[str, Fault]:
        return super()._list_plan_faults(effect) | self._flips.list_faults(effect)

    def _update_phase(self, step: int) -> bool:
        if not self.job.scenario.faults.has_bursts:
            return super()._update_phase(step)
        self._limit_faults(step)
        return self._has_finished or self._time_s >= BURST_END_S
