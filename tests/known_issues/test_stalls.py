"""Open bugs that the oracle for progress reports."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.stall_cases import FOR_EVER_S, SHORT_CYCLES, build_oracle
from support.table_jobs import build_mesh, build_pass

from orbital_rebalancer.simulation.table_simulator import TableCase

pytestmark = pytest.mark.simulated


@mark_known_issue("the timeouts of a rescue are shares of the mission time")
def test_late_crash_of_a_leader_costs_a_bounded_number_of_cycles():
    rows = [*build_mesh(range(4)), build_pass(0, 1), build_pass(1, 2)]
    faults = [(550, "crash", "leader;standbys", FOR_EVER_S, "")]
    with guard_setup():
        oracle = build_oracle(TableCase(rows, faults, SHORT_CYCLES | {"training.horizon_s": 800}))
    assert oracle.list_stalls() == []


@mark_known_issue("a lease never moves between groups through the ground unless something fails")
def test_smaller_group_trains_until_the_first_pass_of_the_larger_one():
    rows = [*build_mesh(range(8)), build_pass(0, 0, 1200)]
    rows += [*build_mesh(range(8, 12)), build_pass(1, 8)]
    settings = {"training.aggregator": "orbit", "training.target_accuracy": 0.8}
    with guard_setup():
        oracle = build_oracle(TableCase(rows, [], settings))
    assert oracle.list_stalls() == []
