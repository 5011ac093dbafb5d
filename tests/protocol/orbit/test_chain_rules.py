"""Each test runs a counterexample with the production code, and again without one rule."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    build_fault,
    build_mesh_job,
    forbid_rescuers,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
    wrap_function,
)

from orbital_rebalancer.base.ranges import unite_ranges
from orbital_rebalancer.execution.role_executor import RoleExecutor
from orbital_rebalancer.protocol.ground.energy_meter import EnergyMeter
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.protocol.messages import ReportMessage
from orbital_rebalancer.protocol.orbit import lease_manager, report_order
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder
from orbital_rebalancer.protocol.orbit.bundles import LEASE_ORBIT_COUNT, Heartbeat, Report
from orbital_rebalancer.protocol.orbit.orbit_leader import OrbitLeader
from orbital_rebalancer.protocol.satellite import admission
from orbital_rebalancer.protocol.satellite import state_machine as satellite
from orbital_rebalancer.protocol.state import committed_state
from orbital_rebalancer.records.log import Commit, Delivery, Finish, Lease, Plan, Succession

pytestmark = pytest.mark.simulated

FORK = [build_fault("partition", (0, 2, 4), 15, 60)]
"""Separates the leader from its standby sat1. Each side keeps a station."""
ISOLATED_LEADER = [build_fault("partition", (0, 1), 15, 80)]


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_mesh_job(tmp_path_factory.mktemp("mesh"), **{"ground.archive": False})


def list_causes(cluster):
    return [record.cause for record in list_records(cluster, Succession)]


def commit_any_report(patch):
    patch.setattr(report_order, "slice_entries", lambda parent_hash, entries, head_hash: entries)


def test_duplicate_report_is_not_applied_twice(job, monkeypatch):
    @wrap_function(monkeypatch, BundleForwarder, "post_bundle")
    def post_twice(original, self, destination, bundle, *arguments):
        for _ in range(1 + isinstance(bundle, Report)):
            name = original(self, destination, bundle, *arguments)
        return name

    assert get_violation_codes(run_job(job)) == set()
    commit_any_report(monkeypatch)
    assert "version-not-consecutive" in get_violation_codes(run_job(job))


def test_ground_does_not_join_two_forks(job, monkeypatch):
    cluster = run_job(job, FORK, standbys=(1,))
    assert "takeover" in list_causes(cluster)
    assert get_violation_codes(cluster) == set()
    commit_any_report(monkeypatch)
    with pytest.raises(ConflictError, match="breaks the hash chain"):
        run_job(job, FORK, standbys=(1,))


def test_lease_entry_keeps_a_revoked_fork_from_committing(job, monkeypatch):
    forbid_rescuers(monkeypatch)

    @wrap_function(monkeypatch, lease_manager, "join_fragments")
    def delay_first_checkpoint(original, fragments):
        """It gets the next lease's number, so that only the hash chain can refuse it."""
        bundle = original(fragments)
        if bundle.tensors and bundle.lease == 1:
            delayed.append(bundle)
            return Heartbeat(lease=1, leader=None, next_arrival_s=0.0)
        return replace(delayed.pop(), lease=bundle.lease) if bundle.tensors and delayed else bundle

    delayed, faults = [], [build_fault("crash", (0,), 15, 1000)]
    cluster = run_job(job, faults)
    assert min(list_version_times_s(cluster)) > list_records(cluster, Lease)[2].time_s
    assert get_violation_codes(cluster) == set()
    commit_any_report(monkeypatch)
    with pytest.raises(ConflictError, match="breaks the hash chain"):
        run_job(job, faults)


def test_rounds_commit_only_with_their_checkpoint(job, monkeypatch):
    cluster = run_job(job)
    assert list_version_times_s(cluster)
    assert get_violation_codes(cluster) == set()
    monkeypatch.setattr(
        lease_manager, "Delivery", lambda **fields: Delivery(**fields | {"checkpoints": ()})
    )
    assert "round-without-version" in get_violation_codes(run_job(job))


def test_rescuer_follows_when_only_the_losing_fork_survives(job, monkeypatch):
    faults = [*FORK, build_fault("crash", (0,), 45, 1000)]
    cluster = run_job(job, faults, standbys=(1,))
    assert list_causes(cluster)[:3] == ["lease", "takeover", "rescue"]
    assert max(list_version_times_s(cluster)) > 60
    monkeypatch.setattr(lease_manager, "HEARTBEAT_SLACK_S", math.inf)
    assert max(list_version_times_s(run_job(job, faults, standbys=(1,)))) < 60


def test_report_of_another_plan_is_not_counted(job, monkeypatch):
    @wrap_function(monkeypatch, RoleExecutor, "add_report")
    def replace_third_report_by_second(original, self, message):
        messages.append(message)
        if message.tag.epoch != 3:
            original(self, message)
        elif isinstance(message, ReportMessage):
            for earlier in messages:
                if earlier.tag.epoch == 2:
                    original(self, replace(earlier, tag=message.tag) if ignores_epoch else earlier)

    messages, ignores_epoch = [], False
    assert get_violation_codes(run_job(job)) == set()
    messages, ignores_epoch = [], True
    assert "contribution-not-trained" in get_violation_codes(run_job(job))


def test_satellite_serves_one_fork_after_another(job, monkeypatch):
    cluster = run_job(job, ISOLATED_LEADER, standbys=(2,))
    assert "takeover" in list_causes(cluster)
    assert list_records(cluster, Commit)[-1].reported.all()
    assert get_violation_codes(cluster) == set()

    @wrap_function(monkeypatch, OrbitLeader, "_plan_epoch")
    def number_epochs_by_fork(original, self, epoch):
        return original(self, self._replica.state.epoch + 1)

    with pytest.raises((ConflictError, TimeoutError)):
        run_job(job, ISOLATED_LEADER, standbys=(2,))


def test_former_owner_does_not_train_on_its_retained_copy(tmp_path, monkeypatch):
    policy = "orbital_rebalancer.simulation.jobs:DeliveryPolicy"
    job = build_mesh_job(tmp_path, **{"planner.policy": policy})
    assert get_violation_codes(run_job(job)) == set()

    @wrap_function(monkeypatch, satellite, "select_owned")
    def treat_every_copy_as_owned(original, rows, *args):
        return unite_ranges(original(rows, *args), map(tuple, rows[:, :2].tolist()))

    assert "trained-unowned-tile" in get_violation_codes(run_job(job))


def test_former_owner_waits_for_the_ground_to_commit(job, monkeypatch):
    assert get_violation_codes(run_job(job, ISOLATED_LEADER)) == set()

    @wrap_function(monkeypatch, committed_state, "release_copies")
    def release_provisional_handoffs(original, retained, ownership, is_verified, epoch, *args):
        return original(retained, ownership, is_verified, math.inf, *args)

    assert "deleted-owned-tile" in get_violation_codes(run_job(job, ISOLATED_LEADER))


def test_former_owner_waits_for_the_owner_to_verify(job, monkeypatch):
    faults = [build_fault("wipe_disk", (1,), 25, 90)]
    cluster = run_job(job, faults)
    assert any(commit.returns for commit in list_records(cluster, Commit))
    assert get_violation_codes(cluster) == set()

    @wrap_function(monkeypatch, committed_state, "release_copies")
    def release_without_a_report(original, retained, ownership, is_verified, *args):
        return original(retained, ownership, np.ones_like(is_verified), *args)

    assert "delete-before-release" in get_violation_codes(run_job(job, faults))


def test_satellite_counts_the_debits_of_every_fork(job, monkeypatch):
    assert get_violation_codes(run_job(job, ISOLATED_LEADER)) == set()

    @wrap_function(monkeypatch, admission, "get_start_level_wh")
    def trust_the_plan(original, energy, account, start_s, bound_wh):
        return bound_wh if bound_wh < math.inf else original(energy, account, start_s, bound_wh)

    assert "energy-refunded" in get_violation_codes(run_job(job, ISOLATED_LEADER))


def test_wiped_satellite_reads_its_gauge(job, monkeypatch):
    faults = [*ISOLATED_LEADER, build_fault("wipe_disk", (0, 1), 70, 76)]
    assert get_violation_codes(run_job(job, faults)) == set()

    @wrap_function(monkeypatch, satellite, "apply_gauge")
    def trust_the_next_plan(original, energy, account, gauge, time_s):
        return original(energy, account, job.build_initial_gauge(1), time_s)

    assert "energy-refunded" in get_violation_codes(run_job(job, faults))


def test_leader_stops_when_its_lease_expires(tmp_path, monkeypatch):
    settings = {"constellation.period_s": 10, "energy.allowance_wh_per_orbit": 0.7}
    job = build_mesh_job(tmp_path, **settings)

    def has_plan_after_expiry():
        cluster = run_job(job, ISOLATED_LEADER)
        schedules = [plan.schedule for plan in list_records(cluster, Plan)]
        expiry_s = ISOLATED_LEADER[0].time_s + LEASE_ORBIT_COUNT * 10
        return any(schedule.leader == 0 and schedule.start_s > expiry_s for schedule in schedules)

    assert not has_plan_after_expiry()

    @wrap_function(monkeypatch, OrbitLeader, "lead_epoch")
    def ignore_expiry(original, self, *args):
        self._replica.renewal = replace(self._replica.renewal, expiry_s=math.inf)
        return original(self, *args)

    assert has_plan_after_expiry()


def test_meter_stops_two_forks_at_the_budget(tmp_path, monkeypatch):
    job = build_mesh_job(tmp_path, **{"training.energy_budget_wh": 2, "training.horizon_s": 400})
    faults = [build_fault("partition", (0, 1), 15, 400)]

    @wrap_function(monkeypatch, OrbitLeader, "_plan_epoch")
    def keep_the_standby(original, self, epoch):
        plan = yield from original(self, epoch)
        if isinstance(plan, Plan) and plan.schedule.leader == 0:
            return replace(plan, schedule=replace(plan.schedule, standbys=(2,)))
        return plan

    cluster = run_job(job, faults, standbys=(2,))
    assert "takeover" in list_causes(cluster)
    assert "energy_budget_wh = 2 is exhausted" in list_records(cluster, Finish)[0].reason
    assert get_violation_codes(cluster) == set()

    monkeypatch.setattr(EnergyMeter, "find_excess", lambda *_: None)
    assert "budget-exceeded" in get_violation_codes(run_job(job, faults, standbys=(2,)))
