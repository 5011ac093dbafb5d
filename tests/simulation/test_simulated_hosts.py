"""The rules for membership, takeover and restarts, under seeded faults of hosts."""

import math

import pytest

from orbital_rebalancer.runtime.hosts import heartbeats, host_health, takeover
from orbital_rebalancer.runtime.processes import process_health, waits
from orbital_rebalancer.simulation import hosts
from orbital_rebalancer.simulation.host_faults import HOST_FAULTS, run_host_seed

pytestmark = pytest.mark.simulated

BUGS = {
    "half_is_a_quorum": (host_health, "has_majority", lambda count, total: 2 * count >= total),
    "writes_have_no_deadline": (waits.WaitTimer, "is_write_overdue", False),
    "slow_leader_stays": (host_health.HostHealth, "can_lead", lambda self: True),
    "leader_is_not_relayed": (heartbeats.HeartbeatMonitor, "get_coordinators", lambda self: {}),
    "stopped_time_is_reset": (process_health, "STOPPED_DECAY_RATE", math.inf),
    "blocked_host_is_awaited": (host_health, "MAX_BLOCKED_TIMEOUT_FACTOR", math.inf),
    "heartbeats_restart_late": (hosts, "STOPPED_TIMEOUT_SHARE", 2),
    "standby_does_not_confirm": (takeover, "TICK_S", math.inf),
}


@pytest.mark.parametrize("index", range(len(HOST_FAULTS)))
def test_job_progresses_while_a_majority_is_healthy(index):
    for seed in range(index, 15 * len(HOST_FAULTS), len(HOST_FAULTS)):
        assert run_host_seed(seed) == [], seed


@pytest.mark.parametrize("bug", BUGS)
def test_simulation_finds_a_seeded_bug(monkeypatch, bug):
    monkeypatch.setattr(*BUGS[bug])
    assert any(map(run_host_seed, range(600)))
