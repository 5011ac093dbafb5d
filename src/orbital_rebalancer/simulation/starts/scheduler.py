"""Runs blocking code as processes in virtual time. One thread runs at a time, in a seeded order."""

import math
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from random import Random

MAX_STEP_COUNT = 200_000


class ProcessKilled(BaseException):
    """Unwinds a process after SIGKILL. Each later step of its cleanup raises it again."""


@dataclass(eq=False)
class Process:
    """A thread that runs only while it is the scheduler's current process."""

    lock: threading.Lock = field(default_factory=threading.Lock)
    """Held while the process is suspended."""
    wake_s: float = 0.0
    is_waiting_for_change: bool = False
    signal: type[BaseException] | None = None
    """Raised at the next step."""
    is_alive: bool = True


class Scheduler:
    """The thread that creates it is the first process."""

    def __init__(self, rng: Random, inject_fault: Callable[[], None]) -> None:
        """inject_fault is called by the current process before each of its steps."""
        self._rng, self._inject_fault = rng, inject_fault
        self._switch_probability = rng.choice([0.01, 0.05, 0.2])
        self.time_s = 0.0
        self.step_count = self.change_count = 0
        self.errors: list[str] = []
        """The tracebacks of the processes that have failed."""
        self.current = self._main = Process()
        self._main.lock.acquire()
        self._processes = [self._main]
        self._threads: list[threading.Thread] = []
        self.is_atomic = False

    def start_process(self, process: Process, function: Callable[[], None]) -> None:
        def run_function() -> None:
            process.lock.acquire()
            try:
                function()
            except BaseException:
                self.errors.append(traceback.format_exc())
            process.is_alive = False
            self._processes.remove(process)
            self.notify_change()
            self._select_process().lock.release()

        process.lock.acquire()
        self._processes.append(process)
        self._threads.append(threading.Thread(target=run_function, daemon=True))
        self._threads[-1].start()

    def run_step(self) -> None:
        """Precedes each operation that another process can observe, or that a crash can prevent."""
        if self.is_atomic:
            return
        self._raise_signal()
        self._inject_fault()
        if self._rng.random() < self._switch_probability:
            self._switch_process()
        self._raise_signal()

    def sleep(self, duration_s: float, until_change: bool = False) -> None:
        """If until_change, notify_change ends the sleep early."""
        process = self.current
        self._raise_signal()
        process.wake_s, process.is_waiting_for_change = self.time_s + duration_s, until_change
        self._switch_process()
        process.is_waiting_for_change = False
        self._raise_signal()

    def notify_change(self) -> None:
        self.change_count += 1
        for process in self._processes:
            if process.is_waiting_for_change:
                process.wake_s = self.time_s

    def send_signal(self, process: Process, signal: type[BaseException]) -> None:
        if process.signal is not ProcessKilled:
            process.signal, process.wake_s = signal, self.time_s

    def wait_for_exit(self, process: Process) -> None:
        while process.is_alive:
            self.sleep(math.inf, until_change=True)

    @contextmanager
    def run_atomically(self) -> Iterator[None]:
        """No other process runs during the block, and no fault strikes it."""
        was_atomic, self.is_atomic = self.is_atomic, True
        try:
            yield
        finally:
            self.is_atomic = was_atomic

    def close(self) -> None:
        """Kill the remaining processes."""
        for process in self._processes[1:]:
            self.send_signal(process, ProcessKilled)
        while len(self._processes) > 1:
            self._switch_process()
        for thread in self._threads:
            thread.join()

    def _raise_signal(self) -> None:
        self.step_count += 1
        if (signal := self.current.signal) is not None:
            self.current.signal = signal if signal is ProcessKilled else None
            raise signal
        assert self.step_count <= MAX_STEP_COUNT, f"livelock: more than {MAX_STEP_COUNT} steps"

    def _select_process(self) -> Process:
        self.time_s = max(self.time_s, min(process.wake_s for process in self._processes))
        ready = [process for process in self._processes if process.wake_s <= self.time_s]
        self.current = self._rng.choice(ready)
        return self.current

    def _switch_process(self) -> None:
        previous = self.current
        if (selected := self._select_process()) is not previous:
            selected.lock.release()
            previous.lock.acquire()
