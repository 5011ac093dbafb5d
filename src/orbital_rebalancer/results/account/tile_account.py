"""Follows each satellite's tiles through moves, losses, returns and restorations.

Invariants, for every satellite and for the ground:
    lost = returned + restored + missing
    final = initial - sent + received - lost + restored + regained
"""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.ranges import count_tiles, subtract_ranges
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.records.arrays import OWNED_RANGE
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.results.log_reader import LoggedEpoch


class TileFlows(NamedTuple):
    """One element per satellite."""

    sent_tile_count: IntArray
    received_tile_count: IntArray
    """From other satellites."""
    lost_tile_count: IntArray
    """A satellite repeats a loss in every report, but it counts once."""
    returned_tile_count: IntArray
    """The lost tiles that came back from an intact copy on any satellite."""
    restored_tile_count: IntArray
    """The lost tiles that the ground uplinked."""
    regained_tile_count: IntArray
    """The returned tiles, counted for the satellite that had the copy."""


class GroundTiles(NamedTuple):
    """The ground's totals. It starts without tiles and sends none. See TileFlows."""

    received_tile_count: int = 0
    lost_tile_count: int = 0
    returned_tile_count: int = 0
    regained_tile_count: int = 0
    missing_tile_count: int = 0
    final_tile_count: int = 0


def compute_tile_flows(epoch: LoggedEpoch) -> TileFlows:
    """Return what the commit of epoch changes.

    A tile that its source loses on the way is handed off all the same. It counts as returned to
    the source and then sent.
    """
    commit, before = epoch.commit, epoch.previous.ownership
    count = before.satellite_count
    transfers = epoch.previous.ledger.add_plan(epoch.plans[0]).find_transfers(
        commit.get_handoff_ids()
    )
    sizes, is_move = commit.handoffs["stop"] - commit.handoffs["first"], transfers["source"] < count
    returns = np.array(list(commit.returns), OWNED_RANGE)
    after_losses = before.assign_ranges(commit.lost, commit.lost["satellite"], True)
    after_handoffs = epoch.committed.ownership
    if len(returns):
        after_handoffs = after_losses.assign_ranges(commit.handoffs, transfers["target"], False)
    missing_counts = [
        ownership.counts[1].sum(axis=1)
        for ownership in (before, after_losses, after_handoffs, epoch.committed.ownership)
    ]
    restored_counts = _sum_by_satellite(transfers["target"][~is_move], sizes[~is_move], count)
    in_transit_counts = missing_counts[1] - missing_counts[2] - restored_counts
    return TileFlows(
        _sum_by_satellite(transfers["source"][is_move], sizes[is_move], count),
        _sum_by_satellite(transfers["target"][is_move], sizes[is_move], count),
        missing_counts[1] - missing_counts[0],
        in_transit_counts + missing_counts[2] - missing_counts[3],
        restored_counts,
        in_transit_counts
        + _sum_by_satellite(returns["satellite"], returns["stop"] - returns["first"], count),
    )


class TileAccount:
    """Takes all committed epochs in order, also those after the target."""

    def __init__(self, satellite_count: int) -> None:
        self._flows = np.zeros((len(TileFlows._fields), satellite_count), np.int64)
        self._logged_ground_loss_count = 0

    def add_flows(self, flows: TileFlows) -> None:
        self._flows += flows

    def add_ground_losses(self, commit: Commit) -> None:
        """Unlike a satellite, the ground logs each loss once."""
        rows = commit.lost[commit.lost["satellite"] == self._flows.shape[1]]
        self._logged_ground_loss_count += int((rows["stop"] - rows["first"]).sum())

    def compute_ground_totals(self, logged: Ownership, verified: Ownership) -> GroundTiles:
        """The arguments are those of compute_totals."""
        logged_missing, verified_missing = (
            list_intervals(item, item.is_missing & (item.owners == item.satellite_count))
            for item in (logged, verified)
        )
        lost_count = self._logged_ground_loss_count
        lost_count += count_tiles(subtract_ranges(verified_missing, logged_missing))
        flows, final_count = TileFlows(*self._flows), int(verified.ground_counts.sum())
        received_count = int((flows.sent_tile_count - flows.received_tile_count).sum())
        return GroundTiles(
            received_tile_count=received_count,
            lost_tile_count=lost_count,
            returned_tile_count=lost_count - verified.missing_ground_count,
            regained_tile_count=final_count - received_count + lost_count,
            missing_tile_count=verified.missing_ground_count,
            final_tile_count=final_count,
        )

    def compute_totals(self, logged: Ownership, verified: Ownership) -> TileFlows:
        """Return the flows of the whole run.

        logged is the ownership after the last commit. verified also marks the tiles as missing
        whose loss no satellite has reported.
        """
        flows = TileFlows(*self._flows)
        unreported_counts = (verified.counts[1] - logged.counts[1]).sum(axis=1)
        return flows._replace(lost_tile_count=flows.lost_tile_count + unreported_counts)


def _sum_by_satellite(satellites: IntArray, counts: IntArray, satellite_count: int) -> IntArray:
    """The ground's stations have no element."""
    return np.bincount(satellites, counts, satellite_count)[:satellite_count].astype(np.int64)
