"""The processes of a job that the fault check applies faults to."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.commit_log import LogUnavailableError
from orbital_rebalancer.storage.etcd_log import EtcdLog

from .audit import Audit, Erasure, read_payloads
from .client import Client
from .commands import read_last_message, start_command
from .files import decode_events

PORTS_VARIABLE = "FAULT_CHECK_PORTS"
PORTS_PER_HOST = 60
COMMIT_TIMEOUT_S = 240
BUNDLE_KINDS = ("Replication", "Report", "Notice")

Store = tuple[Path, psutil.Process]


class JobEndedError(Exception):
    """Every launcher has exited."""


class Job:
    """The launchers of one run, and an audit that follows its log."""

    def __init__(self, directory: Path, options: list[Any], endpoints: list[str]) -> None:
        self.directories = [directory / f"host-{index}" for index in range(3 if endpoints else 1)]
        self.history_directories = list(self.directories)
        self.audit = Audit(self.directories)
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}
        self.max_commit_gap_s, self._commit_clock_s = 0.0, time.monotonic()
        self.fault_count = 0
        self.log = EtcdLog(endpoints, "audit") if endpoints else None
        self.client = Client(self.directories[0])
        self._options = options

    def start_host(self, index: int, extension: Sequence[str] = ()) -> None:
        directory = self.directories[index]
        if index in self.launchers and self.launchers[index].poll() is None:
            return  # It has returned after the job's end, and waits for a reopening.
        if extension:
            arguments = ["resume", directory, *extension]
        elif self.log:
            arguments = ["launch", *self._options, "--index", index, "--output", directory]
        elif directory.exists():
            arguments = ["resume", directory]
        else:
            arguments = ["run", *self._options, "--output", directory]
        self.launchers[index] = start_command(directory, *arguments)

    def list_processes(self, *hosts: int) -> list[psutil.Process]:
        """Return each running launcher among hosts, followed by its descendants."""
        launchers = [self.launchers[index] for index in hosts or self.launchers]
        parents = [
            psutil.Process(launcher.pid) for launcher in launchers if launcher.poll() is None
        ]
        return [
            process for parent in parents for process in (parent, *parent.children(recursive=True))
        ]

    def map_open_paths(self) -> dict[Path, psutil.Process]:
        """Return a process for each file or directory that the job has open."""
        processes = {}
        for process in self.list_processes():
            with suppress(OSError):
                for link in Path(f"/proc/{process.pid}/fd").iterdir():
                    with suppress(OSError):
                        processes[link.readlink()] = process
        return processes

    def map_stores(self) -> dict[int, Store]:
        """Return the directory and the process of each running satellite."""
        return {
            int(path.name): (path, process)
            for path, process in self.map_open_paths().items()
            if path.parent.name == "satellites" and path.name.isdigit()
        }

    def list_auxiliaries(self) -> list[psutil.Process]:
        """Return the launcher's children, except the satellites and the coordinator."""
        nodes = [process for _, process in self.map_stores().values()]
        nodes.append(self.map_open_paths().get(self.directories[0] / "commit-log.sqlite"))
        children = psutil.Process(self.launchers[0].pid).children()
        return [child for child in children if child not in nodes]

    def list_replicas(self) -> list[int]:
        """Wait until a satellite leads, and return it followed by its standbys."""

        def list_satellites() -> list[int]:
            schedule = self.audit.plans[max(self.audit.plans)].schedule
            return [] if schedule.leader is None else [schedule.leader, *schedule.standbys]

        return self.wait_until(list_satellites)

    def follow_log(self) -> None:
        audit, commit_count = self.audit, len(self.audit.commits)
        with suppress(LogUnavailableError):
            for entry in self.log.read_entries(len(audit.payloads)) if self.log else ():
                audit.add_entry(entry.payload)
        for payload in read_payloads(self.directories[0], len(audit.payloads)):
            audit.add_entry(payload)
        gap_s = time.monotonic() - self._commit_clock_s
        if len(audit.commits) > commit_count:
            self.max_commit_gap_s = max(self.max_commit_gap_s, gap_s if commit_count else 0.0)
            self._commit_clock_s += gap_s
            self.client.poll_job()
        elif gap_s > COMMIT_TIMEOUT_S:
            raise TimeoutError(f"no commit within {COMMIT_TIMEOUT_S} s of epoch {commit_count}")

    def wait_until(self, condition: Callable[[], Any]) -> Any:
        """Follow the log until condition returns a true value, and return that."""
        while not (result := condition()):
            has_ended = all(
                launcher.poll() is not None or (index and self._awaits_reopening(index))
                for index, launcher in self.launchers.items()
            )
            self.follow_log()
            if has_ended:
                raise JobEndedError
            time.sleep(0.01)
        return result

    def _awaits_reopening(self, index: int) -> bool:
        message = read_last_message(self.directories[index])
        return self.launchers[0].poll() is not None and "start or reopen the job" in message

    def wait_for_commits(self, commit_count: int) -> None:
        stop = len(self.audit.commits) + commit_count
        self.wait_until(lambda: len(self.audit.commits) >= stop)

    def wait_for_entries(self, entry_count: int) -> None:
        stop = len(self.audit.payloads) + entry_count
        self.wait_until(lambda: len(self.audit.payloads) >= stop)

    def wait_for_message(self, *kinds: HopKind | str) -> Store:
        """Return one end of the next message or parcel of a random kind.

        After two commits without such a message, any kind will do.
        """
        stores = self.map_stores()
        kinds = kinds or (*HopKind, *(BUNDLE_KINDS if self.audit.counts["lease_count"] else ()))
        kind, end = random.choice(kinds), random.choice(["source", "target"])
        stop = len(self.audit.commits) + 2
        with max(self.directories[0].glob("history/host-0-*.jsonl")).open("rb") as history:
            history.seek(0, os.SEEK_END)

            def list_satellites() -> list[int]:
                return [
                    event[end]
                    for event in decode_events(history.read())
                    if event.get(end) in stores
                    and (event["kind"] == kind or len(self.audit.commits) >= stop)
                ]

            return stores[self.wait_until(list_satellites)[-1]]

    def kill_hosts(self, *hosts: int, number: int | None = None) -> None:
        """Kill all processes of hosts at once, or send signal number to their launchers."""
        processes = self.list_processes(*hosts)
        launcher_ids = {launcher.pid for launcher in self.launchers.values()}
        launchers = [process for process in processes if process.pid in launcher_ids]
        send_signal(launchers if number else processes, number or signal.SIGKILL)
        for index in hosts or self.launchers:
            self.launchers[index].wait(COMMIT_TIMEOUT_S)
        wait_for_status(processes, psutil.STATUS_ZOMBIE)

    @contextmanager
    def record_erasure(self, stores: list[Path]) -> Iterator[None]:
        """Record the tiles that stores lose in the context, which deletes their files."""
        self.follow_log()
        first_s = max((commit.time_s for commit in self.audit.commits), default=0.0)
        held = {store: self.audit.read_store(store) for store in stores}
        yield
        self.follow_log()
        for store, ids in held.items():
            erased_ids = np.setdiff1d(ids, self.audit.read_store(store))
            last_s = self.audit.get_planned_time_s()
            self.audit.erasures.append(Erasure(int(store.name), erased_ids, first_s, last_s))

    @contextmanager
    def record_host_outage(self) -> Iterator[None]:
        """If the job ends in the context, the outage lasts until end_host_outages."""
        self.audit.host_outages.append((self.audit.commits[-1].time_s, np.inf))
        yield
        self.end_host_outages()

    def end_host_outages(self) -> None:
        now_s, outages = self.audit.get_planned_time_s(), self.audit.host_outages
        outages[:] = [(start_s, min(end_s, now_s)) for start_s, end_s in outages]

    def record_destruction(self, store: Path) -> None:
        """A segment that is newer than the journal may hold any tile that was sent to store."""
        self.follow_log()
        destroyed = self.audit.destroyed[satellite := int(store.name)]
        destroyed.update(self.audit.read_store(store).tolist())
        self.audit.damaged_journal_satellites.add(satellite)
        paths = [*store.glob("segment-*"), *store.glob("journal-*")]
        if paths and max(paths, key=os.path.getmtime).suffix == ".tiles":
            for plan in self.audit.plans.values():
                for transfer, first, stop in plan.shipments.tolist():
                    if plan.schedule.transfers["target"][transfer] == satellite:
                        destroyed.update(range(first, stop))


@contextmanager
def open_job(directory: Path, options: list[Any], has_hosts: bool = False) -> Iterator[Job]:
    """Yield a job that has not started, on one host or on three. The context ends its processes."""
    directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        endpoints = []
        if has_hosts:
            endpoints = list(stack.enter_context(run_local_etcd(directory / "etcd")).endpoints)
            options = [*options, "--hosts", reserve_hosts(stack, 3), "--run-name", "audit"]
            options += ["--set", f"cluster.etcd_endpoints={json.dumps(endpoints)}"]
            options += ["--set", "cluster.standby_count=2"]
        job = Job(directory, options, endpoints)
        stack.callback(job.kill_hosts)
        stack.callback(job.client.cancel_requests)
        yield job


def reserve_hosts(stack: ExitStack, host_count: int) -> str:
    port_count = host_count * PORTS_PER_HOST
    first, last = map(int, os.environ[PORTS_VARIABLE].split("-"))
    for first_port in COMMIT_TIMEOUT_S * [*range(first, last - port_count, port_count)]:
        with suppress(OSError):
            # The first port stays bound, which keeps concurrent checks out of the block.
            stack.enter_context(socket.create_server(("127.0.0.1", first_port)))
            for port in (ports := range(first_port + 1, first_port + port_count)):
                socket.create_server(("127.0.0.1", port)).close()
            return ",".join(f"127.0.0.1:{port}" for port in ports[::PORTS_PER_HOST])
        time.sleep(0.5)  # A concurrent run may release its block.
    raise OSError(f"found no {port_count} consecutive free ports from {first} to {last}")


def send_signal(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def wait_for_status(processes: list[psutil.Process], status: str) -> None:
    """Return once each of processes has status, or has ended."""
    deadline_s = time.monotonic() + COMMIT_TIMEOUT_S
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            while process.status() not in (status, psutil.STATUS_ZOMBIE):
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"{process} is not {status} after {COMMIT_TIMEOUT_S} s")
                time.sleep(0.002)


@contextmanager
def suspend_processes(processes: list[psutil.Process]) -> Iterator[None]:
    send_signal(processes, signal.SIGSTOP)
    wait_for_status(processes, psutil.STATUS_STOPPED)
    yield
    send_signal(processes[::-1], signal.SIGCONT)
