"""The oracle for progress: its bound, and the stalls that it must report."""

import math

import pytest
from support import stall_cases
from support.orbit_jobs import wrap_function
from support.stall_cases import FOR_EVER_S, ORBIT, build_oracle
from support.table_jobs import build_crosslink, build_mesh, build_pass

from orbital_rebalancer.planning.fedbuff import routes
from orbital_rebalancer.planning.fedbuff.sessions import SessionScheduler
from orbital_rebalancer.planning.leadership import isolation
from orbital_rebalancer.protocol.orbit import heartbeats
from orbital_rebalancer.protocol.orbit.bundles import Heartbeat
from orbital_rebalancer.protocol.orbit.grants import GrantSender
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.simulation import progress
from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.simulation.table_simulator import (
    TABLE_SEEDS,
    TableCase,
    build_table_cluster,
)
from orbital_rebalancer.simulation.training_cycles import CycleCost, CycleModel

pytestmark = pytest.mark.simulated


def ignore_refused_probes(patch):
    @wrap_function(patch, LeaseManager, "_choose_rescuer_elsewhere")
    def choose_rescuer_elsewhere(original, self):
        self._state.is_refused = False
        return original(self)


def watch_latest_promise(patch):
    """The sender may have handed over since, or lead an abandoned fork."""
    patch.setattr(heartbeats, "_get_order", lambda item: (item.next_arrival_s, item.time_s))
    patch.setattr(Heartbeat, "may_extend", lambda *args: True)


def expect_prompt_uplinks(patch):
    patch.setattr(isolation, "_select_best_component", lambda world, snapshot, is_member: is_member)
    patch.setattr(isolation, "_compute_uplink_bits", lambda *args: math.inf)


def forget_avoided_relays(patch):
    @wrap_function(patch, GrantSender, "answer_request")
    def answer_request(original, self, request):
        if self._state.supply:
            self._state.supply.avoided_relays = ()
        return original(self, request)


def request_only_whole_updates(patch):
    patch.setattr(SessionScheduler, "_count_min_update_bytes", lambda *args: None)
    patch.setattr(SessionScheduler, "_find_min_deadline_s", lambda *args: 0.0)


def forget_failed_stations(patch):
    patch.setattr(routes, "_add_knowledge", lambda link, *args: link)


@pytest.mark.parametrize(
    ("insert_bug", "case", "expected_message"),
    [
        (ignore_refused_probes, stall_cases.REFUSED_PROBE, "no version from 30 to 900 s"),
        (watch_latest_promise, stall_cases.FORMER_LEADER, "no version from .* to 1300 s"),
        (expect_prompt_uplinks, stall_cases.DISTANT_GROUP, "no version from 330 to 900 s"),
        (forget_avoided_relays, stall_cases.ISOLATED_RELAY, "no version from .* to 900 s"),
        (request_only_whole_updates, stall_cases.SLOWER_DOWNLINK, "no update of sat1 from 0"),
        (forget_failed_stations, stall_cases.DEAD_STATION, "no version from 50 to 400 s"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_oracle_reports_seeded_stall(insert_bug, case, expected_message):
    with pytest.MonkeyPatch.context() as patch:
        insert_bug(patch)
        oracle = build_oracle(case)
    with pytest.raises(AssertionError, match=expected_message):
        oracle.assert_progress()
    assert build_oracle(case).list_stalls() == []


@pytest.mark.parametrize(
    ("contact_rows", "overrides", "expected_count"),
    [
        pytest.param([build_pass(0, 0)], {}, 33, id="permanent pass"),
        pytest.param([build_pass(0, 0, 700)], {}, 10, id="late pass"),
        pytest.param([build_pass(0, 1), build_crosslink(0, 1, rate_bps=1e8)], {}, 20, id="relay"),
        pytest.param(
            [build_pass(0, 0, start_s, start_s + 5) for start_s in range(0, 1000, 100)],
            {},
            2,
            id="each transfer needs two passes",
        ),
        pytest.param(
            [build_pass(0, 0, start_s, start_s + 100) for start_s in range(0, 1000, 200)],
            {"training.algorithm": "fedbuff"},
            4,
            id="update returns on the next pass",
        ),
        pytest.param(
            [build_pass(0, 0)],
            {"energy.initial_wh": 48, "energy.idle_w": 0, "energy.allowance_wh_per_orbit": 10},
            4,
            id="empty battery",
        ),
    ],
)
def test_cycles_follow_from_the_contacts(contact_rows, overrides, expected_count):
    """A transfer takes 10 s, and so does a round. A cycle costs 1,450 J."""
    job = build_table_cluster(TableCase(contact_rows, [], overrides)).job
    cost, interval_s = CycleCost(1e9, 10.0, 1e9), (0.0, 1000.0)
    model = CycleModel(job.world, job.scenario.training, cost, interval_s, lambda *nodes: 1.0)
    assert model.count_cycles(0, job.world.energy.initial_wh, interval_s) == expected_count


def test_oracle_waits_for_the_pass_of_a_crashed_leader(monkeypatch):
    """The ground cannot miss that leader before 800 s, although sat5 has a station throughout."""
    rows = [*build_mesh(range(5)), build_pass(0, 1, 0, 10), build_pass(0, 1, 800), build_pass(1, 5)]
    faults = [(30, "crash", "leader;standbys", FOR_EVER_S, "")]
    oracle = build_oracle(TableCase(rows, faults, ORBIT))
    assert oracle.list_stalls() == []
    monkeypatch.setattr(CycleModel, "find_delayed_delivery_s", lambda *args: None)
    assert [stall.trainer for stall in oracle.list_stalls()] == [5]


@pytest.mark.parametrize("seed", [0, 3_000_000, 13_000_000, 14_000_000, TABLE_SEEDS[3]])
def test_every_kind_of_seed_is_examined(seed, monkeypatch):
    stall = progress.Stall(progress.MAX_CYCLE_COUNT, 1.0, 2.0, 0)
    monkeypatch.setattr(progress.ProgressOracle, "list_stalls", lambda self: [stall])
    assert "no version from 1 to 2 s" in run_seed(seed).error


@pytest.mark.parametrize("seed", TABLE_SEEDS[:6])
def test_table_seed_passes(seed):
    assert run_seed(seed).failures == []
