"""The small version of examples/study.toml, under faults and `resume`."""

import pytest
from support.commands import run_json_command
from support.paths import REPOSITORY_ROOT

pytestmark = pytest.mark.processes

STUDY = REPOSITORY_ROOT / "examples" / "study.toml"
FAULTS = """time_s,kind,target,duration_s
20,crash,sat1;sat4;sat7;sat10,15
60,pause,sat0;sat3;sat6;sat9,10
80,crash,coordinator,5
"""


@pytest.mark.parametrize("variant", ["planned", "fedbuff", "downlink"])
def test_a_method_trains_on_captured_tiles_under_faults_and_resumes(variant, tmp_path):
    """docs/guides/study.md runs the other methods."""
    (schedule := tmp_path / "faults.csv").write_text(FAULTS)
    options = ["--variant=small", f"--variant={variant}", f"--set=faults.schedule={schedule}"]
    options += ["--set=training.horizon_s=50", "--engine=in-process", "--output", tmp_path / "run"]
    options += ["--set=training.buffer_size=3"] * (variant == "fedbuff")  # Few satellites pass.
    # FedBuff's first step comes after this horizon.
    first = run_json_command("run", STUDY, *options, exit_status=3 * (variant == "fedbuff"))
    extension = "--set=training.horizon_s=150", "--check"
    summary = run_json_command("resume", tmp_path / "run", *extension)
    assert (summary["outcome"], summary["verdict"]) == ("horizon", "passed")
    assert summary["model_version"] > 0
    assert summary["round_count"] > first["round_count"]
    assert summary["tile_count"] > first["tile_count"]
    assert summary["missed_capture_count"] > 0
    assert summary["skipped_capture_count"] == 0
