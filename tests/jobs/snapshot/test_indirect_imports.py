"""User code may extend sys.path, or import a module by a computed name."""

import json
import shutil
from importlib.util import spec_from_file_location
from unittest.mock import Mock

import pytest
from support.commands import run_command, run_json_command
from support.user_projects import (
    ALGORITHM,
    EDITED_MODULE,
    LATE_IMPORT,
    UNTRIED_IMPORT,
    extend_copy,
    extend_run,
    write_project,
)

from orbital_rebalancer.jobs.fingerprint import hash_module
from orbital_rebalancer.jobs.snapshot.code_server import _correct_spec

IMPORTS = {
    "sys_path": "sys.path.insert(0, os.path.dirname(__file__) + '/library')\nimport optimizer",
    "importlib": "optimizer = importlib.import_module('library.' + 'optimizer')",
    "runpy": "import runpy, types\npath = os.path.dirname(__file__) + '/library/optimizer.py'\n"
    "optimizer = types.SimpleNamespace(**runpy.run_path(path))",
    "file_location": "import importlib.util\n"
    "path = os.path.dirname(__file__) + '/library/optimizer.py'\n"
    "spec = importlib.util.spec_from_file_location('settings', path)\n"
    "spec.loader.exec_module(optimizer := importlib.util.module_from_spec(spec))",
}
OPTIONAL_IMPORT = "\ntry: import local_settings\nexcept ImportError: pass"
SELF_INSPECTION = """
import inspect
def inspect_source():
    return inspect.getsource(inspect_source).splitlines()[0]
with open("{}/inspected", "w") as file:
    file.write(__file__ + " " + inspect_source())
"""


@pytest.mark.processes
@pytest.mark.parametrize("kind", IMPORTS)
def test_resume_executes_the_stored_module(tmp_path, kind):
    run_command("run", *write_project(tmp_path, IMPORTS[kind]), exit_status=3)
    expected = extend_copy(directory := tmp_path / "output")
    second_directory = shutil.copytree(directory, tmp_path / "second")
    (path := tmp_path / "library/optimizer.py").write_text(EDITED_MODULE)
    outcome, stderr = extend_run(directory)
    assert outcome == expected
    assert f"{path} (module) has been modified" in stderr
    assert "entry.py" not in stderr
    shutil.rmtree(tmp_path / "library")
    (tmp_path / "entry.py").unlink()
    outcome, stderr = extend_run(second_directory)
    assert outcome == expected
    assert f"{path} (module) is missing" in stderr


@pytest.mark.processes
@pytest.mark.parametrize("source", [LATE_IMPORT, UNTRIED_IMPORT], ids=["trial", "satellite"])
def test_resume_executes_the_stored_module_that_only_a_fork_imported(tmp_path, source):
    (original := tmp_path / "original").mkdir()
    arguments = write_project(original, "")
    (original / "entry.py").write_text(source)
    run_command("run", *arguments, "--set=training.horizon_s=8", exit_status=3)
    expected = extend_copy(original / "output", 16)
    moved = original.rename(tmp_path / "moved")
    (path := moved / "library/optimizer.py").write_text(EDITED_MODULE)
    outcome, stderr = extend_run(moved / "output", 16)
    assert outcome == expected
    assert f"{path} (module) has been modified" in stderr


@pytest.mark.processes
def test_module_keeps_its_file_name_and_source_after_its_deletion(tmp_path):
    arguments = write_project(tmp_path, IMPORTS["importlib"] + SELF_INSPECTION.format(tmp_path))
    run_command("run", *arguments, exit_status=3)
    (tmp_path / "entry.py").unlink()
    (tmp_path / "inspected").unlink()
    extend_run(tmp_path / "output")
    assert (tmp_path / "inspected").read_text() == f"{tmp_path}/entry.py def inspect_source():"


@pytest.mark.processes
def test_grid_accepts_a_module_that_extends_sys_path(tmp_path):
    arguments = *write_project(tmp_path, IMPORTS["sys_path"]), "--policies=none", "--seeds=1"
    assert run_json_command("compare", *arguments)["status_counts"]["missed"] == 1


@pytest.mark.processes
def test_older_run_is_converted_only_with_its_recorded_modules(tmp_path, monkeypatch):
    """Before format version 5, a launch omitted the modules on the user's additions to sys.path."""
    arguments = write_project(tmp_path, IMPORTS["sys_path"] + OPTIONAL_IMPORT)
    (tmp_path / "search").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "search"), prepend=":")
    run_command("run", *arguments, exit_status=3)
    shutil.rmtree(tmp_path / "output/inputs")
    identity = json.loads((path := tmp_path / "output/run.json").read_text())
    identity["description"]["module_hashes"] = {"entry": hash_module(tmp_path / "entry.py")}
    arguments = "resume", tmp_path / "output", "--set=training.horizon_s=4"
    path.write_text(json.dumps(identity | {"format_version": 7}))
    assert "optimizer.py has been added" in run_command(*arguments, exit_status=2).stderr
    path.write_text(json.dumps(identity | {"format_version": 3}))
    (added_path := tmp_path / "search/local_settings.py").touch()
    assert "local_settings.py has been added" in run_command(*arguments, exit_status=2).stderr
    added_path.unlink()
    run_command(*arguments, exit_status=3)


def test_module_that_another_process_stores_during_the_search_is_found(tmp_path):
    """Satellites import a module that the first start did not know, all at the same time."""
    (path := tmp_path / "optimizer.py").touch()
    code = Mock(generated_paths=set(), absent_modules=())
    code.is_stored.side_effect = [False, True]
    code.find_module_path.return_value = None
    code.list_package_directories.return_value = []
    code.find_link.return_value = str(tmp_path / "link")
    spec = _correct_spec(code, "optimizer", spec_from_file_location("optimizer", path))
    assert spec is not None
    assert spec.origin == str(path)


@pytest.mark.processes
def test_resume_reads_the_edit_of_a_file_that_input_files_omits(tmp_path):
    """A documented limit: such a file is indistinguishable from a cache."""
    arguments = write_project(tmp_path, "")
    (path := tmp_path / "learning_rate.txt").write_text("0.05")
    (tmp_path / "entry.py").write_text(ALGORITHM.replace("0.05", f"float(open('{path}').read())"))
    run_command("run", *arguments, exit_status=3)
    unedited_outcome = extend_copy(tmp_path / "output")
    path.write_text("0.01")
    assert extend_run(tmp_path / "output")[0] != unedited_outcome
