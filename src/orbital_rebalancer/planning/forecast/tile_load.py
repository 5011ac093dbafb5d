"""How many tiles a run holds at once outside the stores. The resource estimates need this."""

from collections.abc import Iterable

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.schedule import Schedule

_FLOW = np.dtype([("relay", "i8"), ("bits", "f8"), ("start_s", "f8"), ("end_s", "f8")])
"""A hop into relay, or with negative bits one that forwards what relay has received."""


class TileLoad(msgspec.Struct, frozen=True):
    max_spooled_count: int = 0
    """The most tiles that relays keep for a later epoch, in memory and in their journals."""
    total_spooled_count: int = 0
    """What the journals get: a relay writes all its tiles again in each epoch that brings more."""
    max_ground_count: int = 0
    """The most tiles that one commit hands off to the ground. They form one file."""


def _list_flows(hops: RecordArray) -> RecordArray:
    transfers = hops["transfer"].astype(np.int64) << 32
    keys = {end: transfers + hops[end] for end in ("source", "target")}
    tables = []
    for end, other_end, sign in ("target", "source", 1), ("source", "target", -1):
        rows = hops[np.isin(keys[end], keys[other_end])]
        tables.append(table := rows[[end, "bits", "start_s", "end_s"]].astype(_FLOW))
        table["bits"] *= sign
    return np.concatenate(tables)


def measure_tile_load(
    schedules: Iterable[Schedule], tile_bytes: float, max_ground_count: int = 0
) -> TileLoad:
    """schedules are the epochs of a roll-out, and tile_bytes is the nominal size of a tile."""
    flows, max_bits, total_bits = np.zeros(0, _FLOW), 0.0, 0.0
    for schedule in schedules:
        if len(hops := schedule.select_tile_hops()):
            flows = np.concatenate((flows, _list_flows(hops)))
        is_arriving = (flows["bits"] > 0) & (flows["start_s"] < schedule.deadline_s)
        writers = flows["relay"][is_arriving]
        flows = flows[flows["end_s"] > schedule.deadline_s]
        durations_s = np.maximum(flows["end_s"] - flows["start_s"], 1e-12)
        # A relay holds what it has yet to forward, less what it has yet to receive.
        bits = -flows["bits"] * ((flows["end_s"] - schedule.deadline_s) / durations_s).clip(0, 1)
        max_bits = max(max_bits, float(bits.sum()))
        total_bits += float(bits[np.isin(flows["relay"], writers)].sum())
    tile_bits = 8 * tile_bytes
    return TileLoad(round(max_bits / tile_bits), round(total_bits / tile_bits), max_ground_count)
