"""The ground commits each checkpoint ground.round_overhead_s after its arrival."""

import pytest
from support.orbit_jobs import (
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
    write_contacts,
)

from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.records.history import BundleReceived
from orbital_rebalancer.records.log import Delivery
from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated


def measure_target_s(directory, overhead_s, settings, faults=()):
    settings = settings | {"ground.round_overhead_s": overhead_s, "training.target_accuracy": 0.4}
    cluster = run_job(build_mesh_job(directory, **settings), faults)
    assert get_violation_codes(cluster) == set()
    _, _, target_s = list_version_times_s(cluster)
    return target_s


@pytest.mark.parametrize("overhead_s", [0.3, 30, 200])
def test_overhead_delays_the_target_once(tmp_path, overhead_s):
    settings = {"training.horizon_s": 400}
    expected_s = measure_target_s(tmp_path, 0, settings) + overhead_s
    assert measure_target_s(tmp_path, overhead_s, settings) == pytest.approx(expected_s, abs=1e-3)


def test_checkpoint_is_committed_after_the_last_downlink(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat2,0,50,1e9"])
    expected_s = measure_target_s(tmp_path, 0, settings) + 30
    assert expected_s > 50
    assert measure_target_s(tmp_path, 30, settings) == pytest.approx(expected_s, abs=1e-3)


def test_stopped_coordinator_commits_no_checkpoint(tmp_path):
    fault = Fault(measure_target_s(tmp_path, 5, {}) - 1, "crash", (), True, 20)
    assert measure_target_s(tmp_path, 5, {}, [fault]) == fault.end_s


def build_overhead_job(directory, overhead_s):
    return build_mesh_job(directory, **{"ground.round_overhead_s": overhead_s})


def list_evaluation_times_s(cluster):
    events = (event for event in cluster.events if isinstance(event, BundleReceived))
    arrivals_s = {event.bundle: event.time_s for event in events}
    return [
        delivery.time_s - arrivals_s[checkpoint.bundle]
        for delivery in list_records(cluster, Delivery)
        for checkpoint in delivery.checkpoints
    ]


@pytest.mark.parametrize("overhead_s", [0, 0.3, 30])
def test_every_version_of_a_missed_target_includes_the_overhead(tmp_path, overhead_s):
    cluster = run_job(build_overhead_job(tmp_path, overhead_s))
    times_s = list_evaluation_times_s(cluster)
    assert times_s == pytest.approx([overhead_s] * len(times_s), abs=1e-6)
    assert len(times_s) > 5
    assert max(list_version_times_s(cluster)) <= cluster.job.scenario.training.horizon_s
    assert get_violation_codes(cluster) == set()


def test_waiting_checkpoints_are_in_tensor_files_and_not_in_the_log(tmp_path):
    cluster = run_job(build_overhead_job(tmp_path, 30))
    names = {name for delivery in list_records(cluster, Delivery) for name in delivery.parts}
    checkpoints = [item for entry in list_records(cluster, Delivery) for item in entry.checkpoints]
    assert names.isdisjoint(checkpoint.bundle for checkpoint in checkpoints)
    assert sum("-report-" in name for name in cluster.tensors.files) in (3, 4)  # of the last 30 s


@pytest.mark.parametrize("is_file_lost", [False, True])
def test_restart_during_evaluations_loses_no_round(tmp_path, is_file_lost):
    job = build_overhead_job(tmp_path, 15)
    cluster, expected = build_cluster(job), run_job(job)
    while cluster.leader.committed.model_version < 2:
        assert cluster.run_step()
    names = [name for name in cluster.tensors.files if "-report-" in name]
    for name in names if is_file_lost else ():
        del cluster.tensors.files[name]
    cluster.restart_job()
    while cluster.run_step():
        pass
    assert names
    assert cluster.leader.committed.round_count == expected.leader.committed.round_count
    assert (list_version_times_s(cluster) != list_version_times_s(expected)) == is_file_lost
    assert get_violation_codes(cluster) == set()


def test_check_finds_a_version_without_the_overhead(tmp_path, monkeypatch):
    monkeypatch.setattr(LeaseManager, "_get_evaluation_end_s", lambda _: 0.0)
    assert get_violation_codes(run_job(build_overhead_job(tmp_path, 5))) == {
        "uncharged-ground-time"
    }
