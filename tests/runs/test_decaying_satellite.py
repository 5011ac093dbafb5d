"""A run cannot be extended beyond the decay of one of its satellites."""

import json

from cli_runner import QUICK_OPTIONS, run_command
from constellation.test_elements import RECORD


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
