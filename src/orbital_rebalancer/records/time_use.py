"""Where the mission time of a schedule goes."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.schedule import Schedule


class TimeUse(NamedTuple):
    """Mission seconds, by what the job was doing or waiting for."""

    arithmetic_s: float = 0.0
    """Training, and the server's step."""
    link_s: float = 0.0
    contact_wait_s: float = 0.0
    energy_wait_s: float = 0.0
    store_and_forward_s: float = 0.0
    """Leases, leadership transfers and the final checkpoints, which lie outside all epochs."""


def split_epoch_time(
    schedule: Schedule,
    end_s: float,
    contacts: RecordArray,
    reserved_hops: RecordArray | None = None,
    has_step: bool = False,
) -> TimeUse:
    """Split the time from schedule.start_s to end_s, at which the next epoch starts.

    contacts are CONTACT rows. A hop occupies its link until it has arrived. Of reserved_hops,
    which earlier plans have made, the downlinks count: the ground may be waiting for their tiles.
    has_step is whether an epoch of FedBuff ends with the server's step.
    """
    hops, training, total_s = schedule.hops, schedule.training, end_s - schedule.start_s
    if schedule.ground_round:  # The downlinks are busy meanwhile, but the round sets the pace.
        return TimeUse(total_s)
    if reserved_hops is not None and len(reserved_hops):
        is_downlink = reserved_hops["target"] >= len(schedule.eligible)
        hops = np.concatenate((hops, reserved_hops[is_downlink]))
    if schedule.exchange and schedule.recipe:  # The ground waits for no training.
        training = training[:0]
    else:
        hops = hops[hops["has_model"] if len(training) else hops["kind"] == HopKind.TILES]
    hops = hops[hops["start_s"].argsort()]
    arrivals_s = hops["end_s"].copy()
    has_contact = (hops["contact"] >= 0) & (hops["contact"] < len(contacts))
    arrivals_s[has_contact] += contacts["light_s"][hops["contact"][has_contact]]
    step_s = 0.0
    if schedule.exchange and has_step:  # It follows the last update, and the links go on meanwhile.
        senders = [satellite for satellite, _ in schedule.exchange.list_completed_updates()]
        is_update = np.isin(hops["source"], senders) & (hops["kind"] == HopKind.REDUCE)
        step_s = max(end_s - float(arrivals_s[is_update].max(initial=schedule.start_s)), 0.0)
    last_s = end_s - step_s
    ends_s = np.maximum.accumulate(np.append(schedule.start_s, arrivals_s.clip(max=last_s)))
    link_s = float((ends_s[1:] - np.maximum(hops["start_s"], ends_s[:-1])).clip(0).sum())
    if len(training) == 0:
        epoch_s = schedule.deadline_s - schedule.start_s
        is_paused = 2 * schedule.paused_satellite_s > epoch_s * len(schedule.eligible)
        wait_s = total_s - step_s - link_s
        return TimeUse(step_s, link_s, wait_s * (not is_paused), wait_s * is_paused)
    durations_s = training["end_s"] - training["start_s"]
    arithmetic_s = min(float(durations_s.mean() + schedule.deadline_s - ends_s[-1]), total_s)
    link_s = min(link_s, total_s - arithmetic_s)
    # With the paused satellites, the same samples would have taken that much less time.
    paused_share = schedule.paused_satellite_s / float(
        schedule.paused_satellite_s + durations_s.sum()
    )
    return TimeUse(
        (1 - paused_share) * arithmetic_s,
        link_s,
        total_s - arithmetic_s - link_s,
        paused_share * arithmetic_s,
    )
