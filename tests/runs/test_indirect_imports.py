"""User code may extend sys.path, or import a module by a computed name."""

import json
import shutil

import pytest
from cli_runner import QUICK_OPTIONS, run_command, run_json_command
from cluster_support import get_outcome

from orbital_rebalancer.runs.fingerprint import hash_module

ALGORITHM = """
from orbital_rebalancer.training.algorithms.registry import Algorithm, LocalSgd, ServerMomentum

algorithm = Algorithm(LocalSgd, ServerMomentum, {"learning_rate": 0.05})
"""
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
LATE_IMPORT = """
import importlib, os
from orbital_rebalancer.training.algorithms.registry import Algorithm, LocalSgd, ServerMomentum

LAUNCHER_PID = os.getpid()

class Client(LocalSgd):
    def train(self, task):
        if os.getpid() != LAUNCHER_PID:
            importlib.import_module("library." + "optimizer")
        return super().train(task)

algorithm = Algorithm(Client, ServerMomentum, {"learning_rate": 0.05})
"""
UNTRIED_IMPORT = LATE_IMPORT.replace(
    "os.getpid() != LAUNCHER_PID", 'any("/satellites/" in path for path in list_paths())'
).replace(
    "LAUNCHER_PID = os.getpid()",
    "import psutil\nlist_paths = lambda: [file.path for file in psutil.Process().open_files()]",
)
"""Only a real satellite imports the module, so the first start cannot know it."""
OPTIONAL_IMPORT = "\ntry: import local_settings\nexcept ImportError: pass"
EDITED_MODULE = "raise SystemExit('the edit was executed')"
SELF_INSPECTION = """
import inspect
def inspect_source():
    return inspect.getsource(inspect_source).splitlines()[0]
with open("{}/inspected", "w") as file:
    file.write(__file__ + " " + inspect_source())
"""
SCENARIO = """
training = {algorithm = "entry:algorithm", horizon_s = 2, aggregator = "ground"}
planner = {pilot = false, policy = "none"}
constellation = {planes = 2, satellites_per_plane = 3, altitude_km = 8000}
links = {max_range_km = 26000}
"""


def write_project(directory, statement):
    (directory / "library").mkdir()
    (directory / "library/optimizer.py").write_text(ALGORITHM)
    source = f"import importlib, os, sys\n{statement}\nalgorithm = optimizer.algorithm"
    (directory / "entry.py").write_text(source)
    (directory / "scenario.toml").write_text(SCENARIO)
    return [directory / "scenario.toml", *QUICK_OPTIONS[2:], "--output", directory / "output"]


def extend_run(directory, horizon_s=8):
    """Return the outcome and the standard error of a run with a later horizon."""
    arguments = "resume", directory, f"--set=training.horizon_s={horizon_s}", "--check", "--json"
    process = run_command(*arguments, exit_status=3)
    summary = json.loads(process.stdout)
    assert summary["verdict"] == "passed"
    return get_outcome(summary), process.stderr


def extend_copy(directory, horizon_s=8):
    """Return the outcome that directory would have now, and leave it unchanged."""
    outcome, stderr = extend_run(shutil.copytree(directory, directory.with_name("copy")), horizon_s)
    assert "Notice" not in stderr
    shutil.rmtree(directory.with_name("copy"))
    return outcome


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


def test_module_keeps_its_file_name_and_source_after_its_deletion(tmp_path):
    arguments = write_project(tmp_path, IMPORTS["importlib"] + SELF_INSPECTION.format(tmp_path))
    run_command("run", *arguments, exit_status=3)
    (tmp_path / "entry.py").unlink()
    (tmp_path / "inspected").unlink()
    extend_run(tmp_path / "output")
    assert (tmp_path / "inspected").read_text() == f"{tmp_path}/entry.py def inspect_source():"


def test_grid_accepts_a_module_that_extends_sys_path(tmp_path):
    arguments = *write_project(tmp_path, IMPORTS["sys_path"]), "--policies=none", "--seeds=1"
    assert run_json_command("compare", *arguments)["status_counts"]["missed"] == 1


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
