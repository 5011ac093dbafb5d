"""A plan's allowance is charged in full, bounds each satellite, and is settled by the commit."""

import pytest
from msgspec.structs import replace
from orbit_support import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
)

from orbital_rebalancer.planning.spending import (
    EnergyBudgetError,
    compute_schedule_energy,
    require_budget,
)
from orbital_rebalancer.protocol import satellite
from orbital_rebalancer.protocol.energy_meter import compute_charged_wh
from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.records.log import Commit, Finish, Plan
from orbital_rebalancer.simulation import driver
from orbital_rebalancer.simulation.allowance_users import AllowancePlanner, AllowanceSatellite
from orbital_rebalancer.simulation.meter_audit import assert_meter_covers_debits, sum_debited_wh

ALLOWANCE_WH = 0.05
AGGREGATORS = ["ground", "orbit"]


@pytest.fixture(autouse=True)
def spend_allowances(monkeypatch):
    monkeypatch.setattr(driver, "SatelliteMachine", AllowanceSatellite)


def build_allowance_cluster(
    directory, aggregator, faults=(), allowance_wh=ALLOWANCE_WH, **settings
):
    settings |= {"training.aggregator": aggregator, "planner.policy": "none"}
    job = build_mesh_job(directory, **{"training.horizon_s": 60} | settings)
    planner = job.planner if aggregator == "ground" else ScriptedPlanner(job.planner)
    return build_cluster(job, faults, AllowancePlanner(planner, allowance_wh))


def run_to_end(cluster):
    while cluster.run_step():
        pass
    return cluster


def read_payloads(cluster):
    return [entry.payload for entry in cluster.log.read_entries()]


def sum_used_wh(cluster, epoch, satellites=range(4)):
    events = (event for event in cluster.events if isinstance(event, LoadDebited))
    prefix = f"allowance {epoch} "
    return sum_debited_wh(
        e for e in events if e.key.startswith(prefix) and e.satellite in satellites
    )


def list_settlements(cluster):
    """Return each commit with what it charges besides the actions of its plans."""
    energy, plans = cluster.job.world.energy, list_records(cluster, Plan)
    return [
        (
            commit,
            commit.energy_wh
            - sum(
                compute_schedule_energy(energy, p.schedule)
                for p in plans
                if p.epoch == commit.epoch
            ),
        )
        for commit in list_records(cluster, Commit)
    ]


@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_commit_settles_the_allowances_at_their_use(tmp_path, aggregator):
    cluster = run_to_end(build_allowance_cluster(tmp_path, aggregator))
    energy, payloads = cluster.job.world.energy, read_payloads(cluster)
    for commit, settled_wh in list_settlements(cluster):
        assert settled_wh == pytest.approx(sum_used_wh(cluster, commit.epoch), abs=1e-12)
    used_wh = [sum_used_wh(cluster, epoch, [index]) for epoch in range(9) for index in range(4)]
    assert max(used_wh) == pytest.approx(0.9 * ALLOWANCE_WH)  # A fourth load is refused.
    assert compute_charged_wh(energy, payloads) == pytest.approx(sum_debited_wh(cluster.events))
    assert_meter_covers_debits(energy, payloads, cluster.events)
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_allowance_without_a_report_stays_charged(tmp_path, aggregator):
    faults = [build_fault("partition", (1,), 15, 100)]
    cluster = run_to_end(build_allowance_cluster(tmp_path, aggregator, faults))
    commit, settled_wh = next(item for item in list_settlements(cluster) if item[0].silent[1])
    assert settled_wh == pytest.approx(sum_used_wh(cluster, commit.epoch, (0, 2, 3)) + ALLOWANCE_WH)
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_rewound_plan_spends_its_allowance_once(tmp_path, aggregator):
    cluster = build_allowance_cluster(tmp_path, aggregator)
    while not sum_used_wh(cluster, 3):
        assert cluster.run_step()
    cluster.restart_job()
    expected = run_to_end(build_allowance_cluster(tmp_path, aggregator))
    energies_wh = [item[1] for item in list_settlements(run_to_end(cluster))]
    assert energies_wh == [item[1] for item in list_settlements(expected)]
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_allowance_does_not_touch_the_reserve(tmp_path, aggregator):
    settings = {"energy.initial_wh": 49, "energy.allowance_wh_per_orbit": 230}
    cluster = run_to_end(build_allowance_cluster(tmp_path, aggregator, (), 2.0, **settings))
    # Each load takes 0.6 Wh of the 1 Wh above the reserve, so most are refused.
    used_wh = [sum_used_wh(cluster, epoch, [index]) for epoch in range(9) for index in range(4)]
    assert 0 < max(used_wh) < 1.3
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_plan_needs_room_for_its_whole_allowance(tmp_path, aggregator):
    settings = {"training.energy_budget_wh": 3, "training.horizon_s": 400}
    cluster = run_to_end(build_allowance_cluster(tmp_path, aggregator, (), 0.25, **settings))
    assert "is exhausted" in list_records(cluster, Finish)[0].reason
    # The next plan had 1 Wh of allowances. Unsettled ones would have allowed only two plans.
    assert 1.8 < sum_debited_wh(cluster.events) < 3
    assert get_violation_codes(cluster) == set()

    job, schedule = cluster.job, list_records(cluster, Plan)[-1].schedule
    snapshot = job.planner.build_initial_snapshot()
    require_budget(1.3, job.world, snapshot, schedule)
    with pytest.raises(EnergyBudgetError):
        require_budget(1, job.world, snapshot, schedule)


def test_check_finds_a_satellite_that_exceeds_its_allowance(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, satellite, "admit_allowance_load")
    def ignore_the_bound(original, energy, account, header, load):
        return original(energy, account, replace(header, allowance_wh=1.0), load)

    cluster = run_to_end(build_allowance_cluster(tmp_path, "ground"))
    assert "unmetered-debit" in get_violation_codes(cluster)


@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_check_finds_a_refund_of_a_used_allowance(tmp_path, monkeypatch, aggregator):
    monkeypatch.setattr(satellite, "compute_unused_allowance_wh", lambda _, h: h.allowance_wh)
    cluster = run_to_end(build_allowance_cluster(tmp_path, aggregator))
    assert "uncharged-energy" in get_violation_codes(cluster)
