"""`resume` does not spend the horizon on stores that it cannot write."""

import pytest
from cli_runner import run_command
from runs.test_lifecycle import EXTENSION, run_to_horizon

ACCESS_PATCH = """
import os, pathlib

access = os.access  # Mode bits do not restrict root.
os.access = lambda path, *arguments, **options: (
    not pathlib.Path(path).match({pattern!r}) and access(path, *arguments, **options)
)
"""


@pytest.mark.parametrize("pattern", ["satellites/*", "satellites/*/*"])
def test_resume_is_refused_only_if_no_store_is_writable(tmp_path, monkeypatch, pattern):
    run_to_horizon(directory := tmp_path / "run", {})
    expected = (directory / "summary.json").read_bytes()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    (tmp_path / "sitecustomize.py").write_text(ACCESS_PATCH.format(pattern=pattern))
    assert "not writable" in run_command("resume", directory, *EXTENSION, exit_status=2).stderr
    assert (directory / "summary.json").read_bytes() == expected
    (tmp_path / "sitecustomize.py").write_text(ACCESS_PATCH.format(pattern="run/satellites/0"))
    run_command("resume", directory, *EXTENSION, exit_status=3)
