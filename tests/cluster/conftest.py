import contextlib
import json

import pytest
from cluster_support import SCENARIO, Launcher, build_options

from orbital_rebalancer.base.file_lock import lock_file


@pytest.fixture
def start_launcher():
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            contextlib.closing(Launcher(*arguments, **options))
        )


@pytest.fixture
def start_run(start_launcher, tmp_path):
    def start_run(settings=None, **options):
        directory = tmp_path / "run"
        arguments = ["run", SCENARIO, "--output", directory, *build_options(settings or {})]
        return start_launcher(directory, *arguments, **options)

    return start_run


@pytest.fixture(scope="session")
def reference(tmp_path_factory, worker_id):
    """The summary of a run without faults, shared by all pytest-xdist workers."""
    root = tmp_path_factory.getbasetemp()
    directory = (root if worker_id == "master" else root.parent) / "cluster-reference"
    path = directory.with_suffix(".json")
    with lock_file(directory.with_suffix(".lock")):
        if not path.exists():
            launcher = Launcher(directory, "run", SCENARIO, "--output", directory)
            with contextlib.closing(launcher):
                path.write_text(json.dumps(launcher.wait()))
    return json.loads(path.read_text())
