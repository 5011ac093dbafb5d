"""A seeded run that satellites lead: faults, then recovery, and in some seeds the job's end."""

from dataclasses import replace

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, FloatArray
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.protocol.effects import AdvanceClock, BeginAttempt, FaultTimeline
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.nodes import SimulatedCrashError, SimulatedSatellite
from orbital_rebalancer.simulation.orbit_jobs import (
    ORBIT_OVERRIDES,
    RotatingPlanner,
    Settings,
    build_orbit_job,
)
from orbital_rebalancer.simulation.orbit_recovery import OrbitRecoveryMonitor
from orbital_rebalancer.simulation.simulator import EXTENDED_FAULT_RATES, Simulation

FAULT_EPOCH_COUNT = 9
FAULT_STEP_COUNT = 6000
FAULT_PHASE_S = 300.0
"""No fault begins after the first of these three limits."""
REPAIR_STEP_COUNT = 200
"""Partitions and full disks end this often, since the time service may pass no boundary."""

ORBIT_FAULT_RATES = EXTENDED_FAULT_RATES | {
    # The time service takes several times as many steps as a ground leader.
    "crash": 0.001,
    "leader_crash": 0.001,
    "pause": 0.001,
    "leader_pause": 0.0003,
    "reset": 0.003,
    "partition": 0.0005,
    "crash_all": 0.0002,
    "lost_gauge": 0.3,  # per wiped disk
    "fork_partition": 0.15,  # this and the next three: per plan, for several epochs
    "station_outage": 0.05,
    "role_crash": 0.05,
    "role_pause": 0.03,
}
FINISH_PROBABILITY = 0.2
"""The share of the seeds in which the job reaches its target after the recovery."""
EARLY_FINISH_PROBABILITY = 0.1
"""The share in which it does so during the faults."""


class OrbitSimulation(Simulation):
    """Scheduled faults go through a FaultSchedule, as on a host, and so outlast their epoch."""

    fault_epoch_count, fault_phase_s = FAULT_EPOCH_COUNT, FAULT_PHASE_S

    def __init__(
        self,
        seed: int,
        job_index: int | None = None,
        rates: dict[str, float] = ORBIT_FAULT_RATES,
        settings: Settings = (),
    ) -> None:
        self._job_index = seed % len(ORBIT_OVERRIDES) if job_index is None else job_index
        super().__init__(seed, build_orbit_job(self._job_index, settings), rates)
        scheduled_kinds = (
            "scheduled",
            "fork_partition",
            "station_outage",
            "role_crash",
            "role_pause",
        )
        self.has_barrier = self.rng.random() < 0.8
        if not self.has_barrier:
            self._rates |= dict.fromkeys(scheduled_kinds, 0.0)
        self._start_schedule()
        self._recovery: OrbitRecoveryMonitor | None = None
        self._must_finish = self.rng.random() < FINISH_PROBABILITY
        self._is_accurate = self.rng.random() < EARLY_FINISH_PROBABILITY

    def _start_schedule(self) -> None:
        self._schedule = self.job.build_fault_schedule(range(len(self.satellites)), None)
        self._armed_tag, self._time_s, self._fault_end_s = Tag(0, 0, 0), 0.0, 0.0
        self._armed: list[Fault] = []
        self._gates: dict[int | None, FaultGate] = {}
        self._has_finished = False

    def _build_planner(self) -> EpochPlanner:
        self._rotating_planner = RotatingPlanner(self._job_index, self.rng)
        return self._rotating_planner

    def build_leader_config(self, slot: int) -> LeaderConfig:
        return replace(super().build_leader_config(slot), evaluate=self._evaluate_model)

    def _evaluate_model(self, parameters: Float32Array) -> FloatArray:
        return np.full(self.job.dataset.spec.class_count, 1.0 if self._is_accurate else 0.5)

    def _limit_faults(self, step: int) -> None:
        leader = self.coordinators[-1].leader
        is_late = step >= FAULT_STEP_COUNT or leader.journal.time_s >= self.fault_phase_s
        if is_late or self._armed_tag.epoch >= self.fault_epoch_count:
            self._rates.clear()
            self._rotating_planner.is_settling = True
        if step % REPAIR_STEP_COUNT == 0:
            self._cut_links.clear()
            for node in self.satellites:
                node.is_disk_full = False

    def _update_phase(self, step: int) -> bool:
        self._limit_faults(step)
        if self._recovery is None:
            if not self._rates and self._time_s >= self._fault_end_s:
                self._recovery = OrbitRecoveryMonitor(self.satellites, self._armed_tag.epoch)
        elif self._recovery.has_recovered(self.coordinators[-1].leader.committed):
            if not (self._must_finish or self._is_accurate):
                return True
            self._is_accurate = True
        return self._has_finished

    def _inject_step_faults(self) -> None:
        if self._rates:
            super()._inject_step_faults()

    def handle_finish(self, finish: Finish) -> None:
        """training.horizon_s is the time limit of the recovery."""
        is_reached = finish.status == "reached" and (
            finish.reason == "target reached" or "ground.archive" in finish.reason
        )
        pending = self._recovery.pending if self._recovery else []
        committed = self.coordinators[-1].leader.committed
        has_tiles = committed.has_archive or committed.ownership.counts[0].any()
        assert is_reached or not has_tiles or "training.energy_budget_wh" in finish.reason, (
            f"the job ended: {finish.reason}; {pending=}"
        )
        self._has_finished = True

    def _damage_disk(self, node: SimulatedSatellite) -> None:
        super()._damage_disk(node)
        if not node.disk.list_files() and self.draw_fault("lost_gauge"):
            node.gauge.gauge = None

    def build_gate(self, tag: Tag, satellite: int | None) -> FaultGate:
        if satellite not in self._gates:
            self._gates[satellite] = self.job.build_gate(self._armed, satellite)
        return self._gates[satellite]

    def build_timeline(self) -> FaultTimeline:
        return self._schedule.build_timeline(len(self.satellites))

    def is_obsolete(self, tag: Tag) -> bool:
        return self.has_barrier and tag < self._armed_tag

    def _draw_long_faults(self, schedule: Schedule) -> list[Fault]:
        """Return faults that separate the leader from its standbys or from the ground."""
        rng, count = self.rng, len(self.satellites)
        roles = [node for node in (schedule.leader, *schedule.standbys) if node is not None]
        templates = []
        if len(roles) > 1 and self.draw_fault("fork_partition"):
            side = {roles[0], *rng.sample(range(count), rng.randint(0, count))} - {roles[1]}
            templates.append(("partition", side, rng.random() < 0.5))
        if roles and self.draw_fault("station_outage"):
            templates.append(("partition", set(), True))
        for kind in ("crash", "pause"):
            if roles and self.draw_fault(f"role_{kind}"):
                templates.append((kind, set(roles[: rng.randint(1, 3)]), False))
        return [
            Fault(
                rng.uniform(schedule.start_s, schedule.deadline_s),
                kind,
                tuple(sorted(targets)),
                includes_ground,
                rng.uniform(0, self.job.scenario.faults.random_max_duration_s),
            )
            for kind, targets, includes_ground in templates
        ]

    def _list_plan_faults(self, effect: BeginAttempt | AdvanceClock) -> dict[str, Fault]:
        tag, faults = effect.tag, []
        if isinstance(effect, BeginAttempt):
            faults = self._draw_long_faults(effect.plan.schedule)
            faults += self._draw_scheduled_faults(effect) if self.draw_fault("scheduled") else []
        self._fault_end_s = max([self._fault_end_s, *(fault.end_s for fault in faults)])
        return {f"{tag.term}-{tag.epoch}-{index}": row for index, row in enumerate(faults)}

    def _arm_faults(self, effect: BeginAttempt | AdvanceClock) -> set[int]:
        if (tag := effect.tag).term < self._announced_term:
            raise SimulatedCrashError  # a launcher tells it that it is deposed
        boundary = self._schedule.begin_attempt(
            tag.epoch,
            *effect.interval_s,
            self._list_plan_faults(effect),
            effect.is_led_by_ground,
            effect.charged_until_s,
        )
        self.events += boundary.begun
        self._armed, self._gates = boundary.armed, {}
        self._armed_tag, self._time_s = tag, effect.interval_s[0]
        for _, _, satellite in boundary.fired:
            self.crash_node(self.satellites[satellite])
        for satellite in boundary.paused:
            self.satellites[satellite].is_paused = True
        return boundary.dead | boundary.paused
