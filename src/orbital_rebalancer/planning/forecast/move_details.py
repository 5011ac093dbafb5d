"""The route, time, cost and predicted gain of each transfer in a schedule."""

from collections.abc import Iterable
from itertools import groupby
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.schedule import Schedule


class MoveDetail(NamedTuple):
    """gain_s and cost_s are the transfer's shares of its MoveReason, and None without one."""

    route: tuple[int, ...]
    """Node indices from the source to the target."""
    start_s: float
    end_s: float
    energy_wh: float
    gain_s: float | None
    cost_s: float | None


def describe_transfers(world: World, schedules: Iterable[Schedule]) -> tuple[MoveDetail, ...]:
    """Return one detail per transfer that schedules open. They must hold no restoration."""
    details: dict[int, MoveDetail] = {}
    for schedule in schedules:
        hops, reason = schedule.select_tile_hops(), schedule.move_reason
        counts = schedule.transfers["tile_count"]
        ids = range(
            -len(details) - 1, -len(details) - 1 - len(counts), -1
        )  # A stride has no spans.
        ids = ids if schedule.spans is None else schedule.spans["transfer_id"].tolist()
        receive_w = np.append(world.energy.receive_w, 0.0).take(hops["target"], mode="clip")
        powers_w = world.energy.transmit_w[hops["source"]] + receive_w
        energies_j = np.bincount(hops["transfer"], powers_w * (hops["end_s"] - hops["start_s"]))
        rows = hops[["transfer", "source", "target", "start_s", "end_s"]].tolist()
        for index, route_rows in groupby(rows, lambda row: row[0]):
            _, sources, targets, starts_s, ends_s = zip(*route_rows, strict=True)
            route, energy_wh = (sources[0], *targets), float(energies_j[index]) / HOUR_S
            gain_s = reason.gain_s * int(counts[index]) / reason.tile_count if reason else None
            cost_s = reason.cost_s * energy_wh / max(reason.energy_wh, 1e-30) if reason else None
            detail = MoveDetail(route, starts_s[0], ends_s[-1], energy_wh, gain_s, cost_s)
            if first := details.get(ids[index]):  # a later span of an open transfer
                energy_wh += first.energy_wh
                cost_s = first.cost_s and first.cost_s * energy_wh / first.energy_wh
                detail = first._replace(end_s=detail.end_s, energy_wh=energy_wh, cost_s=cost_s)
            details[ids[index]] = detail
    return tuple(details.values())
