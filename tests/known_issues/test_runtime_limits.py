"""Open limits of the commands and of the detection of faults."""

import shutil
import subprocess

import pytest
from cli_runner import COMMAND, TIMEOUT_S
from cluster_support import SCENARIO, build_options
from known_issues.support import guard_setup, mark_known_issue
from runs.test_plan_timeouts import SETTINGS

LOOP_EXIT_STATUS = 77
LOOPING_MODULE = f"""
import os, pathlib, time

def run_loop(*arguments, **options):
    pathlib.Path(__file__).with_name("started").touch()
    deadline_s = time.process_time() + 4 * {SETTINGS["cluster.stall_timeout_s"]}
    while time.process_time() < deadline_s:
        pass
    pathlib.Path(__file__).with_name("not-ended").touch()
    os._exit({LOOP_EXIT_STATUS})

class LoopingConstructor:
    __init__ = run_loop
"""


@mark_known_issue("outside a running job, imports, factories and constructors have no timeout")
@pytest.mark.parametrize(
    ("key", "name", "statement"),
    [
        ("training.model", "run_loop", ""),
        ("planner.policy", "run_loop", "run_loop()"),
        ("planner.policy", "LoopingConstructor", ""),
    ],
    ids=["model", "import", "constructor"],
)
def test_plan_ends_a_loop_while_it_loads_user_code(tmp_path, key, name, statement):
    (tmp_path / "looping.py").write_text(LOOPING_MODULE + statement)
    options = build_options(SETTINGS | {key: f"looping:{name}"})
    command = [*COMMAND, "plan", shutil.copy(SCENARIO, tmp_path), *map(str, options)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    with guard_setup():
        assert (tmp_path / "started").exists(), process.stderr
    assert not (tmp_path / "not-ended").exists()
