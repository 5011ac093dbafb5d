"""A reopening takes effect with one entry or not at all, whatever another command appends."""

import contextlib
import os
import subprocess

import pytest
from support.commands import COMMAND, MAIN_SOURCE, TIMEOUT_S, run_json_command
from support.run_arguments import OPTIONS

from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
from orbital_rebalancer.storage.commit_log import read_log_head
from orbital_rebalancer.storage.sqlite_log import SqliteLog

pytestmark = pytest.mark.processes

COMPETITOR_SOURCE = """
from msgspec.structs import replace
from orbital_rebalancer.records.facts import Limits
from orbital_rebalancer.records.log import Continuation
from orbital_rebalancer.runs.stopped_log import StoppedLog

append_record = StoppedLog.append_record

def append_with_competitor(log, record, index):
    StoppedLog.append_record = append_record
    limits = replace(record.limits, horizon_s=40.0)
    if {is_first}:
        assert append_record(log, Continuation(previous_hash=b"", limits=limits), index)
        return append_record(log, record, index)
    assert append_record(log, record, index)
    return append_record(log, Limits(limits=limits), index + 1)

StoppedLog.append_record = append_with_competitor
"""
"""Logs a horizon of 40 s, directly before or after the command's first entry."""


@pytest.mark.parametrize(
    ("is_first", "exit_status", "horizons_s"), [(True, 2, [20, 40]), (False, 0, [20, 30, 40])]
)
def test_later_horizon_of_another_command_does_not_split_a_reopening(
    tmp_path, is_first, exit_status, horizons_s
):
    options = "--set=training.objective=accuracy", "--set=training.horizon_s=20"
    run_json_command("run", *OPTIONS, *options, "--output", directory := tmp_path / "run")
    source = COMPETITOR_SOURCE.format(is_first=is_first) + MAIN_SOURCE
    command = [*COMMAND[:-1], source, "resume", directory, "--set=training.horizon_s=30"]
    environment = os.environ | SINGLE_THREAD_ENVIRONMENT
    process = subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_S, env=environment
    )
    assert process.returncode == exit_status, process.stderr
    assert ("cannot be lowered" in process.stderr) == is_first
    with contextlib.closing(SqliteLog(directory / "commit-log.sqlite")) as log:
        assert [limits.horizon_s for limits in read_log_head(log).limits] == horizons_s
