"""Damage that no process of a job has met is repaired or counted before the summary."""

import pytest
from support.commands import run_json_command
from support.launchers import SCENARIO, build_options

from orbital_rebalancer.base.sectors import SECTOR_BYTES

pytestmark = pytest.mark.processes

POLICY = f"""
import os, pathlib
from orbital_rebalancer.simulation.jobs import ShuttlePolicy
from orbital_rebalancer.runtime.in_process.host import InProcessHost

def damage_and_finish(self, finish=InProcessHost.finish):
    for path in self.host.directory.root.glob(os.environ["DAMAGED_PATTERN"]):
        if path.parent.name != "inputs" or path.read_bytes() == b"listed":
            path.chmod(0o600)
            with open(path, "r+b") as file:
                file.write(bytes(min({SECTOR_BYTES}, path.stat().st_size)))
    finish(self)

if "DAMAGED_PATTERN" in os.environ:
    InProcessHost.finish = damage_and_finish
"""


def run_job(root):
    (root / "damaging_policy.py").write_text(POLICY)
    (root / "listed.txt").write_text("listed")
    settings = {
        "planner.policy": "damaging_policy:ShuttlePolicy",
        "import_directories": f'["{root}"]',
        "input_files": f'["{root}/listed.txt"]',
        "ground.archive": "false",
        "training.horizon_s": 40,
    }
    options = [*build_options(settings), "--engine=in-process", "--check", "--output", root / "run"]
    return run_json_command("run", SCENARIO, *options, exit_status=3)


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    return run_job(tmp_path_factory.mktemp("intact"))


@pytest.mark.parametrize(
    ("pattern", "fault_count"),
    [("satellites/2/segment-0.tiles", 1), ("contacts-v2.bin", 1), ("inputs/*", 1), ("world.*", 0)],
)
def test_damage_after_the_last_round_changes_no_result(
    tmp_path, monkeypatch, expected, pattern, fault_count
):
    monkeypatch.setenv("DAMAGED_PATTERN", pattern)
    summary = run_job(tmp_path)
    assert summary["unscheduled_fault_count"] == fault_count
    ignored = {"directory", "job_id", "unscheduled_fault_count", "unscheduled_faults"}
    differing = {key for key in expected.keys() - ignored if summary[key] != expected[key]}
    assert all("wall" in key for key in differing), differing
