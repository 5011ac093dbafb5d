"""`sweep --forecast` gives each cell the forecast of `plan`, and runs nothing."""

import csv

import pytest
from support.commands import run_command, run_json_command

import orbital_rebalancer
from orbital_rebalancer.base.errors import InputError

pytestmark = pytest.mark.processes

SETTINGS = {
    "constellation.planes": 2,
    "constellation.satellites_per_plane": 8,
    "training.target_accuracy": 0.3,
    "data.tiles_per_satellite": 200,
    "planner.pilot": "false",
}
OPTIONS = [f"--set={name}={value}" for name, value in SETTINGS.items()]


@pytest.fixture
def scenario(tmp_path):
    (path := tmp_path / "scenario.toml").write_text(
        "".join(f"{name} = {value}\n" for name, value in SETTINGS.items())
    )
    return path


def test_each_cell_has_the_forecast_of_plan(tmp_path):
    axes = ["--vary=planner.policy=planned,full", "--vary=training.horizon_s=1,86400"]
    arguments = ["sweep", *OPTIONS, *axes, "--forecast", "--output", tmp_path]
    rows = run_json_command(*arguments)["runs"]
    assert [row["reaches_target"] for row in rows] == [False, True] * 2
    for row in rows[1:3]:
        keys = ("planner.policy", "training.horizon_s")
        options = [*OPTIONS, *(f"--set={key}={row[key]}" for key in keys)]
        plan = run_json_command("plan", *options, exit_status=0 if row["reaches_target"] else 3)
        plan |= {f"predicted_{name}": value for name, value in plan["time_use"].items()}
        names = row.keys() - {*keys, "seed", "status", "run_id"}
        assert {"predicted_mission_time_s", "energy_wh", "predicted_link_s"} < names
        assert {name: row[name] for name in names} == {name: plan[name] for name in names}
    assert not list(tmp_path.glob("runs/[0-9a-f]*"))
    assert "predicted_mission_time_s" in run_command(*arguments).stdout
    assert not list(tmp_path.glob("previous-*"))
    with (tmp_path / "results.csv").open(encoding="utf-8-sig") as file:
        assert [row["run_id"] for row in csv.DictReader(file)] == [row["run_id"] for row in rows]
    for command in ("status", "report", "check"):
        assert "holds a forecast" in run_command(command, tmp_path, exit_status=2).stderr
    arguments.remove("--forecast")
    assert "holds a forecast, not a sweep" in run_command(*arguments, exit_status=2).stderr


def test_infeasible_cells_get_rows_and_lost_rows_are_archived(scenario, tmp_path):
    def forecast_reserves(values):
        vary, output = {"energy.reserve_wh": values}, tmp_path / "output"
        return orbital_rebalancer.sweep(scenario, vary, output=output, forecast=True)

    result = forecast_reserves([1, 500])
    assert result.status_counts == {"predicted": 1, "infeasible": 1}
    assert "reserve_wh = 500 is above" in result.runs["reason"][1]
    table = (result.directory / "results.csv").read_bytes()
    assert forecast_reserves([1]).summary["runs"] == result.summary["runs"][:1]
    assert (result.directory / "previous-1/results.csv").read_bytes() == table


def test_a_bad_policy_stops_the_forecast(scenario, tmp_path):
    with pytest.raises(InputError, match=r"planner.policy=ful seed=0: .* Did you mean 'full'"):
        vary = {"planner.policy": "none,ful"}
        orbital_rebalancer.sweep(scenario, vary, output=tmp_path / "output", forecast=True)
    assert not (tmp_path / "output").exists()


def test_a_cell_whose_process_dies_fails_alone(scenario, tmp_path):
    (tmp_path / "exiting.py").write_text("import os\n\nos._exit(7)\n")
    vary = "--vary=training.model=exiting:build_model,patch_cnn"
    arguments = ["sweep", scenario, vary, "--forecast", "--output", tmp_path / "output"]
    rows = run_json_command(*arguments, exit_status=1)["runs"]
    assert [row["status"] for row in rows] == ["failed", "predicted"]
    assert "code 7" in rows[0]["reason"]
