"""Disturb runs from outside, with real signals, files and connections. One JSON line a case.

    python benchmarks/fault_external.py OUTPUT all|CASE,CASE -- [SCENARIO] [OPTIONS OF run]

The product does not know about these faults. Exit status 1 means that a case failed.
"""

import json
import random
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import psutil
from fault_runs import (
    is_success,
    parse_case_arguments,
    read_last_message,
    read_rows,
    start_command,
    summarize_run,
)

Result = dict[str, Any]
TIMEOUT_S = 900
ORPHAN_TIMEOUT_S = 5


class Trial:
    """One run directory and its launcher."""

    def __init__(self, run: Path, options: list[str], baseline: Result) -> None:
        self.run, self.baseline = run, baseline
        self.rng = random.Random(0)
        self._options = options

    def start(self, *options: str) -> None:
        self.launcher = start_command(
            self.run, "run", *self._options, *options, "--output", self.run
        )

    def resume(self) -> None:
        self.launcher = start_command(self.run, "resume", self.run)

    def read_epoch(self) -> int:
        """Return the newest committed epoch, or -1 before the first plan."""
        path = self.run / "progress.json"
        return json.loads(path.read_text())["epoch"] if path.exists() else -1

    def wait_until(self, condition: Callable[[], bool]) -> bool:
        """Return whether condition held before the launcher exited."""
        deadline_s = time.monotonic() + TIMEOUT_S
        while self.launcher.poll() is None and not condition():
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no progress for {TIMEOUT_S} s in epoch {self.read_epoch()}")
            time.sleep(0.002)
        return self.launcher.poll() is None

    def wait_for_epoch(self, epoch: int) -> bool:
        """Return at a random point of the epoch after this one."""
        if self.wait_until(lambda: self.read_epoch() >= epoch):
            time.sleep(self.rng.uniform(0, self.baseline["median_round_wall_s"]))
        return self.launcher.poll() is None

    def list_children(self) -> list[psutil.Process]:
        return psutil.Process(self.launcher.pid).children(recursive=True)

    def list_satellites(self) -> list[psutil.Process]:
        """Satellites run at a lower priority than the launcher."""
        satellites = []
        for child in self.list_children():
            with suppress(psutil.NoSuchProcess):
                satellites += [child] if child.nice() > psutil.Process().nice() else []
        return satellites

    def find_leader(self) -> psutil.Process:
        """Return slot 0's first process, which leads term 1."""
        satellites = set(self.list_satellites())
        others = [child for child in self.list_children() if child not in satellites]
        return min(
            (child for child in others if child.net_connections()), key=lambda item: item.pid
        )

    def stop(self, number: int = signal.SIGKILL) -> int:
        """Signal only the launcher, and return how many of its processes outlive it."""
        children = self.list_children()
        self.launcher.send_signal(number)
        self.launcher.wait(TIMEOUT_S)
        deadline_s = time.monotonic() + ORPHAN_TIMEOUT_S
        while (children := [*filter(is_alive, children)]) and time.monotonic() < deadline_s:
            time.sleep(0.05)
        return len(children)

    def finish(self, expects_same_model: bool = False) -> Result:
        """Wait for the end. The case passes if the target is reached without a violation."""
        exit_status, result = self.launcher.wait(TIMEOUT_S), summarize_run(self.run)
        result["is_same_model"] = all(
            result.get(key) == self.baseline.get(key) for key in ("model_sha256", "mission_time_s")
        )
        is_passed = is_success(result) and result["is_same_model"] >= expects_same_model
        return {"is_passed": is_passed and not exit_status, "exit_status": exit_status, **result}

    def expect_exit(self, expected_status: int) -> Result:
        status = self.launcher.wait(TIMEOUT_S)
        message = read_last_message(self.run)
        return {"is_passed": status == expected_status, "exit_status": status, "message": message}

    def truncate_log(self, kept_count: int) -> None:
        """Make the log what it was at kept_count entries."""
        with closing(sqlite3.connect(self.run / "commit-log.sqlite", timeout=30)) as log, log:
            log.execute("DELETE FROM entries WHERE entry_index >= ?", (kept_count,))


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def signal_processes(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def try_resume(trial: Trial) -> Result:
    """SIGKILL, Ctrl-C and SIGTERM leave no process, and `resume` gives the same model."""
    trial.start()
    orphan_count = 0
    signals = (signal.SIGKILL, signal.SIGKILL, signal.SIGINT, signal.SIGTERM, signal.SIGKILL)
    for index, number in enumerate(signals):
        trial.wait_for_epoch(2 * index)
        orphan_count += trial.stop(number)
        trial.resume()
    result = trial.finish(expects_same_model=True)
    return result | {"is_passed": result["is_passed"] and not orphan_count, "orphans": orphan_count}


def try_signals(trial: Trial) -> Result:
    """In ten epochs, kill 2% of the satellites and pause 2% for two epochs. All must rejoin."""
    trial.start()
    paused: list[list[psutil.Process]] = [[], []]
    for epoch in range(10):
        trial.wait_for_epoch(epoch)
        satellites = trial.list_satellites()
        targets = trial.rng.sample(satellites, 2 * max(len(satellites) // 50, 1))
        signal_processes(targets[::2], signal.SIGKILL)
        signal_processes(paused.pop(0), signal.SIGCONT)
        signal_processes(targets[1::2], signal.SIGSTOP)
        paused.append(targets[1::2])
    signal_processes(paused[0] + paused[1], signal.SIGCONT)
    result = trial.finish()
    return result | {"is_passed": result["is_passed"] and not result["silent_count"]}


def try_kill_one(trial: Trial) -> Result:
    """Kill one satellite in each of the first rounds, which carry the most tiles."""
    trial.start()
    for epoch in range(1, 5):
        trial.wait_for_epoch(epoch)
        signal_processes([trial.rng.choice(trial.list_satellites())], signal.SIGKILL)
    result = trial.finish()
    for name, run in (("wall_s", trial.run), ("baseline_wall_s", trial.run.parent / "baseline")):
        rows = read_rows(run / "rounds.csv")[1:7]
        result[name] = [round(float(row["epoch_wall_s"]), 2) for row in rows]
    return result


def _disturb_leader(trial: Trial, number: int, standby_count: int) -> Result:
    trial.start("--set", f"cluster.standby_count={standby_count}")
    trial.wait_for_epoch(3)
    leader = trial.find_leader()
    with closing(sqlite3.connect(trial.run / "commit-log.sqlite")) as log:
        started_s = time.monotonic()
        leader.send_signal(number)
        trial.wait_until(lambda: log.execute("SELECT max(term) FROM terms").fetchone()[0] > 1)
        election_s = time.monotonic() - started_s
        trial.wait_until(lambda: log.execute("SELECT max(term) FROM entries").fetchone()[0] > 1)
        commit_s = time.monotonic() - started_s
    signal_processes([leader], signal.SIGCONT)
    times = {"election_s": round(election_s, 2), "next_commit_s": round(commit_s, 2)}
    return trial.finish(expects_same_model=True) | times


def try_leader_kill(trial: Trial) -> Result:
    """The launcher restarts the only coordinator."""
    return _disturb_leader(trial, signal.SIGKILL, 0)


def try_leader_pause(trial: Trial) -> Result:
    """A standby takes over, and the old leader continues after its successor has committed."""
    return _disturb_leader(trial, signal.SIGSTOP, 1)


def try_stall(trial: Trial) -> Result:
    """The only coordinator stops for good: the run says why and exits 3."""
    trial.start("--set", "cluster.stall_timeout_s=10")
    trial.wait_for_epoch(2)
    trial.find_leader().send_signal(signal.SIGSTOP)
    return trial.expect_exit(3)


def try_overload(trial: Trial) -> Result:
    """Four busy processes per core, for eight epochs, cause no false failure."""
    trial.start()
    trial.wait_for_epoch(0)
    command = [sys.executable, "-c", "while True: pass"]
    loads = [subprocess.Popen(command) for _ in range(4 * len(psutil.Process().cpu_affinity()))]
    try:
        trial.wait_for_epoch(8)
    finally:
        for load in loads:
            load.kill()
            load.wait()
    return trial.finish(expects_same_model=True)


def try_stray(trial: Trial) -> Result:
    """Idle, cut-off, HTTP, oversized and random input on this run's own ports changes nothing."""
    trial.start()
    trial.wait_for_epoch(0)
    listeners = psutil.Process(trial.launcher.pid).net_connections()
    addresses = sorted(item.laddr for item in listeners if item.status == psutil.CONN_LISTEN)
    payloads = (b"", b"\x01", b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n" * 2, b"\xff" * 4096)
    connections: list[socket.socket] = []
    connection_count = 0
    while trial.read_epoch() < 10 and trial.launcher.poll() is None:
        with suppress(OSError):
            connections.append(socket.create_connection(trial.rng.choice(addresses), timeout=1))
            connection_count += 1
            connections[-1].sendall(trial.rng.choice((*payloads, trial.rng.randbytes(70000))))
        if len(connections) > 500:
            connections.pop(0).close()
        time.sleep(0.001)
    result = trial.finish(expects_same_model=True)
    for connection in connections:
        connection.close()
    return result | {"connection_count": connection_count}


def try_removed_directory(trial: Trial) -> Result:
    """One satellite's directory is deleted and its process killed. The job carries on."""
    trial.start()
    trial.wait_for_epoch(3)
    satellite = trial.list_satellites()[0]
    journal = next(item.path for item in satellite.open_files() if "journal" in item.path)
    satellite.suspend()
    shutil.rmtree(Path(journal).parent)
    satellite.kill()
    return trial.finish()


def _roll_back_stopped_run(trial: Trial, damage_log: Callable[[], None]) -> Result:
    trial.start()
    trial.wait_for_epoch(6)
    trial.stop()
    damage_log()
    trial.resume()
    return trial.expect_exit(1)


def try_old_log(trial: Trial) -> Result:
    """`resume` on a log that lost its last epochs exits 1."""
    return _roll_back_stopped_run(trial, lambda: trial.truncate_log(7))


def try_deleted_log(trial: Trial) -> Result:
    """`resume` without the log exits 1, and does not start the job again."""

    def delete_log() -> None:
        for path in trial.run.glob("commit-log.sqlite*"):
            path.unlink()

    return _roll_back_stopped_run(trial, delete_log)


def try_live_rollback(trial: Trial) -> Result:
    """A log that loses its last epochs under running satellites stops the run with status 1."""
    trial.start()
    trial.wait_for_epoch(6)
    trial.truncate_log(7)
    return trial.expect_exit(1)


CASES = {name[4:]: value for name, value in globals().items() if name.startswith("try_")}


def main() -> None:
    arguments = parse_case_arguments(__doc__, CASES, "run")
    arguments.output.mkdir(parents=True)
    run = arguments.output / "baseline"
    start_command(run, "run", *arguments.options, "--output", run).wait()
    baseline, failure_count = summarize_run(run), 0
    print(
        json.dumps({"case": "baseline", "is_passed": is_success(baseline), **baseline}), flush=True
    )
    for case in arguments.cases:
        trial = Trial(arguments.output / case, arguments.options, baseline)
        try:
            result = CASES[case](trial)
        except (OSError, psutil.Error, subprocess.TimeoutExpired) as error:
            result = {"is_passed": False, "error": repr(error)}
        finally:
            trial.launcher.kill()
        print(json.dumps({"case": case, **result}), flush=True)
        failure_count += not result["is_passed"]
        if result["is_passed"]:
            shutil.rmtree(trial.run / "satellites")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
