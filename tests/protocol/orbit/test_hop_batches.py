"""A batch of hops has the result of its hops one by one, wherever the job or a satellite stops."""

from collections import Counter
from itertools import count, pairwise

import pytest
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    wrap_function,
)

from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.messages import NodeDown
from orbital_rebalancer.protocol.orbit import time_service
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder
from orbital_rebalancer.protocol.orbit.hop_batch import HopBatch, count_orderable_hops
from orbital_rebalancer.protocol.satellite import state_machine
from orbital_rebalancer.records.charges import list_charged_loads
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import BatchedHop, Charge
from orbital_rebalancer.records.history import BundleReceived, LoadDebited, ParcelSent, Stepped
from orbital_rebalancer.simulation.meter_audit import assert_meter_covers_debits
from orbital_rebalancer.storage.part_store import PartStore

HOP_EVENTS = BundleReceived, LoadDebited, ParcelSent, Stepped


def build_chain_job(directory, **settings):
    """The leader sat0 reaches its standbys sat1 and sat2, and the ground, along one chain."""
    nodes = ["sat0", "sat1", "sat2", "sat3", "gs0"]
    rows = [f"{source},{target},0,9000,1e9" for source, target in pairwise(nodes)]
    contacts = directory / "chain.csv"
    contacts.write_text("\n".join(["source,target,start_s,end_s,rate_bps", *rows]))
    defaults = {"constellation.contacts": str(contacts), "training.horizon_s": 30}
    return build_mesh_job(directory, **defaults | settings)


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_chain_job(tmp_path_factory.mktemp("job"))


@pytest.fixture(scope="module")
def planner(job):
    return ScriptedPlanner(job.planner, standbys=(1, 2))


@pytest.fixture(scope="module")
def reference(job, planner):
    return finish_job(build_cluster(job, planner=planner))


def finish_job(cluster):
    while cluster.run_step():
        pass
    return cluster


def list_batches(cluster):
    return [charge for charge in list_records(cluster, Charge) if charge.hops]


def list_payloads(cluster):
    return [entry.payload for entry in cluster.log.read_entries()]


def describe_result(cluster):
    """Return everything but the grouping of the charges, and the repetitions in the history."""
    records = cluster.read_records()
    return {
        "entries": [encode(record) for record in records if not isinstance(record, Charge)],
        "loads": Counter(list_charged_loads(records).tolist()),
        "events": {encode(event) for event in cluster.events if isinstance(event, HOP_EVENTS)},
        "parts": [PartStore(disk).load_parts() for disk in cluster.disks],
        "levels": [executor.machine.account.level_wh for executor in cluster.satellites],
    }


def assert_batches_change_nothing(job, planner, faults=()):
    batched = finish_job(build_cluster(job, faults, planner))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time_service, "MAX_BATCH_HOP_COUNT", 0)
        serial = finish_job(build_cluster(job, faults, planner))
    assert list_batches(batched)
    assert not list_batches(serial)
    assert describe_result(batched) == describe_result(serial)
    assert get_violation_codes(batched) == set()
    return batched


@pytest.mark.simulated
@pytest.mark.parametrize(
    "faults",
    [
        [],
        [build_fault("crash", (2,), 9, 14)],
        [build_fault("link_drop", (1, 2), 9, 14)],
        [build_fault("full_disk", (3,), 5, 14)],
        [build_fault("stale_disk", (1,), 14, 22)],
        [build_fault("crash", (0,), 12, 20)],
    ],
    ids=lambda faults: f"{faults[0].kind}{faults[0].targets}" if faults else "no fault",
)
def test_batches_equal_single_hops(job, planner, faults):
    assert_batches_change_nothing(job, planner, faults)


@pytest.mark.simulated
@pytest.mark.parametrize("prefix", ["send", "receive", "step"])
def test_batch_ends_where_a_satellite_lacks_the_energy(job, planner, monkeypatch, prefix):
    @wrap_function(monkeypatch, state_machine, "admit_loads")
    def refuse_loads(original, energy, account, key, loads, time_s):
        if key.startswith(prefix) and 9 < time_s < 16 and hash(loads[0][0]) % 2:
            refused_keys.append(key)
            return None
        return original(energy, account, key, loads, time_s)

    refused_keys = []
    assert_batches_change_nothing(job, planner)
    assert refused_keys


@pytest.mark.simulated
def test_relay_gets_the_omitted_data_if_the_batch_ends_there(job, planner, monkeypatch):
    @wrap_function(monkeypatch, state_machine, "admit_loads")
    def refuse_relayed_hop(original, energy, account, key, loads, time_s):
        is_refused = key.startswith("send 0-") and 9 < time_s < 16
        is_refused &= any(
            other.startswith(f"receive {key.split()[1]}") for other in account.load_starts_s
        )
        return None if is_refused else original(energy, account, key, loads, time_s)

    @wrap_function(monkeypatch, HopBatch, "_limit_hops")
    def note_batch(original, batch, predictions):
        batches.append(batch)
        original(batch, predictions)

    batches = []
    assert_batches_change_nothing(job, planner)
    assert len(set(batches)) < len(batches)


@pytest.mark.simulated
def test_relay_that_expects_failures_changes_a_header_within_a_batch(job, planner, monkeypatch):
    @wrap_function(monkeypatch, BundleForwarder, "_allot_copies")
    def expect_failures(original, forwarder, parcel, *arguments):
        is_relayed_grant = parcel.kind == "Grant" and forwarder.node == 2
        return original(forwarder, parcel, *([True] if is_relayed_grant else arguments))

    assert_batches_change_nothing(job, planner)


@pytest.mark.simulated
def test_budget_ends_at_the_same_hop(tmp_path, reference, planner):
    batch = max(list_batches(reference)[4:], key=lambda charge: len(charge.hops))
    job = build_chain_job(tmp_path, **{"training.energy_budget_wh": 1e6})
    cluster = build_cluster(job, planner=planner)
    meter = cluster.leader.log.meter
    while (last := cluster.leader.journal.last_batch) is None or last.time_s < batch.time_s:
        charged_wh = meter.charged_wh
        assert cluster.run_step()

    @wrap_function(patch := pytest.MonkeyPatch(), type(meter), "__init__")
    def limit_budget(original, self, energy, _):
        original(self, energy, (charged_wh + meter.charged_wh) / 2)

    try:
        stopped = assert_batches_change_nothing(job, planner)
    finally:
        patch.undo()
    assert "is exhausted" in stopped.read_records()[-1].reason
    assert last.time_s <= list_records(stopped, Charge)[-1].time_s < last.hops[-1].time_s


def track_batch_steps(monkeypatch):
    """Return the list that holds the time of a HopBatch, from its first call to its end."""

    @wrap_function(monkeypatch, HopBatch, "_read_parcels")
    def read_parcels(original, batch, *arguments):
        running[:] = [batch.hops[0].time_s]
        return original(batch, *arguments)

    @wrap_function(monkeypatch, HopBatch, "commit_hops")
    def commit_hops(original, batch):
        statuses = yield from original(batch)
        running.clear()
        return statuses

    running = []
    return running


def is_awaiting_delivery(cluster):
    return isinstance(cluster._effect, effects.ReceiveEvent)


def run_to_batch_step(cluster, running, time_s, step):
    """Stop after step deliveries or appends of the batch at time_s. False if it has ended first."""
    while running != [time_s]:
        assert cluster.run_step()
    for _ in range(step):
        length = cluster.log.get_length()
        while cluster.run_step() and running == [time_s]:
            if is_awaiting_delivery(cluster) or cluster.log.get_length() > length:
                break
    return running == [time_s]


def find_batch_with_steps(cluster):
    """Return the first batch in which both standbys repeat a step."""
    return next(item for item in list_batches(cluster) if len(item.loads) == 2 * len(item.hops) + 2)


@pytest.mark.simulated
@pytest.mark.parametrize("restart", ["restart_job", "start_leader"])
def test_stop_at_each_step_of_a_batch_changes_nothing(
    job, planner, reference, monkeypatch, restart
):
    """Each run stops in every batch, and again while the next term completes that batch."""
    running, expected = track_batch_steps(monkeypatch), describe_result(reference)
    batches, steps = list_batches(reference), count()
    is_covered = False
    while not is_covered:
        cluster, step = build_cluster(job, planner=planner), next(steps)
        is_covered = True
        for batch in batches:
            if run_to_batch_step(cluster, running, batch.time_s, step):
                is_covered = False
                running.clear()
                getattr(cluster, restart)()
                if cluster.read_records()[-1] == batch:
                    run_to_batch_step(cluster, running, batch.time_s, 7 * step % 24)
                    getattr(cluster, restart)()
        finish_job(cluster)
        assert list_payloads(cluster) == list_payloads(reference), f"{step=}"
        assert describe_result(cluster) == expected, f"{step=}"
        assert get_violation_codes(cluster) == set(), f"{step=}"
    assert step > 15


@pytest.mark.simulated
@pytest.mark.parametrize("satellite", range(4))
def test_satellite_that_fails_at_any_step_of_a_batch_loses_no_parcel(
    job, planner, reference, monkeypatch, satellite
):
    running, batch = track_batch_steps(monkeypatch), find_batch_with_steps(reference)
    for step in count():
        cluster = build_cluster(job, planner=planner)
        if not run_to_batch_step(cluster, running, batch.time_s, step):
            break
        cluster._executor.add_event(NodeDown([satellite]))
        while running and cluster._executor.has_queued_events():
            cluster.run_step()
        cluster.satellites[satellite] = cluster.start_satellite(satellite)
        finish_job(cluster)
        assert get_violation_codes(cluster) == set(), f"{step=}"
        assert_meter_covers_debits(job.world.energy, list_payloads(cluster), cluster.events)
        assert max(list_version_times_s(cluster)) > batch.time_s
    assert step > 15


@pytest.mark.simulated
def test_origin_keeps_its_parcel_until_the_path_has_saved(job, planner, monkeypatch):
    @wrap_function(monkeypatch, HopBatch, "_schedule_commits")
    def verify_stages(original, batch, indices):
        saved = set()
        for requests in original(batch, indices):
            savers = {node for node, call in requests.items() if call.saves_parts}
            holders = {}
            for hop in batch.hops:
                origin = holders[hop.target, hop.key] = holders.get(
                    (hop.source, hop.key), hop.source
                )
                assert origin not in savers or hop.target in saved
            saved |= savers
            yield requests
        assert saved == indices.keys()

    assert list_batches(finish_job(build_cluster(job, planner=planner)))


def test_batch_ends_before_two_origins_would_wait_for_each_other():
    ends = [("first", 0, 1), ("first", 1, 2), ("second", 2, 1), ("second", 1, 0)]
    hops = [BatchedHop(*end, 0, float(index), []) for index, end in enumerate(ends)]
    assert count_orderable_hops(hops) == 3
