"""Which links a plan relies on while many have failed unannounced.

A report names each dead link of its satellite, and so confirms the others. A contact that opens
later, or that joins two silent satellites, is as likely to be dead as any.
"""

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.planning.scheduling.links import Links
from orbital_rebalancer.planning.scheduling.tree import Tree
from orbital_rebalancer.records.schedule import PlannerInput

MIN_FAILED_SHARE = 0.02
"""Of the links that reports cover. Below it, a detour exposes a round as much as it spares it."""
MIN_SEASONED_AGE_S = 20.0
"""An earlier report has probably covered a contact that has been open for this long."""


def select_reliable_links(
    links: Links, snapshot: PlannerInput, end_s: float, is_inward: bool
) -> Links:
    """Return links without the unconfirmed ones that no satellite needs until end_s.

    links has no failed pair. is_inward is set for reports, and not for plans.
    """
    if not snapshot.failed_links:
        return links
    count = len(snapshot.silent)
    has_reported = ~snapshot.silent
    has_reported[list(snapshot.unconfirmed)] = False
    is_crosslink = links.is_crosslink(count)
    sources, targets = links.source * is_crosslink, links.target * is_crosslink
    is_confirmed = (has_reported[sources] | has_reported[targets]) & (
        links.start_s <= snapshot.time_s
    )
    if 2 * len(snapshot.failed_links) < MIN_FAILED_SHARE * (is_confirmed & is_crosslink).sum():
        return links
    is_seasoned = links.start_s <= snapshot.time_s - MIN_SEASONED_AGE_S
    is_lasting, is_dropped = is_crosslink & (links.end_s >= end_s), np.zeros_like(is_crosslink)
    for is_trusted in is_confirmed, is_confirmed | is_seasoned:
        rows = is_trusted & is_lasting
        graph = csr_array((links.rate_bps[rows], (sources[rows], targets[rows])), (count, count))
        labels = connected_components(graph, connection="strong")[1]
        is_needless = labels[sources] == labels[targets]
        if snapshot.leader is not None:  # Its component needs no path through the others.
            is_needless |= labels[sources if is_inward else targets] == labels[snapshot.leader]
        is_dropped |= is_crosslink & ~is_trusted & is_needless
    return links.select(~is_dropped)


def select_report_links(
    links: Links, snapshot: PlannerInput, plan_links: Links, ready_s: FloatArray, end_s: float
) -> Links:
    """Return the links for reports. While links fail in orbit, they retrace their plans' paths.

    A report on another path needs both to work. The plan's arrival has just proved its own.
    """
    reliable = select_reliable_links(links, snapshot, end_s, is_inward=True)
    if snapshot.leader is None or not (snapshot.failed_links and len(plan_links.source)):
        return reliable
    parents = np.full(len(ready_s), -1)
    parents[plan_links.target] = plan_links.source
    is_reversed = (parents[links.source] == links.target) & (links.end_s >= end_s)
    is_reversed &= links.start_s <= ready_s[links.source]
    is_interrupted = ~np.isin(plan_links.target, links.source[is_reversed])
    tree, can_retrace = Tree(plan_links.source, plan_links.target), np.zeros(len(ready_s), bool)
    gaps = tree.propagate_times(is_interrupted.astype(float), np.zeros(len(is_interrupted)))
    can_retrace[plan_links.target] = gaps == 0  # the maximum over each path
    is_reliable = np.isin(links.contact, reliable.contact)
    return links.select(np.where(can_retrace[links.source], is_reversed, is_reliable))
