"""The rows and the time that a plan reserves for a restoration."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    write_contacts,
)

from orbital_rebalancer.planning.restoration_planner import MIN_EPOCH_S, RestorationPlanner
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.log import Commit

pytestmark = pytest.mark.simulated

SATELLITE_COUNT = 16


@pytest.mark.parametrize("has_own_uplink", [False, True])
def test_rounds_reserve_rows_for_a_restoration_along_a_line(tmp_path, has_own_uplink):
    """The owner is at one end of the line, and the fastest uplink at the other."""
    owner, sunlight_path = SATELLITE_COUNT - 1, tmp_path / "line_sunlight.csv"
    rows = [f"sat{index},0,9000" for index in range(SATELLITE_COUNT)]
    sunlight_path.write_text("\n".join(["satellite,start_s,end_s", *rows]))
    rows = [f"sat{index},sat{index + 1},0,9000,2e9" for index in range(owner)]
    rows += ["gs0,sat0,0,9000,4.1e5", *[f"gs1,sat{owner},0,9000,4e5"] * has_own_uplink]
    settings = write_contacts(tmp_path, rows, satellites=()) | {
        "constellation.sunlight": str(sunlight_path),
        "data.tile_bytes": 1e4,
        "planner.policy": "none",
        "training.aggregator": "ground",
        "training.model_bytes": 1e4,
        "training.objective": "accuracy",
    }
    job = build_mesh_job(tmp_path, **settings)
    cluster = build_cluster(job, [build_fault("wipe_disk", (owner,), 0.01, 0.01)], job.planner)
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    assert not cluster.leader.committed.ownership.is_missing.any()


def test_training_does_not_wait_for_the_uplink_time_of_a_silent_owner(tmp_path):
    """The 40 tiles of sat1 need 64 s on an uplink, but the epoch can only probe that satellite."""
    job = build_mesh_job(tmp_path, **{"data.tile_bytes": 2e8, "training.horizon_s": 3000})
    snapshot = CommittedState.from_genesis(job.build_leader_config(0).genesis).build_snapshot()
    is_owner = np.arange(4) == 1
    missing_counts = snapshot.held_counts * is_owner[:, None]
    snapshot = replace(
        snapshot,
        held_counts=snapshot.held_counts - missing_counts,
        missing_counts=missing_counts,
        silent=is_owner,
    )
    schedule = RestorationPlanner(job.scenario, job.world, None).schedule_epoch(snapshot)
    assert 1 in schedule.hops["target"]
    assert schedule.deadline_s <= MIN_EPOCH_S
