"""Users' modules that exit or raise, and their changes to a run's results."""

import subprocess

import pytest
from support.commands import COMMAND, QUICK_OPTIONS

from orbital_rebalancer.jobs.output_files import write_result

SOFTMAX_MODEL = """
from torch import nn

def build(class_count, tile_size):
    return nn.Sequential(nn.Flatten(), nn.Linear(3 * tile_size**2, class_count), nn.Softmax(1))
"""


@pytest.mark.processes
@pytest.mark.parametrize(
    ("key", "source", "expected"),
    [
        ("planner.policy", "raise SystemExit(0)", "cannot import it: SystemExit"),
        ("planner.policy", "def build(context): raise SystemExit(0)", "raised SystemExit"),
        ("planner.policy", "def build(context):\n    1 / 0", "user_module.py, line 2"),
        ("training.model", SOFTMAX_MODEL, "Remove its softmax"),
    ],
)
def test_faulty_module_exits_2_without_a_traceback(key, source, expected, tmp_path):
    if key == "training.model":
        pytest.importorskip("torch")
    (tmp_path / "user_module.py").write_text(source)
    command = [*COMMAND, "plan", *QUICK_OPTIONS]
    command += ["--set", f"{key}=user_module:build"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 2
    assert expected in result.stderr
    assert "Traceback" not in result.stderr


def test_rewritten_result_keeps_an_edit_and_a_hard_link(tmp_path):
    def write_rounds(text):
        with write_result(path) as temporary_path:
            temporary_path.write_text(text)

    path = tmp_path / "rounds.csv"
    write_rounds("first")
    (tmp_path / "backup.csv").hardlink_to(path)
    write_rounds("second")
    path.write_text("edited")
    write_rounds("third")
    assert {csv_path.name: csv_path.read_text() for csv_path in tmp_path.glob("*.csv")} == {
        "backup.csv": "first",
        "previous-1-rounds.csv": "edited",
        "rounds.csv": "third",
    }
