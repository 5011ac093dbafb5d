"""What the leader learns about scheduled faults, and how the job goes on."""

from dataclasses import replace

import numpy as np
import pytest

from orbital_rebalancer.protocol.leading.suspicion import (
    KnownFailures,
    infer_failures,
    update_dead_links,
)
from orbital_rebalancer.records.arrays import HOP, NO_CARRIER, TRAINING, HopKind
from orbital_rebalancer.records.facts import Faults
from orbital_rebalancer.records.history import Sent, Trained
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

STATION = 4
CHAIN = [STATION, 0, 1, 2]
"""The parent of each satellite."""
NO_FAILURES = KnownFailures(np.zeros(4, bool), np.zeros(4, bool), ())
SATELLITE_COUNT = 9


def build_schedule(plan_parents, reduce_parents, trainer_count=0):
    rows = [(HopKind.BROADCAST, parent, child) for child, parent in enumerate(plan_parents)]
    rows += [(HopKind.REDUCE, child, parent) for child, parent in enumerate(reduce_parents)]
    hops = np.zeros(len(rows), HOP)
    hops["kind"], hops["source"], hops["target"] = np.transpose(rows)
    unused = dict.fromkeys(("sample_counts", "eligible", "transfers"))
    return Schedule(
        start_s=0, deadline_s=10, hops=hops, training=np.zeros(trainer_count, TRAINING), **unused
    )


def describe_failures(known):
    links = [link[:2] for link in known.failed_links]
    return np.flatnonzero(known.silent).tolist(), np.flatnonzero(known.suspects).tolist(), links


@pytest.mark.parametrize(
    ("reduce_parents", "missing", "expected"),
    [
        (CHAIN, [1], ([1, 2, 3], [1], [(0, 1)])),
        ([STATION] * 4, [1, 2, 3], ([1, 2, 3], [1], [(0, 1), (1, STATION)])),
        ([STATION] * 4, [1], ([1], [1], [(1, STATION)])),
        ([STATION, 2, STATION, 2], [2], ([1, 2, 3], [1, 2], [(0, 1), (1, 2), (2, STATION)])),
    ],
    ids=["same forests", "relay of the plan", "failure after relaying", "ambiguous"],
)
def test_only_satellites_that_may_have_failed_become_suspects(reduce_parents, missing, expected):
    schedule = build_schedule(CHAIN, reduce_parents)
    missed_hops = [(HopKind.REDUCE, child, reduce_parents[child]) for child in missing]
    known = infer_failures(NO_FAILURES, schedule, missed_hops)
    assert describe_failures(known) == expected
    assert describe_failures(infer_failures(known, schedule, [])) == ([], [], [])


def test_link_without_a_carrier_is_blamed_until_its_satellite_stays_out_of_reach():
    schedule = build_schedule(CHAIN, CHAIN, trainer_count=4)
    missed_hops = [(HopKind.REDUCE, 2, 1), (NO_CARRIER, 2, 1)]
    known = infer_failures(NO_FAILURES, schedule, missed_hops)
    assert describe_failures(known) == ([2, 3], [], [])
    detour = build_schedule([STATION, 0, 0, 2], [STATION, 0, 0, 2], trainer_count=4)
    assert describe_failures(infer_failures(known, detour, missed_hops[1:])) == ([], [], [])
    assert describe_failures(infer_failures(known, schedule, missed_hops)) == ([2, 3], [2], [])
    without_both = build_schedule(CHAIN[:2], CHAIN[:2], trainer_count=2)
    assert describe_failures(infer_failures(known, without_both, missed_hops[1:]))[1] == [2]


def test_suspicion_follows_a_dead_link_that_was_known_before():
    silent, dead_links = np.arange(4) >= 2, ((1, 2, 130.0), (2, 3, 130.0))
    known = NO_FAILURES._replace(silent=silent, dead_links=dead_links)
    known = infer_failures(known, build_schedule(CHAIN[:1], CHAIN[:1]), [])
    assert describe_failures(known) == ([2, 3], [2], [])
    known = known._replace(dead_links=dead_links)
    known = infer_failures(known, build_schedule(CHAIN[:2], CHAIN[:2]), [])
    assert describe_failures(known) == ([2, 3], [2], []), "the link's contact may have ended"
    known = infer_failures(known, build_schedule(CHAIN, CHAIN), [])
    assert describe_failures(known) == ([], [], [])


def test_link_is_dead_until_a_report_omits_it_or_it_expires():
    nobody, witness = np.zeros(4, bool), np.arange(4) == 1
    dead_links = update_dead_links((), witness, [((NO_CARRIER, 2, 1),), None], 10.0)
    assert dead_links == ((1, 2, 130.0),)
    assert update_dead_links(dead_links, nobody, [()], 20.0) == dead_links
    assert update_dead_links(dead_links, witness, [()], 20.0) == ()
    assert update_dead_links(dead_links, nobody, [()], 130.0) == ()


def run_with_faults(epoch_count, *faults):
    overrides = {"constellation.satellites_per_plane": 3, "planner.policy": "none"}
    job = build_custom_job(overrides | {"training.min_participation": 0.8})
    cluster = InProcessCluster(replace(job, faults=list(faults)))
    cluster.run_until_epoch(epoch_count)
    assert cluster.check_history().violations == []
    return cluster


def select_by_type(items, item_type):
    return [item for item in items if isinstance(item, item_type)]


@pytest.fixture(scope="module")
def first_epoch():
    """The plan and the commit of epoch 1 without faults."""
    return run_with_faults(1).read_records()[1:]


@pytest.mark.simulated
def test_subtree_of_a_failed_relay_trains_in_the_next_round(first_epoch):
    hops = first_epoch[0].schedule.hops
    relay = int(hops["source"][hops["kind"] == HopKind.BROADCAST].min())
    cluster = run_with_faults(2, Fault(0, "crash", (relay,), False, 1e9))
    first, second = select_by_type(cluster.read_records(), Commit)
    assert first.silent.sum() > 1
    assert np.flatnonzero(second.silent).tolist() == [relay]
    assert len(second.model.contributions) == SATELLITE_COUNT - 1


@pytest.mark.simulated
def test_restarted_roots_are_probed_before_a_round_waits_for_another_contact():
    cluster = run_with_faults(3, Fault(0, "crash", tuple(range(SATELLITE_COUNT)), False, 0))
    failed, probed, trained = select_by_type(cluster.read_records(), Commit)
    assert failed.silent.all()
    assert (probed.time_s, probed.suspects.any()) == (failed.time_s + 1, False)
    assert len(trained.model.contributions) == SATELLITE_COUNT


@pytest.mark.simulated
@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_updates_are_collected_and_charged_after_a_leader_fault(first_epoch, kind):
    plan, expected = first_epoch
    cluster = run_with_faults(1, Fault(plan.schedule.deadline_s - 1, kind, (), True, 7))
    _, amendment = select_by_type(cluster.read_records(), Plan)
    commit = cluster.read_records()[-1]
    assert amendment.schedule.start_s == plan.schedule.deadline_s + 7
    assert commit.time_s == pytest.approx(amendment.schedule.deadline_s)
    assert commit.model.files.model == expected.model.files.model
    assert commit.energy_wh > expected.energy_wh
    assert len(select_by_type(cluster.events, Trained)) == len(plan.schedule.training)
    assert commit.missed_hops == (None, ())


@pytest.mark.simulated
def test_coordinator_outage_ends_at_the_horizon():
    cluster = run_with_faults(100, Fault(30, "crash", (), True, 1e9))
    *_, commit, finish = cluster.read_records()
    assert commit.time_s == pytest.approx(cluster.job.scenario.training.horizon_s)
    assert (commit.model, finish.status) == (None, "horizon")


@pytest.mark.simulated
@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_job_routes_around_a_failed_ground_station(first_epoch, kind):
    station = int(first_epoch[0].schedule.hops["source"].max())
    cluster = run_with_faults(6, Fault(0, kind, (station,), False, 1e9))
    links = {(event.source, event.target) for event in select_by_type(cluster.events, Sent)}
    assert not any(station in link for link in links)
    assert len(cluster.read_records()[-1].model.contributions) == SATELLITE_COUNT


@pytest.mark.simulated
def test_amendment_is_charged_for_the_receipt_requests_of_its_own_epoch():
    overrides = {"constellation.satellites_per_plane": 8, "ground.stations": [[46.0, -119.0]]}
    overrides |= {"planner.policy": "full", "data.skew": "shards", "data.tile_bytes": 1e4}
    job = build_custom_job(overrides | {"ground.uplink_rate_bps": 1e6, "training.model_bytes": 1e6})
    fault_free = InProcessCluster(job)
    fault_free.run_until_epoch(1)
    time_s = fault_free.read_records()[1].schedule.training["start_s"].max()
    cluster = InProcessCluster(replace(job, faults=[Fault(time_s, "crash", (), True, 0)]))
    cluster.run_until_epoch(1)
    _, _, amendment, commit = (item for item in cluster.read_records() if type(item) is not Faults)
    assert amendment.attempt == 1
    assert len(commit.handoffs) > 100
    assert cluster.check_history().violations == []
