"""The state of a child process includes the work of its threads."""

import subprocess
import sys

import pytest
from support.commands import wait_until

from orbital_rebalancer.runtime.processes.children import Child, read_process_state
from orbital_rebalancer.runtime.processes.process_health import ProcessState

pytestmark = pytest.mark.processes

PROGRAM = """
import threading, time
def run_loop():
    while True:
        {statement}
(thread := threading.Thread(target=run_loop)).start()
print(flush=True)
thread.join()
"""


@pytest.mark.parametrize(
    ("statement", "expected_state"),
    [("pass", ProcessState.RUNNABLE), ("time.sleep(600)", ProcessState.SLEEPING)],
)
def test_process_that_awaits_a_thread_has_the_state_of_that_thread(statement, expected_state):
    command = [sys.executable, "-c", PROGRAM.format(statement=statement)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            child, expected = Child(process.pid, None), (ProcessState.SLEEPING, expected_state)
            wait_until(lambda: (read_process_state(process.pid), child.read_state()) == expected)
        finally:
            process.kill()
