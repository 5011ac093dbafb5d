"""A run on the default export of its contacts equals the run on the computed ones."""

import pytest
from support.commands import run_command
from support.table_jobs import RING_JOB, run_scenario

pytestmark = pytest.mark.processes


def test_default_export_reproduces_a_job_that_plans_beyond_its_horizon(tmp_path):
    settings = RING_JOB | {"training.algorithm": "fedbuff", "planner.policy": "none"}
    expected = run_scenario(tmp_path / "computed", settings).summary
    path = tmp_path / "contacts.csv"
    run_command("export-contacts", tmp_path / "computed/scenario.toml", "--output", path)
    settings |= {"constellation.contacts": str(path)}
    summary = run_scenario(tmp_path / "exported", settings).summary
    assert summary["round_count"] == expected["round_count"] > 0
    assert summary["model_sha256"] == expected["model_sha256"]
