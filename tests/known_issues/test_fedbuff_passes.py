"""Open bugs that keep FedBuff from using a working pass."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.table_jobs import SMALL_JOB, build_pass, run_scenario

pytestmark = pytest.mark.processes

FEDBUFF_JOB = SMALL_JOB | {
    "constellation.period_s": 5700,
    "data.tiles_per_satellite": 100,
    "data.skew": "iid",
    "planner.policy": "none",
    "training.algorithm": "fedbuff",
    "training.buffer_size": 2,
    "training.samples_per_round": 32,
    "training.tiles_per_s": 8,
    "training.objective": "accuracy",
    "training.horizon_s": 6000,
}


def build_passes(station, delay_s=0):
    """Each of four satellites has a pass of 400 s, less delay_s, in every 1,000 s."""
    return [
        build_pass(station, satellite, start_s + delay_s, start_s + 400)
        for satellite in range(4)
        for start_s in range(200 * satellite, 8000, 1000)
    ]


@mark_known_issue("an epoch ends before the update on the slower downlink has arrived")
def test_updates_arrive_over_a_slower_downlink(tmp_path):
    """An update of sat1 takes 9 s, so over 30 fit into the contact."""
    contacts = [build_pass(0, 0, 0, 600), build_pass(1, 1, 0, 600, [1e8, 2.5e7])]
    settings = FEDBUFF_JOB | {"training.buffer_size": 1, "training.same_pass_return": True}
    result = run_scenario(tmp_path, settings | {"training.horizon_s": 600}, contacts=contacts)
    trainers = list(result.satellites.query("sample_count > 0")["satellite"])
    with guard_setup():
        assert trainers.count("sat0") >= 5
    assert trainers.count("sat1") >= 5


@mark_known_issue("every session goes to the station whose contact opens first")
def test_sessions_avoid_a_crashed_station(tmp_path):
    contacts, faults = build_passes(0) + build_passes(1, 10), [(50, "crash", "gs0", 6000)]
    result = run_scenario(tmp_path, FEDBUFF_JOB, contacts=contacts, faults=faults)
    assert result.summary["round_count"] >= 4


@mark_known_issue("sessions ignore the rate that a station has measured")
def test_sessions_continue_at_a_twentieth_of_the_rate(tmp_path):
    """During the fault, a model and an update take 44 s each."""
    faults = [(50, "slow_link", "all", 6000, 0.05)]
    result = run_scenario(tmp_path, FEDBUFF_JOB, contacts=build_passes(0), faults=faults)
    assert result.summary["round_count"] >= 3


@mark_known_issue("the window of an epoch is sized for updates at the nominal rate")
def test_steps_continue_after_all_links_slow_down(tmp_path):
    """An update takes 44 s before the fault, and 442 s during it."""
    contacts = [build_pass(index, index, 0, 9000, [5e6]) for index in range(4)]
    settings = FEDBUFF_JOB | {"training.horizon_s": 9000}
    faults = [(100, "slow_link", "all", 9000, 0.1)]
    result = run_scenario(tmp_path, settings, contacts=contacts, faults=faults)
    assert (result.rounds["mission_time_s"] > 100).any()
