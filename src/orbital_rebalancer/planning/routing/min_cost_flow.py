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
from subprocess import Popen

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.processes.child_process import start_child

NEEDS_SOLVER_PROCESS = Path(sys.base_prefix, "lib", "libprotobuf.so").exists()
_thread_state = threading.local()


def solve_min_cost_flow(arcs: IntArray, supplies: IntArray) -> IntArray:
    """Return the flow of each column of arcs, whose rows are tail, head, capacity and unit cost.

    supplies is per vertex, and negative for a demand.
    """
    if not NEEDS_SOLVER_PROCESS:
        return _run_solver(arcs, supplies)
    solvers = vars(_thread_state).setdefault("solvers", {})  # A fork must start its own.
    if os.getpid() not in solvers or solvers[os.getpid()][0].poll() is not None:
        solvers[os.getpid()] = _start_solver_process()
    process, connection = solvers[os.getpid()]
    try:
        connection.send((arcs, supplies))
        return np.asarray(connection.recv())
    except (EOFError, ConnectionError):
        raise RuntimeError(f"the solver exited with code {process.wait()}") from None


def _run_solver(arcs: IntArray, supplies: IntArray) -> IntArray:
    from ortools.graph.python.min_cost_flow import SimpleMinCostFlow

    solver = SimpleMinCostFlow()
    arc_ids = solver.add_arcs_with_capacity_and_unit_cost(*arcs)
    solver.set_nodes_supplies(np.arange(len(supplies)), supplies)
    if (status := solver.solve()) != solver.OPTIMAL:
        raise RuntimeError(f"SimpleMinCostFlow.solve returned {status}")
    return np.asarray(solver.flows(arc_ids))


def _start_solver_process() -> tuple[Popen[bytes], Connection]:
    """Run this module in a new interpreter, which ends with the calling thread."""
    connection, child_connection = Pipe()
    with child_connection:
        command = [sys.executable, "-P", "-m", __name__, str(child_connection.fileno())]
        return start_child(command, pass_fds=[child_connection.fileno()]), connection


if __name__ == "__main__":
    with Connection(int(sys.argv[1])) as parent, suppress(EOFError, ConnectionError):
        while True:
            parent.send(_run_solver(*parent.recv()))
