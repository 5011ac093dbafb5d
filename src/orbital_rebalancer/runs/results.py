"""The tables, models and summary of a finished run, derived from its commit log."""

import contextlib
import hashlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.records.arrays import CONTACT, HopKind
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.log import Commit, Finish, Genesis, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import read_injected_faults
from orbital_rebalancer.runs.outputs import read_json
from orbital_rebalancer.scenario.tables import write_table
from orbital_rebalancer.storage.sqlite_log import SqliteLog
from orbital_rebalancer.training.export import encode_model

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


def _list_transfers(job: Job, plan: Plan, commit: Commit) -> Iterator[TransferRow]:
    transfers, names = plan.schedule.transfers, job.world.node_names
    if len(transfers) == 0:
        return
    hops = plan.schedule.hops[plan.schedule.hops["kind"] == HopKind.TILES]
    _, first_hops, hop_counts = np.unique(hops["transfer"], return_index=True, return_counts=True)
    sizes = commit.handoffs["stop"] - commit.handoffs["first"]
    tile_counts = np.bincount(commit.handoffs["transfer"], sizes, len(transfers)).astype(np.int64)
    columns = (
        tile_counts,
        hop_counts,
        hops["start_s"][first_hops],
        hops["end_s"][first_hops + hop_counts - 1],
        tile_counts * hop_counts * 8.0 * job.scenario.data.tile_bytes,
    )
    for (source, target, class_index, planned_count), *values in zip(
        transfers.tolist(), *(column.tolist() for column in columns), strict=True
    ):
        class_name = job.dataset.spec.class_names[class_index]
        yield TransferRow(
            plan.epoch, names[source], names[target], class_name, planned_count, *values
        )


class _Results:
    """Accumulates the results epoch by epoch, so that the log is never in memory as a whole."""

    def __init__(self, job: Job, directory: RunDirectory, genesis: Genesis) -> None:
        self._job = job
        self._directory = directory
        self.committed = CommittedState.from_genesis(genesis)
        self.rounds: list[RoundRow] = []
        self.transfers: list[TransferRow] = []
        self.totals: dict[str, float] = dict.fromkeys(TOTAL_NAMES, 0)
        self.min_levels_wh = genesis.levels_wh
        self.max_planning_wall_s = self.max_plan_age_s = 0.0
        self.last_contact = -1
        self._paused_before_idle_s = 0.0

    def write_model(self, path: Path, parameters: Float32Array) -> bytes:
        """Write a safetensors file and return its content."""
        job = self._job
        tensors = job.trainer.export_tensors(parameters)
        path.write_bytes(
            content := encode_model(tensors, job.scenario.training.model, job.dataset.spec)
        )
        return content

    def add_epoch(self, plans: list[Plan], commit: Commit) -> None:
        """Add an epoch's plan, amendments and commit."""
        schedule, previous, totals = plans[0].schedule, self.committed, self.totals
        self.committed = previous.apply_commit(plans[0], commit)
        self.transfers += _list_transfers(self._job, plans[0], commit)
        self.min_levels_wh = np.minimum(self.min_levels_wh, commit.min_levels_wh)
        self.max_planning_wall_s = max(self.max_planning_wall_s, plans[0].planning_wall_s)
        self.max_plan_age_s = max(self.max_plan_age_s, schedule.plan_age_s)
        for plan in plans:
            self.last_contact = int(plan.schedule.hops["contact"].max(initial=self.last_contact))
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
        self.write_model(
            self._directory.models / f"version-{model.version:05d}.safetensors", model.parameters
        )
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
            )
        )

    def explain_finish(self, finish: Finish) -> str:
        """Return finish.reason, with the cause if the run's second half committed no round."""
        last_round_s = self.rounds[-1].mission_time_s if self.rounds else 0.0
        idle_s = self.committed.time_s - last_round_s
        has_other_cause = (
            self.committed.silent.any()
            or self._job.has_faults
            or self._job.scenario.planner.policy == "full-first"
        )
        if idle_s <= last_round_s or has_other_cause:
            return finish.reason
        paused_s = self.totals["paused_satellite_s"] - self._paused_before_idle_s
        cause = "no satellite could exchange the model with the ground within "
        cause += "training.max_contact_wait_s"
        if paused_s:
            cause += f" and afford it ({paused_s:,.0f} satellite-seconds paused for lack of energy)"
        return f"{finish.reason}. No round committed in the last {idle_s:,.0f} s: {cause}"


def _complete_contacts(job: Job, directory: RunDirectory, results: _Results) -> None:
    """Generate the contact rows that this host missed by being absent until the job's end."""
    if directory.contacts.stat().st_size <= results.last_contact * CONTACT.itemsize:
        job.world.contacts.get_overlapping(0.0, results.committed.time_s)
        directory.contacts.write_bytes(job.world.contacts.rows.tobytes())


def write_results(job: Job, directory: RunDirectory) -> dict[str, Any]:
    """Write rounds.csv, transfers.csv and the models, and return the summary."""
    directory.models.mkdir(exist_ok=True)
    plans = []
    with contextlib.closing(SqliteLog(directory.commit_log, create=False)) as log:
        term_count = log.get_leadership().term
        for entry in log.read_entries():
            record = decode_log_record(entry.payload)
            if isinstance(record, Genesis):
                results = _Results(job, directory, record)
            elif isinstance(record, Plan):
                plans.append(record)
            elif isinstance(record, Commit):
                results.add_epoch(plans, record)
                plans = []
    assert isinstance(record, Finish), "the log of a finished run ends with Finish"
    _complete_contacts(job, directory, results)
    write_table(directory.root / "rounds.csv", RoundRow._fields, results.rounds)
    write_table(directory.root / "transfers.csv", TransferRow._fields, results.transfers)
    committed, test, names = results.committed, job.dataset.test, job.world.node_names
    model_file = results.write_model(directory.root / "model.safetensors", committed.parameters)
    recalls = job.trainer.evaluate(committed.parameters, test.tiles, test.labels)
    forecast = read_json(directory.forecast) if directory.forecast.exists() else {}
    missing_counts = committed.ownership.counts[1].sum(axis=1)
    stations = set(names[job.world.satellite_count :])
    moves = [row for row in results.transfers if row.source not in stations]
    return {
        "format_version": FORMAT_VERSION,
        "reached_target": record.status == "reached",
        "reason": results.explain_finish(record),
        "policy": job.scenario.planner.policy,
        "seed": job.scenario.seed,
        "mission_time_s": committed.time_s,
        "predicted_mission_time_s": forecast.get("mission_time_s"),
        "predicted_interval_s": forecast.get("interval_s"),
        "round_count": committed.model_version,
        "epoch_count": committed.epoch,
        "trained_sample_count": sum(row.sample_count for row in results.rounds),
        "validation_accuracy": committed.accuracies[-1] if committed.accuracies else None,
        "test_accuracy": float(recalls.mean()),
        "min_class_recall": float(recalls.min()),
        "test_recalls": dict(zip(job.dataset.spec.class_names, recalls.tolist(), strict=True)),
        "satellite_count": job.world.satellite_count,
        "tile_count": int(job.initial_counts.sum()),
        "moved_tile_count": committed.moved_tile_count,
        "moved_bits": sum(row.bits for row in moves),
        "restored_tile_count": sum(row.tile_count for row in results.transfers)
        - committed.moved_tile_count,
        **results.totals,
        "min_reserve_margin_wh": float((results.min_levels_wh - job.world.energy.reserve_wh).min()),
        "max_planning_wall_s": results.max_planning_wall_s,
        "max_plan_age_s": results.max_plan_age_s,
        "fault_count": len(read_injected_faults(directory)) if job.has_faults else 0,
        "term_count": term_count,
        "silent_satellites": [names[index] for index in np.flatnonzero(committed.silent)],
        "missing_tile_counts": {
            names[index]: int(missing_counts[index]) for index in np.flatnonzero(missing_counts)
        },
        "model_sha256": hashlib.sha256(model_file).hexdigest(),
    }
