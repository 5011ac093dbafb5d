"""Broadcasts and partial sums that take several messages on each hop."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from support.rounds import unpack_update

from orbital_rebalancer.protocol.messages import (
    EncodedReports,
    ModelChunk,
    NodeReport,
    ReportMessage,
    RoundHeader,
    SumChunk,
    Tag,
)
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.protocol.satellite.partial_sum import PartialSum
from orbital_rebalancer.protocol.satellite.sum_relay import SumRelay, truncate_reports
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Sent, Trained
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.codecs.packing import add_updates, pack_values
from orbital_rebalancer.training.codecs.update_pieces import join_update, slice_update

RELAYS = {"planner.policy": "none", "constellation.satellites_per_plane": 3}
SLOW_UPLINK = {"ground.uplink_rate_bps": 1e7}
TAG, PIECE_COUNT = Tag(1, 1, 0), 3


def build_cluster(overrides, piece_byte_count):
    job = build_custom_job(RELAYS | {"training.algorithm": "fedavgm"} | overrides)
    model = replace(job.build_leader_config(0).model, piece_byte_count=piece_byte_count)
    return InProcessCluster(job, model=model)


def draw_update(seed, value_count=101, value_bits=7):
    rng = np.random.default_rng(seed)
    packed = pack_values(rng.integers(0, 2**value_bits, value_count, np.uint32), value_bits)
    return PackedUpdate(1, rng.integers(-9, 9, 5), value_count, value_bits, packed)


def build_report(satellite, lost=()):
    return NodeReport(satellite, 0, b"", [], 4, b"\1", 0, [], list(lost))


@pytest.mark.parametrize("value_count", [0, 5, 64, 1001])
@pytest.mark.parametrize("value_bits", [3, 7, 15])
def test_sum_of_pieces_is_the_sum_of_updates(value_count, value_bits):
    updates = [draw_update(seed, value_count, value_bits) for seed in range(3)]
    pieces = [
        add_updates([slice_update(update, index, 7) for update in updates]) for index in range(7)
    ]
    assert np.array_equal(unpack_update(join_update(pieces)), sum(map(unpack_update, updates)))


@pytest.mark.simulated
@pytest.mark.parametrize("overrides", [{}, SLOW_UPLINK])
def test_piece_size_does_not_change_the_model(overrides):
    whole, cut = (build_cluster(overrides, byte_count) for byte_count in (2**20, 1000))
    for cluster in (whole, cut):
        cluster.run_until_epoch(3)
        assert cluster.leader.committed.model_version == 3
        assert not cluster.check_history().violations
    assert whole.leader.committed.files == cut.leader.committed.files
    sent = [event for event in cut.events if isinstance(event, Sent)]
    assert max(event.tensor_byte_count for event in sent) < cut.job.trainer.parameter_count / 3
    assert any(event.kind == HopKind.MODEL for event in sent) == bool(overrides)


@pytest.mark.simulated
@pytest.mark.parametrize("overrides", [{}, SLOW_UPLINK])
@pytest.mark.parametrize("change", [{"data": None}, {"index": 2}], ids=["ended", "gap"])
def test_satellite_with_part_of_the_model_reports_without_training(overrides, change):
    cluster, receivers = build_cluster(overrides, 1000), []

    def decline_one_stream(endpoint, message):
        if receivers or not isinstance(message, ModelChunk) or message.index != 1:
            return message
        receivers.append(endpoint)
        return msgspec.structs.replace(message, **change)

    cluster.rewrite_message = decline_one_stream
    cluster.run_until_epoch(1)
    assert cluster.read_records()[-1].reported.all()
    assert receivers[0] not in {
        event.satellite for event in cluster.events if type(event) is Trained
    }
    assert not cluster.check_history().violations


def relay_sums(failing_end_s=None, delivered_chunk_count=0):
    """Satellite 0 forwards from 10 s on. Child 2 fails if its hop has failing_end_s."""

    def build_hop(source, target, start_s, end_s):
        return Hop(HopKind.REDUCE, True, source, target, 0, -1, start_s, end_s, 1e6)

    child_hops = [build_hop(1, 0, 9, 11), build_hop(2, 0, 8, failing_end_s or 11)]
    header = RoundHeader(sum_piece_count=PIECE_COUNT)
    relay, total = SumRelay(TAG, header, build_hop(0, 9, 10, 12), child_hops), PartialSum()
    forwarded_counts = []

    def forward_chunks():
        sends = list(relay.build_chunk_sends(draw_update(0)))
        forwarded_counts.append(len(sends))
        for send in sends:
            total.add_chunk(send.message)

    for index in range(PIECE_COUNT + 1):
        for child in (1, 2):
            piece = slice_update(draw_update(child), index - 1, PIECE_COUNT) if index else None
            if child == 2 and failing_end_s and index >= delivered_chunk_count:
                relay.remove_child(child)
            elif index < PIECE_COUNT:
                relay.add_chunk(SumChunk(TAG, child, 0.0, index, piece))
            else:
                reports = EncodedReports.from_reports([build_report(child)])
                relay.add_report(ReportMessage(TAG, child, 0.0, reports, piece))
        forward_chunks()
    total.add_report(relay.build_report_send(build_report(0), draw_update(0)).message, PIECE_COUNT)
    return total, forwarded_counts


def assert_sum_of(total, satellites):
    assert sorted(total.list_collected()) == satellites
    expected = sum(unpack_update(draw_update(satellite)) for satellite in satellites)
    assert np.array_equal(unpack_update(total.update_sum), expected)


def test_relay_forwards_each_piece_before_the_next_arrives():
    total, forwarded_counts = relay_sums()
    assert forwarded_counts == [1, 1, 1, 0]
    assert_sum_of(total, [0, 1, 2])


@pytest.mark.parametrize(("failing_end_s", "delivered_chunk_count"), [(11, 0), (9.5, 2)])
def test_child_that_fails_before_the_relay_starts_is_left_out(failing_end_s, delivered_chunk_count):
    assert_sum_of(relay_sums(failing_end_s, delivered_chunk_count)[0], [0, 1])


@pytest.mark.parametrize("delivered_chunk_count", [1, 2, 3])
def test_child_that_fails_in_mid_stream_leaves_the_updates_pending(delivered_chunk_count):
    total, _ = relay_sums(11, delivered_chunk_count)
    assert (sorted(total.reports), total.list_collected(), total.update_sum) == ([0, 1], [], None)
    total.merge([build_report(1)], draw_update(1))
    assert_sum_of(total, [1])


def test_long_list_of_lost_ranges_is_cut_to_the_hop():
    lost = [(10**6 + 2 * index, 10**6 + 2 * index + 1) for index in range(1000)]
    reports = truncate_reports([build_report(0, lost), build_report(1, lost[:3])], 2000)
    assert 1000 < len(encode(reports)) <= 2000
    assert [report.lost for report in reports] == [lost[:125], lost[:3]]
