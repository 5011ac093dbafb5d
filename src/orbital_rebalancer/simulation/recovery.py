"""Once the faults are over, every satellite that the ground reaches recovers in bounded time."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.protocol.state.committed_state import CommittedState

RECOVERY_EPOCH_COUNT = 30
"""Fault-free epochs with a path from the ground in which a satellite must recover."""


def _find_reachable(world: World, start_s: float, end_s: float) -> BoolArray:
    """Return the satellites with a path from a station that is open throughout the interval."""
    indices = world.contacts.get_overlapping(start_s, end_s)
    rows = world.contacts.rows[indices]
    open_s = np.zeros((len(world.node_names),) * 2)
    overlaps_s = np.minimum(rows["end_s"], end_s) - np.maximum(rows["start_s"], start_s)
    np.add.at(open_s, (rows["source"], rows["target"]), overlaps_s)
    is_open = np.isclose(open_s, end_s - start_s)
    is_reached = np.arange(len(is_open)) >= world.satellite_count
    for _ in range(world.satellite_count):
        is_reached |= is_open[is_reached].any(axis=0)
    return is_reached[: world.satellite_count]


class RecoveryMonitor:
    """Watches the commits that follow committed.

    If has_long_transfers, restoring takes many epochs by itself, so each restored tile restarts
    the count.
    """

    def __init__(self, world: World, committed: CommittedState, has_long_transfers: bool) -> None:
        self._has_long_transfers = has_long_transfers
        self._world = world
        self._committed = committed
        self._epoch_counts = np.zeros(world.satellite_count, np.int64)

    def has_recovered(self, committed: CommittedState) -> bool:
        """Whether a round has committed with no satellite silent and no tile missing.

        Raise AssertionError once a satellite is overdue. progress.py bounds the round's time.
        """
        previous = self._committed
        if committed.epoch <= previous.epoch:
            return False
        self._committed = committed
        missing_counts = committed.ownership.counts[1].sum(axis=1)
        is_pending = committed.silent | (missing_counts > 0)
        if not is_pending.any() and committed.model_version > previous.model_version:
            return True
        if self._has_long_transfers and missing_counts.sum() < previous.ownership.counts[1].sum():
            self._epoch_counts[~committed.silent] = 0
        is_reachable = _find_reachable(self._world, previous.time_s, committed.time_s)
        self._epoch_counts += is_pending & is_reachable
        assert self._epoch_counts.max() < RECOVERY_EPOCH_COUNT, (
            f"no recovery by epoch {committed.epoch}: silent satellites "
            f"{np.flatnonzero(committed.silent).tolist()}, missing tiles {missing_counts.tolist()}"
        )
        return False
