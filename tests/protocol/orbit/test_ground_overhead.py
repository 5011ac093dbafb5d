"""The ground commits the target's checkpoint ground.round_overhead_s after its arrival."""

import pytest
from orbit_support import (
    build_mesh_job,
    get_violation_codes,
    list_version_times_s,
    run_job,
    write_contacts,
)

from orbital_rebalancer.scenario.faults import Fault


def measure_target_s(directory, overhead_s, settings, faults=()):
    settings = settings | {"ground.round_overhead_s": overhead_s, "training.target_accuracy": 0.4}
    cluster = run_job(build_mesh_job(directory, **settings), faults)
    assert get_violation_codes(cluster) == set()
    _, _, target_s = list_version_times_s(cluster)
    return target_s


@pytest.mark.parametrize("overhead_s", [0.3, 30, 200])
def test_overhead_delays_the_target_once(tmp_path, overhead_s):
    settings = {"training.horizon_s": 400}
    expected_s = measure_target_s(tmp_path, 0, settings) + overhead_s
    assert measure_target_s(tmp_path, overhead_s, settings) == pytest.approx(expected_s, abs=1e-3)


def test_checkpoint_is_committed_after_the_last_downlink(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat2,0,50,1e9"])
    expected_s = measure_target_s(tmp_path, 0, settings) + 30
    assert expected_s > 50
    assert measure_target_s(tmp_path, 30, settings) == pytest.approx(expected_s, abs=1e-3)


def test_stopped_coordinator_commits_no_checkpoint(tmp_path):
    fault = Fault(measure_target_s(tmp_path, 5, {}) - 1, "crash", (), True, 20)
    assert measure_target_s(tmp_path, 5, {}, [fault]) == fault.end_s
