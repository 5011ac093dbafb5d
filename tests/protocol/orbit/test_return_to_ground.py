"""Once a lease has ended, the ground amends its own rounds and corrects its battery estimates."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    run_job,
    write_contacts,
)

from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated

GROUND = 4


class ReturningPlanner:
    """sat0 leads epoch 2, and the ground all later ones."""

    def __init__(self, orbit_planner, ground_planner):
        self._orbit_planner, self._ground_planner = orbit_planner, ground_planner
        self.schedule_amendment = ground_planner.schedule_amendment

    def schedule_epoch(self, snapshot):
        if snapshot.epoch > 2:
            return self._ground_planner.schedule_epoch(snapshot)
        schedule = self._orbit_planner.schedule_epoch(snapshot)
        return replace(schedule, standbys=(), successor=0 if snapshot.epoch == 1 else GROUND)


def test_amendment_has_the_number_of_its_epoch_although_a_fork_has_used_others(tmp_path):
    job = build_mesh_job(tmp_path, **{"training.aggregator": "ground"})
    cluster = build_cluster(job, planner=job.planner)
    cluster.run_until_epoch(1)
    outcome = EpochOutcome(CommittedState.from_genesis(cluster.read_records()[0]), job.world.energy)
    outcome.plans.append(replace(list_records(cluster, Plan)[0], epoch=5))
    assert outcome.build_amendment_snapshot().epoch == 5


def test_new_coordinator_collects_the_updates_of_a_round_after_a_lease(tmp_path):
    job = build_mesh_job(tmp_path, **{"training.horizon_s": 80})
    ground_job = build_mesh_job(tmp_path, **{"training.aggregator": "ground"})
    planner = ReturningPlanner(job.planner, ground_job.planner)

    def run_job(faults):
        cluster = build_cluster(job, faults, planner)
        while cluster.run_step():
            pass
        assert get_violation_codes(cluster) == set()
        return cluster

    plan = next(plan for plan in list_records(run_job([]), Plan) if plan.epoch > 2 and plan.round)
    assert plan.schedule.leader is None
    cluster = run_job([Fault(plan.schedule.training["end_s"].max(), "crash", (), True, 1.0)])
    assert [item.epoch for item in list_records(cluster, Plan) if item.attempt] == [plan.epoch]
    assert next(item for item in list_records(cluster, Commit) if item.epoch == plan.epoch).model


def test_tiles_are_restored_through_a_relay_that_checkpoints_have_drained(tmp_path):
    """The ground corrects its battery estimate of a satellite that refuses a plan."""
    settings = write_contacts(tmp_path, ["gs0,sat3,0,9000,1e6"]) | {
        "data.tile_bytes": 1e5,
        "energy.allowance_wh_per_orbit": 20,
        "energy.initial_wh": 48.6,
        "planner.policy": "none",
        "training.horizon_s": 4000,
        "training.max_contact_wait_s": 20,
        "training.target_accuracy": 0.4,
    }
    cluster = run_job(build_mesh_job(tmp_path, **settings), [Fault(3, "wipe_disk", (1,), False, 1)])
    commits = [commit for commit in list_records(cluster, Commit) if commit.leader is None]
    assert any(len(commit.lost) for commit in commits)
    assert not cluster.leader.committed.ownership.is_missing.any()
    assert sum(bool(commit.refusals) for commit in commits) == 1
    assert get_violation_codes(cluster) == set()
