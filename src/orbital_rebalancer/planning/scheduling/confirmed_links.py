"""Which links a plan relies on while many have failed unannounced.

A report names each dead link of its satellite, and so confirms the others. A contact that opens
later, or that joins two silent satellites, is as likely to be dead as any.
"""

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.planning.scheduling.links import Links
from orbital_rebalancer.records.schedule import PlannerInput

MIN_FAILED_SHARE = 0.02
"""Of the links that reports cover. Below it, a detour exposes a round as much as it spares it."""


def select_reliable_links(
    links: Links, snapshot: PlannerInput, end_s: float
) -> tuple[Links, Links]:
    """Return the links for plans and for reports, without unconfirmed ones that none needs.

    links has no failed pair. The result connects the same satellites until end_s.
    """
    if not snapshot.failed_links:
        return links, links
    count = len(snapshot.silent)
    has_reported = ~snapshot.silent
    has_reported[list(snapshot.unconfirmed)] = False
    is_crosslink = links.is_crosslink(count)
    sources, targets = links.source * is_crosslink, links.target * is_crosslink
    is_confirmed: BoolArray = has_reported[sources] | has_reported[targets]
    is_confirmed &= is_crosslink & (links.start_s <= snapshot.time_s)
    if 2 * len(snapshot.failed_links) < MIN_FAILED_SHARE * np.count_nonzero(is_confirmed):
        return links, links
    lasting = links.select(is_confirmed & (links.end_s >= end_s))
    graph = csr_array((lasting.rate_bps, (lasting.source, lasting.target)), shape=(count, count))
    labels = connected_components(graph, connection="strong")[1]
    is_avoidable = is_crosslink & ~is_confirmed
    is_internal = labels[sources] == labels[targets]
    is_near = labels == (-1 if snapshot.leader is None else labels[snapshot.leader])
    return (
        links.select(~(is_avoidable & (is_internal | is_near[targets]))),
        links.select(~(is_avoidable & (is_internal | is_near[sources]))),
    )
