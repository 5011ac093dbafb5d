"""The readers need no conversion, so they accept an older run in a read-only directory."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from support.commands import COMMAND, TIMEOUT_S
from support.stored_projects import unpack_project

pytestmark = pytest.mark.processes

PROGRAM = """
import json, sys
import orbital_rebalancer as orbital

run = orbital.open_run(sys.argv[1])
names = "rounds", "epochs", "transfers", "satellites", "links"
print(json.dumps({name: getattr(run, name).to_csv() for name in names}))
"""


def run_without_privilege(*command):
    """Mode bits do not restrict root while it has the capability DAC_OVERRIDE."""
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    return subprocess.check_output([*prefix, *command], timeout=TIMEOUT_S)


@pytest.mark.parametrize(
    ("format_version", "name"),
    [(1, "killed"), (2, "finished"), (3, "orbit-killed"), (7, "orbit-finished"), (8, "killed")],
)
def test_run_is_read_in_a_read_only_directory(tmp_path, format_version, name):
    directory = unpack_project(format_version, tmp_path) / "runs" / name
    copy = shutil.copytree(directory, tmp_path / "copy")
    expected = run_without_privilege(sys.executable, "-c", PROGRAM, copy)
    assert "sat8" in json.loads(expected)["satellites"]
    subprocess.run(["chmod", "-R", "a-w", directory], check=True)
    try:
        assert run_without_privilege(sys.executable, "-c", PROGRAM, directory) == expected
        report = json.loads(run_without_privilege(*COMMAND, "check", directory, "--json"))
        assert report["verdict"] == "passed"
        run_without_privilege(*COMMAND, "status", directory)
        run_without_privilege(*COMMAND, "report", directory, "--output", tmp_path / "report.html")
    finally:
        subprocess.run(["chmod", "-R", "u+w", directory], check=True)
