"""Seeded random faults, aimed at the transfers, partial sums and commits of a plan."""

from typing import Protocol

import numpy as np

from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.protocol.effects import AdvanceClock, BeginAttempt
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS, OLD_COPY_FAULT_KINDS, Fault
from orbital_rebalancer.scenario.schema import Scenario

TRANSFER_SHARE = 0.75
"""Share of faults that strike a TILES hop, in an epoch that has any."""
COORDINATOR_SHARE = 0.1
"""Share of crashes and pauses that strike the leader."""
MAX_PARTITION_SHARE = 0.25


class FaultyJob(Protocol):
    """The attributes of a Job that its faults depend on."""

    @property
    def scenario(self) -> Scenario: ...
    @property
    def world(self) -> World: ...
    @property
    def role_faults(self) -> dict[int, Fault]: ...


def _resolve_roles(fault: Fault, schedule: Schedule) -> Fault:
    """Return fault for the nodes that have its roles in the first schedule that reaches time_s."""
    nodes: set[int | None] = {schedule.leader} if "leader" in fault.roles else set()
    nodes.update(schedule.standbys if "standbys" in fault.roles else ())
    named_nodes = {*fault.targets, *([None] if fault.includes_coordinator else [])}
    time_s, duration_s = max(fault.time_s, schedule.start_s), fault.duration_s
    if time_s == fault.time_s:
        nodes |= named_nodes
    else:
        nodes -= named_nodes  # FaultSchedule strikes them at fault.time_s
        if schedule.leader is not None and fault.kind not in OLD_COPY_FAULT_KINDS:
            duration_s = max(fault.end_s - time_s, 0.0)
            if not duration_s and fault.kind not in DISK_FAULT_KINDS:
                nodes.clear()
    targets = tuple(sorted(node for node in nodes if node is not None))
    return Fault(time_s, fault.kind, targets, None in nodes, duration_s)


def list_attempt_faults(job: FaultyJob, effect: BeginAttempt | AdvanceClock) -> dict[str, Fault]:
    """Return by id the faults that depend on the plan: random ones, and those aimed at a role."""
    if isinstance(effect, AdvanceClock):
        return {}
    schedule = effect.plan.schedule
    if effect.plan.attempt and schedule.leader is not None:  # it shares the interval of its plan
        return {}
    count = job.world.satellite_count
    faults = draw_faults(job.scenario, effect.plan, count, effect.earlier_deadline_s)
    for index, fault in job.role_faults.items():
        if effect.earlier_deadline_s < fault.time_s <= schedule.deadline_s:
            faults[f"role-{index}"] = _resolve_roles(fault, schedule)
    return faults


def draw_faults(
    scenario: Scenario, plan: Plan, satellite_count: int, earlier_deadline_s: float = -1.0
) -> dict[str, Fault]:
    """Return the faults of plan by id. They depend only on the seed and the plans.

    Earlier plans, of any fork, have drawn faults.random_per_hour up to earlier_deadline_s.
    """
    settings, schedule = scenario.faults, plan.schedule
    covered_s = max(schedule.deadline_s - max(schedule.start_s, earlier_deadline_s), 0.0)
    mean_count = settings.random_per_hour * covered_s / HOUR_S
    mean_count += 0.0 if plan.attempt else settings.random_per_epoch
    if len(schedule.hops) == 0 or not mean_count:
        return {}
    if schedule.is_restoration or schedule.follows_plateau is True:
        return {}  # New losses in every epoch would never let the job finish.
    plan_id = f"{plan.epoch}.{plan.attempt}" if plan.attempt else plan.epoch
    rng = np.random.default_rng([scenario.seed, plan.epoch, *b"faults", *[1] * plan.attempt])
    tile_hops = schedule.select_tile_hops()
    faults = {}
    for index in range(rng.poisson(mean_count)):
        hops = tile_hops if len(tile_hops) and rng.random() < TRANSFER_SHARE else schedule.hops
        hop = hops[rng.integers(len(hops))]
        ends = sorted((int(hop["source"]), int(hop["target"])))
        satellites = [end for end in ends if end < satellite_count]
        targets = [satellites[rng.integers(len(satellites))]]
        kind = settings.random_kinds[rng.integers(len(settings.random_kinds))]
        time_s = float(rng.uniform(hop["start_s"], hop["end_s"]))
        duration_s = float(rng.uniform(0, settings.random_max_duration_s))
        if kind == "link_drop":
            targets = ends
        elif kind == "partition":
            # Log-uniform sizes: most partitions are small, and a few are large.
            size = int(max(MAX_PARTITION_SHARE * satellite_count, 1) ** rng.random())
            targets = sorted((targets[0] + offset) % satellite_count for offset in range(size))
        elif kind in OLD_COPY_FAULT_KINDS:
            time_s += duration_s  # the copy is taken now and restored later
        elif kind in ("crash", "pause") and rng.random() < COORDINATOR_SHARE:
            targets = [] if schedule.leader is None else [schedule.leader]
            time_s = schedule.deadline_s if rng.random() < 0.5 else time_s
        fault = Fault(time_s, kind, tuple(targets), not targets, duration_s)
        faults[f"random-{plan_id}-{index}"] = fault
    return faults
