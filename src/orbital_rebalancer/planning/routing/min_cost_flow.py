"""The only user of OR-Tools.

Its wheel has its own libprotobuf, and conda's PyTorch loads the environment's. A process that
loads both aborts, in either order. So in such an environment, a child process runs the solver.
"""

import os
import sys
import threading
from contextlib import suppress
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.child_process import start_child

NEEDS_SOLVER_PROCESS = Path(sys.base_prefix, "lib", "libprotobuf.so").exists()
_thread_state = threading.local()


class Arcs(NamedTuple):
    """Parallel arrays with one element per arc."""

    tails: IntArray
    heads: IntArray
    capacities: IntArray
    unit_costs: IntArray


def solve_min_cost_flow(arc_groups: list[Arcs], supplies: IntArray) -> list[IntArray]:
    """Return the flows of each group of arcs. supplies is per vertex, and negative for a demand."""
    if not NEEDS_SOLVER_PROCESS:
        return _run_solver(arc_groups, supplies)
    processes = vars(_thread_state).setdefault("processes", {})  # A fork must start its own.
    if os.getpid() not in processes or not processes[os.getpid()].is_running():
        processes[os.getpid()] = _SolverProcess()
    process: _SolverProcess = processes[os.getpid()]
    return process.request_flows(arc_groups, supplies)


def _run_solver(arc_groups: list[Arcs], supplies: IntArray) -> list[IntArray]:
    from ortools.graph.python.min_cost_flow import SimpleMinCostFlow

    solver = SimpleMinCostFlow()
    arc_ids = [solver.add_arcs_with_capacity_and_unit_cost(*arcs) for arcs in arc_groups]
    solver.set_nodes_supplies(np.arange(len(supplies)), supplies)
    if (status := solver.solve()) != solver.OPTIMAL:
        raise RuntimeError(f"SimpleMinCostFlow.solve returned {status}")
    return [solver.flows(ids) for ids in arc_ids]


class _SolverProcess:
    """A new interpreter that runs this module. It ends with the thread that started it."""

    def __init__(self) -> None:
        self._connection, child_connection = Pipe()
        with child_connection:
            descriptor = child_connection.fileno()
            command = [sys.executable, "-P", "-m", __name__, str(descriptor)]
            self._process = start_child(command, pass_fds=[descriptor])

    def is_running(self) -> bool:
        return self._process.poll() is None

    def request_flows(self, arc_groups: list[Arcs], supplies: IntArray) -> list[IntArray]:
        try:
            self._connection.send((arc_groups, supplies))
            return list(self._connection.recv())
        except (EOFError, ConnectionError):
            raise RuntimeError(f"the solver exited with code {self._process.wait()}") from None


if __name__ == "__main__":
    with Connection(int(sys.argv[1])) as parent, suppress(EOFError, ConnectionError):
        while True:
            parent.send(_run_solver(*parent.recv()))
