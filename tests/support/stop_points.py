"""Copies a run directory as a kill would leave it, after each write outside the training loop."""

import os
import subprocess
import sys
import time
from pathlib import Path

from support.commands import COMMAND, MAIN_SOURCE, TIMEOUT_S
from support.paths import TESTS_DIRECTORY

from orbital_rebalancer.records.log import Continuation, Finish, Genesis, decode_log_record
from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
from orbital_rebalancer.storage.sqlite_log import SqliteLog

CONCURRENT_NAMES = ("progress.json", "forecast.json")
"""Written while the job trains, when a copy would not be atomic."""


def install_hooks(directory, copies):
    """Copy before each rename or deletion, and after each entry that starts or ends the job."""
    append = SqliteLog.append

    def copy_run(label):
        # Closing the log's file in this process would release SQLite's locks.
        subprocess.run(["cp", "-a", directory, f"{copies}/{time.time_ns()}-{label}"], check=False)

    def handle_event(event, arguments):
        if event in ("os.rename", "os.remove"):
            path = Path(os.fsdecode(arguments[event == "os.rename"]))
            is_result = path.parent in (Path(directory), Path(directory, "history"))
            is_result |= path.name == "version-00002.safetensors"
            is_result |= path.name.startswith("volatile-")
            is_change = event == "os.rename" or path.exists()
            if is_result and is_change and path.name not in CONCURRENT_NAMES:
                copy_run(f"before-{event[3:]}-{path.name}")

    def append_and_copy(log, term, index, payload):
        append(log, term, index, payload)
        if isinstance(record := decode_log_record(payload), Genesis | Finish | Continuation):
            copy_run(f"after-{type(record).__name__}")

    sys.addaudithook(handle_event)
    SqliteLog.append = append_and_copy


def record_stop_points(directory, copies, *arguments):
    """Run the command, which writes to directory. Return the copies by label, in their order."""
    copies.mkdir()
    prelude = f"install_hooks({str(directory)!r}, {str(copies)!r})"
    prelude = f"from support.stop_points import install_hooks; {prelude}"
    prelude = f"import sys; sys.path.append({str(TESTS_DIRECTORY)!r}); {prelude}"
    command = [*COMMAND[:-1], prelude + MAIN_SOURCE, *map(str, arguments)]
    environment = os.environ | SINGLE_THREAD_ENVIRONMENT
    process = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, env=environment)
    assert process.returncode in (0, 3), process.stderr.decode()
    return {path.name.partition("-")[2]: path for path in sorted(copies.iterdir())}
