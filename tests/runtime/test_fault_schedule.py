import msgspec
import pytest

from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.runtime.control import ArmedFaults
from orbital_rebalancer.runtime.fault_gate import FaultGate
from orbital_rebalancer.runtime.fault_schedule import FaultSchedule
from orbital_rebalancer.scenario.faults import Fault

LOCAL_SATELLITES = range(4)
STATION = 8


def start_schedule(*faults):
    schedule = FaultSchedule(faults, LOCAL_SATELLITES)
    assert schedule.pop_overdue(0) == []
    return schedule


def test_fault_is_armed_for_local_targets_until_each_has_fired():
    schedule = start_schedule(Fault(15, "crash", (1, 2, 6), False, 20))
    assert schedule.find_armed(14) == schedule.pop_begun(14) == {}
    assert list(schedule.pop_begun(20)) == ["row-0"]
    assert schedule.pop_begun(30) == {}
    assert schedule.find_armed(20)["row-0"].targets == (1, 2)
    assert schedule.mark_fired("row-0", 1)
    assert not schedule.mark_fired("row-0", 1)
    assert schedule.find_armed(20)["row-0"].targets == (2,)
    assert schedule.find_faulted_satellites(is_paused=False) == {1}
    assert [satellite for *_, satellite in schedule.pop_overdue(20)] == [2]
    assert schedule.pop_overdue(30) == []
    assert schedule.find_armed(30) == {}


@pytest.mark.parametrize("kind", ["crash", "pause", "wipe_disk"])
def test_fault_ends_at_the_first_boundary_after_its_duration(kind):
    schedule = start_schedule(Fault(15, kind, (1,), False, 20))
    for start_s, expected in [(10, set()), (20, {1}), (34.9, {1}), (35, set())]:
        schedule.pop_overdue(start_s)
        schedule.remove_ended(start_s)
        assert schedule.find_faulted_satellites(is_paused=kind == "pause") == expected
        assert schedule.find_faulted_satellites(is_paused=kind != "pause") == set()


def test_restarted_launcher_does_not_repeat_earlier_faults():
    faults = [Fault(5, "wipe_disk", (0,), False, 0), Fault(5, "crash", (1,), True, 100)]
    schedule = FaultSchedule(faults, LOCAL_SATELLITES)
    assert schedule.pop_overdue(50) == []
    schedule.remove_ended(50)
    assert schedule.find_faulted_satellites(is_paused=False) == {1}
    assert schedule.pop_leader_fault(5, 60) == (None, 0)


def test_stale_disk_is_copied_once_its_age_before_the_fault():
    schedule = start_schedule(Fault(50, "stale_disk", (3, 4), False, 30))
    assert [schedule.pop_snapshots(time_s) for time_s in (19, 25, 60)] == [[], [("row-0", 3)], []]
    schedule.pop_overdue(51)
    schedule.remove_ended(51)
    assert schedule.faults == {}


def test_leader_faults_fire_once_in_order_and_their_outages_add_up():
    late, early = Fault(18, "pause", (), True, 7), Fault(12, "crash", (), True, 5)
    schedule = start_schedule(late, early)
    assert schedule.pop_leader_fault(1, 10) == (None, 0)
    assert [schedule.pop_leader_fault(2, 20) for _ in range(3)] == [
        (early, 5),
        (late, 12),
        (None, 12),
    ]
    assert schedule.pop_leader_fault(3, 40) == (None, 0)


def test_repeated_announcement_does_not_revive_a_fault():
    schedule, faults = start_schedule(), {"random-1-0": Fault(5, "crash", (1,), False, 0)}
    schedule.add_faults(faults)
    assert len(schedule.pop_overdue(10)) == 1
    schedule.remove_ended(10)
    schedule.add_faults(faults)
    assert schedule.faults == {}


@pytest.mark.parametrize(
    ("fault", "expected_peers"),
    [
        (Fault(10, "partition", (0, 1), False, 5), {2, 3, STATION}),
        (Fault(10, "partition", (2,), False, 5), {2}),
        (Fault(10, "partition", (), True, 5), {STATION}),
        (Fault(10, "link_drop", (0, 3), False, 5), {3}),
        (Fault(10, "link_drop", (1, 3), False, 5), set()),
        (Fault(10, "link_drop", (0,), True, 5), {STATION}),
    ],
)
def test_gate_cuts_exactly_the_links_of_a_fault(tmp_path, fault, expected_peers):
    armed = ArmedFaults(Tag(1, 1, 0), start_schedule(fault).find_armed(20))
    (path := tmp_path / "armed").write_bytes(msgspec.msgpack.encode(armed))
    gate = FaultGate(path, 0, STATION)
    gate.reload()
    for time_s, expected in [(9.9, set()), (10, expected_peers)]:
        assert {peer for peer in (1, 2, 3, STATION) if gate.is_link_cut(peer, time_s)} == expected
