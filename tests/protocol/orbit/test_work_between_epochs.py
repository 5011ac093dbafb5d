"""The time service merges fault boundaries, and learns each snapshot before the epoch's hops."""

import random

import pytest
from msgspec.structs import replace
from support.orbit_jobs import build_fault, build_mesh_job, run_job, wrap_function

from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.protocol.orbit.calls import AttemptRequest, PlanRequest
from orbital_rebalancer.protocol.orbit.time_service import TimeService
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import EpochStarted


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_mesh_job(tmp_path_factory.mktemp("mesh"), **{"ground.archive": False})


def test_merges_end_before_the_first_recovery_and_the_first_other_fault():
    def list_merges(*faults):
        schedule = FaultSchedule(faults, range(4))
        schedule.begin_attempt(1, 0, 0, {}, is_led_by_ground=False)
        return [(targets, round(time_s)) for targets, time_s in schedule.build_timeline(4).merges]

    crash, pause = build_fault("crash", (1,), 1, 9), build_fault("pause", (2,), 3, 20)
    assert list_merges(crash, pause) == [((1,), 1), ((1,), 3), ((2,), 3)]
    for other in build_fault("wipe_disk", (3,), 2, 9), build_fault("crash", (4,), 2, 9):
        assert list_merges(crash, other, pause) == [((1,), 1), ((1,), 2)]


@pytest.mark.simulated
@pytest.mark.parametrize("seed", range(4))
def test_merged_boundaries_change_no_event_and_no_entry(job, monkeypatch, seed):
    def run_with_faults():
        boundary_times_s.clear()
        cluster = run_job(job, faults, standbys=(1,))
        events = [event for event in cluster.events if not isinstance(event, EpochStarted)]
        return list(map(encode, (*events, *cluster.read_records()))), len(boundary_times_s)

    @wrap_function(monkeypatch, FaultSchedule, "build_timeline")
    def build_timeline(original, *arguments):
        timeline = original(*arguments)
        boundary_times_s.append(timeline.boundary_s)
        return timeline if has_merges else replace(timeline, merges=[])

    rng, faults, boundary_times_s = random.Random(seed), [], []
    for _ in range(12):
        kind, start_s = rng.choice(["crash", "pause"]), rng.uniform(0, 120)
        end_s = start_s + rng.choice([0, 0.5, 15])
        faults.append(build_fault(kind, (rng.randrange(4),), start_s, end_s))
    has_merges = False
    expected, unmerged_count = run_with_faults()
    has_merges = True
    records, merged_count = run_with_faults()
    assert records == expected
    assert merged_count < unmerged_count


@pytest.mark.simulated
def test_each_snapshot_after_a_fault_is_announced(job, monkeypatch):
    @wrap_function(monkeypatch, TimeService, "_serve_request")
    def serve_request(original, service, request):
        if isinstance(request, AttemptRequest):
            announced.append(encode(request.next_snapshot))
        elif isinstance(request, PlanRequest) and request.is_early:
            announced.append(encode(request.snapshot))
            early_epochs.append(request.snapshot.epoch)
        elif isinstance(request, PlanRequest) and announced:
            hits.append(encode(request.snapshot) == announced[-1])
        return original(service, request)

    announced, early_epochs, hits = [], [], []
    run_job(job, [build_fault("crash", (1,), 25, 50)])
    assert all(hits)
    assert 0 < len(early_epochs) < len(hits)
