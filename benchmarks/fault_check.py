"""Apply real faults to running jobs, and audit each against P1 to P4 without relying on `check`.

    python benchmarks/fault_check.py OUTPUT_DIRECTORY all -- SCENARIO [OPTIONS OF run]

Each case prints one JSON line, and exit status 1 means a violation. The first case must be "none",
the reference of those that may not change the result. A fault strikes when the history shows a
message in mid-stream. The scenario may schedule faults, except ones that destroy tiles.
journal/fault-check.md lists the jobs and their results.
"""

import ctypes
import json
import os
import random
import resource
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil
from fault_audit import Audit, decode_events
from fault_runs import COMMAND, parse_case_arguments, read_last_message, start_command

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.runtime.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.commit_log import LogUnavailableError
from orbital_rebalancer.storage.etcd_log import EtcdLog

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
FATAL_SIGNALS = [signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT, signal.SIGTERM, signal.SIGBUS]
LAUNCHER_SIGNALS = [signal.SIGKILL, signal.SIGINT, signal.SIGSEGV]
PORTS_PER_HOST = 300
BUSY_PROCESS_COUNT = 8
COMMIT_TIMEOUT_S = 240
SUMMARY_KEYS = (
    "mission_time_s", "round_count", "moved_tile_count", "restored_tile_count", "term_count",
    "unscheduled_fault_count", "verdict",
)  # fmt: skip


class JobEndedError(Exception):
    """Every launcher has exited."""


class Job:
    """The launchers of one run, and an audit that follows its log."""

    def __init__(self, directory: Path, options: list[str], endpoints: list[str]) -> None:
        self.directories = [directory / f"host-{index}" for index in range(3 if endpoints else 1)]
        self.audit = Audit(self.directories)
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}
        self.max_commit_gap_s, self._commit_clock_s = 0.0, time.monotonic()
        self.log = EtcdLog(endpoints, "audit") if endpoints else None
        self._options = options
        if endpoints:
            self._options = [*options, "--hosts", find_free_hosts(3), "--run-name", "audit"]
            self._options += ["--set", f"cluster.etcd_endpoints={json.dumps(endpoints)}"]
            self._options += ["--set", "cluster.standby_count=2"]

    def start_host(self, index: int) -> None:
        directory = self.directories[index]
        if self.log:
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

    def read_payloads(self, first_index: int) -> list[bytes]:
        """Read host 0's SQLite log."""
        uri = f"{(self.directories[0] / 'commit-log.sqlite').as_uri()}?mode=ro"
        query = "SELECT payload FROM entries WHERE entry_index >= ? ORDER BY entry_index"
        with suppress(sqlite3.OperationalError), closing(sqlite3.connect(uri, uri=True)) as log:
            return [row[0] for row in log.execute(query, [first_index])]
        return []

    def follow_log(self) -> None:
        audit, commit_count = self.audit, len(self.audit.commits)
        with suppress(LogUnavailableError):
            for entry in self.log.read_entries(len(audit.payloads)) if self.log else ():
                audit.add_entry(entry.payload)
        for payload in self.read_payloads(len(audit.payloads)):
            audit.add_entry(payload)
        gap_s = time.monotonic() - self._commit_clock_s
        if len(audit.commits) > commit_count:
            self.max_commit_gap_s = max(self.max_commit_gap_s, gap_s if commit_count else 0.0)
            self._commit_clock_s += gap_s
        elif gap_s > COMMIT_TIMEOUT_S:
            raise TimeoutError(f"no commit within {COMMIT_TIMEOUT_S} s of epoch {commit_count}")

    def wait_until(self, condition: Callable[[], Any]) -> Any:
        """Follow the log until condition returns a true value, and return that."""
        while not (result := condition()):
            has_ended = all(launcher.poll() is not None for launcher in self.launchers.values())
            self.follow_log()
            if has_ended:
                raise JobEndedError
            time.sleep(0.005)
        return result

    def wait_for_commits(self, commit_count: int) -> None:
        stop = len(self.audit.commits) + commit_count
        self.wait_until(lambda: len(self.audit.commits) >= stop)

    def wait_for_message(self, *kinds: HopKind) -> tuple[Path, psutil.Process]:
        """Return the store and process at one end of the next message of a random kind.

        After two commits without such a message, any kind will do.
        """
        stores = {
            int(path.name): (path, process)
            for path, process in self.map_open_paths().items()
            if path.parent.name == "satellites" and path.name.isdigit()
        }
        kind, end = random.choice(kinds or list(HopKind)), random.choice(["source", "target"])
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
        """Kill all processes of hosts at once, or send signal number to the first launcher."""
        processes = self.list_processes(*hosts)
        send_signal(processes[:1] if number else processes, number or signal.SIGKILL)
        for index in hosts or self.launchers:
            self.launchers[index].wait(COMMIT_TIMEOUT_S)
        wait_for_status(processes, psutil.STATUS_ZOMBIE)

    def record_destruction(self, store: Path) -> None:
        self.audit.destroyed[int(store.name)].update(self.audit.read_store(store).tolist())


def find_free_hosts(host_count: int) -> str:
    port_count = host_count * PORTS_PER_HOST
    for first_port in random.sample(range(2000, 12000, port_count), 10):
        with suppress(OSError):
            # The first port stays bound, which keeps concurrent checks out of the block.
            socket.create_server(("127.0.0.1", first_port)).detach()
            for port in (ports := range(first_port + 1, first_port + port_count)):
                socket.create_server(("127.0.0.1", port)).close()
            return ",".join(f"127.0.0.1:{port}" for port in ports[::PORTS_PER_HOST])
    raise OSError(f"found no {port_count} consecutive free ports")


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


def kill_satellite(job: Job) -> None:
    send_signal([job.wait_for_message()[1]], random.choice(FATAL_SIGNALS))


def signal_leader(job: Job, numbers: list[int] = FATAL_SIGNALS) -> None:
    path = job.directories[0] / "commit-log.sqlite"
    leader = job.wait_until(lambda: job.map_open_paths().get(path))
    job.wait_for_message()
    send_signal([leader], random.choice(numbers))


def hang_satellite(job: Job) -> None:
    _, process = job.wait_for_message()
    for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
        assert ctypes.CDLL(None).ptrace(request, process.pid, None, None) == 0, "ptrace failed"
    job.wait_for_commits(2)


def restart_job(job: Job, number: int | None = None) -> None:
    job.wait_for_message()
    time.sleep(random.choice([0, random.random()]))
    job.kill_hosts(number=number)
    job.follow_log()
    job.audit.audit_stopped_job()
    job.audit.restart_count += 1
    for index in job.launchers:
        job.start_host(index)


def freeze_job(job: Job, first_index: int = 0) -> None:
    """A first_index of 1 leaves the launcher running."""
    processes = job.list_processes()[first_index:]
    job.wait_for_message()
    with suspend_processes(processes):
        time.sleep(3)


def overload_job(job: Job) -> None:
    """For two commits, the job shares one core with BUSY_PROCESS_COUNT busy loops."""
    cores, command = psutil.Process().cpu_affinity(), [sys.executable, "-c", "while True: pass"]
    with ExitStack() as stack:
        loops = [stack.enter_context(psutil.Popen(command)) for _ in range(BUSY_PROCESS_COUNT)]
        stack.callback(send_signal, loops, signal.SIGKILL)
        for allowed_cores in [random.choice(cores)], cores:
            for process in job.list_processes() + loops:
                with suppress(psutil.NoSuchProcess):
                    process.cpu_affinity(allowed_cores)
            job.wait_for_commits(0 if allowed_cores is cores else 2)


def damage_store(job: Job, kind: str) -> None:
    """The process is suspended only so that the audit knows exactly what was on its disk."""
    store, process = job.wait_for_message(HopKind.TILES)
    with suspend_processes([process]):
        old_files = {path: path.read_bytes() for path in store.iterdir()}
    if kind in ("replace", "overwrite"):
        job.wait_for_commits(2)
        job.wait_for_message(HopKind.TILES)
    with suspend_processes([process]):
        job.record_destruction(store)
        for path in list(store.iterdir()):
            if kind in ("empty", "replace", "delete"):
                path.unlink()
            elif path.stat().st_nlink > 1:  # writing to it would damage the tile cache
                old_files.pop(path)
            elif kind == "truncate":
                os.truncate(path, path.stat().st_size // 2)
        if kind == "delete":
            store.rmdir()
        for path, data in old_files.items() if kind in ("replace", "overwrite") else ():
            path.write_bytes(data)


def get_leader_host(job: Job) -> int:
    return int(job.log.get_leadership().leader_id.partition("-")[0])


def restart_host(job: Job, offset: int = 0, lost_name: str = "") -> None:
    """Kill the host that is offset after the leader's, and delete its directory lost_name."""
    index = (get_leader_host(job) + offset) % len(job.directories)
    job.wait_for_message()
    job.kill_hosts(index)
    for store in job.directories[index].glob("satellites/*") if lost_name == "satellites" else ():
        job.record_destruction(store)
    if lost_name:
        shutil.rmtree(job.directories[index] / lost_name)
    job.wait_for_commits(2)
    job.start_host(index)
    stores = job.directories[index] / "satellites"
    job.wait_until(lambda: any(path.parent == stores for path in job.map_open_paths()))
    job.wait_for_commits(2)


def freeze_leader_host(job: Job) -> None:
    """The deposed leader continues in mid-epoch."""
    processes = job.list_processes(get_leader_host(job))
    job.wait_for_message()
    with suspend_processes(processes):
        commit_count, deadline_s = len(job.audit.commits), time.monotonic() + 30
        job.wait_until(
            lambda: len(job.audit.commits) > commit_count + 1 or time.monotonic() > deadline_s
        )
    job.wait_for_commits(2)


DISK_FAULTS = [
    partial(damage_store, kind=kind)
    for kind in ("empty", "replace", "delete", "overwrite", "truncate")
]
CASES: dict[str, list[Callable[[Job], None]]] = {
    "none": [],
    "signals": 4 * [kill_satellite, kill_satellite, signal_leader],
    "resume": 3 * [partial(restart_job, number=number) for number in (None, *LAUNCHER_SIGNALS)],
    "disks": 2 * DISK_FAULTS,
    "hangs": 4 * [hang_satellite, partial(signal_leader, numbers=[signal.SIGSTOP])],
    "freezes": 4 * [freeze_job, partial(freeze_job, first_index=1)],
    "overload": 2 * [overload_job],
    "mixed": 2 * [*DISK_FAULTS[:2], signal_leader, restart_job, kill_satellite],
    "hosts": 2 * [partial(restart_host, lost_name="tensors"), freeze_leader_host, restart_job],
    "hosts_erased": [partial(restart_host, offset=1, lost_name="satellites"), restart_host],
}
UNCHANGED_CASES = ("none", "resume", "freezes", "overload")


def run_case(directory: Path, case: str, options: list[str], outcomes: list[Any]) -> bool:
    """Print the result of case, and return whether it has no violation."""
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        endpoints = []
        if case.startswith("hosts"):
            endpoints = list(stack.enter_context(run_local_etcd(directory / "etcd")).endpoints)
        job, fault_count = Job(directory, options, endpoints), 0
        stack.callback(job.kill_hosts)
        for index in range(len(job.directories)):
            job.start_host(index)
        with suppress(JobEndedError):
            for apply_fault in CASES[case]:
                job.wait_for_commits(random.randint(1, 2))
                apply_fault(job)
                fault_count += 1
            job.wait_until(lambda: time.sleep(0.02))
    audit, run = job.audit, job.directories[0]
    for index, launcher in job.launchers.items():
        detail = launcher.returncode, read_last_message(job.directories[index])
        audit.require_valid(launcher.returncode in (0, 4, -signal.SIGKILL), "exit status", detail)
    check = json.loads(
        subprocess.run([*COMMAND, "check", run, "--json"], capture_output=True).stdout
    )
    if "error" in check or not (run / "summary.json").exists():
        print(json.dumps({"case": case, "violations": [*audit.violations, "no result"]}))
        return False
    audit.require_valid(not check["violations"], "check", check["violations"][:3])
    summary = json.loads((run / "summary.json").read_text()) | check
    audit.audit_finished_job(job.read_payloads(0), summary)
    outcomes += [(summary["model_sha256"], summary["mission_time_s"], summary["energy_wh"])]
    if case in UNCHANGED_CASES:
        audit.require_valid(outcomes[-1] == outcomes[0], "same result", outcomes[-1])
    result = {"case": case, "fault_count": fault_count} | {
        key: summary[key] for key in SUMMARY_KEYS
    }
    result |= {
        "unverified": check["unverified"],
        "max_commit_gap_s": round(job.max_commit_gap_s, 1),
    }
    result |= {"violations": audit.violations[:5], "comparisons": audit.counts}
    print(json.dumps(result), flush=True)
    if not audit.violations:
        shutil.rmtree(directory)
    return not audit.violations


def main() -> None:
    arguments = parse_case_arguments(__doc__, CASES, "run")
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job inherits SIG_IGN
    output_directory, outcomes = arguments.output.resolve(), []
    results = [
        run_case(output_directory / case, case, arguments.options, outcomes)
        for case in arguments.cases
    ]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
