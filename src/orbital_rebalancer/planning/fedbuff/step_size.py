"""How many updates the next step of FedBuff waits for."""

import numpy as np

from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.capture import ImagingPlan
from orbital_rebalancer.records.exchange import REACH_S, ExchangeState
from orbital_rebalancer.records.schedule import PlannerInput

FIRST_WINDOW_S = 600.0
"""The search for passes doubles this window, so that it computes few contacts in advance."""


def choose_step_size(
    buffer_size: int,
    world: World,
    imaging: ImagingPlan | None,
    snapshot: PlannerInput,
    state: ExchangeState,
) -> int:
    """Return buffer_size, or the number of satellites that can send an update if that is less.

    These own or will capture a tile, are not silent, and pass a station within REACH_S.
    """
    is_able, time_s = snapshot.held_counts.any(axis=1), snapshot.time_s
    if imaging is not None and snapshot.captures is not None:
        is_able |= snapshot.captures.stop_numbers < imaging.counts[-1]
    is_able &= ~snapshot.silent
    is_able[list(snapshot.unconfirmed)] = False
    is_in_reach, window_s = state.clients["session_s"] >= time_s - REACH_S, 0.0
    expected_count = min(buffer_size, is_able.sum())
    while (is_able & is_in_reach).sum() < expected_count and window_s < REACH_S:
        window_s = min(2 * window_s or FIRST_WINDOW_S, REACH_S)
        indices = world.contacts.get_overlapping(time_s, time_s + window_s)
        rows, satellites = world.contacts.rows[indices], np.arange(count := len(is_able))
        has_uplink = np.isin(satellites, rows["target"][rows["source"] >= count])
        is_in_reach |= has_uplink & np.isin(satellites, rows["source"][rows["target"] >= count])
    return min(buffer_size, int((is_able & is_in_reach).sum())) or buffer_size
