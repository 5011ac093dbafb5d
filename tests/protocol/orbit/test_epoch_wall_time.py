"""The commits of a leader in orbit record all wall-clock time, including that between epochs."""

import numpy as np
import pytest
from support.orbit_jobs import ScriptedPlanner, build_mesh_job, list_records

from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.simulation.driver import InProcessCluster

pytestmark = pytest.mark.simulated


def test_commits_include_the_evaluations_between_epochs(tmp_path):
    job, clock_s = build_mesh_job(tmp_path), 0.0

    def evaluate_in_one_second(_):
        nonlocal clock_s
        clock_s += 1
        return np.full(job.dataset.spec.class_count, 0.5)

    cluster = InProcessCluster(
        job,
        planner=ScriptedPlanner(job.planner),
        read_clock_s=lambda: clock_s,
        evaluate=evaluate_in_one_second,
    )
    while cluster.run_step():
        pass
    commits = [commit for commit in list_records(cluster, Commit) if commit.leader is not None]
    assert clock_s > 8
    # The last checkpoints arrive after the last commit.
    assert clock_s - 3 <= sum(commit.wall_s for commit in commits) <= clock_s
