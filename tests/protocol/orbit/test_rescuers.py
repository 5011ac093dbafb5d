"""Silence revokes no lease. A rescuer leads under it, from a model that is in orbit if possible."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_grantees,
    list_version_times_s,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import (
    list_holders,
    list_parcels,
    list_station_rows,
    list_successions,
    run_planned_job,
    write_rows,
)

from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.leading.model_server import ModelServer
from orbital_rebalancer.protocol.orbit import leader_outbox, lease_manager
from orbital_rebalancer.protocol.orbit.kept_checkpoints import KeptCheckpoints
from orbital_rebalancer.protocol.orbit.role import OrbitRole
from orbital_rebalancer.records.chain import ChainResolver
from orbital_rebalancer.records.history import BundleReceived, ParcelSent
from orbital_rebalancer.records.log import Commit, Lease, Succession

pytestmark = pytest.mark.simulated

LEADER_CRASH = build_fault("crash", (0,), 45, 9000)
UPLINK_S = 160
HEADER = "source,target,start_s,end_s,rate_bps,reverse_rate_bps"


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_mesh_job(tmp_path_factory.mktemp("mesh"), **{"planner.policy": "none"})


def list_committed(cluster, record_type):
    payloads = (entry.payload for entry in cluster.log.read_entries())
    return [
        item for item in ChainResolver().iterate_committed(payloads) if type(item) is record_type
    ]


def list_uplinks(cluster):
    """Return the parcels of a model that have left a station."""
    return [
        item
        for item in list_parcels(cluster, "Grant")
        if item.tensor_byte_count and item.source > 3
    ]


def lose_kept_checkpoints(patch):
    patch.setattr(KeptCheckpoints, "get_fragments", lambda *_: [])


def build_slow_uplink_job(directory, gateways, horizon_s):
    rows = [f"sat{i},sat{j},0,9000,1e9,1e9" for i in range(4) for j in range(i)]
    rows += [f"gs{index},sat{node},0,9000,250e3,1e9" for index, node in enumerate(gateways)]
    settings = {"training.horizon_s": horizon_s, "planner.policy": "none"}
    return build_mesh_job(directory, **write_rows(directory, rows, HEADER), **settings)


def test_silent_leader_keeps_its_rounds_if_it_is_heard_during_the_probation(job, monkeypatch):
    """The partition ends after the rescuer's first round."""

    def list_committed_leaders():
        cluster = run_job(job, [build_fault("partition", (0, 1), 15, 49)])
        assert (list_holders(cluster), list_grantees(cluster)) == ([0], [0, 3])
        assert max(list_version_times_s(cluster)) > 100
        assert get_violation_codes(cluster) == set()
        return [item.leader for item in list_committed(cluster, Succession)]

    assert list_committed_leaders() == [0]
    monkeypatch.setattr(lease_manager, "PROBATION_TIMEOUT_COUNT", 0)
    assert list_committed_leaders() == [0, 3]


def test_rescuer_replaces_a_leader_that_stays_cut_off(job):
    cluster = run_job(job, [build_fault("partition", (0, 1), 15, 80)])
    assert list_holders(cluster) == [0]
    last_commit = list_committed(cluster, Commit)[-1]
    assert (last_commit.leader, last_commit.reported.all()) == (3, True)
    assert get_violation_codes(cluster) == set()


def test_leader_deposits_a_checkpoint_that_it_downlinks_itself(tmp_path, monkeypatch):
    rows = ["gs0,sat0,0,9000,1e9", "gs1,sat3,45,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_contacts(tmp_path, rows), **{"planner.policy": "none"})
    cluster = run_job(job, [LEADER_CRASH])
    assert (list_grantees(cluster), list_uplinks(cluster)) == ([0, 3], [])
    assert list_parcels(cluster, "CheckpointOrder")
    assert get_violation_codes(cluster) == set()
    monkeypatch.setattr(leader_outbox, "MIN_RELAY_COUNT", 0)
    assert list_uplinks(run_job(job, [LEADER_CRASH]))


def test_next_checkpoint_holder_is_asked_if_the_first_has_failed(tmp_path):
    rows = [f"sat{i},sat{j},0,9000,1e9,1e9" for i in range(4) for j in range(i)]
    rows += ["gs0,sat2,0,45,250e3,1e9", "gs1,sat3,45,9000,250e3,1e9"]
    settings = {"training.horizon_s": 160, "planner.policy": "none"}
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows, HEADER), **settings)
    cluster = run_job(job, [build_fault("crash", (0, 2), 45, 9000)])
    orders = list_parcels(cluster, "CheckpointOrder")
    assert len({item.bundle for item in orders}) == 2
    assert (list_grantees(cluster), list_uplinks(cluster)) == ([0, 3], [])
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize(
    ("failed", "gateways"), [((0,), (0, 3)), ((0, 1, 2), (3,))], ids=["gateway", "next_choices"]
)
def test_model_is_uplinked_once_and_only_after_an_answer(tmp_path, monkeypatch, failed, gateways):
    lose_kept_checkpoints(monkeypatch)
    job = build_slow_uplink_job(tmp_path, gateways, 45 + 2.5 * UPLINK_S)
    cluster = run_planned_job(job, [build_fault("crash", failed, 45, 9000)])
    uplinks, request = list_uplinks(cluster), list_parcels(cluster, "ModelRequest")[0]
    assert [item.index for item in uplinks] == list(range(uplinks[0].count))
    assert uplinks[0].segments[0][0] >= request.segments[-1][1]
    assert list_grantees(cluster) == [0, request.source]
    assert max(list_version_times_s(cluster)) > 45 + UPLINK_S


def test_only_the_lost_parcel_of_an_uplink_is_sent_again(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "_accept_parcel")
    def lose_parcel(original, role, call, account):
        if (call.parcel.kind, call.parcel.index, lost) == ("Grant", 1, []):
            lost.append(call.parcel)
            return []
        return (yield from original(role, call, account))

    lost = []
    lose_kept_checkpoints(monkeypatch)
    cluster = run_job(build_slow_uplink_job(tmp_path, (3,), 420), [LEADER_CRASH])
    assert [item.index for item in list_uplinks(cluster)] == [*range(lost[0].count), 1]
    assert list_grantees(cluster) == [0, 3]
    assert get_violation_codes(cluster) == set()


def test_restart_during_an_uplink_gives_the_same_run(tmp_path, monkeypatch):
    lose_kept_checkpoints(monkeypatch)
    job = build_slow_uplink_job(tmp_path, (3,), 300)
    expected, cluster = run_job(job, [LEADER_CRASH]), build_cluster(job, [LEADER_CRASH])
    seen = set()
    while cluster.run_step():
        event = cluster.events[-1]
        if isinstance(event, ParcelSent) and event.segments[0][0] > 45 and event.source > 3:
            if (event.bundle, event.index) not in seen:
                cluster.restart_job()
            seen.add((event.bundle, event.index))
    assert len(seen) > 6
    assert list_grantees(cluster) == [0, 3]
    assert [entry.payload for entry in cluster.log.read_entries()] == [
        entry.payload for entry in expected.log.read_entries()
    ]


def test_uplink_ends_when_the_silent_leader_reports_again(tmp_path, monkeypatch):
    lose_kept_checkpoints(monkeypatch)
    job = build_slow_uplink_job(tmp_path, (3,), 320)
    cluster = run_job(job, [build_fault("partition", (0,), 45, 150)])
    uplinks = list_uplinks(cluster)
    assert 0 < len(uplinks) < uplinks[0].count
    assert list_grantees(cluster) == [0]
    assert get_violation_codes(cluster) == set()


def test_intermittent_leader_transfers_leadership(job):
    faults = [build_fault("pause", (0,), start_s, start_s + 0.5) for start_s in range(15, 120, 3)]
    cluster = run_planned_job(job, faults)
    assert "handover" in dict.fromkeys(cause for _, cause in list_successions(cluster))
    assert max(list_version_times_s(cluster)) > 100


def test_leadership_transfer_does_not_wait_after_a_relay_has_failed(tmp_path):
    rows = ["sat0,sat2,0,9000,1e9", "sat2,sat1,0,9000,1e9", "sat0,sat3,0,9000,1e9"]
    rows += ["sat3,sat1,3000,9000,1e9", "gs0,sat0,0,20,1e9", "gs0,sat0,590,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows))
    cluster = run_job(job, [build_fault("crash", (2,), 5, 9000)], successors={2: 1})
    assert list_successions(cluster)[:2] == [(0, "lease"), (0, "handover")]


def test_checker_rejects_a_rescuer_without_a_grant_or_a_model(tmp_path):
    contacts = write_contacts(tmp_path, list_station_rows("gs0", [2]))
    cluster = run_job(build_mesh_job(tmp_path, **contacts), [LEADER_CRASH])
    events = list(cluster.events)
    assert get_violation_codes(cluster) == set()
    grants = {item.bundle for item in list_parcels(cluster, "Grant") if item.segments[0][0] > 45}
    cluster.events[:] = [
        replace(event, head_hash="")
        if type(event) is BundleReceived and event.bundle in grants
        else event
        for event in events
    ]
    assert "leader-without-lease" in get_violation_codes(cluster)
    cluster.events[:] = [
        event
        for event in events
        if not (type(event) is ParcelSent and event.kind == "Report" and event.target == 3)
    ]
    assert "leader-without-state" in get_violation_codes(cluster)


def test_checker_rejects_a_rescuer_under_a_second_lease_number(job, monkeypatch):
    @wrap_function(monkeypatch, GroundLog, "append_record")
    def raise_number(original, log, record):
        is_rescue = isinstance(record, Lease) and record.is_rescue
        return original(log, replace(record, number=2) if is_rescue else record)

    assert "leader-without-lease" in get_violation_codes(run_job(job, [LEADER_CRASH]))


def test_checker_rejects_a_rescuer_that_starts_from_an_uncommitted_entry(job, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "_handle_wake")
    def pose_as_rescuer(original, role, *arguments):
        yield from original(role, *arguments)
        if role._state.leader_state and role._state.leader_state.cause == "takeover":
            role._state.leader_state.cause = "rescue"

    cluster = build_cluster(job, [LEADER_CRASH], ScriptedPlanner(job.planner, standbys=(1,)))
    while cluster.run_step():
        pass
    assert "leader-without-lease" in get_violation_codes(cluster)


@pytest.mark.parametrize("is_rescuer", [False, True])
def test_check_finds_a_first_step_from_another_model(job, monkeypatch, is_rescuer):
    @wrap_function(monkeypatch, ModelServer, "_restart_optimizer")
    def restart_from_other_model(original, self, state, round_count):
        if bool(round_count) == is_rescuer and not isinstance(self, VersionStore):
            state = state | {"parameters": state["parameters"] / 2}
        original(self, state, round_count)

    cluster = run_job(job, [build_fault("partition", (0, 1), 15, 80)])
    assert [item.cause for item in list_committed(cluster, Succession)] == ["lease", "rescue"]
    assert get_violation_codes(cluster) == {"wrong-broadcast", "wrong-server-step"}
