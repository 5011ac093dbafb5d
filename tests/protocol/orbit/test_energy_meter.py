"""The meter stops a job at training.energy_budget_wh on every fork, and restricts nothing else."""

from dataclasses import replace

import pytest
from msgspec.structs import replace as replace_fields
from support.budget_jobs import (
    AMPLE_BUDGET_WH,
    assert_debits_are_counted,
    build_budget_job,
    count_lost_rounds,
    get_finish,
    run_until,
)
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_grantees,
    list_records,
    list_version_times_s,
    run_job,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import extend_job
from support.recording import Recording, get_codes
from support.true_worlds import build_rate_fault

from orbital_rebalancer.checker.energy.budget import BudgetCheck
from orbital_rebalancer.constellation.energy import sum_energy_wh
from orbital_rebalancer.protocol.ground.energy_meter import EnergyMeter, compute_charged_wh
from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.orbit.calls import Arrival
from orbital_rebalancer.protocol.orbit.charge_writer import ChargeWriter
from orbital_rebalancer.protocol.orbit.role import OrbitRole
from orbital_rebalancer.records.charges import list_charged_loads
from orbital_rebalancer.records.facts import Charge
from orbital_rebalancer.records.history import Debited, LoadDebited, ParcelSent
from orbital_rebalancer.records.log import Commit, Lease, Plan, Succession
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

pytestmark = pytest.mark.simulated

FORK = [build_fault("partition", (0, 1), 15, 9000)]


def run_past_round_count(job, faults, round_count):
    """Return the cluster at the target, which each version from round_count on meets."""
    cluster = build_cluster(job, faults)
    evaluate = cluster.leader_config.evaluate

    def evaluate_by_rounds(parameters):
        return evaluate(parameters) * (1 + (cluster.leader.committed.round_count >= round_count))

    cluster.leader_config = replace(cluster.leader_config, evaluate=evaluate_by_rounds)
    cluster.start_leader()
    run_until(cluster)
    return cluster


@pytest.mark.parametrize(
    "faults",
    [
        [build_fault("crash", (0,), 25, 9000)],
        [build_fault("wipe_disk", (0,), 25, 9000)],
        [build_fault("crash", (0,), 25, 9000), build_fault("crash", (3,), 150, 9000)],
    ],
    ids=["crash", "wipe_disk", "two_leaders"],
)
def test_budget_of_1_4_times_the_need_survives_a_leader_that_never_returns(tmp_path, faults):
    need_wh = sum_debited_wh(run_past_round_count(build_budget_job(tmp_path, None), [], 25).events)
    cluster = run_past_round_count(build_budget_job(tmp_path, 1.4 * need_wh, 1000), faults, 25)
    assert get_finish(cluster).status == "reached"
    assert list_grantees(cluster)[:-1] == [fault.targets[0] for fault in faults]
    assert_debits_are_counted(cluster)


@pytest.mark.parametrize(
    ("faults", "successors"),
    [
        (FORK, None),
        ([build_fault("crash", (0,), 25, 9000)], None),
        ([build_fault("link_drop", (0, 1), 0, 9000)], {3: 1}),
        ([build_fault("pause", (1,), 5, 100)], {2: 1}),
        ([build_fault("stale_disk", (0,), 60, 105)], {4: 1}),
    ],
    ids=["fork", "takeover", "detour", "failed_leadership_transfer", "old_disk"],
)
def test_ample_budget_changes_no_leader_standby_or_route(tmp_path, faults, successors):
    def describe_run(budget_wh):
        cluster = run_job(build_budget_job(tmp_path, budget_wh, 130), faults, (2,), successors)
        parcels = (event for event in cluster.events if isinstance(event, ParcelSent))
        return (
            [(entry.leader, entry.cause) for entry in list_records(cluster, Succession)],
            [plan.schedule.standbys for plan in list_records(cluster, Plan)],
            [(parcel.kind, parcel.source, parcel.target) for parcel in parcels],
        )

    successions, standbys, hops = describe_run(AMPLE_BUDGET_WH)
    assert len(successions) > 1
    assert (2,) in standbys
    assert (successions, standbys, hops) == describe_run(None)


@pytest.mark.parametrize("budget_wh", [1.1, 1.5, 2, 2.6])
def test_stop_of_two_forks_is_continued_under_a_higher_budget(tmp_path, budget_wh):
    cluster = run_job(build_budget_job(tmp_path, budget_wh, 200), FORK, standbys=(2,))
    assert f"energy_budget_wh = {budget_wh:g} is exhausted" in get_finish(cluster).reason
    assert cluster.leader.committed.lease_holder is not None
    assert budget_wh - 0.25 < sum_debited_wh(cluster.events)
    assert_debits_are_counted(cluster)

    job = replace(build_budget_job(tmp_path, AMPLE_BUDGET_WH, 200), faults=FORK)
    extend_job(cluster, job, ScriptedPlanner(job.planner, (2,)))
    expected = run_job(job, FORK, standbys=(2,))
    assert list_version_times_s(cluster) == pytest.approx(list_version_times_s(expected), abs=1e-3)
    assert_debits_are_counted(cluster)


@pytest.mark.parametrize("kind", ["Report", "Replication", "step"])
def test_stop_before_a_charge_loses_no_round(tmp_path, kind):
    def build_job(budget_wh):
        return build_budget_job(tmp_path, budget_wh, 80, **{"training.flops": 2e7})

    expected = run_job(build_job(AMPLE_BUDGET_WH), standbys=(2,))
    events = (event for event in expected.events if isinstance(event, ParcelSent))
    prefixes = tuple(f"{event.bundle}." for event in events if event.kind == kind) or kind
    index = next(
        index
        for index, record in enumerate(expected.read_records())
        if isinstance(record, Charge) and record.time_s > 30 and record.key.startswith(prefixes)
    )
    payloads = [entry.payload for entry in expected.log.read_entries()]
    cluster = build_cluster(
        job := build_job(AMPLE_BUDGET_WH), (), ScriptedPlanner(job.planner, (2,))
    )
    # Only the meter has the lower budget, so that no leader stops before it.
    cluster.leader._log.meter._budget_wh = compute_charged_wh(job.world.energy, payloads[:index])
    cluster.leader._log.meter._budget_wh += 1e-9
    run_until(cluster)
    assert "the next hop of a bundle or step of a standby needs" in get_finish(cluster).reason
    assert get_violation_codes(cluster) == set()
    extend_job(cluster, job, ScriptedPlanner(job.planner, (2,)))
    assert list_version_times_s(cluster) == list_version_times_s(expected)
    assert sum_debited_wh(cluster.events) == pytest.approx(sum_debited_wh(expected.events))
    assert_debits_are_counted(cluster)


def test_leader_with_standbys_stops_before_the_meter(tmp_path):
    job = build_budget_job(tmp_path, 6, 2000, **{"training.flops": 2e7})
    cluster = run_job(job, standbys=(1, 2))
    assert list_records(cluster, Lease)[-1].reason == "the leader gave it back"
    assert count_lost_rounds(cluster) == 0
    assert sum_debited_wh(cluster.events) > 5.4
    assert_debits_are_counted(cluster)


def test_leader_allows_for_the_retries_of_a_station_outage(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat0,0,9000,1e8", "gs1,sat3,0,9000,1e8"])
    job = build_budget_job(tmp_path, 6, 2000, **settings, **{"training.model_bytes": 1e8})
    cluster = run_job(job, [build_fault("partition", (4, 5), 15, 600)])
    assert list_records(cluster, Lease)[-1].reason == "the leader gave it back"
    assert count_lost_rounds(cluster) == 0
    assert cluster.leader.committed.round_count > 8
    assert_debits_are_counted(cluster)


def test_leader_whose_budget_ends_between_passes_sends_enough_checkpoints(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat0,0,5,1e9", "gs0,sat0,2000,9000,1e9"])
    cluster = run_past_round_count(build_budget_job(tmp_path, 3, 3000, **settings), [], 0)
    assert get_finish(cluster).status == "reached"
    assert_debits_are_counted(cluster)


def test_refused_hop_is_refunded(tmp_path):
    job = build_budget_job(tmp_path, 30, 60)
    cluster = build_cluster(job)
    run_until(cluster, lambda: isinstance(cluster.events[-1], ParcelSent))
    relay, cluster = cluster.events[-1].target, build_cluster(job)
    cluster._nodes[relay].gauge = None
    run_until(cluster)
    assert not all(charge.loads for charge in list_records(cluster, Charge))
    debited_wh = sum_debited_wh(event for event in cluster.events if isinstance(event, LoadDebited))
    charged_wh = sum_energy_wh(list_charged_loads(cluster.read_records()))
    assert charged_wh == pytest.approx(debited_wh, rel=1e-12)


def test_restarts_charge_nothing_twice(tmp_path):
    job = build_budget_job(tmp_path, AMPLE_BUDGET_WH, 45)
    cluster = build_cluster(job, planner=ScriptedPlanner(job.planner, (2,)))
    for count in range(1, 25):
        run_until(cluster, lambda count=count: len(cluster.leader.journal.charged_loads) >= count)
        cluster.restart_job()
    run_until(cluster)
    assert cluster.leader._log.meter.charged_wh == pytest.approx(sum_debited_wh(cluster.events))
    assert len(list_records(cluster, Commit)) > 3


def test_job_without_a_budget_evaluates_no_charge(tmp_path, monkeypatch):
    monkeypatch.setattr(EnergyMeter, "__init__", None)
    assert list_version_times_s(run_job(build_budget_job(tmp_path, None, 40)))


@pytest.mark.parametrize("prefix", ["step", "0-"])
def test_check_finds_a_debit_without_a_charge(tmp_path, monkeypatch, prefix):
    @wrap_function(monkeypatch, ChargeWriter, "charge_loads")
    def omit_charge(original, self, loads):
        return original(self, [] if self._key.startswith(prefix) else loads)

    cluster = run_job(build_budget_job(tmp_path, AMPLE_BUDGET_WH, 40), standbys=(2,))
    assert get_violation_codes(cluster) == {"unmetered-debit"}


def test_check_finds_an_excess_without_the_history(tmp_path, monkeypatch):
    monkeypatch.setattr(EnergyMeter, "find_excess", lambda *_: None)
    cluster = run_job(build_budget_job(tmp_path, 2), FORK, standbys=(2,))
    messages = [item.message for item in cluster.check_history().violations]
    assert [message.split()[1] for message in messages] == ["satellites", "log"]


def test_parcel_of_a_kind_that_no_longer_exists_is_dropped(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, OrbitRole, "handle_call")
    def rename_renewals(original, self, call, *arguments):
        if isinstance(call, Arrival) and call.parcel.kind == "Notice":
            parcel = replace_fields(call.parcel, kind="TotalRequest")
            call = replace_fields(call, parcel=parcel, data=b"undecodable")
        return original(self, call, *arguments)

    assert max(list_version_times_s(run_job(build_budget_job(tmp_path, None, 60)))) > 40


def run_drained_leader(directory):
    settings = {
        "energy.idle_w": 20,
        "energy.initial_wh": 48.2,
        "energy.battery_wh": 48.2,
        "training.energy_budget_wh": AMPLE_BUDGET_WH,
    }
    fault = build_rate_fault("low_income", (0, 1, 2, 3), 20, 90, 0.0)
    return run_job(build_mesh_job(directory, **settings), [fault])


def test_plan_that_its_leader_refuses_is_not_charged(tmp_path):
    cluster = run_drained_leader(tmp_path)
    debited_epochs = {event.epoch for event in cluster.events if isinstance(event, Debited)}
    commits = [item for item in list_records(cluster, Commit) if item.epoch not in debited_epochs]
    assert len(commits) > 1
    assert {commit.energy_wh for commit in commits} == {0}
    assert cluster.leader._log.meter.charged_wh == pytest.approx(sum_debited_wh(cluster.events))
    assert_debits_are_counted(cluster)


def test_check_finds_a_charge_for_an_unsent_plan(tmp_path, monkeypatch):
    """A recording has no summary, with which `check` applies this rule."""
    monkeypatch.setattr(BudgetCheck, "check_charges", BudgetCheck.check_unsent_plans)
    assert get_violation_codes(run_drained_leader(tmp_path)) == set()
    is_unsent = property(lambda _: False, lambda *_: None)
    monkeypatch.setattr(EpochOutcome, "is_unsent", is_unsent, raising=False)
    assert get_codes(Recording.from_cluster(run_drained_leader(tmp_path)).check()) == {
        "summary-mismatch"
    }
