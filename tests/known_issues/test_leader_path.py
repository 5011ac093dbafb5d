"""Open bugs of the leader's path."""

from itertools import combinations

import numpy as np
import pytest
from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_fault, build_mesh_job, list_records, list_version_times_s
from planning.scheduling_worlds import build_planner, build_table_world, connect_pairs
from protocol.orbit.test_failed_leaders import run_planned_job, write_rows

from orbital_rebalancer.records.log import Commit


@mark_known_issue("the path search counts downlinks after training.horizon_s")
def test_leader_leaves_a_group_whose_only_downlink_follows_the_horizon(tmp_path):
    rows = [f"sat{first},sat{second},0,9000,1e9" for first, second in combinations(range(3), 2)]
    rows += ["sat2,sat3,0,100,1e9", "gs0,sat3,0,9000,1e9", "gs1,sat0,8000,8300,1e9"]
    settings = {"training.horizon_s": 300, "training.tiles_per_s": 0.5}
    settings |= {"training.samples_per_round": 16, "constellation.period_s": 200}
    with guard_setup():
        cluster = run_planned_job(
            build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **settings)
        )
        assert any(commit.round for commit in list_records(cluster, Commit))
    assert max(list_version_times_s(cluster)) > 200


@mark_known_issue("nothing counts a leader's interrupted epochs")
def test_intermittent_leader_is_replaced(tmp_path):
    faults = [build_fault("pause", (0,), start_s, start_s + 0.5) for start_s in range(15, 120, 3)]
    with guard_setup():
        cluster = run_planned_job(build_mesh_job(tmp_path), faults)
    assert max(list_version_times_s(cluster), default=0) > 100


@mark_known_issue("the straggler rule reads only the rates of inbound links")
@pytest.mark.parametrize(("outbound_bps", "light_s"), [(5e6, 0), (2e9, 5)])
def test_slow_transmitter_or_distant_satellite_gets_no_lease(outbound_bps, light_s):
    contacts = connect_pairs([*combinations(range(1, 6), 2), (6, 0)], rate_bps=2e9)
    for other in range(1, 6):
        contacts += [(0, other, 0, 1e4, outbound_bps, light_s), (other, 0, 0, 1e4, 2e9, light_s)]
    settings = {"training.aggregator": "orbit", "training.algorithm": "kfac"}
    settings |= {"training.target_accuracy": 0.6, "training.tiles_per_s": 50}
    planner = build_planner(*build_table_world(6, contacts, settings), np.full((6, 10), 500))
    assert planner.schedule_epoch(planner.build_initial_snapshot()).successor == 1


@mark_known_issue("can_downlink_update counts passes after training.horizon_s")
def test_satellite_leads_if_only_a_pass_after_the_horizon_can_carry_an_update():
    contacts = connect_pairs([*combinations(range(4), 2)], 0, 5e4, 2e9)
    for start_s, duration_s in [*((start_s, 20) for start_s in range(0, 20_000, 40)), (3e4, 600)]:
        end_s = start_s + duration_s
        contacts += [(4, 1, start_s, end_s, 1e6), (1, 4, start_s, end_s, 8e6)]
    settings = {"training.aggregator": "auto", "training.max_contact_wait_s": 300}
    settings |= {"training.algorithm": "auto", "training.min_participation": "auto"}
    settings |= {"training.target_accuracy": 0.5, "training.tiles_per_s": 5}
    settings |= {"training.samples_per_round": 64, "training.model": "mlp", "data.tile_size": 8}
    settings |= {"training.horizon_s": 900}
    planner = build_planner(*build_table_world(4, contacts, settings), np.full((4, 10), 30))
    assert planner.schedule_epoch(planner.build_initial_snapshot()).successor is not None
