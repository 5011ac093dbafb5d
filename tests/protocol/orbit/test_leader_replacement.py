"""Who leads after a leader, a successor or a relay has failed."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import (
    finish_job,
    list_parcels,
    list_rescues_s,
    list_successions,
    run_planned_job,
    write_rows,
)
from support.table_jobs import ORBIT_JOB, build_crosslink, build_mesh, build_pass, run_scenario

from orbital_rebalancer.records.log import Succession

NO_MOVES = {"planner.policy": "none"}


@pytest.mark.simulated
def test_leader_plans_without_the_successor_that_it_could_not_reach(tmp_path, monkeypatch):
    job, snapshots = build_mesh_job(tmp_path, **NO_MOVES, **{"training.horizon_s": 40}), []
    planner = ScriptedPlanner(job.planner, successors={2: 1})

    @wrap_function(monkeypatch, planner, "schedule_epoch")
    def record_snapshot(original, snapshot):
        snapshots.append(snapshot)
        return original(snapshot)

    cluster = finish_job(build_cluster(job, [build_fault("crash", (1,), 9.1, 9000)], planner))
    assert list_successions(cluster)[1][1] == "handover"
    assert next(item for item in snapshots if item.follows_outage).silent[1]


@pytest.mark.processes
def test_leader_trains_on_if_its_successor_is_down(tmp_path):
    contacts = [*build_mesh(range(4)), build_pass(0, 1), build_crosslink(0, 4, 40, 70)]
    contacts += [*build_mesh(range(4, 12)), build_pass(1, 5, 60), build_crosslink(2, 6, 3000, 3200)]
    settings, faults = ORBIT_JOB | {"training.horizon_s": 2000}, [(0, "crash", "sat4", 100)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@pytest.mark.processes
def test_rescuer_is_sent_if_only_the_crashed_leader_could_accept_a_probe(tmp_path):
    contacts = [*build_mesh(range(5)), build_pass(0, 0), *build_mesh(range(5, 9)), build_pass(1, 5)]
    settings = ORBIT_JOB | {"training.horizon_s": 30_000}  # A lease lasts four orbits.
    faults = [(30, "crash", "sat0", 45_000)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@pytest.mark.processes
def test_rescuer_under_a_station_keeps_its_lease(tmp_path):
    contacts = [*build_mesh(range(4)), build_pass(0, 0), build_pass(1, 1)]
    contacts += [*build_mesh(range(4, 9)), build_pass(0, 4, 6000)]
    settings = ORBIT_JOB | {"training.horizon_s": 4000, "training.target_accuracy": 0.8}
    faults = [(30, "crash", "leader", 300)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@pytest.mark.simulated
def test_rescuer_that_a_plan_still_occupies_answers_its_grant(tmp_path):
    """A round takes 80 s. The leader crashes while the second one's heartbeat awaits a pass."""
    rows = [f"gs0,sat{index},{times},1e9" for index in range(4) for times in ("0,70", "100,9000")]
    settings = NO_MOVES | {"training.tiles_per_s": 0.2, "training.horizon_s": 200}
    job = build_mesh_job(tmp_path, **write_contacts(tmp_path, rows), **settings)
    cluster = run_planned_job(job, [build_fault("crash", (0,), 95, 9000)])
    (rescue_s,), rescuer = list_rescues_s(cluster), list_records(cluster, Succession)[-1]
    assert rescuer.time_s > rescue_s + 30


@pytest.mark.processes
def test_checkpoint_holder_follows_a_rescuer_that_has_not_answered(tmp_path):
    """The planner would name the eight crashed satellites one after another, until 164 s."""
    contacts = [*build_mesh(range(8)), build_crosslink(7, 8), *build_mesh(range(8, 12))]
    faults = [(40, "crash", ";".join(f"sat{index}" for index in range(8)), 9000)]
    settings = ORBIT_JOB | {"training.horizon_s": 150}
    result = run_scenario(
        tmp_path, settings, contacts=[*contacts, build_pass(0, 11)], faults=faults
    )
    assert result.summary["round_count"] > 3


@pytest.mark.simulated
def test_outage_of_all_stations_starts_no_rescuer_beside_the_leader(tmp_path):
    job = build_mesh_job(tmp_path, **NO_MOVES)
    assert list_rescues_s(run_job(job, [build_fault("crash", (4, 5), 15, 90)])) == []


@pytest.mark.simulated
def test_checkpoint_holder_becomes_the_rescuer_if_the_model_cannot_leave_it(tmp_path):
    """The planner names sat3. Only sat2 has the checkpoint, and an uplink would take 160 s."""
    rows = ["sat0,sat2,0,9000,1e9,1e9", "sat1,sat3,0,9000,1e9,1e9", "gs0,sat2,0,9000,250e3,1e9"]
    rows.append("gs1,sat3,0,9000,250e3,1e9")
    header = "source,target,start_s,end_s,rate_bps,reverse_rate_bps"
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows, header), **NO_MOVES)
    cluster = run_job(job, [build_fault("crash", (0,), 45, 9000)])
    assert list_successions(cluster) == [(0, "lease"), (2, "rescue")]
    assert not any(parcel.tensor_byte_count for parcel in list_parcels(cluster, "Grant"))
    assert get_violation_codes(cluster) == set()


@pytest.mark.processes
def test_isolated_relay_does_not_take_every_lease(tmp_path):
    contacts = [*build_mesh(range(6)), build_pass(0, 1), build_pass(1, 4)]
    settings = ORBIT_JOB | {"training.horizon_s": 1000, "training.target_accuracy": 0.6}
    settings |= {"data.skew": "shards", "data.classes_per_satellite": 4, "data.tile_bytes": 1e6}
    faults = [(0, "partition", "gs0;sat1", 30_000)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@pytest.mark.simulated
def test_committed_fork_replaces_a_longer_abandoned_one_on_its_successor(tmp_path, monkeypatch):
    """The standby sat1 takes over in a partition, which ends as sat0 hands over to it."""
    contacts = write_contacts(tmp_path, ["gs0,sat0,0,45,1e9", "gs0,sat0,65,9000,1e9"])
    job = build_mesh_job(tmp_path, **contacts, **NO_MOVES, **{"training.horizon_s": 70})
    planner, end_s = ScriptedPlanner(job.planner, standbys=(1,)), 48

    @wrap_function(monkeypatch, planner, "schedule_epoch")
    def add_successor(original, snapshot):
        schedule = original(snapshot)
        is_last = snapshot.leader == 0 and schedule.deadline_s > end_s
        return replace(schedule, successor=1, standbys=()) if is_last else schedule

    faults = [build_fault("partition", (1, 2, 3), 5, end_s)]
    cluster = finish_job(build_cluster(job, faults, planner))
    assert list_successions(cluster) == [(0, "lease"), (1, "takeover"), (1, "handover")]
    assert get_violation_codes(cluster) == set()
