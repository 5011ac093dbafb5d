"""An open bug of users' algorithms."""

import pytest
from support.known_issues import guard_setup, is_refused, mark_known_issue
from support.table_jobs import RING_JOB, write_scenario

import orbital_rebalancer as orbital

ALGORITHM = """
import numpy as np
from orbital_rebalancer import Algorithm, ServerOptimizer
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd

STATE = {}

class Client(LocalSgd):
    def train(self, task):
        change = super().train(task)
        return 0.1 * change / STATE.setdefault("first_peak", np.abs(change).max())

class Server(ServerOptimizer):
    def compute_step(self, task):
        return task.change

algorithm = Algorithm(Client, Server, {"learning_rate": 0.05})
"""


@pytest.mark.processes
@mark_known_issue("the trial rounds repeat each call on a new object, but in the same module")
def test_algorithm_with_a_first_value_in_its_module_is_refused(tmp_path):
    with guard_setup():
        (tmp_path / "entry.py").write_text(ALGORITHM)
        path = write_scenario(tmp_path, RING_JOB | {"training.algorithm": "entry:algorithm"})
    assert is_refused(lambda: orbital.plan(path))
