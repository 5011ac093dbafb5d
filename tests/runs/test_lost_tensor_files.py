"""`resume` of a finished run on one host that has lost a file of tensors/."""

import pandas as pd
import pytest
import safetensors.numpy
from support.commands import run_command, run_json_command
from support.run_arguments import OPTIONS

import orbital_rebalancer as orbital
from orbital_rebalancer.base.ranges import count_tiles, merge_ranges, subtract_ranges
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader

pytestmark = pytest.mark.processes


def run_and_damage_tile_file(directory, has_archive):
    """Return the finished run's summary, the damaged file and its former content."""
    options = ["--policy", "downlink", "--set", "ground.tiles_per_s=20"]
    options += ["--set", f"ground.archive={has_archive}"]
    options += ["--set", "training.objective=accuracy", "--set", "training.horizon_s=20"]
    summary = run_json_command("run", *OPTIONS, *options, "--output", directory)
    path = min(directory.glob("tensors/*-tiles-*"))
    content = path.read_bytes()
    path.unlink()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    return summary, path, content


def assert_tables_add_up(directory, summary):
    run_command("report", directory, "--figures", "svg")
    expected = {key: summary[key] for key in ("lost_tile_count", "returned_tile_count")}
    expected["missing_tile_count"] = sum(summary["missing_tile_counts"].values())
    tiles, effects = (
        pd.read_csv(directory / f"report-files/{name}.csv") for name in ("tiles", "fault-effects")
    )
    assert tiles[[*expected]].sum().to_dict() == effects[[*expected]].sum().to_dict() == expected
    assert (
        f"and {expected['missing_tile_count']:,} are missing"
        in (directory / "report.html").read_text()
    )
    tiles.columns = tiles.columns.str.removesuffix("_tile_count")
    assert tiles.eval("initial - sent + received - lost + restored + regained == final").all()
    assert tiles["received"].sum() == summary["moved_tile_count"]
    assert tiles["regained"].sum() == summary["returned_tile_count"]


@pytest.mark.parametrize("has_summary", [True, False])
def test_resume_rebuilds_a_damaged_tile_file_from_the_archive(tmp_path, has_summary):
    summary, path, content = run_and_damage_tile_file(directory := tmp_path / "run", "true")
    if not has_summary:
        (directory / "summary.json").unlink()
    resumed = run_json_command("resume", directory, "--check")
    assert path.read_bytes() == content
    assert (resumed["verdict"], resumed["missing_tile_counts"]) == ("passed", {})
    for key in "outcome", "mission_time_s", "model_sha256", "ground_tile_count":
        assert resumed[key] == summary[key]


def test_summary_counts_the_lost_tiles_of_the_ground_until_their_file_is_restored(tmp_path):
    _, path, content = run_and_damage_tile_file(directory := tmp_path / "run", "false")
    tile_count = len(safetensors.numpy.load(content)["tile_ids"])
    assert "The ground's files" in run_command("resume", directory, exit_status=4).stderr
    summary = orbital.open_run(directory).summary
    assert summary["missing_tile_counts"] == {"ground": tile_count}
    assert summary["lost_tile_count"] == tile_count
    report = run_json_command("check", directory, exit_status=1)
    assert [violation["code"] for violation in report["violations"]] == ["tensor-file-lost"]
    assert report["counts"]["missing_tile_count"] == tile_count
    run_command("report", directory)
    assert f"No verified store holds {tile_count:,} tile" in (directory / "report.html").read_text()
    path.write_bytes(content)
    summary = run_json_command("resume", directory, "--check")
    assert (summary["verdict"], summary["missing_tile_counts"]) == ("passed", {})


def test_extension_that_lacks_the_state_changes_nothing(tmp_path):
    run_and_damage_tile_file(directory := tmp_path / "run", "false")
    for state_path in directory.glob("tensors/*-state-*"):
        state_path.unlink()
    paths = [directory / name for name in ("summary.json", "commit-log.sqlite", "scenario.toml")]
    expected = [item.read_bytes() for item in paths]
    process = run_command("resume", directory, "--set", "training.horizon_s=40", exit_status=2)
    assert "-state-" in process.stderr
    assert [item.read_bytes() for item in paths] == expected


def test_extension_trains_on_without_the_lost_tiles_of_the_ground(tmp_path):
    summary, path, content = run_and_damage_tile_file(directory := tmp_path / "run", "false")
    extended = run_json_command(
        "resume", directory, "--set", "training.horizon_s=30", exit_status=4
    )
    assert extended["round_count"] > summary["round_count"]
    tile_count = len(safetensors.numpy.load(content)["tile_ids"])
    assert extended["missing_tile_counts"] == {"ground": tile_count}
    assert f" {tile_count} missing tiles" in extended["reason"]
    assert_tables_add_up(directory, extended)
    path.write_bytes(content)
    for extension in [], ["--set=training.horizon_s=35"]:  # Only the second logs the return.
        summary = run_json_command("resume", directory, "--check", *extension)
        assert (summary["verdict"], summary["missing_tile_counts"]) == ("passed", {})
        assert summary["lost_tile_count"] == summary["returned_tile_count"] == tile_count


@pytest.mark.parametrize("objective", ["accuracy", "time"])
def test_resume_returns_lost_tiles_of_the_ground_from_a_satellite(tmp_path, objective):
    """A job with a fixed duration needs a later horizon for that."""
    options = [option for option in OPTIONS if option != "--check"]
    options += ["--policy=downlink", "--set=ground.tiles_per_s=20", "--set=ground.archive=false"]
    options += ["--set=ground.rate_bps=2e6", f"--set=training.objective={objective}"]
    options += ["--set=training.target_accuracy=0.15"] * (objective == "time")
    options += ["--set=training.horizon_s=20"] * (objective == "accuracy")
    run_json_command("run", *options, "--output", directory := tmp_path / "run")
    reader = LogReader(RunDirectory(directory))
    name, ranges = [*list(reader.read_epochs())[-1].committed.get_ground_tiles().items()][-1]
    (inventory,) = reader.facts.inventories.values()
    assert not subtract_ranges(ranges, merge_ranges(row[1:] for row in inventory.intact.tolist()))
    (directory / "tensors" / name).unlink()
    if extension := ["--set=training.horizon_s=40"] * (objective == "accuracy"):
        summary = run_json_command("resume", directory, exit_status=4)
        assert summary["missing_tile_counts"] == {"ground": count_tiles(ranges)}
        assert summary["recoverable_tile_count"] == count_tiles(ranges)
    summary = run_json_command("resume", directory, *extension)
    assert summary["missing_tile_counts"] == {}
    assert summary["lost_tile_count"] == summary["returned_tile_count"] == count_tiles(ranges)
    report = run_json_command("check", directory, exit_status=1)
    assert [violation["code"] for violation in report["violations"]] == ["tensor-file-lost"]
    assert_tables_add_up(directory, summary)


def test_lost_best_version_leaves_only_its_test_accuracy_empty(tmp_path):
    summary, _, _ = run_and_damage_tile_file(directory := tmp_path / "run", "true")
    expected = pd.read_csv(directory / "best_versions.csv")
    assert summary["model_version"] > 1
    for pattern in "summary.json", "tensors/00001-model-*", "models/*0001.safetensors":
        (path,) = directory.glob(pattern)
        path.unlink()
    assert run_json_command("resume", directory)["model_sha256"] == summary["model_sha256"]
    expected.loc[expected["model_version"] == 1, "test_accuracy"] = None
    pd.testing.assert_frame_equal(pd.read_csv(directory / "best_versions.csv"), expected)
