"""A radio pays for the time that it ran, and a hop needs both of its ends throughout."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    run_job,
    write_contacts,
)

from orbital_rebalancer.protocol.orbit.time_service import TimeService
from orbital_rebalancer.records.charges import list_charged_loads
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import BundleReceived, LoadDebited, ParcelSent

pytestmark = pytest.mark.simulated

RELAY, GATEWAY, STATION = 1, 3, 4


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    """The checkpoints of sat0 cross two slow links: from RELAY to GATEWAY, and on to STATION."""
    directory = tmp_path_factory.mktemp("job")
    rows = ["sat1,sat3,0,9000,2e7", "gs0,sat0,0,5,1e9", "gs0,sat3,5,9000,2e7"]
    contacts = write_contacts(directory, rows, range(3))
    return build_mesh_job(directory, **contacts, **{"training.horizon_s": 50})


@pytest.fixture(scope="module")
def hops(job):
    """By target, the hops of the first checkpoint."""
    parcels = [event for event in run_job(job).events if isinstance(event, ParcelSent)]
    first = next(item for item in parcels if item.kind == "Report" and item.tensor_byte_count)
    return {item.target: item for item in parcels if item.bundle == first.bundle}


def build_inner_fault(hop, kind, targets, outlasts_hop):
    start_s, end_s = hop.segments[0][0], hop.segments[-1][1]
    stop_s = end_s + 5 if outlasts_hop else 0.25 * start_s + 0.75 * end_s
    return build_fault(kind, targets, (start_s + end_s) / 2, stop_s)


def sum_radio_time_s(cluster, satellite, hop, end_s):
    """Return how long satellite has paid for the parcel of hop, from its start to end_s."""
    debits = {
        event.key: event.loads
        for event in cluster.events
        if isinstance(event, LoadDebited) and event.satellite == satellite
        if event.key.split()[1] == hop.key
    }
    start_s = hop.segments[0][0]
    loads = (load for loads in debits.values() for load in loads)
    return sum(max(min(load[1], end_s) - max(load[0], start_s), 0) for load in loads)


@pytest.mark.parametrize(
    ("kind", "targets", "outlasts_hop"),
    [
        ("crash", (RELAY,), True),
        ("crash", (GATEWAY,), True),
        ("crash", (GATEWAY,), False),
        ("pause", (RELAY, GATEWAY), False),
        ("full_disk", (GATEWAY,), False),
        ("link_drop", (RELAY, GATEWAY), True),
    ],
)
def test_both_ends_pay_once_for_the_time_before_a_fault(job, hops, kind, targets, outlasts_hop):
    hop = hops[GATEWAY]
    fault = build_inner_fault(hop, kind, targets, outlasts_hop)
    cluster = run_job(job, [fault])
    expected_s = sum(max(min(end_s, fault.time_s) - start_s, 0) for start_s, end_s in hop.segments)
    for satellite in RELAY, GATEWAY:
        assert sum_radio_time_s(cluster, satellite, hop, fault.time_s) == pytest.approx(expected_s)
    assert sum_radio_time_s(cluster, GATEWAY, hop, fault.end_s) == pytest.approx(expected_s)
    debits = (event for event in cluster.events if isinstance(event, LoadDebited))
    debited_loads = [(event.satellite, *load) for event in debits for load in event.loads]
    assert sorted(list_charged_loads(cluster.read_records()).tolist()) == sorted(debited_loads)
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("target", [GATEWAY, STATION, None])
def test_receiver_that_was_down_within_a_hop_needs_the_whole_parcel_again(job, hops, target):
    """None stands for the coordinator."""
    hop = hops[target or STATION]
    fault = build_inner_fault(hop, "crash", (target,) if target else (), outlasts_hop=False)
    cluster = run_job(job, [replace(fault, includes_coordinator=target is None)])
    receptions = (event for event in cluster.events if isinstance(event, BundleReceived))
    arrival_s = next(event.time_s for event in receptions if event.bundle == hop.bundle)
    assert arrival_s >= fault.end_s + sum(end_s - start_s for start_s, end_s in hop.segments) - 0.01
    assert get_violation_codes(cluster) == set()


def test_check_finds_a_reception_across_an_outage(job, hops, monkeypatch):
    monkeypatch.setattr(TimeService, "_has_just_recovered", lambda *_: False)
    fault = build_inner_fault(hops[GATEWAY], "crash", (GATEWAY,), outlasts_hop=False)
    assert get_violation_codes(run_job(job, [fault])) == {"action-during-outage"}


@pytest.mark.parametrize(
    ("kind", "targets"),
    [("crash", (RELAY,)), ("crash", (GATEWAY,)), ("link_drop", (RELAY, GATEWAY))],
)
def test_restart_around_a_partial_debit_gives_the_same_log(job, hops, kind, targets):
    faults = [build_inner_fault(hops[GATEWAY], kind, targets, kind == "link_drop")]
    expected, steps_by_state, step_count, debit_index = build_cluster(job, faults), {}, 0, None
    while expected.run_step():
        step_count += 1
        disks = [disk.copy_files() for disk in expected.disks]
        state = len(expected.events), len(list(expected.log.read_entries())), hash(encode(disks))
        steps_by_state[state] = step_count
        if debit_index is None and any(
            isinstance(event, LoadDebited) and "-partial" in event.key for event in expected.events
        ):
            debit_index = len(steps_by_state)
    for stop_step in list(steps_by_state.values())[debit_index - 3 : debit_index + 7]:
        cluster = build_cluster(job, faults)
        for _ in range(stop_step):
            cluster.run_step()
        cluster.restart_job()
        while cluster.run_step():
            pass
        assert list(map(encode, cluster.read_records())) == list(
            map(encode, expected.read_records())
        ), f"{stop_step=}"
        assert get_violation_codes(cluster) == set(), f"{stop_step=}"
