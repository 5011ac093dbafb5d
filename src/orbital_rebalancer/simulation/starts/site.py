"""The machines, the etcd and the running commands of one seed, and the faults that strike them."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any, NamedTuple, Protocol

from orbital_rebalancer.protocol.start.state import Command
from orbital_rebalancer.records.store import JOURNAL_NAME, get_segment_name
from orbital_rebalancer.simulation.starts.memory_etcd import MemoryEtcd, MemoryEtcdClient
from orbital_rebalancer.simulation.starts.memory_files import Directory, Machine, MemoryPath
from orbital_rebalancer.simulation.starts.scheduler import Process, ProcessKilled, Scheduler
from orbital_rebalancer.storage.commit_log import LogUnavailableError
from orbital_rebalancer.transport.credentials import Credentials

TILES_FILE = f"satellites/0/{get_segment_name(0)}"
JOURNAL_FILE = f"satellites/0/{JOURNAL_NAME}"
"""Holds the last ExecutedPlan."""
MODELS_FILE = "tensors/versions"
"""Holds the version up to which the host has every model."""
HISTORY_FILE = "history/appends"
"""Holds the length of the log after the last append of this host."""

STEP_FAULT_RATES = {
    "crash_before_write": 0.01,  # per write to etcd or to a file
    "crash_before_read": 0.0003,  # this and the next two: per step
    "delay": 0.01,
    "pause": 0.0005,
    "repeated_request": 0.03,  # per write to etcd
}
"""Each seed scales each rate by a factor of its own, which may be 0."""
MAX_DELAY_S = 1.0
MAX_PAUSE_S = 90.0


class ExecutedPlan(NamedTuple):
    epoch: int
    entry_index: int
    payload: bytes


@dataclass(eq=False, kw_only=True)
class CommandProcess(Process):
    """One `launch` or `resume`."""

    root: MemoryPath
    command: Command
    job_id: str = ""
    """The job that a `launch` names."""
    initial_directory: Directory = field(default_factory=Directory)
    start_step: int = 0
    is_accepted: bool = False
    """Whether it has run a launcher or begun to write the results. A later error is no refusal."""
    has_missed_etcd: bool = False
    """Whether a request has timed out."""
    appended_count: int = 0
    exit_status: int | None = None
    """None while it runs, and after SIGKILL."""
    message: str = ""
    summary: dict[str, Any] | None = None


class Observer(Protocol):
    def observe_etcd_change(self, keys: list[bytes]) -> None: ...

    def observe_file_write(self, path: MemoryPath, content: Any) -> None: ...


class Site:
    """observer must be set before the first command starts."""

    observer: Observer

    def __init__(self, rng: Random, host_count: int) -> None:
        self.rng, self.coverage = rng, Counter[str]()
        self.scheduler = Scheduler(rng, self._inject_step_fault)
        self.etcd = MemoryEtcd(self._handle_etcd_change)
        self.machines = [Machine(index, self._prepare_file_write) for index in range(host_count)]
        self.commands: list[CommandProcess] = []
        self.trace: list[str] = []
        """What the user and the commands have done, for the message of a failed seed."""
        self._rates = {
            kind: rate * rng.choice([0, 0.3, 1, 3]) for kind, rate in STEP_FAULT_RATES.items()
        }

    @property
    def process(self) -> CommandProcess:
        """The command that is executing."""
        process = self.scheduler.current
        assert isinstance(process, CommandProcess)
        return process

    def list_running_commands(self) -> list[CommandProcess]:
        return [process for process in self.commands if process.is_alive]

    def record_event(self, description: str) -> None:
        process = self.scheduler.current
        actor = "user"
        if isinstance(process, CommandProcess):
            actor = f"host {process.root.machine.index} {process.root.name}"
        self.trace.append(f"{self.scheduler.time_s:8.2f} s {actor}: {description}")

    def draw_id(self, byte_count: int) -> str:
        return self.rng.randbytes(byte_count).hex()

    def end_faults(self) -> None:
        self._rates.clear()
        for machine in self.machines:
            machine.etcd_outage_end_s = 0.0

    def connect_etcd(
        self, endpoints: Sequence[str], credentials: Credentials | None, timeout_s: float
    ) -> MemoryEtcdClient:
        """Has the signature of EtcdClient."""
        return MemoryEtcdClient(partial(self._send_request, timeout_s))

    def _send_request(self, timeout_s: float, method: str, request: Any) -> Any:
        """Like EtcdClient, repeat a request whose reply is lost, until timeout_s has passed."""
        scheduler = self.scheduler
        if scheduler.is_atomic:
            return self.etcd.execute_request(method, request)
        scheduler.run_step()
        if method != "Range":
            self._crash_before_write()
            if self._draw_fault("repeated_request"):
                self.etcd.execute_request(method, request)
                scheduler.sleep(self.rng.uniform(0, MAX_DELAY_S))
        if isinstance(process := scheduler.current, CommandProcess):
            if (outage_s := process.root.machine.etcd_outage_end_s - scheduler.time_s) > 0:
                scheduler.sleep(min(outage_s, timeout_s))
            if outage_s > timeout_s:
                process.has_missed_etcd = True
                raise LogUnavailableError(f"no etcd member answered within {timeout_s:g} s")
        return self.etcd.execute_request(method, request)

    def _handle_etcd_change(self, keys: list[bytes]) -> None:
        self.scheduler.notify_change()
        with self.scheduler.run_atomically():
            self.observer.observe_etcd_change(keys)

    def _prepare_file_write(self, path: MemoryPath, content: Any) -> None:
        if not self.scheduler.is_atomic:
            self.scheduler.run_step()
            self._crash_before_write()
        if path.root not in path.machine.directories:
            path.machine.directories[path.root] = Directory(creation_step=self.scheduler.step_count)
        with self.scheduler.run_atomically():
            self.observer.observe_file_write(path, content)

    def _draw_fault(self, kind: str) -> bool:
        if self.rng.random() >= self._rates.get(kind, 0.0):
            return False
        self.coverage[f"fault.{kind}"] += (is_command := self.scheduler.current in self.commands)
        return is_command

    def _crash_process(self) -> None:
        self.scheduler.send_signal(self.process, ProcessKilled)
        raise ProcessKilled

    def _crash_before_write(self) -> None:
        if self._draw_fault("crash_before_write"):
            self._crash_process()

    def _inject_step_fault(self) -> None:
        if not self._rates:
            return
        if self._draw_fault("crash_before_read"):
            self._crash_process()
        if self._draw_fault("delay"):
            self.scheduler.sleep(self.rng.uniform(0, MAX_DELAY_S))
        if self._draw_fault("pause"):
            self.record_event("pauses")
            self.scheduler.sleep(self.rng.uniform(0, MAX_PAUSE_S))
