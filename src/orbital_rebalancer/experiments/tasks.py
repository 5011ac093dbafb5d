"""The worker's side of worker.py: the entry point and the tasks."""

import os
import pickle
import sys
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import (
    InfeasibleError,
    InputError,
    ResourceError,
    UnusableFileError,
    UserCodeError,
    translate_file_errors,
)
from orbital_rebalancer.base.processes.parallel import (
    WorkerExitError,
    call_in_worker,
    map_in_workers,
)
from orbital_rebalancer.compat.conversion.resume import convert_and_resume
from orbital_rebalancer.experiments.cells import execute_cell
from orbital_rebalancer.experiments.preflight import Report
from orbital_rebalancer.experiments.worker import EXPECTED_ERRORS, Outcome, Task
from orbital_rebalancer.jobs.inputs import Inputs, load_inputs
from orbital_rebalancer.jobs.outputs import format_json, write_json
from orbital_rebalancer.jobs.preview.plan import build_plan_report, load_policy_forecast
from orbital_rebalancer.jobs.preview.resources import prepare_run
from orbital_rebalancer.jobs.preview.validate import validate_inputs
from orbital_rebalancer.results.check import build_check_report
from orbital_rebalancer.runs.run import choose_engine, run_scenario
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import validate_scenario

MAX_VALIDATION_WORKER_COUNT = 4


def serve_task(task_descriptor: int) -> None:
    """Read a Task from task_descriptor and write its Outcome to standard output."""
    with os.fdopen(task_descriptor, "rb") as task_file:
        task = pickle.load(task_file)  # written by the parent, to an unnamed file
    with os.fdopen(os.dup(sys.stdout.fileno()), "w", encoding="utf-8") as outcome_file:
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # User code may print.
        try:
            outcome = Outcome(_execute_task(task))
        except tuple(EXPECTED_ERRORS.values()) as error:
            name = next(name for name, kind in EXPECTED_ERRORS.items() if isinstance(error, kind))
            outcome = Outcome(error_type=name, message=str(error))
        outcome_file.write(format_json(outcome))


def _examine_setting(examine: Callable[[Inputs], Report], scenario: Scenario) -> Report:
    """Return examine's report, or one that says why scenario is not valid."""
    try:
        validate_scenario(scenario)
        return examine(load_inputs(scenario))
    except UserCodeError as error:
        return {"valid": False, "error": str(error)}
    except (ResourceError, UnusableFileError) as error:
        return {"valid": False, "shortfall": str(error)}
    except (InputError, InfeasibleError) as error:
        return {
            "valid": False,
            "reason": str(error),
            "is_input_error": isinstance(error, InputError),
        }
    except Exception:  # The cell's run fails in the same way, and keeps the traceback.
        return {"valid": False, "error": traceback.format_exc()}


def _validate_run(directory: Path, inputs: Inputs, engine: Engine | None) -> Report:
    engine = engine or choose_engine(inputs)
    return validate_inputs(inputs, directory, engine) | {"engine": engine}


def _forecast_settings(scenarios: Sequence[Scenario], directory: Path, job_count: int) -> None:
    """Write each scenario's report to INDEX.json in directory, from a process of its own."""

    def forecast_inputs(inputs: Inputs) -> Report:
        return {"valid": True, "forecast": load_policy_forecast(inputs), "notices": inputs.notices}

    def forecast_unclaimed(_: int) -> None:
        for index, scenario in enumerate(scenarios):
            try:
                (directory / f"{index}.claim").touch(exist_ok=False)
            except FileExistsError:
                continue
            try:
                report = call_in_worker(partial(_examine_setting, forecast_inputs, scenario))
            except WorkerExitError as error:
                report = {"valid": False, "error": str(error)}
            write_json(directory / f"{index}.json", report, is_durable=False)

    worker_count = min(job_count, len(scenarios))
    map_in_workers(forecast_unclaimed, range(worker_count), worker_count)


@translate_file_errors()
def _execute_task(task: Task) -> Any:
    path = Path(task.path)
    match task.name:
        case "validate":
            validate = partial(_examine_setting, partial(_validate_run, path, **task.options))
            return map_in_workers(validate, task.scenarios, MAX_VALIDATION_WORKER_COUNT)
        case "forecast":
            _forecast_settings(task.scenarios, path, **task.options)
            return None
        case "plan":
            return build_plan_report(load_inputs(task.scenarios[0]))
        case "plan_and_save":
            return build_plan_report(load_inputs(task.scenarios[0]), path)
        case "run":
            inputs = prepare_run(task.scenarios[0], path, task.options["engine"])
            for notice in inputs.notices:
                print(f"Notice: {notice}", file=sys.stderr, flush=True)
            return run_scenario(inputs, path, **task.options)
        case "resume":
            return convert_and_resume(path, **task.options)
        case "check":
            return build_check_report(path)
        case "run_cell" | "run_and_keep_cell":
            execute_cell(task.scenarios[0], path, task.name == "run_and_keep_cell", **task.options)
            return None


if __name__ == "__main__":
    serve_task(int(sys.argv[1]))
