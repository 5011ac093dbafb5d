import subprocess
import sys

import pytest

pytestmark = pytest.mark.processes

SCRIPT = """
import os, sys
import numpy as np
del os.memfd_create
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.planning.routing import min_cost_flow, router

def solve_example():
    arcs = np.array([[0, 0, 1], [2, 1, 2], [3, 9, 9], [1, 1, 1]])
    return min_cost_flow.solve_min_cost_flow(arcs, np.array([5, 0, -5])).tolist()

min_cost_flow.NEEDS_SOLVER_PROCESS = True
assert solve_example() == call_in_worker(solve_example) == solve_example() == [3, 2, 2]
assert "ortools" not in sys.modules
"""


def test_under_conda_a_process_and_its_forks_solve_without_loading_or_tools():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
