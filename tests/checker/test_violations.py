"""Each edit of a real recording must raise its violation code."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_edits import EDITS as ORBIT_EDITS
from support.paths import REPOSITORY_ROOT
from support.recording import get_codes, register_edit

from orbital_rebalancer.checker.findings import PROMISES
from orbital_rebalancer.records.arrays import OWNED_RANGE, HopKind
from orbital_rebalancer.records.history import (
    Appended,
    Debited,
    Deleted,
    DiskDamaged,
    Elected,
    FaultInjected,
    Published,
    ReceiptIssued,
    Recovered,
    SegmentRemoved,
    SegmentSynced,
    Sent,
    Stored,
    Trained,
)
from orbital_rebalancer.records.log import Admission, Plan
from orbital_rebalancer.records.store import get_segment_name
from orbital_rebalancer.records.tensor_files import build_file_name, decode_tensors, encode_tensors
from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums

COMPLETE_JOURNAL_BYTES = 2**40
EDITS = []
expect_code = partial(register_edit, EDITS)
CODES_TESTED_SEPARATELY = {
    "action-during-outage",
    "capture-dropped",
    "capture-unscheduled",
    "tile-captured-twice",
    "trained-before-capture",
    "fault-mismatch",
    "wrong-buffer",
    "wrong-staleness",
    "wrong-training-charge",
    "summary-mismatch",
    "restored-without-archive",
    "deleted-last-copy",
    "unmetered-debit",
}


def find_handoff(run):
    return run.find_commit(lambda commit: len(commit.handoffs))


def find_round(run):
    return run.find_commit(lambda commit: commit.model is not None)


def edit_newest_tensor(run, kind, tensor_name):
    """Change one element, and give the commit the name of the changed file."""
    commit = [record for record in run.records if getattr(record, "model", None)][-1]
    model = commit.model
    tensors = decode_tensors(run.tensor_files[getattr(model.files, kind)])
    tensors[tensor_name][0] += 1
    name = build_file_name(model.version, kind, data := encode_tensors(tensors))
    run.tensor_files[name] = data
    run.edit_record(commit, model=replace(model, files=replace(model.files, **{kind: name})))


def find_message(run, kind, predicate=lambda event: True):
    return run.find_event(
        Sent,
        lambda event: event.kind == kind and event.source < len(run.stores) and predicate(event),
    )[1]


def find_relayed_chunk(run):
    """Return a relay's chunk, and the index of its hop."""
    for plan in (record for record in run.records if hasattr(record, "schedule")):
        hops = plan.schedule.hops
        for index in np.flatnonzero(
            (hops["transfer"] >= 0) & (np.diff(hops["transfer"], prepend=-1) == 0)
        ):
            key = (plan.epoch, hops["source"][index], hops["transfer"][index])
            _, event = run.find_event(
                Sent, lambda e, key=key: (e.epoch, e.source, e.transfer) == key
            )
            return event, hops, index
    raise AssertionError("the recording has no relayed transfer")


def remove_debited_load(run, satellite, epoch, start_s):
    _, debit = run.find_event(Debited, lambda e: (e.satellite, e.epoch) == (satellite, epoch))
    loads = list(debit.loads)
    loads.remove(next(load for load in loads if load[0] == start_s))
    run.edit_event(debit, loads=loads)


@expect_code("uncharged-repeat")
def repeat_message_in_a_later_term(run):
    index = next(index for index, event in enumerate(run.events) if isinstance(event, Sent))
    run.events.insert(index, replace(run.events[index], term=2))


@expect_code("unreported-knowledge")
def mark_reporting_satellites_silent(run):
    _, commit = find_round(run)
    run.edit_record(commit, silent=commit.reported)


@expect_code("unreported-knowledge")
def avoid_link_without_a_report(run):
    run.edit_record(find_round(run)[1], failed_links=((0, 1, 1e6),))


@expect_code("unplanned-handoff")
def extend_handoff(run):
    find_handoff(run)[1].handoffs["stop"][0] += 1


@expect_code("handoff-not-owned")
def hand_off_twice(run):
    _, commit = find_handoff(run)
    run.edit_record(
        commit, handoffs=commit.handoffs.repeat(2), handoff_epochs=commit.handoff_epochs.repeat(2)
    )


@expect_code("broken-route")
def redirect_transfer(run):
    targets = find_handoff(run)[0].schedule.transfers["target"]
    targets[0] = (targets[0] + 1) % len(run.stores)


@expect_code("handoff-not-sent")
def remove_relayed_chunk(run):
    run.events.remove(find_relayed_chunk(run)[0])


@expect_code("missing-receipt")
def remove_receipt(run):
    del run.events[run.find_event(ReceiptIssued)[0]]


@expect_code("receipt-before-sync")
def issue_receipt_first(run):
    index, stored = run.find_event(Stored)
    receipt_index, _ = run.find_event(ReceiptIssued, lambda e: e.satellite == stored.satellite)
    run.events.insert(index, run.events.pop(receipt_index))


@expect_code("stored-twice")
def store_again(run):
    run.events.insert(*run.find_event(Stored))


@expect_code("stored-twice")
def append_chunk_twice(run):
    _, stored = run.find_event(Stored)
    run.edit_event(stored, ranges=stored.ranges[:1] + stored.ranges)


@expect_code("delete-before-commit")
def move_deletion_before_commit(run):
    index, deleted = run.find_event(Deleted)
    last_index, _ = run.find_event(Published, lambda event: event.epoch == deleted.base_epoch)
    run.events.insert(last_index, run.events.pop(index))


@expect_code("deleted-owned-tile")
def delete_at_older_commit(run):
    _, deleted = run.find_event(Deleted)
    run.edit_event(deleted, base_epoch=deleted.base_epoch - 1)


@expect_code("deleted-owned-tile")
def delete_receipted_copy(run):
    index, receipt = run.find_event(ReceiptIssued)
    run.events.insert(index + 1, Deleted(receipt.satellite, receipt.epoch - 1, receipt.ranges))


@expect_code("deleted-owned-tile")
def replay_deletion_of_returned_tile(run):
    _, receipt = run.find_event(ReceiptIssued)
    run.events.insert(-1, Deleted(receipt.satellite, 0, receipt.ranges))


@expect_code("tile-lost")
def recover_without_receipted_tiles(run):
    index, receipt = run.find_event(ReceiptIssued)
    _, initial = run.find_event(Recovered, lambda event: event.satellite == receipt.satellite)
    run.events.insert(index + 1, replace(initial, journal_byte_count=COMPLETE_JOURNAL_BYTES))


@expect_code("unexplained-loss-report")
def report_held_tile_lost(run):
    _, trained = run.find_event(Trained)
    _, commit = run.find_commit(lambda commit: commit.epoch == trained.epoch)
    run.edit_record(commit, lost=np.array([(trained.satellite, *trained.ranges[0])], OWNED_RANGE))


@expect_code("final-store-incomplete")
def truncate_journal(run):
    run.stores[run.find_event(Stored)[1].satellite]["journal-v1"] = b""


@expect_code("final-store-incomplete")
def truncate_received_segment(run):
    _, stored = run.find_event(Stored)
    run.stores[stored.satellite][get_segment_name(stored.segment)] = b""


@expect_code("receipt-before-sync")
def remove_segment_syncs(run):
    run.remove_events(SegmentSynced)


@expect_code("stored-other-bytes")
def store_tiles_after_stale_bytes(run):
    index, synced = run.find_event(SegmentSynced)
    run.events[index] = replace(synced, byte_count=synced.byte_count + 1)


@expect_code("removed-unreleased-tile")
def remove_segment_after_a_disk_fault(run):
    index, stored = run.find_event(Stored)
    run.events.insert(index + 1, DiskDamaged(stored.satellite, "corrupt_disk"))
    run.events.insert(index + 2, SegmentRemoved(stored.satellite, stored.segment))


@expect_code("final-store-incomplete")
def corrupt_received_tile(run):
    _, stored = run.find_event(Stored)
    files, name = run.stores[stored.satellite], get_segment_name(stored.segment)
    files[name] = bytes([files[name][0] ^ 1]) + files[name][1:]


@expect_code("checksum-sum-mismatch")
def forge_received_tile(run):
    _, stored = run.find_event(Stored)
    files, size = run.stores[stored.satellite], run.records[0].record_byte_count
    name = get_segment_name(stored.segment)
    records = np.frombuffer(bytearray(files[name]), np.uint8).reshape(-1, size)
    tile_id = np.array([stored.ranges[0][0]])
    checksums = compute_checksums(records, tile_id.repeat(len(records)))
    (row,) = np.flatnonzero(checksums == get_stored_checksums(records))
    records[row, 0] ^= 1
    get_stored_checksums(records)[row] = compute_checksums(records[row : row + 1], tile_id)[0]
    files[name] = records.tobytes()


@expect_code("log-malformed")
def name_unknown_transfer(run):
    find_handoff(run)[1].handoffs["transfer"][0] = 10**6


@expect_code("entry-out-of-order")
def remove_plan(run):
    del run.records[3]


@expect_code("stale-term-entry")
def commit_after_failover(run):
    run.terms.append((2, "standby", len(run.records) - 2))


@expect_code("election-mismatch")
def elect_twice(run):
    run.events.insert(*run.find_event(Elected))


@expect_code("election-mismatch")
def remove_election(run):
    run.remove_events(Elected)


@expect_code("appended-entry-lost")
def truncate_log(run):
    del run.records[-1]


@expect_code("version-not-consecutive")
def skip_version(run):
    _, commit = find_round(run)
    run.edit_record(commit, model=replace(commit.model, version=2))


@expect_code("time-not-increasing")
def commit_at_start(run):
    plan, commit = find_round(run)
    run.edit_record(commit, time_s=plan.schedule.start_s)


@expect_code("published-before-durable")
def publish_before_append(run):
    index, _ = run.find_event(Appended, lambda event: event.entry_index == 3)
    published_index, _ = run.find_event(Published, lambda event: event.epoch == 2)
    run.events.insert(index, run.events.pop(published_index))


@expect_code("wrong-base-model")
def train_from_other_model(run):
    run.edit_event(run.find_event(Trained)[1], model_hash=1)


@expect_code("wrong-server-step")
def change_parameter(run):
    edit_newest_tensor(run, "state", "parameters")


@expect_code("storage-exceeded")
def shrink_storage(run):
    _, stored = run.find_event(Stored)
    tile_count = run.records[0].initial_counts[stored.satellite].sum()
    run.world.storage_bytes[stored.satellite] = tile_count * run.scenario.data.tile_bytes


@expect_code("budget-exceeded")
def lower_budget(run):
    spent_wh = sum(getattr(record, "energy_wh", 0) for record in run.records)
    run.edit_scenario("training", energy_budget_wh=0.99 * spent_wh)


@expect_code("target-not-met")
def claim_target(run):
    run.edit_record(run.records[-1], status="reached")


@expect_code("duplicate-contributor")
def contribute_twice(run):
    _, commit = find_round(run)
    model = commit.model
    doubled = {
        "contributions": model.contributions.repeat(2),
        "update_checksum": 2 * model.update_checksum % 2**64,
    }
    run.edit_record(commit, model=replace(model, **doubled))


@expect_code("contribution-not-trained")
def remove_training(run):
    del run.events[run.find_event(Trained)[0]]


@expect_code("update-sum-mismatch")
def change_update_sum(run):
    edit_newest_tensor(run, "update", "exact")


@expect_code("update-sum-mismatch")
def change_earlier_update_checksum(run):
    _, commit = find_round(run)
    run.edit_record(commit, model=replace(commit.model, update_checksum=1))


@expect_code("tensor-file-lost")
def remove_first_model(run):
    del run.tensor_files[find_round(run)[1].model.files.model]


@expect_code("tensor-file-lost")
def damage_newest_state(run):
    name = max(name for name in run.tensor_files if "-state-" in name)
    run.tensor_files[name] = run.tensor_files[name][:-1]


@expect_code("tile-trained-twice")
def sample_twice(run):
    _, trained = run.find_event(Trained)
    run.edit_event(trained, ranges=trained.ranges * 2)


@expect_code("trained-unowned-tile")
def train_on_handed_off_tiles(run):
    _, deleted = run.find_event(Deleted)
    key = (deleted.satellite, deleted.base_epoch + 1)
    _, trained = run.find_event(Trained, lambda event: (event.satellite, event.epoch) == key)
    run.events.remove(deleted)
    run.edit_event(trained, ranges=deleted.ranges)


@expect_code("trained-absent-tile")
def train_after_wipe(run):
    index, trained = run.find_event(Trained)
    satellite = trained.satellite
    run.events[index:index] = [DiskDamaged(satellite, "wipe_disk"), Recovered(satellite, [])]


@expect_code("training-too-fast")
def shorten_training(run):
    _, trained = run.find_event(Trained)
    run.edit_event(trained, end_s=trained.end_s - 0.01)


@expect_code("no-quorum")
def drop_contributors(run):
    _, commit = find_round(run)
    contributions = commit.model.contributions[:12]  # 0.8 * 16 satellites needs 13
    run.edit_record(commit, model=replace(commit.model, contributions=contributions))


@expect_code("class-not-covered")
def keep_one_contributor(run):
    _, commit = find_round(run)
    contributions = commit.model.contributions[:1]
    run.edit_record(commit, model=replace(commit.model, contributions=contributions))


@expect_code("contribution-not-sent")
def shrink_partial_sum(run):
    epoch = find_round(run)[1].epoch
    sent = find_message(run, HopKind.REDUCE, lambda e: e.epoch == epoch and e.tensor_byte_count)
    run.edit_event(sent, byte_count=100, tensor_byte_count=0)


@expect_code("below-reserve")
def raise_reserve(run):
    lowest_wh = min(
        record.min_levels_wh[3] for record in run.records if hasattr(record, "min_levels_wh")
    )
    run.world.reserve_wh[3] = lowest_wh + 1e-4


@expect_code("energy-refunded")
def refund_debit(run):
    _, debit = run.find_event(Debited, lambda event: event.epoch == 3)
    run.edit_event(debit, level_wh=debit.level_wh + 1e-4)


@expect_code("energy-refunded")
def refund_commit(run):
    find_round(run)[1].levels_wh[3] += 1e-4


@expect_code("action-before-debit")
def debit_after_sending(run):
    index, _ = run.find_event(Debited)
    run.events.insert(-1, run.events.pop(index))


@expect_code("uncharged-energy")
def skip_relay_debit(run):
    chunk, hops, index = find_relayed_chunk(run)
    remove_debited_load(run, chunk.source, chunk.epoch, hops["start_s"][index])


@expect_code("uncharged-energy")
def skip_receiver_debit(run):
    sent = find_message(run, HopKind.BROADCAST)
    remove_debited_load(run, sent.target, sent.epoch, sent.start_s)


@expect_code("uncharged-energy")
def skip_training_debit(run):
    _, trained = run.find_event(Trained)
    _, debit = run.find_event(
        Debited, lambda e: (e.satellite, e.epoch) == (trained.satellite, trained.epoch)
    )
    run.edit_event(debit, loads=[(*load[:2], load[2] - (load[2] == 25)) for load in debit.loads])


@expect_code("uncharged-energy")
def receive_refused_tiles(run):
    _, stored = run.find_event(Stored)
    key = (stored.satellite, stored.epoch)
    _, debit = run.find_event(Debited, lambda event: (event.satellite, event.epoch) == key)
    run.edit_event(debit, admission=Admission.NO_TRANSFERS)


@expect_code("unplanned-traffic")
def send_to_other_node(run):
    sent = find_message(run, HopKind.REDUCE)
    run.edit_event(sent, target=sent.source)


@expect_code("unplanned-traffic")
def send_after_hop(run):
    sent = find_message(run, HopKind.REDUCE, lambda event: event.tensor_byte_count)
    run.edit_event(sent, end_s=sent.end_s + 0.01)


@expect_code("closed-link")
def close_contact(run):
    sent = find_message(run, HopKind.TILES)
    run.contacts["end_s"][run.contacts["source"] == sent.source] = sent.end_s - 0.01


@expect_code("closed-link")
def truncate_contacts(run):
    run.contacts = run.contacts[:0]


@expect_code("rate-exceeded")
def lower_rates(run):
    run.contacts["rate_bps"] *= 0.99


@expect_code("link-overlap")
def send_twice(run):
    run.events.insert(*run.find_event(Sent, lambda event: event.kind == HopKind.TILES))


@expect_code("wrong-nominal-size")
def charge_half_of_the_model(run):
    run.edit_scenario("training", model_bytes=run.scenario.training.model_bytes * 2)


@expect_code("uncharged-ground-time")
def raise_round_overhead(run):
    run.edit_scenario("ground", round_overhead_s=60.0)


@expect_code("implausible-byte-count")
def omit_tile_bytes(run):
    sent = find_message(run, HopKind.TILES)
    run.edit_event(sent, byte_count=sent.byte_count - run.records[0].record_byte_count)


@expect_code("causality")
def remove_plan_message(run):
    run.events.remove(find_message(run, HopKind.BROADCAST))


@expect_code("causality")
def train_before_model(run):
    _, trained = run.find_event(Trained)
    run.edit_event(trained, start_s=0.0)


@expect_code("causality")
def relay_before_arrival(run):
    _, hops, index = find_relayed_chunk(run)
    hops["start_s"][index] = hops["start_s"][index - 1] - 0.01


@expect_code("traffic-across-fault")
def partition_sender(run):
    sent = find_message(run, HopKind.TILES)
    run.events.insert(1, FaultInjected("a", "partition", (sent.source,), False, sent.start_s, 1.0))


@expect_code("traffic-across-fault")
def drop_ground_link(run):
    sent = find_message(run, HopKind.REDUCE, lambda event: event.target >= len(run.stores))
    run.events.insert(1, FaultInjected("a", "link_drop", (sent.source,), True, sent.start_s, 1.0))


@expect_code("contribution-not-sent")
def charge_sum_at_its_real_size(run):
    epoch = find_round(run)[1].epoch
    sent = find_message(run, HopKind.REDUCE, lambda e: e.epoch == epoch and e.tensor_byte_count)
    run.edit_event(sent, bits=8.0 * sent.byte_count, tensor_byte_count=0)


@expect_code("uncharged-energy")
def understate_epoch_energy(run):
    _, commit = find_round(run)
    run.edit_record(commit, energy_wh=0.999 * commit.energy_wh)


@expect_code("uncharged-energy")
def understate_transfer_energy(run):
    _, commit = run.find_commit(lambda commit: commit.transfer_energy_wh)
    run.edit_record(commit, transfer_energy_wh=0.999 * commit.transfer_energy_wh)


@expect_code("energy-refunded")
def overstate_lowest_level(run):
    _, commit = find_round(run)
    run.edit_record(commit, min_levels_wh=commit.min_levels_wh + 0.001)


@expect_code("history-malformed")
def name_unknown_satellite(run):
    run.events.insert(1, Recovered(len(run.stores), []))


@expect_code("history-incomplete")
def remove_publication(run):
    del run.events[run.find_event(Published)[0]]


@expect_code("unlogged-plan")
def debit_unknown_plan(run):
    run.events.insert(-1, replace(run.find_event(Debited)[1], attempt=1))


@expect_code("causality")
def uplink_before_the_plan_starts(run):
    plan, _ = find_round(run)
    start_s = float(plan.schedule.hops["start_s"].min()) + 1e-3
    run.edit_record(plan, schedule=replace(plan.schedule, start_s=start_s))


@expect_code("log-malformed")
def plan_training_of_an_unknown_satellite(run):
    plan, _ = find_round(run)
    training = plan.schedule.training.copy()
    training["satellite"][0] = len(run.stores)
    run.edit_record(plan, schedule=replace(plan.schedule, training=training))


@expect_code("log-malformed")
def commit_missed_hop_of_an_unknown_node(run):
    run.edit_record(find_round(run)[1], missed_hops=(((HopKind.REDUCE, 0, 10**6),),))


@pytest.mark.processes
@pytest.mark.parametrize(("code", "edit"), EDITS)
def test_edit_raises_its_code(run, code, edit):
    edit(run)
    assert code in get_codes(run.check())


@pytest.mark.processes
def test_unedited_recordings_pass(run, faulty_run):
    for recording in (run, faulty_run):
        result = recording.check()
        assert (result.violations, result.unverified_count) == ([], 0)
        assert result.event_count == len(recording.events)


@pytest.mark.processes
def test_edited_entry_breaks_the_hash_chain(run):
    entries = run.build_entries()
    run.edit_record(run.records[1], planning_wall_s=9.0)
    entries[1] = run.build_entries()[1]
    assert get_codes(run.check(entries)) == {"broken-hash-chain"}


@pytest.mark.processes
def test_losses_need_a_disk_fault_or_evidence_of_one(faulty_run):
    faulty_run.remove_events(DiskDamaged)
    assert faulty_run.check().violations == []
    for index, event in enumerate(faulty_run.events):
        if type(event) is Recovered:
            faulty_run.events[index] = replace(
                event, journal_byte_count=COMPLETE_JOURNAL_BYTES, has_bad_tiles=False
            )
    messages = [
        violation.message
        for violation in faulty_run.check().violations
        if violation.code == "tile-lost"
    ]
    assert any("satellite 2 " in message for message in messages)


@pytest.mark.processes
def test_restoration_needs_an_archive(faulty_run):
    faulty_run.edit_record(faulty_run.records[0], has_archive=False)
    # Without an archive, a handoff alone does not release the former owner's copy either.
    assert get_codes(faulty_run.check()) == {"restored-without-archive", "delete-before-release"}


@pytest.mark.processes
def test_disk_fault_explains_only_the_next_recovery(run):
    _, initial = run.find_event(Recovered, lambda event: event.satellite == 0)
    run.events.insert(1, DiskDamaged(0, "corrupt_disk"))
    assert run.check().violations == []
    run.events.insert(-1, replace(initial, ranges=[], journal_byte_count=COMPLETE_JOURNAL_BYTES))
    assert get_codes(run.check()) == {"tile-lost"}


@pytest.mark.processes
def test_disk_fault_explains_a_truncated_journal(run):
    truncate_journal(run)
    run.events.insert(-1, DiskDamaged(run.find_event(Stored)[1].satellite, "journal"))
    assert run.check().verdict == "passed"


@pytest.mark.processes
def test_genesis_may_not_claim_an_archive_that_the_scenario_lacks(faulty_run):
    faulty_run.edit_scenario("ground", archive=False)
    assert get_codes(faulty_run.check()) == {"restored-without-archive"}


@pytest.mark.processes
def test_handoff_needs_the_report_of_its_target(run):
    _, commit = find_handoff(run)
    run.edit_record(commit, missed_hops=(None,), reported=np.zeros_like(commit.reported))
    assert get_codes(run.check()) == {"unreported-knowledge"}


@pytest.mark.processes
def test_report_without_a_sum_must_arrive_before_the_deadline(faulty_run):
    def find_reports(plan):
        hops = plan.schedule.hops
        is_report = (hops["target"] >= len(faulty_run.stores)) & ~hops["has_model"]
        return np.flatnonzero(is_report & np.isin(hops["end_s"], sent_ends_s))

    sent_ends_s = [event.end_s for event in faulty_run.events if type(event) is Sent]
    plan = faulty_run.find_record(Plan, lambda plan: len(find_reports(plan)))
    hops, index, contacts = plan.schedule.hops, find_reports(plan)[0], faulty_run.contacts
    contact = contacts[[hops["contact"][index]]]
    contact["light_s"] = plan.schedule.deadline_s - hops["end_s"][index] + 1e-3
    hops["contact"][index], faulty_run.contacts = len(contacts), np.append(contacts, contact)
    assert get_codes(faulty_run.check()) == {"causality"}


def test_every_code_is_tested_and_documented():
    assert {edit.values[0] for edit in EDITS + ORBIT_EDITS} | CODES_TESTED_SEPARATELY == set(
        PROMISES
    )
    manual = (REPOSITORY_ROOT / "docs" / "reference" / "checker.md").read_text()
    assert [code for code in PROMISES if f"`{code}`" not in manual] == []
