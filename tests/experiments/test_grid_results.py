"""A grid keeps earlier results, and its tables, status and report describe the current runs."""

import errno
import fcntl
import json
import shutil
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas
import pytest
from support.commands import QUICK_OPTIONS, TEST_SCENARIO_PATH, run_json_command

import orbital_rebalancer as orbital
from orbital_rebalancer.datasets import cache
from orbital_rebalancer.experiments import grid
from orbital_rebalancer.experiments.grid import GridOptions
from orbital_rebalancer.experiments.sweep import run_sweep
from orbital_rebalancer.report.writer import write_report
from orbital_rebalancer.results.status import read_status

QUICK_OVERRIDES = QUICK_OPTIONS[1::2]
POLICY = """
from pathlib import Path
from orbital_rebalancer.planning.demand import Demand

def compute_demand(context):
    return Demand.from_targets(context.held_counts, int({floor}))
"""
ELEMENTS = [
    {"OBJECT_NAME": f"sat{index}", "OBJECT_ID": "2027-001A", "NORAD_CAT_ID": 90000 + index}
    | {"EPOCH": "2027-03-20T00:00:00.000000", "MEAN_MOTION": 8.21, "ECCENTRICITY": 0.0001}
    | {"INCLINATION": 53, "RA_OF_ASC_NODE": 180 * (index // 4), "ARG_OF_PERICENTER": 0}
    | {"MEAN_ANOMALY": 90 * (index % 4), "BSTAR": 0, "MEAN_MOTION_DOT": 0, "MEAN_MOTION_DDOT": 0}
    for index in range(8)
]


@pytest.fixture(autouse=True)
def enter_project(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", list(sys.path))


def sweep_floor(floor, **options):
    Path("file_floor.py").write_text(POLICY.format(floor='Path("floor.txt").read_text()'))
    Path("floor.txt").write_text(str(floor))
    overrides = [*QUICK_OVERRIDES, "planner.policy=file_floor:compute_demand"]
    scenario = orbital.load_scenario(None, overrides)
    (row,) = orbital.sweep(scenario, {"seed": [1]}, output="grid", **options).summary["runs"]
    return row


def sweep_seeds(seeds, directory="grid", **options):
    scenario = orbital.load_scenario(None, QUICK_OVERRIDES)
    options = GridOptions(output_directory=Path(directory), **options)
    return run_sweep(scenario, {}, seeds, options=options)


@pytest.mark.processes
def test_outdated_run_moves_to_the_archive_and_shares_no_file_with_the_new_one():
    first = sweep_floor(2, keep_runs=True)
    table = Path("grid/results.csv").read_bytes()
    second = sweep_floor(20)
    assert second["moved_tile_count"] > first["moved_tile_count"]
    assert Path("grid/previous-1/results.csv").read_bytes() == table
    assert orbital.check(Path("grid/previous-1/runs", first["run_id"])).passed
    sweep_floor(20, keep_runs=True)
    run = orbital.open_run(Path("grid/runs", first["run_id"]))
    assert run.transfers["tile_count"].sum() == second["moved_tile_count"]
    assert orbital.check(run).passed


@pytest.mark.processes
def test_failed_repetition_is_failed_in_the_status_and_the_report():
    sweep_floor(2)
    row = sweep_floor("20.5")
    assert row["status"] == "failed"
    assert read_status(Path("grid"))["status_counts"] == {"failed": 1}
    assert "20.5" in Path("grid/runs", row["run_id"], "error.txt").read_text()
    assert "1 failed · Not checked" in write_report(Path("grid")).read_text()


@pytest.mark.processes
def test_edits_during_a_grid_and_before_keep_runs_are_kept():
    (row,) = sweep_seeds([1])["runs"]
    rounds_path = Path("grid/runs", row["run_id"], "rounds.csv")
    rounds_path.write_text("edited rounds")

    def edit_table(results, index):
        Path("grid/results.csv").write_text("edited table")

    sweep_seeds([1], keep_runs=True, on_progress=edit_table)
    assert Path("grid/previous-1/results.csv").read_text() == "edited table"
    assert rounds_path.with_name("previous-1-rounds.csv").read_text() == "edited rounds"


@pytest.mark.processes
@pytest.mark.parametrize("seed_lists", [[[5], [4, 5]], [[4, 5]], [[5, 4]]])
def test_infeasibility_of_one_seed_says_nothing_about_another(seed_lists):
    """The start time of seed 4 has an eclipse that energy.idle_w = 15 cannot afford."""
    Path("elements.json").write_text(json.dumps(ELEMENTS))
    Path("scenario.toml").write_text("links.max_range_km = 16000")
    overrides = ["constellation.elements=elements.json", "energy.initial_wh=50"]
    overrides += ["energy.idle_w=15", *QUICK_OVERRIDES]
    scenario = orbital.load_scenario("scenario.toml", overrides)
    for seeds in seed_lists:
        runs = orbital.sweep(scenario, {}, seeds, output="grid").runs.set_index("seed")
    assert runs["status"][4] == "infeasible"
    assert runs["verdict"][5] == "passed"


@pytest.mark.processes
def test_unwritable_cache_is_no_infeasibility(monkeypatch):
    scenario = orbital.load_scenario(None, QUICK_OVERRIDES)
    orbital.sweep(scenario, {"data.split_seed": [0]}, output="grid")
    Path("hooks").mkdir()
    Path("hooks/sitecustomize.py").write_text(
        "import os, sys\n"
        "def refuse_new_entry(event, arguments):\n"
        "    path = str(arguments[0]) if event == 'os.mkdir' else ''\n"
        f"    if path.startswith({str(cache.get_cache_directory() / 'entries')!r}):\n"
        "        if not os.path.exists(path):\n"
        f"            raise OSError({errno.ENOSPC}, 'No space left on device')\n"
        "sys.addaudithook(refuse_new_entry)\n"
    )
    axes = {"data.split_seed": [0, 4171]}
    with monkeypatch.context() as patch, pytest.raises(orbital.InputError, match="No space left"):
        patch.syspath_prepend("hooks")
        orbital.sweep(scenario, axes, output="grid")
    assert orbital.sweep(scenario, axes, output="grid").status_counts == {"reached": 2}


@pytest.mark.processes
def test_shard_does_not_archive_the_run_that_another_shard_has_repeated(monkeypatch):
    run_id = sweep_floor(2)["run_id"]
    Path("floor.txt").write_text("20")
    overrides = [*QUICK_OVERRIDES, "planner.policy=file_floor:compute_demand"]
    scenario = orbital.load_scenario(None, overrides)
    archive_results, flock = grid.archive_results, fcntl.flock
    is_other_waiting_or_done, futures = threading.Event(), []

    def run_shard(index):
        options = GridOptions(output_directory=Path("grid"), shard_index=index, shard_count=2)
        return run_sweep(scenario, {"seed": [1]}, options=options)

    def observe_flock(file, operation):
        try:
            flock(file, operation | fcntl.LOCK_NB)
        except BlockingIOError:
            is_other_waiting_or_done.set()
            flock(file, operation)

    def archive_after_other_shard(*arguments):
        monkeypatch.setattr(grid, "archive_results", archive_results)
        futures.append(executor.submit(run_shard, 0))
        futures[0].add_done_callback(lambda _: is_other_waiting_or_done.set())
        is_other_waiting_or_done.wait()
        archive_results(*arguments)

    monkeypatch.setattr(fcntl, "flock", observe_flock)
    monkeypatch.setattr(grid, "archive_results", archive_after_other_shard)
    with ThreadPoolExecutor(1) as executor:
        run_shard(1)
    assert futures[0].result()["status_counts"] == {"reached": 1}
    assert Path("grid/runs", run_id, "result.json").exists()
    assert [path.name for path in Path("grid").glob("previous-*")] == ["previous-1"]


@pytest.mark.processes
def test_runs_of_shards_merge_in_a_new_directory():
    for index in range(2):
        sweep_seeds([1, 2], f"shard-{index}", shard_index=index, shard_count=2)
        shutil.copytree(f"shard-{index}/runs", "grid/runs", dirs_exist_ok=True)
    results = {path: path.read_bytes() for path in Path("grid").glob("runs/*/result.json")}
    assert sweep_seeds([1, 2])["status_counts"] == {"reached": 2}
    assert [path.read_bytes() for path in results] == list(results.values()) != []
    Path("project/runs/my-run").mkdir(parents=True)
    with pytest.raises(orbital.InputError, match="not empty"):
        sweep_seeds([1], "project")


@pytest.mark.processes
@pytest.mark.parametrize("interface", ["compare", "sweep", "api"])
def test_override_prevails_over_the_variants_of_a_grid(interface):
    variant = "\n[variants.static]\nplanner.policy = 'none'\ndata.tile_bytes = 5e3\n"
    Path("scenario.toml").write_text(TEST_SCENARIO_PATH.read_text() + variant)
    if interface == "api":
        scenario = orbital.load_scenario("scenario.toml", QUICK_OVERRIDES)
        orbital.compare(scenario, ["static"], [1], output="grid")
    else:
        selection = "--policies=static" if interface == "compare" else "--vary=variant=static"
        options = [*QUICK_OPTIONS, selection, "--seeds=1", "--output=grid"]
        run_json_command(interface, "scenario.toml", *options)
    (path,) = Path("grid").glob("runs/*/scenario.toml")
    stored = orbital.load_scenario(path)
    assert (stored.data.tile_bytes, stored.planner.policy) == (1e4, "none")


@pytest.mark.processes
def test_report_accepts_an_axis_of_tables_and_counts_incomplete_runs():
    Path("faults.csv").write_text("time_s,kind,target,duration_s\n1,wipe_disk,sat3,0\n")
    overrides = [*QUICK_OVERRIDES, "faults.schedule=faults.csv", "planner.policy=none"]
    axes = {"ground": [{"archive": True}, {"archive": False}]}
    orbital.sweep(orbital.load_scenario(None, overrides), axes, output="grid")
    assert pandas.read_csv("grid/results.csv")["verdict"].tolist() == ["passed", "incomplete"]
    html = write_report(Path("grid")).read_text()
    assert 'id="verdict" class="warning"' in html
    assert "1 incomplete · Check passed on 1 of 2 runs" in html


@pytest.mark.processes
@pytest.mark.parametrize("is_in_first_project", [False, True])
def test_each_scenario_uses_the_module_beside_it(is_in_first_project, tmp_path, monkeypatch):
    overrides = [*QUICK_OVERRIDES, "planner.policy=project_floor:compute_demand"]
    for name, floor in (("first", 0), ("second", 20)):
        Path(name).mkdir()
        shutil.copy(TEST_SCENARIO_PATH, f"{name}/scenario.toml")
        Path(name, "project_floor.py").write_text(POLICY.format(floor=floor))
    if is_in_first_project:  # as in a notebook
        monkeypatch.chdir("first")
        sys.path.insert(0, "")
    first, second = (
        orbital.load_scenario(tmp_path / name / "scenario.toml", overrides)
        for name in ("first", "second")
    )
    assert orbital.plan(second).moved_tile_count > orbital.plan(first).moved_tile_count == 0
    axes = {"import_directories": [[str(tmp_path / name)] for name in ("first", "second")]}
    assert (orbital.sweep(second, axes).runs["moved_tile_count"] > 0).tolist() == [False, True]


@pytest.mark.processes
def test_directory_that_the_script_adds_after_a_scenario_reaches_the_worker(tmp_path):
    Path("first").mkdir()
    Path("first/shared_floor.py").write_text(POLICY.format(floor=20))
    overrides = [*QUICK_OVERRIDES, "planner.policy=shared_floor:compute_demand"]
    orbital.load_scenario(shutil.copy(TEST_SCENARIO_PATH, "first/scenario.toml"), overrides)
    if (directory := str(tmp_path / "first")) not in sys.path:
        sys.path.append(directory)
    assert orbital.plan(orbital.load_scenario(None, overrides)).moved_tile_count > 0


@pytest.mark.processes
def test_seed_axis_gives_the_runs_of_the_seed_list():
    scenario = orbital.load_scenario(None, QUICK_OVERRIDES)
    listed = orbital.sweep(scenario, {}, [1], output="grid").runs
    varied = orbital.sweep(scenario, {"seed": [1]}, output="grid").runs
    assert varied["run_id"].tolist() == listed["run_id"].tolist()


@pytest.mark.processes
def test_calibration_for_another_accuracy_is_refused_and_no_miss():
    options = [*QUICK_OPTIONS, "--set=training.model=mlp"]
    run_json_command("calibrate", *options, "--output=calibration.json")
    overrides = [*QUICK_OVERRIDES, "training.model=mlp", "planner.calibration=calibration.json"]
    with pytest.raises(orbital.InputError, match=r"target_accuracy is 0\.4, but the file"):
        orbital.compare(orbital.load_scenario(None, overrides), ["none"], [1], accuracies=[0.4])


@pytest.mark.processes
def test_comparison_accepts_arrays_and_a_single_accuracy():
    scenario = orbital.load_scenario(None, QUICK_OVERRIDES)
    algorithms = np.array(["soap", "kfac"])
    result = orbital.compare(
        scenario, np.array(["none"]), [1], algorithms=algorithms, accuracies=0.01
    )
    assert set(result.ratios["policy"]) == {"none+soap", "none+kfac"}
    assert 0.01 in set(result.ratios["accuracy"])


@pytest.mark.parametrize(
    ("name", "value"), [("policies", 3), ("algorithms", [print]), ("accuracies", ["high"])]
)
def test_comparison_refuses_arguments_of_another_type(name, value):
    with pytest.raises(orbital.InputError, match=name):
        orbital.compare(**{name: value})


@pytest.mark.processes
def test_cell_that_another_attempt_has_overwritten_is_repeated():
    for directory in ("grid", "other"):
        sweep_seeds([1], directory)
    [rounds_path], [attempt] = (
        Path("grid").glob("runs/*/rounds.csv"),
        Path("other").glob("runs/[!.]*"),
    )
    expected = rounds_path.read_text()
    for name in ("result.json", "summary.json"):
        (attempt / name).unlink()
    (attempt / "rounds.csv").write_text("".join(expected.splitlines(keepends=True)[:2]))
    shutil.copytree(attempt, rounds_path.parent, dirs_exist_ok=True, copy_function=shutil.move)
    assert read_status(Path("grid"))["status_counts"] == {"pending": 1}
    sweep_seeds([1])
    assert len(rounds_path.read_text().splitlines()) == len(expected.splitlines())


@pytest.mark.processes
def test_kept_run_with_another_result_archives_the_first():
    scenario = orbital.load_scenario(None, [*QUICK_OVERRIDES, "planner.planning_s=measured"])
    run_sweep(scenario, {}, [1], options=GridOptions(output_directory=Path("grid")))
    paths = Path("grid/results.csv"), *Path("grid").glob("runs/*/summary.json")
    expected = {path.relative_to("grid"): path.read_text() for path in paths}
    run_sweep(scenario, {}, [1], options=GridOptions(output_directory=Path("grid"), keep_runs=True))
    assert {name: Path("grid/previous-1", name).read_text() for name in expected} == expected
    assert paths[1].with_name("commit-log.sqlite").exists()
    assert read_status(Path("grid"))["state"] == "finished"


@pytest.mark.processes
def test_overlapping_commands_keep_both_tables():
    def run_other_command(results, index):
        if index is None:
            sweep_seeds([7])

    sweep_seeds([1], on_progress=run_other_command)
    for directory, seed in ((Path("grid"), 1), (Path("grid/previous-1"), 7)):
        [cell] = json.loads((directory / "experiment.json").read_text())["cells"]
        assert cell["labels"]["seed"] == seed
        assert pandas.read_csv(directory / "results.csv")["seed"].tolist() == [seed]


@pytest.mark.processes
def test_disk_that_fills_after_the_validation_stops_the_grid(monkeypatch):
    Path("hooks").mkdir()
    Path("hooks/sitecustomize.py").write_text(
        "import sys\n"
        "def refuse_cache(event, arguments):\n"
        "    if event == 'open' and str(arguments[0]).endswith('dataset.msgpack'):\n"
        f"        raise OSError({errno.ENOSPC}, 'No space left on device')\n"
        "sys.addaudithook(refuse_cache)\n"
    )
    with pytest.raises(orbital.InputError, match="No space left"):
        sweep_seeds([1, 2], on_progress=lambda *_: monkeypatch.syspath_prepend("hooks"))
