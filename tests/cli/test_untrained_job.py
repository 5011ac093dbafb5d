"""A job with a fixed duration succeeds only if it delivers a trained model."""

import pytest
from support.commands import run_command
from support.table_jobs import RING_JOB, write_scenario

pytestmark = pytest.mark.processes


@pytest.mark.parametrize(("crash_s", "exit_status"), [(0, 3), (5, 0)])
def test_exit_status_tells_whether_a_version_has_arrived(tmp_path, crash_s, exit_status):
    settings = RING_JOB | {"training.horizon_s": 10}
    path = write_scenario(tmp_path, settings, faults=[(crash_s, "crash", "all", 100)])
    arguments = "--engine=in-process", "--output", tmp_path / "run"
    process = run_command("run", path, *arguments, exit_status=exit_status)
    assert ("the result is the initial model" in process.stderr) == bool(exit_status)
