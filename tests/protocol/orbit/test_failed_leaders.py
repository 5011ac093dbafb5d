"""One failed leader, successor, station or terminal does not end a job that a satellite leads."""

from itertools import combinations
from random import Random

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    forbid_rescuers,
    get_violation_codes,
    list_grantees,
    list_records,
    list_version_times_s,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import (
    FEW_CLASSES,
    list_holders,
    list_parcels,
    list_station_rows,
    list_successions,
    run_planned_job,
    write_rows,
)

from orbital_rebalancer.planning.leadership import isolation
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.records.history import ParcelSent
from orbital_rebalancer.records.log import Commit, Finish, Lease, Plan, Succession

pytestmark = pytest.mark.simulated

ALL_CLASSES = {"data.tiles_per_satellite": 200}


def list_returns(cluster):
    """Return the committed plans whose successor is the ground."""
    return [plan for plan in list_records(cluster, Plan) if plan.schedule.successor == 4]


def build_slow_uplink_job(directory):
    """A checkpoint and a Grant take several parcels."""
    contacts = write_contacts(directory, list_station_rows("gs0", range(4), 1e6))
    return build_mesh_job(directory, **contacts, **{"training.horizon_s": 500})


def test_revoked_leader_is_a_suspect_and_gets_no_further_lease(tmp_path, monkeypatch):
    forbid_rescuers(monkeypatch)
    cluster = run_planned_job(
        build_slow_uplink_job(tmp_path), [build_fault("crash", (0,), 100, 9000)]
    )
    first, second = list_holders(cluster)
    assert first == list_records(cluster, Lease)[1].suspect == 0 != second
    assert max(list_version_times_s(cluster)) > 300


def test_checker_rejects_a_suspect_without_a_revocation(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, GroundLog, "append_record")
    def append_record(original, log, record):
        return original(log, replace(record, suspect=1) if isinstance(record, Lease) else record)

    assert "unreported-knowledge" in get_violation_codes(run_job(build_mesh_job(tmp_path)))


@pytest.mark.parametrize("budget_wh", [None, 100])
@pytest.mark.parametrize("relays", [range(6), [1]], ids=["six_relays", "one_relay"])
def test_bundles_avoid_a_failed_station(tmp_path, relays, budget_wh):
    rows = list_station_rows("gs0", range(6)) + list_station_rows("gs1", relays, 5e8)
    sunlight = tmp_path / "six_satellites.csv"
    sunlight.write_text("satellite,start_s,end_s\n" + "".join(f"sat{i},0,9000\n" for i in range(6)))
    settings = write_contacts(tmp_path, rows, range(6)) | {"constellation.sunlight": str(sunlight)}
    settings |= {"training.energy_budget_wh": budget_wh} if budget_wh else {}
    cluster = run_job(build_mesh_job(tmp_path, **settings), [build_fault("crash", (6,), 20, 9000)])
    assert list_holders(cluster) == [0]
    assert max(list_version_times_s(cluster)) > 100
    assert get_violation_codes(cluster) == set()


def build_isolation_job(directory):
    contacts = write_contacts(directory, list_station_rows("gs0", range(4)))
    return build_mesh_job(directory, **contacts, **{"training.horizon_s": 400})


def test_leader_without_crosslinks_returns_the_lease_to_the_others(tmp_path):
    faults = [build_fault("link_drop", (0, peer), 20, 9000) for peer in (1, 2, 3)]
    cluster = run_planned_job(build_isolation_job(tmp_path), faults)
    first, second = list_holders(cluster)
    assert first == 0 != second
    assert list_records(cluster, Commit)[-1].silent.tolist() == [True, False, False, False]


@pytest.mark.parametrize("has_crashed", [False, True], ids=["returned", "unanswered"])
def test_grant_avoids_a_relay_without_crosslinks(tmp_path, has_crashed):
    contacts = write_contacts(tmp_path, list_station_rows("gs0", range(4), 5e5))
    job = build_mesh_job(tmp_path, **contacts, **{"training.horizon_s": 1200})
    relay = 2 if has_crashed else 0
    peers = sorted({0, 1, 2, 3} - {relay})
    faults = [build_fault("link_drop", tuple(sorted((relay, peer))), 20, 9000) for peer in peers]
    cluster = run_planned_job(job, faults + [build_fault("crash", (0,), 200, 9000)] * has_crashed)
    leaders = list_grantees(cluster)
    assert len(leaders) == 2
    assert leaders[1] not in (0, relay)


@pytest.mark.parametrize(
    "faults",
    [
        [build_fault("crash", (3,), 20, 9000), build_fault("partition", (0,), 125, 170)],
        [build_fault("partition", (0,), 20, 100), build_fault("crash", (0,), 50, 170)],
    ],
    ids=["partition_at_a_review", "suspects_from_before_a_crash"],
)
def test_leader_keeps_the_lease_if_its_isolation_is_brief(tmp_path, faults):
    contacts = write_contacts(tmp_path, list_station_rows("gs0", range(4)))
    job = build_mesh_job(tmp_path, **contacts, **{"training.horizon_s": 260})
    assert not list_returns(run_planned_job(job, faults))


def test_leader_keeps_the_lease_if_a_minority_is_silent(tmp_path):
    cluster = run_planned_job(build_isolation_job(tmp_path), [build_fault("crash", (3,), 20, 9000)])
    assert list_holders(cluster) == [0]


def test_lease_goes_back_to_an_isolated_leader_if_the_others_are_down(tmp_path):
    faults = [build_fault("crash", (1, 2, 3), 20, 9000)]
    cluster = run_planned_job(build_isolation_job(tmp_path), faults)
    assert list_holders(cluster) == [0, 0]
    assert max(list_version_times_s(cluster)) > 350


def test_leader_that_has_missed_its_only_contact_returns_the_lease(tmp_path):
    rows = [f"sat{first},sat{second},0,9000,1e9" for first, second in combinations((1, 2, 3), 2)]
    rows += ["sat0,sat1,0,60,1e9", "gs0,sat0,0,9000,1e9", "gs0,sat1,250,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"training.horizon_s": 450})
    cluster = run_planned_job(job, [build_fault("link_drop", (0, 1), 0.5, 70)])
    assert list_holders(cluster)[-1] != 0
    assert list_records(cluster, Commit)[-1].reported[1:].sum() >= 2


@pytest.mark.parametrize("is_holder", [False, True], ids=["relay", "holder"])
def test_leader_that_was_down_during_its_only_contact_returns_the_lease(
    tmp_path, monkeypatch, is_holder
):
    rows = [f"sat{first},sat{second},0,9000,1e9" for first, second in combinations((1, 2, 3), 2)]
    rows += [
        "sat0,sat1,40,80,1e9",
        "gs0,sat0,0,10,1e9",
        *(f"gs0,sat{i},250,9000,1e9" for i in (0, 1)),
    ]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"training.horizon_s": 600})

    @wrap_function(monkeypatch, LeaseManager, "grant_lease")
    def grant_lease(original, manager, holder):
        return original(manager, 0 if is_holder and not manager._log.committed.lease else holder)

    cluster = run_planned_job(job, [build_fault("crash", (0,), 15, 90)])
    assert list_records(cluster, Commit)[-1].reported[1:].sum() >= 2


@pytest.mark.parametrize("data", [ALL_CLASSES, FEW_CLASSES], ids=["all_classes", "few_classes"])
@pytest.mark.parametrize(
    "rows",
    [["gs0,sat0,0,20,1e9", "gs0,sat0,140,200,1e9"], list_station_rows("gs0", range(4), 2e4)],
    ids=["no_uplink", "slow_uplink"],
)
def test_leader_keeps_the_lease_if_the_next_grant_would_be_late(tmp_path, rows, data):
    contacts = write_contacts(tmp_path, [*rows, "gs0,sat1,200,260,1e9", "gs0,sat0,900,9000,1e9"])
    job = build_mesh_job(tmp_path, **contacts, **data, **{"training.horizon_s": 320})
    cluster = run_planned_job(job, [build_fault("crash", (1, 2, 3), 20, 280)])
    assert list_holders(cluster) == [0]
    assert not list_returns(cluster)


@pytest.mark.parametrize("data", [ALL_CLASSES, FEW_CLASSES], ids=["all_classes", "few_classes"])
def test_only_a_leader_without_all_classes_accepts_a_late_grant(tmp_path, monkeypatch, data):
    monkeypatch.setattr(isolation, "MAX_DEFERRAL_S", 60.0)
    rows = ["gs0,sat0,0,20,1e9,1e9", "sat0,gs0,20,9000,1e9,0", "gs0,sat1,20,9000,1e9,1e9"]
    rows += [
        f"sat{first},sat{second},0,9000,1e9,1e9" for first, second in combinations(range(4), 2)
    ]
    contacts = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    settings = {"training.horizon_s": 320, "planner.policy": "none"}  # A move changes the classes.
    job = build_mesh_job(tmp_path, **contacts, **data, **settings)
    faults = [build_fault("link_drop", (0, peer), 20, 9000) for peer in (1, 2, 3)]
    assert bool(list_returns(run_planned_job(job, faults))) == (data is FEW_CLASSES)


def test_checkpoint_holder_that_is_not_connected_to_the_chosen_holder_gets_no_lease(tmp_path):
    rows = ["sat0,sat1,0,50,1e9", "sat0,sat2,0,9000,1e9", "sat2,sat3,0,9000,1e9"]
    rows += ["gs0,sat1,0,9000,1e9", "gs0,sat3,50,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows))
    cluster = run_job(job, [build_fault("crash", (0,), 45, 9000)])
    assert list_grantees(cluster) == [0, 3]
    assert not any(item.tensor_byte_count for item in list_parcels(cluster, "Grant"))
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("relays", [[2], [2, 3]], ids=["one_relay", "two_relays"])
def test_rescuer_needs_no_uplink_after_a_checkpoint_of_several_parcels(tmp_path, relays):
    contacts = write_contacts(tmp_path, list_station_rows("gs0", relays, 1e6))
    job = build_mesh_job(tmp_path, **contacts, **{"training.horizon_s": 700})
    cluster = build_cluster(job, [build_fault("crash", (0,), 200, 9000)])
    while cluster.leader.journal.time_s < 200 or not isinstance(cluster.events[-1], ParcelSent):
        assert cluster.run_step()
    cluster.restart_job()
    while cluster.run_step():
        pass
    assert min(item.count for item in list_parcels(cluster, "Report") if item.tensor_byte_count) > 1
    assert set(relays) <= {item.source for item in list_parcels(cluster, "Report")}
    assert not any(item.tensor_byte_count for item in list_parcels(cluster, "Grant"))
    assert list_grantees(cluster) == [0, 3]
    assert max(list_version_times_s(cluster)) > 600
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("rate_bps", [1e7, 1e9], ids=["several_parcels", "one_parcel"])
def test_leadership_transfer_avoids_a_failed_last_hop(tmp_path, rate_bps):
    rows = [f"sat{i},sat{j},0,9000,{rate_bps}" for i, j in [(0, 1), (0, 2), (1, 2), (2, 3)]]
    rows += ["gs0,sat0,0,20,1e9", "gs0,sat0,590,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"training.horizon_s": 600})
    cluster = run_job(job, [build_fault("link_drop", (0, 1), 0, 9000)], successors={2: 1})
    assert list_successions(cluster)[:2] == [(0, "lease"), (1, "handover")]
    assert get_violation_codes(cluster) == set()


def test_failed_leadership_transfer_does_not_wait_for_a_late_detour(tmp_path):
    rows = [f"sat0,sat{index},0,9000,1e7" for index in (1, 2, 3)] + ["sat1,sat2,3000,9000,1e7"]
    rows += ["gs0,sat0,0,20,1e9", "gs0,sat0,590,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"training.horizon_s": 600})
    cluster = run_job(job, [build_fault("crash", (1,), 30, 9000)], successors={2: 1})
    assert list_successions(cluster)[:2] == [(0, "lease"), (0, "handover")]


@pytest.mark.parametrize("budget_wh", [None, 100])
def test_relay_that_has_received_all_parcels_of_a_failed_leadership_transfer_leads(
    tmp_path, budget_wh
):
    rows = ["sat0,sat2,0,9000,1e7", "sat1,sat2,100,9000,1e7", "sat2,sat3,0,9000,1e7"]
    rows += ["gs0,sat0,0,20,1e9", "gs0,sat2,590,9000,1e9"]
    settings = write_rows(tmp_path, rows) | {"training.horizon_s": 600}
    settings |= {"training.energy_budget_wh": budget_wh} if budget_wh else {}
    faults = [build_fault("crash", (0, 1), 90, 9000)]
    cluster = run_job(build_mesh_job(tmp_path, **settings), faults, successors={2: 1})
    parcels = [item for item in list_parcels(cluster, "Replication") if item.target == 2]
    assert len(parcels) == parcels[0].count > 1
    assert list_successions(cluster)[:2] == [(0, "lease"), (2, "handover")]
    assert get_violation_codes(cluster) == set()


def find_expected_leader(cluster):
    """Return 2 if sat2 had every parcel when its first hop to sat1 failed, or else 0.

    With equal rates, that depends on whether the second parcel is one byte longer than the first.
    """
    parcels = list_parcels(cluster, "Replication")
    failure_s = min(
        item.segments[-1][1] for item in parcels if (item.source, item.target) == (2, 1)
    )
    received = {
        item.index for item in parcels if item.target == 2 and item.segments[-1][1] <= failure_s
    }
    return 2 if len(received) == parcels[0].count else 0


@pytest.mark.parametrize("budget_wh", [None, 100])
@pytest.mark.parametrize(
    ("rows", "has_equal_rates"),
    [
        (["sat0,sat1,0,9000,1.001e7", "sat1,sat2,0,9000,1.001e7"], False),
        (["sat0,sat1,0,9000,1e7", "sat1,sat2,0,9000,1e7"], True),
        (["sat1,sat2,0,9000,1e8"], False),
    ],
    ids=["direct", "equal_rates", "relayed"],
)
def test_former_leader_resumes_after_a_failed_leadership_transfer_of_several_parcels(
    tmp_path, rows, has_equal_rates, budget_wh
):
    rows = [*rows, "sat0,sat2,0,9000,1e7", "sat2,sat3,0,9000,1e7"]
    rows += ["gs0,sat0,0,20,1e9", "gs0,sat0,590,9000,1e9"]
    settings = write_rows(tmp_path, rows) | {"training.horizon_s": 600}
    settings |= {"training.energy_budget_wh": budget_wh} if budget_wh else {}
    job = build_mesh_job(tmp_path, **settings)
    cluster = run_job(job, [build_fault("crash", (1,), 30, 9000)], successors={2: 1})
    successions = [(item.leader, item.cause) for item in list_records(cluster, Succession)]
    leader = find_expected_leader(cluster) if has_equal_rates else 0
    assert successions[:2] == [(0, "lease"), (leader, "handover")]
    assert list_holders(cluster) == [0]
    assert sum(commit.round is not None for commit in list_records(cluster, Commit)) > 3
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize(
    ("rate_bps", "leader"),
    [(9e6, 2), (1e7, None), (1e8, 0)],
    ids=["relay", "equal_rates", "former"],
)
def test_restarts_during_a_failed_leadership_transfer_give_the_same_run(tmp_path, rate_bps, leader):
    """The relay has both parcels when the first one fails only if rate_bps is at most 1e7."""
    rows = [f"sat{index},sat2,0,9000,1e7" for index in (0, 3)]
    rows += [f"sat1,sat2,0,9000,{rate_bps}", "gs0,sat0,0,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"training.horizon_s": 250})
    faults = [build_fault("crash", (1,), 30, 9000)]
    planner = ScriptedPlanner(job.planner, successors={2: 1})
    expected, cluster = (build_cluster(job, faults, planner) for _ in range(2))
    while expected.run_step():
        pass
    rng = Random(0)
    while cluster.run_step():
        if rng.random() < 0.05:
            cluster.restart_job()
    leader = find_expected_leader(expected) if leader is None else leader
    assert list_successions(cluster) == [(0, "lease"), (leader, "handover")]
    assert [entry.payload for entry in cluster.log.read_entries()] == [
        entry.payload for entry in expected.log.read_entries()
    ]


def test_leader_needs_no_further_uplink(tmp_path):
    rows = [f"sat{first},sat{second},0,9000,1e9,1e9" for first, second in combinations(range(4), 2)]
    rows += ["gs0,sat0,0,20,1e9,1e9", "sat0,gs0,20,9000,1e9,0"]
    contacts = write_rows(tmp_path, rows, "source,target,start_s,end_s,rate_bps,reverse_rate_bps")
    cluster = run_planned_job(build_mesh_job(tmp_path, **contacts))
    assert list_records(cluster, Finish)[-1].status == "horizon"
    assert max(list_version_times_s(cluster)) > 100


def test_leader_leaves_a_group_that_never_reaches_a_station_again(tmp_path):
    rows = [f"sat{first},sat{second},0,9000,1e9" for first, second in combinations(range(3), 2)]
    rows += ["sat2,sat3,0,100,1e9", "gs0,sat3,0,9000,1e9"]
    settings = {"training.horizon_s": 300, "training.tiles_per_s": 0.5}
    settings |= {"training.samples_per_round": 16, "constellation.period_s": 200}
    cluster = run_planned_job(build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **settings))
    assert max(list_version_times_s(cluster)) > 200


def build_standby_gap_job(directory):
    """sat1 has no contact from 35 s to 70 s."""
    rows = ["sat0,sat1,0,35,1e9", "sat0,sat1,70,9000,1e9", "sat1,sat2,70,9000,1e9"]
    rows += ["gs0,sat2,0,20,1e9", "gs0,sat2,100,9000,1e9"]
    return build_mesh_job(directory, **write_contacts(directory, rows, satellites=(0, 2, 3)))


@pytest.mark.parametrize("has_leader_crashed", [False, True])
def test_standby_takes_over_after_a_contact_gap_only_if_the_leader_has_failed(
    tmp_path, has_leader_crashed
):
    faults = [build_fault("crash", (0,), 36, 9000)] * has_leader_crashed
    cluster = run_job(build_standby_gap_job(tmp_path), faults, standbys=(1,))
    assert ((1, "takeover") in list_successions(cluster)) == has_leader_crashed
    assert get_violation_codes(cluster) == set()


def run_repeated_leadership_transfer(directory, rows, failed_link, budget_wh=100):
    """Return the leaders after each leadership transfer, if the planner chooses sat1 twice."""
    rows = [*rows, "gs0,sat0,0,20,1e9", "gs0,sat0,590,9000,1e9"]
    settings = {"training.horizon_s": 600, "training.energy_budget_wh": budget_wh}
    job = build_mesh_job(directory, **write_rows(directory, rows), **settings)
    faults = [build_fault("link_drop", failed_link, 0, 9000)]
    cluster = run_job(job, faults, successors={2: 1, 3: 1})
    assert get_violation_codes(cluster) == set()
    return [leader for leader, cause in list_successions(cluster) if cause == "handover"]


def test_second_leadership_transfer_does_not_wait_for_a_late_detour(tmp_path):
    rows = [f"sat0,sat{index},0,9000,1e7" for index in (1, 2, 3)] + ["sat1,sat2,3000,9000,1e7"]
    assert run_repeated_leadership_transfer(tmp_path, rows, (0, 1))[:2] == [0, 0]


def list_direct_rows(rate_bps):
    rows = [f"sat0,sat1,0,9000,{rate_bps}", "sat2,sat3,0,9000,1e7"]
    return rows + [f"sat{index},sat2,0,9000,{rate_bps / 2}" for index in (0, 1)]


def list_relayed_rows(failed_link):
    rows = ["sat0,sat2,0,9000,1e7", "sat1,sat2,0,9000,1e7"]
    return rows + [f"sat{index},sat3,0,9000,5e6" for index in failed_link]


@pytest.mark.parametrize(
    ("rows", "failed_link"),
    [(list_direct_rows(rate_bps), (0, 1)) for rate_bps in (1e7, 1e9)]
    + [(list_relayed_rows(link), link) for link in ((0, 2), (1, 2))],
    ids=["several_parcels", "one_parcel", "first_hop", "hop_of_the_relay"],
)
def test_leadership_transfer_under_a_budget_avoids_the_failed_link(tmp_path, rows, failed_link):
    assert 1 in run_repeated_leadership_transfer(tmp_path, rows, failed_link)[:2]
