"""What a leader in a split mesh concludes from its suspects: that unseen satellites fail too.

The contact plan then overrates every long chain of satellites. journal/bundle-delivery.md has the
measurements.
"""

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.records.schedule import PlannerInput

MAX_COUNTED_SUSPECT_COUNT = 4
DELAY_RATIO_PER_SUSPECT = 0.5
"""Each suspect adds this multiple to the time of a job whose classes must come from its cohort."""


def expects_broken_chains(world: World, snapshot: PlannerInput) -> bool:
    """Whether a leader has suspects, and a typical component has at most half of the fleet."""
    if snapshot.leader is None or not snapshot.silent.any():
        return False
    healthy = replace(snapshot, silent=np.zeros_like(snapshot.silent), failed_links=())
    timeline = build_timeline(world, healthy, 0.0, 1)
    sizes = timeline.sum_components(np.ones(timeline.labels.shape))
    return bool(sizes.mean() <= world.satellite_count / 2)


def estimate_cohort_delay_ratio(world: World, snapshot: PlannerInput) -> float:
    """Return by how much more outages slow a leader without carried tiles than one with them."""
    suspect_count = min(int(snapshot.silent.sum()), MAX_COUNTED_SUSPECT_COUNT)
    return 1 + DELAY_RATIO_PER_SUSPECT * suspect_count * expects_broken_chains(world, snapshot)
