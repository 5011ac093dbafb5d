"""`plan` ends a custom policy or predictor that does not return."""

import shutil

import pytest
from cli_runner import run_command
from cluster_support import SCENARIO, build_options

SETTINGS = {
    "data.tiles_per_satellite": 100,
    "data.tile_size": 4,
    "planner.policy": "none",
    "cluster.stall_timeout_s": 1,
}
LOOPING_MODULE = """
import os, time

def run_loop(*arguments):
    deadline_s = time.process_time() + 20
    while time.process_time() < deadline_s:
        pass
    os._exit(1)

class LoopingPredictor:
    def __init__(self, scenario, class_count):
        self.predict_rounds = run_loop
"""


@pytest.mark.parametrize(
    ("key", "name"), [("planner.policy", "run_loop"), ("planner.predictor", "LoopingPredictor")]
)
def test_plan_ends_user_code_that_loops(tmp_path, key, name):
    (tmp_path / "looping.py").write_text(LOOPING_MODULE)
    options = build_options(SETTINGS | {key: f"looping:{name}"})
    result = run_command("plan", shutil.copy(SCENARIO, tmp_path), *options, exit_status=3)
    assert f"{key} = 'looping:{name}' did not return within cluster.stall_" in result.stderr
