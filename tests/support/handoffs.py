"""A job with one handoff, and the replacement of a satellite's disk."""

import dataclasses

from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
)

from orbital_rebalancer.base.ranges import merge_ranges, subtract_ranges
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Debited, Deleted, DiskDamaged
from orbital_rebalancer.records.log import Commit, Plan

SENDER, RECEIVER = 1, 3
DELIVERY_POLICY = "orbital_rebalancer.simulation.jobs:DeliveryPolicy"


@dataclasses.dataclass
class Move:
    """Three tiles move from SENDER to RECEIVER. The times are those of the run without faults."""

    job: object

    def __post_init__(self):
        cluster = self.run_job()
        commit = next(commit for commit in list_records(cluster, Commit) if len(commit.handoffs))
        plans = {plan.epoch: plan.schedule for plan in list_records(cluster, Plan)}
        hops = plans[commit.epoch].hops
        self.tiles = merge_ranges(commit.handoffs[["first", "stop"]].tolist())
        self.arrival_s = hops["end_s"][hops["kind"] == HopKind.TILES].max() + 0.01
        self.handoff_s = commit.time_s
        deletions = [event for event in cluster.events if type(event) is Deleted]
        assert [(event.satellite, event.ranges) for event in deletions] == [(SENDER, self.tiles)]
        earlier_events = cluster.events[: cluster.events.index(deletions[0])]
        self.deletion_epoch = max(event.epoch for event in earlier_events if type(event) is Debited)

    def build_cluster(self, faults=()):
        is_led_by_ground = self.job.scenario.training.aggregator == "ground"
        planner = self.job.planner if is_led_by_ground else ScriptedPlanner(self.job.planner)
        return build_cluster(self.job, faults, planner)

    def run_job(self, faults=()):
        return run_until(self.build_cluster(faults))

    def assert_tiles_survive(self, cluster, holder):
        """The tiles have returned to holder, if that is not None. The policy may move them on."""
        returns = [row for commit in list_records(cluster, Commit) for row in commit.returns]
        returned = merge_ranges(row[1:] for row in returns if row[0] == holder)
        assert subtract_ranges(self.tiles, returned) == [] if holder else not returns
        ownership = cluster.leader.committed.ownership
        absent = self.tiles
        for owner, executor in enumerate(cluster.satellites):
            owned = list_intervals(ownership, (ownership.owners == owner) & ~ownership.is_missing)
            absent = subtract_ranges(
                absent, subtract_ranges(owned, subtract_ranges(owned, executor._store.held))
            )
        assert absent == []
        assert get_violation_codes(cluster) == set()


def run_until(cluster, time_s=float("inf")):
    while cluster.leader.journal.time_s < time_s and cluster.run_step():
        pass
    return cluster


def replace_disk(cluster, satellite, files):
    cluster.record_event(DiskDamaged(satellite, "stale_live_disk"))
    cluster.disks[satellite].replace_files(files)


def build_move(directory, aggregator, **settings):
    settings |= {
        "ground.archive": False,
        "planner.policy": DELIVERY_POLICY,
        "training.aggregator": aggregator,
        "training.horizon_s": 260,
        "training.max_contact_wait_s": 5,
    }
    return Move(build_mesh_job(directory, **settings))
