"""The committed state: what replaying the log gives."""

from dataclasses import dataclass, field, replace
from typing import cast

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.planning.fedbuff.routes import record_link_factors
from orbital_rebalancer.planning.fedbuff.state import advance_exchange
from orbital_rebalancer.protocol.leading.measured_rates import ExpiringRates, update_slow_rates
from orbital_rebalancer.protocol.leading.suspicion import (
    ExpiringLinks,
    update_dead_links,
)
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.protocol.state.retention import (
    build_retained,
    list_former_owners,
    list_kept_ranges,
    release_copies,
    select_unreleased,
    update_releases,
)
from orbital_rebalancer.protocol.state.transfer_ledger import TransferLedger
from orbital_rebalancer.records.arrays import OWNED_RANGE, TRAINING
from orbital_rebalancer.records.captures import CaptureReport, ReportedCaptures
from orbital_rebalancer.records.exchange import ExchangeOutcome, ExchangeState
from orbital_rebalancer.records.log import (
    Commit,
    Delivery,
    Genesis,
    Lease,
    ModelVersion,
    Plan,
    Succession,
)
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.records.tensor_files import TensorFiles

LOSS_ROUND_COUNT = 4
"""The planner expects the second largest loss of this many rounds, so one fault changes nothing."""
BREAK_ROUND_COUNT = 16
"""It expects sums to break if two have within this many rounds."""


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
    """What this chain knows of the debits. Planners aim for training.energy_budget_wh with it."""
    planner_state: bytes = b""
    ledger: TransferLedger = field(default_factory=TransferLedger)
    has_archive: bool = True
    round_count: int = 0
    version_rounds: tuple[int, ...] = ()
    """The round count of each of accuracies."""
    version_s: float = 0.0
    """When the ground committed the newest version."""
    lease: int = 0
    lease_holder: int | None = None
    """The number and holder of the last Lease."""
    successor: int | None = None
    """Of the last plan, until the leader has changed."""
    retained: IntArray = field(default_factory=lambda: build_retained([]))
    has_trained: BoolArray | None = None
    dead_links: ExpiringLinks = ()
    """Those on which a satellite has last sensed no carrier."""
    loss_shares: tuple[float, ...] = ()
    """Of the last rounds in orbit, unless all are 0. See Commit.loss_share."""
    broken_rounds: tuple[int, ...] | UnsetType = UNSET
    """The round_count before each of the last two commits with has_broken_sum."""
    slow_rates: ExpiringRates = ()
    sample_count: int = 0
    """Of all rounds. It ranks the forks."""
    captures: ReportedCaptures | UnsetType = UNSET
    ground_tile_files: tuple[str, ...] = ()
    ground_buffer_file: str = ""
    """See GroundFiles."""
    ground_file_ranges: tuple[Ranges, ...] | UnsetType = UNSET
    """The tile ids in each of ground_tile_files."""
    exchange: ExchangeState | msgspec.UnsetType = msgspec.UNSET
    """Set after the first epoch of FedBuff."""

    @staticmethod
    def from_genesis(genesis: Genesis) -> "CommittedState":
        """Return the state at mission time 0."""
        counts, captures = genesis.initial_counts, cast(ReportedCaptures | UnsetType, UNSET)
        ownership = Ownership.from_counts(counts)
        if genesis.class_offsets:
            ownership = Ownership.from_class_offsets(len(counts), np.array(genesis.class_offsets))
            rows = np.array(list(genesis.initial_ranges or ()), OWNED_RANGE)
            ownership = ownership.assign_ranges(rows, rows["satellite"], False)
            captures = ReportedCaptures(counts.sum(axis=1), counts)
        return CommittedState(
            epoch=0,
            time_s=0.0,
            ownership=ownership,
            captures=captures,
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

    def list_ground_files(self) -> list[str]:
        """Return the tensor files that hold the ground's tiles."""
        return list(filter(None, (self.ground_buffer_file, *self.ground_tile_files)))

    def get_ground_tiles(self) -> dict[str, Ranges]:
        """Return the ids of the ground's tiles, by the name of their file."""
        return dict(zip(self.ground_tile_files, self.ground_file_ranges or (), strict=True))

    def get_exchange(self) -> ExchangeState:
        return self.exchange or ExchangeState.build_empty(len(self.silent))

    def build_prepaid_loads(self, energy: EnergyModel) -> RecordArray:
        """Return the LOAD rows that levels_wh includes, although they may end after time_s."""
        trainings = self.exchange.select_trainings() if self.exchange else np.empty(0, TRAINING)
        return energy.build_loads(self.ledger.transfers.hops, trainings)

    def _advance_exchange(self, plan: Plan, commit: Commit) -> ExchangeState | msgspec.UnsetType:
        if not (self.exchange or plan.schedule.exchange):
            return msgspec.UNSET
        arguments = plan.schedule, commit.exchange or ExchangeOutcome(), commit.reported
        state = advance_exchange(self.get_exchange(), plan.epoch, self.round_count, *arguments)
        return record_link_factors(state, plan.schedule, commit)

    def apply_commit(self, plan: Plan, commit: Commit) -> "CommittedState":
        """Return the state after commit, which ends the epoch that plan began."""
        ledger = self.ledger.add_plan(plan)
        transfers = ledger.find_transfers(commit.get_handoff_ids())
        ownership = self.ownership.assign_ranges(commit.lost, commit.lost["satellite"], True)
        sizes = commit.handoffs["stop"] - commit.handoffs["first"]
        moved_tile_count = int(sizes[transfers["source"] < ownership.satellite_count].sum())
        is_verified = commit.find_complete_reports()
        retained = update_releases(self.retained, ownership, commit)
        report_epoch = 0 if self.has_archive else commit.epoch  # only RELEASED rows carry it
        retained = release_copies(
            retained, ownership, is_verified, plan.get_delivered_epoch(), report_epoch
        )
        if commit.leader is not None or not self.has_archive:
            columns = commit.handoffs["first"], commit.handoffs["stop"], transfers["source"]
            added = np.column_stack((*columns, np.full(len(sizes), commit.epoch)))
            # An old disk or another fork may have given an owner its lost tile back.
            returned = list_former_owners(ownership, commit.returns, commit.epoch)
            unlisted = [(*row[1:], row[0], commit.epoch) for row in commit.unlisted_copies]
            retained = np.concatenate((retained, added, returned, build_retained(unlisted)))
        ownership = ownership.assign_ranges(commit.handoffs, transfers["target"], False)
        returns = np.array(list(commit.returns), OWNED_RANGE)
        has_trained = (
            np.zeros_like(self.silent) if self.has_trained is None else self.has_trained.copy()
        )
        sample_count = self.sample_count
        if outcome := commit.get_round():
            trainers = outcome.contributions["satellite"]
            has_trained[trainers[trainers < len(has_trained)]] = True
            sample_count += int(outcome.contributions["sample_count"].sum())
        loss_owners = commit.lost["satellite"]
        has_trained[loss_owners[loss_owners < len(has_trained)]] = False
        committed = replace(
            self,
            exchange=self._advance_exchange(plan, commit),
            has_trained=has_trained,
            sample_count=sample_count,
            round_count=self.round_count + (commit.get_round() is not None),
            successor=plan.schedule.successor,
            retained=retained,
            epoch=commit.epoch,
            time_s=commit.time_s,
            ownership=ownership.assign_ranges(returns, returns["satellite"], False),
            ledger=ledger.apply_commit(commit),
            levels_wh=commit.levels_wh,
            silent=commit.silent,
            suspects=commit.get_suspects(),
            failed_links=commit.failed_links,
            loss_shares=self._add_loss_share(plan, commit),
            broken_rounds=(*(self.broken_rounds or ()), self.round_count)[-2:]
            if commit.has_broken_sum
            else self.broken_rounds,
            dead_links=update_dead_links(
                self.dead_links, commit.reported, commit.missed_hops, commit.time_s
            ),
            slow_rates=update_slow_rates(
                self.slow_rates,
                commit.reported,
                commit.get_measured_rates(),
                (plan.schedule.start_s, commit.time_s),
            ),
            moved_tile_count=self.moved_tile_count + moved_tile_count,
            spent_wh=self.spent_wh + commit.energy_wh + commit.bundle_energy_wh,
            planner_state=plan.schedule.planner_state,
        )
        if files := commit.ground_files:
            committed = replace(committed, ground_buffer_file=files.buffer)
        if files and files.tiles:
            rows = commit.handoffs[transfers["target"] >= ownership.satellite_count]
            ranges = merge_ranges(rows[["first", "stop"]].tolist())
            committed = replace(
                committed,
                ground_tile_files=(*self.ground_tile_files, files.tiles),
                ground_file_ranges=(*(self.ground_file_ranges or ()), ranges),
            )
        if commit.captures:
            committed = committed._add_captures(commit.captures)
        return committed._add_version(commit.model, commit.time_s) if commit.model else committed

    def _add_captures(self, reports: tuple[CaptureReport, ...]) -> "CommittedState":
        assert self.captures, "only a satellite with a camera reports captures"
        tiles = [(report.satellite, *bounds) for report in reports for bounds in report.tiles]
        rows = np.array(tiles, OWNED_RANGE)
        return replace(
            self,
            ownership=self.ownership.assign_ranges(rows, rows["satellite"], False),
            captures=self.captures.add_reports(reports, self.ownership.class_offsets),
        )

    def _add_loss_share(self, plan: Plan, commit: Commit) -> tuple[float, ...]:
        missed_hops = commit.missed_hops[0] if commit.missed_hops else None
        if commit.leader is None or missed_hops is None or len(plan.schedule.training) == 0:
            return self.loss_shares
        shares = *self.loss_shares, commit.loss_share or 0.0
        return shares[-LOSS_ROUND_COUNT:] if any(shares[-LOSS_ROUND_COUNT:]) else ()

    def _add_version(self, model: ModelVersion, time_s: float) -> "CommittedState":
        return replace(
            self,
            files=model.files,
            accuracies=(*self.accuracies, model.accuracy),
            min_recalls=(*self.min_recalls, float(model.recalls.min())),
            version_rounds=(*self.version_rounds, self.round_count),
            version_s=time_s,
        )

    def apply_delivery(self, delivery: Delivery) -> "CommittedState":
        """Return the state with the versions of delivery, whose entries are already applied."""
        state = replace(self, spent_wh=self.spent_wh + delivery.energy_wh)
        for checkpoint in delivery.checkpoints:
            state = state._add_version(checkpoint.model, delivery.time_s)
        return state

    def apply_change_of_leader(self, record: Lease | Succession) -> "CommittedState":
        state = replace(self, time_s=record.time_s, levels_wh=record.levels_wh, successor=None)
        if isinstance(record, Lease):
            state = replace(state, lease=record.number, lease_holder=record.holder)
            state = replace(state, spent_wh=self.spent_wh + record.bundle_energy_wh)
            if isinstance(record.suspect, int):
                is_suspect = np.arange(len(self.silent)) == record.suspect
                silent, suspects = self.silent | is_suspect, self.suspects | is_suspect
                state = replace(state, silent=silent, suspects=suspects)
        elif record.cause == "handover":
            return state
        return replace(state, ledger=TransferLedger())

    def predict_idle_levels(self, energy: EnergyModel, time_s: float) -> FloatArray:
        """Return the levels at time_s if no further plan is executed."""
        prepaid = self.build_prepaid_loads(energy)
        trajectory = energy.debit_loads(self.levels_wh, self.time_s, time_s, prepaid[:0], prepaid)
        return trajectory.end_levels_wh

    def build_snapshot(self) -> PlannerInput:
        """Return the planner's view of this state."""
        ranges, range_counts = list_kept_ranges(
            self.ownership, self.retained, self.has_archive, captures=self.captures or None
        )
        retained_counts, ground_counts = None, self.ownership.ground_counts
        if len(self.retained):
            firsts, stops, satellites, _ = select_unreleased(self.retained).T
            retained_counts = np.bincount(satellites, stops - firsts, len(self.silent)).astype(int)
        return PlannerInput(
            captures=self.captures or None,
            exchange=self.exchange,
            retained_counts=retained_counts,
            unrestorable_counts=None if self.has_archive else self.ownership.counts[1].sum(axis=1),
            has_trained=self.has_trained,
            version_rounds=self.version_rounds[:-1] if self.lease else None,
            epoch=self.epoch + 1,
            time_s=self.time_s,
            round_count=self.round_count,
            held_counts=self.ownership.counts[0],
            ground_counts=ground_counts if ground_counts.any() else None,
            missing_ground_count=self.ownership.missing_ground_count,
            missing_counts=self.restorable_counts,
            range_counts=(ranges.shape[1] * range_counts + 1) // 2,
            levels_wh=self.levels_wh,
            silent=self.suspects,
            unconfirmed=tuple(np.flatnonzero(self.silent & ~self.suspects).tolist()),
            failed_links=tuple(link[:2] for link in self.failed_links + self.dead_links),
            slow_rates=tuple(rate for rate, _ in self.slow_rates),
            loss_share=sorted((0.0, 0.0, *self.loss_shares))[-2],
            last_loss_share=self.loss_shares[-1] if self.loss_shares else 0.0,
            has_broken_sums=sum(
                self.round_count - count <= BREAK_ROUND_COUNT for count in self.broken_rounds or ()
            )
            == 2,
            accuracies=self.accuracies[:-1],
            planner_state=self.planner_state,
            open_transfers=self.ledger.transfers,
            spent_wh=self.spent_wh,
        )
