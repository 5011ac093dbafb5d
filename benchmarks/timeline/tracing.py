"""Wraps the product's functions, so that every process records when it ran them."""

import functools
import importlib
import inspect
import os
import struct
import sys
import time
from pathlib import Path

import numpy as np

PACKAGE = "orbital_rebalancer"
TIME_SERVICE = "protocol.orbit.time_service:TimeService"
SATELLITE = "runtime.processes.satellite_process:SatelliteProcess"
SERIAL_FUNCTIONS = [
    "jobs.preview.resources:prepare_run",
    "constellation.world:build_world",
    "training.models.initial_split:load_run_dataset",
    "datasets.placement:place_tiles",
    "jobs.job_setup:prepare_job",
    "jobs.snapshot_writer:SnapshotDraft.write_snapshot",
    "jobs.preview.forecasts:write_forecast",
    "runtime.hosts.cluster:_prepare_stores",
    "training.validation:warm_up_training",
    "base.scratch:compact_heap",
    "runtime.processes.supervisor:Supervisor.start_children",
    "protocol.leading.lookahead:prepare_feasible_epoch",
    "protocol.ground.leader:Leader.run",
    "runtime.processes.coordinator_process:CoordinatorProcess._begin_attempt",
    "runtime.processes.coordinator_process:CoordinatorProcess._join_background",
    "protocol.ground.ground_log:GroundLog._append_entry",
    f"{TIME_SERVICE}._run_hop",
    f"{TIME_SERVICE}._run_batch",
    f"{TIME_SERVICE}._call_node",
    f"{TIME_SERVICE}._serve_request",
    "protocol.leading.model_server:ModelServer.take_step",
    "protocol.ground.version_store:VersionStore._evaluate_version",
    "storage.part_store:PartStore.save_parts",
    "storage.tensor_store:TensorStore.write_files",
    "runtime.processes.watchdog:Watchdog.verify_stores",
    "runtime.processes.supervisor:Supervisor.kill_children",
    "runs.finishing:write_summary",
    "runs.finishing:_write_host_inventory",
    "results.writer:write_results",
    "results.check:build_check_report",
    *os.environ.get("TRACED_FUNCTIONS", "").split(),
]
NAMED_BY_LAST_ARGUMENT = ("_call_node", "_serve_request")
SPAN = np.dtype(
    [
        ("name", "S24"),
        *((name, "<f8") for name in ("start_s", "end_s", "cpu_s", "queue_s")),
        *((name, "<i4") for name in ("process", "satellite", "epoch", "source", "has_reported")),
    ]
)
"""queue_s is the wait for a core. satellite is -1 in other processes."""
_SPAN = struct.Struct("<24s4d5i")


class Recorder:
    """Appends the spans of each process to its own file in directory."""

    def __init__(self, directory):
        self._directory, self._started_s = directory, time.monotonic()
        self._process_id = self._descriptor = self._statistics = None
        self.satellite = -1

    def read_clocks(self):
        """Return the time, the thread's CPU time, and the main thread's wait for a core."""
        if self._process_id != os.getpid():
            self._process_id = os.getpid()
            path = Path(self._directory, str(self._process_id))
            self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            self._statistics = os.open("/proc/self/schedstat", os.O_RDONLY)
        queue_s = int(os.pread(self._statistics, 80, 0).split()[1]) / 1e9
        return time.monotonic() - self._started_s, time.thread_time(), queue_s

    def record_span(self, name, start, epoch=0, source=-1, has_reported=False):
        end_s, cpu_s, queue_s = self.read_clocks()
        times_s = start[0], end_s, cpu_s - start[1], queue_s - start[2]
        keys = self._process_id, self.satellite, epoch, source, has_reported
        os.write(self._descriptor, _SPAN.pack(name.encode(), *times_s, *keys))

    def read_spans(self):
        """Return the spans of all processes, by start time."""
        paths = Path(self._directory).iterdir()
        spans = np.concatenate([np.fromfile(path, SPAN) for path in paths])
        return spans[np.argsort(spans["start_s"], kind="stable")]


def _wrap_function(recorder, function, name=None):
    def get_name(arguments):
        if function.__name__ in NAMED_BY_LAST_ARGUMENT:
            return type(arguments[-1]).__name__
        return name or function.__name__

    def call_function(*arguments, **options):
        start = recorder.read_clocks()
        result = function(*arguments, **options)
        recorder.record_span(get_name(arguments), start)
        return result

    def run_generator(*arguments, **options):
        start = recorder.read_clocks()
        result = yield from function(*arguments, **options)
        recorder.record_span(get_name(arguments), start)
        return result

    async def run_coroutine(*arguments, **options):
        start = recorder.read_clocks()
        result = await function(*arguments, **options)
        recorder.record_span(get_name(arguments), start)
        return result

    if inspect.iscoroutinefunction(function):
        return functools.wraps(function)(run_coroutine)
    is_generator = inspect.isgeneratorfunction(function)
    return functools.wraps(function)(run_generator if is_generator else call_function)


def _wrap_handler(recorder, function):
    """A satellite's span is named after its event, or else "train"."""

    def handle_event(process, *events):
        start, machine = recorder.read_clocks(), process._executor.machine
        had_plan, tag = machine.is_executing, machine.tag
        function(process, *events)
        event = events[0] if events else None
        name = type(event).__name__ if events else "train"
        epoch = machine.tag.epoch if name in ("train", "CallMessage") else event.tag.epoch
        has_reported = (had_plan or machine.tag > tag) and not machine.is_executing
        recorder.record_span(f"on {name}", start, epoch, getattr(event, "source", -1), has_reported)

    return handle_event


def _wrap_event_loop(recorder, function):
    def serve_events(process):
        recorder.satellite = process._satellite
        recorder.record_span("start_satellite", recorder.read_clocks())
        function(process)

    return serve_events


def _replace_function(path, wrap_function):
    """Skip a function that this version of the product lacks."""
    module_name, _, attribute_path = path.partition(":")
    class_name, _, name = attribute_path.rpartition(".")
    owner = importlib.import_module(f"{PACKAGE}.{module_name}")
    owner = getattr(owner, class_name) if class_name else owner
    if (function := getattr(owner, name, None)) is None:
        print(f"not traced: {path}", file=sys.stderr)
        return
    wrapper = wrap_function(function)
    modules = [module for key, module in sys.modules.items() if key.startswith(PACKAGE)]
    for namespace in owner, *modules:
        if vars(namespace).get(name) is function:
            setattr(namespace, name, wrapper)


def install_traces(recorder):
    wrap_function = functools.partial(_wrap_function, recorder)
    for path in SERIAL_FUNCTIONS:
        _replace_function(path, wrap_function)
    for name in "_process_event", "_run_training":
        _replace_function(f"{SATELLITE}.{name}", functools.partial(_wrap_handler, recorder))
    _replace_function(f"{SATELLITE}.serve_events", functools.partial(_wrap_event_loop, recorder))
    _replace_function("runtime.processes.children:Child.kill", wrap_function)
    _replace_function("transport.connection:Connection.flush", wrap_function)
    os.fdatasync, os.fsync = (wrap_function(sync, "sync") for sync in (os.fdatasync, os.fsync))
