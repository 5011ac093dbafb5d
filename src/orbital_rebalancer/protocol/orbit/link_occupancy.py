"""The link layer of parcels: they use a contact whenever no plan's hop does."""

from collections.abc import Callable
from itertools import dropwhile
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.true_rates import FactorProfile
from orbital_rebalancer.protocol.orbit.calls import Parcel, Segments
from orbital_rebalancer.protocol.orbit.failure_records import decode_failures, find_link_factor
from orbital_rebalancer.records.arrays import HOP, LOOPBACK_CONTACT
from orbital_rebalancer.records.schedule import Schedule

HOP_TIMEOUT_RATIO = 4.0
MIN_HOP_TIMEOUT_S = 1.0
"""A sender measures the link after this multiple of a hop's expected time, or after this time."""


class Transmission(NamedTuple):
    """A parcel's next hop. Unless is_complete, the contact closes or the sender aborts first."""

    due_s: float
    source: int
    target: int
    segments: Segments
    is_complete: bool
    link_factor: float | None = None
    """The measured rate over the planned one, if the sender aborts."""


def clip_segments(segments: Segments, time_s: float) -> Segments:
    """Return the parts of segments before time_s."""
    return [(start_s, min(end_s, time_s)) for start_s, end_s in segments if start_s < time_s]


class _EpochHops(NamedTuple):
    deadline_s: float
    contacts: IntArray
    intervals_s: FloatArray


class LinkOccupancy:
    """Follows the plans of all forks, in the order of their starts."""

    def __init__(self) -> None:
        self._epochs: list[_EpochHops] = []
        self._start_s = 0.0
        self._reserved: RecordArray = np.zeros(0, HOP)

    def __copy__(self) -> "LinkOccupancy":
        occupancy = LinkOccupancy()
        vars(occupancy).update(vars(self), _epochs=list(self._epochs))
        return occupancy

    def add_schedule(self, schedule: Schedule) -> None:
        """A reserved hop occupies its link only during later epochs, and not between them."""
        hops = np.concatenate((self._reserved, schedule.hops))
        hops = self._reserved = hops[hops["end_s"] > schedule.start_s]
        hops = hops[hops["start_s"] < schedule.deadline_s]
        intervals_s = np.column_stack((hops["start_s"], hops["end_s"]))
        intervals_s = intervals_s.clip(schedule.start_s, schedule.deadline_s)
        self._epochs.append(_EpochHops(schedule.deadline_s, hops["contact"].copy(), intervals_s))

    def add_transmission(self, contact: int, segments: Segments) -> None:
        """The sender's parcels record this too, but an old disk can undo that."""
        contacts = np.full(len(segments), contact)
        self._epochs.append(_EpochHops(segments[-1][1], contacts, np.array(segments)))

    def discard_before(self, time_s: float) -> None:
        """Forget the epochs that no parcel with a ready_s from time_s on can overlap."""
        self._start_s = max(self._start_s, time_s)
        self._epochs = [epoch for epoch in self._epochs if epoch.deadline_s > time_s]

    def discard_closed(self, time_s: float, read_contact: Callable[[int], RecordArray]) -> None:
        """Forget the first epochs whose contacts have all closed by time_s."""

        def has_closed(epoch: _EpochHops) -> bool:
            rows = map(read_contact, set(epoch.contacts.tolist()) - {LOOPBACK_CONTACT})
            return all((row["end_s"] + row["light_s"]).item() < time_s for row in rows)

        self._epochs = list(dropwhile(has_closed, self._epochs))

    def find_transmission(
        self, parcel: Parcel, row: RecordArray, factors: FactorProfile | None = None
    ) -> Transmission:
        """Return the hop on the CONTACT row. A later plan can only delay it.

        factors multiply the row's rate. The sender starts a hop that fits at the planned rate.
        """
        hop = self._fill_gaps(parcel, row, factors)
        if factors is None:
            return hop
        return _apply_timeout(hop, parcel, parcel.bits / row["rate_bps"].item(), factors)

    def _fill_gaps(
        self, parcel: Parcel, row: RecordArray, factors: FactorProfile | None
    ) -> Transmission:
        contact = parcel.route[0]
        source, target, start_s, end_s, rate_bps, light_s = row.item()
        time_s, remaining_s = max(parcel.ready_s, start_s, self._start_s), parcel.bits / rate_bps
        if time_s + remaining_s > end_s:
            return Transmission(parcel.ready_s, source, target, [], False)
        busy = [
            tuple(interval_s)
            for epoch in self._epochs
            if epoch.deadline_s > time_s
            for interval_s in epoch.intervals_s[epoch.contacts == contact].tolist()
        ]
        segments = []
        for busy_start_s, busy_end_s in [*sorted([*busy, *parcel.pauses]), (end_s, end_s)]:
            finish_s = factors.find_end_s(time_s, remaining_s) if factors else time_s + remaining_s
            if finish_s <= busy_start_s:
                segments.append((time_s, finish_s))
                return Transmission(finish_s + light_s, source, target, segments, True)
            if time_s < busy_start_s:
                segments.append((time_s, busy_start_s))
                factor = factors.compute_mean(time_s, busy_start_s) if factors else 1
                remaining_s -= factor * (busy_start_s - time_s)
            time_s = max(time_s, busy_end_s)
        return Transmission(end_s + light_s, source, target, segments, False)


def _apply_timeout(
    hop: Transmission, parcel: Parcel, nominal_s: float, factors: FactorProfile
) -> Transmission:
    """Abort hop if its link has no carrier or, for ground traffic, is far slower than recorded."""
    expected_factor = find_link_factor(decode_failures(parcel.failures), hop.source, hop.target)
    remaining_s = max(MIN_HOP_TIMEOUT_S, HOP_TIMEOUT_RATIO * nominal_s / expected_factor)
    for index, (start_s, end_s) in enumerate(hop.segments):
        if (abort_s := start_s + remaining_s) < end_s:
            factor = factors.get_factor(abort_s)
            is_slow = parcel.is_ground_traffic and HOP_TIMEOUT_RATIO * factor < expected_factor
            if factor and not is_slow:
                return hop
            segments = [*hop.segments[:index], (start_s, abort_s)]
            return Transmission(abort_s, hop.source, hop.target, segments, False, factor)
        remaining_s -= end_s - start_s
    return hop
