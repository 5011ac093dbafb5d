"""`resume` refuses a run that cannot continue, before it spends any of the horizon."""

import json

import pytest
from support.commands import QUICK_OPTIONS, run_command
from support.element_sets import RECORD
from support.run_arguments import EXTENSION, run_to_horizon

pytestmark = pytest.mark.processes

ACCESS_PATCH = """
import os, pathlib

access = os.access  # Mode bits do not restrict root.
os.access = lambda path, *arguments, **options: (
    not pathlib.Path(path).match({pattern!r}) and access(path, *arguments, **options)
)
"""


def test_refused_horizon_names_the_satellite_that_decays(tmp_path):
    decaying = RECORD | {
        "OBJECT_NAME": "LOW",
        "NORAD_CAT_ID": 1,
        "MEAN_MOTION": 16.4,
        "BSTAR": 0.002,
    }
    (path := tmp_path / "fleet.json").write_text(json.dumps([decaying, RECORD]))
    (scenario := tmp_path / "scenario.toml").write_text(f"constellation.elements = '{path}'")
    options = *QUICK_OPTIONS, "--set=training.horizon_s=5", "--output", tmp_path / "run"
    run_command("run", scenario, *options, exit_status=3)
    result = run_command("resume", tmp_path / "run", "--set=training.horizon_s=3e5", exit_status=2)
    assert "an earlier training.horizon_s than 300000. SGP4 cannot propagate" in result.stderr
    assert "LOW" in result.stderr


@pytest.mark.parametrize("pattern", ["satellites/*", "satellites/*/*"])
def test_resume_is_refused_only_if_no_store_is_writable(tmp_path, monkeypatch, pattern):
    """`resume` does not spend the horizon on stores that it cannot write."""
    run_to_horizon(directory := tmp_path / "run", {})
    expected = (directory / "summary.json").read_bytes()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    (tmp_path / "sitecustomize.py").write_text(ACCESS_PATCH.format(pattern=pattern))
    assert "not writable" in run_command("resume", directory, *EXTENSION, exit_status=2).stderr
    assert (directory / "summary.json").read_bytes() == expected
    (tmp_path / "sitecustomize.py").write_text(ACCESS_PATCH.format(pattern="run/satellites/0"))
    run_command("resume", directory, *EXTENSION, exit_status=3)
