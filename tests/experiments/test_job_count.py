"""How many runs of a grid execute at once."""

import pytest

from orbital_rebalancer.experiments import preflight
from orbital_rebalancer.jobs.preview.resources import AvailableResources
from orbital_rebalancer.scenario.loader import load_scenario

pytestmark = pytest.mark.processes


@pytest.mark.parametrize(
    ("engine", "job_count", "memory_gib", "expected"),
    [(None, None, 64, 8), ("processes", None, 64, 4), (None, 3, 64, 3), (None, None, 0.4, 1)],
)
def test_each_run_gets_the_cores_and_memory_of_its_engine(
    tmp_path, monkeypatch, engine, job_count, memory_gib, expected
):
    available = AvailableResources(int(memory_gib * 2**30), 2**40)
    monkeypatch.setattr(preflight, "get_core_count", lambda: 8)
    monkeypatch.setattr(preflight, "measure_available_resources", lambda directory: available)
    monkeypatch.setattr(preflight, "list_process_limits", list)
    cells = [({"seed": 0}, load_scenario())]
    assert preflight.validate_cells(cells, [True], tmp_path, engine, job_count) == (
        [None],
        expected,
    )
