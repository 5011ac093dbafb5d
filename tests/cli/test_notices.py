"""Every command that runs or exports a scenario names the input that it skips."""

import json

import pytest
from support.commands import run_command, run_json_command
from support.element_sets import RECORD

from orbital_rebalancer.api import functions as api

pytestmark = pytest.mark.processes


@pytest.fixture
def scenario_path(tmp_path):
    (table := tmp_path / "faults.csv").write_text(
        "time_s,kind,target,duration_s,operator\n9000,crash,leader,1,nobody\n"
    )
    options = [f"--set=faults.schedule={table}", "--set=planner.pilot=false"]
    run_command(
        "init", path := tmp_path / "study.toml", *options, "--set=training.target_accuracy=0.2"
    )
    return path


def test_grid_prints_each_notice_once(scenario_path, tmp_path):
    options = ["--policies=none,full", "--seeds=0", "--output", tmp_path / "grid"]
    assert run_command("compare", scenario_path, *options).stderr.count("operator") == 1


def test_api_run_prints_the_notices(scenario_path, tmp_path, capsys):
    api.run(scenario_path, tmp_path / "run")
    assert capsys.readouterr().err.count("operator") == 1


def test_short_export_omits_the_satellites_that_the_run_omits(tmp_path):
    decaying = RECORD | {"OBJECT_NAME": "LOW", "NORAD_CAT_ID": 1, "MEAN_MOTION": 16, "BSTAR": 0.03}
    (path := tmp_path / "fleet.json").write_text(json.dumps([decaying, RECORD]))

    def is_skipped(horizon_s):
        options = [f"--set=constellation.elements={path}", f"--set=training.horizon_s={horizon_s}"]
        options += ["--until-s=3600", "--output", tmp_path / f"{horizon_s}.csv"]
        notices = run_json_command("export-contacts", *options)["notices"]
        return any("cannot propagate" in notice for notice in notices)

    assert not is_skipped(3600)
    assert is_skipped(400_000)
