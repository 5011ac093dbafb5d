"""Plans a job whose tiles are captured while it runs. See journal/capture.md.

A leader knows how many images each satellite takes, and the labels that reports have stated. It
decides on the tiles that it expects from both, and schedules only tiles that were reported.
"""

import math

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.datasets.capture import ImagingPlan, divide_by_shares
from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot, delay_snapshot
from orbital_rebalancer.planning.leadership.lease_planner import build_idle_schedule
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import PackedTransfers
from orbital_rebalancer.planning.scheduling.epoch import draft_control_epoch
from orbital_rebalancer.planning.scheduling.waiting import (
    MIN_WAIT_S,
    choose_wait,
    require_ground_contacts,
)
from orbital_rebalancer.planning.spending import require_budget
from orbital_rebalancer.records.captures import ReportedCaptures
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

START_COUNT_PER_CLASS = 10
MAX_START_SHARE = 0.25
"""Training starts once reports cover that many captures per class, or this share of all."""
REVIEW_GROWTH = 2.0
"""A decision expires when the fleet's captures have grown by this factor."""


def _count_start_captures(imaging: ImagingPlan, class_count: int) -> float:
    return min(START_COUNT_PER_CLASS * class_count, MAX_START_SHARE * sum(imaging.counts[-1]))


def estimate_mixes(label_counts: IntArray) -> FloatArray:
    """Return the shares[satellite, class] of further captures, given the reported ones.

    A satellite without any gets the mix of the last one before it that has some, which keeps the
    skew. The fleet's mix, in which every class occurs, counts as one more tile.
    """
    fleet_counts = label_counts.sum(axis=0) + 1
    if len(reported := np.flatnonzero(label_counts.any(axis=1))):
        satellites = np.arange(len(label_counts))
        label_counts = label_counts[reported[reported.searchsorted(satellites, "right") - 1]]
    return np.asarray(label_counts + fleet_counts / fleet_counts.sum())


def expect_captures(planner: EpochScheduler, snapshot: PlannerInput, time_s: float) -> PlannerInput:
    """Return snapshot as if each satellite had reported its captures up to time_s."""
    imaging, known = planner.profile.imaging, snapshot.captures
    if imaging is None or known is None:
        return snapshot
    stop_numbers = np.maximum(imaging.count_due_captures(time_s), known.stop_numbers)
    free_counts = planner.redistributor.count_free_tiles(snapshot)
    new_counts = np.minimum(stop_numbers - known.stop_numbers, free_counts)
    # Dividing the totals instead of new_counts keeps many small steps from rounding alike.
    totals = known.label_counts.sum(axis=1) + new_counts
    deficits = divide_by_shares(totals, estimate_mixes(known.label_counts)) - known.label_counts
    added = divide_by_shares(new_counts, deficits.clip(0) + 1e-9)
    return replace(
        snapshot,
        held_counts=snapshot.held_counts + added,
        captures=ReportedCaptures(stop_numbers, known.label_counts + added),
    )


def build_expected_start(planner: EpochScheduler, imaging: ImagingPlan) -> PlannerInput:
    """Return the state from which a forecast starts. It assumes that all classes are as common."""
    world, counts = planner.world, np.zeros_like(planner.initial_counts)
    snapshot = build_initial_snapshot(world, counts)
    snapshot = replace(snapshot, captures=ReportedCaptures(counts.sum(axis=1), counts))
    time_s = imaging.find_due_time(math.ceil(_count_start_captures(imaging, counts.shape[1])))
    end_s = min(planner.scenario.training.horizon_s, world.contacts.end_s, world.energy.end_s)
    return expect_captures(planner, delay_snapshot(snapshot, world, min(time_s, end_s)), time_s)


def has_unreported_captures(
    planner: EpochScheduler, snapshot: PlannerInput, nodes: IntArray
) -> bool:
    imaging, known = planner.profile.imaging, snapshot.captures
    if imaging is None or known is None:
        return False
    return bool((imaging.count_due_captures(snapshot.time_s) > known.stop_numbers)[nodes].any())


def schedule_poll(
    planner: EpochScheduler, imaging: ImagingPlan, snapshot: PlannerInput
) -> Schedule | None:
    """Return an epoch that only collects reports, or None if training can begin or never will."""
    known, world, training = snapshot.captures, planner.world, planner.scenario.training
    assert known is not None
    start_count = _count_start_captures(imaging, known.label_counts.shape[1])
    has_tiles = snapshot.held_counts.any() or snapshot.missing_counts.any()
    has_started = known.stop_numbers.sum() >= start_count or snapshot.time_s > imaging.end_s
    if (has_tiles and has_started) or known.stop_numbers.tolist() == imaging.counts[-1]:
        return None
    require_ground_contacts(world, snapshot)
    start_s = imaging.find_due_time(math.ceil(start_count))
    if snapshot.time_s < (end_s := min(start_s, training.horizon_s, world.contacts.end_s)):
        return build_idle_schedule(snapshot, max(end_s - snapshot.time_s, MIN_WAIT_S))
    wait_s = choose_wait(training, world, snapshot, snapshot.time_s - start_s)
    draft = draft_control_epoch(world, planner.budget, snapshot, wait_s).add_probes(world, snapshot)
    schedule = draft.build_schedule(snapshot, PackedTransfers(FlowPlan()))
    require_budget(training.energy_budget_wh, world, snapshot, schedule)
    return replace(schedule, planner_state=snapshot.planner_state, leader=snapshot.leader)


def find_review_time(imaging: ImagingPlan, time_s: float) -> float:
    """Return when a decision of time_s expires, which is infinite after the last capture."""
    if (count := int(imaging.count_due_captures(time_s).sum())) == sum(imaging.counts[-1]):
        return math.inf
    return imaging.find_due_time(REVIEW_GROWTH * max(count, 1))
