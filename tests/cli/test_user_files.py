"""No command replaces a user's file, hangs in silence, or prints a traceback for a bad path."""

import os
import resource
import subprocess

import pytest
from cli_runner import COMMAND, QUICK_OPTIONS, run_command, run_json_command

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.runs.outputs import require_writable_directory


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    run_command("run", *QUICK_OPTIONS, "--output", directory)
    return directory


def assert_refused(path, *arguments):
    content = path.read_bytes()
    assert path.name in run_command(*arguments, exit_status=2).stderr
    assert path.read_bytes() == content


def test_report_replaces_only_its_own_unmodified_files(finished_run, tmp_path):
    page = tmp_path / "index.html"
    arguments = ["report", finished_run, "--output", page, "--figures", "svg"]
    page.write_text("<p>A home page</p>")
    assert_refused(page, *arguments)
    page.unlink()
    for _ in range(2):
        run_command(*arguments)
    figure = next(tmp_path.glob("index-files/*.svg"))
    figure.write_text(figure.read_text() + "<!-- edited -->")
    assert_refused(figure, *arguments)
    page.write_text(page.read_text().replace("<body>", "<body>A note"))
    assert_refused(page, *arguments)


def test_plan_replaces_neither_its_input_nor_an_edited_table(tmp_path):
    path = tmp_path / "moves.csv"
    arguments = ["plan", *QUICK_OPTIONS, "--output", path, "--policy"]
    for policy in ("floor:5", "full"):
        run_command(*arguments, policy)
    assert_refused(path, *arguments, f"table:{path}")
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))
    assert_refused(path, *arguments, "full")


def test_project_directory_may_have_a_latin_1_name(tmp_path):
    project = tmp_path / os.fsdecode(b"caf\xe9")
    project.mkdir()
    (project / "faults.csv").write_text("time_s,kind,target,duration_s\n0,pause,sat4,1\n")
    run_json_command("init", *QUICK_OPTIONS, "--set", "faults.schedule=faults.csv", cwd=project)
    summary = run_json_command("run", project / "scenario.toml", "--output", project / "run")
    assert (summary["directory"], summary["fault_count"]) == (str(project / "run"), 1)
    assert run_json_command("check", project / "run")["verdict"] == "passed"
    assert os.path.exists(run_json_command("report", project / "run")["report"])


@pytest.mark.parametrize("command", ["run", "compare", "init"])
def test_dangling_link_as_the_output_is_named(tmp_path, command):
    (tmp_path / "link").symlink_to("absent/directory")
    stderr = run_command(command, "--output", tmp_path / "link", exit_status=2).stderr
    assert "link is a symbolic link to absent/directory" in stderr


def test_read_only_directory_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "access", lambda *_: False)  # Permissions do not apply to root.
    with pytest.raises(InputError, match=f"{tmp_path} is not a writable directory"):
        require_writable_directory(tmp_path / "runs/new")


def test_failed_write_leaves_the_earlier_output(finished_run, tmp_path):
    page = tmp_path / "report.html"
    arguments = ["report", finished_run, "--output", page]
    run_command(*arguments)
    content = page.read_bytes()
    with subprocess.Popen([*COMMAND, *arguments], stderr=subprocess.PIPE, text=True) as process:
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (len(content) // 2,) * 2)
        stderr = process.communicate()[1]
    assert (process.returncode, "File too large" in stderr) == (2, True), stderr
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [content]


def test_slow_command_names_its_stage(tmp_path):
    (tmp_path / "blocking.py").write_text("import sys\nsys.stdin.read()\n")
    command = [*COMMAND, "validate", "--policy", "blocking:Policy"]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(
        ["timeout", "120", *command], cwd=tmp_path, text=True, **pipes
    ) as process:
        assert any(line.startswith("Forecasting the run") for line in process.stderr)
