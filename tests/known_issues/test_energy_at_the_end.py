"""An open bug in the summary's division of the energy at mission_time_s."""

import pytest
from msgspec.structs import replace
from support.known_issues import guard_setup, mark_known_issue
from support.orbit_jobs import build_mesh_job

from orbital_rebalancer.results.epoch_costs import compute_started_shares


@pytest.mark.simulated
@mark_known_issue("an action that begins before mission_time_s counts whole in energy_wh")
def test_surplus_round_counts_only_up_to_the_mission_time(tmp_path):
    with guard_setup():
        job = build_mesh_job(tmp_path)
        schedule = job.planner.schedule_epoch(
            replace(job.planner.build_initial_snapshot(), leader=0)
        )
        time_s = float(schedule.training["start_s"].max()) + 1e-3
        assert time_s - schedule.start_s < 0.1 * (schedule.deadline_s - schedule.start_s)
    assert compute_started_shares(job.build_world_record(), schedule, time_s)[0] < 0.5
