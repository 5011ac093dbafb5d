"""Signal the processes of three launchers on loopback, with TLS and etcd. One JSON line a case.

    python benchmarks/fault_hosts.py OUTPUT all|CASE,CASE -- [SCENARIO] [OPTIONS OF launch]

Exit status 1 means that a case failed.
"""

import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from fault_external import TIMEOUT_S, Result, signal_processes
from fault_runs import is_success, parse_case_arguments, start_command, summarize_run

from orbital_rebalancer.transport.credentials import SECRET_VARIABLE

HOSTS = ("127.0.0.1:14000", "127.0.0.1:14700", "127.0.0.1:15400")
ETCD_MEMBERS = ("127.0.0.1:13900", "127.0.0.1:13903", "127.0.0.1:13906")
ETCD_ENDPOINTS = [f"https://{member}" for member in ETCD_MEMBERS]
FAILOVER_LIMIT_S = 3
SCRIPT_DIRECTORY = Path(__file__).parent


class Trial:
    """One job: a launcher and a coordinator per host, and fault_observer.py."""

    def __init__(self, directory: Path, options: list[str]) -> None:
        directory.mkdir()
        self.rng = random.Random(0)
        self.runs = [directory / f"host{index}" for index in range(len(HOSTS))]
        self.failovers_s: list[float] = []
        self._observed = directory / "observed.jsonl"
        self._options = [
            *options, "--hosts", ",".join(HOSTS), "--run-name", directory.name,
            "--set", f"cluster.etcd_endpoints={json.dumps(ETCD_ENDPOINTS)}",
            "--set", f"cluster.standby_count={len(HOSTS) - 1}",
        ]  # fmt: skip
        script = SCRIPT_DIRECTORY / "fault_observer.py"
        with self._observed.open("wb") as file:
            command = [sys.executable, str(script), directory.name, *ETCD_ENDPOINTS]
            self.observer = subprocess.Popen(command, stdout=file)
        self.launchers = [self.start_launcher(index) for index in range(len(HOSTS))]

    def start_launcher(self, index: int) -> subprocess.Popen[bytes]:
        run = self.runs[index]
        return start_command(run, "launch", *self._options, "--index", index, "--output", run)

    def read_observed(self, key: str) -> list[dict[str, Any]]:
        """Return the observer's complete rows that have key."""
        rows = map(json.loads, self._observed.read_text().split("\n")[:-1])
        return [row for row in rows if key in row]

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline_s = time.monotonic() + TIMEOUT_S
        while not condition():
            if self.observer.poll() is not None or time.monotonic() > deadline_s:
                raise TimeoutError(f"the job ended, or made no progress for {TIMEOUT_S} s")
            time.sleep(0.02)

    def wait_for_commits(self, count: int) -> None:
        """Return within a second after count further commits."""
        expected_count = len(self.read_observed("silent_count")) + count
        self.wait_until(lambda: len(self.read_observed("silent_count")) >= expected_count)
        time.sleep(self.rng.random())

    def list_processes(self, index: int) -> list[psutil.Process]:
        launcher = psutil.Process(self.launchers[index].pid)
        return [launcher, *launcher.children()]

    def list_satellites(self, index: int) -> list[psutil.Process]:
        """Satellites run at a lower priority than the launcher."""
        satellites = []
        for process in self.list_processes(index):
            with suppress(psutil.NoSuchProcess):
                satellites += [process] if process.nice() > psutil.Process().nice() else []
        return satellites

    def find_leader_host(self) -> int:
        return int(self.read_observed("leader_id")[-1]["leader_id"].split("-")[0])

    def find_coordinator(self, index: int) -> psutil.Process:
        """Of a launcher's children, only the coordinator has threads."""
        return max(self.list_processes(index)[1:], key=psutil.Process.num_threads)

    def measure_failover(self, processes: list[psutil.Process], number: int) -> None:
        """Signal processes, and record the time until the observer sees the next term."""
        term_count, started_s = len(self.read_observed("leader_id")), time.time()
        signal_processes(processes, number)
        self.wait_until(lambda: len(self.read_observed("leader_id")) > term_count)
        ended_s = self.read_observed("leader_id")[term_count]["wall_s"]
        self.failovers_s.append(round(ended_s - started_s, 2))

    def finish(self) -> Result:
        """The case passes if all satellites rejoin and the target is reached without violation."""
        statuses = [launcher.wait(TIMEOUT_S) for launcher in self.launchers]
        if any(statuses):
            return {"is_passed": False, "exit_statuses": statuses}
        store_paths = tuple(run / "stores.json" for run in self.runs[1:])
        command = [sys.executable, str(SCRIPT_DIRECTORY / "fault_audit.py")]
        for path in store_paths:
            options = [str(path.parent), "--list-stores", str(self.runs[0] / "commit-log.sqlite")]
            path.write_bytes(subprocess.check_output([*command, *options]))
        result = summarize_run(self.runs[0], self._observed, store_paths)
        is_passed = is_success(result) and not result["silent_count"]
        is_passed &= max(self.failovers_s, default=0) < FAILOVER_LIMIT_S
        return {"is_passed": is_passed, "failovers_s": self.failovers_s, **result}


def try_baseline(trial: Trial) -> None:
    """No fault."""


def try_signals(trial: Trial) -> None:
    """Ten times, kill 2% of each host's satellites and pause 2% for two epochs."""
    paused: list[list[psutil.Process]] = [[], []]
    for _ in range(10):
        trial.wait_for_commits(1)
        targets = []
        for satellites in map(trial.list_satellites, range(len(HOSTS))):
            targets += trial.rng.sample(satellites, 2 * max(len(satellites) // 50, 1))
        signal_processes(targets[::2], signal.SIGKILL)
        signal_processes(paused.pop(0), signal.SIGCONT)
        signal_processes(targets[1::2], signal.SIGSTOP)
        paused.append(targets[1::2])
    signal_processes(paused[0] + paused[1], signal.SIGCONT)


def try_leader(trial: Trial) -> None:
    """Kill and pause the leader in turn. A paused one continues after its successor's commit."""
    trial.wait_for_commits(1)
    for number in (signal.SIGKILL, signal.SIGSTOP) * 3:
        leader = trial.find_coordinator(trial.find_leader_host())
        trial.measure_failover([leader], number)
        trial.wait_for_commits(1)
        signal_processes([leader], signal.SIGCONT)
        trial.wait_for_commits(1)


def try_hosts(trial: Trial) -> None:
    """Pause all processes of the leader's host, or kill its launcher, for two epochs."""
    trial.wait_for_commits(1)
    for number in (signal.SIGSTOP, signal.SIGKILL) * 2:
        index = trial.find_leader_host()
        processes = trial.list_processes(index)
        trial.measure_failover(processes if number == signal.SIGSTOP else processes[:1], number)
        trial.wait_for_commits(2)
        if number == signal.SIGSTOP:
            signal_processes(processes, signal.SIGCONT)
        else:
            trial.launchers[index].wait()
            trial.launchers[index] = trial.start_launcher(index)
        trial.wait_for_commits(1)
        trial.wait_until(lambda: trial.read_observed("silent_count")[-1]["silent_count"] == 0)


CASES = {name[4:]: value for name, value in globals().items() if name.startswith("try_")}


def run_case(directory: Path, options: list[str]) -> bool:
    """Print the result of the case that directory is named after, and return whether it passed."""
    trial = Trial(directory, options)
    try:
        CASES[directory.name](trial)
        result = trial.finish()
    except (OSError, psutil.Error, subprocess.SubprocessError) as error:
        result = {"is_passed": False, "error": repr(error), "failovers_s": trial.failovers_s}
    finally:
        for process in (trial.observer, *trial.launchers):
            process.kill()
            process.wait()
    print(json.dumps({"case": directory.name, **result}), flush=True)
    for run in trial.runs if result["is_passed"] else ():
        shutil.rmtree(run / "satellites")
    return bool(result["is_passed"])


def main() -> None:
    arguments = parse_case_arguments(__doc__, CASES, "launch")
    arguments.output.mkdir(parents=True)
    os.environ[SECRET_VARIABLE] = secrets.token_hex(32)
    directory = arguments.output / "etcd"
    etcd = start_command(directory, "etcd", directory, "--members", ",".join(ETCD_MEMBERS))
    try:
        outcomes = [
            run_case(arguments.output / case, arguments.options) for case in arguments.cases
        ]
    finally:
        etcd.terminate()
        etcd.wait()
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
