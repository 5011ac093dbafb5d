"""The tables and the summary of a run, as far as they need none of its input files."""

from itertools import pairwise
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.checker.run_files import has_started_log, read_contacts, read_world
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.stopping import replace_missing_count
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.log import Finish, Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.time_use import TimeUse, split_epoch_time
from orbital_rebalancer.records.transfers import ROW_BITS, RouteLengths
from orbital_rebalancer.runs.batteries import compute_min_levels
from orbital_rebalancer.runs.epoch_costs import (
    build_prepaid_loads,
    compute_move_energy,
    compute_started_shares,
    count_missed_updates,
    sum_prepaid_energy,
)
from orbital_rebalancer.runs.etcd_snapshot import open_current_log
from orbital_rebalancer.runs.fault_history import (
    count_unscheduled_faults,
    read_injected_faults,
    read_unplanned_loads,
)
from orbital_rebalancer.runs.forks import list_uncommitted_epochs
from orbital_rebalancer.runs.log_reader import LoggedEpoch, LoggedRecord, LoggedVersion, LogReader
from orbital_rebalancer.runs.log_tables import RoundRow, TransferRow, update_transfers
from orbital_rebalancer.runs.missing_tiles import MissingTiles, count_missing_tiles
from orbital_rebalancer.runs.outputs import read_json
from orbital_rebalancer.scenario.paths import encode_path, map_paths
from orbital_rebalancer.scenario.stored import read_stored_scenario

BEST_MODEL_STATUSES = ("plateau", "diverged")
EPOCH_TIME_NAMES = (*TimeUse._fields, "recovery_s")
TOTAL_NAMES = (
    "round_count",
    "epoch_count",
    "trained_sample_count",
    "moved_after_first_round_tile_count",
    "energy_wh",
    "transfer_energy_wh",
    "move_energy_wh",
    "paused_satellite_s",
    "refused_action_count",
    "failed_round_count",
    "amendment_count",
    "silenced_count",
    "missed_update_count",
    *EPOCH_TIME_NAMES,
)
FINAL_NAMES = ("model_sha256", "provisioning_wall_s", "wall_time_s")
"""The keys that only a finished run has values for."""
_UNSTARTED_ZERO_NAMES = """mission_time_s model_version moved_tile_count moved_bits
    restored_tile_count restoration_s restoration_energy_wh energy_after_target_wh
    store_and_forward_s abandoned_round_count surplus_round_count leader_change_count
    max_planning_wall_s max_plan_age_s fault_count unscheduled_fault_count term_count
    recoverable_tile_count"""
_UNSTARTED_UNKNOWN_NAMES = """outcome predicted_mission_time_s predicted_interval_s
    ground_training_s prediction_reason validation_accuracy test_accuracy min_class_recall
    test_recalls satellite_count tile_count min_reserve_margin_wh logged_reserve_margin_wh"""


class LogSummary:
    """Accumulates the epochs of reader."""

    def __init__(self, reader: LogReader) -> None:
        self._reader, self._world = reader, read_world(reader.directory)
        self._contacts = read_contacts(reader.directory)
        self.mission_time_s = 0.0
        self.committed = CommittedState.from_genesis(reader.genesis)
        """The state at the target, or else at the last commit within the horizon."""
        self.best = self.final = self.committed
        self.restoration_s = self.restoration_energy_wh = 0.0
        self.restoration_hop_energy_wh = 0.0
        """Of the restorations in the epochs that restoration_energy_wh does not cover."""
        self.rounds: list[RoundRow] = []
        self._transfers: dict[int, TransferRow] = {}
        self._route_lengths, self._tile_hop_count = RouteLengths(), 0.0
        self.totals: dict[str, float] = dict.fromkeys(TOTAL_NAMES, 0)
        self.min_levels_wh = reader.genesis.levels_wh
        self._reported_by_epoch: dict[int, BoolArray] = {}
        self.max_planning_wall_s = self.max_plan_age_s = 0.0
        self.last_contact = 0
        self._version_totals = dict(self.totals)
        """The totals at the newest version."""
        self._last_round: LoggedEpoch | None = None
        self._last_silent = self.committed.silent
        """Of the last commit, so that the next one counts a leader whose lease was revoked."""
        self._late_charges: list[tuple[Schedule, float, float]] = []
        """(schedule, energy_wh, transfer_energy_wh) of orbit epochs delivered after the result."""
        self._prepaid_loads: FloatArray = np.empty((0, 4))
        """The build_prepaid_loads rows that totals includes, and that may end after the result."""

    @property
    def transfers(self) -> list[TransferRow]:
        return list(self._transfers.values())

    def add_record(self, record: LoggedRecord) -> None:
        if isinstance(record, LoggedEpoch):
            self._add_epoch(record)
        elif record.is_in_results:
            self._add_version(record)

    def _add_epoch(self, epoch: LoggedEpoch) -> None:
        """Add an epoch. Of one after the target, only the restoration and the handoffs count."""
        plans, commit, previous, totals = epoch.plans, epoch.commit, epoch.previous, self.totals
        for plan in plans:
            self.last_contact = int(plan.schedule.hops["contact"].max(initial=self.last_contact))
        self.final, schedule = epoch.committed, plans[0].schedule
        update_transfers(self._transfers, self._reader, epoch)
        self._add_tile_hops(epoch)
        if totals["round_count"]:
            moved_tile_count = self.final.moved_tile_count - previous.moved_tile_count
            totals["moved_after_first_round_tile_count"] += moved_tile_count
        move_energy_wh = compute_move_energy(self._world, epoch)
        if schedule.is_restoration:
            self.restoration_s += commit.time_s - previous.time_s
            self.restoration_energy_wh += commit.energy_wh
        else:
            self.restoration_hop_energy_wh += commit.transfer_energy_wh - move_energy_wh
        if not epoch.is_in_results:
            if commit.leader is not None:
                charge = schedule, commit.energy_wh, commit.transfer_energy_wh
                self._late_charges.append(charge)
            return
        self.committed, self.mission_time_s = epoch.committed, epoch.ground_time_s
        self.min_levels_wh = np.minimum(self.min_levels_wh, commit.min_levels_wh)
        loads = np.vstack((self._prepaid_loads, build_prepaid_loads(self._world, epoch)))
        self._prepaid_loads = loads[loads[:, 1] > self.mission_time_s]
        self._reported_by_epoch[commit.epoch] = commit.reported.copy()
        self.max_planning_wall_s = max(self.max_planning_wall_s, plans[0].planning_wall_s)
        self.max_plan_age_s = max(self.max_plan_age_s, schedule.plan_age_s)
        if (outcome := commit.get_round()) is not None:
            self._last_round = epoch
            totals["trained_sample_count"] += int(outcome.contributions["sample_count"].sum())
        has_failed = outcome is None and len(schedule.training) > 0
        time_use = (
            TimeUse()
            if has_failed
            else split_epoch_time(schedule, schedule.deadline_s, self._contacts)
        )
        increments = {
            **time_use._asdict(),
            "recovery_s": commit.time_s - (schedule.start_s if has_failed else schedule.deadline_s),
            "round_count": int(outcome is not None),
            "epoch_count": 1,
            "missed_update_count": count_missed_updates(epoch, self._reader.genesis.initial_counts),
            "move_energy_wh": move_energy_wh,
            "energy_wh": commit.energy_wh,
            "transfer_energy_wh": commit.transfer_energy_wh,
            "paused_satellite_s": schedule.paused_satellite_s,
            "refused_action_count": len(commit.refusals),
            "amendment_count": len(plans) - 1,
            "failed_round_count": int(has_failed),
            "silenced_count": int((commit.silent & ~self._last_silent).sum()),
        }
        increments["recovery_s"] += epoch.outage_s
        self._last_silent = commit.silent
        for name, increment in increments.items():
            totals[name] += increment

    def _add_tile_hops(self, epoch: LoggedEpoch) -> None:
        self._route_lengths.add_schedule(epoch.plans[0].schedule, epoch.commit.epoch)
        for plan, counts in epoch.deliveries:
            is_move = plan.schedule.transfers["source"] < len(epoch.commit.silent)
            for row in np.flatnonzero(counts * is_move).tolist():
                transfer_id = (plan.epoch << ROW_BITS) + row
                hop_count = self._route_lengths.compute_mean_hop_count(transfer_id)
                self._tile_hop_count += int(counts[row]) * hop_count

    def _add_version(self, version: LoggedVersion) -> None:
        model, epoch, totals = version.model, self._last_round, self.totals
        outcome = epoch.commit.get_round() if epoch else None
        assert epoch and outcome, f"model version {model.version} follows no round"
        self.committed, self.mission_time_s = version.committed, version.time_s
        if not self.rounds or model.accuracy > self.best.accuracies[-1]:
            self.best = self.committed
        added = {name: int(totals[name] - self._version_totals[name]) for name in totals}
        self._version_totals, schedule = dict(totals), epoch.plans[0].schedule
        prepaid_wh, _ = sum_prepaid_energy(self._prepaid_loads, version.time_s)
        self.rounds.append(
            RoundRow(
                round=int(totals["round_count"]),
                epoch=epoch.commit.epoch,
                mission_time_s=version.time_s,
                duration_s=version.time_s - (self.rounds[-1].mission_time_s if self.rounds else 0),
                validation_accuracy=model.accuracy,
                min_class_recall=float(model.recalls.min()),
                contributor_count=len(outcome.contributions),
                eligible_count=int(schedule.eligible.sum()),
                sample_count=added["trained_sample_count"],
                amendment_count=len(epoch.plans) - 1,
                moved_tile_count=self.committed.moved_tile_count,
                energy_wh=totals["energy_wh"] - prepaid_wh,
                epoch_wall_s=epoch.commit.wall_s,
                algorithm=schedule.get_recipe().algorithm,
                training_loss=outcome.loss,
                model_version=model.version,
                missed_update_count=added["missed_update_count"],
                leader=self._reader.get_leader_name(epoch.commit.leader),
            )
        )

    def select_model_state(self) -> CommittedState:
        """Return the state whose model is the run's result."""
        finish = self._reader.finish
        return self.best if finish and finish.status in BEST_MODEL_STATUSES else self.committed

    def _explain_finish(self, finish: Finish, missing: MissingTiles) -> str:
        """Return finish.reason, with the cause if the run's second half committed no round."""
        reason = replace_missing_count(finish.reason, int(missing.ownership.counts[1].sum()))
        if finish.status == "reached":
            return reason
        scenario = self._reader.scenario
        if self.rounds:
            reason += (
                f". The best of {len(self.rounds)} versions was number {self.best.model_version}, "
                f"with a validation accuracy of {self.best.accuracies[-1]:.3f}"
            )
        last_round_s = self.rounds[-1].mission_time_s if self.rounds else 0.0
        end_s = self.mission_time_s
        if finish.status == "horizon" and self._reader.lease_holder is not None:
            end_s = scenario.training.horizon_s  # the ground has waited without a commit
        idle_s = end_s - last_round_s
        has_other_cause = (
            finish.status not in ("horizon", "infeasible")
            or "training.energy_budget_wh" in finish.reason
            or self.committed.silent.any()
            or scenario.faults.schedule
            or scenario.faults.random_per_epoch
            or scenario.planner.policy == "full-first"
        )
        if idle_s <= last_round_s or has_other_cause:
            return reason
        paused_s = self.totals["paused_satellite_s"] - self._version_totals["paused_satellite_s"]
        cause = "no satellite could exchange the model with the ground within "
        cause += "training.max_contact_wait_s"
        if self._reader.orbit_head_hash:
            cause = "no leading satellite could train and deliver a checkpoint"
        if paused_s:
            cause += f" and afford it ({paused_s:,.0f} satellite-seconds paused for lack of energy)"
        return f"{reason}. No round committed in the last {idle_s:,.0f} s: {cause}"

    def find_missing_tiles(self) -> MissingTiles:
        """Return the tiles that are missing after the last commit or in the final stores."""
        reader = self._reader
        return count_missing_tiles(reader.directory, self.final, reader.finish is not None)

    def _summarize_missing_tiles(self, missing: MissingTiles) -> dict[str, Any]:
        names, counts = self._reader.genesis.node_names, missing.ownership.counts[1].sum(axis=1)
        return {
            "missing_tile_counts": {
                names[index]: int(counts[index]) for index in counts.nonzero()[0]
            },
            "recoverable_tile_count": missing.recoverable_count,
        }

    def compute_lowest_levels(self) -> FloatArray:
        """Return each satellite's lowest level up to mission_time_s, in watt-hours.

        They follow from the debits, unless the levels in the log are exact.
        """
        if not self._reader.has_exact_levels:
            return compute_min_levels(
                self._reader.directory,
                self._world,
                self.mission_time_s,
                self._reported_by_epoch,
                self.min_levels_wh,
            )
        return self.min_levels_wh

    def _summarize_margins(self) -> dict[str, float]:
        world, levels_wh = self._world, self.compute_lowest_levels()
        return {
            "min_reserve_margin_wh": float((levels_wh - world.reserve_wh).min()),
            "logged_reserve_margin_wh": float((self.min_levels_wh - world.reserve_wh).min()),
        }

    def _summarize_orbit_work(self) -> dict[str, float]:
        """Return the totals that include work outside the committed epochs, or omit later hops."""
        reader, totals, time_s = self._reader, self.totals, self.mission_time_s
        epochs = list_uncommitted_epochs(reader, self._world)
        loads = read_unplanned_loads(reader.directory) if reader.orbit_head_hash else []
        plans = (record for record in reader.provisional.values() if isinstance(record, Plan))
        schedules = {plan.epoch: plan.schedule for plan in plans}
        charges = self._late_charges + [
            (schedules[row.epoch], row.energy_wh, row.transfer_energy_wh)
            for row in epochs
            if row.epoch in schedules
        ]
        rows = [
            (energy_wh, transfer_wh, *compute_started_shares(self._world, schedule, time_s))
            for schedule, energy_wh, transfer_wh in charges
        ]
        rows += [
            ((end_s - start_s) * power_w / 3600, 0.0, float(start_s < time_s), 0.0)
            for start_s, end_s, power_w in loads
        ]
        energies_wh, transfers_wh, shares, transfer_shares = np.array(rows).reshape(-1, 4).T
        epochs_s = sum(totals[name] for name in EPOCH_TIME_NAMES)
        prepaid_wh, prepaid_move_wh = sum_prepaid_energy(self._prepaid_loads, time_s)
        return {
            "energy_wh": totals["energy_wh"] - prepaid_wh + float((energies_wh * shares).sum()),
            "move_energy_wh": max(totals["move_energy_wh"] - prepaid_move_wh, 0.0),
            "transfer_energy_wh": max(totals["transfer_energy_wh"] - prepaid_wh, 0.0)
            + float((transfers_wh * transfer_shares).sum()),
            "energy_after_target_wh": prepaid_wh + float((energies_wh * (1 - shares)).sum()),
            "store_and_forward_s": max(0.0, round(self.mission_time_s - epochs_s, 6)),
            "abandoned_round_count": sum(row.has_round and row.is_abandoned for row in epochs),
            "surplus_round_count": sum(row.has_round and not row.is_abandoned for row in epochs),
            "leader_change_count": sum(
                a.leader != b.leader for a, b in pairwise(reader.successions)
            ),
        }

    def build_summary(self) -> dict[str, Any]:
        """Return the keys of summary.json. Those that need the data set are None."""
        reader, model_state = self._reader, self.select_model_state()
        directory, scenario, finish = reader.directory, reader.scenario, reader.finish
        forecast = read_json(directory.forecast) if directory.forecast.exists() else {}
        names, satellite_count = reader.genesis.node_names, len(reader.genesis.initial_counts)
        stations = set(names[satellite_count:])
        is_predicted = forecast.get("reaches_target")
        has_faults = scenario.faults.schedule or scenario.faults.random_per_epoch
        missing = self.find_missing_tiles()
        reason = self._explain_finish(finish, missing) if finish else "the run has not finished"
        return {
            "format_version": FORMAT_VERSION,
            "reached_target": reader.target_epoch is not None,
            "outcome": finish.status if finish else None,
            "reason": reason,
            "policy": map_paths(scenario, encode_path).planner.policy,
            "seed": scenario.seed,
            "mission_time_s": self.mission_time_s,
            "predicted_mission_time_s": forecast["mission_time_s"] if is_predicted else None,
            "predicted_interval_s": forecast["interval_s"] if is_predicted else None,
            "ground_training_s": forecast.get("ground_training_s"),
            "prediction_reason": forecast.get("stop_reason"),
            "model_version": model_state.model_version,
            "validation_accuracy": model_state.accuracies[-1] if self.rounds else None,
            **dict.fromkeys(("test_accuracy", "min_class_recall", "test_recalls")),
            "satellite_count": satellite_count,
            "tile_count": int(reader.genesis.initial_counts.sum()),
            "moved_tile_count": self.final.moved_tile_count,
            "moved_bits": self._tile_hop_count * 8.0 * scenario.data.tile_bytes,
            "restored_tile_count": sum(
                row.tile_count for row in self.transfers if row.source in stations
            ),
            "restoration_s": self.restoration_s,
            "restoration_energy_wh": self.restoration_energy_wh,
            **self.totals,
            **self._summarize_orbit_work(),
            **self._summarize_margins(),
            "max_planning_wall_s": self.max_planning_wall_s,
            "max_plan_age_s": self.max_plan_age_s,
            "fault_count": len(read_injected_faults(directory)) if has_faults else 0,
            "unscheduled_fault_count": count_unscheduled_faults(directory),
            "term_count": reader.term_count,
            "silent_satellites": [names[index] for index in np.flatnonzero(self.final.silent)],
            **self._summarize_missing_tiles(missing),
            **dict.fromkeys(FINAL_NAMES),
        }


def summarize_log(reader: LogReader) -> LogSummary:
    summary = LogSummary(reader)
    for record in reader.read_records():
        summary.add_record(record)
    return summary


def read_summary(directory: RunDirectory) -> dict[str, Any]:
    """Return summary.json, or for a run that has not finished the summary of its log so far."""
    with open_current_log(directory) as current_directory:
        if directory.summary.exists():
            return read_json(directory.summary)
        return _summarize_unfinished_run(current_directory)


def _summarize_unfinished_run(directory: RunDirectory) -> dict[str, Any]:
    scenario = read_stored_scenario(directory.scenario)
    if not has_started_log(directory, scenario):
        return {
            "format_version": FORMAT_VERSION,
            "reached_target": False,
            "reason": "the run has not finished",
            "policy": map_paths(scenario, encode_path).planner.policy,
            "seed": scenario.seed,
            **dict.fromkeys((*_UNSTARTED_ZERO_NAMES.split(), *TOTAL_NAMES), 0),
            **dict.fromkeys((*_UNSTARTED_UNKNOWN_NAMES.split(), *FINAL_NAMES)),
            "silent_satellites": [],
            "missing_tile_counts": {},
        }
    return summarize_log(LogReader(directory)).build_summary()
