import pytest

from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.protocol.effects import AdvanceTime
from orbital_rebalancer.scenario.faults import Fault

LOCAL_SATELLITES = range(4)
STATION = 8


def start_schedule(*faults):
    schedule = FaultSchedule(faults, LOCAL_SATELLITES)
    assert not any(schedule.begin_attempt(1, 0, 1, {}))
    return schedule


def test_fault_is_armed_at_its_time_and_fires_once_for_each_local_target():
    fault = Fault(15, "crash", (1, 2, 6), False, 0)
    schedule = start_schedule(fault)
    assert not any(schedule.begin_attempt(2, 1, 14, {}))
    boundary = schedule.begin_attempt(3, 14, 20, {})
    assert [event.fault_id for event in boundary.begun] == ["row-0"]
    assert (boundary.armed, boundary.fired) == ([fault], [])
    boundary = schedule.begin_attempt(4, 20, 30, {})
    assert boundary.fired == [("row-0", fault, 1), ("row-0", fault, 2)]
    assert boundary.begun == boundary.armed == []
    assert not any(schedule.begin_attempt(5, 30, 40, {}))


@pytest.mark.parametrize("kind", ["crash", "pause", "wipe_disk"])
def test_fault_ends_at_the_first_boundary_after_its_duration(kind):
    schedule = start_schedule(Fault(15, kind, (1,), False, 20))
    for start_s, expected in [(10, set()), (20, {1}), (34.9, {1}), (35, set())]:
        boundary = schedule.begin_attempt(2, start_s, start_s + 10, {})
        expected_sets = (expected, set()) if kind == "pause" else (set(), expected)
        assert (boundary.paused, boundary.dead) == expected_sets


def test_restarted_launcher_does_not_repeat_earlier_faults():
    faults = [Fault(5, "wipe_disk", (0,), False, 0), Fault(5, "crash", (1,), False, 100)]
    faults.append(Fault(5, "crash", (), True, 45))
    boundary = FaultSchedule(faults, LOCAL_SATELLITES).begin_attempt(5, 50, 60, {}, True, 50)
    assert (boundary.fired, boundary.dead) == ([], {1})
    assert (boundary.leader_fault, boundary.outage_s) == (None, 0)


@pytest.mark.parametrize("kind", ["stale_disk", "stale_live_disk"])
def test_stale_disk_is_copied_once_its_age_before_the_fault(kind):
    schedule = start_schedule(Fault(50, kind, (3, 4), False, 30))
    snapshots = [schedule.begin_attempt(2, 1, end_s, {}).snapshots for end_s in (19, 25, 60)]
    assert snapshots == [[], [("row-0", 3)], []]
    boundary = schedule.begin_attempt(3, 51, 60, {})
    assert (len(boundary.fired), boundary.armed, boundary.dead) == (1, [], set())


def test_leader_faults_fire_once_in_order_and_their_outages_add_up():
    late, early = Fault(18, "pause", (), True, 7), Fault(12, "crash", (), True, 5)
    schedule = start_schedule(late, early)
    attempts = [(1, 1, 10), (2, 10, 20), (2, 10, 20), (2, 32, 35), (3, 35, 40)]
    boundaries = [schedule.begin_attempt(*attempt, {}) for attempt in attempts]
    expected = [(None, 0), (early, 12), (late, 12), (None, 12), (None, 0)]
    assert [(boundary.leader_fault, boundary.outage_s) for boundary in boundaries] == expected


def test_host_that_missed_a_leader_fault_does_not_charge_it_on_its_return():
    schedule = start_schedule(Fault(15, "crash", (), True, 100))
    boundary = schedule.begin_attempt(9, 200, 210, {}, charged_until_s=200)
    assert (boundary.leader_fault, boundary.outage_s) == (None, 0)


@pytest.mark.parametrize("is_random", [False, True])
def test_leader_fault_during_an_outage_is_pending_after_each_restart(is_random):
    fault = Fault(25, "crash", (), True, 5)  # epoch 2 has deadline_s = 20 and outage_s = 20
    rows = [] if is_random else [fault]
    schedule = start_schedule(*rows)
    schedule.begin_attempt(2, 10, 20, {"random-2-0": fault} if is_random else {})
    for _ in range(2):
        schedule = FaultSchedule(rows, LOCAL_SATELLITES, schedule.checkpoint)
        boundary = schedule.begin_attempt(3, 40, 50, {}, charged_until_s=20)
        assert (boundary.leader_fault, boundary.outage_s) == (fault, 5)


def test_restarted_launcher_continues_from_its_checkpoint():
    schedule = start_schedule()
    schedule.begin_attempt(2, 1, 10, {"random-2-0": Fault(5, "wipe_disk", (1,), False, 100)})
    schedule.begin_attempt(3, 10, 20, {"random-3-0": Fault(15, "wipe_disk", (2,), False, 0)})
    restarted = FaultSchedule([], LOCAL_SATELLITES, schedule.checkpoint)
    expected, boundary = (
        instance.begin_attempt(4, 20, 30, {}) for instance in (schedule, restarted)
    )
    assert (len(expected.fired), expected.dead) == (1, {1})
    assert boundary._replace(begun=[]) == expected


def test_repeated_announcement_does_not_revive_a_fault():
    schedule, faults = start_schedule(), {"random-1-0": Fault(5, "crash", (1,), False, 0)}
    assert len(schedule.begin_attempt(2, 10, 20, faults).fired) == 1
    assert not any(schedule.begin_attempt(2, 10, 20, faults))


def test_attempt_reads_one_of_the_rows_that_are_not_due():
    read_indices = []

    class RecordingList(list):
        def __getitem__(self, index):
            read_indices.append(index)
            return super().__getitem__(index)

    rows = RecordingList(Fault(1e6 + index, "crash", (1,), False, 0) for index in range(1000))
    schedule = FaultSchedule(rows, LOCAL_SATELLITES)
    read_indices.clear()
    assert not any(schedule.begin_attempt(1, 0, 10, {}))
    assert read_indices == [0]


@pytest.mark.parametrize(
    ("fault", "expected_peers"),
    [
        (Fault(10, "partition", (0, 1), False, 5), {2, 3, STATION}),
        (Fault(10, "partition", (2,), False, 5), {2}),
        (Fault(10, "partition", (), True, 5), {STATION}),
        (Fault(10, "link_drop", (0, 3), False, 5), {3}),
        (Fault(10, "link_drop", (1, 3), False, 5), set()),
        (Fault(10, "link_drop", (0,), True, 5), {STATION}),
        (Fault(10, "crash", (STATION,), False, 5), {STATION}),
        (Fault(10, "pause", (STATION + 1,), False, 5), set()),
    ],
)
def test_gate_cuts_exactly_the_links_of_a_fault(fault, expected_peers):
    gate = FaultGate(start_schedule(fault).begin_attempt(2, 1, 20, {}).armed, 0, STATION)
    for time_s, expected in [(9.9, set()), (10, expected_peers)]:
        peers = (1, 2, 3, STATION)
        assert {peer for peer in peers if gate.is_link_cut(0, peer, time_s)} == expected
        assert {peer for peer in peers if gate.is_link_cut(peer, 0, time_s)} == expected


def test_gate_admits_an_earlier_effect_after_a_later_one():
    gate = FaultGate([Fault(10, "crash", (0,), False, 0)], 0, STATION)
    assert [gate.admit_effect(AdvanceTime(time_s)) for time_s in (11, 9, 10)] == [
        False,
        True,
        False,
    ]


def test_resumed_time_service_does_not_fire_a_fault_again():
    fault = Fault(15, "corrupt_disk", (1,), False, 0)
    schedule = start_schedule(fault)
    assert schedule.begin_attempt(2, 16, 16, {}, is_led_by_ground=False).fired
    resumed = FaultSchedule([fault], LOCAL_SATELLITES, schedule.checkpoint)
    for time_s in 14, 17:
        assert not resumed.begin_attempt(0, time_s, time_s, {}, is_led_by_ground=False).fired


def test_outage_that_outlasts_the_last_commit_is_charged_after_a_time_service_boundary():
    """The log of an earlier release can have a commit inside an outage."""
    fault = Fault(25, "crash", (), True, 100)
    schedule = start_schedule(fault)
    schedule.begin_attempt(2, 40, 40, {}, is_led_by_ground=False)
    boundary = schedule.begin_attempt(3, 40, 50, {}, charged_until_s=40)
    assert (boundary.leader_fault, boundary.outage_s) == (fault, 85)


def test_overlapping_outage_after_the_horizon_is_charged_but_not_recorded():
    faults = [Fault(time_s, "crash", (), True, 100) for time_s in (5, 40, 60, 311)]
    boundary = FaultSchedule(faults, LOCAL_SATELLITES, horizon_s=50).begin_attempt(1, 0, 10, {})
    assert [event.time_s for event in boundary.begun] == [5, 40]
    assert boundary.outage_s == 300


def test_crash_stays_armed_while_the_clock_is_behind_the_plan_that_reached_it():
    crash = Fault(29.0, "crash", (1,), False, 5.0)
    schedule = FaultSchedule([crash], range(4))
    assert schedule.begin_attempt(4, 26, 26, {}, is_led_by_ground=False).armed == []
    assert schedule.begin_attempt(5, 27, 30, {}, is_led_by_ground=False).armed == [crash]
    boundary = schedule.begin_attempt(5, 28, 28, {}, is_led_by_ground=False)
    assert (boundary.armed, boundary.fired, boundary.dead) == ([crash], [], set())
