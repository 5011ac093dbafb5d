"""The route, time, cost and predicted gain of each transfer in a schedule."""

from collections.abc import Iterable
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


def describe_moves(world: World, schedule: Schedule) -> list[MoveDetail]:
    """Return one detail per row of schedule.transfers, which must hold no restoration."""
    hops = schedule.select_tile_hops()
    hops = hops[np.argsort(hops["transfer"], kind="stable")]
    powers_w = world.energy.transmit_w[hops["source"]] + world.energy.receive_w[hops["target"]]
    energies_wh = (powers_w * (hops["end_s"] - hops["start_s"]) / HOUR_S).tolist()
    targets, starts_s, ends_s = (hops[name].tolist() for name in ("target", "start_s", "end_s"))
    bounds = np.searchsorted(hops["transfer"], np.arange(len(schedule.transfers) + 1)).tolist()
    reason, details = schedule.move_reason, []
    for index, (source, tile_count) in enumerate(
        schedule.transfers[["source", "tile_count"]].tolist()
    ):
        first, stop = bounds[index : index + 2]
        energy_wh = sum(energies_wh[first:stop])
        details.append(
            MoveDetail(
                (source, *targets[first:stop]),
                starts_s[first],
                ends_s[stop - 1],
                energy_wh,
                reason.gain_s * tile_count / reason.tile_count if reason else None,
                reason.cost_s * energy_wh / max(reason.energy_wh, 1e-30) if reason else None,
            )
        )
    return details


def describe_transfers(world: World, schedules: Iterable[Schedule]) -> tuple[MoveDetail, ...]:
    """Return one detail per transfer that schedules open, with its later spans added to it."""
    details: dict[int, MoveDetail] = {}
    for schedule in schedules:
        assert schedule.spans is not None, "only format version 1 has no spans"
        ids = schedule.spans["transfer_id"].tolist()
        for transfer_id, span in zip(ids, describe_moves(world, schedule), strict=True):
            if (first := details.setdefault(transfer_id, span)) is not span:
                energy_wh = first.energy_wh + span.energy_wh
                cost_s = first.cost_s and first.cost_s * energy_wh / first.energy_wh
                details[transfer_id] = first._replace(
                    end_s=span.end_s, energy_wh=energy_wh, cost_s=cost_s
                )
    return tuple(details.values())
