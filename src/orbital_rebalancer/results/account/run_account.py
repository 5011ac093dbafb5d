"""Accumulates a run's committed chain into its epochs, rounds, versions and totals."""

from functools import cached_property
from itertools import pairwise
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.scheduled_transfers import RouteLengths
from orbital_rebalancer.records.transfers import ROW_BITS
from orbital_rebalancer.results.account.energy_account import (
    EnergyAccount,
    EnergyBalance,
    EnergyParts,
)
from orbital_rebalancer.results.account.tile_account import TileAccount, compute_tile_flows
from orbital_rebalancer.results.account.time_account import (
    Period,
    TimeParts,
    build_delivery_period,
    build_epoch_period,
    has_failed_round,
    sum_time_parts,
)
from orbital_rebalancer.results.epoch_costs import count_eligible_satellites, find_missed_updates
from orbital_rebalancer.results.forks import UncommittedEpoch, list_uncommitted_epochs
from orbital_rebalancer.results.log_reader import (
    LoggedEpoch,
    LoggedRecord,
    LoggedVersion,
    LogReader,
)
from orbital_rebalancer.results.log_tables import EpochRow, RoundRow, TransferRow, update_transfers

_EPOCH_TOTAL_NAMES = (
    "round_count",
    "epoch_count",
    "trained_sample_count",
    "paused_satellite_s",
    "refused_action_count",
    "failed_round_count",
    "amendment_count",
    "silenced_count",
    "missed_update_count",
)
ACCOUNT_KEYS = (
    "mission_time_s",
    *TimeParts._fields,
    *_EPOCH_TOTAL_NAMES,
    "last_epoch",
    "abandoned_round_count",
    "surplus_round_count",
    "leader_change_count",
    "moved_tile_count",
    "moved_after_first_round_tile_count",
    "moved_bits",
    "ground_tile_count",
    "lost_tile_count",
    "returned_tile_count",
    "restored_tile_count",
    "restoration_s",
    "restoration_energy_wh",
    "energy_wh",
    *EnergyParts._fields,
    "transfer_energy_wh",
    "energy_after_target_wh",
)
"""The keys of RunAccount.summarize. All are 0 before the first commit."""


class RunAccount:
    """Takes the records of reader in order. The properties need all of them."""

    def __init__(self, reader: LogReader, world: WorldRecord, contacts: RecordArray) -> None:
        self._reader, self._world, self._contacts = reader, world, contacts
        self.mission_time_s = 0.0
        self.epochs: list[EpochRow] = []
        """Those after the result too."""
        self.rounds: list[RoundRow] = []
        self.versions: list[RoundRow] = []
        self.totals: dict[str, float] = dict.fromkeys(_EPOCH_TOTAL_NAMES, 0)
        """Of the epochs in the results."""
        self.version_totals = dict(self.totals)
        """The totals at the newest version."""
        self.energy = EnergyAccount(world)
        self.tiles = TileAccount(len(reader.genesis.initial_counts))
        self.epoch_periods: list[Period] = []
        self._transfers: dict[int, TransferRow] = {}
        self._route_lengths, self._tile_hop_count = RouteLengths(), 0.0
        self._moved_after_first_round_tile_count, self._restoration_s = 0, 0.0
        self._last_silent = np.zeros(len(reader.genesis.initial_counts), bool)
        """Of the last commit, so that the next one counts a leader whose lease was revoked."""

    @property
    def transfers(self) -> list[TransferRow]:
        return list(self._transfers.values())

    @property
    def periods(self) -> list[Period]:
        """One for each epoch in the results, and a last one for the wait for its delivery."""
        delivery = build_delivery_period(self._get_last_commit_time(), self.mission_time_s)
        return [*self.epoch_periods, delivery]

    @property
    def uncommitted_epochs(self) -> list[UncommittedEpoch]:
        return self.energy_balance.uncommitted_epochs

    @cached_property
    def energy_balance(self) -> EnergyBalance:
        reader = self._reader
        plans = [record for record in reader.provisional.values() if isinstance(record, Plan)]
        return self.energy.compute_balance(
            self.mission_time_s,
            list_uncommitted_epochs(reader, self._world),
            {plan.epoch: plan.schedule for plan in reversed(plans)},  # the first of each epoch
            sorted(load[1:] for load in reader.facts.list_bundle_loads().tolist()),
        )

    def add_record(self, record: LoggedRecord) -> None:
        if isinstance(record, LoggedEpoch):
            self._add_epoch(record)
        elif record.is_in_results:
            self._add_version(record)

    def _get_last_commit_time(self) -> float:
        return self.epoch_periods[-1].end_s if self.epoch_periods else 0.0

    def _add_epoch(self, epoch: LoggedEpoch) -> None:
        """Of an epoch after the result, only the tiles and the restoration count."""
        commit, schedule, outcome = epoch.commit, epoch.plans[0].schedule, epoch.commit.get_round()
        flows = compute_tile_flows(epoch)
        row = EpochRow(
            epoch=commit.epoch,
            leader=self._reader.get_leader_name(schedule.leader),
            start_s=epoch.previous.time_s,
            mission_time_s=commit.time_s,
            ground_time_s=epoch.ground_time_s,
            energy_wh=commit.energy_wh,
            round=epoch.committed.round_count if outcome else None,
            contributor_count=len(outcome.contributions) if outcome else 0,
            sample_count=int(outcome.contributions["sample_count"].sum()) if outcome else 0,
            training_loss=outcome.loss if outcome else None,
            moved_tile_count=int(flows.sent_tile_count.sum()),
            has_failed=has_failed_round(epoch),
            is_after_result=not epoch.is_in_results,
        )
        self.epochs.append(row)
        self.tiles.add_flows(flows)
        self.tiles.add_ground_losses(commit)
        self.energy.add_epoch(epoch)
        update_transfers(self._transfers, self._reader, epoch)
        self._add_tile_hops(epoch)
        if self.rounds:
            self._moved_after_first_round_tile_count += row.moved_tile_count
        if schedule.is_restoration:
            self._restoration_s += commit.time_s - epoch.previous.time_s
        if epoch.is_in_results:
            self._add_result_epoch(epoch, row)

    def _add_tile_hops(self, epoch: LoggedEpoch) -> None:
        self._route_lengths.add_schedule(epoch.plans[0].schedule, epoch.commit.epoch)
        for plan, counts in epoch.deliveries:
            is_move = plan.schedule.transfers["source"] < len(epoch.commit.silent)
            for row in np.flatnonzero(counts * is_move).tolist():
                transfer_id = (plan.epoch << ROW_BITS) + row
                hop_count = self._route_lengths.compute_mean_hop_count(transfer_id)
                self._tile_hop_count += int(counts[row]) * hop_count

    def _add_result_epoch(self, epoch: LoggedEpoch, row: EpochRow) -> None:
        commit, schedule = epoch.commit, epoch.plans[0].schedule
        self.mission_time_s = epoch.ground_time_s
        start_s = self._get_last_commit_time()
        self.epoch_periods.append(build_epoch_period(epoch, start_s, self._contacts))
        missed_count = int(find_missed_updates(epoch, self._reader.genesis.initial_counts).sum())
        increments = {
            "round_count": int(row.round is not None),
            "epoch_count": 1,
            "trained_sample_count": row.sample_count,
            "paused_satellite_s": schedule.paused_satellite_s,
            "refused_action_count": len(commit.refusals),
            "failed_round_count": int(row.has_failed),
            "amendment_count": len(epoch.plans) - 1,
            "silenced_count": int((commit.silent & ~self._last_silent).sum()),
            "missed_update_count": missed_count,
        }
        for name, increment in increments.items():
            self.totals[name] += increment
        self._last_silent = commit.silent
        if row.round is None:
            return
        self.rounds.append(
            RoundRow(
                round=row.round,
                epoch=row.epoch,
                mission_time_s=commit.time_s,
                duration_s=commit.time_s - _get_end_time(self.rounds),
                validation_accuracy=None,
                min_class_recall=None,
                contributor_count=row.contributor_count,
                eligible_count=count_eligible_satellites(schedule),
                sample_count=row.sample_count,
                amendment_count=len(epoch.plans) - 1,
                moved_tile_count=epoch.committed.moved_tile_count,
                energy_wh=self.energy.sum_committed_energy(commit.time_s),
                epoch_wall_s=commit.wall_s,
                algorithm=schedule.get_recipe().algorithm,
                training_loss=row.training_loss,
                model_version=None,
                missed_update_count=missed_count,
                leader=row.leader,
                stage=schedule.get_recipe().stage.name.lower(),
            )
        )

    def _add_version(self, version: LoggedVersion) -> None:
        model, self.mission_time_s = version.model, version.time_s
        assert self.rounds, f"model version {model.version} follows no round"
        self.rounds[-1] = self.rounds[-1]._replace(
            validation_accuracy=model.accuracy,
            min_class_recall=float(model.recalls.min()),
            model_version=model.version,
        )
        rounds = self.rounds[self.versions[-1].round if self.versions else 0 :]
        self.versions.append(
            self.rounds[-1]._replace(
                mission_time_s=version.time_s,
                duration_s=version.time_s - _get_end_time(self.versions),
                sample_count=sum(row.sample_count for row in rounds),
                missed_update_count=sum(row.missed_update_count for row in rounds),
                moved_tile_count=version.committed.moved_tile_count,
                energy_wh=self.energy.sum_committed_energy(version.time_s),
            )
        )
        self.version_totals = dict(self.totals)

    def build_summary(self, logged: Ownership, verified: Ownership) -> dict[str, Any]:
        """Return the values of ACCOUNT_KEYS. The arguments are those of compute_totals."""
        reader, energy = self._reader, self.energy_balance
        tiles = self.tiles.compute_totals(logged, verified)
        ground = self.tiles.compute_ground_totals(logged, verified)
        is_abandoned = [row.is_abandoned for row in self.uncommitted_epochs if row.has_round]
        return {
            "mission_time_s": self.mission_time_s,
            **sum_time_parts(self.periods)._asdict(),
            **self.totals,
            "last_epoch": max(
                (row.epoch for row in self.epochs if not row.is_after_result), default=0
            ),
            "abandoned_round_count": is_abandoned.count(True),
            "surplus_round_count": is_abandoned.count(False),
            "leader_change_count": sum(
                first.leader != second.leader for first, second in pairwise(reader.successions)
            ),
            "moved_tile_count": int(tiles.sent_tile_count.sum()),
            "moved_after_first_round_tile_count": self._moved_after_first_round_tile_count,
            "moved_bits": self._tile_hop_count * 8.0 * reader.scenario.data.tile_bytes,
            "ground_tile_count": int(logged.ground_counts.sum()) + logged.missing_ground_count,
            "lost_tile_count": int(tiles.lost_tile_count.sum()) + ground.lost_tile_count,
            "returned_tile_count": int(tiles.returned_tile_count.sum())
            + ground.returned_tile_count,
            "restored_tile_count": int(tiles.restored_tile_count.sum()),
            "restoration_s": self._restoration_s,
            "restoration_energy_wh": self.energy.restoration_epoch_wh,
            "energy_wh": sum(energy.parts),
            **energy.parts._asdict(),
            "transfer_energy_wh": energy.transfer_energy_wh,
            "energy_after_target_wh": energy.energy_after_target_wh,
        }


def _get_end_time(rows: list[RoundRow]) -> float:
    return rows[-1].mission_time_s if rows else 0.0
