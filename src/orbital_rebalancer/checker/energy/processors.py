"""Checks the time that steps and planning take, and that a processor does one thing at a time."""

from collections import defaultdict

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.checker.energy.charges import compute_nominal_ratio
from orbital_rebalancer.checker.energy.training_charges import FIRST_FORMAT_WITH_WORK
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.links import find_overlaps
from orbital_rebalancer.records.searches import SearchKind
from orbital_rebalancer.scenario.planning_charge import PlanningCharge, compute_planning_charge
from orbital_rebalancer.scenario.schema import Scenario

ORBIT_PLANNING_FACTOR = 4
FIRST_FORMAT_WITH_GROUND_SEARCH_CHARGE = 7

INTERVAL = np.dtype([("satellite", "<i8"), ("epoch", "<i8"), ("start_s", "<f8"), ("end_s", "<f8")])


def list_training_intervals(trainings: RecordArray) -> RecordArray:
    """A rewound epoch trains again in the same interval. RepeatCheck reports other repeats."""
    names = list(INTERVAL.names or ())
    order = np.lexsort([trainings[name] for name in reversed(names)])
    intervals = trainings[names].astype(INTERVAL).take(order)
    is_first = np.ones(len(intervals), bool)
    is_first[1:] = intervals[1:] != intervals[:-1]
    return intervals if is_first.all() else intervals[is_first]


def list_step_intervals(log: LogReplay, history: History) -> RecordArray:
    """Return the INTERVAL rows of the server's steps on leading satellites and standbys."""
    rows = [
        (step.satellite, step.epoch, step.start_s, step.end_s)
        for step in history.repeated_steps
        if (step.epoch, 0) in log.plans
    ]
    for epoch in log.epochs:
        schedule = epoch.plans[0].schedule
        if epoch.round and schedule.leader is not None:
            start_s = schedule.deadline_s - schedule.step_s
            rows.append((schedule.leader, epoch.number, start_s, schedule.deadline_s))
    return np.array(rows, INTERVAL)


def check_processors(
    scenario: Scenario,
    log: LogReplay,
    steps: RecordArray,
    tiles_per_s: FloatArray,
    findings: Findings,
) -> None:
    """Check the charges of steps, which are INTERVAL rows, and of planning."""
    median_tiles_per_s = float(np.median(tiles_per_s))
    for satellite, epoch, start_s, end_s in steps.tolist():
        spec, plan = log.epochs[epoch - 1].spec, log.epochs[epoch - 1].plans[0]
        is_older = plan.format_version < FIRST_FORMAT_WITH_WORK  # Its default ignored the table.
        speed = scenario.training.tiles_per_s if is_older else median_tiles_per_s
        flops = scenario.get_satellite_flops(speed)
        required_s = spec.server_flops * compute_nominal_ratio(scenario, log) / flops if spec else 0
        if not end_s - start_s >= required_s - TIME_TOLERANCE_S:
            findings.add_violation(
                "uncharged-step-time",
                f"epoch {epoch}: satellite {satellite} takes the server's step in "
                f"{end_s - start_s} s, but it needs {required_s} s at training.flops = {flops:g}",
            )
    if charge := compute_planning_charge(scenario.planner, log.genesis.initial_counts.size):
        _check_planning(charge, log, findings)
        _check_searches(charge, log, findings)


def check_processor_overlaps(intervals: RecordArray, findings: Findings) -> None:
    """Check the INTERVAL rows of all trainings and steps of a satellite."""
    is_overlapping = find_overlaps(intervals["start_s"], intervals["end_s"], intervals["satellite"])
    for satellite, epoch, start_s, _ in intervals[is_overlapping].tolist():
        findings.add_violation(
            "processor-overlap",
            f"epoch {epoch}: satellite {satellite} starts to compute at {start_s} s, before its "
            "previous training or step has ended",
        )


def _check_planning(charge: PlanningCharge, log: LogReplay, findings: Findings) -> None:
    """The first plan costs a search. Flows that were solved in orbit are older than a solve."""
    if (lease := log.first_lease) and lease.time_s < charge.search_s - TIME_TOLERANCE_S:
        message = (
            f"the first lease is at {lease.time_s} s, but its search takes {charge.search_s} s"
        )
        findings.add_violation("uncharged-planning-time", message)
    for epoch in log.epochs:
        schedule, lease = epoch.plans[0].schedule, epoch.base.lease
        if lease is None or not schedule.transfers["tile_count"].any():
            continue
        snapshot_s = schedule.select_tile_hops()["start_s"].max(initial=0) - schedule.plan_age_s
        required_s = charge.solve_s * (ORBIT_PLANNING_FACTOR if snapshot_s > lease.time_s else 1)
        if schedule.plan_age_s < required_s - TIME_TOLERANCE_S:
            findings.add_violation(
                "uncharged-planning-time",
                f"epoch {epoch.number} moves tiles by flows that are {schedule.plan_age_s} s old, "
                f"but solving them takes {required_s} s",
            )


def _check_searches(charge: PlanningCharge, log: LogReplay, findings: Findings) -> None:
    """A search starts with a plan. Its result applies only after the time that it is charged."""
    schedules = {epoch.number: epoch.plans[0].schedule for epoch in log.epochs}
    starts_s = {schedule.start_s for schedule in schedules.values()}
    begun_results = defaultdict(list)  # as logged by the plan with which each search began
    for epoch in log.epochs:
        for (kind, start_s), result in epoch.search_results.items():
            if start_s == schedules[epoch.number].start_s:
                begun_results[kind, start_s].append(result)
    for epoch in log.epochs:
        schedule, lease = schedules[epoch.number], epoch.base.lease
        searches: list[tuple[SearchKind, float | None, float]]
        if lease is not None:
            factor, charged_from_s = ORBIT_PLANNING_FACTOR, lease.time_s
            searches = [
                ("strategy", schedule.strategy_search_s, schedule.start_s),
                ("successor", schedule.path_search_s, schedule.deadline_s),
            ]
        elif epoch.plans[0].format_version >= FIRST_FORMAT_WITH_GROUND_SEARCH_CHARGE:
            factor, charged_from_s = 1, 0.0
            first_hop_s = float(schedule.hops["start_s"].min(initial=schedule.deadline_s))
            searches = [("strategy", schedule.strategy_search_s, first_hop_s)]
        else:
            continue
        for name, search_s, used_s in searches:
            if search_s is None:
                continue
            required_s = factor * (charge.search_s if name == "strategy" else charge.solve_s)
            is_early = (
                search_s >= charged_from_s and used_s - search_s < required_s - TIME_TOLERANCE_S
            )
            if is_early or search_s not in starts_s:
                findings.add_violation(
                    "uncharged-planning-time",
                    f"epoch {epoch.number} applies at {used_s} s a {name} that was searched at "
                    f"{search_s} s, but a search starts with a plan and takes {required_s} s",
                )
            elif epoch.search_results.get((name, search_s)) not in begun_results[name, search_s]:
                findings.add_violation(
                    "uncharged-planning-time",
                    f"epoch {epoch.number} applies a {name} that was searched at {search_s} s, "
                    "but the plan of that time records no search with this result",
                )
        previous = schedules.get(epoch.base.round_epoch, schedule)
        if (
            schedule.recipe is not None
            and schedule.strategy_search_s is not None
            and schedule.strategy_search_s == previous.strategy_search_s
            and schedule.recipe.algorithm != previous.get_recipe().algorithm
        ):
            message = f"epoch {epoch.number} changes the algorithm without a new strategy search"
            findings.add_violation("uncharged-planning-time", message)
