import pytest

from orbital_rebalancer.runtime.processes.activity import SharedCounters
from orbital_rebalancer.runtime.processes.satellite_progress import SatelliteProgress


def restart_satellite(counters, plan_count):
    counters.failures[0] += 1
    progress = SatelliteProgress(counters, 0)
    for _ in range(plan_count):
        progress.add_completed_plan()
    return progress


@pytest.mark.parametrize(("plan_count", "expected"), [(1, 6), (2, 0)])
def test_plans_without_training_are_progress(plan_count, expected):
    counters = SharedCounters(1, 1)
    for _ in range(6):
        restart_satellite(counters, plan_count)
    assert counters.failures[0] == expected


def test_probes_do_not_hide_training_that_always_fails():
    counters = SharedCounters(1, 1)
    for plan_count in (0, 2, 3, 4):
        with pytest.raises(MemoryError), restart_satellite(counters, plan_count).track_training():
            raise MemoryError
    assert counters.failures[0] == 4
    with restart_satellite(counters, 0).track_training():
        assert counters.failures[0] == 5
    assert counters.failures[0] == 0
