"""Splits the mission time into consecutive periods, and each period by cause and by phase.

Invariant: both splits of a period sum to its duration, and the periods to the mission time.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.time_use import TimeUse, split_epoch_time
from orbital_rebalancer.results.log_reader import LoggedEpoch


class TimeParts(NamedTuple):
    """Mission seconds by cause. The fields are keys of the summary."""

    arithmetic_s: float = 0.0
    link_s: float = 0.0
    contact_wait_s: float = 0.0
    energy_wait_s: float = 0.0
    store_and_forward_s: float = 0.0
    recovery_s: float = 0.0


class Phases(NamedTuple):
    """Mission seconds by phase. A field that TimeParts also has, has the same value there."""

    distribution_s: float = 0.0
    training_s: float = 0.0
    collection_s: float = 0.0
    recovery_s: float = 0.0
    uncommitted_s: float = 0.0
    """Epochs that planned no round."""
    store_and_forward_s: float = 0.0


class Period(NamedTuple):
    """The time from the end of the previous period to a commit, or to the mission's end."""

    end_s: float
    parts: TimeParts
    phases: Phases


def has_failed_round(epoch: LoggedEpoch) -> bool:
    """Whether epoch planned training and completed no round."""
    return epoch.commit.get_round() is None and epoch.plans[0].schedule.has_round


def build_epoch_period(epoch: LoggedEpoch, start_s: float, contacts: RecordArray) -> Period:
    """Return the period from start_s, the time of the previous commit, to that of epoch."""
    schedule, end_s = epoch.plans[0].schedule, epoch.commit.time_s
    has_failed = has_failed_round(epoch)
    planned_end_s = schedule.start_s if has_failed else schedule.deadline_s
    gap_s = schedule.start_s - start_s
    outage_s = min(epoch.outage_s, gap_s)  # An outage within the epoch is in its commit's time.
    shared = {
        "recovery_s": end_s - planned_end_s + outage_s,
        "store_and_forward_s": _clip_rounding_error(gap_s - outage_s),
    }
    time_use, reserved_hops = TimeUse(), epoch.previous.ledger.transfers.hops
    if not has_failed:
        has_step = epoch.commit.get_round() is not None
        time_use = split_epoch_time(schedule, planned_end_s, contacts, reserved_hops, has_step)
    if schedule.exchange and schedule.recipe:  # The three phases of FedBuff overlap.
        phases = Phases(training_s=planned_end_s - schedule.start_s)
    elif epoch.commit.get_round() is None:
        phases = Phases(uncommitted_s=planned_end_s - schedule.start_s)
    else:
        if ground_round := schedule.ground_round:
            training_s = ground_round.start_s, ground_round.end_s
        else:
            training_s = schedule.training["start_s"].mean(), schedule.training["end_s"].mean()
        phases = Phases(*np.diff([schedule.start_s, *training_s, planned_end_s]).tolist())
    parts = TimeParts(**time_use._asdict() | shared)
    return Period(end_s, parts, phases._replace(**shared))


def build_delivery_period(start_s: float, end_s: float) -> Period:
    """Return the period from the last commit in orbit until the ground has committed it."""
    duration_s = _clip_rounding_error(end_s - start_s)
    return Period(
        end_s, TimeParts(store_and_forward_s=duration_s), Phases(store_and_forward_s=duration_s)
    )


def sum_time_parts(periods: Iterable[Period]) -> TimeParts:
    return TimeParts(*np.sum([TimeParts(), *(period.parts for period in periods)], 0).tolist())


def _clip_rounding_error(duration_s: float) -> float:
    return duration_s if duration_s > 1e-9 else 0.0
