"""`resume --finish` of a job that was reopened, and has begun no epoch since."""

import contextlib

import pytest
from msgspec.structs import replace
from support.commands import run_json_command
from support.run_arguments import OPTIONS

from orbital_rebalancer.records.log import Continuation
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.storage.commit_log import read_log_head

pytestmark = pytest.mark.processes


@pytest.mark.parametrize(
    ("changes", "expected"),
    [({}, "horizon"), ({"energy_budget_wh": 1e6}, "horizon"), ({"horizon_s": 40.0}, "stopped")],
)
def test_finish_keeps_the_outcome_unless_the_horizon_has_changed(tmp_path, changes, expected):
    directory = RunDirectory(tmp_path / "run")
    options = "--set", "training.objective=accuracy", "--set", "training.horizon_s=20"
    summary = run_json_command("run", *OPTIONS, *options, "--output", directory.root)
    log = StoppedLog(read_stored_scenario(directory.scenario), Deployment(""), directory, range(0))
    with contextlib.closing(log.open_log()) as commit_log:
        head = read_log_head(commit_log)
    limits = replace(head.limits[-1], **changes) if changes else None
    directory.summary.unlink()
    record = Continuation(previous_hash=b"", polls_satellites=bool(changes), limits=limits)
    assert log.append_record(record, head.length)
    options = directory.root, "--finish", "--check"
    finished = run_json_command("resume", *options, exit_status=3 if expected == "stopped" else 0)
    assert (finished["outcome"], finished["verdict"]) == (expected, "passed")
    assert finished["model_sha256"] == summary["model_sha256"]
