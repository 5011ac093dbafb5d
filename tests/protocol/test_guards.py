"""The state machines' guards, each given the input that it exists for."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from orbital_rebalancer.protocol.ground.leader import Leader
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.protocol.leading.lookahead import Lookahead
from orbital_rebalancer.protocol.messages import (
    Conflict,
    EncodedReports,
    PlanMessage,
    ReportMessage,
)
from orbital_rebalancer.protocol.satellite.partial_sum import PartialSum
from orbital_rebalancer.records.arrays import HOP
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Debited, Sent, Trained
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.codecs.packing import add_updates

pytestmark = pytest.mark.simulated

NO_TRANSFERS = {"planner.policy": "none"}


@pytest.fixture
def cluster():
    """A cluster that has committed epoch 1."""
    cluster = InProcessCluster(build_custom_job(NO_TRANSFERS))
    cluster.run_until_epoch(1)
    return cluster


def rewrite_messages(cluster, message_type, rewrite):
    cluster.rewrite_message = lambda _, message: (
        rewrite(message) if isinstance(message, message_type) else message
    )


def list_events(cluster, event_type, epoch):
    return [event for event in cluster.events if type(event) is event_type and event.epoch == epoch]


def test_each_round_samples_other_tiles(cluster):
    cluster.run_until_epoch(2)
    first, second = (
        {event.satellite: event.ranges for event in list_events(cluster, Trained, epoch)}
        for epoch in (1, 2)
    )
    satellites = first.keys() & second.keys()
    assert satellites
    assert all(first[satellite] != second[satellite] for satellite in satellites)


@pytest.mark.parametrize(("target_class_recall", "is_reached"), [(0.4, True), (0.41, False)])
def test_target_needs_the_recall_of_every_class(target_class_recall, is_reached):
    targets = {"training.target_accuracy": 0.8, "training.target_class_recall": target_class_recall}
    job, recalls = build_custom_job(NO_TRANSFERS | targets), np.array([0.4] + [0.9] * 9)
    cluster = InProcessCluster(job, evaluate=lambda parameters: recalls)
    cluster.run_until_epoch(5)
    assert isinstance(cluster.read_records()[-1], Finish) == is_reached


def test_partial_sums_that_share_a_satellite_do_not_merge(cluster):
    reports = {}

    def collect_reports(message):
        reports.update({report.satellite: report for report in message.reports})
        return message

    rewrite_messages(cluster, ReportMessage, collect_reports)
    cluster.run_until_epoch(2)
    first, second, third, *_ = reports.values()
    total = PartialSum()
    total.merge([first, second], PackedUpdate(2, np.array([1, 2]), 0, 0, np.empty(0, np.uint8)))
    total.merge([second, third], PackedUpdate(2, np.array([10, 20]), 0, 0, np.empty(0, np.uint8)))
    assert list(total.reports.values()) == [first, second]
    assert total.update_sum.exact.tolist() == [1, 2]


def test_satellite_refuses_a_plan_whose_outbound_link_is_closed(cluster):
    def replace_contacts(message):
        np.frombuffer(message.parts.hops, HOP)["contact"] += 1
        return message

    rewrite_messages(cluster, PlanMessage, replace_contacts)
    cluster.run_until_epoch(2)
    assert not cluster.read_records()[-1].reported.any()
    assert min(event.source for event in list_events(cluster, Sent, 2)) >= len(cluster.satellites)


def test_satellite_refuses_another_base_commit_for_the_same_epoch(cluster):
    plans = {}

    def collect_plans(endpoint, message):
        if isinstance(message, PlanMessage):
            plans[endpoint] = message
        return message

    cluster.rewrite_message = collect_plans
    cluster.run_until_epoch(2)
    satellite, plan = plans.popitem()
    header = msgspec.structs.replace(plan.header, base_hash=b"diverged")
    debits = list_events(cluster, Debited, 2)
    cluster.satellites[satellite].handle_event(
        msgspec.structs.replace(plan, tag=plan.tag._replace(term=2), header=header)
    )
    assert [type(notification) for notification in cluster.notifications] == [Conflict]
    assert list_events(cluster, Debited, 2) == debits


def test_leader_refuses_a_report_that_names_another_commit(cluster):
    def change_commit(message):
        report = msgspec.structs.replace(message.reports[0], previous_base_hash=b"diverged")
        reports = EncodedReports.from_reports([report, *message.reports[1:]])
        return msgspec.structs.replace(message, encoded_reports=reports)

    rewrite_messages(cluster, ReportMessage, change_commit)
    with pytest.raises(ConflictError, match="another commit"):
        cluster.run_until_epoch(2)


def test_leader_refuses_a_sum_that_counts_updates_twice(cluster):
    def double_sum(message):
        return msgspec.structs.replace(message, last_piece=add_updates([message.last_piece] * 2))

    rewrite_messages(cluster, ReportMessage, double_sum)
    with pytest.raises(AssertionError, match="not the sum of the reported contributions"):
        cluster.run_until_epoch(2)


def test_leader_refuses_a_log_with_a_broken_hash_chain(cluster):
    genesis, plan, commit = cluster.read_records()
    records = genesis, msgspec.structs.replace(plan, planning_wall_s=-1.0), commit
    leader = Leader(cluster.job.build_leader_config(0), 2)
    with pytest.raises(ConflictError, match="entry 2 breaks the hash chain"):
        next(leader.run(map(encode, records)))


def test_prepared_epoch_is_discarded_if_other_satellites_are_silent(cluster):
    job, before = cluster.job, cluster.leader.committed
    cluster.run_until_epoch(2)
    plan, after = cluster.read_records()[-2], cluster.leader.committed
    lookahead = Lookahead(job.planner, job.world.energy, before, plan)
    lookahead.prepare_next_epoch(lambda: 0.0)
    assert lookahead.find_prepared(after) is not None
    assert lookahead.find_prepared(replace(after, silent=np.arange(len(after.silent)) == 0)) is None
