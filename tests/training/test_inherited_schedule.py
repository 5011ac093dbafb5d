"""A restarted optimizer warms up again, but continues the job's decay and average."""

import numpy as np
import pytest
from support.orbit_jobs import (
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_grantees,
    run_job,
    wrap_function,
)

from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training import server_step
from orbital_rebalancer.training.schedule import compute_schedule
from orbital_rebalancer.training.server_state import build_scalars

RECIPE = Recipe(critical_sample_count=600, average_decay=0.98, average_ramp=10, rate_decay=0.07)


@pytest.mark.parametrize("class_sample_count", [1, 60])
def test_first_round_after_a_restart_does_not_determine_the_progress(class_sample_count):
    state = build_scalars(round_count=50, mean_sample_count=600)
    schedule = compute_schedule(state, RECIPE, np.full(10, class_sample_count))
    assert schedule.progress == pytest.approx(25 + schedule.weight)
    assert schedule.optimizer_progress == schedule.weight
    assert schedule.average_decay > 0.8


@pytest.mark.simulated
def test_every_round_of_a_rescuer_averages_with_the_committed_model(tmp_path, monkeypatch):
    schedules = []

    @wrap_function(monkeypatch, server_step, "compute_schedule")
    def record_schedule(original, *arguments):
        schedules.append(original(*arguments))
        return schedules[-1]

    job = build_mesh_job(tmp_path, **{"training.algorithm": "shampoo", "training.horizon_s": 150})
    cluster = run_job(job, [build_fault("crash", (0,), 60, 9000)])
    assert len(list_grantees(cluster)) == 2
    assert schedules[0].average_decay == 0
    assert all(schedule.average_decay > 0 for schedule in schedules[1:])
    assert schedules[-1].inherited_progress == schedules[-2].inherited_progress > 0
    assert get_violation_codes(cluster) == set()
