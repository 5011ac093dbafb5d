"""Runs the real command in a subprocess."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

TEST_SCENARIO_PATH = Path(__file__).with_name("connected.toml")
MAIN_SOURCE = f"""
import pathlib, runpy
from orbital_rebalancer.scenario import loader
loader.BUILTIN_SCENARIO_PATH = pathlib.Path({str(TEST_SCENARIO_PATH)!r})
runpy.run_module("orbital_rebalancer", run_name="__main__")
"""
COMMAND = [sys.executable, "-c", MAIN_SOURCE]
"""The command, with the tests' own scenario in place of the built-in one."""
QUICK_OPTIONS = ["--set", "training.target_accuracy=0.3", "--set", "data.tiles_per_satellite=500"]
QUICK_OPTIONS += ["--set", "data.tile_bytes=1e4"]
TIMEOUT_S = 600


def run_command(*arguments, exit_status=0, cwd=None):
    process = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=TIMEOUT_S, cwd=cwd
    )
    assert process.returncode == exit_status, process.stderr
    return process


def run_json_command(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


def start_command(*arguments, environment=None):
    return subprocess.Popen(
        [*COMMAND, *map(str, arguments)],
        stderr=subprocess.DEVNULL,
        env=os.environ | (environment or {}),
    )


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.01)
