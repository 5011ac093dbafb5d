"""While a leader in orbit cannot train, it alternates brief probes with epochs that have no plan.

Reports return at an epoch's deadline. A probe in a long epoch would tell the leader that late that
a satellite is back, and would keep its members from the plans of other forks until then.
"""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.epoch import WAIT_RATIO, RoundDraft, draft_control_epoch
from orbital_rebalancer.planning.scheduling.waiting import MIN_WAIT_S
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

MIN_PROBE_S = 1 / 16
"""The shortest duration that is tried for a brief probe."""


def only_polls_silent(snapshot: PlannerInput, schedule: Schedule) -> bool:
    """Return whether a leader in orbit has silent satellites, and schedule has no other purpose."""
    has_silent = bool(snapshot.silent.any() or snapshot.unconfirmed)
    has_tiles = len(schedule.transfers) > 0 or len(snapshot.open_transfers.hops) > 0
    has_work = schedule.has_round or has_tiles or snapshot.captures is not None
    return snapshot.leader is not None and has_silent and not has_work


def _find_path_windows(
    world: World, snapshot: PlannerInput, hops: RecordArray
) -> tuple[FloatArray, FloatArray]:
    """Return, by silent satellite, the last start and the first end of its plan's contacts.

    Both are infinite for the other satellites, and for those without a plan in hops.
    """
    plans = hops[(hops["kind"] == HopKind.BROADCAST) & (hops["contact"] != LOOPBACK_CONTACT)]
    plans = plans[plans["start_s"].argsort(kind="stable")]
    contacts = world.contacts.rows[plans["contact"]][["start_s", "end_s"]].tolist()
    starts_s, ends_s = np.full((2, world.satellite_count), np.inf)
    starts_s[snapshot.leader] = snapshot.time_s
    for (source, target), (start_s, end_s) in zip(
        plans[["source", "target"]].tolist(), contacts, strict=True
    ):
        starts_s[target], ends_s[target] = (
            max(starts_s[source], start_s),
            min(ends_s[source], end_s),
        )
    is_silent = snapshot.silent.copy()
    is_silent[list(snapshot.unconfirmed)] = True
    return np.where(is_silent, starts_s, np.inf), np.where(is_silent, ends_s, np.inf)


def split_idle_epoch(
    world: World,
    budget: BatteryAllocation,
    snapshot: PlannerInput,
    draft: RoundDraft,
    has_probed: bool,
) -> RoundDraft:
    """Return a brief probe or, if has_probed, a wait without hops, in place of draft.

    draft only polls silent satellites. It stays if it reaches one that brief probes would miss.
    """
    time_s, deadline_s = snapshot.time_s, draft.forest.deadline_s
    starts_s, ends_s = _find_path_windows(world, snapshot, draft.hops)
    is_polled, is_connected = starts_s < np.inf, starts_s <= time_s
    if not is_polled.any() or (starts_s >= ends_s)[is_polled].any():
        return draft
    if has_probed or not is_connected.any():
        end_s = float(starts_s[~is_connected].min(initial=deadline_s))
        wait_s = min(max(end_s - time_s, MIN_WAIT_S), deadline_s - time_s)
        wait = draft_control_epoch(world, budget, snapshot, wait_s)
        return wait._replace(hops=wait.hops[:0])
    duration_s = MIN_PROBE_S
    while 2 * duration_s < deadline_s - time_s:
        probes = draft_control_epoch(world, budget, snapshot, duration_s).add_probes(
            world, snapshot
        )
        if np.isin(np.flatnonzero(is_connected), probes.hops["target"]).all():
            return probes
        duration_s *= WAIT_RATIO
    return draft
