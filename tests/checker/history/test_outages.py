"""`check` fails a run in which a satellite acts during its own crash or pause."""

import pytest
from support.orbit_jobs import build_cluster, build_fault, build_mesh_job
from support.recording import Recording, get_codes
from support.true_worlds import record_job

from orbital_rebalancer.execution.in_process_loop import InProcessLoop
from orbital_rebalancer.records.history import FaultInjected, HostStarted
from orbital_rebalancer.simulation.ground_simulator import build_ground_job

pytestmark = pytest.mark.simulated


def list_outage_messages(run):
    return [item.message for item in run.check().violations if item.code == "action-during-outage"]


@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_check_finds_plans_that_were_queued_during_an_outage(monkeypatch, kind):
    monkeypatch.setattr(
        InProcessLoop, "_enqueue_delivery", lambda loop, *item: loop._deliveries.append(item)
    )
    job = build_ground_job(0)
    satellites = tuple(range(job.world.satellite_count))
    cluster = build_cluster(job, [build_fault(kind, satellites, 0, 10)], job.planner)
    cluster.run_until_epoch(14)
    run = Recording.from_cluster(cluster)
    assert any("debits a plan" in message for message in list_outage_messages(run))
    run.edit_events(HostStarted, lambda _: {"format_version": 8})
    assert not list_outage_messages(run)


@pytest.mark.parametrize(
    ("aggregator", "phrase"),
    [
        ("ground", "debits a plan"),
        ("ground", "trains"),
        ("ground", "leaves a satellite"),
        ("orbit", "debits 'receive"),
    ],
)
def test_check_finds_actions_before_the_recorded_end_of_a_crash(tmp_path, aggregator, phrase):
    """A shorter crash lies within the edited one, and must not hide it."""
    job = build_mesh_job(tmp_path, **{"training.aggregator": aggregator})
    run = record_job(job, [build_fault("crash", (2,), *span) for span in ((20, 30), (22, 24))])
    assert not get_codes(run.check())
    _, fault = run.find_event(FaultInjected, lambda event: event.time_s == 20)
    run.edit_event(fault, duration_s=100.0)
    assert any(phrase in message for message in list_outage_messages(run))


def test_age_of_a_stale_disk_is_no_outage(tmp_path):
    job = build_mesh_job(tmp_path, **{"training.aggregator": "ground"})
    assert not get_codes(record_job(job, [build_fault("stale_disk", (2,), 40, 70)]).check())
