"""Transfers that outlive their epoch, on the real state machines and stores."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from support.long_transfers import OUTAGE_S, TILE_S, build_chain_settings
from support.recording import Recording, get_codes

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.protocol.leading.lookahead import Lookahead
from orbital_rebalancer.protocol.messages import PlanMessage
from orbital_rebalancer.protocol.plan_parts import NODE_ROW
from orbital_rebalancer.protocol.satellite.tile_relay import TileRelay
from orbital_rebalancer.protocol.state.transfer_ledger import TransferLedger
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, HopKind
from orbital_rebalancer.records.history import (
    Debited,
    DiskDamaged,
    ReceiptIssued,
    Sent,
    Stored,
)
from orbital_rebalancer.records.log import Admission, Commit, Plan
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated

SOURCE, RELAY, TARGET = 1, 2, 3
LAST_EPOCH = 36


def start_cluster(directory, has_outage, overrides=None):
    settings = build_chain_settings(directory, has_outage) | (overrides or {})
    return InProcessCluster(build_custom_job(settings))


def list_records(cluster, record_type):
    return [record for record in cluster.read_records() if type(record) is record_type]


def list_handoff_times(cluster):
    return [commit.time_s for commit in list_records(cluster, Commit) if len(commit.handoffs)]


def replace_disk(cluster, satellite, files):
    cluster.record_event(DiskDamaged(satellite, "stale_disk"))
    cluster.disks[satellite].replace_files(files)
    cluster.satellites[satellite] = cluster.start_satellite(satellite)


def test_tiles_span_many_rounds_at_the_link_rate_without_lengthening_them(tmp_path):
    cluster = start_cluster(tmp_path, False)
    unmoved = start_cluster(tmp_path, False, {"planner.policy": "none"})
    for each in cluster, unmoved:
        each.run_until_epoch(LAST_EPOCH)
    round_s = unmoved.leader.committed.time_s / LAST_EPOCH
    assert round_s < TILE_S / 7
    assert cluster.leader.committed.model_version == LAST_EPOCH
    assert cluster.leader.committed.time_s == pytest.approx(LAST_EPOCH * round_s, rel=1e-3)
    assert np.diff(list_handoff_times(cluster)) == pytest.approx([TILE_S] * 2, abs=1.5 * round_s)
    assert cluster.check_history().violations == []


def test_tiles_move_out_of_ground_reach_and_change_owner_on_return(tmp_path):
    cluster = start_cluster(tmp_path, True)
    cluster.run_until_epoch(LAST_EPOCH)
    reported = {commit.epoch: commit.reported for commit in list_records(cluster, Commit)}
    stored = [event for event in cluster.events if type(event) is Stored]
    assert len([event for event in stored if not reported[event.epoch][SOURCE:].any()]) >= 2
    assert OUTAGE_S[1] < list_handoff_times(cluster)[0] < OUTAGE_S[1] + 3
    assert cluster.check_history().violations == []


@pytest.mark.parametrize("has_outage", [False, True])
def test_restarting_every_node_in_every_epoch_changes_nothing(tmp_path, has_outage):
    cluster, reference = (start_cluster(tmp_path, has_outage) for _ in range(2))
    reference.run_until_epoch(LAST_EPOCH)
    for epoch in range(1, LAST_EPOCH + 1):
        cluster.run_until_epoch(epoch)
        cluster.satellites = [cluster.start_satellite(index) for index in range(TARGET + 1)]
        cluster.start_leader()
    assert list_handoff_times(cluster) == list_handoff_times(reference) != []
    assert cluster.check_history().violations == []


@pytest.mark.parametrize("has_outage", [False, True])
def test_forecast_and_lookahead_predict_each_commit(tmp_path, has_outage):
    cluster = start_cluster(tmp_path, has_outage)
    job = cluster.job
    for epoch in range(1, LAST_EPOCH + 1):
        previous = cluster.leader.committed
        cluster.run_until_epoch(epoch)
        plan, committed = cluster.read_records()[-2], cluster.leader.committed
        predicted = advance_snapshot(previous.build_snapshot(), plan.schedule, job.world)
        assert predicted.open_transfers == committed.ledger.transfers
        assert predicted.held_counts.tolist() == committed.ownership.counts[0].tolist()
        np.testing.assert_allclose(predicted.levels_wh, committed.levels_wh)
        lookahead = Lookahead(job.planner, job.world.energy, previous, plan)
        lookahead.prepare_next_epoch(lambda: 0.0)
        assert lookahead.find_prepared(committed)
        if len(committed.ledger.transfers.rows):
            without_transfers = dataclasses.replace(committed, ledger=TransferLedger())
            assert lookahead.find_prepared(without_transfers) is None


@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize("satellite", [SOURCE, RELAY, TARGET])
def test_old_disk_in_mid_transfer_only_delays_the_tiles(tmp_path, has_outage, satellite):
    cluster = start_cluster(tmp_path, has_outage)
    cluster.run_until_epoch(3)
    files = cluster.disks[satellite].copy_files()
    cluster.run_until_epoch(8)
    replace_disk(cluster, satellite, files)
    cluster.run_until_epoch(2 * LAST_EPOCH)
    assert cluster.leader.committed.moved_tile_count == 3
    offsets = [rewind[1] for commit in list_records(cluster, Commit) for rewind in commit.rewinds]
    is_resumed = any(0 < offset < FRAGMENT_COUNT for offset in offsets)
    assert is_resumed == (has_outage or satellite == TARGET)
    assert cluster.check_history().violations == []


def test_no_receipt_is_repeated_for_a_disk_that_was_emptied_after_the_debit(tmp_path, monkeypatch):
    cluster, reference = (start_cluster(tmp_path, True) for _ in range(2))
    reference.run_until_epoch(LAST_EPOCH)
    epoch = next(commit.epoch for commit in list_records(reference, Commit) if len(commit.handoffs))
    cluster.run_until_epoch(epoch - 1)

    def sync_emptied_disk(relay, time_s, sync_buffer=TileRelay.sync_buffer):
        if relay.scope.satellite == TARGET:
            cluster.disks[TARGET].replace_files({})
        return sync_buffer(relay, time_s)

    monkeypatch.setattr(TileRelay, "sync_buffer", sync_emptied_disk)
    cluster.run_until_epoch(epoch)
    commit = cluster.read_records()[-1]
    assert commit.reported[TARGET]
    assert len(commit.handoffs) == 0


@pytest.mark.parametrize("satellite", [SOURCE, RELAY, TARGET])
def test_reservation_is_refused_for_its_energy_after_the_deadline(tmp_path, satellite):
    overrides = {"energy.allowance_wh_per_orbit": 40, "energy.initial_wh": 120}
    cluster, reference = (start_cluster(tmp_path, True, overrides) for _ in range(2))
    reference.run_until_epoch(LAST_EPOCH)
    plan = max(
        list_records(reference, Plan),
        key=lambda plan: plan.schedule.hops["end_s"].max() - plan.schedule.deadline_s,
    )
    floor_wh = cluster.job.world.energy.get_floors(plan.schedule.deadline_s)[satellite]

    def lower_level(_, message):
        if isinstance(message, PlanMessage):
            nodes = np.frombuffer(message.parts.nodes, NODE_ROW)
            # 0.25 Wh pays for the epoch itself.
            nodes["level_wh"][nodes["satellite"] == satellite] = floor_wh + 0.25
        return message

    cluster.run_until_epoch(plan.epoch - 1)
    keep_message, cluster.rewrite_message = cluster.rewrite_message, lower_level
    cluster.run_until_epoch(plan.epoch)
    assert cluster.read_records()[-1].refusals == ((0, satellite, Admission.NO_TRANSFERS),)
    cluster.rewrite_message = keep_message
    cluster.run_until_epoch(LAST_EPOCH)
    assert cluster.check_history().violations == []


def test_restoration_spans_many_rounds(tmp_path):
    overrides = {"planner.policy": "none", "data.tiles_per_satellite": 10}
    cluster = start_cluster(tmp_path, False, overrides | {"energy.allowance_wh_per_orbit": 1000})
    cluster.run_until_epoch(1)
    replace_disk(cluster, RELAY, {})
    cluster.run_until_epoch(LAST_EPOCH)
    times_s = list_handoff_times(cluster)
    assert len(times_s) >= 2
    assert cluster.leader.committed.ownership.counts[1].sum() == 10 - len(times_s)
    assert cluster.check_history().violations == []


def find_later_chunk(run):
    """Return a chunk of the first tile that the relay forwarded out of ground reach."""
    return run.find_event(Sent, lambda sent: sent.plan_age > 0 and sent.source == RELAY)[1]


def omit_chunk(run):
    run.events.remove(find_later_chunk(run))


def omit_chunk_to_relay(run):
    del run.events[run.find_event(Sent, lambda sent: sent.plan_age and sent.target == RELAY)[0]]


def send_chunk_ahead_of_mission_time(run):
    sent = run.find_event(Sent, lambda sent: sent.plan_age > 2)[1]
    run.edit_event(sent, epoch=sent.epoch - 2, plan_age=sent.plan_age - 2)


def charge_less_than_the_pace_of_the_hop(run):
    sent = find_later_chunk(run)
    run.edit_event(sent, bits=0.99 * sent.bits)


def claim_report_from_out_of_reach(run):
    _, commit = run.find_commit(lambda commit: not commit.reported.all())
    run.edit_record(commit, reported=np.ones_like(commit.reported))


def debit_only_until_deadline(run):
    sent = find_later_chunk(run)
    plan, _ = run.find_commit(lambda commit: commit.epoch == sent.epoch - sent.plan_age)
    _, debit = run.find_event(
        Debited, lambda event: (event.satellite, event.epoch) == (RELAY, plan.epoch)
    )
    end_s = plan.schedule.deadline_s
    loads = [(min(first, end_s), min(last, end_s), power_w) for first, last, power_w in debit.loads]
    run.edit_event(debit, loads=loads)


def hand_off_partial_tile(run):
    _, commit = run.find_commit(lambda commit: len(commit.handoffs))
    _, earlier = run.find_commit(lambda commit: commit.epoch == 4)
    for record, rows in (earlier, slice(1)), (commit, slice(1, None)):
        handoffs, epochs = commit.handoffs[rows], commit.handoff_epochs[rows]
        run.edit_record(record, handoffs=handoffs, handoff_epochs=epochs)


def rely_on_receipt_of_earlier_epoch(run):
    _, receipt = run.find_event(ReceiptIssued)
    run.edit_event(receipt, epoch=receipt.epoch - 1)


def lengthen_span(run):
    run.find_commit(lambda commit: commit.epoch == 3)[0].schedule.spans["stop"] += 100


def continue_from_relay(run):
    plan, _ = run.find_commit(lambda commit: commit.epoch == 3)
    hops = plan.schedule.hops
    hops = hops[(hops["kind"] != HopKind.TILES) | (hops["source"] != SOURCE)]
    run.edit_record(plan, schedule=replace(plan.schedule, hops=hops))


@pytest.mark.parametrize(
    ("edit", "expected_code"),
    [
        (omit_chunk, "handoff-not-sent"),
        (omit_chunk_to_relay, "causality"),
        (send_chunk_ahead_of_mission_time, "unplanned-traffic"),
        (charge_less_than_the_pace_of_the_hop, "wrong-nominal-size"),
        (claim_report_from_out_of_reach, "unreported-knowledge"),
        (debit_only_until_deadline, "uncharged-energy"),
        (hand_off_partial_tile, "causality"),
        (rely_on_receipt_of_earlier_epoch, "missing-receipt"),
        (lengthen_span, "wrong-nominal-size"),
        (continue_from_relay, "broken-route"),
    ],
)
def test_checker_reports_edit(tmp_path, edit, expected_code):
    cluster = start_cluster(tmp_path, True)
    cluster.run_until_epoch(LAST_EPOCH)
    run = Recording.from_cluster(cluster)
    assert run.check().violations == []
    edit(run)
    assert expected_code in get_codes(run.check())
