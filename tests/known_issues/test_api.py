"""Open bugs in the Python API, `plan` and `resume` on one host."""

import shutil
import subprocess

from cli_runner import COMMAND, TIMEOUT_S, run_json_command
from cluster_support import SCENARIO, build_options, write_faults
from known_issues.support import guard_setup, mark_known_issue
from runs.test_lifecycle import EXTENSION, run_to_horizon

SETTINGS = {"data.tiles_per_satellite": 100, "data.tile_size": 4, "planner.policy": "none"}
LOOPING_POLICY = """
import os, time
from orbital_rebalancer.simulation.jobs import ShuttlePolicy

class LoopingPolicy(ShuttlePolicy):
    def compute_demand(self, context):
        os.write(2, b"loop started")
        deadline_s = time.process_time() + 5
        while time.process_time() < deadline_s:
            pass
        os.write(2, b"loop was not ended")
        os._exit(1)
"""


@mark_known_issue("0.3.0 deleted injector/, which records the faults that are still to be applied")
def test_extension_of_a_run_without_injector_files_applies_the_last_disk_fault(tmp_path):
    with guard_setup():
        end_s = run_to_horizon(tmp_path / "reference", {})["mission_time_s"]
        settings = write_faults(tmp_path / "faults.csv", [f"{end_s - 0.01},wipe_disk,sat3,1"])
        settings |= {"ground.archive": "false", "training.horizon_s": end_s + 0.01}
        assert run_to_horizon(tmp_path / "run", settings)["fault_count"] == 1
        shutil.rmtree(tmp_path / "run/injector")  # as 0.3.0 did when a run finished
        summary = run_json_command("resume", tmp_path / "run", *EXTENSION, exit_status=3)
    assert summary["missing_tile_counts"] == {"sat3": 100}


@mark_known_issue("a worker outside the leader stalls only if it uses no CPU time")
def test_plan_ends_a_policy_that_loops(tmp_path):
    (tmp_path / "looping_policy.py").write_text(LOOPING_POLICY)
    shutil.copy(SCENARIO, tmp_path)
    settings = {"planner.policy": "looping_policy:LoopingPolicy", "cluster.stall_timeout_s": 1}
    command = [*COMMAND, "plan", tmp_path / SCENARIO.name, *build_options(SETTINGS | settings)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    with guard_setup():
        assert "loop started" in result.stderr, result.stderr
    assert "loop was not ended" not in result.stderr
