"""The rules for the tests themselves."""

import ast
import subprocess
import sys

import pytest
from support.paths import TESTS_DIRECTORY

from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job


def test_shared_code_is_imported_only_from_support():
    directories = {path.name for path in TESTS_DIRECTORY.iterdir() if path.is_dir()} - {"support"}
    imports = [
        f"{path}: {node.module}"
        for path in TESTS_DIRECTORY.rglob("*.py")
        for node in ast.parse(path.read_text()).body
        if isinstance(node, ast.ImportFrom)
        and (node.level or node.module.partition(".")[0] in directories)
    ]
    assert imports == []


def test_pure_test_cannot_run_a_job():
    with pytest.raises(pytest.fail.Exception, match=r"pytest\.mark\.simulated"):
        InProcessCluster(build_custom_job({}))


@pytest.mark.simulated
def test_simulated_test_cannot_start_a_process():
    with pytest.raises(pytest.fail.Exception, match=r"pytest\.mark\.processes"):
        subprocess.run([sys.executable, "-c", ""], check=False)
