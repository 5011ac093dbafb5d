"""The scenario's policy. While $GATE_FILE exists, planning the epoch in it does not end."""

import asyncio
import contextlib
import glob
import os
import time
from pathlib import Path

import msgspec

from orbital_rebalancer.execution.leader_executor import LeaderExecutor
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.protocol.effects import AppendEntry
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.orbit.time_service import TimeService
from orbital_rebalancer.records.log import Commit, decode_log_record
from orbital_rebalancer.runs import cluster_run, log_compaction
from orbital_rebalancer.runtime.hosts import cluster
from orbital_rebalancer.runtime.replication.history_sync import HistoryFetcher
from orbital_rebalancer.simulation.jobs import DeliveryPolicy, ShuttlePolicy
from orbital_rebalancer.training.trainer import Trainer

ROUND_S = 34
MAX_GATED_RECALL = 0.5
"""Below the scenario's target_accuracy."""
GatedDeliveryPolicy = DeliveryPolicy
_schedule_epoch = Planner.schedule_epoch
_write_forecast = cluster_run.write_forecast
_run_hop = TimeService._run_hop
_execute_effect = LeaderExecutor.execute_effect
_observe_epoch = log_compaction.LogCompactor.observe_epoch
_add_entry = GroundLog.add_entry
_upload_history = cluster.upload_history
_receive_reply = TimeService._receive_reply
_fetch_until_complete = HistoryFetcher.fetch_until_complete
_evaluate = Trainer.evaluate
_gated_hop_senders = []


class GatedPolicy(ShuttlePolicy):
    """Its demand follows the round count, so a fault that only costs time changes no move."""

    def compute_demand(self, context):
        time_s = ROUND_S * context.round_count
        return super().compute_demand(msgspec.structs.replace(context, time_s=time_s))


def wait_for_gate(epoch):
    with contextlib.suppress(FileNotFoundError):
        while epoch >= int(Path(os.environ["GATE_FILE"]).read_text() or 0):
            time.sleep(0.002)


def schedule_gated_epoch(self, snapshot):
    wait_for_gate(snapshot.epoch)
    return _schedule_epoch(self, snapshot)


def execute_gated_effect(self, effect):
    """While $LOG_OUTAGE_FILE exists, this host's appends get no answer."""
    while isinstance(effect, AppendEntry) and os.path.exists(os.environ["LOG_OUTAGE_FILE"]):
        time.sleep(0.5)
    return _execute_effect(self, effect)


def execute_effect_before_commit(self, effect):
    """The commit of $BLOCKED_COMMIT_EPOCH is never appended."""
    record = decode_log_record(effect.payload) if isinstance(effect, AppendEntry) else None
    while isinstance(record, Commit) and record.epoch == int(os.environ["BLOCKED_COMMIT_EPOCH"]):
        time.sleep(0.5)
    return _execute_effect(self, effect)


def run_gated_hop(self, node, parcel):
    """Before one satellite's hop that another soon follows, wait while $HOP_GATE_FILE names it."""
    path, hop = Path(os.environ["HOP_GATE_FILE"]), self._transmissions[node, parcel]
    hop_ends = hop.source, hop.target
    others = [other for other in self._transmissions.values() if other.source not in hop_ends]
    successor = min(others, key=lambda other: other.due_s, default=hop)
    has_successor = successor.target not in hop_ends and successor.due_s < hop.due_s + 0.5
    if node < self._ground and hop.segments and has_successor and not path.exists():
        path.write_text(str(node))
        while path.read_text():
            time.sleep(0.002)
        _gated_hop_senders.append(node)
    return _run_hop(self, node, parcel)


def receive_marked_reply(self, tag, source, sender):
    """Create $HOP_GATE_FILE.called once the coordinator only awaits the gated hop's sender."""
    if source in _gated_hop_senders:
        Path(os.environ["HOP_GATE_FILE"]).with_suffix(".called").touch()
    return _receive_reply(self, tag, source, sender)


def evaluate_below_target(self, *arguments):
    """While $GATE_FILE exists, no version meets the target, however far the gate moves."""
    recalls = _evaluate(self, *arguments)
    return (
        recalls.clip(max=MAX_GATED_RECALL) if os.path.exists(os.environ["GATE_FILE"]) else recalls
    )


def block_after_match(function):
    """Return function, which blocks forever once a file matches $BLOCKING_PATTERN."""

    def call_function(*arguments):
        while glob.glob(os.environ["BLOCKING_PATTERN"]):
            time.sleep(0.5)
        return function(*arguments)

    return call_function


async def fetch_gated_history(self):
    """While $HISTORY_FETCH_GATE_FILE exists, host 0 does not yet look for histories in etcd."""
    await _fetch_until_complete(self)
    while os.path.exists(os.environ["HISTORY_FETCH_GATE_FILE"]):
        await asyncio.sleep(0.05)


def upload_gated_history(*arguments):
    """While $RESULT_UPLOAD_GATE_FILE exists, this host does not write its history to etcd."""
    while os.path.exists(os.environ["RESULT_UPLOAD_GATE_FILE"]):
        time.sleep(0.05)
    _upload_history(*arguments)


def write_gated_forecast(*arguments):
    """While $GATE_FILE exists, the forecast's process does not end."""
    while os.path.exists(os.environ["GATE_FILE"]):
        time.sleep(0.05)
    _write_forecast(*arguments)


def observe_epoch_and_wait(self, epoch):
    """Each compaction ends before the launcher publishes its epoch."""
    _observe_epoch(self, epoch)
    if self._task is not None:
        assert self._task.wait_for_outcome() == b""


def add_entry_after_snapshot(self, entry, payload):
    assert self.entry_count, "the whole log is replayed"
    _add_entry(self, entry, payload)


if "COMPACTION_EPOCHS" in os.environ:
    log_compaction.compute_interval_epochs = lambda _: int(os.environ["COMPACTION_EPOCHS"])
    log_compaction.LogCompactor.observe_epoch = observe_epoch_and_wait
if "IS_SNAPSHOT_REQUIRED" in os.environ:
    GroundLog.add_entry = add_entry_after_snapshot
if "IS_FORECAST_GATED" in os.environ:
    cluster_run.write_forecast = write_gated_forecast
if "RESULT_UPLOAD_GATE_FILE" in os.environ:
    cluster.upload_history = upload_gated_history
if "HOP_GATE_FILE" in os.environ:
    TimeService._run_hop = run_gated_hop
    TimeService._receive_reply = receive_marked_reply
if "HISTORY_FETCH_GATE_FILE" in os.environ:
    HistoryFetcher.fetch_until_complete = fetch_gated_history
if "IS_TARGET_GATED" in os.environ:
    Trainer.evaluate = evaluate_below_target
if "BLOCKING_PATTERN" in os.environ:
    LeaderExecutor.execute_effect = block_after_match(_execute_effect)
    cluster_run.write_forecast = block_after_match(_write_forecast)
if "BLOCKED_COMMIT_EPOCH" in os.environ:
    LeaderExecutor.execute_effect = execute_effect_before_commit
if "LOG_OUTAGE_FILE" in os.environ:
    LeaderExecutor.execute_effect = execute_gated_effect
if "GATE_FILE" in os.environ:
    Planner.schedule_epoch = schedule_gated_epoch
