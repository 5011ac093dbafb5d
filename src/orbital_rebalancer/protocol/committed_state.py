"""The committed state: what replaying the log gives."""

from dataclasses import dataclass, field, replace

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.protocol.ownership import Ownership
from orbital_rebalancer.protocol.transfer_ledger import TransferLedger
from orbital_rebalancer.records.log import Commit, Genesis, Plan
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.records.tensor_files import TensorFiles


@dataclass(frozen=True, eq=False)
class CommittedState:
    """The state after the commit of epoch."""

    epoch: int
    time_s: float
    ownership: Ownership
    levels_wh: FloatArray
    silent: BoolArray
    suspects: BoolArray
    failed_links: tuple[tuple[int, int, float], ...]
    files: TensorFiles
    """Of the newest model version."""
    accuracies: tuple[float, ...] = ()
    min_recalls: tuple[float, ...] = ()
    moved_tile_count: int = 0
    spent_wh: float = 0.0
    planner_state: bytes = b""
    ledger: TransferLedger = field(default_factory=TransferLedger)
    has_archive: bool = True

    @staticmethod
    def from_genesis(genesis: Genesis) -> "CommittedState":
        """Return the state at mission time 0."""
        return CommittedState(
            epoch=0,
            time_s=0.0,
            ownership=Ownership.from_counts(genesis.initial_counts),
            levels_wh=genesis.levels_wh,
            silent=np.zeros(len(genesis.levels_wh), bool),
            suspects=np.zeros(len(genesis.levels_wh), bool),
            failed_links=(),
            files=genesis.files,
            has_archive=genesis.has_archive,
        )

    @property
    def model_version(self) -> int:
        return len(self.accuracies)

    @property
    def restorable_counts(self) -> IntArray:
        """Per satellite and class, the missing tiles that the ground can uplink."""
        return np.asarray(self.ownership.counts[1] * self.has_archive)

    def apply_commit(self, plan: Plan, commit: Commit) -> "CommittedState":
        """Return the state after commit, which ends the epoch that plan began."""
        ledger = self.ledger.add_plan(plan)
        transfers = ledger.find_transfers(commit.get_handoff_ids())
        ownership = self.ownership.assign_ranges(commit.lost, commit.lost["satellite"], True)
        sizes = commit.handoffs["stop"] - commit.handoffs["first"]
        moved_tile_count = int(sizes[transfers["source"] < ownership.satellite_count].sum())
        committed = replace(
            self,
            epoch=commit.epoch,
            time_s=commit.time_s,
            ownership=ownership.assign_ranges(commit.handoffs, transfers["target"], False),
            ledger=ledger.apply_commit(commit),
            levels_wh=commit.levels_wh,
            silent=commit.silent,
            suspects=commit.get_suspects(),
            failed_links=commit.failed_links,
            moved_tile_count=self.moved_tile_count + moved_tile_count,
            spent_wh=self.spent_wh + commit.energy_wh,
            planner_state=plan.schedule.planner_state,
        )
        if commit.model is None:
            return committed
        return replace(
            committed,
            files=commit.model.files,
            accuracies=(*self.accuracies, commit.model.accuracy),
            min_recalls=(*self.min_recalls, float(commit.model.recalls.min())),
        )

    def build_snapshot(self) -> PlannerInput:
        """Return the planner's view of this state."""
        return PlannerInput(
            epoch=self.epoch + 1,
            time_s=self.time_s,
            round_count=self.model_version,
            held_counts=self.ownership.counts[0],
            missing_counts=self.restorable_counts,
            range_counts=self.ownership.ranges_by_owner[1],
            levels_wh=self.levels_wh,
            silent=self.suspects,
            unconfirmed=tuple(np.flatnonzero(self.silent & ~self.suspects).tolist()),
            failed_links=tuple(link[:2] for link in self.failed_links),
            accuracies=self.accuracies[:-1],
            planner_state=self.planner_state,
            open_transfers=self.ledger.transfers,
            spent_wh=self.spent_wh,
        )
