"""FedBuff through the commands, on both engines."""

import pytest
from support.commands import run_command, run_json_command
from support.launchers import build_options, get_outcome, list_commits

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes

SCENARIO = """
[constellation]
planes = 2
satellites_per_plane = 3
altitude_km = 500
inclination_deg = 97.4

[ground]
uplink_rate_bps = 20e3  # an uplink takes more than one epoch
stations = [[78.2, 15.4], [-72.0, 2.5]]

[data]
tiles_per_satellite = 100

[training]
algorithm = "fedbuff"
buffer_size = 2
samples_per_round = 32
model_bytes = 9e6
tiles_per_s = 1
objective = "accuracy"
horizon_s = 20000
"""


@pytest.fixture(scope="module")
def scenario_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("fedbuff") / "scenario.toml"
    path.write_text(SCENARIO)
    return path


@pytest.fixture(scope="module")
def reference(scenario_path):
    options = ["--engine", "in-process", "--check", "--output", scenario_path.with_name("run")]
    return run_json_command("run", scenario_path, *options)


def test_processes_give_the_same_commits(scenario_path, reference, tmp_path):
    summary = run_json_command("run", scenario_path, "--check", "--output", tmp_path / "run")
    assert reference["round_count"] > 3
    assert list_commits(summary) == list_commits(reference)


def test_stopped_run_resumes_to_the_same_result(scenario_path, reference, tmp_path):
    def stop_run(event):
        raise ConnectionError

    with pytest.raises(ConnectionError):
        orbital.run(scenario_path, tmp_path / "run", on_version=stop_run)
    summary = run_json_command("resume", tmp_path / "run", "--check")
    assert get_outcome(summary) == get_outcome(reference)


def test_plan_predicts_the_steps_and_the_energy_but_no_time(scenario_path, reference):
    plan = run_json_command("plan", scenario_path)
    assert plan["predicted_round_count"] == pytest.approx(reference["round_count"], abs=2)
    assert plan["energy_wh"] == pytest.approx(reference["energy_wh"], rel=0.1)
    assert plan["predicted_mission_time_s"] is None


@pytest.mark.parametrize("command", ["plan", "validate"])
def test_captured_tiles_are_planned(scenario_path, command):
    run_command(command, scenario_path, *build_options({"data.capture_duration_s": 5000}))


def test_report_describes_the_run(reference, tmp_path):
    run_command("report", reference["directory"], "--output", tmp_path / "report.html")
    assert "fedbuff" in (tmp_path / "report.html").read_text()
