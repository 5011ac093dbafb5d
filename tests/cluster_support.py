"""Runs tests/cluster/scenario.toml on real processes."""

import contextlib
import json
import os
import random
import socket
import subprocess
from pathlib import Path

import psutil
from cli_runner import COMMAND, TIMEOUT_S, is_alive, wait_until

SCENARIO = Path(__file__).parent / "cluster" / "scenario.toml"
SATELLITE_COUNT = 9
MIDDLE_EPOCH = 3
"""An epoch that is committed before the gate of gated_policy.py."""


class Launcher:
    """One `run`, `resume` or `launch` process. If is_gated, it cannot finish before release()."""

    def __init__(self, directory, *arguments, is_gated=False, environment=None, prefix=()):
        self.directory = directory
        self._gate_path = directory.with_suffix(".gate")
        self._stderr_path = directory.with_suffix(".stderr")
        self._gate_path.touch() if is_gated else self.release()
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
        return psutil.Process(self.process.pid).children(recursive=True)

    def wait_for_middle_epoch(self):
        def has_reached_epoch():
            assert self.process.poll() is None, self.read_stderr()
            path = self.directory / "progress.json"
            return path.exists() and json.loads(path.read_text())["epoch"] >= MIDDLE_EPOCH

        wait_until(has_reached_epoch)

    def stop(self, signal_number):
        """Signal the launcher alone, and wait until all its processes have ended."""
        children = self.list_children()
        assert len(children) > 1
        self.process.send_signal(signal_number)
        self.process.communicate(timeout=TIMEOUT_S)
        wait_until(lambda: not any(map(is_alive, children)))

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


def build_options(settings):
    return [part for key, value in settings.items() for part in ("--set", f"{key}={value}")]


def write_faults(path, rows):
    path.write_text("\n".join(["time_s,kind,target,duration_s", *rows, ""]))
    return {"faults.schedule": path}


def get_outcome(summary):
    return summary["model_sha256"], summary["mission_time_s"], summary["moved_tile_count"]


def find_free_hosts(host_count):
    """Return loopback addresses that are each followed by enough free ports for a host."""
    step = SATELLITE_COUNT + 3
    for first_port in random.SystemRandom().sample(range(14000, 19900), 100):
        ports = range(first_port, first_port + host_count * step)
        with contextlib.suppress(OSError):
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return ",".join(f"127.0.0.1:{port}" for port in ports[::step])
    raise AssertionError(f"found no {host_count * step} consecutive free ports")
