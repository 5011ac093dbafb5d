import os
from pathlib import Path

import numpy as np  # noqa: F401  (threadpool_limits sees only loaded libraries)
import pytest
from threadpoolctl import threadpool_limits

from orbital_rebalancer.scenario import loader

pytest.register_assert_rewrite("support")

from support.commands import TEST_SCENARIO_PATH  # noqa: E402
from support.paths import REPOSITORY_ROOT, TESTS_DIRECTORY  # noqa: E402
from support.tiers import enforce_tier, list_tiers  # noqa: E402

loader.BUILTIN_SCENARIO_PATH = TEST_SCENARIO_PATH

DATA_DIRECTORY = Path(
    os.environ.get("ORBITAL_REBALANCER_TEST_DATA", REPOSITORY_ROOT.parent / "shared" / "data")
)
SLOW_FILES = (
    "test_builtin_scenario.py",
    "test_docs.py",
    "test_calibrate.py",
    "test_failed_leaders.py",
    "test_station_outages.py",
)
SLOW_DIRECTORIES = (
    "compat",
    "simulation",
    "end_to_end",
    "etcd",
    "runtime",
    "report",
    "cli",
    "api",
    "experiments",
    "runs",
    "jobs",
    "results",
    "planning",
    "prediction",
    "benchmark_tools",
)
UNGROUPED_NAMES = {*SLOW_FILES, "test_stored_modes.py", "simulation", "end_to_end", "experiments"}
"""Any worker runs a test of these. Each other file stays on one worker, to share its fixtures."""


def get_path_parts(item):
    """Return the top directory under tests/ and the name of the file."""
    return item.path.relative_to(TESTS_DIRECTORY).parts[0], item.path.name


@pytest.hookimpl(tryfirst=True)  # pytest-xdist reads the markers in its own hook
def pytest_collection_modifyitems(items):
    """Give each test a tier. Start the slowest first, so that all workers finish together."""
    ranks = {name: rank for rank, name in enumerate(SLOW_FILES + SLOW_DIRECTORIES)}
    items.sort(key=lambda item: min(ranks.get(name, len(ranks)) for name in get_path_parts(item)))
    for item in items:
        if not list_tiers(item):
            item.add_marker("processes" if "end_to_end" in get_path_parts(item) else "pure")
        if UNGROUPED_NAMES.isdisjoint(get_path_parts(item)):
            item.add_marker(pytest.mark.xdist_group("/".join(get_path_parts(item))))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup(item):
    with enforce_tier(item):
        return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    with enforce_tier(item):
        return (yield)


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
