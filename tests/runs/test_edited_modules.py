"""A running job executes no edit of a module, but may generate modules itself."""

import subprocess

import pytest
from cli_runner import COMMAND, TIMEOUT_S, run_command, wait_until
from runs.test_indirect_imports import LATE_IMPORT, write_project

ENTRY = LATE_IMPORT.replace('importlib.import_module("library." + "optimizer")', "load_module()")
ENTRY += """
import contextlib, pathlib, runpy
PATH = pathlib.Path(__file__).with_name("constants.py")
"""
GATED_LOADER = """
def load_module():
    {first_statement}
    PATH.with_name("waiting").touch()
    while not PATH.with_name("released").exists():
        pass  # A satellite that sleeps would count as hung.
    with contextlib.suppress(Exception):
        {second_statement}
"""
GENERATING_LOADER = """
def load_module():
    output_path = {output_path}
    output_path.write_text(f"PROCESS_ID = {{os.getpid()}}")
    if output_path != PATH:
        output_path.replace(PATH)
    exec(compile("", str(PATH), "exec"))  # Another satellite may be writing the file.
"""
STATEMENTS = {
    "executed_again": ("runpy.run_path(str(PATH))", "runpy.run_path(str(PATH))"),
    "imported_in_function": ("pass", "import constants"),
}
HORIZON_OPTION = "--set=training.horizon_s=8"


@pytest.mark.parametrize("kind", STATEMENTS)
def test_job_stops_before_it_executes_an_edit(tmp_path, kind):
    arguments, (first_statement, second_statement) = write_project(tmp_path, ""), STATEMENTS[kind]
    loader = GATED_LOADER.format(first_statement=first_statement, second_statement=second_statement)
    (tmp_path / "entry.py").write_text(ENTRY + loader)
    (path := tmp_path / "constants.py").write_text("SCALE = 1")
    command = [*COMMAND, "run", *arguments, HORIZON_OPTION]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: (tmp_path / "waiting").exists() or process.poll() is not None)
        (new_path := tmp_path / "edited").write_text("open(__file__ + '.used', 'w').close()")
        new_path.replace(path)
        (tmp_path / "released").touch()
        _, stderr = process.communicate(timeout=TIMEOUT_S)
    assert not (tmp_path / "constants.py.used").exists()
    assert process.returncode == 2
    assert f"{path} has changed during the job" in stderr
    path.write_text("SCALE = 1  # A comment changes no code.")
    run_command("resume", tmp_path / "output", exit_status=3)


@pytest.mark.parametrize("output_path", ["PATH", "PATH.with_suffix(f'.{os.getpid()}')"])
def test_job_may_regenerate_a_module(tmp_path, output_path):
    arguments = write_project(tmp_path, "")
    (tmp_path / "entry.py").write_text(ENTRY + GENERATING_LOADER.format(output_path=output_path))
    run_command("run", *arguments, HORIZON_OPTION, exit_status=3)
    assert (tmp_path / "constants.py").exists()
    assert (tmp_path / "output/summary.json").exists()
