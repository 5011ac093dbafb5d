"""Run a command, and print when its serial steps ran and how long they took.

    python benchmarks/run_timeline.py run SCENARIO --output DIRECTORY --check

Each row sums a function's calls in all processes. A call of the time service is named by its
type, and lasts until the reply. The CPU time is that of the calling thread.
"""

import functools
import importlib
import inspect
import os
import resource
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

STARTED_S = time.monotonic()
PACKAGE = "orbital_rebalancer"
TIME_SERVICE = "protocol.orbit.time_service:TimeService"
TRACED_FUNCTIONS = [
    "runs.resources:prepare_run",
    "constellation.world:build_world",
    "training.initial_split:load_run_dataset",
    "datasets.placement:place_tiles",
    "runs.job_setup:prepare_job",
    "runs.snapshot_writer:SnapshotDraft.write_snapshot",
    "runs.forecasts:write_forecast",
    "runtime.cluster:_prepare_stores",
    "runtime.supervisor:Supervisor.start_children",
    "protocol.lookahead:prepare_feasible_epoch",
    "protocol.leader:Leader.run",
    "runtime.coordinator_process:CoordinatorProcess._begin_attempt",
    "runtime.coordinator_process:CoordinatorProcess._join_background",
    "protocol.ground_log:GroundLog._append_entry",
    f"{TIME_SERVICE}._run_hop",
    f"{TIME_SERVICE}._call_node",
    f"{TIME_SERVICE}._serve_request",
    "protocol.attempt:receive_reports",
    "protocol.model_server:ModelServer.take_step",
    "protocol.version_store:VersionStore._evaluate_version",
    "storage.part_store:PartStore.save_parts",
    "storage.tensor_store:TensorStore.write_files",
    "runtime.watchdog:Watchdog.verify_stores",
    "runtime.supervisor:Supervisor.kill_children",
    "runs.finishing:write_summary",
    "runs.finishing:_write_host_inventory",
    "runs.results:write_results",
    "runs.check:build_check_report",
    *os.environ.get("TRACED_FUNCTIONS", "").split(),
]
NAMED_BY_LAST_ARGUMENT = ("_call_node", "_serve_request")


def trace_function(function, trace_path):
    """Return a wrapper that appends a line for each call to trace_path."""

    def record_call(arguments, start_s, start_cpu_s):
        name = function.__name__
        if name in NAMED_BY_LAST_ARGUMENT:
            name = type(arguments[-1]).__name__
        times_s = start_s - STARTED_S, time.monotonic() - start_s, time.thread_time() - start_cpu_s
        with open(trace_path, "a") as file:
            file.write(f"{name} {' '.join(map(str, times_s))}\n")

    def call_function(*arguments, **options):
        clocks_s = time.monotonic(), time.thread_time()
        result = function(*arguments, **options)
        record_call(arguments, *clocks_s)
        return result

    def run_generator(*arguments, **options):
        clocks_s = time.monotonic(), time.thread_time()
        result = yield from function(*arguments, **options)
        record_call(arguments, *clocks_s)
        return result

    async def run_coroutine(*arguments, **options):
        clocks_s = time.monotonic(), time.thread_time()
        result = await function(*arguments, **options)
        record_call(arguments, *clocks_s)
        return result

    if inspect.iscoroutinefunction(function):
        return functools.wraps(function)(run_coroutine)
    is_generator = inspect.isgeneratorfunction(function)
    return functools.wraps(function)(run_generator if is_generator else call_function)


def install_traces(trace_path):
    """Skip the functions that this version of the product lacks."""
    for path in TRACED_FUNCTIONS:
        module_name, _, attribute_path = path.partition(":")
        class_name, _, name = attribute_path.rpartition(".")
        owner = importlib.import_module(f"{PACKAGE}.{module_name}")
        owner = getattr(owner, class_name) if class_name else owner
        if (function := getattr(owner, name, None)) is None:
            continue
        wrapper = trace_function(function, trace_path)
        modules = [module for key, module in sys.modules.items() if key.startswith(PACKAGE)]
        for namespace in owner, *modules:
            if vars(namespace).get(name) is function:
                setattr(namespace, name, wrapper)


def print_timeline(lines):
    calls = defaultdict(list)
    for name, *times_s in map(str.split, lines):
        calls[name].append(tuple(map(float, times_s)))
    print("function                first  calls wall_s cpu_s")
    for name, rows in sorted(calls.items(), key=lambda item: min(item[1])):
        _, wall_s, cpu_s = map(sum, zip(*rows, strict=True))
        print(f"{name[:22]:22} {min(rows)[0]:6.2f} {len(rows):5} {wall_s:6.2f} {cpu_s:5.2f}")
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    cpu_s = sum(usage.ru_utime + usage.ru_stime for usage in usages)
    print(f"total: {time.monotonic() - STARTED_S:.2f} s, {cpu_s:.1f} s of CPU time")


def main():
    from orbital_rebalancer.cli import main as cli

    os.environ.update(cli.SINGLE_THREAD_ENVIRONMENT)
    with tempfile.TemporaryDirectory() as directory:
        install_traces(trace_path := Path(directory, "trace"))
        try:
            cli.main()
        finally:
            print_timeline(trace_path.read_text().splitlines())


if __name__ == "__main__":
    main()
