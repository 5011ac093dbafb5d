"""Checks that each rate in a commit was measured by a satellite whose report arrived.

If the ground leads, a station also measures the links of its own hops.
"""

import numpy as np

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.true_rates import (
    RecordedRates,
    compute_factors,
    list_bounds_s,
)


def check_measured_rates(
    log: LogReplay, history: History, rates: RecordedRates, findings: Findings
) -> None:
    """A factor must have been the true one at some time of its epoch."""
    for epoch in log.epochs:
        if (commit := epoch.commit) is None:
            continue
        start_s = epoch.plans[0].schedule.start_s
        for first, second, factor in commit.get_measured_rates():
            kind, peers = "slow_processor" if first == second else "slow_link", {second}
            ends = (node for node in (first, second) if 0 <= node < log.satellite_count)
            is_observed = any(commit.reported[node] for node in ends)
            if first == second >= log.satellite_count:
                hops = np.concatenate([plan.schedule.hops for plan in epoch.plans])
                links = hops[["source", "target"]].tolist()
                kind, peers = "slow_link", {min(link) for link in links if max(link) == first}
                is_observed = commit.leader is None and bool(peers)
            is_true = False
            for faults in (rates.list_faults(kind, first, peer) for peer in peers):
                times_s = np.clip([start_s, *list_bounds_s(faults)], start_s, commit.time_s)
                is_true |= np.abs(compute_factors(faults, times_s) - factor).min() < 1e-12
            if not (is_true and is_observed):
                findings.add_missing_evidence(
                    "unreported-knowledge",
                    f"epoch {epoch.number}: no delivered report can have measured the factor "
                    f"{factor} between the nodes {first} and {second}",
                    not is_true and history.has_gap_between(0, epoch.number),
                )
