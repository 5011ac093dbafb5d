"""Converts between ION's ranges and one light time per contact.

A range from the lower to the higher node number also holds in the opposite direction, unless a
range in that direction has the same start.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate, pairwise
from typing import NamedTuple

from orbital_rebalancer.constellation.formats.contact_list import IntegerContact


class Span(NamedTuple):
    """A value that holds from source to target during an interval: a rate or a light time."""

    source: int
    target: int
    start_s: float
    end_s: float
    value: float


class _DirectedRanges:
    """The ranges from one node to another."""

    def __init__(self, ranges: list[Span]) -> None:
        self._ranges = sorted(ranges)
        self._latest_ends_s = list(accumulate((span.end_s for span in self._ranges), max))
        self.max_light_s = max((span.value for span in ranges), default=0.0)

    def list_light_times(self, contact: Span) -> list[float]:
        """Return the light time of each range that overlaps contact."""
        first = bisect_right(self._latest_ends_s, contact.start_s)
        stop = bisect_left(self._ranges, contact.end_s, key=lambda span: span.start_s)
        return [span.value for span in self._ranges[first:stop] if span.end_s > contact.start_s]


def find_light_times(contacts: list[Span], ranges: list[Span]) -> tuple[list[float], list[int]]:
    """Return each contact's largest light time, and the indices of those outside every range."""
    asserted = {span[:3] for span in ranges}
    grouped = defaultdict(list)
    for span in ranges:
        grouped[span.source, span.target].append(span)
        reverse = span._replace(source=span.target, target=span.source)
        if span.source < span.target and reverse[:3] not in asserted:
            grouped[span.target, span.source].append(reverse)
    by_pair = {pair: _DirectedRanges(spans) for pair, spans in grouped.items()}
    empty = _DirectedRanges([])
    light_times_s, uncovered = [], []
    for index, contact in enumerate(contacts):
        forward = by_pair.get((contact.source, contact.target), empty)
        backward = by_pair.get((contact.target, contact.source), empty)
        values = forward.list_light_times(contact) or backward.list_light_times(contact)
        light_times_s.append(max(values or (forward.max_light_s, backward.max_light_s)))
        if not values and contact.value > 0 and contact.source != contact.target:
            uncovered.append(index)
    return light_times_s, uncovered


def build_ranges(contacts: list[IntegerContact]) -> list[Span]:
    """Return disjoint ranges that give each contact its light time. contacts ascend by start_s."""
    end_s = max((contact.end_s for contact in contacts), default=0)
    by_pair = defaultdict(list)
    for contact in contacts:
        by_pair[min(contact[:2]), max(contact[:2])].append(contact)
    ranges = []
    for (low, high), members in sorted(by_pair.items()):
        by_source = dict.fromkeys((low, high), members[0].light_s)
        changes = {0: by_source}
        for contact in members:
            if by_source[contact.source] != contact.light_s:
                changes[contact.start_s] = by_source = by_source | {contact.source: contact.light_s}
        for start_s, stop_s in pairwise([*changes, end_s]):
            ranges.append(Span(low, high, start_s, stop_s, changes[start_s][low]))
            if changes[start_s][high] != changes[start_s][low]:
                ranges.append(Span(high, low, start_s, stop_s, changes[start_s][high]))
    return ranges
