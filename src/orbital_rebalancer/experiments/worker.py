"""Execution of a task in a fresh interpreter.

A run forks its satellites, which is unsafe in a process that has threads or an event loop, such
as a notebook. The worker imports no user script, so callers need no __main__ guard.
"""

import os
import pickle
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Literal, Self

import msgspec

from orbital_rebalancer.base.errors import InfeasibleError, InputError, ResourceError
from orbital_rebalancer.base.processes.child_process import start_child
from orbital_rebalancer.experiments.cells import DisturbedRunError
from orbital_rebalancer.jobs.outputs import parse_json
from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
from orbital_rebalancer.scenario.imports import list_search_directories
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.loader import IMPORT_KEYS
from orbital_rebalancer.scenario.schema import Scenario

TaskName = Literal[
    "validate",
    "forecast",
    "plan",
    "plan_and_save",
    "run",
    "resume",
    "check",
    "run_cell",
    "run_and_keep_cell",
]
TASK_MODULE = "orbital_rebalancer.experiments.tasks"
POLL_INTERVAL_S = 0.05
STOP_TIMEOUT_S = 10.0
MAX_LOG_TAIL_LENGTH = 4000
EXPECTED_ERRORS = {
    error.__name__: error
    for error in (ResourceError, InputError, InfeasibleError, DisturbedRunError)
}


class Task(msgspec.Struct, frozen=True):
    """What the worker reads from the file descriptor in its argument."""

    name: TaskName
    scenarios: Sequence[Scenario]
    path: str
    """The output directory, the moves file of plan_and_save, or where forecast puts its reports."""
    options: dict[str, Any] = {}
    """Keyword arguments of the task's function."""


class Outcome(msgspec.Struct, frozen=True):
    """What the worker writes to its standard output."""

    result: Any = None
    error_type: str | None = None
    """A key of EXPECTED_ERRORS."""
    message: str = ""


class WorkerError(RuntimeError):
    """The worker failed. The message ends with its last output."""


class Worker:
    """A started task, on scenarios with equal import_directories.

    The process ends with the context, or with the thread that started it.
    """

    def __init__(
        self, name: TaskName, scenarios: Sequence[Scenario], path: Path, **options: Any
    ) -> None:
        for scenario in scenarios:
            _require_importable(scenario)
        directories = scenarios[0].import_directories if scenarios else ()
        import_path = os.pathsep.join(list_search_directories(directories))
        task = Task(name, scenarios, str(path.absolute()), options)
        self._outcome_file = tempfile.TemporaryFile()  # noqa: SIM115
        self._log_file = tempfile.TemporaryFile()  # noqa: SIM115
        with tempfile.TemporaryFile() as task_file:
            task_file.write(pickle.dumps(task))
            task_file.seek(0)
            self._process = start_child(
                [sys.executable, "-P", "-m", TASK_MODULE, str(task_file.fileno())],
                pass_fds=[task_file.fileno()],
                stdout=self._outcome_file,
                stderr=self._log_file,
                env=os.environ | SINGLE_THREAD_ENVIRONMENT | {"PYTHONPATH": import_path},
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def is_running(self) -> bool:
        return self._process.poll() is None

    def was_killed(self) -> bool:
        """Whether a signal ended the process."""
        return self._process.returncode < 0

    def wait_for_result(self, on_poll: Callable[[], None] | None = None) -> Any:
        """Return the task's result, or raise one of EXPECTED_ERRORS or a WorkerError."""
        while self.is_running():
            time.sleep(POLL_INTERVAL_S)
            if on_poll is not None:
                on_poll()
        if self._process.returncode != 0:
            raise WorkerError(
                f"the worker exited with status {self._process.returncode}:\n"
                f"{self.read_log()[-MAX_LOG_TAIL_LENGTH:]}"
            )
        self._outcome_file.seek(0)
        outcome = Outcome(**parse_json(self._outcome_file.read()))
        if outcome.error_type is not None:
            raise EXPECTED_ERRORS[outcome.error_type](outcome.message)
        return outcome.result

    def read_log(self) -> str:
        """Return what the task printed."""
        self._log_file.seek(0)
        return self._log_file.read().decode(errors="replace")

    def close(self) -> None:
        self._process.terminate()
        try:
            self._process.wait(STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
        self._outcome_file.close()
        self._log_file.close()


def execute_task(
    name: TaskName,
    scenarios: Sequence[Scenario],
    path: Path,
    on_poll: Callable[[], None] | None = None,
    **options: Any,
) -> Any:
    """Return the result of a task, and copy what it printed to standard error."""
    with Worker(name, scenarios, path, **options) as worker:
        result = worker.wait_for_result(on_poll)
        sys.stderr.write(worker.read_log())
        return result


def _require_importable(scenario: Scenario) -> None:
    values = get_values(scenario)
    for key in IMPORT_KEYS:
        if values[key].startswith("__main__:"):
            raise InputError(
                f"{key} = {values[key]!r}: a run has its own interpreter, which cannot import "
                "from a script or notebook. Move the definition to a module file."
            )
