import os
from pathlib import Path

import numpy as np  # noqa: F401  (threadpool_limits sees only loaded libraries)
import pytest
from cli_runner import TEST_SCENARIO_PATH
from threadpoolctl import threadpool_limits

from orbital_rebalancer.scenario import loader

loader.BUILTIN_SCENARIO_PATH = TEST_SCENARIO_PATH

DATA_DIRECTORY = Path(
    os.environ.get("ORBITAL_REBALANCER_TEST_DATA", Path(__file__).parents[2] / "shared" / "data")
)
SLOW_FILES = (
    "test_builtin_scenario.py",
    "test_docs.py",
    "test_calibrate.py",
    "test_failed_leaders.py",
    "test_stopped_stations.py",
)
SLOW_DIRECTORIES = (
    "compatibility",
    "simulation",
    "cluster",
    "runtime",
    "report",
    "cli",
    "experiments",
    "runs",
    "planning",
)
UNGROUPED_NAMES = {*SLOW_FILES, "simulation", "cluster", "experiments"}
"""Any worker runs a test of these. Each other file stays on one worker, to share its fixtures."""


@pytest.hookimpl(tryfirst=True)  # pytest-xdist reads the markers in its own hook
def pytest_collection_modifyitems(items):
    """Start the slowest tests first, so that all pytest-xdist workers finish together."""
    ranks = {name: rank for rank, name in enumerate(SLOW_FILES + SLOW_DIRECTORIES)}
    items.sort(key=lambda item: min(ranks.get(name, len(ranks)) for name in item.path.parts[-2:]))
    for item in items:
        if UNGROUPED_NAMES.isdisjoint(item.path.parts[-2:]):
            item.add_marker(pytest.mark.xdist_group("/".join(item.path.parts[-2:])))


@pytest.fixture(scope="session")
def shared_data():
    """The directory of real inputs (EuroSAT, orbits, contact plans)."""
    if not DATA_DIRECTORY.is_dir():
        pytest.skip(
            f"{DATA_DIRECTORY} does not exist: set ORBITAL_REBALANCER_TEST_DATA to a directory "
            "with the files that docs/development.md lists"
        )
    return DATA_DIRECTORY


@pytest.fixture(scope="session", autouse=True)
def limit_blas_threads():
    """Use one thread, as the command does. On busy cores, more make eigh 100 times slower."""
    with threadpool_limits(1):
        yield


@pytest.fixture(scope="session", autouse=True)
def isolate_cache(tmp_path_factory):
    """Keep tests out of the user's cache and state directories."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path_factory.mktemp("cache")))
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture
def single_pass(monkeypatch):
    """For counting operations: an import or a clock read during a pass would repeat that pass."""
    name = "orbital_rebalancer.training.pytorch.determinism.DeterminismMonitor.run_pass"
    monkeypatch.setattr(name, lambda _, compute, recompute: compute())
