"""Stopping and resuming the whole job changes neither the log nor the model."""

import os
from random import Random

import pytest
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
)

from orbital_rebalancer.protocol.messages import Tag, Tick
from orbital_rebalancer.protocol.orbit import orbit_leader
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import DiskDamaged
from orbital_rebalancer.records.log import Commit, Plan, Succession
from orbital_rebalancer.scenario.faults import LIVE_DISK_FAULT_KINDS, Fault

pytestmark = pytest.mark.simulated

STEP_STRIDE = int(os.environ.get("RESUME_STEP_STRIDE", 7))
"""With 1, the job is stopped after every step that changes anything that survives a restart."""
RESTART_PROBABILITY = 0.01
RANDOM_KINDS = ["crash", "pause", "partition", "link_drop", "wipe_disk", "stale_disk", "full_disk"]


@pytest.mark.parametrize(
    ("cause", "horizon_s", "standbys", "successors", "faults"),
    [
        ("handover", 35, (1,), {3: 2}, []),
        ("takeover", 45, (1,), {}, [build_fault("partition", (0, 2, 4), 8, 25)]),
        ("rescue", 70, (), {}, [build_fault("wipe_disk", (0,), 15, 40)]),
    ],
)
def test_restart_after_any_step_gives_the_same_run(
    tmp_path, cause, horizon_s, standbys, successors, faults
):
    job = build_mesh_job(tmp_path, **{"training.horizon_s": horizon_s})
    planner = ScriptedPlanner(job.planner, standbys, successors)
    expected, step_count, stop_steps = build_cluster(job, faults, planner), 0, {}
    while expected.run_step():
        step_count += 1
        stop_steps[hash_durable_state(expected)] = step_count
    assert list_records(expected, Succession)[1].cause == cause
    for stop_step in list(stop_steps.values())[::STEP_STRIDE]:
        cluster = build_cluster(job, faults, planner)
        for _ in range(stop_step):
            cluster.run_step()
        cluster.restart_job()
        while cluster.run_step():
            pass
        assert list_payloads(cluster) == list_payloads(expected), f"{stop_step=}"
        assert cluster.tensors.files == expected.tensors.files
        assert get_violation_codes(cluster) == set(), f"{stop_step=}"


def hash_durable_state(cluster):
    disks, tensor_names = [disk.copy_files() for disk in cluster.disks], list(cluster.tensors.files)
    return hash(encode([len(cluster.events), len(list_payloads(cluster)), tensor_names, disks]))


def list_payloads(cluster):
    return [entry.payload for entry in cluster.log.read_entries()]


@pytest.mark.parametrize(
    "kinds",
    [RANDOM_KINDS, list(LIVE_DISK_FAULT_KINDS), ["crash", "corrupt_disk"]],
    ids=["all", "live", "corrupt"],
)
@pytest.mark.parametrize("seed", range(4))
def test_restarts_during_random_faults_give_the_same_run(tmp_path, seed, kinds):
    settings = {
        "seed": seed,
        "faults.random_per_epoch": 2,
        "faults.random_max_duration_s": 15,
        "faults.random_kinds": kinds,
    }
    job = build_mesh_job(tmp_path, **settings)
    planner, rng = ScriptedPlanner(job.planner, standbys=(1, 2)), Random(seed)
    expected, cluster = (build_cluster(job, planner=planner) for _ in range(2))
    while expected.run_step():
        pass
    while cluster.run_step():
        if rng.random() < RESTART_PROBABILITY:
            cluster.restart_job()
    assert len(cluster.log.read_terms()) > 10
    assert list_payloads(cluster) == list_payloads(expected)
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("standbys", [(), (1,)])
def test_restart_after_a_refused_save_and_a_live_fault_gives_the_same_run(tmp_path, standbys):
    """No satellite leads at 12 s, so both faults begin inside the next leader's first call."""
    faults = [
        build_fault("pause", (0,), 8, 15),
        Fault(12, "full_disk", (), False, 8, roles=("leader",)),
        Fault(12, "wipe_live_disk", (), False, 3, roles=("leader",)),
    ]
    job = build_mesh_job(tmp_path, **{"training.horizon_s": 60})
    planner = ScriptedPlanner(job.planner, standbys)
    expected, cluster = (build_cluster(job, faults, planner) for _ in range(2))
    while expected.run_step():
        pass
    while not any(isinstance(event, DiskDamaged) for event in cluster.events):
        assert cluster.run_step()
    cluster.restart_job()
    while cluster.run_step():
        pass
    assert list_payloads(cluster) == list_payloads(expected)
    assert get_violation_codes(cluster) == set()


def test_reservations_of_another_fork_occupy_a_satellite_after_a_restart(tmp_path):
    cluster = build_cluster(build_mesh_job(tmp_path))
    while len(list_records(cluster, Commit)) < 2:
        cluster.run_step()
    start_s = list_records(cluster, Commit)[-1].time_s
    tick = Tick(
        tag=Tag(1, 2, 1),
        satellite=1,
        start_s=start_s,
        end_s=start_s + 30,
        has_plan=False,
        receivers=[],
    )
    cluster.satellites[1].handle_event(tick)
    cluster.satellites[1] = cluster.start_satellite(1)
    cluster.run_until_epoch(3)
    assert list_records(cluster, Commit)[2].reported.tolist() == [True, False, True, True]


def test_rewound_plan_keeps_its_hash_after_an_upgrade_has_added_a_field(tmp_path, monkeypatch):
    def encode_without_field(record):
        fields = build_decoder(dict).decode(encode(record))
        fields.get("schedule", {}).pop("path_search_s", None)
        return encode(fields)

    cluster = build_cluster(build_mesh_job(tmp_path))
    with monkeypatch.context() as patch:
        patch.setattr(orbit_leader, "encode", encode_without_field)
        while len(list_records(cluster, Plan)) < 2:
            cluster.run_step()
    cluster.restart_job()
    cluster.run_until_epoch(3)
    assert [plan.epoch for plan in list_records(cluster, Plan)][:3] == [1, 2, 3]
    assert get_violation_codes(cluster) == set()
