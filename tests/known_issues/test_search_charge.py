"""An open bug in the mission time that a strategy search is charged."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.orbit_jobs import wrap_function

from orbital_rebalancer.planning.forecast.rollout import Rollout
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.scenario import planning_charge
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated


@mark_known_issue("the charge follows from the satellites and the classes, not from the roll-outs")
def test_search_is_charged_for_its_rollouts(monkeypatch):
    monkeypatch.setattr(planning_charge, "MIN_CHARGE_S", 0.0)
    step_counts, starts_s = [], []

    @wrap_function(monkeypatch, Rollout, "_take_step")
    def take_step(original, self):
        step_counts[-1] += 1
        return original(self)

    for policy in "none", "planned":
        job = build_custom_job({"planner.policy": policy, "planner.planning_s": "auto"})
        snapshot = CommittedState.from_genesis(job.build_leader_config(0).genesis).build_snapshot()
        step_counts.append(0)
        starts_s.append(job.planner.schedule_epoch(snapshot).hops["start_s"].min())
    with guard_setup():
        assert step_counts[1] > 2 * step_counts[0]
    assert starts_s[1] > 2 * starts_s[0]
