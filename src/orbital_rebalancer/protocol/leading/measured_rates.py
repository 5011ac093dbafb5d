"""What the leader knows about slow links and processors, from reports and its own stations."""

from collections.abc import Callable, Iterable

from orbital_rebalancer.base.arrays import BoolArray, RecordArray
from orbital_rebalancer.protocol.messages import NodeReport
from orbital_rebalancer.records.arrays import TOO_SLOW
from orbital_rebalancer.records.log import MissedHop
from orbital_rebalancer.records.schedule import MAX_REPORTED_RATE_COUNT, MeasuredRate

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


def measure_station_links(
    hops: RecordArray,
    satellite_count: int,
    measure_link: Callable[[int, int, float], float],
    read_contact: Callable[[int], RecordArray],
) -> tuple[dict[int, float], list[MissedHop]]:
    """Return the lowest factor at the end of each station's hops, and the links that were too slow.

    The ground needs no report for this, so slow uplinks cannot hide themselves.
    """
    factors: dict[int, float] = {}
    slow_links = set()
    hops = hops[(hops["source"] >= satellite_count) | (hops["target"] >= satellite_count)]
    fields = ["source", "target", "contact", "start_s", "end_s", "bits"]
    for source, target, contact, start_s, end_s, bits in hops[fields].tolist():
        satellite, station = sorted((source, target))
        if not (factor := measure_link(source, target, end_s)):
            continue
        factors[station] = min(factor, factors.get(station, 1.0))
        if factor < 1 and bits > factor * read_contact(contact)["rate_bps"] * (end_s - start_s):
            slow_links.add((TOO_SLOW, satellite, station))
    return factors, sorted(slow_links)


def collect_measured_rates(
    reports: Iterable[NodeReport], station_factors: dict[int, float]
) -> tuple[MeasuredRate, ...]:
    """Return Commit.measured_rates. If the ends of a link differ, the lower factor counts."""
    factors = {(station, station): factor for station, factor in station_factors.items()}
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
    renewed = {rate[:2] for rate in measured}
    kept = [item for item in kept if item[0][:2] not in renewed]
    expiry_s = end_s + max(MIN_VALIDITY_S, VALIDITY_EPOCH_COUNT * (end_s - start_s))
    return tuple(sorted(kept + [(rate, expiry_s) for rate in measured if rate[2] < 1]))
