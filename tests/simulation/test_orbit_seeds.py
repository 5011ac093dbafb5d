from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from orbital_rebalancer.planning.leadership.lease_planner import STATE_MODEL_COUNT
from orbital_rebalancer.protocol.state import committed_state
from orbital_rebalancer.simulation.orbit_jobs import (
    FIRST_ORBIT_SEED,
    ORBIT_OVERRIDES,
    RotatingPlanner,
    build_orbit_job,
)
from orbital_rebalancer.simulation.orbit_simulator import ORBIT_FAULT_RATES
from orbital_rebalancer.simulation.results import run_seed

pytestmark = pytest.mark.simulated

FEATURES = (
    "concurrent_plans deletion_on_lost_fork finish_reached fork fragmented_grant fragmented_report "
    "handover lease_return lost_handoff repeated_provisional_handoff restart revocation takeover "
    "tile_return rescue model_request checkpoint_order model_uplink resignation"
)


def test_orbit_seeds_pass_and_cover_every_fault_and_feature():
    expected = {f"seeds.{feature}" for feature in FEATURES.split()}
    expected |= {f"fault.{kind}" for kind in ORBIT_FAULT_RATES}
    coverage = Counter()
    for index in range(6 * len(ORBIT_OVERRIDES)):
        result = run_seed(FIRST_ORBIT_SEED + index)
        assert result.failures == [], f"seed {result.seed}"
        coverage += result.coverage
        if coverage.keys() >= expected and index + 1 >= len(ORBIT_OVERRIDES):
            break
    assert expected - coverage.keys() == set()


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(3000009, id="owner with another loss"),
        pytest.param(3000021, id="accuracy recorded twice"),
        pytest.param(3000035, id="pin extended for ever"),
        pytest.param(3000107, id="parcels of a stale disk"),
        pytest.param(3000135, id="clock goes back into a fault"),
        pytest.param(3000144, id="relay without a gauge"),
        pytest.param(3000183, id="dismissal overtakes the state"),
        pytest.param(3000192, id="parcels overlap after a lost reply"),
        pytest.param(3000195, id="leader loses its commit"),
        pytest.param(3000292, id="stale account without a gauge"),
        pytest.param(3000604, id="bundle queue rolled back to another route"),
        pytest.param(3000740, id="bundle queue rolled back"),
        pytest.param(3000771, id="owner deletes after a provisional return"),
        pytest.param(3001145, id="rewind after another leader's epoch"),
        pytest.param(3001312, id="rewind to before a fault"),
        pytest.param(3002382, id="gauge lost during an admitted plan"),
        pytest.param(3004919, id="time service lags behind the hosts"),
        pytest.param(3006457, id="call from before the last debit"),
        pytest.param(3007585, id="grant arrives earlier than planned"),
        pytest.param(3008714, id="every satellite is a suspect"),
        pytest.param(3106491, id="stale leader wakes at its last debit"),
        pytest.param(3402795, id="failover after an unacknowledged uplink"),
    ],
)
def test_seed_that_once_failed_passes(seed):
    assert run_seed(seed).failures == []


def test_orbit_seed_replays_byte_for_byte():
    seed = FIRST_ORBIT_SEED + 8
    digests = [run_seed(other).digest for other in (seed, seed + len(ORBIT_OVERRIDES), seed)]
    assert digests[0] == digests[2] != digests[1]


def test_copy_that_is_never_freed_fails_the_seed(monkeypatch):
    monkeypatch.setattr(committed_state, "release_copies", lambda retained, *args: retained)
    errors = (run_seed(FIRST_ORBIT_SEED + index).error or "" for index in range(8, 20))
    assert any("surplus copies" in error for error in errors)


def test_drained_leader_transfers_leadership_although_the_path_search_is_skipped():
    job, planner = build_orbit_job(0), RotatingPlanner(0, Random(0))
    planner.is_settling, planner._reviews_strategy = True, False
    snapshot = replace(job.planner.build_initial_snapshot(), leader=0)
    assert planner.schedule_epoch(snapshot).successor is None
    levels_wh = snapshot.levels_wh.copy()
    budget = job.planner.budget
    transfer_wh = STATE_MODEL_COUNT * budget.leaf_wh[0]
    levels_wh[0] += 0.9 * transfer_wh - budget.compute_spare_energy(snapshot, 0.0)[0]
    assert planner.schedule_epoch(replace(snapshot, levels_wh=levels_wh)).successor not in (None, 0)
