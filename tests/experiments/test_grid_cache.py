"""A grid reuses a result only while it is valid, and loses none."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pandas
import pytest
from support.commands import QUICK_OPTIONS, wait_until

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import is_locked, lock_file
from orbital_rebalancer.experiments import grid
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.writer import write_report
from orbital_rebalancer.results.status import get_cell_lock_path, read_status
from orbital_rebalancer.runs.resume import resume_run

pytestmark = pytest.mark.processes

POLICY = """
import os, signal, threading, traceback
from pathlib import Path
from orbital_rebalancer.planning.demand import Demand

def compute_demand(context):
    if Path("crash").exists() and threading.active_count() > 1:  # only a coordinator has threads
        Path("crash").unlink()
        os.kill(os.getpid(), signal.SIGKILL)
    if Path("crash-engine").exists() and "in_process_host" in "".join(traceback.format_stack()):
        Path("crash-engine").unlink()
        os.kill(os.getpid(), signal.SIGKILL)
    return Demand.from_targets(context.held_counts, int(Path("floor.txt").read_text()))
"""


@pytest.fixture
def scenario(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", list(sys.path))
    (tmp_path / "floor_from_file.py").write_text(POLICY)
    (tmp_path / "floor.txt").write_text("0")
    overrides = [*QUICK_OPTIONS[1::2], "planner.policy=floor_from_file:compute_demand"]
    return orbital.load_scenario(None, overrides)


def run_cell(scenario, **options):
    sweep = orbital.sweep(scenario, {"training.batch_size": "64"}, output="grid", **options)
    (row,) = sweep.summary["runs"]
    assert (row["training.batch_size"], row["status"]) == (64, "reached"), row
    return row


def test_cell_is_repeated_after_a_change_to_a_file_that_user_code_reads(scenario, tmp_path):
    first = run_cell(scenario)
    assert run_cell(scenario) == first
    (tmp_path / "floor.txt").write_text("5")
    assert run_cell(scenario)["moved_tile_count"] > first["moved_tile_count"] == 0


def test_cell_is_repeated_after_a_change_to_an_environment_variable(
    scenario, tmp_path, monkeypatch
):
    source = POLICY.replace('Path("floor.txt").read_text()', 'os.environ.get("FLOOR", 0)')
    (tmp_path / "floor_from_file.py").write_text(source)
    first = run_cell(scenario)
    monkeypatch.setenv("UNRELATED", "5")
    assert run_cell(scenario) == first
    monkeypatch.setenv("FLOOR", "5")
    assert run_cell(scenario)["moved_tile_count"] > first["moved_tile_count"] == 0


def test_keep_runs_repeats_a_pruned_cell_and_keeps_foreign_files(scenario, tmp_path):
    first = run_cell(scenario)
    directory = tmp_path / "grid/runs" / first["run_id"]
    (directory / "notes.txt").write_text("kept")
    assert run_cell(scenario, keep_runs=True)["model_sha256"] == first["model_sha256"]
    assert orbital.check(directory).passed
    assert (directory / "notes.txt").read_text() == "kept"


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_resumed_run_is_not_reported_and_is_archived_and_repeated(
    scenario, tmp_path, is_interrupted
):
    def run_sweep():
        orbital.sweep(scenario, {"training.horizon_s": [2]}, output="grid", keep_runs=True)

    run_sweep()
    (rounds_path,) = tmp_path.glob("grid/runs/*/rounds.csv")
    expected_rounds, directory = rounds_path.read_text(), rounds_path.parent
    resume_run(directory)  # The run has finished, so this changes nothing.
    run_sweep()
    assert not (tmp_path / "grid/previous-1").exists()
    resume_run(directory, overrides=["training.horizon_s=1000"])
    resumed_rounds = rounds_path.read_text()
    if is_interrupted:
        (directory / "summary.json").unlink()
    assert "Some runs are unfinished" in write_report(tmp_path / "grid").read_text()
    status = read_status(tmp_path / "grid")
    assert (status["state"], status["status_counts"]) == ("stopped", {"pending": 1})
    with lock_file(RunDirectory(directory).lock), pytest.raises(InputError, match="in use"):
        run_sweep()
    run_sweep()
    assert read_status(tmp_path / "grid")["state"] == "finished"
    assert rounds_path.read_text() == expected_rounds != resumed_rounds
    archived_path = tmp_path / "grid/previous-1/runs" / directory.name / "rounds.csv"
    assert archived_path.read_text() == resumed_rounds


@pytest.mark.parametrize(
    ("engine", "file_name"), [("processes", "crash"), ("in-process", "crash-engine")]
)
def test_cell_with_an_unscheduled_fault_is_repeated(scenario, tmp_path, engine, file_name):
    (tmp_path / file_name).touch()
    row = run_cell(scenario, engine=engine)
    assert not (tmp_path / file_name).exists()
    assert (row["unscheduled_fault_count"], row["term_count"]) == (0, 1)


def test_infeasible_cell_is_marked_and_a_second_sweep_keeps_the_first_table(scenario, tmp_path):
    runs = orbital.sweep(scenario, {"energy.reserve_wh": [48, 500]}, output="grid").runs
    assert runs["status"].tolist() == ["reached", "infeasible"]
    assert "reserve_wh = 500 is above" in runs["reason"][1]
    table = (tmp_path / "grid/results.csv").read_bytes()
    orbital.sweep(scenario, {"energy.reserve_wh": [48, 600]}, output="grid")
    assert (tmp_path / "grid/previous-1/results.csv").read_bytes() == table
    assert pandas.read_csv(tmp_path / "grid/results.csv")["energy.reserve_wh"].tolist() == [48, 600]


def test_diverged_variant_counts_with_the_time_at_which_it_stopped(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text("[variants.bad]\ntraining = {algorithm = 'fedavgm', learning_rate = 1e6}")
    scenario = orbital.load_scenario(path, [*QUICK_OPTIONS[1::2], "training.target_accuracy=.3"])
    comparison = orbital.compare(scenario, ["none", "bad"], [1], output=tmp_path / "grid")
    run, ratio = comparison.summary["runs"][1], comparison.summary["ratios"][1]
    assert (run["status"], run["outcome"], run["verdict"]) == ("missed", "diverged", "passed")
    assert "max_contact_wait_s" not in run["reason"]
    assert ratio["mission_time_s"] == pytest.approx(run["mission_time_s"])


def test_timestamp_axis_gives_the_runs_of_a_datetime_axis(scenario):
    dates = pandas.date_range("2027-01-01", periods=1)
    first, second = (
        orbital.sweep(scenario, {"constellation.start_time": axis}, output="grid").summary["runs"]
        for axis in (dates, dates.to_pydatetime())
    )
    assert first == second


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("is_extended", [False, True])
def test_run_without_a_result_is_archived_if_finished_or_extended(
    scenario, tmp_path, is_finished, is_extended
):
    run_sweep = partial(
        orbital.sweep, scenario, {"training.horizon_s": [2]}, output="grid", keep_runs=True
    )
    directory = tmp_path / "grid/runs" / run_sweep().summary["runs"][0]["run_id"]
    (directory / "result.json").unlink()
    if is_extended:
        resume_run(directory, overrides=["training.horizon_s=1000"])
    if not is_finished:
        (directory / "summary.json").unlink()
    expected_models = [(directory / "model.safetensors").read_bytes()] * (
        is_finished or is_extended
    )
    assert run_sweep().status_counts == {"missed": 1}
    paths = tmp_path.glob("grid/previous-*/runs/*/model.safetensors")
    assert [path.read_bytes() for path in paths] == expected_models


def test_cell_waits_for_a_running_resume(scenario, tmp_path):
    directory = tmp_path / "grid/runs" / run_cell(scenario)["run_id"]
    run = RunDirectory(directory)
    (directory / "result.json").unlink()
    summary_path = run.summary.rename(tmp_path / "summary.json")
    with ThreadPoolExecutor(1) as executor, lock_file(run.lock):
        future = executor.submit(run_cell, scenario)
        wait_until(lambda: future.done() or is_locked(get_cell_lock_path(directory)))
        time.sleep(1)  # A cell that ignores run.lock deletes the directory within this time.
        summary_path.rename(run.summary)
    future.result()
    assert (tmp_path / "grid/previous-1/runs" / directory.name / "model.safetensors").exists()


def test_run_that_is_resumed_while_its_grid_runs_is_refused(scenario, monkeypatch):
    execute_pending = grid._execute_pending

    def execute_and_resume(results, *arguments):
        execute_pending(results, *arguments)
        resume_run(results[0].directory, overrides=["training.horizon_s=1000"])

    monkeypatch.setattr(grid, "_execute_pending", execute_and_resume)
    with pytest.raises(InputError, match="resumed while its grid was running"):
        orbital.sweep(scenario, {"training.horizon_s": [2]}, output="grid", keep_runs=True)
