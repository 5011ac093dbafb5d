"""Links and satellites fail in seeded bursts, which `check` recomputes."""

import numpy as np
import pytest
from support.orbit_jobs import build_mesh_job
from support.recording import get_codes
from support.true_worlds import record_job

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.traffic.bursts import BurstCheck
from orbital_rebalancer.execution.bursts import LinkBursts, SatelliteOutages
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.execution.random_faults import draw_faults
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import FaultSettings, Scenario

SATELLITE_COUNT = 500
SCENARIO = Scenario(
    seed=7,
    faults=FaultSettings(
        contact_failure_share=0.2, ground_contact_failure_share=0.35, satellite_outage_share=0.15
    ),
)
SHARES = {
    "faults.contact_failure_share": 0.15,
    "faults.ground_contact_failure_share": 0.3,
    "faults.satellite_outage_share": 0.1,
    "faults.burst_s": 7,
    "training.horizon_s": 300,
}


def build_schedule(checkpoint=None, satellites=range(SATELLITE_COUNT)):
    outages = SatelliteOutages(SCENARIO, SATELLITE_COUNT)
    return FaultSchedule([], satellites, checkpoint, outages=outages)


@pytest.mark.parametrize(("first_target", "share"), [(250, 0.2), (SATELLITE_COUNT, 0.35)])
def test_links_are_down_for_their_share_of_the_time(first_target, share):
    rng, bursts = np.random.default_rng(0), LinkBursts(SCENARIO, SATELLITE_COUNT)
    sources, targets = rng.integers(250, size=20_000), first_target + rng.integers(250, size=20_000)
    times_s = rng.uniform(0, 1e7, len(sources))
    check = BurstCheck(SCENARIO, SATELLITE_COUNT, Findings())
    shares = []
    for duration_s in (0, 1, 500):
        columns = sources, targets, times_s, times_s + duration_s
        rows = list(zip(*(column.tolist() for column in columns), strict=True))
        is_down = [bursts.is_link_down(*row) for row in rows]
        assert is_down == [bursts.is_link_down(row[1], row[0], *row[2:]) for row in rows]
        assert is_down == check.find_cut_links(*columns).tolist()
        shares.append(np.mean(is_down))
    assert shares[:2] == pytest.approx([share] * 2, abs=0.01)
    assert shares[2] == pytest.approx(1 - (1 - share) ** (1 + 500 / 240), abs=0.02)


def test_share_of_satellites_is_down_from_the_start():
    schedule, check = build_schedule(), BurstCheck(SCENARIO, SATELLITE_COUNT, Findings())
    nodes, counts = np.arange(SATELLITE_COUNT), []
    for epoch, time_s in enumerate(np.arange(0.5, 20_000, 97).tolist()):
        boundary = schedule.begin_attempt(epoch, time_s, time_s + 97, {})
        is_down = check.find_down_nodes(nodes, np.full(len(nodes), time_s))
        assert boundary.dead == set(nodes[is_down].tolist())
        assert len(boundary.armed) < 25
        counts.append(len(boundary.dead))
    assert np.mean(counts) / SATELLITE_COUNT == pytest.approx(0.15, abs=0.01)
    assert counts[0] / SATELLITE_COUNT == pytest.approx(0.15, abs=0.05)


def test_restarted_host_continues_the_outages_of_its_satellites():
    schedule, local = build_schedule(), range(100, 200)
    restarted = build_schedule(satellites=local)
    for epoch, time_s in enumerate(range(0, 3000, 300), 1):
        expected = schedule.begin_attempt(epoch, time_s, time_s + 300, {})
        restarted = build_schedule(restarted.checkpoint, local)
        boundary = restarted.begin_attempt(epoch, time_s, time_s + 300, {})
        assert (boundary.dead, boundary.armed) == (expected.dead & {*local}, expected.armed)
        assert boundary.fired == [item for item in expected.fired if item[2] in local]
        assert set(boundary.begun) >= set(expected.begun)
        assert restarted.build_timeline(SATELLITE_COUNT) == schedule.build_timeline(SATELLITE_COUNT)


def test_timeline_stops_at_every_start_and_end_of_an_outage():
    schedule, time_s, visited_s = build_schedule(), 0.0, set()
    while time_s < 1000:
        schedule.begin_attempt(0, time_s, time_s, {}, is_led_by_ground=False)
        visited_s.add(time_s)
        time_s = schedule.build_timeline(SATELLITE_COUNT).next_fault_s
    faults = dict(SatelliteOutages(SCENARIO, SATELLITE_COUNT).iterate_faults(0, 700)).values()
    assert visited_s >= {time_s for fault in faults for time_s in (fault.time_s, fault.end_s)}


def test_satellite_in_an_outage_has_no_carrier():
    boundary = build_schedule().begin_attempt(1, 500, 500, {})
    gate = FaultGate(boundary.armed, None, SATELLITE_COUNT)
    nodes = range(SATELLITE_COUNT)
    assert {node for node in nodes if not gate.has_carrier(node, 999, 501)} >= boundary.dead
    assert any(gate.has_carrier(node, 999, 501) for node in nodes)


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_run_with_bursts_passes_check(tmp_path, aggregator):
    run = record_job(build_mesh_job(tmp_path, **SHARES, **{"training.aggregator": aggregator}))
    assert run.check().violations == []
    run.find_commit(lambda commit: commit.get_round() is not None and commit.time_s > 150)
    _, outage = run.find_event(FaultInjected)
    run.edit_event(outage, duration_s=outage.duration_s / 2)
    assert "fault-mismatch" in get_codes(run.check())


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("key", "code"),
    [
        ("contact_failure_share", "traffic-across-fault"),
        ("ground_contact_failure_share", "causality"),
        ("satellite_outage_share", "action-during-outage"),
    ],
)
def test_check_finds_a_run_that_ignored_a_share(tmp_path, key, code):
    run = record_job(build_mesh_job(tmp_path, **{"faults.burst_s": 7}))
    run.edit_scenario("faults", **{key: 0.5})
    assert code in get_codes(run.check())


@pytest.mark.simulated
def test_random_faults_per_hour_count_each_second_once(tmp_path):
    job = build_mesh_job(tmp_path)
    plan = record_job(job).find_record(Plan, lambda plan: len(plan.schedule.training))
    start_s, deadline_s = plan.schedule.start_s, plan.schedule.deadline_s
    rate = 3600 * 1000 / (deadline_s - start_s)
    scenario = apply_overrides(job.scenario, {"faults.random_per_hour": rate}, validate=False)
    counts = [
        len(draw_faults(scenario, plan, 4, earlier_deadline_s))
        for earlier_deadline_s in (-1.0, (start_s + deadline_s) / 2, deadline_s)
    ]
    assert counts == pytest.approx([1000, 500, 0], rel=0.15)


def test_outages_stay_armed_when_a_new_time_service_starts_within_a_plan():
    schedule = build_schedule()
    armed = schedule.begin_attempt(3, 100, 200, {}, is_led_by_ground=False).armed
    assert schedule.begin_attempt(0, 100, 100, {}, is_led_by_ground=False).armed == armed
