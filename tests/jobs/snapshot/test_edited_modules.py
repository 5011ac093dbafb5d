"""A running job executes no edit of a module, but may generate modules itself."""

import subprocess

import pytest
from support.commands import COMMAND, TIMEOUT_S, run_command, wait_until
from support.user_projects import UNTRIED_IMPORT, write_project

pytestmark = pytest.mark.processes

ENTRY = UNTRIED_IMPORT.replace('importlib.import_module("library." + "optimizer")', "load_module()")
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
    "executed_again": ("runpy.run_path(str(PATH))", "SCALE = runpy.run_path(str(PATH))['SCALE']"),
    "imported_in_function": ("pass", "from constants import SCALE"),
}
HORIZON_OPTION = "--set=training.horizon_s=8"


def edit_module_during_job(directory, first_statement, second_statement):
    """Edit constants.py between the two statements. Return the exit status and standard error."""
    arguments = write_project(directory, "")
    loader = GATED_LOADER.format(first_statement=first_statement, second_statement=second_statement)
    (directory / "entry.py").write_text(ENTRY + loader)
    (path := directory / "constants.py").write_text("SCALE = 1")
    command = [*COMMAND, "run", *arguments, HORIZON_OPTION]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: (directory / "waiting").exists() or process.poll() is not None)
        (new_path := directory / "edited").write_text("open(__file__ + '.used', 'w').close()")
        new_path.replace(path)
        (directory / "released").touch()
        _, stderr = process.communicate(timeout=TIMEOUT_S)
    assert (directory / "waiting").exists(), stderr
    assert not (directory / "constants.py.used").exists()
    return process.returncode, stderr


@pytest.mark.parametrize("kind", STATEMENTS)
def test_job_executes_the_stored_module_after_an_edit(tmp_path, kind):
    first_statement, expression = STATEMENTS[kind]
    second_statement = f"{expression}; PATH.with_name(f'scale-{{SCALE}}').touch()"
    exit_status, stderr = edit_module_during_job(tmp_path, first_statement, second_statement)
    assert exit_status == 3, stderr
    assert [path.name for path in tmp_path.glob("scale-*")] == ["scale-1"]


def test_job_stops_before_it_first_executes_a_module_that_was_edited(tmp_path):
    exit_status, stderr = edit_module_during_job(tmp_path, "pass", "runpy.run_path(str(PATH))")
    assert exit_status == 2
    assert f"the job loads {tmp_path}/constants.py" in stderr
    assert "has been written since the run started" in stderr


@pytest.mark.parametrize("output_path", ["PATH", "PATH.with_suffix(f'.{os.getpid()}')"])
def test_job_may_regenerate_a_module(tmp_path, output_path):
    arguments = write_project(tmp_path, "")
    (tmp_path / "entry.py").write_text(ENTRY + GENERATING_LOADER.format(output_path=output_path))
    run_command("run", *arguments, HORIZON_OPTION, exit_status=3)
    assert (tmp_path / "constants.py").exists()
    assert (tmp_path / "output/summary.json").exists()
