"""Runs project/scenario.toml on real processes."""

import atexit
import contextlib
import json
import os
import random
import socket
import sqlite3
import subprocess
from pathlib import Path

import msgspec
import psutil
import pytest
from support.commands import COMMAND, TIMEOUT_S, wait_until
from support.processes import list_descendants, list_open_paths, wait_for_process_exits

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import read_events
from orbital_rebalancer.records.log import Commit, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log
from orbital_rebalancer.results.log_reader import LogReader

SCENARIO = Path(__file__).parent / "project" / "scenario.toml"
SATELLITE_COUNT = 9
HOST_COUNT = 3
PORTS_PER_HOST = SATELLITE_COUNT + 3
MAX_PORT_LOCK_COUNT = 5
"""Per process. 32 workers then hold at most 160 of the 198 blocks of ports."""
_port_locks = []
GATE_EPOCH = 6
MIDDLE_EPOCH = 3
"""An epoch that is committed before the gate of gated_policy.py."""
ORBIT_SETTINGS = {
    "constellation.planes": 4,
    "constellation.satellites_per_plane": 6,
    "ground.archive": "false",
    "data.tiles_per_satellite": 200,
    "training.aggregator": "orbit",
    "training.target_accuracy": 0.5,
}
"""A fleet that is large enough for standbys."""


class Launcher:
    """One `run`, `resume` or `launch` process. If is_gated, it cannot finish before release()."""

    def __init__(self, directory, *arguments, is_gated=False, environment=None, prefix=()):
        self.directory = directory
        self._gate_path = directory.with_suffix(".gate")
        self._stderr_path = directory.with_suffix(".stderr")
        self._gate_path.write_text(str(GATE_EPOCH)) if is_gated else self.release()
        with self._stderr_path.open("w") as stderr:
            self.process = subprocess.Popen(
                [*prefix, *COMMAND, *map(str, arguments), "--check", "--json"],
                stdout=subprocess.PIPE,
                stderr=stderr,
                env=os.environ | {"GATE_FILE": str(self._gate_path)} | (environment or {}),
            )

    def release(self):
        self._gate_path.unlink(missing_ok=True)

    def read_stderr(self):
        return self._stderr_path.read_text()

    def list_children(self):
        return list_descendants(self.process.pid)

    def list_processes(self):
        return [psutil.Process(self.process.pid), *self.list_children()]

    def find_children(self, relative_paths):
        """For each path, return the child that has it or a file under it open, or else None."""
        open_paths = {child: list_open_paths(child) for child in self.list_children()}

        def find_holder(path):
            for child, paths in open_paths.items():
                if any(Path(open_path).is_relative_to(path) for open_path in paths):
                    return child
            return None

        return [find_holder(self.directory / path) for path in relative_paths]

    def find_child(self, relative_path):
        return self.find_children([relative_path])[0]

    def find_satellites(self, satellites):
        return self.find_children(f"satellites/{satellite}" for satellite in satellites)

    def find_satellite(self, satellite):
        return self.find_child(f"satellites/{satellite}")

    def find_coordinator(self):
        return self.find_child("commit-log.sqlite")

    def count_log_entries(self):
        with contextlib.closing(sqlite3.connect(self.directory / "commit-log.sqlite")) as log:
            return log.execute("SELECT count(*) FROM entries").fetchone()[0]

    def read_progress(self):
        assert self.process.poll() is None, self.read_stderr()
        path = self.directory / "progress.json"
        return json.loads(path.read_text()) if path.exists() else {"epoch": -1}

    def wait_for_middle_epoch(self):
        wait_until(lambda: self.read_progress()["epoch"] >= MIDDLE_EPOCH)

    def move_gate(self, epoch):
        """Let this host's leader commit epoch and begin the next one."""
        self._gate_path.write_text(str(epoch + 2))

    def advance_to_epoch(self, epoch):
        """Move the gate, and wait until epoch is committed and the next one has begun."""
        self.move_gate(epoch)

        def is_committed():
            # The gate also holds the forecast, so the launcher of a finished job does not exit.
            stderr = self.read_stderr()
            assert "Waiting for the forecast" not in stderr, stderr
            return self.read_progress()["epoch"] >= epoch

        wait_until(is_committed)

    def stop(self, signal_number):
        """Signal the launcher alone, and wait until all its processes have ended."""
        stop_launchers([self], signal_number)

    def wait(self, exit_status=0):
        """Return the summary. Status 0 means that the target is reached and `check` passed."""
        self.release()
        output, _ = self.process.communicate(timeout=TIMEOUT_S)
        assert self.process.returncode == exit_status, self.read_stderr() + output.decode()
        return json.loads(output) if exit_status in (0, 4) else None

    def close(self):
        if not self.process.stdout.closed:
            self.process.kill()
            self.process.communicate()


def stop_launchers(launchers, signal_number):
    """Signal all launchers before a standby can take over, and wait for all their processes."""

    def have_children():  # A launcher creates its history file before it forks them.
        assert all(launcher.process.poll() is None for launcher in launchers)
        return all(len(launcher.list_children()) > 1 for launcher in launchers)

    wait_until(have_children)
    children = [launcher.list_children() for launcher in launchers]
    for launcher in launchers:
        launcher.process.send_signal(signal_number)
    for launcher in launchers:
        launcher.process.communicate(timeout=TIMEOUT_S)
    wait_for_process_exits([child for group in children for child in group])


def build_hook_environment(directory):
    """Return the variables that install the gates of gated_policy.py under a built-in policy."""
    (directory / "sitecustomize.py").write_text("import gated_policy\n")
    return {"PYTHONPATH": os.pathsep.join(map(str, (directory, SCENARIO.parent)))}


def build_options(settings):
    return [part for key, value in settings.items() for part in ("--set", f"{key}={value}")]


def write_faults(path, rows):
    has_factors = any(row.count(",") > 3 for row in rows)
    path.write_text(
        "\n".join(["time_s,kind,target,duration_s" + ",factor" * has_factors, *rows, ""])
    )
    return {"faults.schedule": path}


def get_outcome(summary):
    return summary["model_sha256"], summary["mission_time_s"], summary["moved_tile_count"]


def list_commits(summary):
    """Return the encoded commits, without what depends on the wall clock."""
    with open_log(RunDirectory(Path(summary["directory"]))) as (entries, _):
        records = [decode_log_record(payload) for _, _, payload in entries]
    return [
        encode(msgspec.structs.replace(record, previous_hash=b"", wall_s=0.0))
        for record in records
        if isinstance(record, Commit)
    ]


def list_events(summary, type_name):
    paths = sorted(Path(summary["directory"]).glob("history/*.jsonl"))
    events = (event for path in paths for event in read_events(path))
    return [event for event in events if type(event).__name__ == type_name]


def read_records(directory, record_type):
    """Return the entries of every fork that have record_type. The job may be running."""
    uri = f"{(directory / 'commit-log.sqlite').as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as log:
        rows = log.execute("SELECT payload FROM entries ORDER BY entry_index").fetchall()
    records = (decode_log_record(payload) for (payload,) in rows)
    return [record for record in records if isinstance(record, record_type)]


def read_epochs(directory):
    return list(LogReader(RunDirectory(Path(directory))).read_epochs())


def assert_only_amendments_differ(summary, reference, amendment_count):
    """Nothing is trained or moved again, and the job is longer by its amendments alone."""
    for key in ("model_sha256", "moved_tile_count", "round_count", "epoch_count"):
        assert summary[key] == reference[key]
    assert len(list_events(summary, "Trained")) == len(list_events(reference, "Trained"))
    plans = [plan for epoch in read_epochs(summary["directory"]) for plan in epoch.plans[1:]]
    assert summary["amendment_count"] == len(plans) == amendment_count
    duration_s = sum(plan.schedule.deadline_s - plan.schedule.start_s for plan in plans)
    delay_s = summary["mission_time_s"] - reference["mission_time_s"]
    assert delay_s == pytest.approx(duration_s, rel=0.05), (delay_s, duration_s)


def find_free_hosts(host_count):
    """Return loopback addresses that are each followed by enough free ports for a host."""
    step = PORTS_PER_HOST
    for lock_port in random.SystemRandom().sample(range(10000, 19900, 50), 100):
        ports = range(lock_port + 1, lock_port + 1 + host_count * step)
        with contextlib.suppress(OSError):
            # Holding lock_port keeps concurrent tests out of the block.
            _port_locks.append(socket.create_server(("127.0.0.1", lock_port)))
            atexit.register(_port_locks[-1].close)
            if len(_port_locks) > MAX_PORT_LOCK_COUNT:
                _port_locks.pop(0).close()
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return ",".join(f"127.0.0.1:{port}" for port in ports[::step])
    raise AssertionError(f"found no {host_count * step} consecutive free ports")
