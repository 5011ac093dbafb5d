"""The liveness condition of a job that satellites lead."""

from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.base.ranges import intersect_ranges, merge_ranges, subtract_ranges
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.simulation.nodes import SimulatedSatellite


class OrbitRecoveryMonitor:
    """Watches the committed chain after first_epoch, the last epoch that a fault can strike."""

    def __init__(self, satellites: Sequence[SimulatedSatellite], first_epoch: int) -> None:
        self._satellites, self._first_epoch = satellites, first_epoch
        self._committed: CommittedState | None = None
        self._has_version = False
        self.pending = ["no new version"]
        """What still keeps the cluster from having recovered."""

    def has_recovered(self, committed: CommittedState) -> bool:
        """Whether there is a new version, and no silent satellite, surplus copy or found tile."""
        previous = self._committed = self._committed or committed
        if self.pending and committed.epoch > previous.epoch:
            self._committed = committed
            if committed.epoch > self._first_epoch:
                self._has_version |= committed.model_version > previous.model_version
            if self._has_version:
                self.pending = self._list_pending(committed)
        return not self.pending

    def _list_pending(self, committed: CommittedState) -> list[str]:
        ownership = committed.ownership
        missing = list_intervals(ownership, ownership.is_missing)
        pending = [f"satellite {node} is silent" for node in np.flatnonzero(committed.silent)]
        for node in self._satellites:
            owned = list_intervals(ownership, ownership.owners == node.endpoint)
            if node.camera and committed.captures:
                unreported = node.camera.list_tiles(committed.captures.stop_numbers[node.endpoint])
                owned = merge_ranges(owned + unreported)
            if surplus := subtract_ranges(node.held_ranges, owned):
                pending.append(f"satellite {node.endpoint} has surplus copies {surplus}")
            if found := intersect_ranges(node.held_ranges, missing):
                pending.append(f"satellite {node.endpoint} holds the missing tiles {found}")
        return pending
