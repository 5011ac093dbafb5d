"""How the forests of a leader in orbit limit what one failure costs."""

import dataclasses

import numpy as np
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
from support.orbit_scripts import finish_job

from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.scheduling.standbys import choose_standbys
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import Commit, Plan, Succession
from orbital_rebalancer.simulation.jobs import build_custom_job

CHAIN_LENGTH = 20


class BufferingPlanner(ScriptedPlanner):
    def schedule_epoch(self, snapshot):
        return super().schedule_epoch(replace(snapshot, has_broken_sums=True))


def build_chain_job(directory):
    rows = [f"sat{index},sat{index + 1},0,9000,1e9" for index in range(CHAIN_LENGTH - 1)]
    path = directory / "chain_sunlight.csv"
    sunlight = [f"sat{index},0,9000" for index in range(CHAIN_LENGTH)]
    path.write_text("\n".join(["satellite,start_s,end_s", *sunlight]))
    settings = write_contacts(directory, [*rows, "gs0,sat0,0,9000,1e9"], ())
    settings |= {"constellation.sunlight": str(path), "planner.policy": "none"}
    return build_mesh_job(directory, **settings, **{"training.horizon_s": 20})


@pytest.mark.simulated
def test_buffering_relay_keeps_a_broken_sum_from_the_others(tmp_path):
    job = build_chain_job(tmp_path)

    def count_first_contributors(planner):
        plans = list_records(finish_job(build_cluster(job, [], planner)), Plan)
        hops = next(plan for plan in plans if plan.round).schedule.hops
        (hop,) = hops[(hops["kind"] == HopKind.REDUCE) & (hops["source"] == CHAIN_LENGTH - 1)]
        break_s = float(hop["start_s"] + hop["end_s"]) / 2
        fault = build_fault("link_drop", (CHAIN_LENGTH - 2, CHAIN_LENGTH - 1), break_s, 9000)
        cluster = finish_job(build_cluster(job, [fault], planner))
        assert get_violation_codes(cluster) == set()
        commit = next(item for item in list_records(cluster, Commit) if item.leader is not None)
        assert commit.has_broken_sum or planner is not None
        return round((1 - commit.loss_share) * CHAIN_LENGTH)

    assert count_first_contributors(None) == 1
    assert count_first_contributors(BufferingPlanner(job.planner)) >= 0.9 * CHAIN_LENGTH


@pytest.mark.parametrize(
    ("rounds", "expected"), [((19,), False), ((3, 19), False), ((4, 19), True)]
)
def test_only_repeated_recent_breaks_make_relays_buffer(tmp_path, rounds, expected):
    state = CommittedState.from_genesis(build_mesh_job(tmp_path).build_leader_config(0).genesis)
    state = dataclasses.replace(state, round_count=20, broken_rounds=rounds)
    assert state.build_snapshot().has_broken_sums == expected


@pytest.mark.simulated
def test_ground_sends_a_checkpoint_holder_sooner_while_rounds_lose_updates(tmp_path, monkeypatch):
    """Only sat2 sees a station. The leader fails when a heartbeat may take 20 s."""
    contacts = write_contacts(tmp_path, ["gs0,sat2,0,9000,1e9"])
    job = build_mesh_job(
        tmp_path, **contacts, **{"training.horizon_s": 280, "planner.policy": "none"}
    )
    crash = build_fault("crash", (0,), 200, 9000)

    def find_rescue(faults):
        cluster = run_job(job, faults)
        assert get_violation_codes(cluster) == set()
        return next(item for item in list_records(cluster, Succession) if item.cause == "rescue")

    usual = find_rescue([crash])
    monkeypatch.setattr(CommittedState, "_add_loss_share", lambda *_: (0.1,))
    early = find_rescue([crash])
    assert (usual.leader, early.leader) == (3, 2)
    assert early.time_s < usual.time_s


@pytest.mark.simulated
def test_heartbeat_of_a_replaced_leader_does_not_delay_a_rescue(tmp_path, monkeypatch):
    """sat0 returns after its standby has taken over, been committed and failed too."""
    job = build_mesh_job(tmp_path, **{"training.horizon_s": 150, "planner.policy": "none"})
    faults = [build_fault("crash", (0,), 15, 85), build_fault("crash", (1,), 80, 9000)]
    heard = []

    @wrap_function(monkeypatch, LeaseManager, "_note_heartbeat")
    def record_heartbeat(original, manager, heartbeat, leader):
        due_s = manager._state.due_s
        original(manager, heartbeat, leader)
        if leader == 0 and heartbeat.next_arrival_s > 85:
            heard.append(manager._state.due_s == due_s)

    cluster = run_job(job, faults, standbys=(1,))
    assert heard == [True]
    assert "rescue" in [item.cause for item in list_records(cluster, Succession)]
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_heartbeat_of_an_abandoned_fork_does_not_count_after_its_leader_restarts(
    tmp_path, monkeypatch
):
    """The standby sat1 takes over in a partition, and restarts there. sat0 is committed."""
    job = build_mesh_job(tmp_path, **{"training.horizon_s": 130, "planner.policy": "none"})
    faults = [build_fault("partition", (1,), 15, 90), build_fault("crash", (1,), 50, 88)]
    counted = []

    @wrap_function(monkeypatch, LeaseManager, "_note_heartbeat")
    def record_heartbeat(original, manager, heartbeat, leader):
        if leader == 1:
            counted.append(heartbeat.may_extend(manager._log.head_hash))
        original(manager, heartbeat, leader)

    cluster = run_job(job, faults, standbys=(1,))
    causes = [item.cause for item in list_records(cluster, Succession) if item.leader == 1]
    assert causes == ["takeover", "restart"]
    assert set(counted) == {False}


@pytest.fixture(scope="module")
def mesh():
    """The planner of 120 satellites, and the snapshot of a leader that has no suspect."""
    settings = {
        "constellation.planes": 10,
        "constellation.satellites_per_plane": 12,
        "constellation.altitude_km": 550,
        "links.max_range_km": 4500,
        "links.terminal_count": 4,
        "training.samples_per_round": "auto",
        "training.min_participation": 0.9,
        "training.aggregator": "orbit",
        "planner.policy": "none",
        "data.skew": "iid",
        "data.tiles_per_satellite": 40,
    }
    planner = build_custom_job(settings).planner
    return planner, replace(planner.build_initial_snapshot(), leader=0)


def test_reports_retrace_their_plans_while_links_fail(mesh):
    planner, snapshot = mesh

    def count_detours(failed_links):
        hops = planner.schedule_epoch(replace(snapshot, failed_links=failed_links)).hops
        plans = hops[hops["kind"] == HopKind.BROADCAST][["target", "source"]].tolist()
        reports = hops[hops["kind"] == HopKind.REDUCE][["source", "target"]].tolist()
        assert len(reports) > 100
        return len({*reports} - {*plans})

    assert count_detours(((60, 61),)) == 0 < count_detours(())


def test_last_standby_moves_to_a_distant_plane_while_satellites_fail(mesh):
    planner, snapshot = mesh
    world, can_afford = planner.world, np.ones(120, bool)

    def sum_plane_offsets(silent):
        total = 0
        for leader in range(12):
            standbys = choose_standbys(
                world, replace(snapshot, leader=leader, silent=silent), 1.0, can_afford
            )
            plane = int(world.plane_indices[standbys[-1]])
            total += min(plane, 10 - plane)
        return total

    assert sum_plane_offsets(np.arange(120) == 100) > sum_plane_offsets(snapshot.silent)


def has_long_round(directory, waited_s, leader_has_tiles=True, watch=None, **snapshot_fields):
    """Without the suspect sat1, the leader reaches the others only after 250 s."""
    rows = [f"sat{index},sat{index + 1},0,9000,1e9" for index in range(3)]
    contacts = write_contacts(
        directory, [*rows, "sat0,sat2,250,9000,1e9", "gs0,sat0,0,9000,1e9"], ()
    )
    settings = {
        "planner.policy": "none",
        "training.horizon_s": 900,
        "training.min_participation": 1.0,
    }
    planner = build_mesh_job(directory, **contacts, **settings).planner
    snapshot = replace(planner.build_initial_snapshot(), leader=0)
    state = decode_state(
        replace(snapshot, planner_state=planner.schedule_epoch(snapshot).planner_state)
    )
    state.delayed_since_s = 100.0 - waited_s
    if watch is not None:
        state.watched_suspects, state.busy_until_s = watch
    snapshot = replace(snapshot, time_s=100.0, silent=np.arange(4) == 1, **snapshot_fields)
    held_counts = snapshot.held_counts.copy()
    held_counts[0] *= leader_has_tiles
    snapshot = replace(snapshot, held_counts=held_counts)
    return bool(len(planner._draft_epoch(snapshot, state)[0].training))


@pytest.mark.parametrize(
    ("waited_s", "unconfirmed", "has_round"), [(0, (), False), (90, (), True), (90, (2, 3), False)]
)
def test_long_round_waits_for_a_suspect_and_needs_confirmed_trainers(
    tmp_path, waited_s, unconfirmed, has_round
):
    assert has_long_round(tmp_path, waited_s, unconfirmed=unconfirmed) == has_round


@pytest.mark.parametrize(
    ("watched", "waited_s", "last_round_end_s", "has_round"),
    [
        ((1,), 600, 100.0, True),
        ((3,), 600, 100.0, False),
        ((3,), 90, 0.0, False),
        ((3,), 600, -600.0, True),
    ],
)
def test_long_round_waits_again_only_for_a_new_suspect(
    tmp_path, watched, waited_s, last_round_end_s, has_round
):
    assert has_long_round(tmp_path, waited_s, watch=(watched, last_round_end_s)) == has_round


@pytest.mark.parametrize(("unconfirmed", "has_round"), [((), True), ((2, 3), False)])
def test_long_round_over_a_failed_link_needs_confirmed_trainers(tmp_path, unconfirmed, has_round):
    fields = {"failed_links": ((0, 2),), "unconfirmed": unconfirmed}
    assert has_long_round(tmp_path, 90, leader_has_tiles=False, **fields) == has_round


@pytest.mark.parametrize(("waited_s", "has_round"), [(90, False), (600, True)])
def test_long_round_waits_longer_while_rounds_lose_updates(tmp_path, waited_s, has_round):
    assert has_long_round(tmp_path, waited_s, loss_share=0.2) == has_round
