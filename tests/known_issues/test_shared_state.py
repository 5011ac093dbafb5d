"""An open bug of users' algorithms."""

import pytest
from support.known_issues import guard_setup, is_refused, mark_known_issue
from support.table_jobs import RING_JOB, write_scenario

import orbital_rebalancer as orbital

ALGORITHM = """
from orbital_rebalancer import Algorithm, ServerOptimizer
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd

STATE = {}

class Client(LocalSgd):
    def train(self, task):
        STATE["call_count"] = STATE.get("call_count", 0) + 1
        return super().train(task) * (0.5 if STATE["call_count"] > 50 else 1.0)

class Server(ServerOptimizer):
    def compute_step(self, task):
        return task.change

algorithm = Algorithm(Client, Server, {"learning_rate": 0.05})
"""


@pytest.mark.processes
@mark_known_issue("a counter in a module looks like a log until it changes a result")
def test_algorithm_with_a_late_counter_in_its_module_is_refused(tmp_path):
    with guard_setup():
        (tmp_path / "entry.py").write_text(ALGORITHM)
        path = write_scenario(tmp_path, RING_JOB | {"training.algorithm": "entry:algorithm"})
    assert is_refused(lambda: orbital.plan(path))
