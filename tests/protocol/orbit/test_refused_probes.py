"""No failure of a station, or of the satellites that it reaches, keeps another group idle."""

import pytest
from support.orbit_jobs import build_fault, build_mesh_job, list_version_times_s
from support.orbit_scripts import list_successions, run_planned_job, write_rows

pytestmark = pytest.mark.simulated

SPLIT_LINKS = ["sat0,sat1", "sat0,sat2", "sat1,sat2", "gs0,sat2", "gs1,sat3"]
"""sat2 is the gateway of the best group, and sat3 has its own station."""


def run_split_job(directory, links, faults, horizon_s, rows=()):
    settings = write_rows(directory, [*(f"{link},0,9000,1e9" for link in links), *rows])
    settings |= {"planner.policy": "none", "training.horizon_s": horizon_s}
    return run_planned_job(build_mesh_job(directory, **settings), faults)


@pytest.mark.parametrize(
    ("links", "crashed"),
    [
        pytest.param(SPLIT_LINKS, (2,), id="only gateway"),
        pytest.param([*SPLIT_LINKS, "gs0,sat1"], (4,), id="station"),
        pytest.param(["sat0,sat1", "gs0,sat0", "gs1,sat2", "gs1,sat3"], (0, 1, 2), id="rescuer"),
    ],
)
def test_another_group_gets_a_rescuer_after_refused_probes(tmp_path, links, crashed):
    cluster = run_split_job(tmp_path, links, [build_fault("crash", crashed, 25, 9000)], 120)
    assert list_successions(cluster) == [(0, "lease"), (3, "rescue")]
    assert max(list_version_times_s(cluster)) > 100


def test_ground_returns_to_a_group_whose_gateway_has_recovered(tmp_path):
    faults = [build_fault("crash", (0, 3), 25, 9000), build_fault("crash", (2,), 25, 150)]
    cluster = run_split_job(tmp_path, SPLIT_LINKS, faults, 260)
    assert list_successions(cluster) == [(0, "lease"), (2, "rescue")]
    assert max(list_version_times_s(cluster)) > 200


def test_suspect_of_an_earlier_leader_becomes_the_rescuer_if_no_other_is_reachable(tmp_path):
    """The leader finds sat3 down during their only contact. Later, its own gateway fails."""
    faults = [build_fault("crash", (3,), 12, 50), build_fault("crash", (2,), 45, 9000)]
    cluster = run_split_job(tmp_path, SPLIT_LINKS, faults, 160, ["sat0,sat3,0,40,1e9"])
    assert list_successions(cluster) == [(0, "lease"), (3, "rescue")]
    assert max(list_version_times_s(cluster)) > 140
