"""Background planning leaves the log unchanged, and discards few plans."""

from collections import Counter
from dataclasses import replace

import pytest

from orbital_rebalancer.protocol.effects import BeginAttempt, RunInBackground
from orbital_rebalancer.protocol.ground.leader import Leader
from orbital_rebalancer.protocol.leading.lookahead import prepare_epoch
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

EPOCH_COUNT = 8
FAULTS = {"faults.random_per_epoch": 3}


class CountingPlanner:
    def __init__(self, planner):
        self._planner, self.plan_counts = planner, Counter()
        self.schedule_amendment = planner.schedule_amendment

    def schedule_epoch(self, snapshot):
        self.plan_counts[snapshot.epoch] += 1
        return self._planner.schedule_epoch(snapshot)


class BackgroundCluster(InProcessCluster):
    def _execute_leader_effect(self, effect):
        if isinstance(effect, RunInBackground):
            effect.task()
        return super()._execute_leader_effect(effect)


def run_cluster(cluster_type, settings):
    """Return the log's payloads, and the number of schedule_epoch calls per epoch."""
    job = build_custom_job(settings)
    planner = CountingPlanner(job.planner)
    cluster = cluster_type(job, planner=planner, read_clock_s=lambda: 0.0)
    cluster.run_until_epoch(EPOCH_COUNT)
    assert cluster.leader.committed.epoch == EPOCH_COUNT
    return [entry.payload for entry in cluster.log.read_entries()], planner.plan_counts


@pytest.mark.simulated
@pytest.mark.parametrize("settings", [{}, FAULTS])
def test_background_planning_leaves_the_log_unchanged(settings):
    assert run_cluster(BackgroundCluster, settings)[0] == run_cluster(InProcessCluster, settings)[0]


@pytest.mark.simulated
def test_each_epoch_is_planned_once_without_faults():
    assert set(run_cluster(BackgroundCluster, {})[1].values()) == {1}


@pytest.mark.simulated
def test_no_plan_is_speculative_after_a_misprediction():
    _, plan_counts = run_cluster(BackgroundCluster, FAULTS)
    replanned_epochs = {epoch for epoch, count in plan_counts.items() if count > 1}
    assert replanned_epochs
    assert replanned_epochs.isdisjoint(epoch + 1 for epoch in replanned_epochs)


@pytest.mark.parametrize(("initial_time_s", "expected_plan_count"), [(0.0, 0), (1.0, 1)])
def test_prepared_first_epoch_is_used_only_if_its_state_matches(
    initial_time_s, expected_plan_count
):
    job = build_custom_job({})
    planner = CountingPlanner(job.planner)
    config = replace(job.build_leader_config(0), planner=planner)
    committed = replace(CommittedState.from_genesis(config.genesis), time_s=initial_time_s)
    prepared = prepare_epoch(job.planner, committed, config.read_clock_s)
    effects = Leader(config, 1, lambda: prepared).run([])
    attempt = next(effect for effect in effects if isinstance(effect, BeginAttempt))
    assert (attempt.plan.schedule.start_s, planner.plan_counts[1]) == (0, expected_plan_count)
