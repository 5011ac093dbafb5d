"""User code may extend sys.path, or import a module by a computed name."""

import json
import shutil

import pytest
from cli_runner import QUICK_OPTIONS, run_command, run_json_command

ALGORITHM = """
from orbital_rebalancer.training.algorithms.registry import Algorithm, LocalSgd, ServerMomentum

algorithm = Algorithm(LocalSgd, ServerMomentum, {"learning_rate": 0.05})
"""
IMPORTS = {
    "sys_path": "sys.path.insert(0, os.path.dirname(__file__) + '/library')\nimport optimizer",
    "importlib": "optimizer = importlib.import_module('library.' + 'optimizer')",
    "runpy": "import runpy, types\npath = os.path.dirname(__file__) + '/library/optimizer.py'\n"
    "optimizer = types.SimpleNamespace(**runpy.run_path(path))",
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
SCENARIO = """
training = {algorithm = "entry:algorithm", horizon_s = 2, aggregator = "ground"}
planner = {pilot = false, policy = "none"}
"""


def write_project(directory, statement):
    (directory / "library").mkdir()
    (directory / "library/optimizer.py").write_text(ALGORITHM)
    source = f"import importlib, os, sys\n{statement}\nalgorithm = optimizer.algorithm"
    (directory / "entry.py").write_text(source)
    (directory / "scenario.toml").write_text(SCENARIO)
    return [directory / "scenario.toml", *QUICK_OPTIONS[2:], "--output", directory / "output"]


@pytest.mark.parametrize("kind", IMPORTS)
def test_resume_accepts_only_the_unchanged_module(tmp_path, kind):
    run_command("run", *write_project(tmp_path, IMPORTS[kind]), exit_status=3)
    path = tmp_path / "library/optimizer.py"
    arguments = "resume", tmp_path / "output", "--set=training.horizon_s=4"
    path.write_text(ALGORITHM.replace("0.05", "0.5"))
    assert f"{path} has changed" in run_command(*arguments, exit_status=2).stderr
    path.write_text(ALGORITHM + "# A comment changes no code.")
    run_command(*arguments, exit_status=3)


def test_resume_compares_a_module_that_only_the_job_imported(tmp_path):
    (original := tmp_path / "original").mkdir()
    arguments = write_project(original, "")
    (original / "entry.py").write_text(LATE_IMPORT)
    run_command("run", *arguments, "--set=training.horizon_s=8", exit_status=3)
    copy, horizon = shutil.copytree(original, tmp_path / "copy"), "--set=training.horizon_s=9"
    (path := original / "library/optimizer.py").write_text("SCALE = 2")
    result = run_command("resume", original / "output", horizon, exit_status=2)
    assert f"{path} has changed" in result.stderr
    shutil.rmtree(original)
    (path := copy / "library/optimizer.py").write_text("SCALE = 2")
    result = run_command("resume", copy / "output", horizon, exit_status=2)
    assert f"{path} has changed" in result.stderr
    path.write_text(ALGORITHM + "# A comment changes no code.")
    run_command("resume", copy / "output", horizon, exit_status=3)


def test_grid_accepts_a_module_that_extends_sys_path(tmp_path):
    arguments = *write_project(tmp_path, IMPORTS["sys_path"]), "--policies=none", "--seeds=1"
    assert run_json_command("compare", *arguments)["status_counts"]["missed"] == 1


def test_resume_accepts_a_module_that_an_earlier_launch_did_not_record(tmp_path):
    run_command("run", *write_project(tmp_path, IMPORTS["sys_path"]), exit_status=3)
    identity = json.loads((path := tmp_path / "output/run.json").read_text())
    del identity["description"]["module_hashes"]["optimizer"]
    arguments = "resume", tmp_path / "output", "--set=training.horizon_s=4"
    path.write_text(json.dumps(identity))
    assert "has been added" in run_command(*arguments, exit_status=2).stderr
    path.write_text(json.dumps(identity | {"format_version": 3}))
    run_command(*arguments, exit_status=3)


def test_resume_of_an_earlier_run_refuses_a_module_added_on_pythonpath(tmp_path, monkeypatch):
    arguments = write_project(tmp_path, "import optimizer")
    optional_import = "try: import local_settings\nexcept ImportError: pass"
    (tmp_path / "library/optimizer.py").write_text(ALGORITHM + optional_import)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "library"), prepend=":")
    run_command("run", *arguments, exit_status=3)
    identity = json.loads((path := tmp_path / "output/run.json").read_text())
    path.write_text(json.dumps(identity | {"format_version": 3}))
    (tmp_path / "library/local_settings.py").touch()
    result = run_command("resume", path.parent, "--set=training.horizon_s=4", exit_status=2)
    assert "local_settings.py has been added" in result.stderr
