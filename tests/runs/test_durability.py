"""Files are synced before the writes that depend on them. A kill cannot show a missing sync."""

import subprocess

import pytest
from support.commands import COMMAND, MAIN_SOURCE, TIMEOUT_S
from support.launchers import SATELLITE_COUNT, SCENARIO

pytestmark = pytest.mark.processes

TRACER_SOURCE = """
import os, sys
from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
os.environ.update(SINGLE_THREAD_ENVIRONMENT)
from orbital_rebalancer.records.log import decode_log_record
from orbital_rebalancer.storage.sqlite_log import SqliteLog

def record_call(line):
    with open({trace_path!r}, "a") as file:
        file.write(line + "\\n")

def trace_function(owner, name, describe_call):
    function = getattr(owner, name)
    def call_function(*arguments):
        result = function(*arguments)
        record_call(describe_call(*arguments))
        return result
    setattr(owner, name, call_function)

def describe_sync(descriptor):
    path = os.readlink(f"/proc/self/fd/{{descriptor}}")
    return f"sync {{os.path.basename(path)}} {{os.fstat(descriptor).st_size}}"

trace_function(os, "fsync", describe_sync)
trace_function(os, "fdatasync", describe_sync)
trace_function(SqliteLog, "append", lambda *call: type(decode_log_record(call[-1])).__name__)
sys.addaudithook(
    lambda name, paths: name == "os.rename" and record_call("rename " + os.path.basename(paths[1]))
)
"""


@pytest.fixture(scope="module")
def calls(tmp_path_factory):
    """The syncs, renames and log entries of a short run in the directory "run", in their order."""
    root = tmp_path_factory.mktemp("durability")
    source = TRACER_SOURCE.format(trace_path=str(root / "trace")) + MAIN_SOURCE
    arguments = ["run", SCENARIO, "--set", "training.horizon_s=100", "--output", root / "run"]
    process = subprocess.run(
        [*COMMAND[:-1], source, *arguments], capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert process.returncode == 3, process.stderr
    return [line.split() for line in (root / "trace").read_text().splitlines()]


def has_sync(calls, name):
    return any(call[:2] == ["sync", name] for call in calls)


def test_all_gauges_are_durable_before_the_first_entry(calls):
    before = calls[: calls.index(["Genesis"])]
    sizes = [int(call[2]) for call in before if call[0] == "sync" and ".gauges." in call[1]]
    assert sizes == [512 * SATELLITE_COUNT]
    assert has_sync(before[before.index(["rename", "gauges"]) :], "run")


def test_contacts_are_durable_before_the_first_commit(calls):
    assert has_sync(calls[calls.index(["Plan"]) : calls.index(["Commit"])], "contacts-v2.bin")


def test_name_of_the_summary_is_durable_before_the_command_exits(calls):
    assert has_sync(calls[calls.index(["rename", "summary.json"]) :], "run")
