"""A scheduled fault explains the damage that it has caused, and no other."""

from functools import partial

import pytest
from support.operation_counts import count_executed_lines

from orbital_rebalancer.execution.fault_collector import FaultCollector
from orbital_rebalancer.records.history import (
    Deleted,
    DiskDamaged,
    EpochStarted,
    FaultApplied,
    FaultInjected,
    Recovered,
    Stored,
    UnscheduledFault,
)

START = Recovered(0, [(0, 10)], 100, False)
NEXT_EPOCH = EpochStarted(1, 5)


def collect_faults(*events):
    collector = FaultCollector(["sat0"])
    collector.add_events("host-0-1", events)
    return collector.faults


def build_damage(kind, tiles_before, tiles_after):
    return DiskDamaged(0, kind, tiles_before), FaultApplied("row-0", 0, tiles_after)


CORRUPTION = START, *build_damage("corrupt_disk", [(0, 10)], [(0, 9)])
RECOVERY = Recovered(0, [(0, 9)], 100, True)
ROLLBACK_WITHOUT_EFFECT = START, *build_damage("stale_disk", [(0, 10)], [(0, 10)]), START
LIVE_WIPE = START, *build_damage("wipe_live_disk", None, [])
DISCOVERY = DiskDamaged(0, "replaced"), Recovered(0, [], 0, True)


@pytest.mark.parametrize(
    "events",
    [
        (*CORRUPTION, RECOVERY, NEXT_EPOCH, RECOVERY),
        (*CORRUPTION, RECOVERY, Deleted(0, 4, [(8, 9)]), Recovered(0, [(0, 8)], 200, True)),
        (*ROLLBACK_WITHOUT_EFFECT, NEXT_EPOCH, START),
        (*LIVE_WIPE, NEXT_EPOCH, NEXT_EPOCH, *DISCOVERY),
        (*LIVE_WIPE, START, NEXT_EPOCH, *DISCOVERY),
    ],
    ids=["restart", "deletion", "no_effect", "late_discovery", "recovery_of_the_old_directory"],
)
def test_scheduled_damage_is_not_counted(events):
    assert collect_faults(*events).unscheduled == {}


@pytest.mark.parametrize(
    "events",
    [
        (*CORRUPTION, RECOVERY, NEXT_EPOCH, Recovered(0, [(0, 8)], 200, True)),
        (*CORRUPTION, Recovered(0, [(0, 8)], 100, True)),
        (START, *build_damage("corrupt_disk", [(1, 10)], [(1, 9)])),
        (*LIVE_WIPE, *DISCOVERY, Stored(0, 5, [(0, 4)], 50, 5000), Recovered(0, [], 50, True)),
        (*ROLLBACK_WITHOUT_EFFECT, NEXT_EPOCH, DiskDamaged(0, "replaced")),
    ],
    ids=["later", "before_the_restart", "before_the_fault", "restored_tiles", "lost_directory"],
)
def test_real_damage_counts_beside_a_scheduled_fault(events):
    assert [fault.name for fault in collect_faults(*events).unscheduled.values()] == ["sat0"]


def test_equal_failures_count_separately_and_keep_their_ids():
    events = [UnscheduledFault("sat0", "was killed")] * 2
    fault_ids = collect_faults(*events).unscheduled.keys()
    assert len(fault_ids) == 2
    assert collect_faults(*events, *events).unscheduled.keys() > fault_ids


def test_disk_fault_counts_once_its_damage_is_applied():
    event = FaultInjected("row-0", "corrupt_disk", (0,), False, 5.0, 0.0)
    assert collect_faults(event).list_applied_faults() == []
    assert len(collect_faults(event, *CORRUPTION).list_applied_faults()) == 1


def test_replay_of_the_history_is_linear_in_its_transfers():
    events = [
        event
        for epoch in range(400)
        for event in (
            Stored(0, epoch, [(3 * epoch, 3 * epoch + 2)]),
            Deleted(0, epoch, [(3 * epoch, 3 * epoch + 1)]),
        )
    ]
    counts = [count_executed_lines(partial(collect_faults, *events[:stop])) for stop in (80, 800)]
    assert counts[1] <= 10.5 * counts[0]
