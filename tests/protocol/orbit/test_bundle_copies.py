"""Once a node knows of an outage, its bundles take several routes, and each copy is charged."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
)
from support.orbit_scripts import list_parcels, write_rows

from orbital_rebalancer.protocol.orbit import bundle_forwarder
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder
from orbital_rebalancer.protocol.orbit.calls import Acknowledge, Parcel, get_posting_time_ms
from orbital_rebalancer.protocol.orbit.failure_records import (
    MAX_RECORD_COUNT,
    OUTAGE_RETENTION_S,
    encode_failures,
    find_link_factor,
    list_recoveries,
    merge_failures,
)
from orbital_rebalancer.protocol.orbit.parcel_outbox import BundleQueue, ParcelOutbox
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import BundleReceived, ParcelSent
from orbital_rebalancer.records.log import Succession
from orbital_rebalancer.records.routes import FailureRecord, PlannedHop, Routing

CARRIER_ROWS = [
    "gs0,sat0,0,3,1e9",
    "sat0,sat1,0,9000,1e9",
    "sat0,sat2,0,80,1e9",
    "sat0,sat3,0,80,1e9",
    "gs0,sat2,100,9000,1e9",
    "gs1,sat3,110,9000,1e9",
]
"""sat2 and sat3 leave the leader at 80 s, and reach a station at 100 s and at 110 s."""
EARLY_CRASH = build_fault("crash", (1,), 12, 9000)
CARRIER_CRASH = build_fault("crash", (2,), 90, 9000)


def build_carrier_job(directory, **settings):
    settings |= {"planner.policy": "none", "training.horizon_s": 130}
    return build_mesh_job(directory, **write_rows(directory, CARRIER_ROWS), **settings)


def list_copies(cluster):
    return [event for event in cluster.events if isinstance(event, ParcelSent) and event.copy]


@pytest.mark.simulated
def test_copy_arrives_if_the_relay_of_a_checkpoint_crashes(tmp_path, monkeypatch):
    job, faults = build_carrier_job(tmp_path), [EARLY_CRASH, CARRIER_CRASH]
    cluster = run_job(job, faults)
    assert len(list_version_times_s(cluster)) >= 3
    assert get_violation_codes(cluster) == set()
    monkeypatch.setitem(bundle_forwarder.COPY_COUNTS, "Report", 1)
    assert len(list_version_times_s(run_job(job, faults))) < 3


@pytest.mark.simulated
def test_ground_opens_each_bundle_once(tmp_path):
    cluster = run_job(build_carrier_job(tmp_path), [EARLY_CRASH])
    downlinks = [item.bundle for item in list_parcels(cluster, "Heartbeat") if item.target > 3]
    opened = [event.bundle for event in cluster.events if isinstance(event, BundleReceived)]
    assert len(downlinks) > len(set(downlinks))
    assert len(opened) == len(set(opened))
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_check_finds_a_copy_that_shares_the_debit_of_the_original(tmp_path):
    cluster = run_job(build_carrier_job(tmp_path), [EARLY_CRASH])
    copy = list_copies(cluster)[0]
    cluster.events[cluster.events.index(copy)] = replace(copy, copy=copy.copy + 100)
    assert "action-before-debit" in get_violation_codes(cluster)


@pytest.mark.simulated
def test_no_copies_without_failures(tmp_path):
    cluster = run_job(build_carrier_job(tmp_path))
    assert list_version_times_s(cluster)
    assert list_copies(cluster) == []


@pytest.mark.simulated
@pytest.mark.parametrize(("budget_wh", "has_copies"), [(1000, True), (5, False)])
def test_only_an_ample_budget_allows_copies(tmp_path, budget_wh, has_copies):
    settings = {"training.energy_budget_wh": budget_wh, "training.model_bytes": 1e8}
    job = build_carrier_job(tmp_path, **settings)
    cluster = run_job(job, [EARLY_CRASH])
    parcels = list_parcels(cluster, "Report")
    late_parcels = [item for item in parcels if get_posting_time_ms(item.bundle) > 30_000]
    assert late_parcels
    assert any(item.copy for item in late_parcels) == has_copies


@pytest.mark.simulated
def test_relay_leads_if_the_first_grant_would_be_late(tmp_path):
    rows = ["gs0,sat2,0,9000,1e9", "sat2,sat3,0,9000,1e9", "sat1,sat2,0,9000,1e9"]
    rows += ["sat0,sat1,0,9000,1e9", "sat0,sat3,100,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"planner.policy": "none"})
    cluster = run_job(job, [build_fault("crash", (1,), 0, 9000)])
    first = list_records(cluster, Succession)[0]
    assert (first.leader, first.cause) == (2, "lease")
    assert first.time_s < 5
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
@pytest.mark.parametrize("kind", ["Grant", "Report"])
def test_bundle_that_is_posted_again_reaches_a_receiver_that_has_lost_it(tmp_path, kind):
    config = build_carrier_job(tmp_path).build_leader_config(0)
    origin, relay = (BundleForwarder(config, node, BundleQueue(), {}) for node in (0, 1))
    hops = PlannedHop(0, 1, 0.0, 1.0), PlannedHop(1, 2, 0.0, 2.0)
    routing = Routing(routes=((0, 1),), planned_hops=(hops,), expects_failures=True)
    fragments = {0: encode((b"fields", b"tensors"))}

    def relay_parcel(parcel):
        """Return whether relay forwards parcel."""
        list(relay.accept_parcel(parcel, fragments[0]))
        if (forwarded := relay.find_parcel(parcel.key)) is not None:
            list(relay.acknowledge_parcel(forwarded, Acknowledge(parcel.key, 2, [], True, True)))
        return forwarded is not None

    for time_s in 10.0, 20.0:
        origin.bundle_queue.clock_s = relay.bundle_queue.clock_s = time_s
        origin.post_parcels(
            origin.build_parcels("0-0-1", kind, 1, fragments, 2), fragments, routing, 1
        )
        (parcel,) = origin.bundle_queue.outbox
        origin.discard_parcels([parcel])
        assert relay_parcel(parcel)
        assert not relay_parcel(replace(parcel, copy=1))


@pytest.mark.parametrize(("checkpoint", "is_dropped"), [("0-9000-1", False), ("0-11000-1", True)])
def test_relay_drops_a_grant_that_precedes_a_committed_checkpoint(checkpoint, is_dropped):
    """The ground could not commit the fork that it would start."""
    queue = BundleQueue(clock_s=20.0)
    outbox = ParcelOutbox(1, 4, queue, {})
    outbox.enqueue_parcel(Parcel("4-10000-1", "Grant", 0, 1, 2, 1e4, 0, (0,), 30.0, 1), b"")
    outbox.note_committed_checkpoint(checkpoint)
    assert (queue.outbox == []) == is_dropped


def test_records_expire_but_the_last_outage_is_retained():
    outage, slow_link = FailureRecord(1, 1, 100.0), FailureRecord(1, 2, 200.0, 0.1)
    assert merge_failures([slow_link, outage, FailureRecord(1, 1, 50.0)], 0) == (outage, slow_link)
    assert merge_failures([outage, slow_link], 300.0) == (outage,)
    assert merge_failures([outage, slow_link], 100 + OUTAGE_RETENTION_S) == ()


def test_completed_hop_ends_the_outages_of_its_link_and_ends():
    records = FailureRecord(1, 1, 100.0), FailureRecord(1, 2, 100.0), FailureRecord(3, 3, 100.0)
    recoveries = list_recoveries(records, PlannedHop(2, 1, 0.0, 10.0), 1.0, 10.0)
    merged = merge_failures([*recoveries, *records], 10.0)
    assert [record for record in merged if record.is_outage] == [records[2]]


@pytest.mark.parametrize(("bits", "expected_factor"), [(400.0, 0.0), (500.0, 1.0)])
def test_completed_hop_ends_the_refusal_of_a_parcel_of_its_size(bits, expected_factor):
    refusal, slow_link = FailureRecord(1, 2, 305.0, min_bits=500.0), FailureRecord(1, 2, 400.0, 0.1)
    recoveries = list_recoveries((refusal, slow_link), PlannedHop(2, 1, 0.0, 10.0), bits, 10.0)
    merged = merge_failures([*recoveries, refusal, slow_link], 10.0)
    assert [record.factor for record in merged] == [expected_factor, 0.1]
    assert find_link_factor(merged, 1, 2) == 0.1


def test_parcel_leaves_its_detour_once_another_has_crossed_the_contact_that_refused_it():
    """The ground's Grant waits for contact 7, because sat1 has refused it on contact 3."""
    refusal, hop = FailureRecord(1, 1, 310.0, min_bits=5e3), PlannedHop(4, 1, 0.0, 20.1)
    probe = Parcel("4-20000-2", "Notice", 0, 1, 2, 1e4, 0, (3, 5), 20.0, 1, planned_hops=(hop,))
    grant = replace(probe, bundle="4-10000-1", kind="Grant", route=(7,), avoided_contacts=(3,))
    grant = replace(grant, planned_hops=(PlannedHop(4, 2, 200.0, 200.1),))
    grant = replace(grant, failures=encode_failures((refusal,)))
    queue = BundleQueue(clock_s=20.1, outbox=[grant], failures=(refusal,))
    outbox = ParcelOutbox(4, 4, queue, {grant.key: b""})
    outbox.note_completed_hop(probe)
    request = next(outbox.review_parcels()).request
    assert request.avoided_contacts == ()
    assert [record.factor for record in request.failures] == [1.0]


def test_records_fit_the_charge_for_a_header():
    records = [FailureRecord(index, 60_000, 1e4 + index, 0.5, 1e9) for index in range(300, 400)]
    merged = merge_failures([FailureRecord(0, 0, 1.0), *records], 2.0)
    assert merged[1:] == tuple(records[-MAX_RECORD_COUNT:])
    assert len(encode_failures(merged)) < bundle_forwarder.HEADER_BYTES
