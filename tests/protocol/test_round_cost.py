"""What a round adds to the log and to the history."""

from collections import Counter

import pytest
from support.orbit_jobs import build_cluster, build_fault, get_violation_codes

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Sent
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated

SETTINGS = {"planner.policy": "none", "planner.pilot": False, "training.samples_per_round": 1}


def test_plan_and_commit_take_under_60_bytes_per_satellite():
    fleet = {"constellation.planes": 12, "constellation.satellites_per_plane": 20}
    fleet |= {"constellation.altitude_km": 1500, "links.max_range_km": 6000}
    fleet |= {"links.terminal_count": 4, "training.min_participation": 0.9}
    cluster = build_cluster(build_custom_job(SETTINGS | fleet | {"data.tiles_per_satellite": 50}))
    cluster.run_until_epoch(1)
    payloads = [entry.payload for entry in cluster.log.read_entries()]
    last_payloads = {type(decode_log_record(payload)): payload for payload in payloads}
    assert len(decode_log_record(last_payloads[Commit]).model.contributions) > 200
    assert len(last_payloads[Plan]) + len(last_payloads[Commit]) < 60 * 240


@pytest.mark.parametrize("has_faults", [False, True])
def test_sum_needs_a_further_message_only_with_scheduled_faults(has_faults):
    faults = [build_fault("crash", (0,), 1e4, 1e4 + 1)] * has_faults
    cluster = build_cluster(build_custom_job(SETTINGS), faults)
    cluster.run_until_epoch(2)
    message_counts = Counter(
        event.source
        for event in cluster.events
        if isinstance(event, Sent) and (event.epoch, event.kind) == (2, HopKind.REDUCE)
    )
    assert max(message_counts.values()) == 1 + has_faults
    assert get_violation_codes(cluster) == set()
