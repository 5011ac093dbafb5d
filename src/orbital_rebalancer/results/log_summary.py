"""The tables and the summary of a run, as far as they need none of its input files."""

from collections import Counter
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.protocol.leading.stopping import replace_missing_count
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.ground import GROUND_NAME
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import has_started_log, read_contacts, read_world
from orbital_rebalancer.results.account.run_account import ACCOUNT_KEYS, RunAccount
from orbital_rebalancer.results.batteries import LevelReplay
from orbital_rebalancer.results.best_versions import BestVersion
from orbital_rebalancer.results.etcd_snapshot import open_current_log
from orbital_rebalancer.results.log_reader import LoggedEpoch, LoggedRecord, LogReader
from orbital_rebalancer.results.log_tables import RoundRow, TransferRow
from orbital_rebalancer.results.missing_tiles import MissingTiles, count_missing_tiles
from orbital_rebalancer.scenario.paths import encode_path, map_paths
from orbital_rebalancer.scenario.stored import read_stored_scenario

BEST_MODEL_STATUSES = ("plateau", "diverged")
FINAL_NAMES = (
    "has_unknown_initial_split", "model_sha256", "engine", "provisioning_wall_s", "wall_time_s",
)  # fmt: skip
"""The keys that only a finished run has values for."""
_UNSTARTED_ZERO_NAMES = """model_version max_planning_wall_s max_plan_age_s fault_count
    unscheduled_fault_count term_count recoverable_tile_count unverified_tile_count
    corrupted_update_count repaired_update_count"""
_UNSTARTED_UNKNOWN_NAMES = """outcome predicted_mission_time_s predicted_interval_s
    ground_training_s prediction_reason validation_accuracy test_accuracy min_class_recall
    test_recalls satellite_count tile_count min_reserve_margin_wh logged_reserve_margin_wh"""


def _read_received_contacts(directory: RunDirectory) -> RecordArray:
    """A replaced host 0 has no contacts until its launcher has run."""
    has_contacts = directory.contacts.exists() or directory.contacts_v1.exists()
    return read_contacts(directory) if has_contacts else np.empty(0, CONTACT)


class LogSummary:
    """Accumulates the epochs of reader."""

    def __init__(self, reader: LogReader) -> None:
        self._reader, self._world = reader, read_world(reader.directory)
        self.account = RunAccount(reader, self._world, _read_received_contacts(reader.directory))
        self.committed = CommittedState.from_genesis(reader.genesis)
        """The state at the target, or else at the last commit within the horizon."""
        self.best = self.final = self.committed
        self.best_versions = [(BestVersion(0, 0.0, None), self.best.files)]
        """Each version that has been the best, with its files."""
        self.min_levels_wh = reader.genesis.levels_wh
        self.max_planning_wall_s = self.max_plan_age_s = 0.0

    @property
    def mission_time_s(self) -> float:
        return self.account.mission_time_s

    @property
    def rounds(self) -> list[RoundRow]:
        """The rows of rounds.csv: one per model version."""
        return self.account.versions

    @property
    def transfers(self) -> list[TransferRow]:
        return self.account.transfers

    def add_record(self, record: LoggedRecord) -> None:
        if isinstance(record, LoggedEpoch):
            self._add_epoch(record)
        elif record.is_in_results:
            self.committed = record.committed
            if not self.rounds or record.model.accuracy > self.best.accuracies[-1]:
                self.best = best = self.committed
                version = BestVersion(best.model_version, best.version_s, record.model.accuracy)
                self.best_versions.append((version, best.files))
        self.account.add_record(record)

    def _add_epoch(self, epoch: LoggedEpoch) -> None:
        plans, commit, self.final = epoch.plans, epoch.commit, epoch.committed
        if epoch.is_in_results:
            self.committed = epoch.committed
            self.min_levels_wh = np.minimum(self.min_levels_wh, commit.min_levels_wh)
            self.max_planning_wall_s = max(self.max_planning_wall_s, plans[0].planning_wall_s)
            self.max_plan_age_s = max(self.max_plan_age_s, plans[0].schedule.plan_age_s)

    def select_model_state(self) -> CommittedState:
        """Return the state whose model is the run's result."""
        finish = self._reader.finish
        is_best = finish and (
            finish.status in BEST_MODEL_STATUSES
            or self._reader.scenario.training.has_fixed_duration
        )
        return self.best if is_best else self.committed

    def _explain_finish(self, finish: Finish, missing: MissingTiles) -> str:
        """Return finish.reason, with the cause if the run's second half committed no round."""
        missing_count = missing.ownership.counts[1].sum() + missing.ownership.missing_ground_count
        reason = replace_missing_count(finish.reason, int(missing_count))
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
            or scenario.faults.has_faults
            or scenario.planner.policy == "full-first"
        )
        if idle_s <= last_round_s or has_other_cause:
            return reason
        totals, version_totals = self.account.totals, self.account.version_totals
        paused_s = totals["paused_satellite_s"] - version_totals["paused_satellite_s"]
        cause = "no satellite could exchange the model with the ground within "
        cause += "training.max_contact_wait_s"
        if self._reader.orbit_head_hash:
            cause = "no leading satellite could train and deliver a checkpoint"
        if paused_s:
            cause += f" and afford it ({paused_s:,.0f} satellite-seconds paused for lack of energy)"
        return f"{reason}. No round committed in the last {idle_s:,.0f} s: {cause}"

    def find_missing_tiles(self) -> MissingTiles:
        """Return the tiles that are missing after the last commit or in the final stores."""
        if self._reader.finish is None:
            return MissingTiles(self.final.ownership, 0, 0)
        return count_missing_tiles(self.final, self._reader.facts)

    def _summarize_missing_tiles(self, missing: MissingTiles) -> dict[str, Any]:
        names, counts = self._reader.genesis.node_names, missing.ownership.counts[1].sum(axis=1)
        owner_counts = Counter({names[index]: int(counts[index]) for index in counts.nonzero()[0]})
        owner_counts[GROUND_NAME] += missing.ownership.missing_ground_count
        return {
            "missing_tile_counts": dict(+owner_counts),
            "recoverable_tile_count": missing.recoverable_count,
            "unverified_tile_count": missing.unverified_count,
        }

    def compute_lowest_levels(self) -> FloatArray:
        """Return each satellite's lowest level up to mission_time_s, in watt-hours.

        They follow from the charged loads, unless the levels in the commits are exact.
        """
        if self._reader.has_exact_levels:
            return self.min_levels_wh
        replay = LevelReplay(self._reader.directory, self._world)
        return replay.integrate_until(self.mission_time_s)[1]

    def _summarize_margins(self) -> dict[str, float]:
        world, levels_wh = self._world, self.compute_lowest_levels()
        return {
            "min_reserve_margin_wh": float((levels_wh - world.reserve_wh).min()),
            "logged_reserve_margin_wh": float((self.min_levels_wh - world.reserve_wh).min()),
        }

    def _summarize_captures(self) -> dict[str, int]:
        if not (self._world.captures and (known := self.final.captures)):
            return {}
        due_count = np.count_nonzero(self._world.captures.schedule.times_s <= self.final.time_s)
        return {
            "tile_count": int(known.label_counts.sum()),
            "skipped_capture_count": known.skipped_count,
            "missed_capture_count": known.missed_count,
            "unreported_capture_count": int(due_count - known.stop_numbers.sum()),
        }

    def build_summary(self) -> dict[str, Any]:
        """Return the keys of summary.json. Those that need the data set are None."""
        reader, model_state = self._reader, self.select_model_state()
        directory, scenario, finish = reader.directory, reader.scenario, reader.finish
        forecast = read_json(directory.forecast) if directory.forecast.exists() else {}
        names, satellite_count = reader.genesis.node_names, len(reader.genesis.initial_counts)
        is_predicted = forecast.get("reaches_target")
        missing = self.find_missing_tiles()
        reason = self._explain_finish(finish, missing) if finish else "the run has not finished"
        return {
            "format_version": FORMAT_VERSION,
            "objective": scenario.training.objective,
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
            **self._summarize_captures(),
            **self.account.build_summary(self.final.ownership, missing.ownership),
            **self._summarize_margins(),
            "max_planning_wall_s": self.max_planning_wall_s,
            "max_plan_age_s": self.max_plan_age_s,
            "fault_count": len(reader.facts.faults.list_applied_faults()),
            "unscheduled_fault_count": len(reader.facts.faults.unscheduled),
            "corrupted_update_count": len(updates := reader.facts.faults.corrupted_updates),
            "repaired_update_count": sum(is_repaired for *_, is_repaired in updates),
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
            "objective": scenario.training.objective,
            "reached_target": False,
            "reason": "the run has not finished",
            "policy": map_paths(scenario, encode_path).planner.policy,
            "seed": scenario.seed,
            **dict.fromkeys((*_UNSTARTED_ZERO_NAMES.split(), *ACCOUNT_KEYS), 0),
            **dict.fromkeys((*_UNSTARTED_UNKNOWN_NAMES.split(), *FINAL_NAMES)),
            "silent_satellites": [],
            "missing_tile_counts": {},
        }
    return summarize_log(LogReader(directory)).build_summary()
