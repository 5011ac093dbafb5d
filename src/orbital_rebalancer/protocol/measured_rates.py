"""What the leader knows about slow links and processors, from the reports alone."""

from collections.abc import Iterable

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.protocol.messages import NodeReport
from orbital_rebalancer.records.schedule import MeasuredRate

MAX_REPORTED_RATE_COUNT = 6
"""A report has room for this many."""
MIN_VALIDITY_S = 120.0
VALIDITY_EPOCH_COUNT = 4
"""A rate that no report repeats expires, since plans may avoid its link or satellite for good."""

ExpiringRates = tuple[tuple[MeasuredRate, float], ...]
"""Each rate, and the mission time at which it expires."""


def select_reported_rates(satellite: int, factors: dict[int, float]) -> list[tuple[int, float]]:
    """Return NodeReport.slow_rates. factors is by peer, and has the processor under satellite."""
    rates = [(peer, factor) for peer, factor in factors.items() if factor or peer == satellite]
    rates.sort(key=lambda rate: (rate[0] != satellite, rate[1]))
    return rates[:MAX_REPORTED_RATE_COUNT]


def collect_measured_rates(reports: Iterable[NodeReport]) -> tuple[MeasuredRate, ...]:
    """Return Commit.measured_rates. If the ends of a link differ, the lower factor counts."""
    factors: dict[tuple[int, int], float] = {}
    for report in reports:
        for peer, factor in report.slow_rates:
            nodes = min(peer, report.satellite), max(peer, report.satellite)
            factors[nodes] = min(factor, factors.get(nodes, 1.0))
    return tuple((*nodes, factor) for nodes, factor in sorted(factors.items()))


def update_slow_rates(
    known: ExpiringRates,
    reported: BoolArray,
    measured: tuple[MeasuredRate, ...],
    interval_s: tuple[float, float],
) -> ExpiringRates:
    """Return the rates after an epoch. A report ends those of its satellite that it omits."""
    if not (known or measured):
        return ()
    (start_s, end_s), witnesses = interval_s, set(reported.nonzero()[0].tolist())
    kept = [item for item in known if item[1] > end_s and witnesses.isdisjoint(item[0][:2])]
    expiry_s = end_s + max(MIN_VALIDITY_S, VALIDITY_EPOCH_COUNT * (end_s - start_s))
    return tuple(sorted(kept + [(rate, expiry_s) for rate in measured]))
