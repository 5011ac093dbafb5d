"""A stopped run can be read, moved, finished early and continued."""

import json
import shutil
import signal

import pandas
import pytest
from support.commands import run_command, run_json_command
from support.launchers import MIDDLE_EPOCH, SCENARIO, Launcher, get_outcome

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes

FAULTS = "time_s,kind,target,duration_s\n9000,pause,sat1,5\n"
OVERRIDES = "satellite,tiles_per_s\nsat2,4\n"
INPUT_OPTIONS = ["--set", "faults.schedule={}/faults.csv"]
INPUT_OPTIONS += ["--set", "constellation.overrides={}/tables/overrides.csv"]


def list_run_arguments(project, name):
    options = [option.format(project) for option in INPUT_OPTIONS]
    return ["run", project / "scenario.toml", *options, "--output", project / "runs" / name]


@pytest.fixture(scope="module")
def original_project(tmp_path_factory):
    """A project with an interrupted and a finished run, which was renamed after both."""
    project = tmp_path_factory.mktemp("resume") / "project"
    (project / "tables").mkdir(parents=True)
    (project / "runs").mkdir()
    for name in ("scenario.toml", "gated_policy.py"):
        shutil.copy(SCENARIO.with_name(name), project)
    (project / "faults.csv").write_text(FAULTS)
    (project / "tables/overrides.csv").write_text(OVERRIDES)
    arguments = list_run_arguments(project, "stopped")
    launcher = Launcher(project / "runs/stopped", *arguments, is_gated=True)
    try:
        launcher.wait_for_middle_epoch()
        launcher.stop(signal.SIGINT)
    finally:
        launcher.close()
    run_command(*list_run_arguments(project, "finished"))
    return project.rename(project.with_name("renamed"))


@pytest.fixture
def project(original_project, tmp_path):
    return shutil.copytree(original_project, tmp_path / "moved")


def read_reference(project):
    return json.loads((project / "runs/finished/summary.json").read_text())


def test_interrupted_run_has_its_tables_model_and_report(project):
    directory = project / "runs/stopped"
    assert len(pandas.read_csv(directory / "rounds.csv")) >= MIDDLE_EPOCH
    assert (directory / "model.safetensors").exists()
    run_command("report", directory)
    assert "without geography" not in (directory / "report.html").read_text()
    assert run_json_command("status", directory)["state"] == "stopped"


def test_moved_run_resumes_after_edits_without_effect(project):
    (project / "faults.csv").write_text(FAULTS.replace("\n", "\r\n\r\n"))
    with (project / "gated_policy.py").open("a") as file:
        file.write("\n# A comment.\n")
    summary = run_json_command("resume", project / "runs/stopped", "--check")
    assert get_outcome(summary) == get_outcome(read_reference(project))


def test_resume_names_only_what_has_changed(project):
    directory = project / "runs/stopped"
    (project / "tables/overrides.csv").write_text(OVERRIDES.replace(",4", ",5"))
    with (project / "gated_policy.py").open("a") as file:
        file.write("\nFLOOR = 1\n")
    process = run_command("resume", directory, "--check", "--json")
    assert get_outcome(json.loads(process.stdout)) == get_outcome(read_reference(project))
    message = process.stderr
    assert f"{project}/tables/overrides.csv" in message
    assert f"{project}/gated_policy.py" in message
    assert "faults.csv" not in message


def test_resume_takes_the_new_path_of_an_input_and_no_other_setting(project):
    directory, path = project / "runs/stopped", project / "renamed.csv"
    (project / "faults.csv").rename(path)
    (other_path := project / "other.csv").write_text(FAULTS.replace("sat1", "sat2"))
    process = run_command("resume", directory, f"--set=faults.schedule={other_path}", exit_status=2)
    assert f"faults.schedule is now {other_path}, whose content differs" in process.stderr
    arguments = ["resume", directory, "--set", f"faults.schedule={path}", "--set"]
    assert "seed cannot change" in run_command(*arguments, "seed=5", exit_status=2).stderr
    message = run_command(*arguments, "training.horizon_s=5", exit_status=2).stderr
    assert "training.horizon_s was 10000, and cannot be lowered to 5" in message
    run_command(*arguments, "cluster.stall_timeout_s=400")


def test_run_finishes_early_at_its_last_commit(project):
    directory = project / "runs/stopped"
    round_count = len(pandas.read_csv(directory / "rounds.csv"))
    summary = run_json_command("resume", directory, "--finish", "--check", exit_status=3)
    assert (summary["outcome"], summary["verdict"]) == ("stopped", "passed")
    assert summary["round_count"] == round_count
    assert run_json_command("status", directory)["state"] == "finished"


def test_run_reports_nothing_after_its_horizon_and_continues_with_a_later_one(project):
    arguments = [*list_run_arguments(project, "short"), "--set", "training.horizon_s=100"]
    summary = run_json_command(*arguments, "--check", exit_status=3)
    assert (summary["outcome"], summary["verdict"]) == ("horizon", "passed")
    assert 0 < summary["mission_time_s"] <= 100
    rounds = pandas.read_csv(project / "runs/short/rounds.csv")
    assert rounds["mission_time_s"].max() <= 100
    result = orbital.resume(project / "runs/short", {"training.horizon_s": 10_000})
    assert result.reached_target
    assert result.rounds["mission_time_s"][len(rounds) - 1] == pytest.approx(
        summary["mission_time_s"]
    )
    assert orbital.check(result).verdict == "passed"


def test_interrupt_before_the_scenario_is_written_leaves_a_usable_directory(project):
    directory = project / "runs/new"
    directory.mkdir()
    for name in ("run.lock", "run.json", ".scenario.toml.7.tmp"):
        (directory / name).touch()
    assert "Repeat its command" in run_command("resume", directory, exit_status=2).stderr
    run_command(*list_run_arguments(project, "new"))


def test_lost_tiles_are_restored_after_the_target_by_run_or_by_resume(project):
    (project / "faults.csv").write_text(FAULTS + "150,wipe_disk,sat4,1\n")
    options = ["--policy", "none", "--set", "data.tile_bytes=2e8", "--check"]
    options += ["--set", "data.skew=iid"]
    restored = run_json_command(*list_run_arguments(project, "restored"), *options)
    assert (restored["verdict"], restored["restored_tile_count"]) == ("passed", 600)
    assert min(restored["restoration_s"], restored["restoration_energy_wh"]) > 0

    options += ["--set", "cluster.restoration_timeout_s=0"]
    capped = run_json_command(*list_run_arguments(project, "capped"), *options, exit_status=4)
    report = run_json_command("check", project / "runs/capped", exit_status=4)
    assert report["counts"]["missing_tile_count"] == capped["missing_tile_counts"]["sat4"] > 0
    assert (report["promises"]["P1"], report["promises"]["P2"]) == ("incomplete", "passed")

    options = ["--set", "cluster.restoration_timeout_s=600", "--check"]
    resumed = run_json_command("resume", project / "runs/capped", *options)
    assert (resumed["verdict"], resumed["missing_tile_counts"]) == ("passed", {})
    assert get_outcome(restored) == get_outcome(capped) == get_outcome(resumed)
    assert restored["energy_wh"] == capped["energy_wh"] == resumed["energy_wh"]


def test_run_with_replay_and_whitening_resumes_identically(tmp_path):
    arguments = ["run", SCENARIO, "--set", "training.algorithm=shampoo"]
    arguments += ["--set", "training.target_accuracy=0.75"]
    directory = tmp_path / "stopped"
    launcher = Launcher(directory, *arguments, "--output", directory, is_gated=True)
    try:
        launcher.wait_for_middle_epoch()
        launcher.stop(signal.SIGINT)
    finally:
        launcher.close()
    expected = run_json_command(*arguments, "--output", tmp_path / "finished")
    assert expected["round_count"] > MIDDLE_EPOCH + 1
    assert get_outcome(run_json_command("resume", directory, "--check")) == get_outcome(expected)
