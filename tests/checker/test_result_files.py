"""`check` compares the summary and the tables with the log."""

import json
import shutil

import pandas
import pytest
from support.table_jobs import ORBIT_JOB, RING_JOB, build_mesh, build_pass, run_scenario

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def passed_directory(tmp_path_factory):
    settings = RING_JOB | {"training.horizon_s": 60, "data.capture_duration_s": 10}
    result = run_scenario(tmp_path_factory.mktemp("passed"), settings)
    assert orbital.check(result).passed
    return result.directory


@pytest.fixture
def run_directory(passed_directory, tmp_path):
    return shutil.copytree(passed_directory, tmp_path / "run")


def test_check_passes_a_crash_of_the_leader_during_the_last_downlink(tmp_path):
    """The downlink is so slow that several epochs begin while sat1 relays a checkpoint."""
    contacts = [*build_mesh(range(3)), build_pass(0, 1, rates_bps=[2e7])]
    settings = ORBIT_JOB | {"training.tiles_per_s": 5, "training.horizon_s": 20_000}
    del settings["training.flops"]
    reference = run_scenario(tmp_path / "reference", settings, contacts=contacts)
    starts_s = reference.uncommitted_epochs["start_s"]
    start_s = starts_s[starts_s < reference.mission_time_s - 1].max()
    faults = [(start_s + 0.001, "crash", "leader", 600)]
    result = run_scenario(tmp_path / "fault", settings, contacts=contacts, faults=faults)
    assert result.reached_target
    assert orbital.check(result).passed


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("objective", "time"),
        ("policy", "planned"),
        ("seed", 7),
        ("last_epoch", 9999),
        ("unreported_capture_count", 9999),
    ],
)
def test_check_fails_an_edited_summary(run_directory, key, value):
    summary = json.loads((path := run_directory / "summary.json").read_text())
    assert summary[key] != value
    path.unlink()
    path.write_text(json.dumps(summary | {key: value}))
    assert not orbital.check(run_directory).passed


@pytest.mark.parametrize("name", ["rounds.csv", "transfers.csv", "best_versions.csv"])
def test_check_fails_a_truncated_table(run_directory, name):
    lines = (path := run_directory / name).read_text().splitlines(keepends=True)
    assert len(lines) > 1
    path.unlink()
    path.write_text("".join(lines[: len(lines) // 2]))
    assert not orbital.check(run_directory).passed


@pytest.mark.parametrize(
    ("name", "column"),
    [
        ("rounds.csv", "validation_accuracy"),
        ("rounds.csv", "mission_time_s"),
        ("transfers.csv", "tile_count"),
        ("best_versions.csv", "model_version"),
    ],
)
def test_check_names_an_edited_cell(run_directory, name, column):
    table = pandas.read_csv(path := run_directory / name)
    table.loc[len(table) - 1, column] += 1
    table.to_csv(path, index=False)
    (violation,) = orbital.check(run_directory).violations
    assert f"{name} has {column} = " in violation["message"]
    assert f"in row {len(table) + 1}," in violation["message"]


def test_check_fails_an_added_row_and_a_deleted_table(run_directory):
    text = (path := run_directory / "rounds.csv").read_text()
    path.write_text(text + text.splitlines()[-1])
    (run_directory / "transfers.csv").unlink()
    first, second = (item["message"] for item in orbital.check(run_directory).violations)
    assert first.startswith("rounds.csv has row")
    assert second.startswith("transfers.csv cannot be read")
