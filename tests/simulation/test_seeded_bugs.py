"""Each function patches one bug into the production code. The checker itself must report it."""

import dataclasses
from collections import Counter
from unittest import mock

import msgspec
import numpy as np
import pytest
from support.orbit_jobs import wrap_function

from orbital_rebalancer.base.ranges import merge_ranges, subtract_ranges
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.ground import leader
from orbital_rebalancer.protocol.leading import epoch, model_server
from orbital_rebalancer.protocol.satellite import admission
from orbital_rebalancer.protocol.satellite import state_machine as satellite
from orbital_rebalancer.protocol.satellite.partial_sum import PartialSum
from orbital_rebalancer.protocol.state import committed_state
from orbital_rebalancer.protocol.state.retention import select_unreleased
from orbital_rebalancer.records.arrays import DISPATCH, FRAGMENT_COUNT, HopKind
from orbital_rebalancer.records.history import Appended, UnscheduledFault
from orbital_rebalancer.records.log import Commit, decode_log_record
from orbital_rebalancer.records.store import TilesRemoved
from orbital_rebalancer.simulation.custody_simulator import FIRST_CUSTODY_SEED
from orbital_rebalancer.simulation.removal_audit import RemovalAudit
from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.simulation.simulator import Simulation
from orbital_rebalancer.simulation.storage_faults import FIRST_STORAGE_SEED
from orbital_rebalancer.storage.commit_log import LogEntry
from orbital_rebalancer.storage.journal import Journal
from orbital_rebalancer.storage.memory_log import MemoryLog
from orbital_rebalancer.storage.segment_files import SegmentFiles
from orbital_rebalancer.storage.tile_store import TileStore

pytestmark = pytest.mark.simulated

MAX_SEED_COUNT = 300


def issue_receipt_before_sync(patch):
    @wrap_function(patch, SatelliteExecutor, "execute_effect")
    def execute_effect(original, self, effect):
        store = self._store
        if isinstance(effect, effects.SyncTiles):
            self.receipted = store._staged.ranges if store._staged else []
            store.transfer_buffer = effect.buffer or store.transfer_buffer
            return None
        if isinstance(effect, effects.GetHeldRanges):
            return merge_ranges([*store.held, *getattr(self, "receipted", [])])
        result = original(self, effect)
        if isinstance(effect, effects.Send) and effect.kind == HopKind.REDUCE:
            self.receipted = []
            store.sync_tiles()
        return result


def omit_segment_sync(patch):
    """The history still claims a sync, so only a power loss reveals this one."""

    @wrap_function(patch, TileStore, "sync_tiles")
    def sync_tiles(original, self, *args):
        sync_file = self.disk.sync_file
        with mock.patch.object(
            self.disk, "sync_file", lambda name: name.endswith(".tiles") or sync_file(name)
        ):
            original(self, *args)


def confirm_segment_without_sync(patch):
    patch.setattr(SegmentFiles, "sync_segment", lambda *args: True)


def confirm_segment_without_comparison(patch):  # the store's guard
    @wrap_function(patch, SegmentFiles, "sync_segment")
    def sync_segment(original, *args):
        original(*args)
        return True


def reuse_number_of_staged_segment(patch):
    """After a restart, new tiles follow the records that the last process has staged."""
    confirm_segment_without_comparison(patch)
    patch.setattr(TileStore, "_reindex_segment", lambda *args: None)

    def allocate_segment(self, epoch):
        self._last_segment += 1
        return self._last_segment

    patch.setattr(SegmentFiles, "allocate_segment", allocate_segment)


def remove_unreadable_tiles(patch):
    @wrap_function(patch, TileStore, "read_tiles")
    def read_tiles(original, self, ranges):
        if (records := original(self, ranges)) is None:
            self._index.remove_tiles(subtract_ranges(self._index.ranges, self.held))
            self._remove_released_segments()
        return records


def remove_unindexed_segments(patch):
    @wrap_function(patch, TileStore, "_rebuild_index")
    def rebuild_index(original, self):
        original(self)
        for segment in self._files.list_segments():
            if segment not in self._index.segments:
                self._files.remove_segment(segment)


def delete_before_commit(patch, base_epoch_offset=0):
    @wrap_function(patch, satellite.SatelliteMachine, "_start_execution")
    def start_execution(original, self, plan):
        execution = yield from original(self, plan)
        if execution is not None:
            shipped = merge_ranges(
                (first // FRAGMENT_COUNT, stop // FRAGMENT_COUNT)
                for *_, first, stop in np.frombuffer(plan.parts.dispatches, DISPATCH).tolist()
            )
            kept = subtract_ranges(execution.tiles.owned, shipped)
            yield effects.ReconcileStore(kept, plan.tag.epoch + base_epoch_offset)
        return execution


def delete_before_commit_under_previous_epoch(patch):
    delete_before_commit(patch, -1)


def replay_deletion_of_returned_tile(patch):
    @wrap_function(patch, Journal, "recover")
    def recover(original, self):
        records = original(self)
        return records + [record for record in records if isinstance(record, TilesRemoved)]


def append_resumed_chunk_twice(patch):
    patch.setattr(TileStore, "_find_new_ranges", lambda self, incoming, staged: incoming)


def add_contribution_twice_after_relay_failure(patch):
    @wrap_function(patch, leader, "build_parts")
    def build_parts(original, plan, *args):
        return original(msgspec.structs.replace(plan, targets=np.ones_like(plan.targets)), *args)

    @wrap_function(patch, PartialSum, "merge")
    def merge(original, self, reports, update_sum):
        for report in reports:
            self.reports.pop(report.satellite, None)
        original(self, reports, update_sum)

    patch.setattr(model_server, "verify_sum", mock.Mock())  # the leader's guard


def train_from_stale_index(patch):
    patch.setattr(TileStore, "reconcile_ownership", lambda *args: None)

    @wrap_function(patch, satellite, "train_round")
    def train_round(original, model, assignment, *args):
        held = yield effects.GetHeldRanges()
        return (yield from original(model, assignment._replace(owned=held), *args))


def commit_after_failover(patch):
    @wrap_function(patch, MemoryLog, "append")
    def append(original, self, term, index, payload):
        if index == self.get_length() and isinstance(decode_log_record(payload), Commit):
            self._entries.append(LogEntry(index, term, payload))
        else:
            original(self, term, index, payload)


def publish_model_before_sync(patch):
    @wrap_function(patch, leader.Leader, "run")
    def run(original, self, payloads):
        """Defer the append of a commit, and of the next plan, until that plan has been sent."""
        handler, result, deferred = original(self, payloads), None, []
        while True:
            effect, result = handler.send(result), None
            if isinstance(effect, effects.AppendEntry):
                is_deferred = deferred or isinstance(decode_log_record(effect.payload), Commit)
            else:
                is_deferred = deferred and isinstance(getattr(effect, "event", None), Appended)
            if is_deferred:
                deferred.append(effect)
                continue
            while deferred and isinstance(effect, effects.ReceiveEvent):
                yield deferred.pop(0)
            result = yield effect


def refund_energy_on_restart(patch):
    @wrap_function(patch, satellite.SatelliteMachine, "__init__")
    def initialize(original, self, config, account):
        original(self, config, None)

    @wrap_function(patch, admission, "get_start_level_wh")
    def get_start_level_wh(original, energy, account, *args):
        return original(energy, account, *args) if account else energy.initial_wh.item()


def refund_energy_from_old_disk(patch):
    @wrap_function(patch, admission, "get_start_level_wh")
    def get_start_level_wh(original, energy, account, start_s, bound_wh):
        is_trusted = account is not None and account.time_s <= start_s
        return original(energy, account, start_s, np.inf if is_trusted else bound_wh)


def omit_relay_energy(patch):
    @wrap_function(patch, admission, "_list_loads")
    def list_loads(original, energy, satellite_index, hops, *args):
        hop_counts = Counter(hop.transfer for hop in hops if hop.kind == HopKind.TILES)
        own_hops = [hop for hop in hops if hop_counts[hop.transfer] < 2]
        return original(energy, satellite_index, own_hops, *args)


def send_on_closed_link(patch):
    clock_offset_s = 1200.0

    @wrap_function(patch, Planner, "schedule_epoch")
    def schedule_epoch(original, self, snapshot):
        """Use the contacts of a later time."""
        time_s = snapshot.time_s
        schedule = original(self, msgspec.structs.replace(snapshot, time_s=time_s + clock_offset_s))
        hops, training = schedule.hops.copy(), schedule.training.copy()
        for table in (hops, training):
            table["start_s"] -= clock_offset_s
            table["end_s"] -= clock_offset_s
        deadline_s = schedule.deadline_s - clock_offset_s
        return msgspec.structs.replace(
            schedule, start_s=time_s, deadline_s=deadline_s, hops=hops, training=training
        )

    @wrap_function(patch, Job, "build_satellite_config")
    def build_satellite_config(original, *args):  # the sender's guard
        return dataclasses.replace(original(*args), is_link_open=lambda hop: True)


def execute_open_plan_again(patch):
    @wrap_function(patch, Simulation, "begin_attempt")
    def begin_attempt(original, *args):
        return msgspec.structs.replace(original(*args), may_have_started=False)


def execute_open_plan_again_without_rewind_event(patch):
    execute_open_plan_again(patch)
    patch.setattr(leader, "Rewound", lambda *tag: UnscheduledFault("coordinator", "restarted"))


def suspect_every_silent_satellite(patch):
    @wrap_function(patch, epoch, "infer_failures")
    def infer_failures(original, *args):
        known = original(*args)
        return known._replace(suspects=known.silent)


def learn_failures_from_the_harness(patch):
    @wrap_function(patch, epoch.EpochOutcome, "add_missed_hops")
    def add_missed_hops(original, self, missed_hops):
        hops = self.plans[-1].schedule.hops
        hops = hops[hops["kind"] == HopKind.REDUCE]
        lost = hops[~self.get_reported()[hops["source"]]][["kind", "source", "target"]]
        original(self, list({*missed_hops, *lost.tolist()}))


def delete_copies_of_closed_transfers(patch):
    """A satellite deletes whatever its plan does not list."""
    patch.setattr(satellite.SatelliteMachine, "_list_unreleased", lambda *args: [])


def forget_copies_at_their_release(patch):
    """A former owner's next plan omits its copy, even if the tile has been lost since."""
    delete_copies_of_closed_transfers(patch)

    @wrap_function(patch, committed_state, "release_copies")
    def release_copies(original, *args):
        return select_unreleased(original(*args))


def release_copies_without_a_report(patch):
    @wrap_function(patch, committed_state, "release_copies")
    def release_copies(original, retained, ownership, is_verified, *args):
        return original(retained, ownership, np.ones_like(is_verified), *args)


CUSTODY_CODES = {
    delete_copies_of_closed_transfers: "deleted-last-copy",
    forget_copies_at_their_release: "deleted-last-copy",
    release_copies_without_a_report: "delete-before-release",
}
"""These need the seeds without an archive."""
EXPECTED_CODES = CUSTODY_CODES | {
    execute_open_plan_again: "uncharged-repeat",
    execute_open_plan_again_without_rewind_event: "uncharged-repeat",
    suspect_every_silent_satellite: "unreported-knowledge",
    learn_failures_from_the_harness: "unreported-knowledge",
    issue_receipt_before_sync: "receipt-before-sync",
    omit_segment_sync: "tile-lost",
    confirm_segment_without_sync: "receipt-before-sync",
    reuse_number_of_staged_segment: "stored-other-bytes",
    remove_unreadable_tiles: "removed-unreleased-tile",
    remove_unindexed_segments: "removed-unreleased-tile",
    delete_before_commit: "delete-before-commit",
    delete_before_commit_under_previous_epoch: "deleted-owned-tile",
    replay_deletion_of_returned_tile: "tile-lost",
    append_resumed_chunk_twice: "stored-twice",
    add_contribution_twice_after_relay_failure: "update-sum-mismatch",
    train_from_stale_index: "trained-unowned-tile",
    commit_after_failover: "stale-term-entry",
    publish_model_before_sync: "published-before-durable",
    refund_energy_on_restart: "energy-refunded",
    refund_energy_from_old_disk: "energy-refunded",
    omit_relay_energy: "uncharged-energy",
    send_on_closed_link: "closed-link",
}

REMOVAL_BUGS = (remove_unreadable_tiles, remove_unindexed_segments)


@pytest.mark.parametrize("insert_bug", EXPECTED_CODES, ids=lambda function: function.__name__)
def test_checker_reports_seeded_bug(insert_bug):
    expected_code, reported_codes = EXPECTED_CODES[insert_bug], set()
    first_seed = FIRST_CUSTODY_SEED if insert_bug in CUSTODY_CODES else 0
    first_seed = FIRST_STORAGE_SEED if insert_bug in REMOVAL_BUGS else first_seed
    with pytest.MonkeyPatch.context() as patch:
        insert_bug(patch)
        patch.setattr(RemovalAudit, "check_removal", lambda *args: None)  # it ends the run first
        for seed in range(first_seed, first_seed + MAX_SEED_COUNT):
            reported_codes.update(violation.code for violation in run_seed(seed).check.violations)
            if expected_code in reported_codes:
                break
    assert expected_code in reported_codes
    print(f"{insert_bug.__name__}: seed {seed} gives {sorted(reported_codes)}")
    assert run_seed(seed).check.violations == [], "the seed also fails without the bug"


@pytest.mark.parametrize("insert_bug", REMOVAL_BUGS, ids=lambda function: function.__name__)
def test_simulator_reports_the_removal_of_a_last_copy(insert_bug, monkeypatch):
    insert_bug(monkeypatch)
    seeds = range(FIRST_STORAGE_SEED, FIRST_STORAGE_SEED + MAX_SEED_COUNT)
    assert any("the last intact copy" in (run_seed(seed).error or "") for seed in seeds)
