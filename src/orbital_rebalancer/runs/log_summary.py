"""The tables and the summary of a run, as far as they need none of its input files."""

from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.checker.run_files import read_world
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.transfers import ROW_BITS, get_spans
from orbital_rebalancer.runs.fault_history import count_unscheduled_faults, read_injected_faults
from orbital_rebalancer.runs.log_reader import LoggedEpoch, LogReader
from orbital_rebalancer.runs.missing_tiles import count_missing_tiles
from orbital_rebalancer.runs.outputs import read_json
from orbital_rebalancer.scenario.paths import encode_path, map_paths

BEST_MODEL_STATUSES = ("plateau", "diverged")
TOTAL_NAMES = (
    "moved_after_first_round_tile_count",
    "energy_wh",
    "transfer_energy_wh",
    "paused_satellite_s",
    "refused_action_count",
    "failed_round_count",
    "amendment_count",
    "silenced_count",
)


class RoundRow(NamedTuple):
    """A row of rounds.csv. docs/run-directory.md explains the columns."""

    round: int
    epoch: int
    mission_time_s: float
    duration_s: float
    validation_accuracy: float
    min_class_recall: float
    contributor_count: int
    eligible_count: int
    sample_count: int
    amendment_count: int
    moved_tile_count: int
    energy_wh: float
    epoch_wall_s: float
    algorithm: str
    training_loss: float | None


class TransferRow(NamedTuple):
    """A row of transfers.csv."""

    epoch: int
    source: str
    target: str
    class_name: str
    planned_tile_count: int
    tile_count: int
    hop_count: int
    start_s: float
    end_s: float
    bits: float


def _update_transfers(rows: dict[int, TransferRow], reader: LogReader, epoch: LoggedEpoch) -> None:
    """Add the transfers that epoch opens to rows, which are by id, and update the others."""
    plan, names, class_names = epoch.plans[0], reader.genesis.node_names, reader.genesis.class_names
    hops = plan.schedule.select_tile_hops()
    _, first_hops, hop_counts = np.unique(hops["transfer"], return_index=True, return_counts=True)
    columns = (
        get_spans(plan.schedule, plan.epoch)["transfer_id"],
        plan.schedule.transfers,
        hop_counts,
        hops["start_s"][first_hops],
        hops["end_s"][first_hops + hop_counts - 1],
    )
    for key, (source, target, class_index, planned_count), hop_count, start_s, end_s in zip(
        *(column.tolist() for column in columns), strict=True
    ):
        if planned_count:
            labels = (names[source], names[target], class_names[class_index])
            rows[key] = TransferRow(
                plan.epoch, *labels, planned_count, 0, hop_count, start_s, end_s, 0.0
            )
        else:
            rows[key] = rows[key]._replace(end_s=end_s)
    for opening_plan, counts in epoch.deliveries:
        is_restoration = opening_plan.schedule.transfers["source"] >= len(plan.targets)
        for index in np.flatnonzero(counts * (is_restoration | epoch.is_in_results)).tolist():
            row = rows[key := (opening_plan.epoch << ROW_BITS) + index]
            tile_count = row.tile_count + int(counts[index])
            bits = tile_count * row.hop_count * 8.0 * reader.scenario.data.tile_bytes
            rows[key] = row._replace(tile_count=tile_count, bits=bits)


class LogSummary:
    """Accumulates the epochs of reader."""

    def __init__(self, reader: LogReader) -> None:
        self._reader = reader
        self.committed = CommittedState.from_genesis(reader.genesis)
        """The state at the target, or else at the last commit within the horizon."""
        self.best = self.final = self.committed
        self.restoration_s = self.restoration_energy_wh = 0.0
        self.rounds: list[RoundRow] = []
        self._transfers: dict[int, TransferRow] = {}
        self.totals: dict[str, float] = dict.fromkeys(TOTAL_NAMES, 0)
        self.min_levels_wh = reader.genesis.levels_wh
        self.max_planning_wall_s = self.max_plan_age_s = 0.0
        self.last_contact = 0
        self._paused_before_idle_s = 0.0

    @property
    def transfers(self) -> list[TransferRow]:
        return list(self._transfers.values())

    def add_epoch(self, epoch: LoggedEpoch) -> None:
        """Add an epoch. One after the target counts as restoration only."""
        plans, commit, previous, totals = epoch.plans, epoch.commit, epoch.previous, self.totals
        for plan in plans:
            self.last_contact = int(plan.schedule.hops["contact"].max(initial=self.last_contact))
        self.final, schedule = epoch.committed, plans[0].schedule
        if epoch.is_in_results or schedule.is_restoration:
            _update_transfers(self._transfers, self._reader, epoch)
        if schedule.is_restoration:
            self.restoration_s += commit.time_s - previous.time_s
            self.restoration_energy_wh += commit.energy_wh
        if not epoch.is_in_results:
            return
        self.committed = epoch.committed
        self.min_levels_wh = np.minimum(self.min_levels_wh, commit.min_levels_wh)
        self.max_planning_wall_s = max(self.max_planning_wall_s, plans[0].planning_wall_s)
        self.max_plan_age_s = max(self.max_plan_age_s, schedule.plan_age_s)
        moved_tile_count = self.committed.moved_tile_count - previous.moved_tile_count
        increments = {
            "energy_wh": commit.energy_wh,
            "transfer_energy_wh": commit.transfer_energy_wh,
            "paused_satellite_s": schedule.paused_satellite_s,
            "refused_action_count": len(commit.refusals),
            "amendment_count": len(plans) - 1,
            "moved_after_first_round_tile_count": moved_tile_count if previous.model_version else 0,
            "failed_round_count": int(commit.model is None and len(schedule.training) > 0),
            "silenced_count": int((commit.silent & ~previous.silent).sum()),
        }
        for name, increment in increments.items():
            totals[name] += increment
        if (model := commit.model) is None:
            return
        self._paused_before_idle_s = totals["paused_satellite_s"]
        if not self.rounds or model.accuracy > self.best.accuracies[-1]:
            self.best = self.committed
        self.rounds.append(
            RoundRow(
                round=model.version,
                epoch=commit.epoch,
                mission_time_s=commit.time_s,
                duration_s=commit.time_s - (self.rounds[-1].mission_time_s if self.rounds else 0.0),
                validation_accuracy=model.accuracy,
                min_class_recall=float(model.recalls.min()),
                contributor_count=len(model.contributions),
                eligible_count=int(schedule.eligible.sum()),
                sample_count=int(model.contributions["sample_count"].sum()),
                amendment_count=len(plans) - 1,
                moved_tile_count=self.committed.moved_tile_count,
                energy_wh=totals["energy_wh"],
                epoch_wall_s=commit.wall_s,
                algorithm=schedule.get_recipe().algorithm,
                training_loss=model.loss,
            )
        )

    def select_model_state(self) -> CommittedState:
        """Return the state whose model is the run's result."""
        finish = self._reader.finish
        return self.best if finish and finish.status in BEST_MODEL_STATUSES else self.committed

    def _explain_finish(self, finish: Finish) -> str:
        """Return finish.reason, with the cause if the run's second half committed no round."""
        if finish.status == "reached":
            return finish.reason
        scenario, reason = self._reader.scenario, finish.reason
        if self.rounds:
            reason += (
                f". The best of {len(self.rounds)} rounds was round {self.best.model_version}, "
                f"with a validation accuracy of {self.best.accuracies[-1]:.3f}"
            )
        last_round_s = self.rounds[-1].mission_time_s if self.rounds else 0.0
        idle_s = self.committed.time_s - last_round_s
        has_other_cause = (
            finish.status not in ("horizon", "infeasible")
            or self.committed.silent.any()
            or scenario.faults.schedule
            or scenario.faults.random_per_epoch
            or scenario.planner.policy == "full-first"
        )
        if idle_s <= last_round_s or has_other_cause:
            return reason
        paused_s = self.totals["paused_satellite_s"] - self._paused_before_idle_s
        cause = "no satellite could exchange the model with the ground within "
        cause += "training.max_contact_wait_s"
        if paused_s:
            cause += f" and afford it ({paused_s:,.0f} satellite-seconds paused for lack of energy)"
        return f"{reason}. No round committed in the last {idle_s:,.0f} s: {cause}"

    def _count_missing_tiles(self) -> dict[str, int]:
        has_finished = self._reader.finish is not None
        missing_counts = count_missing_tiles(self._reader.directory, self.final, has_finished)
        names = self._reader.genesis.node_names
        return {names[index]: int(missing_counts[index]) for index in missing_counts.nonzero()[0]}

    def build_summary(self) -> dict[str, Any]:
        """Return the keys of summary.json. Those that need the data set are None."""
        reader, committed, model_state = self._reader, self.committed, self.select_model_state()
        directory, scenario, finish = reader.directory, reader.scenario, reader.finish
        forecast = read_json(directory.forecast) if directory.forecast.exists() else {}
        names, satellite_count = reader.genesis.node_names, len(reader.genesis.initial_counts)
        stations = set(names[satellite_count:])
        is_predicted = forecast.get("reaches_target")
        reserve_margins_wh = self.min_levels_wh - read_world(directory).reserve_wh
        has_faults = scenario.faults.schedule or scenario.faults.random_per_epoch
        return {
            "format_version": FORMAT_VERSION,
            "reached_target": reader.target_epoch is not None,
            "outcome": finish.status if finish else None,
            "reason": self._explain_finish(finish) if finish else "the run has not finished",
            "policy": map_paths(scenario, encode_path).planner.policy,
            "seed": scenario.seed,
            "mission_time_s": committed.time_s,
            "predicted_mission_time_s": forecast["mission_time_s"] if is_predicted else None,
            "predicted_interval_s": forecast["interval_s"] if is_predicted else None,
            "prediction_reason": forecast.get("stop_reason"),
            "round_count": committed.model_version,
            "epoch_count": committed.epoch,
            "trained_sample_count": sum(row.sample_count for row in self.rounds),
            "model_version": model_state.model_version,
            "validation_accuracy": model_state.accuracies[-1] if self.rounds else None,
            **dict.fromkeys(("test_accuracy", "min_class_recall", "test_recalls")),
            "satellite_count": satellite_count,
            "tile_count": int(reader.genesis.initial_counts.sum()),
            "moved_tile_count": committed.moved_tile_count,
            "moved_bits": sum(row.bits for row in self.transfers if row.source not in stations),
            "restored_tile_count": sum(
                row.tile_count for row in self.transfers if row.source in stations
            ),
            "restoration_s": self.restoration_s,
            "restoration_energy_wh": self.restoration_energy_wh,
            **self.totals,
            "min_reserve_margin_wh": float(reserve_margins_wh.min()),
            "max_planning_wall_s": self.max_planning_wall_s,
            "max_plan_age_s": self.max_plan_age_s,
            "fault_count": len(read_injected_faults(directory)) if has_faults else 0,
            "unscheduled_fault_count": count_unscheduled_faults(directory),
            "term_count": reader.term_count,
            "silent_satellites": [names[index] for index in np.flatnonzero(self.final.silent)],
            "missing_tile_counts": self._count_missing_tiles(),
        }


def read_summary(directory: RunDirectory) -> dict[str, Any]:
    """Return summary.json, or for a run that has not finished the summary of its log so far."""
    if directory.summary.exists():
        return read_json(directory.summary)
    reader = LogReader(directory)
    summary = LogSummary(reader)
    for epoch in reader.read_epochs():
        summary.add_epoch(epoch)
    return summary.build_summary()
