"""A seeded run in orbit under training.energy_budget_wh, which may be extended once."""

from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.records.chain import ChainResolver, decode_entry
from orbital_rebalancer.records.codec import FORMAT_VERSION, encode
from orbital_rebalancer.records.history import (
    Appended,
    DiskDamaged,
    Elected,
    HostStarted,
    HostStopped,
)
from orbital_rebalancer.records.log import Continuation, Finish
from orbital_rebalancer.simulation.orbit_jobs import (
    AMPLE_BUDGET_WH,
    BUDGET_OVERRIDES,
    ORBIT_OVERRIDES,
    build_orbit_job,
)
from orbital_rebalancer.simulation.orbit_simulator import ORBIT_FAULT_RATES, OrbitSimulation

FIRST_BUDGET_SEED = 4_000_000
BUDGET_FAULT_RATES = ORBIT_FAULT_RATES | {
    "role_kill": 0.003,  # this and the next: per step
    "relay_rollback": 0.001,
    "coordinator_kill": 0.4,  # per role_kill
}
MIN_LOSS_SHARES = 0.0, 0.5, 1.0
TARGET_PROBABILITY = 0.3
"""The share of the seeds with a binding budget that reach the target, with surplus rounds."""


class BudgetSimulation(OrbitSimulation):
    """A binding budget is spent to its end. An ample one must not end the job."""

    def __init__(self, seed: int) -> None:
        index = seed % len(BUDGET_OVERRIDES)
        super().__init__(seed, len(ORBIT_OVERRIDES) + index, BUDGET_FAULT_RATES)
        self._extended_job, self._is_extension_due = self.job, False
        if initial_settings := BUDGET_OVERRIDES[index][1]:
            self.job = build_orbit_job(self._job_index, tuple(initial_settings.items()))
            self._rotating_planner.settings = tuple(initial_settings.items())
        self._is_ample = self._extended_job.scenario.training.energy_budget_wh == AMPLE_BUDGET_WH
        self._is_accurate |= not self._is_ample and self.rng.random() < TARGET_PROBABILITY

    def _build_planner(self) -> EpochPlanner:
        planner = super()._build_planner()
        self._rotating_planner.min_loss_share = self.rng.choice(MIN_LOSS_SHARES)
        return planner

    def _update_phase(self, step: int) -> bool:
        if self._is_extension_due:
            self._extend_job()
        if self._is_ample and self.job is self._extended_job:
            return super()._update_phase(step)
        self._limit_faults(step)
        return self._has_finished

    def handle_finish(self, finish: Finish) -> None:
        if self.job is not self._extended_job and finish.reason != "target reached":
            self._is_extension_due = True
            return
        is_exhausted = "training.energy_budget_wh" in finish.reason
        assert not (self._is_ample and is_exhausted), f"the job ended: {finish.reason}"
        super().handle_finish(finish)

    def _extend_job(self) -> None:
        """Reopen the finished job with its later settings, as `resume` does."""
        self.fault_counts["extension"] += 1
        self.job, self._is_extension_due = self._extended_job, False
        self._rotating_planner.settings = ()
        log, resolver = self.log, ChainResolver()
        for entry in log.read_entries():
            resolver.add_entry(decode_entry(entry.payload))
        term, index = log.acquire_term(log.get_leadership().term, "resume"), log.get_length()
        assert term is not None
        log.append(term, index, encode(Continuation(previous_hash=resolver.head_hash)))
        self.events += [Elected(term, index), Appended(term, index)]
        for node in [node for node in (*self.satellites, *self.coordinators) if node.is_alive]:
            self.crash_node(node)
        self.events += [
            HostStopped(),
            HostStarted(FORMAT_VERSION, 0, 0, len(self.satellites), None),
        ]
        self._begun_plans.clear()

    def _inject_step_faults(self) -> None:
        super()._inject_step_faults()
        coordinator = self.coordinators[-1]
        leader = coordinator.leader.journal.leader
        if leader is not None and self.satellites[leader].is_alive and self.draw_fault("role_kill"):
            self.crash_node(self.satellites[leader])
            if self.draw_fault("coordinator_kill"):
                self.crash_node(coordinator)
        if self.draw_fault("relay_rollback"):
            node = self.rng.choice(self.satellites)
            if node.is_alive and node.old_copies:
                self.crash_node(node)
                self.events.append(DiskDamaged(node.endpoint, "stale_disk"))
                node.disk.replace_files(self.rng.choice(node.old_copies))
